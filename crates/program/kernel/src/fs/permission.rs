//! Who may do what to a file.

use abi::Errno;
use linux_raw_sys::general::{S_IFDIR, S_IFMT};

use crate::call::{Call, require};
use crate::file::Stat;
use crate::task::{CapabilitySet, Credentials};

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
    pub capabilities: CapabilitySet,
}

impl Identity {
    pub fn effective(cx: &Call) -> Identity {
        let Credentials { user, group, capabilities, .. } = cx.credentials();
        Identity { uid: user.file_system, gid: group.file_system, capabilities: capabilities.effective }
    }

    /// As access(2) checks: root with all that it could take up, and others with no capability.
    pub fn real(cx: &Call) -> Identity {
        let Credentials { user, group, capabilities, .. } = cx.credentials();
        let capabilities = if user.real == 0 { capabilities.permitted } else { CapabilitySet::empty() };
        Identity { uid: user.real, gid: group.real, capabilities }
    }

    pub fn has(self, capability: CapabilitySet) -> bool {
        self.capabilities.contains(capability)
    }

    pub fn acts_as_owner(self, file: &Stat) -> bool {
        self.has(CapabilitySet::FOWNER) || self.uid == file.uid
    }

    pub fn is_member(self, cx: &Call, gid: u32) -> bool {
        self.gid == gid || cx.credentials().groups.contains(&gid)
    }

    pub fn check(self, cx: &Call, file: &Stat, wanted: Access) -> Result<(), Errno> {
        let is_directory = file.mode & S_IFMT == S_IFDIR;
        let granted = if self.has(CapabilitySet::DAC_OVERRIDE) {
            if is_directory || file.mode & 0o111 != 0 { 0o7 } else { 0o6 }
        } else if self.uid == file.uid {
            file.mode >> 6
        } else if self.is_member(cx, file.gid) {
            file.mode >> 3
        } else {
            file.mode
        };
        let reading = if is_directory { Access::READ | Access::EXECUTE } else { Access::READ };
        let is_only_reading = self.has(CapabilitySet::DAC_READ_SEARCH) && reading.contains(wanted);
        require(is_only_reading || Access::from_bits_truncate(granted).contains(wanted), Errno::EACCES)
    }
}
