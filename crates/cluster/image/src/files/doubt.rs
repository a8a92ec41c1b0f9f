//! A read of the page file has failed. Is the data lost, or is the disk away for a while?
//!
//! Shared storage fails on all replicas at once, so to take its errors for damage would cost every copy. They are
//! damage only if they last while the rest of the file can be read. Until then the disk counts as failing.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use super::page_file::{Medium, PageFile, State};
use crate::{PAGE, ZERO_PAGE, is_unreadable};

const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// So many tries of one page in a row must fail, each beside another read that succeeds.
const TRIES: u32 = 100;

#[derive(Clone)]
pub(super) struct Doubt {
    places: Range<u64>,
    pub cause: String,
    failed_tries: u32,
}

impl Doubt {
    pub fn new(places: Range<u64>, error: &io::Error) -> Self {
        let cause = format!("the page file can't be read from page {}: {error}", places.start);
        Self { places, cause, failed_tries: 0 }
    }
}

impl PageFile {
    pub(super) fn set_doubt(&self, state: &mut State, doubt: Option<Doubt>) {
        let is_news = state.doubt.is_some() != doubt.is_some();
        self.has_doubt.store(doubt.is_some(), Ordering::Release);
        state.doubt = doubt;
        self.wake.get().filter(|_| is_news).inspect(|wake| wake());
    }

    /// Reads the places once more. An error says that they are damaged.
    pub(super) fn try_again(&self, medium: &mut dyn Medium, doubt: Doubt) -> io::Result<()> {
        let mut read = |place: u64| medium.read_back(place * PAGE, &mut { ZERO_PAGE });
        let Some((failed, error)) = doubt.places.clone().find_map(|place| Some((place, read(place).err()?)))
        else {
            self.set_doubt(&mut self.state(), None);
            return Ok(());
        };
        let size = self.reader.get().and_then(|file| file.metadata().ok()).map_or(0, |it| it.len() / PAGE);
        let others = [0, size / 2, size.saturating_sub(1)];
        let is_local = is_unreadable(&error) && others.into_iter().any(|place| read(place).is_ok());
        let failed_tries = if is_local && failed == doubt.places.start { doubt.failed_tries + 1 } else { 0 };
        if failed_tries == TRIES {
            medium.note_unread();
        }
        if failed_tries == TRIES || is_damage(&error) {
            return Err(io::Error::other(doubt.cause));
        }
        self.set_doubt(
            &mut self.state(),
            Some(Doubt { places: failed..doubt.places.end, failed_tries, ..doubt }),
        );
        thread::sleep(BETWEEN_TRIES);
        Ok(())
    }
}

/// Whether a read has given wrong bytes or too few, as opposed to an error of the host's.
pub(super) fn is_damage(error: &io::Error) -> bool {
    error.raw_os_error().is_none()
}
