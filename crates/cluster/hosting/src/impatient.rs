//! Writing to a reader that may have stopped, or whose machine is gone, while memory or a turn is held for it.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::OFlags;

const PATIENCE: Timespec = Timespec { tv_sec: 20, tv_nsec: 0 };

/// A pipe whose writer gives up on a reader that has stopped.
pub struct Impatient(Option<File>);

impl Impatient {
    pub fn new(pipe: impl Into<OwnedFd>) -> io::Result<Self> {
        let pipe = File::from(pipe.into());
        rustix::fs::fcntl_setfl(&pipe, OFlags::NONBLOCK)?;
        Ok(Self(Some(pipe)))
    }
}

impl Write for Impatient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A buffer in front of it tries again as it is dropped, and must not wait a second time.
        while let Some(pipe) = &mut self.0 {
            match pipe.write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if rustix::event::poll(&mut [PollFd::new(pipe, PollFlags::OUT)], Some(&PATIENCE))? == 0 {
                self.0 = None;
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
