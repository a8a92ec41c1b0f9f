//! Signals to a file's owner: `SIGIO` for `O_ASYNC` and `F_NOTIFY`, and `SIGURG` for urgent data.

use abi::{Errno, SigInfo, Signal};
use linux_raw_sys::general::{
    POLL_ERR, POLL_HUP, POLL_IN, POLL_MSG, POLL_OUT, POLL_PRI, POLLERR, POLLMSG, POLLRDBAND, POLLWRBAND,
    SI_SIGIO,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Body, Fd, FileId, OpenFile, OpenFlags, Ready};
use crate::Kernel;
use crate::net::{Kind, Socket};
use crate::task::{Pid, Tid};
use crate::wait::Channel;

/// Each kind of news, most pressing first, with its `si_code` and what else its `si_band` has.
const NEWS: [(Ready, u32, u32); 5] = [
    (Ready::ERROR, POLL_ERR, 0),
    (Ready::HANG_UP, POLL_HUP, POLLERR),
    (Ready::READ, POLL_IN, 0),
    (Ready::PRIORITY, POLL_PRI, POLLRDBAND),
    (Ready::WRITE, POLL_OUT, POLLWRBAND),
];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub target: Target,
    /// What `F_SETSIG` chose in place of `SIGIO`, and through which descriptor. State version 3 has no other to name.
    pub signal: Option<(Signal, Fd)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Target {
    #[default]
    Nobody,
    Thread(Tid),
    Process(Pid),
    Group(Pid),
}

impl Target {
    /// As `F_SETOWN` takes it.
    pub fn numbered(number: i32) -> Target {
        match number {
            0 => Target::Nobody,
            1.. => Target::Process(Pid(number)),
            _ => Target::Group(Pid(number.wrapping_neg())),
        }
    }

    pub fn number(self) -> i32 {
        match self {
            Target::Nobody => 0,
            Target::Thread(Tid(id)) | Target::Process(Pid(id)) => id,
            Target::Group(group) => group.0.wrapping_neg(),
        }
    }
}

impl Kernel {
    /// Every change to a file's flags or owner goes through here.
    pub(crate) fn change_file(&mut self, id: FileId, change: impl FnOnce(&mut OpenFile)) {
        self.keep_terms(id);
        self.forget_signal_driven(&{ self.files.open[id] });
        change(&mut self.files.open[id]);
        self.files.signal_driven.extend(self.signal_driven_entry(&self.files.open[id]));
    }

    pub(crate) fn name_in_signals(&mut self, file: FileId, fd: Fd) {
        self.files.named_in_signals.insert(file, fd);
    }

    pub(super) fn forget_signal_driven(&mut self, file: &OpenFile) {
        if let Some(entry) = self.signal_driven_entry(file) {
            self.files.signal_driven.remove(&entry);
        }
    }

    pub(crate) fn rebuild_signal_driven(&mut self) {
        self.files.signal_driven =
            self.files.open.values().filter_map(|file| self.signal_driven_entry(file)).collect();
    }

    fn signal_driven_entry(&self, file: &OpenFile) -> Option<(Channel, FileId)> {
        // These have the same channel whoever asks.
        let can_signal =
            matches!(file.body, Body::Pipe(_) | Body::Socket(_) | Body::Terminal(_) | Body::Inotify(_));
        let channel =
            (can_signal && file.owner.target != Target::Nobody).then(|| file.body.channel(self, Tid(0)))?;
        Some((channel?, file.id))
    }

    fn owned_files(&self, channel: Channel) -> SmallVec<[OpenFile; 1]> {
        let files = self.files.signal_driven.range((channel, FileId(0))..=(channel, FileId(u64::MAX)));
        files.map(|&(_, id)| self.files.open[id]).collect()
    }

    pub(crate) fn signal_owners(&mut self, channel: Channel, events: Ready) {
        if self.files.signal_driven.is_empty() {
            return;
        }
        for file in self.owned_files(channel).iter().filter(|file| file.flags.contains(OpenFlags::ASYNC)) {
            let news = self.take_news(file, events);
            if let Some(&(band, code, more)) = NEWS.iter().find(|(band, ..)| news.intersects(*band)) {
                self.signal_owner(file.id, code, band.bits() | more);
            }
        }
    }

    fn take_news(&mut self, file: &OpenFile, events: Ready) -> Ready {
        let if_any = |causes, news| if events.intersects(causes) { news } else { Ready::empty() };
        let input = events & (Ready::READ | Ready::HANG_UP);
        match file.body {
            Body::Pipe(_) => {
                let mut ways = Ready::empty();
                ways.set(Ready::READ, file.flags.readable());
                ways.set(Ready::WRITE, file.flags.writable());
                ways & (if_any(input, Ready::READ) | if_any(Ready::WRITE | Ready::ERROR, Ready::WRITE))
            }
            Body::Socket(Socket::Inet(_)) => events,
            _ if events.intersects(Ready::WRITE)
                && self.files.found_full.contains_key(&file.id)
                && self.has_room(file) =>
            {
                self.files.found_full.remove(&file.id);
                input | Ready::WRITE
            }
            _ => input,
        }
    }

    fn has_room(&self, file: &OpenFile) -> bool {
        file.body.readiness(self, file, Tid(0)).contains(Ready::WRITE)
    }

    /// A write has found no room for all of its bytes.
    pub(crate) fn note_short_write(&mut self, id: FileId) {
        let is_owed = |file: &OpenFile| file.flags.contains(OpenFlags::ASYNC) && signals_room_once(file);
        if self.files.open.get(&id).is_some_and(is_owed) {
            self.files.found_full.insert(id, ());
        }
    }

    /// A poll for `wanted` has found `ready`. For a unix socket of messages, that is as good as a write.
    pub(crate) fn note_poll(&mut self, id: FileId, wanted: Ready, ready: Ready) {
        if !self.files.signal_driven.is_empty()
            && (wanted - ready).intersects(Ready::WRITE)
            && matches!(self.files.open[id].body, Body::Socket(it @ Socket::Unix(_)) if it.kind() != Kind::Stream)
        {
            self.note_short_write(id);
        }
    }

    pub(crate) fn presume_short_writes(&mut self) {
        let files = self.files.signal_driven.iter().map(|&(_, id)| id);
        for id in Vec::from_iter(files.filter(|&id| !self.has_room(&self.files.open[id]))) {
            self.note_short_write(id);
        }
    }

    pub(crate) fn signal_urgency(&mut self, channel: Channel) {
        for file in self.owned_files(channel) {
            let _ = self.signal_target(file.owner.target, SigInfo::from_kernel(Signal::SIGURG));
        }
    }

    pub(crate) fn signal_directory_change(&mut self, file: FileId) {
        self.signal_owner(file, POLL_MSG, Ready::READ.bits() | POLLMSG);
    }

    /// fcntl(2): when the chosen signal's queue is full, a plain `SIGIO` tells the program to poll.
    fn signal_owner(&mut self, file: FileId, code: u32, band: u32) {
        let Owner { target, signal } = self.files.open[file].owner;
        let chosen = signal.map(|(signal, fd)| {
            // The code must not be taken for one of the signal's own.
            let code = signal.own_codes().map_or(code as i32, |_| SI_SIGIO);
            let fd = self.files.named_in_signals.get(&file).copied().unwrap_or(fd);
            SigInfo::new(signal, code, band.into(), fd.into())
        });
        if chosen.is_none_or(|info| self.signal_target(target, info).is_err()) {
            let _ = self.signal_target(target, SigInfo::from_kernel(Signal::SIGIO));
        }
    }

    fn signal_target(&mut self, target: Target, info: SigInfo) -> Result<(), Errno> {
        match target {
            Target::Nobody => {}
            Target::Thread(tid) => {
                let pid = self.tasks.threads.get(&tid).ok_or(Errno::ESRCH)?.pid;
                self.send_signal((pid, tid), info)?
            }
            Target::Process(pid) => self.signal_process_of(pid.first_thread(), info)?,
            Target::Group(group) => self.signal_group(group, info),
        }
        Ok(())
    }
}

/// These announce room after every read, which is news only to a writer that has found none.
fn signals_room_once(file: &OpenFile) -> bool {
    matches!(file.body, Body::Socket(Socket::Unix(_)) | Body::Terminal(_))
}
