//! An open file of `/proc` or `/sys`.

use abi::{Errno, GuestAddr, PAGE_SIZE};
use serde::{Deserialize, Serialize};

use super::catalog::{Entry, Item};
use super::task::{FILES, Generator, Task, descriptor_info};
use super::{Listing, Part, Place, ProcNode, texts};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Buffer, FileOps, OpenFile, Stat, Transfer};
use crate::fs::directory::seek_without_end;
use crate::memory::{Guest, SpaceId};
use crate::net::interfaces;

const LONGEST_THREAD_NAME: usize = 15;
const LONGEST_NAME: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcFile(pub(in crate::fs) ProcNode);

impl ProcFile {
    fn generate(self, cx: &mut Call, listing: &mut Listing) -> Result<(), Errno> {
        match self.0.place() {
            Place::Catalog(Entry { item: Item::Listed(list), .. }, _) => list(cx, listing),
            Place::Catalog(entry, cpu) => listing.text = describe(cx, entry, cpu)?,
            Place::Task(task, Part::File(file)) => {
                require(task.exists(cx.kernel), Errno::ESRCH)?;
                match FILES[file].2 {
                    Generator::Whole(make) => listing.text = make(cx, task),
                    Generator::Listed(list) => list(cx, task, listing),
                }
            }
            Place::Task(task, Part::DescriptorInfo(fd)) => {
                listing.text = descriptor_info(cx.kernel, task, fd).ok_or(Errno::ENOENT)?
            }
            _ => return Err(Errno::EINVAL),
        }
        Ok(())
    }
}

fn describe(cx: &mut Call, entry: &Entry, cpu: u32) -> Result<Vec<u8>, Errno> {
    let line = match entry.item {
        Item::Text("") => return Ok(Vec::new()),
        Item::Computed(compute) => return Ok(compute(cx).into_bytes()),
        Item::Setting => return Ok(cx.kernel.show_sysctl(&entry.setting()).into_bytes()),
        Item::Name(name) => return Ok([&name(&mut cx.kernel.tasks.system)[..], b"\n"].concat()),
        Item::Text(text) => text.to_owned(),
        Item::OfCpu(describe) => describe(cpu, cx.host.machine().cpus),
        Item::OfInterface(describe) => describe(interfaces::named(
            cx.kernel,
            entry.path.rsplit('/').nth(1).unwrap_or_default().as_bytes(),
        )?),
        Item::Choice(words) => {
            let chosen = cx.kernel.unmet.setting(&entry.path).or(words.last().copied());
            let shown =
                |word: &&str| if chosen == Some(word) { format!("[{word}]") } else { word.to_string() };
            Vec::from_iter(words.iter().map(shown)).join(" ")
        }
        Item::Listed(_) | Item::Directory | Item::Link(_) | Item::ComputedLink(_) => {
            return Err(Errno::EINVAL);
        }
    };
    Ok((line + "\n").into_bytes())
}

fn change(cx: &mut Call, entry: &Entry, line: &[u8]) -> Result<(), Errno> {
    let text = String::from_utf8_lossy(line);
    match entry.item {
        Item::Setting => cx.write_sysctl(&entry.setting(), &text)?,
        Item::Name(name) => {
            *name(&mut cx.kernel.tasks.system) = line[..line.len().min(LONGEST_NAME)].to_vec()
        }
        Item::Choice(words) if words.contains(&&*text) => {
            let is_idle = words.last() != Some(&&*text);
            if is_idle {
                cx.require_upgrade("a setting in /sys", Errno::EPERM)?;
            }
            cx.kernel.unmet.note_setting(&entry.path, is_idle.then(|| text.into_owned()));
        }
        _ => return Err(Errno::EINVAL),
    }
    Ok(())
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
        let count = texts::read(cx, file.id, start, buffer, |cx, listing| self.generate(cx, listing))?;
        if how.offset.is_none() {
            cx.kernel.files.open[file.id].position += count;
        }
        Ok(count)
    }

    fn write(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        if let Place::Catalog(entry, _) = self.0.place() {
            require(buffer.remaining() <= model::sysctl::LONGEST_VALUE, Errno::EINVAL)?;
            let mut text = vec![0; buffer.remaining()];
            buffer.take(&mut cx.guest(), &mut text)?;
            let line = text.split(|&byte| byte == 0 || byte == b'\n').next().unwrap_or_default();
            // A line's end may come in a write of its own.
            if !line.trim_ascii().is_empty() {
                change(cx, entry, line)?;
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
            "oom_adj" => {
                let adjustment =
                    number_in(&text).filter(|number| (-17..=15).contains(number)).ok_or(Errno::EINVAL)?;
                process.preferences.oom_score_adjustment =
                    if adjustment == 15 { 1000 } else { adjustment as i16 * 1000 / 17 };
            }
            "coredump_filter" => {
                process.preferences.core_dump_filter =
                    Some(number_in(&text).ok_or(Errno::EINVAL)? as u16 & 0x1ff);
            }
            "comm" => {
                require(task.pid == cx.pid, Errno::EINVAL)?;
                let tid = task.speaking_thread(cx.kernel).ok_or(Errno::ESRCH)?;
                cx.kernel.tasks.threads[tid].name = text;
            }
            _ => return fail(Errno::EPERM),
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
