//! System V IPC: what shared memory, semaphores and message queues have in common.

pub(crate) mod messages;
pub(crate) mod segments;
pub(crate) mod semaphores;

use abi::{Converter, Dialect, Errno, UserData, UserPtr};
use model::Sysctl;
use serde::{Deserialize, Serialize};
use state::{Single, Table};

use crate::call::{Call, require};
use crate::file::Ready;
use crate::task::CapabilitySet;
use crate::wait::Channel;

pub(crate) const NO_WAIT: u32 = 0o4000;
pub(crate) const REMOVE: u32 = 0;
pub(crate) const SET: u32 = 1;
pub(crate) const STAT: u32 = 2;
/// Asks for the limits.
pub(crate) const INFO: u32 = 3;
pub(crate) const READ: u32 = 0o4;
pub(crate) const WRITE: u32 = 0o2;

const PRIVATE_KEY: i32 = 0;
const CREATE: u32 = 0o1000;
const EXCLUSIVE: u32 = 0o2000;

state::id! {
    pub(crate) struct IpcId(i32);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Family {
    Segment,
    Semaphores,
    Messages,
}

abi::user_struct! {
    /// `ipc64_perm`.
    #[derive(Serialize, Deserialize)]
    pub(crate) struct Permissions {
        pub key: i32,
        pub uid: u32,
        pub gid: u32,
        pub creator_uid: u32,
        pub creator_gid: u32,
        pub mode: u32,
        unused: [u64; 3],
    }
}

impl UserData for Permissions {
    fn convert(&mut self, with: &mut Converter) {
        let Self { key, uid, gid, creator_uid, creator_gid, mode, unused } = self;
        with.same(key);
        [uid, gid, creator_uid, creator_gid].into_iter().for_each(|id| with.id(id));
        with.same(mode);
        if !with.has(Dialect::OLDEST) {
            with.word(unused);
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Resource {
    family: Family,
    pub permissions: Permissions,
    /// Seconds since 1970.
    pub changed: u64,
    /// Where every change to it is announced.
    pub channel: Channel,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct SystemV {
        last_id: Single<i32, 22>,
        pub resources: Table<IpcId, Resource, 23>,
        pub segments: Table<IpcId, segments::Segment, 24>,
        pub semaphores: semaphores::Semaphores,
        pub messages: messages::Messages,
    }
}

impl SystemV {
    /// `ipcs` goes through a family by position.
    pub fn listed(&self, family: Family) -> impl Iterator<Item = IpcId> + '_ {
        self.listed_from(family, IpcId(0))
    }

    pub fn listed_from(&self, family: Family, first: IpcId) -> impl Iterator<Item = IpcId> + '_ {
        self.resources
            .range(first..)
            .filter(move |(_, resource)| resource.family == family)
            .map(|(id, _)| *id)
    }

    pub fn at_position(&self, family: Family, position: IpcId) -> Result<IpcId, Errno> {
        self.listed(family).nth(position.0 as usize).ok_or(Errno::EINVAL)
    }

    pub fn last_position(&self, family: Family) -> u64 {
        self.listed(family).count().saturating_sub(1) as u64
    }
}

/// What a `get` call came to.
pub(crate) enum Found {
    Existing(IpcId),
    /// Nothing has the key, and the caller asked for it to be created.
    Nothing,
}

impl Call<'_> {
    pub fn find_resource(&self, family: Family, key: i32, flags: u32) -> Result<Found, Errno> {
        let resources = &self.kernel.system_v.resources;
        let has_key = |resource: &Resource| resource.family == family && resource.permissions.key == key;
        match resources.iter().find(|(_, resource)| key != PRIVATE_KEY && has_key(resource)) {
            Some(_) if flags & CREATE != 0 && flags & EXCLUSIVE != 0 => Err(Errno::EEXIST),
            Some((&id, _)) => {
                self.resource(family, id, (flags >> 6 | flags >> 3 | flags) & 7).map(|_| Found::Existing(id))
            }
            None if key != PRIVATE_KEY && flags & CREATE == 0 => Err(Errno::ENOENT),
            None => {
                let most = self.kernel.sysctl(match family {
                    Family::Segment => Sysctl::MostSegments,
                    Family::Semaphores => Sysctl::MostSemaphoreSets,
                    Family::Messages => Sysctl::MostQueues,
                });
                require((self.kernel.system_v.listed(family).count() as u64) < most, Errno::ENOSPC)?;
                Ok(Found::Nothing)
            }
        }
    }

    pub fn create_resource(&mut self, family: Family, key: i32, flags: u32) -> Result<IpcId, Errno> {
        self.require_memory(Errno::ENOMEM)?;
        let id = IpcId(self.kernel.system_v.last_id.checked_add(1).ok_or(Errno::ENOSPC)?);
        *self.kernel.system_v.last_id = id.0;
        let (uid, gid) = (self.credentials().user.effective, self.credentials().group.effective);
        let permissions = Permissions {
            key,
            uid,
            gid,
            creator_uid: uid,
            creator_gid: gid,
            mode: flags & 0o777,
            unused: [0; 3],
        };
        let channel = Channel::Object(self.kernel.fresh_id());
        let resource = Resource { family, permissions, changed: self.wall_time().as_secs(), channel };
        self.kernel.system_v.resources.insert(id, resource);
        Ok(id)
    }

    /// A resource to which the caller has these rights. One that went while the caller slept gives `EIDRM`.
    pub fn resource(&self, family: Family, id: IpcId, rights: u32) -> Result<Resource, Errno> {
        let found = self.kernel.system_v.resources.get(&id).filter(|resource| resource.family == family);
        let resource = *found.ok_or(if self.progress.resumed { Errno::EIDRM } else { Errno::EINVAL })?;
        let (caller, permissions) = (self.credentials(), resource.permissions);
        let granted = match () {
            () if caller.has(CapabilitySet::IPC_OWNER) => 7,
            () if self.owns(&permissions) => permissions.mode >> 6,
            () if caller.is_in_group(permissions.gid) || caller.is_in_group(permissions.creator_gid) => {
                permissions.mode >> 3
            }
            () => permissions.mode,
        };
        require(rights & !granted == 0, Errno::EACCES)?;
        Ok(resource)
    }

    /// Carries out `IPC_SET`. Every status structure starts with the permissions.
    pub fn set_permissions(
        &mut self,
        family: Family,
        id: IpcId,
        from: UserPtr<Permissions>,
    ) -> Result<(), Errno> {
        let (new, old) = (self.read(from)?, self.owned_resource(family, id)?);
        let mode = old.permissions.mode & !0o777 | new.mode & 0o777;
        let permissions = Permissions { uid: new.uid, gid: new.gid, mode, ..old.permissions };
        self.kernel.system_v.resources[id] =
            Resource { permissions, changed: self.wall_time().as_secs(), ..old };
        Ok(())
    }

    pub fn remove_resource(&mut self, family: Family, id: IpcId) -> Result<(), Errno> {
        let channel = self.owned_resource(family, id)?.channel;
        self.kernel.system_v.resources.remove(&id);
        self.kernel.notify(channel, Ready::HANG_UP);
        Ok(())
    }

    fn owned_resource(&self, family: Family, id: IpcId) -> Result<Resource, Errno> {
        let resource = self.resource(family, id, 0)?;
        require(
            self.credentials().has(CapabilitySet::SYS_ADMIN) || self.owns(&resource.permissions),
            Errno::EPERM,
        )?;
        Ok(resource)
    }

    fn owns(&self, permissions: &Permissions) -> bool {
        [permissions.uid, permissions.creator_uid].contains(&self.credentials().user.effective)
    }
}
