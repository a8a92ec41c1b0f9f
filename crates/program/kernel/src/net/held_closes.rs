//! Connections whose clients wait for an end that another process puts off, as a child does that has inherited them.
//!
//! This only tells the supervisor when to hurry. So none of it is saved, and a new primary makes a guess.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use state::Moment;
use tcp::{Protocol, SocketId, State};

use super::Socket;
use crate::call::Call;
use crate::file::{Body, Descriptors, FileId, TableId};
use crate::{Kernel, Tid};

#[derive(Default)]
pub(crate) struct HeldCloses {
    since: BTreeMap<SocketId, Moment>,
    /// Who has last sent on each connection, since the last `fork`. A parent that hands one to its child is not here.
    senders: FxHashMap<SocketId, TableId>,
}

impl HeldCloses {
    pub fn note_fork(&mut self) {
        self.senders = FxHashMap::default();
    }

    /// Whoever has it does more than hold it.
    pub(super) fn note_use(&mut self, id: SocketId) {
        self.since.remove(&id);
    }

    pub(super) fn forget(&mut self, id: SocketId) {
        self.since.remove(&id);
        self.senders.remove(&id);
    }
}

impl Call<'_> {
    pub(super) fn note_sending(&mut self, id: SocketId) {
        self.kernel.net.held_closes.note_use(id);
        if self.kernel.files.descriptors.tables().len() > 1 {
            let table = self.thread().files;
            self.kernel.net.held_closes.senders.insert(id, table);
        }
    }

    /// A descriptor has been closed, which may not have been its file's last.
    pub fn note_partial_close(&mut self, file: FileId) {
        let Some(id) = self.kernel.connection_of(file) else { return };
        let (table, Kernel { net, files, .. }) = (self.thread().files, &mut *self.kernel);
        let has_served = net.held_closes.senders.get(&id) == Some(&table);
        let keeps_it = || files.descriptors.list(table, Descriptors::ALL).any(|(_, it)| it.file == file);
        if net.stack.info(id).state == State::CloseWait || has_served && !keeps_it() {
            net.held_closes.since.entry(id).or_insert_with(|| self.host.now());
        }
    }
}

impl Kernel {
    /// Since when a client has waited for the end of a connection that one process has closed, and another holds.
    pub fn oldest_held_close(&self) -> Option<Moment> {
        let is_awaited = |info: tcp::Info| {
            matches!(info.state, State::CloseWait | State::Established) && info.unacknowledged == 0
        };
        let mut held = self.net.held_closes.since.iter();
        held.find(|&(&id, _)| is_awaited(self.net.stack.info(id))).map(|(_, &since)| since)
    }

    /// If two processes have the same open connection, one has inherited the other's. It probably holds those
    /// that their clients have closed, too.
    pub(super) fn guess_held_closes(&mut self, now: Moment) {
        let in_state =
            |file, state| self.connection_of(file).filter(|&id| self.net.stack.info(id).state == state);
        let closed =
            Vec::from_iter(self.files.open.keys().filter_map(|&file| in_state(file, State::CloseWait)));
        let (descriptors, mut holders) = (&self.files.descriptors, FxHashMap::default());
        let shares_one = |table| {
            descriptors.list(table, Descriptors::ALL).any(|(_, it)| {
                in_state(it.file, State::Established)
                    .is_some_and(|id| *holders.entry(id).or_insert(table) != table)
            })
        };
        if !closed.is_empty() && descriptors.tables().any(shares_one) {
            self.net.held_closes.since.extend(closed.into_iter().map(|id| (id, now)));
        }
        let left = Vec::from_iter(self.tasks.threads.keys().filter_map(|&tid| self.left_with(tid)).flatten());
        self.net.held_closes.since.extend(left.into_iter().map(|id| (id, now)));
    }

    /// A child that is at work, and shares most of its connections with its parent, probably has the rest because its
    /// parent has closed them.
    fn left_with(&self, tid: Tid) -> Option<Vec<SocketId>> {
        let open_in = |table| {
            let all = self.files.descriptors.list(table, Descriptors::ALL);
            all.filter_map(|(_, it)| self.connection_of(it.file))
                .filter(|&id| self.net.stack.info(id).state == State::Established)
        };
        let child = self.tasks.threads.get(&tid).filter(|_| !self.waits.is_asleep(tid))?;
        let parent = self.tasks.leader(self.tasks.visible_process(child.pid)?.parent)?;
        self.tasks.threads_of(child.pid).nth(1).is_none().then_some(())?;
        let mut own = FxHashSet::from_iter(open_in(child.files));
        let shared = open_in(parent.files).filter(|id| own.remove(id)).count();
        (shared > own.len()).then(|| Vec::from_iter(own))
    }

    fn connection_of(&self, file: FileId) -> Option<SocketId> {
        match self.files.open.get(&file)?.body {
            Body::Socket(Socket::Inet(inet)) if inet.protocol == Protocol::Tcp => Some(inet.id),
            _ => None,
        }
    }
}
