//! The powers of root, one by one, as capabilities(7) has them. Files carry none.

use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

use super::Ids;

bitflags::bitflags! {
    /// Those with names are the ones that anything here asks for.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct CapabilitySet: u64 {
        const CHOWN = 1 << CAP_CHOWN;
        const DAC_OVERRIDE = 1 << CAP_DAC_OVERRIDE;
        const DAC_READ_SEARCH = 1 << CAP_DAC_READ_SEARCH;
        const FOWNER = 1 << CAP_FOWNER;
        const FSETID = 1 << CAP_FSETID;
        const KILL = 1 << CAP_KILL;
        const SETGID = 1 << CAP_SETGID;
        const SETUID = 1 << CAP_SETUID;
        const SETPCAP = 1 << CAP_SETPCAP;
        const NET_BIND_SERVICE = 1 << CAP_NET_BIND_SERVICE;
        const NET_ADMIN = 1 << CAP_NET_ADMIN;
        const IPC_OWNER = 1 << CAP_IPC_OWNER;
        const SYS_CHROOT = 1 << CAP_SYS_CHROOT;
        const SYS_PTRACE = 1 << CAP_SYS_PTRACE;
        const SYS_ADMIN = 1 << CAP_SYS_ADMIN;
        const SYS_NICE = 1 << CAP_SYS_NICE;
        const SYS_RESOURCE = 1 << CAP_SYS_RESOURCE;
        const MKNOD = 1 << CAP_MKNOD;
        const _ = (2 << CAP_CHECKPOINT_RESTORE) - 1;
    }
}

impl CapabilitySet {
    /// Those that come and go with the file-system user.
    const OVER_FILES: Self = Self::CHOWN
        .union(Self::DAC_OVERRIDE)
        .union(Self::DAC_READ_SEARCH)
        .union(Self::FOWNER)
        .union(Self::FSETID)
        .union(Self::MKNOD);

    pub fn numbered(number: u64) -> Option<Self> {
        Self::from_bits(1_u64.checked_shl(number.try_into().ok()?)?)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Capabilities {
    pub effective: CapabilitySet,
    pub permitted: CapabilitySet,
    pub inheritable: CapabilitySet,
    pub bounding: CapabilitySet,
    pub ambient: CapabilitySet,
    /// Whether `permitted` outlasts the last root id.
    pub keeps: bool,
}

impl Capabilities {
    /// What the first process has before it runs its program.
    pub fn at_launch(user: Ids) -> Self {
        let mut capabilities = Self { bounding: CapabilitySet::all(), ..Self::default() };
        capabilities.follow_exec(user);
        capabilities
    }

    pub fn follow_user(&mut self, old: Ids, new: Ids) {
        if old.includes(0) && !new.includes(0) {
            self.ambient = CapabilitySet::empty();
            if !self.keeps {
                (self.permitted, self.effective) = (CapabilitySet::empty(), CapabilitySet::empty());
            }
        }
        let (before, after, moved) = if old.effective == new.effective {
            (old.file_system, new.file_system, CapabilitySet::OVER_FILES)
        } else {
            (old.effective, new.effective, CapabilitySet::all())
        };
        match (before, after) {
            (0, 1..) => self.effective -= moved,
            (1.., 0) => self.effective |= self.permitted & moved,
            _ => {}
        }
    }

    pub fn follow_exec(&mut self, user: Ids) {
        let is_root = user.real == 0 || user.effective == 0;
        self.permitted = if is_root { self.bounding | self.inheritable } else { self.ambient };
        self.effective = if user.effective == 0 { self.permitted } else { self.ambient };
        self.keeps = false;
    }
}
