//! Descriptor tables. Each descriptor is a record of its own.

use std::ops::RangeInclusive;

use abi::Errno;
use linux_raw_sys::general::RLIMIT_NOFILE;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::Table;

use super::{Body, FileId, OpenFile, OpenFlags};
use crate::call::{Call, Outcome, require};
use crate::turn::{TURN, cost};

state::id! {
    pub(crate) struct Fd(i32);
    pub(crate) struct TableId(u64);
}

impl From<Fd> for u64 {
    fn from(fd: Fd) -> u64 {
        fd.0 as u64
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub file: FileId,
    pub close_on_exec: bool,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Descriptors {
        pub entries: Table<(TableId, Fd), Descriptor, 5>,
        /// How many threads use each table.
        users: Table<TableId, u32, 6>,
    }
    derived {
        /// No descriptor below this one is free.
        search_from: FxHashMap<TableId, Fd>,
    }
}

impl Descriptors {
    pub const ALL: RangeInclusive<Fd> = Fd(0)..=Fd(i32::MAX);

    pub fn list(
        &self,
        table: TableId,
        fds: RangeInclusive<Fd>,
    ) -> impl Iterator<Item = (Fd, Descriptor)> + '_ {
        self.entries.range((table, *fds.start())..=(table, *fds.end())).map(|(&(_, fd), &entry)| (fd, entry))
    }

    fn lowest_free(&mut self, table: TableId, least: Fd) -> Fd {
        let hint = self.search_from.get(&table).copied().unwrap_or_default();
        let start = least.max(hint);
        let taken =
            self.list(table, start..=Fd(i32::MAX)).zip(start.0..).take_while(|((fd, _), next)| fd.0 == *next);
        let free = Fd(start.0 + taken.count() as i32);
        if least <= hint {
            self.search_from.insert(table, free);
        }
        free
    }
}

/// Bounds the descriptors of all processes together, since each fork copies a table.
pub(crate) const MAX_DESCRIPTORS: usize = 1 << 22;

impl Call<'_> {
    /// The file behind a descriptor, unless it was opened with `O_PATH`.
    pub fn file(&self, fd: Fd) -> Result<OpenFile, Errno> {
        let file = self.file_or_path(fd)?;
        require(!file.flags.contains(OpenFlags::PATH), Errno::EBADF)?;
        Ok(file)
    }

    pub fn file_or_path(&self, fd: Fd) -> Result<OpenFile, Errno> {
        let file = if let Some(kept) = self.kept_file(fd) { kept } else { self.descriptor(fd)?.file };
        Ok(self.kernel.files.open[file])
    }

    pub fn descriptor(&self, fd: Fd) -> Result<Descriptor, Errno> {
        self.kernel.files.descriptors.entries.get(&(self.thread().files, fd)).copied().ok_or(Errno::EBADF)
    }

    /// The descriptor that the next file would get, for calls that must fail before they have an effect.
    pub fn free_descriptor(&mut self, least: Fd) -> Result<Fd, Errno> {
        require(self.kernel.files.descriptors.entries.len() < MAX_DESCRIPTORS, Errno::ENFILE)?;
        let table = self.thread().files;
        let fd = self.kernel.files.descriptors.lowest_free(table, least);
        require(u64::from(fd) < self.limit(RLIMIT_NOFILE), Errno::EMFILE)?;
        self.require_memory(Errno::ENOMEM)?;
        Ok(fd)
    }

    /// Adds a reference to a file, under the lowest free descriptor from `least` on.
    pub fn add_descriptor(&mut self, least: Fd, descriptor: Descriptor) -> Result<Fd, Errno> {
        let fd = self.free_descriptor(least)?;
        self.set_descriptor(fd, descriptor);
        Ok(fd)
    }

    /// Adds a reference to a file under `fd`, closing what was there.
    pub fn set_descriptor(&mut self, fd: Fd, descriptor: Descriptor) {
        self.retain_file(descriptor.file);
        let table = self.thread().files;
        if let Some(old) = self.kernel.files.descriptors.entries.insert((table, fd), descriptor) {
            self.discard(old);
        }
    }

    pub fn set_close_on_exec(&mut self, fd: Fd, close_on_exec: bool) -> Result<(), Errno> {
        let key = (self.thread().files, fd);
        self.kernel.files.descriptors.entries.get_mut(&key).ok_or(Errno::EBADF)?.close_on_exec =
            close_on_exec;
        Ok(())
    }

    pub fn close(&mut self, fd: Fd) -> Result<(), Errno> {
        let table = self.thread().files;
        let descriptors = &mut self.kernel.files.descriptors;
        let old = descriptors.entries.remove(&(table, fd)).ok_or(Errno::EBADF)?;
        descriptors.search_from.entry(table).and_modify(|hint| *hint = fd.min(*hint));
        self.discard(old);
        Ok(())
    }

    pub fn descriptors(&self, fds: RangeInclusive<Fd>) -> Vec<(Fd, Descriptor)> {
        self.kernel.files.descriptors.list(self.thread().files, fds).collect()
    }

    /// The call's count of what is done is the descriptor to go on from.
    pub fn each_descriptor_in_turns(
        &mut self,
        fds: RangeInclusive<Fd>,
        act: impl Fn(&mut Self, Fd) -> Result<(), Errno>,
    ) -> Outcome {
        let rest = Fd(self.progress.done as i32).max(*fds.start())..=*fds.end();
        let listed = self.kernel.files.descriptors.list(self.thread().files, rest).map(|(fd, _)| fd);
        for fd in listed.take((TURN / cost::CLOSE) as usize + 1).collect::<Vec<_>>() {
            if self.is_turn_over() {
                return self.pause(fd.into());
            }
            self.spend(cost::CLOSE);
            act(self, fd)?;
        }
        Ok(0)
    }

    /// Whether no other thread uses the caller's table.
    pub fn owns_table(&self) -> bool {
        self.kernel.files.descriptors.users[self.thread().files] == 1
    }

    pub fn highest_descriptor(&self) -> Option<Fd> {
        let (table, entries) = (self.thread().files, &self.kernel.files.descriptors.entries);
        entries.range((table, Fd(0))..=(table, Fd(i32::MAX))).next_back().map(|(&(_, fd), _)| fd)
    }

    fn discard(&mut self, descriptor: Descriptor) {
        crate::fs::descriptor_closed(self, descriptor.file);
        if let Body::PosixQueue(queue) = self.kernel.files.open[descriptor.file].body {
            queue.stop_listening(self);
        }
        self.release_file(descriptor.file);
    }

    pub fn create_table(&mut self) -> TableId {
        let table = TableId(self.kernel.fresh_id());
        self.kernel.files.descriptors.users.insert(table, 1);
        table
    }

    /// A table for a new thread: the caller's own with one more user, or a copy.
    pub fn inherit_table(&mut self, share: bool) -> TableId {
        let own = self.thread().files;
        if share {
            self.kernel.files.descriptors.users[own] += 1;
            return own;
        }
        let copy = self.create_table();
        for (fd, descriptor) in self.descriptors(Descriptors::ALL) {
            self.retain_file(descriptor.file);
            self.kernel.files.descriptors.entries.insert((copy, fd), descriptor);
        }
        copy
    }

    /// Gives the caller a table that no other thread uses.
    pub fn unshare_table(&mut self) {
        if !self.owns_table() {
            let copy = self.inherit_table(false);
            self.leave_table();
            self.thread_mut().files = copy;
        }
    }

    /// The last thread to leave a table closes its descriptors.
    pub fn leave_table(&mut self) {
        let table = self.thread().files;
        self.kernel.files.descriptors.users[table] -= 1;
        if self.kernel.files.descriptors.users[table] == 0 {
            for (fd, _) in self.descriptors(Descriptors::ALL) {
                let _ = self.close(fd);
            }
            self.kernel.files.descriptors.users.remove(&table);
            self.kernel.files.descriptors.search_from.remove(&table);
        }
    }
}
