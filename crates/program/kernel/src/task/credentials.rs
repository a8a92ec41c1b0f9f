//! Virtual users and groups. They mean nothing to the host.

use serde::{Deserialize, Serialize};

use super::{Capabilities, CapabilitySet};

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

    /// After running a program whose set-ID bits name this user and group.
    pub fn after_exec(&self, uid: Option<u32>, gid: Option<u32>) -> Self {
        let take =
            |ids: Ids, id: Option<u32>| Ids { real: ids.real, ..Ids::all(id.unwrap_or(ids.effective)) };
        let mut after = Self { user: take(self.user, uid), group: take(self.group, gid), ..self.clone() };
        if uid.or(gid).is_some() {
            after.capabilities.ambient = CapabilitySet::empty();
        }
        after.capabilities.follow_exec(after.user);
        after
    }

    /// Whether it acts as another than its real user or group, and so must not trust its environment.
    pub fn is_borrowed(&self) -> bool {
        self.user.effective != self.user.real || self.group.effective != self.group.real
    }

    pub fn has(&self, capability: CapabilitySet) -> bool {
        self.capabilities.effective.contains(capability)
    }

    pub fn is_in_group(&self, gid: u32) -> bool {
        self.group.file_system == gid || self.groups.contains(&gid)
    }
}
