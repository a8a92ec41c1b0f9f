//! POSIX message queues. See mq_overview(7).

use abi::{Errno, SigInfo, Signal};
use linux_raw_sys::general::{S_IFREG, SI_MESGQ};
use serde::{Deserialize, Serialize};
use state::{Table, Weighed};

use crate::Kernel;
use crate::call::{Call, require};
use crate::file::{Body, FileId, FileOps, OpenFile, Ready, Stat};
use crate::net::Socket;
use crate::task::{Pid, Tid};
use crate::wait::Channel;

pub(crate) const PRIORITIES: u32 = 32768;
/// A message's place in line has its priority above its serial number.
const SERIAL_BITS: u32 = 48;

state::id! {
    /// Also the body of an open file.
    pub(crate) struct QueueId(u64);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// `None` once it is unlinked.
    pub name: Option<Vec<u8>>,
    pub uid: u32,
    pub gid: u32,
    pub permissions: u32,
    pub capacity: u64,
    pub longest_message: u64,
    pub count: u64,
    pub open_files: u32,
    pub listener: Option<(Pid, Notice)>,
}

/// How a process is told that a message came to the empty queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    Nothing,
    Signal(Signal, u64),
    /// C libraries start a thread when they read this on a netlink socket. Its last byte says what happened.
    Cookie(FileId, [u8; 32]),
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct PosixQueues {
        pub all: Table<QueueId, Queue, 30>,
        messages: Weighed<(QueueId, u64), Vec<u8>, 31>,
    }
}

impl PosixQueues {
    pub fn named(&self, name: &[u8]) -> Option<QueueId> {
        self.all.iter().find(|(_, queue)| queue.name.as_deref() == Some(name)).map(|(id, _)| *id)
    }

    /// The most urgent message, with its priority.
    pub fn first(&self, id: QueueId) -> Option<(u32, &[u8])> {
        let (&(_, place), text) = self.messages.range((id, 0)..=(id, u64::MAX)).next()?;
        Some((PRIORITIES - (place >> SERIAL_BITS) as u32, text))
    }

    pub fn free_if_unused(&mut self, id: QueueId) {
        if self.all[id].name.is_none() && self.all[id].open_files == 0 {
            self.all.remove(&id);
            self.messages.remove_range((id, 0)..=(id, u64::MAX));
        }
    }
}

impl Queue {
    pub fn stat(&self, id: QueueId) -> Stat {
        Stat { uid: self.uid, gid: self.gid, ..Stat::anonymous(id.0, S_IFREG | self.permissions) }
    }
}

impl QueueId {
    pub fn changes(self) -> Channel {
        Channel::Object(self.0)
    }

    /// The queue must have room.
    pub fn push(self, cx: &mut Call, priority: u32, text: Vec<u8>) {
        let place = u64::from(PRIORITIES - priority) << SERIAL_BITS | cx.kernel.fresh_id();
        cx.kernel.posix_queues.messages.insert((self, place), text);
        cx.kernel.posix_queues.all[self].count += 1;
        let is_awaited = cx.kernel.waits.waiters(Channel::Receiving(self), u32::MAX).next().is_some();
        if cx.kernel.posix_queues.all[self].count == 1 && !is_awaited {
            self.end_listening(cx, true);
        }
        cx.kernel.notify(self.changes(), Ready::READ);
    }

    pub fn drop_first(self, kernel: &mut Kernel) {
        let queues = &mut kernel.posix_queues;
        if let Some((&key, _)) = queues.messages.range((self, 0)..=(self, u64::MAX)).next() {
            queues.messages.remove(&key);
            queues.all[self].count -= 1;
            kernel.notify(self.changes(), Ready::WRITE);
        }
    }

    pub fn listen(self, cx: &mut Call, notice: Notice) -> Result<(), Errno> {
        require(cx.kernel.posix_queues.all[self].listener.is_none(), Errno::EBUSY)?;
        cx.kernel.posix_queues.all[self].listener = Some((cx.pid, notice));
        Ok(())
    }

    /// Withdraws the caller's request for a notice, as closing any of its descriptors of the queue also does.
    pub fn stop_listening(self, cx: &mut Call) {
        if cx.kernel.posix_queues.all[self].listener.is_some_and(|(pid, _)| pid == cx.pid) {
            self.end_listening(cx, false);
        }
    }

    fn end_listening(self, cx: &mut Call, has_message: bool) {
        const WOKEN: u8 = 1;
        const WITHDRAWN: u8 = 2;
        match cx.kernel.posix_queues.all[self].listener.take() {
            Some((pid, Notice::Signal(signal, value))) if has_message => {
                let info =
                    SigInfo::from_process(signal, SI_MESGQ, cx.pid.0, cx.credentials().user.real, value);
                cx.kernel.signal_process(pid, info);
            }
            Some((_, Notice::Cookie(file, mut cookie))) => {
                cookie[cookie.len() - 1] = if has_message { WOKEN } else { WITHDRAWN };
                if let Some(Body::Socket(Socket::Netlink(socket))) =
                    cx.kernel.files.open.get(&file).map(|file| file.body)
                {
                    // It is lost only if the socket is full, which is not the sender's concern.
                    let _ = socket.deliver(cx, &cookie);
                }
            }
            _ => {}
        }
    }
}

impl FileOps for QueueId {
    fn name(&self, kernel: &Kernel, _: &OpenFile) -> Vec<u8> {
        [b"/", kernel.posix_queues.all[*self].name.as_deref().unwrap_or(b" (deleted)")].concat()
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        let (queue, mut ready) = (&kernel.posix_queues.all[*self], Ready::empty());
        ready.set(Ready::READ, queue.count > 0);
        ready.set(Ready::WRITE, queue.count < queue.capacity);
        ready
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(self.changes())
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        kernel.posix_queues.all[*self].stat(*self)
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.kernel.posix_queues.all[*self].open_files -= 1;
        cx.kernel.posix_queues.free_if_unused(*self);
    }
}
