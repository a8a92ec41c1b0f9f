//! Carriers: the host threads that run the program's threads.

use abi::Registers;
use rustix::process::Pid;

use crate::cores::Habit;
use crate::error::Result;
use crate::events::Event;
use crate::fault_log::FaultLog;
use crate::fpu::Fpu;
use crate::frame::{Frame, KICK, Stack, Stop};
use crate::layout::{MAX_CARRIERS, STACKS_SIZE};
use crate::listener::{Notification, Ticket};
use crate::platform::{Platform, ProcessId, Thread};
use crate::stub::{LABELS, WAIT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CarrierId {
    pub process: ProcessId,
    index: usize,
}

pub(crate) struct Carrier {
    pub thread: Pid,
    pub fault_log: Option<FaultLog>,
    stack: Stack,
    habit: Habit,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Starting,
    Running { is_kicked: bool },
    Stopped { ticket: Ticket, frame: Frame },
}

impl Carrier {
    pub fn is_running(&self) -> bool {
        !matches!(self.state, State::Stopped { .. })
    }
}

impl Platform {
    /// Gives a stopped carrier, or nothing if the process has been wrecked.
    ///
    /// # Panics
    /// If the process has [`MAX_CARRIERS`] already.
    pub fn add_carrier(&mut self, process: ProcessId) -> Result<Option<CarrierId>> {
        let id = CarrierId { process, index: self.process(process).carriers.len() };
        assert!(id.index < MAX_CARRIERS);
        let stack = Stack::new(process.0 * STACKS_SIZE, id.index);
        let flags =
            libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD;
        let arguments = [flags as u64, stack.prepare(&self.stacks)];
        let Some(thread) = self.demand(process, "start a thread", libc::SYS_clone, &arguments)? else {
            return Ok(None);
        };
        let thread = Pid::from_raw(thread as i32).expect("clone gave a thread's id");
        let fault_log = self.can_draft().then(|| FaultLog::open(thread)).transpose();
        self.process_mut(process).carriers.push(Carrier {
            thread,
            fault_log: None,
            stack,
            habit: Habit::default(),
            state: State::Starting,
        });
        self.introduce(thread.as_raw_pid(), Thread::Carrier(id))?;
        self.wait_until(process, |platform| !platform.carrier(id).is_running())?;
        self.carrier_mut(id).fault_log = self.unless_dead(process, "log page faults", fault_log)?.flatten();
        Ok((!self.process(process).is_ended).then_some(id))
    }

    /// The registers of a stopped carrier.
    pub fn registers(&self, id: CarrierId) -> Registers {
        self.stopped(id).1.registers(&self.stacks)
    }

    /// The vector registers of a stopped carrier.
    pub fn fpu(&self, id: CarrierId) -> Fpu {
        self.stopped(id).1.fpu(&self.stacks)
    }

    pub fn set_fpu(&mut self, id: CarrierId, fpu: &Fpu) {
        self.stopped(id).1.set_fpu(&self.stacks, fpu);
    }

    /// Lets a stopped carrier run, until an [`Event::Stopped`] names it. One that `can_wait` goes to another core.
    pub fn resume(&mut self, id: CarrierId, registers: &Registers, can_wait: bool) -> Result<()> {
        let (ticket, frame) = self.stopped(id);
        if self.process(id.process).is_ended {
            return Ok(());
        }
        self.rouse(id.process);
        frame.set_registers(&self.stacks, registers);
        let carrier = self.carrier_mut(id);
        carrier.state = State::Running { is_kicked: false };
        if can_wait || carrier.habit.computes() {
            self.listener.wake_elsewhere(ticket)
        } else {
            self.listener.wake(ticket)
        }
    }

    /// Asks a carrier to stop soon, if it is running.
    pub fn kick(&mut self, id: CarrierId) {
        let process = self.process_mut(id.process);
        let carrier = &mut process.carriers[id.index];
        if matches!(carrier.state, State::Running { is_kicked: false }) && !process.is_ended {
            carrier.state = State::Running { is_kicked: true };
            // SAFETY: no memory is involved. The process is our unreaped child, so its id is still its own.
            unsafe {
                libc::syscall(libc::SYS_tgkill, process.pid.as_raw_pid(), carrier.thread.as_raw_pid(), KICK)
            };
        }
    }

    /// Returns when no carrier of the process is running. Their stops are queued as usual.
    pub fn halt(&mut self, process: ProcessId) -> Result<()> {
        for index in 0..self.process(process).carriers.len() {
            self.kick(CarrierId { process, index });
        }
        self.wait_until(process, |platform| !platform.process(process).is_running())
    }

    /// Returns when the carrier is not running. Its stop is queued as usual.
    pub fn halt_carrier(&mut self, id: CarrierId) -> Result<()> {
        self.kick(id);
        self.wait_until(id.process, |platform| !platform.carrier(id).is_running())
    }

    /// Whether the carrier has stopped, so that its registers can be read.
    pub fn is_stopped(&self, id: CarrierId) -> bool {
        !self.carrier(id).is_running()
    }

    /// In clock ticks: how long the carriers that ought to have stopped have spent outside the host's kernel.
    pub(crate) fn user_time_of_overdue_carriers(&self, id: ProcessId) -> u64 {
        const USER_TIME_AFTER_NAME: usize = 11;
        let process = self.process(id);
        let user_time = |carrier: &Carrier| -> Option<u64> {
            let path =
                format!("/proc/{}/task/{}/stat", process.pid.as_raw_pid(), carrier.thread.as_raw_pid());
            let stat = std::fs::read_to_string(path).ok()?;
            stat.rsplit_once(") ")?.1.split(' ').nth(USER_TIME_AFTER_NAME)?.parse().ok()
        };
        let is_overdue = |carrier: &&Carrier| {
            matches!(carrier.state, State::Starting | State::Running { is_kicked: true })
        };
        process.carriers.iter().filter(is_overdue).filter_map(user_time).sum()
    }

    pub(crate) fn hear_carrier(&mut self, id: CarrierId, heard: &Notification) -> Result<()> {
        let carrier = self.carrier(id);
        let is_waiting = heard.address == LABELS.carrier_waits && heard.call[0] == WAIT as u64;
        let Some(frame) = carrier.stack.frame_at(&self.stacks, heard.call[1]).filter(|_| is_waiting) else {
            return self.wreck(id.process);
        };
        let stop = frame.take_stop(&self.stacks);
        if let State::Running { .. } = carrier.state {
            self.events.push_back(Event::Stopped(id, stop));
        }
        self.glance_at(id);
        let process = self.process(id.process).pid;
        let carrier = self.carrier_mut(id);
        carrier.state = State::Stopped { ticket: heard.ticket, frame };
        match stop {
            Stop::Kicked => carrier.habit.note_kick(process, carrier.thread),
            _ => carrier.habit.note_stop(),
        }
        Ok(())
    }

    fn carrier(&self, id: CarrierId) -> &Carrier {
        &self.process(id.process).carriers[id.index]
    }

    pub(crate) fn carrier_mut(&mut self, id: CarrierId) -> &mut Carrier {
        &mut self.process_mut(id.process).carriers[id.index]
    }

    fn stopped(&self, id: CarrierId) -> (Ticket, Frame) {
        let State::Stopped { ticket, frame } = self.carrier(id).state else { panic!("{id:?} is running") };
        (ticket, frame)
    }
}
