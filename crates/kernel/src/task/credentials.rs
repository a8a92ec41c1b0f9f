//! Virtual users and groups. They mean nothing to the host.

use serde::{Deserialize, Serialize};

use super::{Capabilities, Powers};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ids {
    pub real: u32,
    pub effective: u32,
    pub saved: u32,
    pub file_system: u32,
}

impl Ids {
    pub fn all(id: u32) -> Ids {
        Ids { real: id, effective: id, saved: id, file_system: id }
    }

    pub fn includes(&self, id: u32) -> bool {
        [self.real, self.effective, self.saved].contains(&id)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Credentials {
    pub user: Ids,
    pub group: Ids,
    pub groups: Vec<u32>,
    pub capabilities: Capabilities,
}

impl Credentials {
    pub fn of(uid: u32, gid: u32) -> Self {
        let user = Ids::all(uid);
        Self { user, group: Ids::all(gid), groups: Vec::new(), capabilities: Capabilities::at_launch(user) }
    }

    pub fn has(&self, power: Powers) -> bool {
        self.capabilities.effective.contains(power)
    }

    pub fn is_in_group(&self, gid: u32) -> bool {
        self.group.file_system == gid || self.groups.contains(&gid)
    }
}
