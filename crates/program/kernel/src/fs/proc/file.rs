//! An open file of `/proc` or `/sys`.

use abi::Errno;
use serde::{Deserialize, Serialize};

use super::system::{ITEMS, Item};
use super::task::FILES;
use super::{Part, ProcNode};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, guest, require};
use crate::file::{Buffer, FileOps, OpenFile, Stat, Transfer};
use crate::fs::directory::seek_without_end;

/// Snapshots live in the host's memory. A file that loses its own is generated again.
const MAX_SNAPSHOTS: usize = 16;
const LONGEST_THREAD_NAME: usize = 15;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcFile(pub(in crate::fs) ProcNode);

impl ProcFile {
    fn generate(self, cx: &mut Call) -> Result<Vec<u8>, Errno> {
        match self.0 {
            ProcNode::System(item) => match ITEMS[item].1 {
                Item::Text(text) => Ok(text.into()),
                Item::Computed(compute) => Ok(compute(cx).into_bytes()),
                Item::Directory | Item::Link(_) => Err(Errno::EINVAL),
            },
            ProcNode::Task(task, Part::File(file)) => {
                require(task.exists(cx.kernel), Errno::ESRCH)?;
                Ok(FILES[file].2(cx, task))
            }
            _ => Err(Errno::EINVAL),
        }
    }
}

impl FileOps for ProcFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        self.0.path().into_bytes()
    }

    fn read(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let start = how.offset.unwrap_or(file.position);
        if start == 0 || !cx.kernel.fs.snapshots.contains_key(&file.id) {
            let text = self.generate(cx)?;
            let snapshots = &mut cx.kernel.fs.snapshots;
            if let Some(&oldest) = snapshots.keys().rev().nth(MAX_SNAPSHOTS) {
                snapshots.remove(&oldest);
            }
            snapshots.insert(file.id, text);
        }
        let rest = cx.kernel.fs.snapshots[file.id].get(start as usize..).unwrap_or_default();
        let count = buffer.put(&mut guest!(cx), rest)? as u64;
        if how.offset.is_none() {
            cx.kernel.files.open[file.id].position += count;
        }
        Ok(count)
    }

    /// Only `comm` has an effect. The other writable file, `oom_score_adj`, means nothing here.
    fn write(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, _: Transfer) -> Outcome {
        let ProcNode::Task(task, _) = self.0 else { return fail(Errno::EINVAL) };
        let mut name = vec![0; buffer.remaining().min(LONGEST_THREAD_NAME)];
        buffer.take(&mut cx.guest(), &mut name)?;
        buffer.skip(buffer.remaining());
        if self.0.name() == "comm" {
            require(task.pid == cx.pid, Errno::EINVAL)?;
            let tid = task.speaking_thread(cx.kernel).ok_or(Errno::ESRCH)?;
            name.truncate(name.iter().take_while(|byte| **byte != 0).count());
            cx.kernel.tasks.threads[tid].name = name;
        }
        Ok(buffer.done())
    }

    fn can_seek(&self) -> bool {
        true
    }

    fn seek(&self, cx: &mut Call, file: &OpenFile, offset: i64, whence: u32) -> Outcome {
        seek_without_end(cx, file, offset, whence)
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        self.0.stat(kernel)
    }
}
