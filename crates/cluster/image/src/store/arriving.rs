//! Saving a whole copy while it arrives, as the first file of a new [`chain`](super::chain).
//!
//! It counts for nothing until the image is installed, which adds an increment and only then names the file. So it can
//! be given up at any point, and is after any trouble with the disk: the image is then written out whole.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::Wake;
use super::chain::{Chain, Header, Link};
use super::checkpoint::{Output, Pace, SPARE};
use super::disk::{Disk, DiskFile};
use crate::export::{is_last, without_files};
use crate::image::Horizon;

/// The copy waits while this much has yet to be written.
const MOST_WAITING: u64 = 32 << 20;
/// Its source would soon give up. The copy is worth more in memory than on a disk that hangs.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// How badly a service needs a copy, and so how far that gives way to other services.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Urgency {
    /// It has all its copies meanwhile, as in a drain.
    Protected,
    /// It lacks one. The copy is as gentle as its budget allows.
    Exposed,
    /// Clients may be waiting.
    #[default]
    Awaited,
}

enum Piece {
    Chunk(Bytes),
    /// The chunks so far have brought the image to this state.
    End(Horizon),
}

#[derive(Default)]
struct Flow {
    waiting: AtomicU64,
    is_over: AtomicBool,
}

/// The event loop's end. Dropping it before the last chunk gives the file up.
pub struct Inlet {
    pieces: Sender<Piece>,
    flow: Arc<Flow>,
    full_since: Option<Instant>,
    has_ended: bool,
}

pub struct Outlet {
    pieces: Receiver<Piece>,
    flow: Arc<Flow>,
    wake: Wake,
}

/// `wake` is called when there is room again.
pub fn channel(wake: Wake) -> (Inlet, Outlet) {
    let ((sender, pieces), flow) = (mpsc::channel(), Arc::<Flow>::default());
    let inlet = Inlet { pieces: sender, flow: Arc::clone(&flow), full_since: None, has_ended: false };
    (inlet, Outlet { pieces, flow, wake })
}

impl Inlet {
    pub fn send(&self, chunk: Bytes) {
        self.flow.waiting.fetch_add(chunk.len() as u64, Ordering::SeqCst);
        let _ = self.pieces.send(Piece::Chunk(chunk));
    }

    pub fn end(mut self, reached: Horizon) {
        self.has_ended = self.pieces.send(Piece::End(reached)).is_ok();
    }

    /// None once the file is not worth waiting for.
    pub fn has_room(&mut self) -> Option<bool> {
        let is_full = self.flow.waiting.load(Ordering::SeqCst) >= MOST_WAITING;
        self.full_since = is_full.then(|| self.full_since.unwrap_or_else(Instant::now));
        let is_stuck = self.full_since.is_some_and(|since| since.elapsed() >= LONGEST_WAIT);
        (!is_stuck && !self.flow.is_over.load(Ordering::SeqCst)).then_some(!is_full)
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        self.flow.is_over.fetch_or(!self.has_ended, Ordering::SeqCst);
    }
}

/// The thread that writes the spare checkpoint file. Its inlet must be gone before it is waited for.
pub struct Saver {
    flow: Arc<Flow>,
    thread: JoinHandle<Option<Chain>>,
}

impl Saver {
    /// `pace` is told how many bytes wait.
    pub fn start(
        disk: Arc<Disk>,
        outlet: Outlet,
        pace: impl Fn(u64) -> Pace + Send + 'static,
    ) -> io::Result<Self> {
        let flow = Arc::clone(&outlet.flow);
        disk.spares.use_only(&[SPARE]);
        let thread = std::thread::Builder::new().name("store-copy".into()).spawn(move || {
            let saved = outlet.save(&disk, pace);
            outlet.flow.is_over.store(true, Ordering::SeqCst);
            (outlet.wake)();
            saved.ok().flatten()
        })?;
        Ok(Self { flow, thread })
    }

    /// The file, if all of the copy has come and is durable.
    pub fn finish(self) -> Option<Chain> {
        self.thread.join().expect("saving a copy doesn't panic")
    }

    pub fn abandon(self) {
        self.flow.is_over.store(true, Ordering::SeqCst);
        self.finish();
    }
}

impl Outlet {
    fn save(&self, disk: &Arc<Disk>, pace: impl Fn(u64) -> Pace) -> io::Result<Option<Chain>> {
        let pace = |_| match self.flow.is_over.load(Ordering::SeqCst) {
            true => Pace::Abandon,
            false => pace(self.flow.waiting.load(Ordering::SeqCst)),
        };
        let (link, mut out) = (Link::first_of_new_series(), Output::new(disk.create(SPARE)?, DiskFile::save));
        let mut goes_on = out.push(&link.seal(&Header::default(), true), pace)?;
        let mut has_all = false;
        while goes_on {
            let chunk = match self.pieces.recv() {
                Ok(Piece::Chunk(chunk)) => chunk,
                Ok(Piece::End(reaches)) if has_all => {
                    return Ok(Some(Chain { last: link, bytes: out.finish(|| false)?, reaches }));
                }
                _ => break,
            };
            // Files come last, and go to the page file.
            if !has_all {
                let shortened = without_files(&chunk);
                let piece = shortened.as_deref().unwrap_or(&chunk);
                (goes_on, has_all) = (out.push(piece, pace)?, is_last(piece));
            }
            if self.flow.waiting.fetch_sub(chunk.len() as u64, Ordering::SeqCst) >= MOST_WAITING {
                (self.wake)();
            }
        }
        Ok(None)
    }
}
