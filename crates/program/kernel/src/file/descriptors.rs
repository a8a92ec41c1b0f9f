//! The caller's descriptors.

use std::ops::RangeInclusive;

use abi::Errno;
use linux_raw_sys::general::RLIMIT_NOFILE;

use super::{Body, Descriptors, FileId, OpenFile, OpenFlags, TableId};
use crate::call::{Call, Outcome, require};
use crate::turn::cost;

state::id! {
    pub(crate) struct Fd(i32);
}

impl From<Fd> for u64 {
    fn from(fd: Fd) -> u64 {
        fd.0 as u64
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Descriptor {
    pub file: FileId,
    pub close_on_exec: bool,
}

/// Bounds the descriptors of all processes together, since any fork may come to copy a table.
pub(crate) const MAX_DESCRIPTORS: usize = 1 << 23;

impl Call<'_> {
    /// The file behind a descriptor, unless it was opened with `O_PATH`.
    #[inline]
    pub fn file(&self, fd: Fd) -> Result<OpenFile, Errno> {
        let file = self.file_or_path(fd)?;
        require(!file.flags.contains(OpenFlags::PATH), Errno::EBADF)?;
        Ok(file)
    }

    #[inline]
    pub fn file_or_path(&self, fd: Fd) -> Result<OpenFile, Errno> {
        Ok(self.on_its_terms(self.kernel.files.open[self.file_id(fd)?]))
    }

    #[inline]
    pub fn file_id(&self, fd: Fd) -> Result<FileId, Errno> {
        self.kept_file(fd).map_or_else(|| Ok(self.descriptor(fd)?.file), Ok)
    }

    #[inline]
    pub fn descriptor(&self, fd: Fd) -> Result<Descriptor, Errno> {
        self.kernel.files.descriptors.get(self.thread().files, fd).ok_or(Errno::EBADF)
    }

    /// The descriptor that the next file would get, for calls that must fail before they have an effect.
    pub fn free_descriptor(&mut self, least: Fd) -> Result<Fd, Errno> {
        require(self.kernel.files.descriptors.capacity() < MAX_DESCRIPTORS, Errno::ENFILE)?;
        let table = self.thread().files;
        let mut fd = self.kernel.files.descriptors.lowest_free(table, least);
        while self.is_reserved(fd) {
            fd = self.kernel.files.descriptors.lowest_free(table, Fd(fd.0 + 1));
        }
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
        if let Some(old) = self.replace_descriptor(fd, Some(descriptor)) {
            self.discard(fd, old);
        }
    }

    pub fn set_close_on_exec(&mut self, fd: Fd, close_on_exec: bool) -> Result<(), Errno> {
        let old = self.descriptor(fd)?;
        if old.close_on_exec != close_on_exec {
            self.replace_descriptor(fd, Some(Descriptor { close_on_exec, ..old }));
        }
        Ok(())
    }

    pub fn close(&mut self, fd: Fd) -> Result<(), Errno> {
        let old = self.descriptor(fd)?;
        self.replace_descriptor(fd, None);
        self.discard(fd, old);
        self.note_partial_close(old.file);
        Ok(())
    }

    /// Closes all of these, or only those that are marked for closing by `execve`.
    pub fn close_range(&mut self, fds: RangeInclusive<Fd>, only_on_exec: bool) {
        let (table, kernel) = (self.thread().files, &*self.kernel);
        let is_noticed = crate::fs::has_locks(kernel) || !kernel.posix_queues.all.is_empty();
        let is_closed = |(_, descriptor): &(Fd, Descriptor)| descriptor.close_on_exec || !only_on_exec;
        for part in self.kernel.files.descriptors.parts(table, fds) {
            let listed = if is_noticed { self.descriptors(part.clone()) } else { Vec::new() };
            // Another thread may be polling some of them.
            if self.owns_table() && self.kernel.files.descriptors.leave_shared(table, &part, only_on_exec) {
                self.spend(cost::POLL * (1 + listed.len() as u64));
                listed.into_iter().for_each(|(_, descriptor)| self.note_closing(descriptor.file));
                continue;
            }
            for (fd, _) in self.descriptors(part).into_iter().filter(is_closed) {
                self.spend(cost::CLOSE);
                let _ = self.close(fd);
            }
        }
    }

    pub fn descriptors(&self, fds: RangeInclusive<Fd>) -> Vec<(Fd, Descriptor)> {
        self.kernel.files.descriptors.list(self.thread().files, fds).collect()
    }

    /// Has `act` work on a few descriptors at a time. The call's count of what is done is the one to go on from.
    pub fn in_turns(
        &mut self,
        fds: RangeInclusive<Fd>,
        act: impl Fn(&mut Self, RangeInclusive<Fd>),
    ) -> Outcome {
        let rest = Fd(self.progress.done as i32).max(*fds.start())..=*fds.end();
        for part in self.kernel.files.descriptors.parts(self.thread().files, rest) {
            if self.is_turn_over() {
                return self.pause((*part.start()).into());
            }
            act(self, part);
        }
        Ok(0)
    }

    /// Whether no other thread uses the caller's table.
    pub fn owns_table(&self) -> bool {
        self.kernel.files.descriptors.users(self.thread().files) == 1
    }

    pub fn highest_descriptor(&self) -> Option<Fd> {
        self.kernel.files.descriptors.highest(self.thread().files)
    }

    fn replace_descriptor(&mut self, fd: Fd, new: Option<Descriptor>) -> Option<Descriptor> {
        let (table, files) = (self.thread().files, &mut self.kernel.files);
        files.descriptors.replace(&mut files.open, table, fd, new)
    }

    fn discard(&mut self, fd: Fd, descriptor: Descriptor) {
        self.keep_for_pollers(fd, descriptor.file);
        self.note_closing(descriptor.file);
        self.release_file(descriptor.file);
    }

    /// What closing any descriptor of a file does, though others remain.
    fn note_closing(&mut self, file: FileId) {
        crate::fs::drop_process_locks(self, file);
        if let Body::PosixQueue(queue) = self.kernel.files.open[file].body {
            queue.stop_listening(self);
        }
    }

    pub fn create_table(&mut self) -> TableId {
        let table = TableId(self.kernel.fresh_id());
        self.kernel.files.descriptors.create(table, None);
        table
    }

    /// A table for a new thread: the caller's own with one more user, or a copy.
    pub fn inherit_table(&mut self, share: bool) -> TableId {
        let own = self.thread().files;
        if share {
            self.kernel.files.descriptors.join(own);
            return own;
        }
        let copy = TableId(self.kernel.fresh_id());
        self.kernel.files.descriptors.create(copy, Some(own));
        self.kernel.net.held_closes.note_fork();
        copy
    }

    /// Gives the caller a table that no other thread uses.
    pub fn unshare_table(&mut self) {
        if !self.owns_table() {
            let copy = self.inherit_table(false);
            self.leave_table();
            self.thread_mut().files = copy;
            if self.kernel.tasks.threads_of(self.pid).nth(1).is_some() {
                crate::fs::set_table_apart(self.kernel, copy);
            }
        }
    }

    /// The last thread to leave a table closes its descriptors.
    pub fn leave_table(&mut self) {
        let table = self.thread().files;
        if self.owns_table() {
            self.close_range(Descriptors::ALL, false);
            crate::fs::forget_table(self.kernel, table);
        }
        self.kernel.files.descriptors.leave(table);
    }
}
