//! The file that a blocked call is working on.
//!
//! A woken call looks its descriptor up again. Another thread may have closed that meanwhile, and the
//! number may by now name someone else's connection. So, as on Linux, the call keeps its file.

use serde::{Deserialize, Serialize};
use syscalls::x86_64::Sysno::{self, *};

use super::{Fd, FileId};
use crate::call::Call;

/// The calls that wait for, or pause in, the file that their first argument names.
const KEEPERS: [Sysno; 21] = [
    read,
    write,
    readv,
    writev,
    preadv2,
    pwritev2,
    recvfrom,
    recvmsg,
    recvmmsg,
    sendto,
    sendmsg,
    sendmmsg,
    accept,
    accept4,
    connect,
    sendfile,
    pread64,
    pwrite64,
    preadv,
    pwritev,
    copy_file_range,
];

/// It owns a reference to the file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Kept {
    fd: Fd,
    file: FileId,
}

impl Call<'_> {
    /// The call is about to sleep.
    pub fn keep_file(&mut self) {
        let registers = &self.kernel.tasks.registers[self.tid];
        let fd = Fd(registers.call_arguments()[0] as i32);
        if !self.progress.resumed
            && KEEPERS.iter().any(|keeper| keeper.id() == registers.rax as i32)
            && let Ok(descriptor) = self.descriptor(fd)
        {
            self.retain_file(descriptor.file);
            self.kernel.files.kept.insert(self.tid, Kept { fd, file: descriptor.file });
        }
    }

    pub(super) fn kept_file(&self, fd: Fd) -> Option<FileId> {
        let kept = self.progress.resumed.then(|| self.kernel.files.kept.get(&self.tid))??;
        (kept.fd == fd).then_some(kept.file)
    }

    /// The call, or its thread, has ended.
    pub fn release_kept_file(&mut self) {
        crate::fs::release_claim(self);
        if let Some(kept) = self.kernel.files.kept.remove(&self.tid) {
            self.release_file(kept.file);
        }
    }
}
