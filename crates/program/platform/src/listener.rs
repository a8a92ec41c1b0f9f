//! Seccomp notifications: how a thread of a host process waits for the supervisor.
//!
//! When a thread is stopped or frozen from outside, the host withdraws its notification, and the thread
//! makes a new one when it goes on. So an answer may be lost, and the same question be heard twice.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use crate::error::{Doing, Result};

const SET_FLAGS: libc::Ioctl = 0x4008_2104;
const SYNC_WAKE_UP: u64 = 1;

/// A host call: its number and six arguments.
pub(crate) type HostCall = [u64; 7];

/// Names a waiting thread's notification, until it is answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket(u64);

/// What a waiting thread asks. The host kernel vouches for `thread` and `address`.
#[derive(Debug)]
pub(crate) struct Notification {
    pub ticket: Ticket,
    pub thread: i32,
    pub address: u64,
    pub call: HostCall,
}

pub(crate) struct Listener(OwnedFd);

impl Listener {
    pub fn new(descriptor: OwnedFd) -> Self {
        let listener = Self(descriptor);
        if !listener.set_flags(SYNC_WAKE_UP) {
            tracing::warn!("system calls in the sandbox are many times slower before Linux 6.6");
        }
        listener
    }

    fn set_flags(&self, flags: u64) -> bool {
        // SAFETY: this request takes its argument by value.
        unsafe { libc::ioctl(self.0.as_raw_fd(), SET_FLAGS, flags) == 0 }
    }

    /// Call this only when the listener is readable. Gives nothing if it has been withdrawn meanwhile.
    pub fn receive(&self) -> Result<Option<Notification>> {
        let data = libc::seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
        let mut raw = libc::seccomp_notif { id: 0, pid: 0, flags: 0, data };
        // SAFETY: this request fills in a `seccomp_notif`.
        let received = unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut raw) };
        Ok(received.doing("receive a trapped call")?.map(|_| {
            let mut call = [raw.data.nr as u64; 7];
            call[1..].copy_from_slice(&raw.data.args);
            let address = raw.data.instruction_pointer;
            Notification { ticket: Ticket(raw.id), thread: raw.pid as i32, address, call }
        }))
    }

    /// Ends a wait, and has the thread go on on our own core. The call itself is not made.
    pub fn wake(&self, ticket: Ticket) -> Result<()> {
        self.answer(ticket, 0)
    }

    /// As `wake`, but lets the host look for an idle core.
    pub fn wake_elsewhere(&self, ticket: Ticket) -> Result<()> {
        self.set_flags(0);
        let woken = self.wake(ticket);
        self.set_flags(SYNC_WAKE_UP);
        woken
    }

    /// Lets the host make the call, with exactly the registers that the notification showed.
    pub fn approve(&self, ticket: Ticket) -> Result<()> {
        self.answer(ticket, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32)
    }

    fn answer(&self, ticket: Ticket, flags: u32) -> Result<()> {
        let mut answer = libc::seccomp_notif_resp { id: ticket.0, val: 0, error: 0, flags };
        // SAFETY: this request reads a `seccomp_notif_resp`.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) }.doing("resume a thread")?;
        Ok(())
    }

    /// Copies a descriptor into the waiting thread's table, and gives its number there.
    pub fn lend(&self, ticket: Ticket, file: BorrowedFd) -> Result<Option<i32>> {
        let srcfd = file.as_raw_fd() as u32;
        let mut loan = libc::seccomp_notif_addfd { id: ticket.0, flags: 0, srcfd, newfd: 0, newfd_flags: 0 };
        // SAFETY: this request reads a `seccomp_notif_addfd`.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut loan) }.doing("lend a descriptor")
    }

    /// Gives nothing if the notification has been withdrawn, or its thread is dead.
    ///
    /// # Safety
    /// `T` must be the type that `request` takes.
    unsafe fn request<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<Option<i32>> {
        loop {
            // SAFETY: the caller promises that the types match.
            let result = unsafe { libc::ioctl(self.0.as_raw_fd(), request, argument as *mut T) };
            if result >= 0 {
                return Ok(Some(result));
            }
            let error = io::Error::last_os_error();
            match error.raw_os_error() {
                Some(libc::EINTR) => {}
                Some(libc::ENOENT | libc::ESRCH) => return Ok(None),
                _ => return Err(error),
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
