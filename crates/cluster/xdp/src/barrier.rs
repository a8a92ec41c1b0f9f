//! Bars the rings from the moment at which a firewall changes, until the keeper has seen that it leaves their packets alone.
//!
//! Linux tells of a change before the command that makes it returns. The keeper may be busy for long, so each
//! forwarding thread looks for that news itself.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, epoll, poll};

pub(crate) struct Barrier {
    /// Readable while any of the sources is.
    news: OwnedFd,
    is_down: AtomicBool,
}

impl Barrier {
    pub fn new<'a>(sources: impl Iterator<Item = BorrowedFd<'a>>) -> io::Result<Self> {
        let news = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for source in sources {
            epoll::add(&news, source, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
        }
        Ok(Self { news, is_down: AtomicBool::new(false) })
    }

    /// Says whether there is news that is yet to be taken.
    pub fn await_news(&self, timeout: Duration) -> bool {
        let source = PollFd::from_borrowed_fd(self.news.as_fd(), PollFlags::IN);
        poll(&mut [source], timeout.try_into().ok().as_ref()) != Ok(0)
    }

    /// It must be down before the news is taken.
    pub fn set(&self, is_down: bool) {
        self.is_down.store(is_down, Ordering::SeqCst);
    }

    pub fn bars(&self) -> bool {
        self.await_news(Duration::ZERO) || self.is_down.load(Ordering::SeqCst)
    }
}
