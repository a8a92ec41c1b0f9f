//! Shared memory segments. Each is an open file, which its attachments keep open after it is removed.

use abi::Errno;
use linux_raw_sys::general::S_IFREG;
use serde::{Deserialize, Serialize};
use state::ObjectId;

use super::{Family, IpcId, PRIVATE_KEY};
use crate::call::Call;
use crate::file::{FileId, FileOps, OpenFile, Stat};
use crate::{Kernel, Pid};

/// In a segment's mode: it goes at its last detach.
const DOOMED: u32 = 0o1000;

pub(crate) const LARGEST_SEGMENT: u64 = abi::USER_TOP.0 - 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub file: FileId,
    pub object: ObjectId,
    pub size: u64,
    pub creator: Pid,
    pub last_user: Pid,
    pub attached: u64,
    pub detached: u64,
}

impl FileOps for IpcId {
    fn name(&self, kernel: &Kernel, _: &OpenFile) -> Vec<u8> {
        format!("/SYSV{:08x} (deleted)", kernel.system_v.resources[*self].permissions.key).into_bytes()
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        Stat { size: kernel.system_v.segments[*self].size, ..Stat::anonymous(self.0 as u64, S_IFREG | 0o777) }
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.kernel.system_v.resources.remove(self);
        if let Some(segment) = cx.kernel.system_v.segments.remove(self) {
            cx.host.drop_object(segment.object);
        }
    }
}

impl Call<'_> {
    pub fn attachments(&self, id: IpcId) -> u64 {
        let is_listed = self.kernel.system_v.resources[id].permissions.mode & DOOMED == 0;
        u64::from(self.kernel.files.open[self.kernel.system_v.segments[id].file].references)
            - u64::from(is_listed)
    }

    pub fn doom_segment(&mut self, id: IpcId) -> Result<(), Errno> {
        if self.owned_resource(Family::Segment, id)?.permissions.mode & DOOMED == 0 {
            let permissions = &mut self.kernel.system_v.resources[id].permissions;
            permissions.mode |= DOOMED;
            permissions.key = PRIVATE_KEY;
            self.release_file(self.kernel.system_v.segments[id].file);
        }
        Ok(())
    }
}
