//! Going on with an archive whose sender was drained, or has died.
//!
//! The next replica sends that of a later instant. If it begins with what has been written, the whole is its archive.

use std::io::{self, Write};
use std::{fmt, mem};

use anyhow::Result;

const MOST_SENDERS: usize = 3;

/// What has been written is of no use, but a copy from the start may succeed.
#[derive(Debug)]
pub struct ChangedMeanwhile;

impl fmt::Display for ChangedMeanwhile {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("the copy broke off, and what it had sent has changed since: try again")
    }
}

/// Calls `send` again if it fails after it has begun.
pub(super) async fn resume<T>(
    into: &mut dyn Write,
    send: impl AsyncFn(&mut Resumed) -> Result<T>,
) -> Result<T> {
    let mut into = Resumed { into, sent: blake3::Hasher::new(), before: blake3::Hasher::new() };
    for _ in 1..MOST_SENDERS {
        match into.take_from(&send).await {
            Err(error)
                if into.sent.count() > 0 && !error.is::<ChangedMeanwhile>() && !error.is::<io::Error>() => {}
            outcome => return outcome,
        }
    }
    into.take_from(&send).await
}

/// Passes on only what follows the bytes of earlier senders.
pub(super) struct Resumed<'a> {
    into: &'a mut dyn Write,
    /// By the present sender.
    sent: blake3::Hasher,
    /// All that was passed on before that one, until it has sent the same.
    before: blake3::Hasher,
}

impl Resumed<'_> {
    async fn take_from<T>(&mut self, send: impl AsyncFn(&mut Self) -> Result<T>) -> Result<T> {
        let last = mem::take(&mut self.sent);
        if last.count() > self.before.count() {
            self.before = last;
        }
        let outcome = send(self).await;
        let differs =
            self.before.count() > 0 && (outcome.is_ok() || self.sent.count() == self.before.count());
        if differs { Err(anyhow::Error::msg(ChangedMeanwhile)) } else { outcome }
    }
}

impl Write for Resumed<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.before.count() == 0 {
            return self.into.write(bytes).inspect(|count| _ = self.sent.update(&bytes[..*count]));
        }
        let count = (self.before.count() - self.sent.count()).min(bytes.len() as u64) as usize;
        if self.sent.update(&bytes[..count]).count() == self.before.count() {
            if self.sent.finalize() != self.before.finalize() {
                return Err(io::ErrorKind::InvalidData.into());
            }
            self.before.reset();
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.into.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// All senders but the last break off.
    fn received(senders: &[&str]) -> Result<String> {
        let (senders, mut into) = (RefCell::new(senders.iter()), Vec::new());
        futures::executor::block_on(resume(&mut into, async |into| {
            into.write_all(senders.borrow_mut().next().unwrap().as_bytes())?;
            anyhow::ensure!(senders.borrow().len() == 0, "it broke off");
            Ok(())
        }))?;
        Ok(String::from_utf8(into)?)
    }

    #[test]
    fn an_archive_is_continued_only_by_one_that_begins_alike() {
        for senders in [["abc", "a", "abcde"], ["a", "abc", "abcde"], ["abcde"; 3]] {
            assert_eq!(received(&senders).unwrap(), "abcde");
        }
        for senders in [&["abc", "abXde"][..], &["abc", "ab"], &["abc", "a", "aX"], &["a", "abc", "abXd"]] {
            assert!(received(senders).unwrap_err().is::<ChangedMeanwhile>(), "{senders:?}");
        }
        assert!(received(&["a", "ab", "abc", "abcd"]).is_err());
    }
}
