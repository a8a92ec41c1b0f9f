//! The filters that a program puts on its own calls. See seccomp(2). They are the program's affair, and the
//! sandbox's own confinement doesn't depend on them.

mod clocks;
mod program;

use abi::{Errno, Registers, SigInfo, Signal};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::{Map, WeighedMap, Weight};

pub(crate) use self::program::{Instruction, Program};
use crate::call::{Call, require};
use crate::{ExitStatus, Tid};

/// What a filter returns is one of these in its upper half. As signed numbers, the least is the most severe.
pub(crate) mod action {
    pub const KILL_PROCESS: u32 = 0x8000_0000;
    pub const KILL_THREAD: u32 = 0;
    pub const TRAP: u32 = 0x3_0000;
    pub const ERRNO: u32 = 0x5_0000;
    pub const NOTIFY: u32 = 0x7fc0_0000;
    pub const TRACE: u32 = 0x7ff0_0000;
    pub const LOG: u32 = 0x7ffc_0000;
    pub const ALLOW: u32 = 0x7fff_0000;
    pub const MASK: u32 = 0xffff_0000;
}

/// `AUDIT_ARCH_*`.
const X86_64: u32 = 0xc000_003e;
const I386: u32 = 0x4000_0003;
/// Of all of a thread's filters together, each of which counts for a few more than it has.
const MOST_STEPS: usize = 32768;
const STEPS_BETWEEN_FILTERS: usize = 4;
/// Of each size of program.
const CALL_NUMBERS: usize = 512;

state::id! {
    pub(crate) struct FilterId(u64);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mode {
    Strict,
    /// With its newest filter.
    Filtered(FilterId),
}

#[derive(Debug, Serialize, Deserialize)]
struct Filter {
    older: Option<FilterId>,
    program: Program,
}

impl Weight for Filter {
    fn weight(&self) -> usize {
        self.program.weight()
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Seccomp {
        modes: Map<Tid, Mode, 149>,
        filters: WeighedMap<FilterId, Filter, 150>,
    }
    derived {
        /// The threads and filters that name each filter. In its record, a `fork` would ship the whole program again.
        users: FxHashMap<FilterId, u32>,
        /// For a thread's newest filter: a bit for each call that all of them have allowed by its number alone.
        allowed: FxHashMap<FilterId, [u64; 2 * CALL_NUMBERS / 64]>,
    }
}

/// What becomes of a call that is not to be made.
pub(crate) enum Verdict {
    Answer(Result<u64, Errno>),
    /// Its thread has been sent a signal, and the call's number is still in its register.
    Signalled,
    Ended,
}

impl Mode {
    fn filter(self) -> Option<FilterId> {
        if let Mode::Filtered(newest) = self { Some(newest) } else { None }
    }
}

impl Seccomp {
    pub fn rebuild_index(&mut self) {
        let older = self.filters.values().filter_map(|filter| filter.older);
        for id in self.modes.values().filter_map(|mode| mode.filter()).chain(older) {
            *self.users.entry(id).or_default() += 1;
        }
    }

    #[inline]
    pub fn is_unused(&self) -> bool {
        self.modes.is_empty()
    }

    pub fn mode_of(&self, tid: Tid) -> Option<Mode> {
        self.modes.get(&tid).copied()
    }

    /// As `prctl` and `/proc` give it.
    pub fn number_of_mode(&self, tid: Tid) -> u64 {
        self.mode_of(tid).map_or(0, |mode| if mode == Mode::Strict { 1 } else { 2 })
    }

    /// The newest first.
    pub fn filters_of(&self, tid: Tid) -> impl Iterator<Item = FilterId> {
        std::iter::successors(self.mode_of(tid).and_then(Mode::filter), |&id| self.filters[id].older)
    }

    pub fn set_mode(&mut self, tid: Tid, mode: Option<Mode>) {
        mode.and_then(Mode::filter).into_iter().for_each(|id| *self.users.entry(id).or_default() += 1);
        let before = match mode {
            Some(mode) => self.modes.insert(tid, mode),
            None => self.modes.remove(&tid),
        };
        let mut released = before.and_then(Mode::filter);
        while let Some(id) = released.take() {
            if *self.users.entry(id).and_modify(|users| *users -= 1).or_default() == 0 {
                self.users.remove(&id);
                self.allowed.remove(&id);
                released = self.filters.remove(&id).and_then(|filter| filter.older);
            }
        }
    }

    /// For a thread that is new, or has a new id.
    pub fn inherit(&mut self, from: Tid, to: Tid) {
        self.set_mode(to, self.mode_of(from));
    }

    /// Whether all that confines `other` confines this thread too.
    pub fn includes(&self, tid: Tid, other: Tid) -> bool {
        self.mode_of(other).is_none_or(|mode| self.filters_of(tid).any(|id| mode == Mode::Filtered(id)))
    }

    /// The most severe result of a thread's filters. Of two with the same action, the newer holds.
    fn judge(&mut self, tid: Tid, data: &program::Data) -> Option<u32> {
        let (newest, [number, architecture, ..]) = (self.filters_of(tid).next()?, *data);
        let place = Some(number as usize).filter(|&it| it < CALL_NUMBERS);
        let bit =
            place.map(|it| 2 * it + usize::from(architecture == I386)).map(|it| (it / 64, 1 << (it % 64)));
        if bit.zip(self.allowed.get(&newest)).is_some_and(|((word, mask), bits)| bits[word] & mask != 0) {
            return Some(action::ALLOW);
        }
        let mut furthest = 0;
        let results = self.filters_of(tid).map(|id| self.filters[id].program.run(data, &mut furthest));
        let result = results.min_by_key(|result| (result & action::MASK) as i32)?;
        if let Some((word, mask)) = bit.filter(|_| result == action::ALLOW && furthest <= 1) {
            self.allowed.entry(newest).or_default()[word] |= mask;
        }
        Some(result)
    }

    pub fn add_filter(&mut self, tid: Tid, id: FilterId, program: Program) -> Result<(), Errno> {
        let steps = self.filters_of(tid).map(|id| self.filters[id].program.len() + STEPS_BETWEEN_FILTERS);
        require(steps.sum::<usize>() + program.len() <= MOST_STEPS, Errno::ENOMEM)?;
        let older = self.filters_of(tid).next();
        older.into_iter().for_each(|id| *self.users.entry(id).or_default() += 1);
        self.filters.insert(id, Filter { older, program });
        self.set_mode(tid, Some(Mode::Filtered(id)));
        Ok(())
    }
}

/// `read`, `write`, `exit` and the return from a handler.
fn is_allowed_strictly(number: u32, architecture: u32) -> bool {
    if architecture == I386 { [3, 4, 1, 119] } else { [0, 1, 60, 15] }.contains(&number)
}

impl Call<'_> {
    /// Judges a call as the program has made it. Gives nothing if it is to go ahead.
    #[inline(never)]
    pub fn screen(&mut self, registers: &Registers, is_of_i386: bool) -> Option<Verdict> {
        const SYS_SECCOMP: i32 = 1;
        const LARGEST_ERRNO: u32 = 4095;
        let (number, architecture) = (registers.rax as u32, if is_of_i386 { I386 } else { X86_64 });
        let mode = self.kernel.seccomp.mode_of(self.tid)?;
        if self.is_no_call_on_linux(registers, is_of_i386) {
            return None;
        }
        if mode == Mode::Strict {
            return (!is_allowed_strictly(number, architecture)).then(|| {
                self.end_thread(ExitStatus::Killed(Signal::SIGKILL));
                Verdict::Ended
            });
        }
        let &Registers { rbx, rcx, rdx, rsi, rdi, rbp, rip, .. } = registers;
        let [a, b, c, d, e, f] = match is_of_i386 {
            true => [rbx, rcx, rdx, rsi, rdi, rbp].map(|it| it & u64::from(u32::MAX)),
            false => registers.call_arguments(),
        };
        let call = u64::from(architecture) << 32 | u64::from(number);
        let data: program::Data = zerocopy::transmute!([call, rip, a, b, c, d, e, f]);
        let result = self.kernel.seccomp.judge(self.tid, &data)?;
        let detail = result & !action::MASK;
        let info = SigInfo { errno: detail as i32, ..SigInfo::new(Signal::SIGSYS, SYS_SECCOMP, rip, call) };
        Some(match result & action::MASK {
            action::ALLOW | action::LOG => return None,
            action::ERRNO => Verdict::Answer(Ok(u64::from(detail.min(LARGEST_ERRNO)).wrapping_neg())),
            // There is never a tracer or a listener.
            action::TRACE | action::NOTIFY => Verdict::Answer(Err(Errno::ENOSYS)),
            action::TRAP => {
                self.force(info);
                Verdict::Signalled
            }
            action::KILL_THREAD if self.kernel.tasks.threads_of(self.pid).nth(1).is_some() => {
                self.end_thread(ExitStatus::Killed(Signal::SIGSYS));
                Verdict::Ended
            }
            _ => {
                self.die_of(info);
                Verdict::Ended
            }
        })
    }
}
