//! Pseudo-terminals. What the master writes is typed at the slave, and what the slave writes is shown
//! to the master.

mod discipline;
mod line;
mod requests;
mod screen;
mod settings;
mod writers;

use std::sync::LazyLock;
use std::time::Duration;

use abi::{Errno, GuestAddr, SigInfo, Signal};
use linux_raw_sys::general::{TOSTOP, VEOF, VMIN, VTIME};
use serde::{Deserialize, Serialize};
use state::{Queues, Table};

use self::discipline::Discipline;
use self::line::{Flow, Line};
use self::screen::Screen;
use crate::call::{Call, Outcome, fail, guest, require};
use crate::file::{Buffer, FileOps, OpenFile, OpenFlags, Ready, Transfer};
use crate::task::{CapabilitySet, Pid, Tid};
use crate::turn::cost;
use crate::wait::{Channel, Wait};
use crate::{Kernel, fs};

/// The device numbers of `/dev/tty`, `/dev/ptmx` and `/dev/pts/0`.
pub(crate) const OWN_TERMINAL: u64 = 0x500;
pub(crate) const MULTIPLEXER: u64 = 0x502;
pub(crate) const FIRST_SLAVE: u64 = 0x8800;

const INPUT_CAPACITY: usize = 4096;
const SCREEN_CAPACITY: usize = 64 << 10;
/// The screen overflows by up to this much, so that no other writer's bytes land within a line.
const LONGEST_WHOLE_WRITE: usize = 4096;
const LONGEST_HELD_ECHO: usize = 4096;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Terminal {
    discipline: Discipline,
    /// `struct winsize`.
    window: [u16; 4],
    unlocked: bool,
    master_closed: bool,
    /// `None` until the first is opened.
    slaves: Option<u32>,
    /// The session that it controls, and that session's foreground group.
    job: Option<(Pid, Pid)>,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Terminals {
        all: Table<u8, Terminal, 81>,
        /// What the master has yet to read.
        screens: Queues<u8, 82>,
        /// Only those that differ from the default.
        lines: Table<u8, Line, 87>,
        /// The threads that are in the middle of a write.
        writers: Table<Tid, TerminalFile, 225>,
    }
}

impl Terminals {
    fn controlling(&self, session: Pid) -> Option<u8> {
        self.all
            .iter()
            .find(|(_, it)| it.job.is_some_and(|(own, _)| own == session))
            .map(|(number, _)| *number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TerminalFile {
    number: u8,
    is_master: bool,
}

impl TerminalFile {
    /// Whether a device number is one of a terminal that there may be.
    pub fn answers_to(device: u64) -> bool {
        [MULTIPLEXER, OWN_TERMINAL].contains(&device)
            || (FIRST_SLAVE..=FIRST_SLAVE + u64::from(u8::MAX)).contains(&device)
    }

    /// Opens a device by its number.
    pub fn open(cx: &mut Call, device: u64, flags: OpenFlags) -> Result<TerminalFile, Errno> {
        let terminals = &cx.kernel.terminals;
        let number = match device {
            MULTIPLEXER => return TerminalFile::create(cx),
            OWN_TERMINAL => terminals.controlling(cx.process().session),
            _ => device.checked_sub(FIRST_SLAVE).and_then(|number| number.try_into().ok()),
        };
        let slave = TerminalFile { number: number.ok_or(Errno::ENXIO)?, is_master: false };
        require(
            !slave.line(cx.kernel).is_exclusive || cx.credentials().has(CapabilitySet::SYS_ADMIN),
            Errno::EBUSY,
        )?;
        let terminal = cx.kernel.terminals.all.get_mut(&slave.number).ok_or(Errno::ENXIO)?;
        require(terminal.unlocked && !terminal.master_closed, Errno::EIO)?;
        *terminal.slaves.get_or_insert(0) += 1;
        if flags.readable() && !flags.contains(OpenFlags::NO_TERMINAL) {
            // Only a session leader without a terminal gets one by opening it.
            let _ = slave.take_control(cx);
        }
        Ok(slave)
    }

    fn create(cx: &mut Call) -> Result<TerminalFile, Errno> {
        let number = (0..=u8::MAX)
            .find(|number| !cx.kernel.terminals.all.contains_key(number))
            .ok_or(Errno::ENOSPC)?;
        fs::add_slave_device(cx, number)?;
        cx.kernel.terminals.all.insert(number, Terminal::default());
        Ok(TerminalFile { number, is_master: true })
    }

    fn take_control(self, cx: &mut Call) -> Result<(), Errno> {
        let (session, group) = (cx.process().session, cx.process().group);
        let current = cx.kernel.terminals.controlling(session);
        require(session == cx.pid, Errno::EPERM)?;
        if current != Some(self.number) {
            require(current.is_none() && self.terminal(cx.kernel).job.is_none(), Errno::EPERM)?;
            self.terminal_mut(cx.kernel).job = Some((session, group));
        }
        Ok(())
    }

    fn terminal(self, kernel: &Kernel) -> &Terminal {
        &kernel.terminals.all[self.number]
    }

    fn terminal_mut(self, kernel: &mut Kernel) -> &mut Terminal {
        &mut kernel.terminals.all[self.number]
    }

    fn line(self, kernel: &Kernel) -> &Line {
        static USUAL: LazyLock<Line> = LazyLock::new(Line::default);
        kernel.terminals.lines.get(&self.number).unwrap_or(&USUAL)
    }

    /// Acts on the terminal, and then sees to what follows: bytes for the master, and news for those that wait.
    fn change<T>(self, kernel: &mut Kernel, act: impl FnOnce(&mut Discipline, &mut Line) -> T) -> T {
        let mut line = kernel.terminals.lines.remove(&self.number).unwrap_or_default();
        let (flow, notices) = (line.flow, line.notices);
        let result = act(&mut self.terminal_mut(kernel).discipline, &mut line);
        if line.flow == Flow::Running {
            self.show(kernel, &std::mem::take(&mut line.unshown));
        }
        line.unshown.truncate(LONGEST_HELD_ECHO);
        if line.flow != flow {
            kernel.notify(self.side(false), Ready::WRITE);
        }
        if line.has_notices() && line.notices != notices {
            kernel.notify(self.side(true), Ready::READ | Ready::PRIORITY);
        }
        if line != Line::default() {
            kernel.terminals.lines.insert(self.number, line);
        }
        result
    }

    /// Echo that nobody reads is lost.
    fn show(self, kernel: &mut Kernel, bytes: &[u8]) {
        if !bytes.is_empty() && kernel.terminals.screens.get(self.number).len() < SCREEN_CAPACITY {
            kernel.terminals.screens.get_mut(self.number).push(bytes);
            kernel.notify(self.side(true), Ready::READ);
        }
    }

    fn notify_both(self, kernel: &mut Kernel) {
        for is_master in [true, false] {
            kernel.notify(self.side(is_master), Ready::READ | Ready::WRITE);
        }
    }

    /// A job in the background that uses its terminal gets `signal`, and tries again once it goes on.
    fn require_foreground(self, cx: &mut Call, signal: Signal, orphans_error: Errno) -> Outcome<()> {
        let (session, group) = (cx.process().session, cx.process().group);
        let job = self.terminal(cx.kernel).job;
        if self.is_master || job.is_none_or(|(owner, foreground)| owner != session || foreground == group) {
            return Ok(());
        }
        if cx.thread().mask.contains(signal) || cx.kernel.signals.is_ignored(cx.pid, signal) {
            return Ok(require(signal != Signal::SIGTTIN, Errno::EIO)?);
        }
        require(!cx.kernel.is_orphaned(group), orphans_error)?;
        cx.kernel.signal_group(group, SigInfo::from_kernel(signal));
        Wait::default().block()
    }

    fn side(self, is_master: bool) -> Channel {
        Channel::Terminal(TerminalFile { is_master, ..self })
    }

    fn other_side(self) -> Channel {
        self.side(!self.is_master)
    }

    fn is_hung_up(self, kernel: &Kernel) -> bool {
        let terminal = self.terminal(kernel);
        if self.is_master { terminal.slaves == Some(0) } else { terminal.master_closed }
    }

    pub fn room(self, kernel: &Kernel) -> usize {
        match self.is_master {
            true if self.line(kernel).is_master_suspended => 0,
            false if self.line(kernel).flow != Flow::Running => 0,
            true => INPUT_CAPACITY.saturating_sub(self.terminal(kernel).discipline.load()),
            false => SCREEN_CAPACITY.saturating_sub(kernel.terminals.screens.get(self.number).len()),
        }
    }

    fn wait_for(self, events: Ready, how: Transfer) -> Result<Wait, Errno> {
        require(!how.nonblocking, Errno::EAGAIN)?;
        Ok(Wait::default().or(Channel::Terminal(self), events))
    }

    fn signal_foreground(self, kernel: &mut Kernel, signal: Signal) {
        if let Some((_, group)) = self.terminal(kernel).job {
            kernel.signal_group(group, SigInfo::from_kernel(signal));
        }
    }

    fn read_screen(self, cx: &mut Call, buffer: &mut Buffer, how: Transfer) -> Outcome<usize> {
        let line = self.line(cx.kernel);
        let (notices, has_notices) = (line.notices, line.has_notices());
        if cx.kernel.terminals.screens.get(self.number).is_empty() && !has_notices {
            require(!self.is_hung_up(cx.kernel), Errno::EIO)?;
            return self.wait_for(Ready::READ, how)?.block();
        }
        // In packet mode a read gives either notices, or a zero and then output.
        let heading = buffer.put(&mut guest!(cx), notices.as_slice())?;
        if has_notices {
            self.change(cx.kernel, |_, line| line.notices = Some(0));
            return Ok(heading);
        }
        let screen = cx.kernel.terminals.screens.get(self.number);
        let count = buffer.put_both(&mut guest!(cx), screen.slices(0, buffer.remaining()))?;
        cx.kernel.terminals.screens.get_mut(self.number).consume(count);
        Ok(heading + count)
    }

    fn read_input(self, cx: &mut Call, buffer: &mut Buffer, how: Transfer) -> Outcome<usize> {
        self.require_foreground(cx, Signal::SIGTTIN, Errno::EIO)?;
        let discipline = &self.terminal(cx.kernel).discipline;
        let (settings, unread) = (discipline.settings(), discipline.unread());
        let (least, tenths) = (usize::from(settings.key(VMIN)), u32::from(settings.key(VTIME)));
        let has_enough = match settings.is_canonical() {
            true => discipline.next_input().is_some(),
            false => unread > 0 && (how.nonblocking || unread >= least.min(buffer.remaining())),
        };
        if !has_enough && !self.is_hung_up(cx.kernel) {
            // `VTIME` counts from the last byte. The call's note is how many it has seen.
            if std::mem::replace(&mut cx.progress.note, unread as u64) < unread as u64 {
                cx.progress.deadline = None;
            }
            let is_timed = !settings.is_canonical() && (least == 0 || tenths > 0 && unread > 0);
            let deadline = is_timed.then(|| cx.deadline_after(Duration::from_millis(100) * tenths));
            if deadline.is_none_or(|deadline| cx.now() < deadline) {
                return self.wait_for(Ready::READ, how)?.until(deadline).block();
            }
        }
        let Some(input) = cx.kernel.terminals.all[self.number].discipline.next_input() else { return Ok(0) };
        let count = buffer.put(&mut guest!(cx), input)?;
        self.terminal_mut(cx.kernel).discipline.consume(count);
        Ok(count)
    }

    fn has_input_for_poll(self, kernel: &Kernel) -> bool {
        let discipline = &self.terminal(kernel).discipline;
        let settings = discipline.settings();
        let counts = !settings.is_canonical() && settings.key(VTIME) == 0;
        discipline.next_input().is_some() && !(counts && discipline.unread() < settings.key(VMIN).into())
    }

    fn write_some(self, cx: &mut Call, buffer: &mut Buffer, how: Transfer) -> Outcome<()> {
        require(self.is_master || !self.is_hung_up(cx.kernel), Errno::EIO)?;
        if self.terminal(cx.kernel).discipline.settings().has(TOSTOP) {
            self.require_foreground(cx, Signal::SIGTTOU, Errno::EIO)?;
        }
        let room = if self.has_other_writer(cx.kernel, cx.tid) { 0 } else { self.room(cx.kernel) };
        let most = if room > 0 && !self.is_master { room.max(LONGEST_WHOLE_WRITE) } else { room };
        let mut bytes = vec![0; most.min(buffer.remaining())];
        if bytes.is_empty() {
            return self.wait_for(Ready::WRITE, how)?.block();
        }
        let count = buffer.take(&mut cx.guest(), &mut bytes)?;
        cx.spend(count as u64 * cost::KEY);
        self.transfer(cx.kernel, &bytes[..count]);
        Ok(())
    }

    /// Writes to the other side. The caller has made sure of the room.
    pub fn transfer(self, kernel: &mut Kernel, bytes: &[u8]) {
        let signals = self.change(kernel, |discipline, line| {
            if self.is_master {
                return Vec::from_iter(bytes.iter().filter_map(|&byte| discipline.press(byte, line)));
            }
            let mut screen = Screen { settings: discipline.settings(), line };
            bytes.iter().for_each(|&byte| screen.show(byte));
            Vec::new()
        });
        signals.into_iter().for_each(|signal| self.signal_foreground(kernel, signal));
        kernel.notify(self.other_side(), Ready::READ);
    }

    pub fn resize(self, kernel: &mut Kernel, window: [u16; 4]) {
        if std::mem::replace(&mut self.terminal_mut(kernel).window, window) != window {
            self.signal_foreground(kernel, Signal::SIGWINCH);
        }
    }
}

/// For a master that the kernel itself holds, on an operator's behalf.
impl TerminalFile {
    pub fn create_unlocked(cx: &mut Call, window: [u16; 4]) -> Result<TerminalFile, Errno> {
        let master = TerminalFile::create(cx)?;
        let terminal = master.terminal_mut(cx.kernel);
        (terminal.unlocked, terminal.window) = (true, window);
        Ok(master)
    }

    pub fn slave_path(self) -> Vec<u8> {
        format!("/dev/pts/{}", self.number).into()
    }

    pub fn type_end_of_file(self, kernel: &mut Kernel) {
        self.transfer(kernel, &[self.terminal(kernel).discipline.settings().key(VEOF)]);
    }

    pub fn peek_screen(self, kernel: &Kernel, count: usize) -> Vec<u8> {
        kernel.terminals.screens.get(self.number).slices(0, count).concat()
    }

    pub fn consume_screen(self, kernel: &mut Kernel, count: usize) {
        kernel.terminals.screens.get_mut(self.number).consume(count);
        kernel.notify(self.other_side(), Ready::WRITE);
    }
}

impl Kernel {
    /// A session loses its terminal when its leader ends or gives it up.
    pub(crate) fn release_terminal(&mut self, leader: Pid) {
        if let Some(number) = self.terminals.controlling(leader) {
            TerminalFile { number, is_master: false }.signal_foreground(self, Signal::SIGHUP);
            self.terminals.all[number].job = None;
        }
    }
}

impl FileOps for TerminalFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        if self.is_master { "/dev/ptmx".into() } else { self.slave_path() }
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let count = match (buffer.remaining(), self.is_master) {
            (0, _) => return Ok(0),
            (_, true) => self.read_screen(cx, buffer, how)?,
            (_, false) => self.read_input(cx, buffer, how)?,
        };
        cx.kernel.notify(self.other_side(), Ready::WRITE);
        Ok(count as u64)
    }

    fn write(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        buffer.skip(cx.progress.done as usize);
        while buffer.remaining() > 0 {
            let outcome = match self.write_some(cx, buffer, how) {
                Err(stop) => {
                    cx.kernel.note_short_write(file.id);
                    cx.stop_after(buffer.done(), stop)
                }
                Ok(()) if cx.is_turn_over() && buffer.remaining() > 0 => cx.pause_transfer(buffer),
                Ok(()) => continue,
            };
            if outcome.is_err() && buffer.done() > 0 && !self.has_other_writer(cx.kernel, cx.tid) {
                cx.kernel.terminals.writers.insert(cx.tid, *self);
            }
            return outcome;
        }
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, asker: Tid) -> Ready {
        let has_input = match self.is_master {
            true => !kernel.terminals.screens.get(self.number).is_empty(),
            false => self.has_input_for_poll(kernel) || self.is_hung_up(kernel),
        };
        let mut ready = Ready::empty();
        let has_notices = self.is_master && self.line(kernel).has_notices();
        ready.set(Ready::READ, has_input || has_notices);
        ready.set(Ready::PRIORITY, has_notices);
        ready.set(Ready::WRITE, self.room(kernel) > 0 && !self.has_other_writer(kernel, asker));
        ready.set(Ready::HANG_UP, self.is_hung_up(kernel));
        if !self.is_master && self.is_hung_up(kernel) {
            ready |= Ready::WRITE | Ready::ERROR;
        }
        ready
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Terminal(*self))
    }

    fn ioctl(&self, cx: &mut Call, _: &OpenFile, request: u32, argument: GuestAddr) -> Outcome {
        if !self.is_master && self.is_hung_up(cx.kernel) {
            return fail(Errno::EIO);
        }
        self.answer(cx, request, argument)
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        let terminal = self.terminal_mut(cx.kernel);
        if self.is_master {
            terminal.master_closed = true;
            terminal.discipline.discard_input();
            if let Some((leader, _)) = terminal.job.take() {
                cx.kernel.signal_process(leader, SigInfo::from_kernel(Signal::SIGHUP));
                cx.kernel.signal_process(leader, SigInfo::from_kernel(Signal::SIGCONT));
            }
            fs::remove_slave_device(cx, self.number);
        } else {
            terminal.slaves = terminal.slaves.map(|slaves| slaves - 1);
        }
        cx.kernel.notify(self.other_side(), Ready::HANG_UP);
        if let Terminal { master_closed: true, slaves: None | Some(0), .. } = self.terminal(cx.kernel) {
            cx.kernel.terminals.all.remove(&self.number);
            cx.kernel.terminals.lines.remove(&self.number);
            cx.kernel.terminals.screens.clear(self.number);
        }
    }
}
