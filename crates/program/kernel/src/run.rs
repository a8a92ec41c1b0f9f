//! Which threads run, and what happens when one traps.

use std::collections::VecDeque;
use std::time::Duration;

use abi::{Errno, GuestAddr, Registers, SigInfo, Signal};
use linux_raw_sys::general::SA_RESTART;
use rustc_hash::FxHashSet;
use state::Moment;
use syscalls::x86_64::Sysno;

use crate::alarm::Alarm;
use crate::call::{Call, Stop};
use crate::file::Ready;
use crate::seccomp::Verdict;
use crate::signal::Fate;
use crate::task::Life;
use crate::wait::{Channel, OnSignal, Wait};
use crate::{ExitStatus, Host, Kernel, SpaceId, Tid, calls, fs};

/// The length of the `syscall` instruction, and of `int 0x80`.
const CALL_INSTRUCTION: u64 = 2;

/// Why a thread stopped running.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    /// A system call of the thread's own size: its number is in `rax`, and `rip` is past the instruction.
    Call,
    /// A 64-bit thread's call of the 32-bit interface.
    Call32,
    /// A fault that is the program's own, as the host's `siginfo` and `sigcontext` gave it. For
    /// `SIGSEGV` at an address, the kernel works out the signal and code again from its memory map.
    Fault { signal: Signal, code: i32, address: GuestAddr, trap_number: u64, error: u64 },
    /// It touched a page that would pass the memory limit.
    OutOfMemory,
    /// The host stopped it: for a cut, a time slice, or [`Kernel::poll_interrupt`].
    Interrupted,
}

/// What becomes of a thread that trapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// It stays the host's to run, in the same space, from [`Kernel::registers`].
    Resume,
    /// It blocked, stopped or ended. If it is to run again, [`Kernel::poll_woken`] will say so.
    Leave,
}

/// Why a thread has left its CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleep {
    /// A futex, a file lock or a semaphore. Others may be waiting for what it gets.
    OnLock,
    /// It waits for nothing, but lets others go first.
    Yielding,
    Other,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// May name threads that have since ended, slept or been handed out.
    ready: VecDeque<Tid>,
    /// The threads that the host has.
    running: FxHashSet<Tid>,
    to_interrupt: Vec<Tid>,
}

impl Scheduler {
    pub fn make_ready(&mut self, tid: Tid) {
        self.ready.push_back(tid);
    }

    /// Brings a thread into the kernel, if the host has it.
    pub fn interrupt(&mut self, tid: Tid) {
        if self.running.contains(&tid) && !self.to_interrupt.contains(&tid) {
            self.to_interrupt.push(tid);
        }
    }

    /// Whether no thread but the caller wants a CPU.
    pub fn is_alone(&self) -> bool {
        self.running.len() + self.ready.len() <= 1
    }

    fn note(&mut self, tid: Tid, next: Next) -> Next {
        match next {
            Next::Resume => self.to_interrupt.retain(|&other| other != tid),
            Next::Leave => self.forget(tid),
        }
        next
    }

    pub fn forget(&mut self, tid: Tid) {
        self.running.remove(&tid);
        self.to_interrupt.retain(|&other| other != tid);
    }
}

impl Kernel {
    /// Hands the host a thread that has been woken. It is the host's, whether or not a CPU is free for it, until
    /// it gets [`Next::Leave`] or the kernel drops it. Call this until `None` after every other entry.
    pub fn poll_woken(&mut self) -> Option<Tid> {
        while let Some(tid) = self.scheduler.ready.pop_front() {
            if !self.tasks.threads.contains_key(&tid) || self.waits.is_asleep(tid) {
                continue;
            }
            if self.is_held_back(tid) {
                self.hand_on_pick(tid);
            } else if self.scheduler.running.insert(tid) {
                return Some(tid);
            }
        }
        None
    }

    /// Whether [`poll_woken`](Self::poll_woken) may have a thread.
    pub fn has_woken(&self) -> bool {
        !self.scheduler.ready.is_empty()
    }

    /// Reads what a thread's turn will need. Lookups that don't depend on each other wait for memory together.
    pub fn fetch_thread(&self, tid: Tid) {
        let tasks = &self.tasks;
        std::hint::black_box((
            tasks.registers.get(&tid).map(|it| it.r8 ^ it.rdi ^ it.gs_base),
            tasks.threads.get(&tid).map(|it| (it.space, it.mask, it.mask_before_call, it.files)),
            tasks.run_time.get(&tid).copied(),
            self.files.kept_by(tid).map(|it| it.flags),
        ));
    }

    /// Call this at the start of each of a thread's turns, in its own address space. It makes a blocked call
    /// again, and acts on signals.
    pub fn resume(&mut self, host: &mut dyn Host, tid: Tid) -> Next {
        let next = if self.is_held_back(tid) {
            Next::Leave
        } else {
            let fatal = self.take_signal_that_ends_call(tid);
            let mut cx = Call::new(self, host, tid);
            match cx.kernel.waits.take_unfinished(tid) {
                _ if cx.kernel.crashes.has(tid) => {
                    cx.go_on_dumping();
                    Next::Leave
                }
                _ if let Some(info) = fatal => {
                    cx.die_of(info);
                    Next::Leave
                }
                Some(progress) => Call { progress, ..cx }.attempt(),
                None => cx.return_to_program(),
            }
        };
        self.hand_on_pick(tid);
        self.scheduler.note(tid, next)
    }

    /// A thread that has been killed takes no more work with it. But a futex's waker counts on the one that it woke to
    /// take the lock, and so to pass it on as it ends.
    fn take_signal_that_ends_call(&mut self, tid: Tid) -> Option<SigInfo> {
        if self.signals.pending.is_empty() || self.is_stopped(tid) || self.crashes.has(tid) {
            return None;
        }
        let was_handed_a_lock = self.waits.progress_of(tid)?.woken
            && self.registers(tid).call_number() as i32 == Sysno::futex.id();
        let signal = self.fatal_signal(self.tasks.threads[tid].pid, tid).filter(|_| !was_handed_a_lock)?;
        self.take_signal(tid, signal.into())
    }

    /// Whether a thread that has been woken must [`resume`](Self::resume) before any other call is made, from
    /// whichever address space. Its waker counts on what it will do, as when the two open a FIFO.
    pub fn is_at_rendezvous(&self, tid: Tid) -> bool {
        self.waits.is_at_rendezvous(tid)
    }

    /// Whether a thread that has been woken was in a call, and nothing that it waited for has happened.
    pub fn has_timed_out(&self, tid: Tid) -> bool {
        self.waits.has_timed_out(tid)
    }

    /// Whether a thread has been woken only to find that its input has ended, with nothing left to read.
    pub fn is_out_of_input(&self, tid: Tid) -> bool {
        match self.waits.channels_of(tid) {
            Some(&[(Channel::Inet(socket), _)]) => self.is_exhausted(socket),
            Some([_]) => self.files.kept_by(tid).is_some_and(|file| {
                file.body.readiness(self, file, tid) & (Ready::READ | Ready::HANG_UP) == Ready::HANG_UP
            }),
            _ => false,
        }
    }

    /// A thread of a stopped process first finishes a call that others wait for.
    pub(crate) fn is_held_back(&self, tid: Tid) -> bool {
        self.is_stopped(tid) && !self.fs.has_claim(tid) && !self.memory.is_replacing(tid)
            || self.awaits_replacement(tid)
    }

    pub(crate) fn is_stopped(&self, tid: Tid) -> bool {
        self.tasks.may_have_stopped && self.tasks.processes[self.tasks.threads[tid].pid].life == Life::Stopped
    }

    /// [`poll_woken`](Self::poll_woken) and [`resume`](Self::resume), for a host that has no address spaces.
    pub fn poll_runnable(&mut self, host: &mut dyn Host) -> Option<Tid> {
        while let Some(tid) = self.poll_woken() {
            if self.resume(host, tid) == Next::Resume {
                return Some(tid);
            }
        }
        None
    }

    pub fn add_run_time(&mut self, tid: Tid, ran: Duration) {
        self.tasks.add_run_time(tid, ran);
    }

    /// For a thread that has just got [`Next::Leave`], or has just been woken.
    pub fn sleep_of(&self, tid: Tid, now: Moment) -> Sleep {
        match self.waits.channels_of(tid) {
            Some([(Channel::Futex(..) | Channel::Locks(_), _)]) => Sleep::OnLock,
            Some([_, (Channel::SystemV(..), _)]) if self.system_v.semaphores.wanted.contains_key(&tid) => {
                Sleep::OnLock
            }
            Some([]) if self.alarms.get(Alarm::Wake(tid)).is_some_and(|due| due <= now) => Sleep::Yielding,
            _ => Sleep::Other,
        }
    }

    /// A thread of the host's that has a signal to take. The host stops it and reports a trap.
    pub fn poll_interrupt(&mut self) -> Option<Tid> {
        self.scheduler.to_interrupt.pop()
    }

    /// Reports that a thread stopped with these registers. Before the
    /// kernel is saved, every thread that has run since its last trap must be reported.
    pub fn trap(&mut self, host: &mut dyn Host, tid: Tid, registers: &Registers, trap: Trap) -> Next {
        self.tasks.registers[tid] = *registers;
        let mut cx = Call::new(self, host, tid);
        let next = match trap {
            Trap::Call if cx.kernel.awaits_replacement(tid) => {
                cx.rewind();
                Next::Leave
            }
            // The instruction is run again.
            Trap::Fault { signal: Signal::SIGSEGV, .. } if cx.kernel.awaits_replacement(tid) => Next::Leave,
            Trap::Call | Trap::Call32
                if !cx.kernel.seccomp.is_unused()
                    && let Some(verdict) =
                        cx.screen(registers, registers.is_i386() || matches!(trap, Trap::Call32)) =>
            {
                match verdict {
                    Verdict::Answer(result) => cx.finish(result),
                    Verdict::Signalled => cx.return_to_program(),
                    Verdict::Ended => Next::Leave,
                }
            }
            Trap::Call if registers.is_i386() => match calls::translate(&mut cx, registers) {
                Ok(()) => cx.attempt(),
                Err(errno) => cx.finish(Err(errno)),
            },
            Trap::Call => cx.attempt(),
            Trap::Call32 => {
                cx.kernel.tasks.note_unsupported("a 32-bit system call from a 64-bit program".into());
                cx.finish(Err(Errno::ENOSYS))
            }
            Trap::Interrupted => cx.return_to_program(),
            Trap::Fault { signal, code, address, trap_number, error } => {
                cx.raise_fault(signal, code, address, [trap_number, error]);
                cx.return_to_program()
            }
            Trap::OutOfMemory => {
                cx.host.write_console(
                    crate::Stream::Error,
                    b"understudy: killed a process that passed the memory limit\n",
                );
                cx.end_process(ExitStatus::OutOfMemory);
                Next::Leave
            }
        };
        self.scheduler.note(tid, next)
    }

    pub fn registers(&self, tid: Tid) -> &Registers {
        &self.tasks.registers[tid]
    }

    pub fn space_of(&self, tid: Tid) -> SpaceId {
        self.tasks.threads[tid].space
    }

    /// Any thread that uses the space. It may be reported as out of memory even while it sleeps.
    pub fn user_of(&self, space: SpaceId) -> Option<Tid> {
        self.tasks.threads.iter().find(|(_, thread)| thread.space == space).map(|(&tid, _)| tid)
    }

    /// The CPU time that the thread's process has used.
    pub fn process_run_time(&self, tid: Tid) -> Duration {
        self.tasks.process_run_time(self.tasks.threads[tid].pid)
    }

    /// The space that has the most threads, and how many.
    pub fn most_threaded_space(&self) -> Option<(SpaceId, usize)> {
        let mut counts = std::collections::BTreeMap::new();
        self.tasks.threads.iter().for_each(|(_, thread)| *counts.entry(thread.space).or_default() += 1);
        counts.into_iter().max_by_key(|(_, count)| *count)
    }

    pub(crate) fn rebuild_schedule(&mut self) {
        self.scheduler.ready =
            self.tasks.threads.keys().copied().filter(|&tid| !self.waits.is_asleep(tid)).collect();
    }

    /// Makes a thread look at its signals soon, whatever it is doing.
    pub(crate) fn nudge(&mut self, tid: Tid) {
        if self.wake(tid, false) {
            self.waits.note_astray(tid);
        } else {
            self.scheduler.interrupt(tid);
            self.scheduler.make_ready(tid);
        }
    }
}

impl Call<'_> {
    pub fn registers_mut(&mut self) -> &mut Registers {
        &mut self.kernel.tasks.registers[self.tid]
    }

    /// Makes the thread's system call, for the first time or again.
    fn attempt(&mut self) -> Next {
        match calls::dispatch(self) {
            Ok(value) => self.finish(Ok(value)),
            Err(Stop::Fail(errno)) => self.finish(Err(errno)),
            Err(Stop::Block(wait)) => {
                fs::release_claim(self);
                self.block(wait)
            }
            Err(Stop::Pause) => self.block(self.next_turn()),
            Err(Stop::Diverted) => Next::Leave,
        }
    }

    /// Gives up all that the call has held while it slept. It has ended, or its thread has.
    pub fn let_go(&mut self) {
        fs::release_claim(self);
        self.end_replacing();
        self.kernel.memory.abandon_draft(self.tid);
        self.kernel.end_terminal_write(self.tid);
        self.release_kept_files();
        self.kernel.system_v.semaphores.wanted.remove(&self.tid);
    }

    /// Has the thread make its call again, from the program.
    fn rewind(&mut self) {
        let registers = self.registers_mut();
        registers.rip = registers.rip.wrapping_sub(CALL_INSTRUCTION);
    }

    fn finish(&mut self, result: Result<u64, Errno>) -> Next {
        self.let_go();
        if self.kernel.memory.aio.polls.has_due() {
            self.kernel.complete_due_polls(self.host);
        }
        self.registers_mut().set_result(result.unwrap_or_else(Errno::to_register));
        // The handler that interrupted a call runs under that call's mask.
        if result != Err(Errno::EINTR) {
            self.restore_mask_after_call();
        }
        self.return_to_program()
    }

    fn block(&mut self, wait: Wait) -> Next {
        match self.take_default_actions() {
            Fate::Ended => Next::Leave,
            Fate::Handle(_, action) if wait.on_signal != OnSignal::Defer => {
                if self.progress.done > 0 {
                    self.finish(Ok(self.progress.done))
                } else if wait.on_signal.restarts(action.flags & u64::from(SA_RESTART) != 0) {
                    self.let_go();
                    self.rewind();
                    self.return_to_program()
                } else {
                    self.finish(Err(Errno::EINTR))
                }
            }
            Fate::Handle(..) | Fate::Stopped | Fate::Undisturbed => {
                self.keep_files();
                self.keep_arguments();
                self.kernel.put_to_sleep(self.tid, wait, self.progress);
                Next::Leave
            }
        }
    }

    /// Acts on the thread's signals, as the last thing before it runs.
    fn return_to_program(&mut self) -> Next {
        loop {
            match self.take_default_actions() {
                Fate::Ended | Fate::Stopped => return Next::Leave,
                Fate::Handle(signal, action) => self.enter_handler(signal, action),
                Fate::Undisturbed if self.restore_mask_after_call() => {}
                Fate::Undisturbed => return Next::Resume,
            }
        }
    }
}
