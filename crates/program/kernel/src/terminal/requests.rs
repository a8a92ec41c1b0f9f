//! The requests of ioctl_tty(2). Either side of a pseudo-terminal takes most of them, for the slave.

use abi::{Errno, GuestAddr, Signal};
use linux_raw_sys::general::{TCIFLUSH, TCIOFF, TCIOFLUSH, TCION, TCOFLUSH, TCOOFF, TCOON, VSTART, VSTOP};
use linux_raw_sys::ioctl::*;

use super::TerminalFile;
use super::line::{Flow, Notices};
use super::settings::{OldSettings, Settings, WideSettings};
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Fd, OpenFlags};
use crate::fs;
use crate::task::{CapabilitySet, Pid};

/// Those that a job in the background is stopped for.
const CHANGING: [u32; 15] = [
    TCSETS, TCSETSW, TCSETSF, TCSETS2, TCSETSW2, TCSETSF2, TCSETA, TCSETAW, TCSETAF, TCFLSH, TCXONC, TCSBRK,
    TCSBRKP, TIOCSETD, TIOCSPGRP,
];

impl TerminalFile {
    pub(super) fn answer(self, cx: &mut Call, request: u32, argument: GuestAddr) -> Outcome {
        if CHANGING.contains(&request) {
            let orphans_error = if request == TIOCSPGRP { Errno::ENOTTY } else { Errno::EIO };
            self.require_foreground(cx, Signal::SIGTTOU, orphans_error)?;
        }
        let (terminal, line) = (self.terminal(cx.kernel), self.line(cx.kernel));
        let (settings, window, speeds) = (terminal.discipline.settings(), terminal.window, line.other_speeds);
        let job = terminal.job.filter(|&(session, _)| self.is_master || session == cx.process().session);
        let number = match request {
            TIOCGPTN if self.is_master => self.number.into(),
            TIOCGPTLCK if self.is_master => (!terminal.unlocked).into(),
            TIOCGPKT if self.is_master => line.notices.is_some().into(),
            TIOCGEXCL => (line.is_exclusive && !self.is_master).into(),
            TIOCGPGRP if self.is_master && job.is_none() => 0,
            TIOCGPGRP => job.ok_or(Errno::ENOTTY)?.1.0,
            TIOCGSID => job.ok_or(Errno::ENOTTY)?.0.0,
            FIONREAD if self.is_master => cx.kernel.terminals.screens.get(self.number).len() as i32,
            FIONREAD => terminal.discipline.unread() as i32,
            TIOCOUTQ | TIOCGETD => 0,
            TIOCGPTPEER => return self.open_slave(cx, OpenFlags::from_bits_truncate(argument.0 as u32)),
            _ => {
                match request {
                    TCGETS => cx.write(argument.cast(), &settings),
                    TCGETS2 => cx.write(argument.cast(), &settings.with_speeds(speeds)),
                    TCGETA => cx.write(argument.cast(), &OldSettings::from(settings)),
                    TIOCGWINSZ => cx.write(argument.cast(), &window),
                    _ => self.obey(cx, request, argument),
                }?;
                return Ok(0);
            }
        };
        cx.write(argument.cast(), &number)?;
        Ok(0)
    }

    fn open_slave(self, cx: &mut Call, flags: OpenFlags) -> Outcome {
        if !self.is_master {
            return fail(Errno::EIO);
        }
        let (path, flags) = (self.slave_path(), flags - OpenFlags::CREATE);
        Ok(fs::open(cx, Fd::WORKING_DIRECTORY, &path, flags, 0, fs::Restrictions::empty())?.into())
    }

    fn obey(self, cx: &mut Call, request: u32, argument: GuestAddr) -> Result<(), Errno> {
        let is_own = cx.kernel.terminals.controlling(cx.process().session) == Some(self.number);
        match request {
            TCSETS | TCSETSW | TCSETSF => {
                let settings = cx.read(argument.cast())?;
                self.change_settings(cx, settings, request == TCSETSF);
            }
            TCSETS2 | TCSETSW2 | TCSETSF2 => {
                let WideSettings { settings, speeds } = cx.read(argument.cast())?;
                self.change(cx.kernel, |_, line| line.other_speeds = speeds);
                self.change_settings(cx, settings, request == TCSETSF2);
            }
            TCSETA | TCSETAW | TCSETAF => {
                let settings =
                    self.terminal(cx.kernel).discipline.settings().changed_by(cx.read(argument.cast())?);
                self.change_settings(cx, settings, request == TCSETAF);
            }
            TCFLSH => self.flush(cx, argument.0 as u32)?,
            TCXONC => self.control_flow(cx, argument.0 as u32)?,
            TIOCSWINSZ => {
                let window = cx.read(argument.cast())?;
                self.resize(cx.kernel, window);
            }
            TIOCSPTLCK if self.is_master => {
                self.terminal_mut(cx.kernel).unlocked = cx.read(argument.cast::<i32>())? == 0
            }
            TIOCPKT if self.is_master => {
                let is_on = cx.read(argument.cast::<i32>())? != 0;
                self.change(cx.kernel, |_, line| line.notices = is_on.then(|| line.notices.unwrap_or(0)));
            }
            TIOCSIG if self.is_master => {
                let signal = Signal::new(argument.0 as i32)?;
                require([Signal::SIGINT, Signal::SIGQUIT, Signal::SIGTSTP].contains(&signal), Errno::EINVAL)?;
                self.signal_foreground(cx.kernel, signal);
            }
            TIOCEXCL | TIOCNXCL if !self.is_master => {
                self.change(cx.kernel, |_, line| line.is_exclusive = request == TIOCEXCL);
            }
            TIOCSTI if !self.is_master => {
                require(is_own || cx.credentials().has(CapabilitySet::SYS_ADMIN), Errno::EPERM)?;
                let (key, master) = (cx.read(argument.cast())?, TerminalFile { is_master: true, ..self });
                if master.room(cx.kernel) > 0 {
                    master.transfer(cx.kernel, &[key]);
                }
            }
            TIOCSETD if cx.read(argument.cast::<i32>())? != 0 => {
                cx.kernel.tasks.note_unsupported("ioctl for another line discipline".into());
                return Err(Errno::EINVAL);
            }
            TIOCSCTTY => self.take_control(cx)?,
            TIOCNOTTY if is_own => cx.kernel.release_terminal(cx.pid),
            TIOCSPGRP if is_own => {
                let (session, group) = (cx.process().session, Pid(cx.read(argument.cast())?));
                let mut processes = cx.kernel.tasks.processes.values();
                require(processes.any(|it| (it.session, it.group) == (session, group)), Errno::EPERM)?;
                self.terminal_mut(cx.kernel).job = Some((session, group));
            }
            // There is no wire to break or to wait for, and no master is opened twice.
            TCSBRK | TCSBRKP | TIOCSBRK | TIOCCBRK | TIOCSETD | TIOCEXCL | TIOCNXCL => {}
            // Linux refuses these too: they are for the other side, another session or a serial line.
            TIOCGPTN | TIOCGPTLCK | TIOCSPTLCK | TIOCGPKT | TIOCPKT | TIOCSIG | TIOCNOTTY | TIOCSPGRP
            | TIOCMGET | TIOCMSET | TIOCMBIS | TIOCMBIC | TIOCGSERIAL | TIOCLINUX => {
                return Err(Errno::ENOTTY);
            }
            _ => return Err(cx.refuse_ioctl(request)),
        }
        Ok(())
    }

    fn change_settings(self, cx: &mut Call, settings: Settings, flushes: bool) {
        self.change(cx.kernel, |discipline, line| {
            if flushes {
                discipline.discard_input();
                line.announce(Notices::INPUT_FLUSHED, Notices::empty());
            }
            line.follow(discipline.settings(), settings);
            discipline.change(settings.as_kept());
        });
        self.notify_both(cx.kernel);
    }

    /// Output is never waiting: it is the other side's input at once.
    fn flush(self, cx: &mut Call, queues: u32) -> Result<(), Errno> {
        let flushed = match queues {
            TCIFLUSH => Notices::INPUT_FLUSHED,
            TCOFLUSH => Notices::OUTPUT_FLUSHED,
            TCIOFLUSH => Notices::INPUT_FLUSHED | Notices::OUTPUT_FLUSHED,
            _ => return Err(Errno::EINVAL),
        };
        match (queues, self.is_master) {
            (TCOFLUSH, _) => {}
            (_, true) => cx.kernel.terminals.screens.clear(self.number),
            (_, false) => self.terminal_mut(cx.kernel).discipline.discard_input(),
        }
        if !self.is_master {
            self.change(cx.kernel, |_, line| line.announce(flushed, Notices::empty()));
        }
        self.notify_both(cx.kernel);
        Ok(())
    }

    fn control_flow(self, cx: &mut Call, action: u32) -> Result<(), Errno> {
        let settings =
            if self.is_master { Settings::STANDARD } else { self.terminal(cx.kernel).discipline.settings() };
        let index = if action == TCIOFF { VSTOP } else { VSTART };
        let key = Some(settings.key(index)).filter(|&key| settings.is_key(key, index));
        match (action, self.is_master) {
            (TCOOFF | TCOON, true) => {
                self.change(cx.kernel, |_, line| line.is_master_suspended = action == TCOOFF)
            }
            (TCOOFF, false) => self.change(cx.kernel, |_, line| line.set_flow(Flow::Suspended)),
            (TCOON, false) if self.line(cx.kernel).flow != Flow::Suspended => {}
            (TCOON, false) => self.change(cx.kernel, |_, line| line.set_flow(Flow::Running)),
            (TCIOFF | TCION, true) if self.room(cx.kernel) > 0 => self.transfer(cx.kernel, key.as_slice()),
            (TCIOFF | TCION, true) => {}
            (TCIOFF | TCION, false) => self.show(cx.kernel, key.as_slice()),
            _ => return Err(Errno::EINVAL),
        }
        self.notify_both(cx.kernel);
        Ok(())
    }
}
