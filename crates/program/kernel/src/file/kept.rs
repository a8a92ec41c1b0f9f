//! The files that a blocked or paused call is working on.
//!
//! A woken call looks its descriptors up again. Another thread may have closed them meanwhile, and a
//! number may by now name someone else's connection. So, as on Linux, the call keeps its files: those
//! of all arguments that are descriptors, and those that it [names itself](Call::keeping).

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use syscalls::x86_64::Sysno;

use super::{Fd, FileId, Files, OpenFile, TableId};
use crate::Tid;
use crate::call::{Call, Outcome, Stop};
use crate::calls::{descriptor_arguments, is_polling};
use crate::fs::Node;

/// Stands for the descriptor that an `open` has yet to give.
const UNNUMBERED: Fd = Fd(i32::MIN);

/// It owns a reference to the file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Kept {
    fd: Fd,
    file: FileId,
}

impl Files {
    /// The first file of a sleeping call.
    pub fn kept_by(&self, tid: Tid) -> Option<&OpenFile> {
        self.kept.get(&tid).map(|kept| &self.open[kept.file])
    }

    pub(super) fn keepers_of(&self, file: FileId) -> impl Iterator<Item = Tid> {
        let first = self.kept.iter().map(|(&tid, kept)| (tid, kept.file));
        let all = first.chain(self.also_kept.iter().map(|(&(tid, _), &kept)| (tid, kept)));
        all.filter(move |&(_, kept)| kept == file).map(|(tid, _)| tid)
    }
}

impl Call<'_> {
    /// The call is about to sleep.
    pub fn keep_files(&mut self) {
        for fd in self.kept_arguments() {
            if let Some(file) = self.retain_unless_kept(fd) {
                let files = &mut self.kernel.files;
                match files.kept.contains_key(&self.tid) {
                    false => drop(files.kept.insert(self.tid, Kept { fd, file })),
                    true => drop(files.also_kept.insert((self.tid, fd), file)),
                }
            }
        }
    }

    /// The caller has taken a file from under this number. A `poll` or `select` has too many files to keep them all
    /// as it falls asleep, so it keeps each only from now on.
    pub(super) fn keep_for_pollers(&mut self, fd: Fd, file: FileId) {
        let (table, kernel) = (self.thread().files, &*self.kernel);
        let channel = (!self.owns_table()).then(|| kernel.files.open[file].body.channel(kernel, self.tid));
        let waiters =
            channel.flatten().into_iter().flat_map(|channel| kernel.waits.possible_waiters(channel));
        let shares_table = |&tid: &Tid| kernel.tasks.threads[tid].files == table;
        for tid in Vec::from_iter(waiters.filter(shares_table)) {
            if !self.kernel.files.also_kept.contains_key(&(tid, fd))
                && is_polling(self.kernel, self.host, tid, fd)
            {
                self.retain_file(file);
                self.kernel.files.also_kept.insert((tid, fd), file);
            }
        }
    }

    fn retain_unless_kept(&mut self, fd: Fd) -> Option<FileId> {
        let file = self.find_kept(fd).is_none().then(|| self.descriptor(fd))?.ok()?.file;
        self.retain_file(file);
        Some(file)
    }

    fn kept_arguments(&self) -> SmallVec<[Fd; 2]> {
        let registers = &self.kernel.tasks.registers[self.tid];
        // One that lingers has given up its number already.
        let is_closing = registers.call_number() as i32 == Sysno::close.id();
        descriptor_arguments(registers).filter(|_| !is_closing).collect()
    }

    /// Does a part of the call that uses descriptors which are not among its arguments, and keeps their files until
    /// that part is done.
    pub fn keeping<T>(&mut self, fds: &[Fd], part: impl FnOnce(&mut Self) -> Outcome<T>) -> Outcome<T> {
        let outcome = part(self);
        let is_unfinished = matches!(outcome, Err(Stop::Block(_) | Stop::Pause));
        for &fd in fds {
            if is_unfinished {
                if let Some(file) = self.retain_unless_kept(fd) {
                    self.kernel.files.also_kept.insert((self.tid, fd), file);
                }
            } else if self.progress.resumed
                && !self.kept_arguments().contains(&fd)
                && let Some(file) = self.kernel.files.also_kept.remove(&(self.tid, fd))
            {
                self.release_file(file);
            }
        }
        outcome
    }

    /// Keeps what a path has led to, since it may lead elsewhere by the next attempt. It reserves the descriptor
    /// too, since whoever ends the wait counts on the file being opened.
    pub fn keep_node(&mut self, node: Node) {
        if self.find_kept(UNNUMBERED).is_none() {
            if let Ok(fd) = self.free_descriptor(Fd(0)) {
                let table = self.thread().files;
                self.kernel.files.reserved.insert((table, fd), self.tid);
            }
            let file = node.open_as_path(self);
            self.kernel.files.also_kept.insert((self.tid, UNNUMBERED), file);
        }
    }

    pub fn is_reserved(&self, fd: Fd) -> bool {
        let reserved = &self.kernel.files.reserved;
        !reserved.is_empty() && reserved.contains_key(&(self.thread().files, fd))
    }

    pub fn reserved_descriptor(&self) -> Option<Fd> {
        self.kept_file(UNNUMBERED).and_then(|_| self.reservation()).map(|(_, fd)| fd)
    }

    fn reservation(&self) -> Option<(TableId, Fd)> {
        let table = self.thread().files;
        let mut all = self.kernel.files.reserved.range((table, Fd(0))..=(table, Fd(i32::MAX)));
        all.find(|(_, tid)| **tid == self.tid).map(|(key, _)| *key)
    }

    pub fn kept_node(&self) -> Option<Node> {
        Some(Node::of(self.kernel, &self.kernel.files.open[self.kept_file(UNNUMBERED)?]))
    }

    pub fn kept_file(&self, fd: Fd) -> Option<FileId> {
        self.progress.resumed.then(|| self.find_kept(fd))?
    }

    fn find_kept(&self, fd: Fd) -> Option<FileId> {
        let files = &self.kernel.files;
        let first = files.kept.get(&self.tid).filter(|kept| kept.fd == fd);
        first.map(|kept| kept.file).or_else(|| files.also_kept.get(&(self.tid, fd)).copied())
    }

    pub fn release_kept_files(&mut self) {
        self.kernel.forget_terms(self.tid);
        if let Some(kept) = self.kernel.files.kept.remove(&self.tid) {
            self.release_file(kept.file);
        }
        if !self.kernel.files.also_kept.is_empty() {
            let all = (self.tid, Fd(i32::MIN))..=(self.tid, Fd(i32::MAX));
            for ((_, fd), file) in self.kernel.files.also_kept.remove_range(all) {
                if fd == UNNUMBERED
                    && let Some(key) = self.reservation()
                {
                    self.kernel.files.reserved.remove(&key);
                }
                self.release_file(file);
            }
        }
    }
}
