//! An empty network namespace that all of a machine's sandboxes share.
//!
//! Making one takes locks that the whole host shares, and that are held for long while others are being
//! torn down. So a takeover joins one that is there already. A sandbox that is lent none makes its own.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::process::Command;

use rustix::thread::{UnshareFlags, unshare_unsafe};

const VARIABLE: &str = "UNDERSTUDY_EMPTY_NETWORK";

pub struct EmptyNetwork(File);

impl EmptyNetwork {
    /// Only root can.
    pub fn create() -> io::Result<Self> {
        let create = || {
            // SAFETY: only `FILES` can invalidate descriptors that other threads hold, and it is not set.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            File::open("/proc/thread-self/ns/net").map(Self)
        };
        std::thread::Builder::new().spawn(create)?.join().expect("it doesn't panic")
    }

    /// Has the sandboxes of a child process use it, for as long as this value lasts.
    pub fn lend_to(&self, supervisor: &mut Command) {
        supervisor.env(VARIABLE, format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()));
    }
}

/// The path of the namespace that this process was lent.
pub(crate) fn lent() -> Option<CString> {
    CString::new(std::env::var_os(VARIABLE)?.into_vec()).ok()
}
