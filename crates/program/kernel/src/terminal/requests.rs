//! The requests of ioctl_tty(2). Either side of a pseudo-terminal takes them, for the slave.

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::{TCIFLUSH, TCIOFLUSH, TCION, TCOFLUSH};
use linux_raw_sys::ioctl::*;

use super::TerminalFile;
use super::discipline::OldSettings;
use crate::call::{Call, require};
use crate::file::Ready;
use crate::task::Pid;
use crate::wait::Channel;

impl TerminalFile {
    pub(super) fn answer(self, cx: &mut Call, request: u32, argument: GuestAddr) -> Result<(), Errno> {
        let terminal = self.terminal(cx.kernel);
        let (settings, window, unread) =
            (terminal.discipline.settings(), terminal.window, terminal.discipline.unread());
        let job = terminal.job.filter(|&(session, _)| self.is_master || session == cx.process().session);
        let answer = match request {
            TCGETS => return cx.write(argument.cast(), &settings),
            TCGETA => return cx.write(argument.cast(), &OldSettings::from(settings)),
            TIOCGWINSZ => return cx.write(argument.cast(), &window),
            TIOCGPTN if self.is_master => self.number.into(),
            TIOCGPGRP if self.is_master && job.is_none() => 0,
            TIOCGPGRP => job.ok_or(Errno::ENOTTY)?.1.0,
            TIOCGSID => job.ok_or(Errno::ENOTTY)?.0.0,
            FIONREAD if self.is_master => cx.kernel.terminals.screens.get(self.number).len() as i32,
            FIONREAD => unread as i32,
            TIOCOUTQ | TIOCGETD => 0,
            _ => return self.obey(cx, request, argument),
        };
        cx.write(argument.cast(), &answer)
    }

    fn obey(self, cx: &mut Call, request: u32, argument: GuestAddr) -> Result<(), Errno> {
        let is_own = cx.kernel.terminals.controlling(cx.process().session) == Some(self.number);
        match request {
            TCSETS | TCSETSW | TCSETSF | TCSETA | TCSETAW | TCSETAF => {
                let settings = match request {
                    TCSETS | TCSETSW | TCSETSF => cx.read(argument.cast())?,
                    _ => self.terminal(cx.kernel).discipline.settings().changed_by(cx.read(argument.cast())?),
                };
                let discipline = &mut self.terminal_mut(cx.kernel).discipline;
                if matches!(request, TCSETSF | TCSETAF) {
                    discipline.discard_input();
                }
                discipline.change(settings);
                self.notify_both(cx);
            }
            TCFLSH => {
                let queues = argument.0 as u32;
                require([TCIFLUSH, TCOFLUSH, TCIOFLUSH].contains(&queues), Errno::EINVAL)?;
                // Output is never waiting: it is the other side's input at once.
                match (queues, self.is_master) {
                    (TCOFLUSH, _) => {}
                    (_, true) => cx.kernel.terminals.screens.clear(self.number),
                    (_, false) => self.terminal_mut(cx.kernel).discipline.discard_input(),
                }
                self.notify_both(cx);
            }
            TIOCSWINSZ => {
                let window = cx.read(argument.cast())?;
                self.resize(cx.kernel, window);
            }
            TIOCSPTLCK if self.is_master => {
                self.terminal_mut(cx.kernel).unlocked = cx.read(argument.cast::<i32>())? == 0
            }
            TIOCSCTTY => self.take_control(cx)?,
            TIOCNOTTY if is_own => cx.kernel.release_terminal(cx.pid),
            TIOCSPGRP if is_own => {
                let (session, group) = (cx.process().session, Pid(cx.read(argument.cast())?));
                let mut processes = cx.kernel.tasks.processes.values();
                require(processes.any(|it| (it.session, it.group) == (session, group)), Errno::EPERM)?;
                self.terminal_mut(cx.kernel).job = Some((session, group));
            }
            TCXONC => require(argument.0 <= TCION.into(), Errno::EINVAL)?,
            TCSBRK | TCSBRKP => {}
            _ => return Err(Errno::ENOTTY),
        }
        Ok(())
    }

    fn notify_both(self, cx: &mut Call) {
        cx.kernel.notify(Channel::Terminal(self), Ready::READ | Ready::WRITE);
        cx.kernel.notify(self.other_side(), Ready::READ | Ready::WRITE);
    }
}
