//! Who may do what to a file.

use abi::Errno;
use linux_raw_sys::general::{S_IFDIR, S_IFMT};

use crate::call::{Call, require};
use crate::file::Stat;

bitflags::bitflags! {
    /// The bits of `access`, which are also those of each third of a mode.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) struct Access: u32 {
        const EXECUTE = 1;
        const WRITE = 2;
        const READ = 4;
    }
}

/// The user and group as whom the caller reaches files.
#[derive(Clone, Copy)]
pub(crate) struct Identity {
    pub uid: u32,
    pub gid: u32,
}

impl Identity {
    pub fn effective(cx: &Call) -> Identity {
        let credentials = cx.credentials();
        Identity { uid: credentials.user.file_system, gid: credentials.group.file_system }
    }

    pub fn real(cx: &Call) -> Identity {
        let credentials = cx.credentials();
        Identity { uid: credentials.user.real, gid: credentials.group.real }
    }

    pub fn is_root(self) -> bool {
        self.uid == 0
    }

    pub fn acts_as_owner(self, file: &Stat) -> bool {
        self.is_root() || self.uid == file.uid
    }

    pub fn acts_as_member(self, cx: &Call, gid: u32) -> bool {
        self.is_root() || self.gid == gid || cx.credentials().groups.contains(&gid)
    }

    pub fn check(self, cx: &Call, file: &Stat, wanted: Access) -> Result<(), Errno> {
        let granted = if self.is_root() {
            let runs = file.mode & S_IFMT == S_IFDIR || file.mode & 0o111 != 0;
            if runs { 0o7 } else { 0o6 }
        } else if self.uid == file.uid {
            file.mode >> 6
        } else if self.acts_as_member(cx, file.gid) {
            file.mode >> 3
        } else {
            file.mode
        };
        require(Access::from_bits_truncate(granted).contains(wanted), Errno::EACCES)
    }
}
