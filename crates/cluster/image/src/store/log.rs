//! The log: numbered, checksummed *batches* of records, in *segment* files that are used over and over.
//!
//! A flush is twice as fast when it changes no metadata, so segments are filled with zeros beforehand
//! and are never renamed: only the batches' numbers give their order. Each batch is synced before the
//! next is written. So a bad batch with a later one after it is damage, and can't be a torn write.
//!
//! The last batch has none after it, and damage to it leaves what a torn write may. So a small one is written with a *guard*
//! in the same flush: a parity and a second copy, for [`mending`]. A large one is *exposed*, and counts as durable only once
//! another has followed it. The slower a disk is over any flush, the more bytes a second one is worth, and the larger the
//! batches that are guarded by a copy alone. If no commit waits for a batch, its bytes count for more than its time.
//!
//! A guard must outlast the next write, which may be torn. So batches take turns at a segment's two ends, and
//! each overwrites the guard of the one before last.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::batch::{Record, Salt};
use super::chain::Chain;
use super::disk::{BLOCK, Disk, DiskFile, blocks_for, gently};
use super::scrub::Pass;
use super::{StoreError, mending, scan};

pub const SEGMENT_PREFIX: &str = "segment-";
/// Segments grow with the log, so that a quiet service takes little room.
const SMALLEST_SEGMENT: u64 = 64 << 10;
pub const LARGEST_SEGMENT: u64 = 16 << 20;
/// For batches of this size on average, writing zeros first takes longer than it saves.
const NOT_WORTH_ZEROS: u64 = 512 << 10;
const ZEROS_AT_ONCE: usize = 256 << 10;
const WRITES_TO_A_FLUSH: usize = 4;
/// Writing more than this costs more than another flush.
const LARGEST_SMALL: usize = mending::MOST_BLOCKS * BLOCK;
/// And more than this costs far more bytes than an empty batch does.
const LARGEST_UNHURRIED: usize = 8 * BLOCK;
/// A disk that takes this long over a small batch is slow for its flushes, and not for their bytes.
const SLOW_FLUSH: Duration = Duration::from_millis(100);
/// From this on a flush is worth the bytes that a modest disk writes meanwhile, at this many in a second.
const DEAR_FLUSH: Duration = Duration::from_millis(20);
const MODEST_RATE: f64 = 100e6;
/// How many spare segments are kept though a whole round of the log didn't need them.
const SLACK: usize = 2;
/// A log with fewer batches a second than this gains too little from spare segments to pay for their room.
const QUIET_RATE: f64 = 5.0;
/// Unless they take one part in this many of its time.
const BUSY_PART: u32 = 4;

#[derive(Default)]
pub struct Segment {
    pub file: u64,
    pub size: u64,
    /// The room that its batches take.
    pub used: u64,
    /// Where more can go. It holds zeros, guards, or batches from an earlier use.
    pub gap: Range<u64>,
    pub first_batch: u64,
    pub highest_index: u64,
}

impl Segment {
    pub fn note_entries(&mut self, records: &[Record]) {
        self.highest_index = records.iter().filter_map(Record::index).fold(self.highest_index, u64::max);
    }

    /// For recovery, which keeps the widest.
    pub fn note_gap(&mut self, gap: Range<u64>) {
        if gap.end.saturating_sub(gap.start) > self.gap.end - self.gap.start {
            self.gap = gap;
        }
    }
}

pub fn segment_name(file: u64) -> String {
    format!("{SEGMENT_PREFIX}{file}")
}

/// Where recovery found a log to end.
pub struct End {
    pub next_batch: u64,
    pub is_exposed: bool,
    pub wants_follower: bool,
    /// Whether part of a further batch was found. A power cut has torn that, or else it is damaged beyond mending.
    pub is_broken: bool,
}

/// The time since batches were last freed.
struct Round {
    began: Instant,
    first_batch: u64,
    spent_writing: Duration,
}

impl Round {
    fn new(first_batch: u64) -> Self {
        Self { began: Instant::now(), first_batch, spent_writing: Duration::ZERO }
    }

    /// A busy log has few batches too, if its disk is saturated.
    fn was_quiet(&self, now: Instant, next_batch: u64) -> bool {
        let length = now - self.began;
        ((next_batch - self.first_batch) as f64) < QUIET_RATE * length.as_secs_f64()
            && self.spent_writing < length / BUSY_PART
    }
}

/// Files that another thread is removing.
struct Removal {
    is_hurried: Arc<AtomicBool>,
    thread: JoinHandle<io::Result<()>>,
}

impl Removal {
    fn end(self) -> io::Result<()> {
        self.thread.join().expect("removing files doesn't panic")
    }
}

pub struct Log {
    disk: Arc<Disk>,
    salt: Salt,
    is_exposed: bool,
    wants_follower: bool,
    /// Which end of the gap has the last batch, and the room that its guard takes there.
    last_was_in_front: bool,
    last_guard: u64,
    /// What a flush takes whatever its size, as far as that is known.
    latency: Duration,
    /// Of the last two small batches. A larger one counts only if it was quicker.
    least_flushes: [Duration; 2],
    next_batch: u64,
    next_file: u64,
    /// Oldest first. The last is being written.
    live: VecDeque<Segment>,
    writing: Option<DiskFile>,
    /// Spare segments and the names of left-over files, until the log is [confirmed](Self::confirm).
    unused: (VecDeque<Segment>, Vec<String>),
    preparing: Option<JoinHandle<io::Result<Segment>>>,
    removing: Option<Removal>,
    round: Round,
}

impl Log {
    /// Goes on from the segments that recovery found, once they are [confirmed](Self::confirm).
    pub fn resume(
        disk: Arc<Disk>,
        salt: Salt,
        end: End,
        segments: Vec<Segment>,
        left_over: Vec<String>,
    ) -> Self {
        let End { next_batch, is_exposed, wants_follower, .. } = end;
        let next_file = segments.iter().map(|segment| segment.file + 1).max().unwrap_or(0);
        let (mut live, spare): (VecDeque<_>, _) = segments.into_iter().partition(|segment| segment.used > 0);
        live.make_contiguous().sort_by_key(|segment| segment.first_batch);
        Self {
            disk,
            salt,
            is_exposed,
            wants_follower,
            last_was_in_front: false,
            last_guard: 0,
            latency: Duration::ZERO,
            least_flushes: [Duration::ZERO; 2],
            next_batch,
            next_file,
            live,
            writing: None,
            unused: (spare, left_over),
            preparing: None,
            removing: None,
            round: Round::new(next_batch),
        }
    }

    /// Makes durable what was found: the last process may have died between a write and its sync. Nothing is written,
    /// deleted or called durable before this.
    pub fn confirm(&mut self) -> io::Result<()> {
        let (disk, last, mut tries) = (&self.disk, self.live.back().map(|segment| segment.file), 0);
        self.writing = disk.retries.until_done(|| {
            tries += 1;
            disk.sync_names()?;
            let mut writing = last.map(|file| disk.reopen(&segment_name(file))).transpose()?;
            writing.iter_mut().try_for_each(DiskFile::sync).map(|()| writing)
        })?;
        // A sync that has failed may have cost the disk what only its cache had.
        let is_there =
            |file| match scan::check(disk, self.salt, &[file], self.next_batch - 1..self.next_batch) {
                Err(StoreError::Corrupt(_)) => Ok(false),
                read => read.map(|()| true).map_err(io::Error::other),
            };
        if let Some(file) = last.filter(|_| tries > 1)
            && !disk.retries.until_done(|| is_there(file))?
        {
            return Err(io::Error::other("it has lost the log's last write, which was never synced"));
        }
        let (spare, left_over) = std::mem::take(&mut self.unused);
        *disk.spares.segments() = spare;
        disk.spares.use_only(&[]);
        self.remove_files(left_over)
    }

    pub fn next_batch(&self) -> u64 {
        self.next_batch
    }

    pub fn to_scrub(&self, chain: Option<Chain>) -> Pass {
        let first = self.live.front().map_or(self.next_batch, |segment| segment.first_batch);
        let segments = self.live.iter().map(|segment| segment.file).collect();
        Pass { chain, salt: self.salt, segments, batches: first..self.next_batch }
    }

    /// Whether damage to the last batch would pass for a torn write. Any small batch after it ends that.
    pub fn is_exposed(&self) -> bool {
        self.is_exposed
    }

    /// Whether the last batch should be followed by an empty one if it stays the last, so that any damage to it is noticed.
    pub fn wants_follower(&self) -> bool {
        self.wants_follower
    }

    /// What any flush takes, if the disk is slow for its flushes.
    pub fn slow_flush(&self) -> Option<Duration> {
        Some(self.latency).filter(|latency| *latency >= SLOW_FLUSH)
    }

    /// What even the smallest batch has lately taken, but for a single hiccup.
    pub fn least_flush(&self) -> Duration {
        self.least_flushes[0].min(self.least_flushes[1])
    }

    fn largest_guarded(&self, is_unhurried: bool) -> usize {
        match self.least_flush() {
            _ if self.latency >= SLOW_FLUSH => usize::MAX,
            flush if flush >= DEAR_FLUSH => (flush.min(SLOW_FLUSH).as_secs_f64() * MODEST_RATE) as usize,
            _ if is_unhurried => LARGEST_UNHURRIED,
            _ => LARGEST_SMALL,
        }
    }

    /// Whether a small batch with records of about this size fits the segment that is being written.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.fits((2 * Salt::room(bytes as usize) + BLOCK) as u64)
    }

    fn fits(&self, needed: u64) -> bool {
        self.live
            .back()
            .is_some_and(|segment| segment.gap.start + self.last_guard + needed <= segment.gap.end)
    }

    /// Makes the records durable, and returns the room that they took. After an error, the same call
    /// must come next: the batch may have landed, and must not also turn up in another place.
    pub fn write(&mut self, records: &[Record], is_unhurried: bool) -> io::Result<u64> {
        let largest_guarded = self.largest_guarded(is_unhurried);
        let mut batch = self.salt.seal(self.next_batch, records, largest_guarded);
        let (is_small, is_guarded) = (batch.room() <= LARGEST_SMALL, batch.room() <= largest_guarded);
        let room = batch.room() as u64;
        let guard = if is_guarded { room + u64::from(is_small) * BLOCK as u64 } else { 0 };
        let needed = room + guard;
        let mut left_empty = 0;
        // An empty segment was started for this very batch, and grows to fit it.
        if !self.fits(needed) && self.live.back().is_none_or(|segment| segment.used > 0) {
            // Large batches and their guards may leave most of each segment unused.
            left_empty =
                self.live.back().filter(|_| is_guarded).map_or(0, |it| it.size.saturating_sub(it.used));
            self.start_segment()?;
        }
        let (segment, file) = self.live.back_mut().zip(self.writing.as_mut()).expect("a segment was started");
        if segment.used == 0 {
            segment.size = segment.size.max(needed);
            segment.gap = 0..segment.size;
        }
        let is_in_front = !self.last_was_in_front;
        if is_guarded {
            batch.guard(is_small);
        }
        let began = Instant::now();
        let offset = if is_in_front { segment.gap.start } else { segment.gap.end - needed };
        file.save_runs(&batch.runs_from(offset))?;
        let (took, [before, last]) = (began.elapsed(), self.least_flushes);
        self.round.spent_writing += took;
        self.least_flushes = if is_small { [last, took] } else { [before, last.min(took)] };
        self.latency = match took {
            took if is_small => took,
            // Its bytes were the larger part after all. The next small batch will tell.
            took if took > 2 * self.latency => Duration::ZERO,
            took => took.min(self.latency),
        };
        match is_in_front {
            true => segment.gap.start += room,
            false => segment.gap.end -= room,
        }
        (self.last_was_in_front, self.last_guard) = (is_in_front, guard);
        self.wants_follower = is_small && room > BLOCK as u64;
        segment.used += room;
        segment.note_entries(records);
        (self.next_batch, self.is_exposed) = (self.next_batch + 1, !is_guarded);
        Ok(room + left_empty)
    }

    /// A batch before which there is no entry above `index`.
    pub fn first_batch_after(&self, index: u64) -> u64 {
        let needed = self.live.iter().find(|segment| segment.highest_index > index);
        needed.map_or(self.next_batch, |segment| segment.first_batch)
    }

    /// Lets the batches before `first_batch` be overwritten, and keeps about the room that the next round is `expected`
    /// to take, if any. The `obsolete` files go with the other segments.
    pub fn free_before(
        &mut self,
        first_batch: u64,
        expected: Option<u64>,
        obsolete: impl Iterator<Item = String>,
    ) -> io::Result<()> {
        let round = std::mem::replace(&mut self.round, Round::new(self.next_batch));
        let expected = expected.filter(|_| !round.was_quiet(Instant::now(), self.next_batch));
        let mut spare = std::mem::take(&mut *self.disk.spares.segments());
        let mut unused: Vec<_> = spare.drain(..spare.len().saturating_sub(SLACK)).collect();
        while self.live.get(1).is_some_and(|next| next.first_batch <= first_batch) {
            spare.extend(self.live.pop_front());
        }
        // An installed image ends the entries that were in this segment, and they must not come back.
        if let Some(oldest) = self.live.front_mut() {
            oldest.first_batch = oldest.first_batch.max(first_batch);
        }
        if expected.is_none() && first_batch == self.next_batch {
            self.writing = None;
            spare.extend(self.live.drain(..));
        }
        let (mut room, most) = (0, expected.map_or(0, |it| it + SLACK as u64 * LARGEST_SEGMENT));
        let fits = |segment: &&Segment| {
            room += segment.size;
            room <= most
        };
        let kept = spare.iter().rev().take_while(fits).count();
        unused.extend(spare.drain(..spare.len() - kept));
        *self.disk.spares.segments() = spare;
        self.remove_files(obsolete.chain(unused.iter().map(|segment| segment_name(segment.file))).collect())
    }

    /// Leaves that to another thread, and learns how the last one did if it has ended.
    /// If not, that one stops being gentle, or files could be made faster than they go.
    pub fn remove_files(&mut self, names: Vec<String>) -> io::Result<()> {
        self.removing.take_if(|it| it.thread.is_finished()).map(Removal::end).transpose()?;
        if !names.is_empty() {
            let (disk, earlier) = (Arc::clone(&self.disk), self.removing.take());
            earlier.iter().for_each(|it| it.is_hurried.store(true, Ordering::Relaxed));
            let is_hurried = Arc::new(AtomicBool::new(false));
            let hurried = Arc::clone(&is_hurried);
            let remove = move || {
                earlier.map(Removal::end).transpose()?;
                names.iter().try_for_each(|name| disk.remove(name, || hurried.load(Ordering::Relaxed)))
            };
            let thread = shortage::spawn("store-remove", remove)?;
            self.removing = Some(Removal { is_hurried, thread });
        }
        Ok(())
    }

    /// Has another thread make a segment, if one will soon be needed.
    pub fn look_ahead(&mut self) -> io::Result<()> {
        if let Some(prepared) = self.preparing.take_if(|thread| thread.is_finished()) {
            let segment = prepared.join().expect("preparing a segment doesn't panic")?;
            self.disk.spares.segments().push_back(segment);
        }
        let filling = self.live.back().is_some_and(|segment| {
            let batches = self.next_batch.saturating_sub(segment.first_batch);
            segment.used > segment.size / 4 && segment.used < batches * NOT_WORTH_ZEROS
        });
        if filling && self.preparing.is_none() && self.disk.spares.segments().is_empty() {
            let (disk, segment) = (Arc::clone(&self.disk), self.new_segment());
            self.preparing = Some(shortage::spawn("store-prepare", move || {
                fill_with_zeros(&disk, &segment).map(|()| segment)
            })?);
        }
        Ok(())
    }

    fn start_segment(&mut self) -> io::Result<()> {
        self.look_ahead()?;
        let spare = self.disk.spares.segments().pop_front();
        let (file, segment) = match spare {
            Some(spare) => match self.disk.reopen(&segment_name(spare.file)) {
                Ok(file) => (file, spare),
                Err(error) => {
                    self.disk.spares.segments().push_front(spare);
                    return Err(error);
                }
            },
            // Slower flushes, as the file grows, are better than waiting for zeros.
            None => {
                let segment = self.new_segment();
                (self.disk.create(&segment_name(segment.file))?, segment)
            }
        };
        (self.writing, self.last_was_in_front, self.last_guard) = (Some(file), false, 0);
        self.live.push_back(Segment { used: 0, first_batch: self.next_batch, highest_index: 0, ..segment });
        Ok(())
    }

    fn new_segment(&mut self) -> Segment {
        let log_size: u64 = self.live.iter().map(|segment| segment.used).sum();
        let size = (log_size / 2).next_multiple_of(SMALLEST_SEGMENT).clamp(SMALLEST_SEGMENT, LARGEST_SEGMENT);
        self.next_file += 1;
        Segment { file: self.next_file - 1, size, ..Segment::default() }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some(thread) = self.preparing.take() {
            let _ = thread.join();
        }
        if let Some(Removal { thread, is_hurried }) = self.removing.take() {
            is_hurried.store(true, Ordering::Relaxed);
            let _ = thread.join();
        }
    }
}

/// In small, synced steps, so that the log's own flush never has much of this to wait for.
fn fill_with_zeros(disk: &Arc<Disk>, segment: &Segment) -> io::Result<()> {
    let mut file = disk.persist(|| disk.create(&segment_name(segment.file)))?;
    let mut buffer = Vec::new();
    let zeros = &*blocks_for(&mut buffer, ZEROS_AT_ONCE.min(segment.size as usize));
    let run = |offset| (offset, &zeros[..zeros.len().min((segment.size - offset) as usize)]);
    let runs = Vec::from_iter((0..segment.size).step_by(zeros.len()).map(run));
    runs.chunks(WRITES_TO_A_FLUSH).try_for_each(|runs| gently(|| disk.persist(|| file.save_runs(runs))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_not_quiet_if_its_batches_are_few_because_each_takes_long() {
        let was_quiet = |(batches, each_ms)| {
            let round = Round { spent_writing: Duration::from_millis(batches * each_ms), ..Round::new(0) };
            round.was_quiet(round.began + Duration::from_secs(10), batches)
        };
        assert_eq!([(20, 1), (20, 400), (200, 1)].map(was_quiet), [true, false, false]);
    }
}
