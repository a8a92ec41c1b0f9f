//! An open file of `/proc` or `/sys`.

use abi::{Errno, GuestAddr, PAGE_SIZE};
use serde::{Deserialize, Serialize};

use super::system::{ITEMS, Item, sysctl_at};
use super::task::{FILES, Task, descriptor_info};
use super::{Part, ProcNode};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Buffer, FileOps, OpenFile, Stat, Transfer};
use crate::fs::directory::seek_without_end;
use crate::memory::{Guest, SpaceId};
use crate::net::interfaces;

/// Snapshots live in the host's memory. A file that loses its own is generated again.
const MAX_SNAPSHOTS: usize = 16;
const LONGEST_THREAD_NAME: usize = 15;
const LONGEST_SETTING: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcFile(pub(in crate::fs) ProcNode);

impl ProcFile {
    fn generate(self, cx: &mut Call) -> Result<Vec<u8>, Errno> {
        match self.0 {
            ProcNode::System(item) => match ITEMS[item].1 {
                Item::Text(text) => Ok(text.into()),
                Item::Computed(compute) => Ok(compute(cx).into_bytes()),
                Item::Setting => Ok(cx.kernel.show_sysctl(&sysctl_at(ITEMS[item].0)).into_bytes()),
                Item::OfInterface(describe) => {
                    let name = ITEMS[item].0.rsplit('/').nth(1).unwrap_or_default();
                    Ok((describe(interfaces::named(cx.kernel, name.as_bytes())?) + "\n").into_bytes())
                }
                Item::Directory | Item::Link(_) => Err(Errno::EINVAL),
            },
            ProcNode::Task(task, Part::File(file)) => {
                require(task.exists(cx.kernel), Errno::ESRCH)?;
                Ok(FILES[file].2(cx, task))
            }
            ProcNode::Task(task, Part::DescriptorInfo(fd)) => {
                descriptor_info(cx.kernel, task, fd).ok_or(Errno::ENOENT)
            }
            _ => Err(Errno::EINVAL),
        }
    }
}

/// In decimal, or in hexadecimal after `0x`.
fn number_in(text: &[u8]) -> Option<i64> {
    let text = str::from_utf8(text).ok()?.trim();
    text.strip_prefix("0x").map_or_else(|| text.parse(), |digits| i64::from_str_radix(digits, 16)).ok()
}

/// Reads or writes `mem`, a page at a time and as far as the memory's own protection allows.
fn reach_memory(
    cx: &mut Call,
    task: Task,
    file: &OpenFile,
    buffer: &mut Buffer,
    how: Transfer,
    copy: impl Fn(&mut Call, SpaceId, GuestAddr, &mut Buffer, &mut [u8]) -> Result<usize, Errno>,
) -> Outcome {
    super::require_same_user(cx, task)?;
    let Some(space) = task.speaker(cx.kernel).map(|thread| thread.space) else { return Ok(0) };
    let start = GuestAddr(how.offset.unwrap_or(file.position));
    let mut page = [0; PAGE_SIZE as usize];
    buffer.skip(cx.progress.done as usize);
    while buffer.remaining() > 0 {
        let (done, address) = (buffer.done(), start + buffer.done());
        if cx.is_turn_over() && !buffer.is_the_kernels() {
            return cx.pause(done);
        }
        let piece = &mut page[..buffer.remaining().min((PAGE_SIZE - address.0 % PAGE_SIZE) as usize)];
        match copy(cx, space, address, buffer, piece) {
            Ok(count) => {
                cx.spend(count as u64);
                cx.progress.done = buffer.done();
            }
            Err(_) if done > 0 => break,
            Err(_) => return fail(Errno::EIO),
        }
    }
    if how.offset.is_none() {
        cx.kernel.files.open[file.id].position = (start + cx.progress.done).0;
    }
    Ok(std::mem::take(&mut cx.progress.done))
}

impl FileOps for ProcFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        self.0.path().into_bytes()
    }

    fn read(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        if let ProcNode::Task(task, Part::Memory) = self.0 {
            return reach_memory(cx, task, file, buffer, how, |cx, space, address, buffer, piece| {
                Guest { space, ..cx.guest() }.read(address, piece)?;
                buffer.put(&mut cx.guest(), piece)
            });
        }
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
        let piece = rest[..rest.len().min(buffer.remaining())].to_vec();
        let count = buffer.put(&mut cx.guest(), &piece)? as u64;
        if how.offset.is_none() {
            cx.kernel.files.open[file.id].position += count;
        }
        Ok(count)
    }

    fn write(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        if let ProcNode::System(item) = self.0 {
            require(buffer.remaining() <= LONGEST_SETTING, Errno::EINVAL)?;
            let mut text = vec![0; buffer.remaining()];
            buffer.take(&mut cx.guest(), &mut text)?;
            let text = String::from_utf8_lossy(&text);
            // A line's end may come in a write of its own.
            if !text.trim().is_empty() {
                cx.write_sysctl(&sysctl_at(ITEMS[item].0), text.trim_end_matches('\0'))?;
            }
            return Ok(buffer.done());
        }
        let ProcNode::Task(task, part) = self.0 else { return fail(Errno::EINVAL) };
        if part == Part::Memory {
            return reach_memory(cx, task, file, buffer, how, |cx, space, address, buffer, piece| {
                let count = buffer.take(&mut cx.guest(), piece)?;
                Guest { space, ..cx.guest() }.write(address, &piece[..count]).map(|()| count)
            });
        }
        let mut text = vec![0; buffer.remaining().min(LONGEST_THREAD_NAME)];
        buffer.take(&mut cx.guest(), &mut text)?;
        buffer.skip(buffer.remaining());
        text.truncate(text.iter().take_while(|byte| **byte != 0).count());
        let process = cx.kernel.tasks.processes.get_mut(&task.pid).ok_or(Errno::ESRCH)?;
        match &*self.0.name() {
            "oom_score_adj" => {
                let adjustment = number_in(&text).filter(|number| (-1000..=1000).contains(number));
                process.preferences.oom_score_adjustment = adjustment.ok_or(Errno::EINVAL)? as i16;
            }
            "coredump_filter" => {
                process.preferences.core_dump_filter =
                    Some(number_in(&text).ok_or(Errno::EINVAL)? as u16 & 0x1ff);
            }
            _ => {
                require(task.pid == cx.pid, Errno::EINVAL)?;
                let tid = task.speaking_thread(cx.kernel).ok_or(Errno::ESRCH)?;
                cx.kernel.tasks.threads[tid].name = text;
            }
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
