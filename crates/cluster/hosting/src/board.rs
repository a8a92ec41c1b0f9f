//! Where a primary posts how long its clients wait, for the heartbeats' thread to read.
//!
//! On a starved machine a notice would wait for hundreds of milliseconds, until the daemon's ordinary threads get a core.
//! This takes no lock and no system call, so the reader never waits for the writer.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use detector::Waiting;

use crate::shared_memory;

const WORDS: usize = 64;

#[repr(C)]
struct Page {
    /// It is odd while the words change.
    version: AtomicU64,
    words: [AtomicU64; WORDS],
}

pub struct Board {
    page: *const Page,
    /// The version that was last read.
    seen: u64,
}

// SAFETY: it owns the mapping, and all that is in that is atomic.
#[expect(unsafe_code)]
unsafe impl Send for Board {}

#[expect(unsafe_code)]
impl Board {
    pub fn create() -> io::Result<OwnedFd> {
        shared_memory::create("board", size_of::<Page>())
    }

    /// Maps what [`create`](Self::create) made.
    pub fn open(file: BorrowedFd) -> io::Result<Self> {
        Ok(Self { page: shared_memory::map(file, size_of::<Page>())?.cast(), seen: 0 })
    }

    fn page(&self) -> &Page {
        // SAFETY: it is mapped for as long as `self` lives, and all who share it use it atomically.
        unsafe { &*self.page }
    }

    /// `None` once clients wait no more.
    pub fn post(&mut self, waiting: Option<&Waiting>) {
        let (page, mut bytes) = (self.page(), [[0; 8]; WORDS]);
        if postcard::to_slice(&waiting, bytes.as_flattened_mut()).is_ok() {
            page.version.fetch_add(1, SeqCst);
            page.words
                .iter()
                .zip(bytes)
                .for_each(|(word, bytes)| word.store(u64::from_ne_bytes(bytes), SeqCst));
            page.version.fetch_add(1, SeqCst);
        }
    }

    /// The latest post, if there has been one since the last that was taken. The process may have written anything.
    pub fn take(&mut self) -> Option<Option<Waiting>> {
        let page = self.page();
        let version =
            Some(page.version.load(SeqCst)).filter(|it| *it != self.seen && it.is_multiple_of(2))?;
        let bytes = page.words.each_ref().map(|word| word.load(SeqCst).to_ne_bytes());
        self.seen = Some(version).filter(|it| *it == page.version.load(SeqCst))?;
        let is_sane =
            |it: &Waiting| (0.0..=1.0).contains(&it.starved) && (0.0..f32::INFINITY).contains(&it.used);
        Some(postcard::from_bytes::<Option<Waiting>>(bytes.as_flattened()).ok().flatten().filter(is_sane))
    }
}

#[expect(unsafe_code)]
impl Drop for Board {
    fn drop(&mut self) {
        // SAFETY: `open` has made this mapping, and no reference to it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.page.cast_mut().cast(), size_of::<Page>()) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn each_whole_post_is_taken_once_and_nonsense_says_that_nobody_waits() {
        let file = Board::create().unwrap();
        let [mut writer, mut reader] = [(); 2].map(|()| Board::open(file.as_fd()).unwrap());
        let longest_name = "n".repeat(63).parse().unwrap();
        let waiting = Waiting { used: 0.5, heirs: vec![longest_name; 4], ..Waiting::default() };
        assert_eq!(reader.take(), None);
        writer.post(Some(&waiting));
        writer.page().version.fetch_add(1, SeqCst);
        assert_eq!(reader.take(), None);
        writer.page().version.fetch_add(1, SeqCst);
        assert_eq!([reader.take(), reader.take()], [Some(Some(waiting.clone())), None]);
        writer.post(Some(&Waiting { used: f32::NAN, ..waiting }));
        assert_eq!(reader.take(), Some(None));
    }
}
