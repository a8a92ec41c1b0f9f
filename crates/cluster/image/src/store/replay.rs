//! Going through a log's records in order, to the image and the entries that they come to.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::batch::Record;
use super::disk::Disk;
use super::payloads::{Payload, Rereader, most_held};
use super::recovery::{Extent, of_replay};
use super::{Entry, EpochIn, Mark, Recovered, StoreError};
use crate::{Error, Image};

/// A replay waits for the disk only when this much of files does, so that a disk that is full can still be loaded.
const MOST_UNWRITTEN: u64 = 256 << 20;
/// Peers wait for a store to open. So committed entries wait no longer than this for a disk that takes none of their files.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// A replica that runs keeps as much of its log for a peer that is away.
const LONGEST_END: u64 = 16 << 20;
const GLANCE: Duration = Duration::from_millis(2);

pub struct Replay<'a> {
    disk: &'a Disk,
    /// All but its entries.
    recovered: Recovered,
    pub entries: Vec<Entry<Payload>>,
    epoch_in: EpochIn,
    extent: Extent,
    /// The increment that was begun last.
    since: u64,
    chunks: Vec<Payload>,
    rereader: Rereader,
}

impl<'a> Replay<'a> {
    pub fn new(disk: &'a Disk, recovered: Recovered, epoch_in: EpochIn, extent: Extent) -> Self {
        let (entries, since, chunks, rereader) = Default::default();
        Self { disk, recovered, entries, epoch_in, extent, since, chunks, rereader }
    }

    pub fn take(&mut self, record: Record<Payload>) -> Result<(), Error> {
        let Self { recovered: Recovered { meta, mark, .. }, entries, .. } = self;
        match record {
            Record::Meta(bytes) => *meta = Some(bytes),
            Record::Entry(entry) => {
                entries.truncate(entries.partition_point(|kept| kept.index < entry.index));
                if entry.index > mark.index {
                    entries.push(entry);
                }
            }
            Record::Increment(since) => (self.since, self.chunks) = (since, Vec::new()),
            Record::Chunk(chunk) => self.chunks.push(chunk),
            // The checkpoint was made later, and the increment's beginning may be gone.
            Record::Installed(installed) if installed.index <= mark.index => entries.clear(),
            Record::Installed(installed) => self.install(installed)?,
            Record::Padding(_) => {}
        }
        Ok(())
    }

    fn install(&mut self, installed: Mark) -> Result<(), Error> {
        let Self { disk, recovered: Recovered { image, mark, .. }, entries, rereader, .. } = self;
        let unbroken = entries.iter().zip(mark.index + 1..).take_while(|(entry, next)| entry.index == *next);
        if self.extent == Extent::UnbrokenLog && mark.index + (unbroken.count() as u64) < self.since {
            return Err(Error::Damaged("what it rests on is lost"));
        }
        let await_disk =
            || if disk.pages.dirty_bytes() > MOST_UNWRITTEN { disk.pages.await_room() } else { Ok(()) };
        for entry in entries.drain(..).take_while(|entry| entry.index <= self.since) {
            apply(image, self.epoch_in, rereader.entry(disk, entry)?)?;
            await_disk()?;
        }
        image.skip_to(self.since);
        let import = |_, chunk| await_disk().and_then(|()| image.import(&rereader.read(disk, chunk)?));
        let reached = self.chunks.drain(..).try_fold(None, import)?;
        *mark = installed;
        reached.map(drop).ok_or(Error::Damaged("it ends too soon"))
    }

    /// Of a long log only the end is handed over, which a peer may yet want. The committed entries before that are
    /// applied, or else returned if the image has yet to be loaded.
    pub fn finish(
        mut self,
        checkpoint_size: u64,
        has_image: bool,
    ) -> Result<(Recovered, Committed), StoreError> {
        let mut committed = Committed {
            entries: self.settle(most_held(checkpoint_size).min(LONGEST_END)),
            epoch_in: self.epoch_in,
        };
        let Self { disk, mut recovered, entries, mut rereader, .. } = self;
        if has_image {
            committed.apply_with(disk, &mut recovered.image, &mut rereader, LONGEST_WAIT)?;
        }
        for entry in entries {
            let is_held = matches!(entry.bytes, Payload::Held(_));
            let mut entry = rereader.entry(disk, entry).map_err(|it| of_replay(disk, "an entry", it))?;
            if !is_held {
                entry.bytes = Bytes::copy_from_slice(&entry.bytes);
            }
            recovered.entries.push(entry);
        }
        Ok((recovered, committed))
    }

    /// Moves the mark past the entries that it returns, and leaves at least about `end` bytes.
    fn settle(&mut self, end: u64) -> Vec<Entry<Payload>> {
        let is_long = self.entries.iter().any(|entry| matches!(entry.bytes, Payload::Left { .. }));
        let Some(settling) = self.disk.options.settling.filter(|_| is_long) else { return Vec::new() };
        let mut bytes = 0;
        let is_of_end = |entry: &&Entry<Payload>| {
            bytes += entry.bytes.len() as u64;
            bytes <= end
        };
        let most = self.entries.len() - self.entries.iter().rev().take_while(is_of_end).count();
        let outline =
            |it: &Entry<Payload>| Entry { index: it.index, term: it.term, bytes: it.bytes.at_hand() };
        let outlines = self.entries.iter().map(outline).collect();
        let Some(mark) = (settling.settle)(&self.recovered.mark, outlines, most) else { return Vec::new() };
        let count = self.entries.partition_point(|entry| entry.index <= mark.index);
        self.recovered.mark = mark;
        self.entries.drain(..count).collect()
    }
}

fn apply(image: &mut Image, epoch_in: EpochIn, entry: Entry) -> Result<(), Error> {
    let index = entry.index;
    epoch_in(entry).map_or(Ok(()), |epoch| image.apply(index, &epoch))
}

/// Entries between a checkpoint and the mark that was recovered.
pub struct Committed {
    entries: Vec<Entry<Payload>>,
    epoch_in: EpochIn,
}

impl Committed {
    /// The replica takes part meanwhile, so this waits for the disk as long as that takes.
    pub fn apply(mut self, disk: &Disk, image: &mut Image) -> Result<(), StoreError> {
        self.apply_with(disk, image, &mut Rereader::default(), Duration::MAX)
    }

    fn apply_with(
        &mut self,
        disk: &Disk,
        image: &mut Image,
        rereader: &mut Rereader,
        patience: Duration,
    ) -> Result<(), StoreError> {
        let apply_one = |entry| {
            apply(image, self.epoch_in, rereader.entry(disk, entry)?)?;
            await_files(disk, patience)
        };
        let applied = std::mem::take(&mut self.entries).into_iter().try_for_each(apply_one);
        applied.map_err(|error| StoreError::Unapplied(format!("can't apply the log: {error}")))
    }
}

/// They take no more memory than on a backup that runs.
fn await_files(disk: &Disk, patience: Duration) -> Result<(), Error> {
    let (mut saved, mut since) = (disk.pages.saved_bytes(), Instant::now());
    while disk.pages.is_backlogged() {
        std::thread::sleep(GLANCE);
        disk.pages.check()?;
        if std::mem::replace(&mut saved, disk.pages.saved_bytes()) < saved {
            since = Instant::now();
        } else if since.elapsed() >= patience {
            return Err(std::io::Error::other("the disk doesn't take its files").into());
        }
    }
    Ok(())
}
