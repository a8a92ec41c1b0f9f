//! Signals, sets of them, and what travels with one.

use std::fmt;
use std::ops::{BitAnd, BitOr, Not};

use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};

use crate::{Converter, Dialect, Errno, GuestAddr, UserData};

/// A signal's number, from 1 to 64.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signal(u8);

macro_rules! signals {
    ($($name:ident)*) => {
        impl Signal {
            $(pub const $name: Signal = Signal(linux_raw_sys::general::$name as u8);)*
        }

        impl fmt::Debug for Signal {
            fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
                match *self {
                    $(Signal::$name => out.write_str(stringify!($name)),)*
                    Signal(number) => write!(out, "signal {number}"),
                }
            }
        }
    };
}

signals! {
    SIGHUP SIGINT SIGQUIT SIGILL SIGTRAP SIGABRT SIGBUS SIGFPE SIGKILL SIGUSR1 SIGSEGV SIGUSR2 SIGPIPE
    SIGALRM SIGTERM SIGSTKFLT SIGCHLD SIGCONT SIGSTOP SIGTSTP SIGTTIN SIGTTOU SIGURG SIGXCPU SIGXFSZ
    SIGVTALRM SIGPROF SIGWINCH SIGIO SIGPWR SIGSYS
}

impl Signal {
    pub fn new(number: i32) -> Result<Signal, Errno> {
        if (1..=64).contains(&number) { Ok(Signal(number as u8)) } else { Err(Errno::EINVAL) }
    }

    pub fn number(self) -> i32 {
        self.0.into()
    }

    /// How many positive `si_code`s it has with meanings of their own, and what goes with those.
    pub fn own_codes(self) -> Option<(u32, Layout)> {
        Some(match self {
            Signal::SIGILL => (NSIGILL, Layout::Fault),
            Signal::SIGFPE => (NSIGFPE, Layout::Fault),
            Signal::SIGSEGV => (NSIGSEGV, Layout::Fault),
            Signal::SIGBUS => (NSIGBUS, Layout::Fault),
            Signal::SIGTRAP => (NSIGTRAP, Layout::Fault),
            Signal::SIGCHLD => (NSIGCHLD, Layout::Child),
            Signal::SIGSYS => (NSIGSYS, Layout::Call),
            _ => return None,
        })
    }

    /// Real-time signals queue up; the others are pending at most once.
    pub fn is_real_time(self) -> bool {
        self.0 >= 32
    }
}

/// A number, or a name as `kill` takes it: `TERM`, `sigquit`, `SIGRTMIN+3`.
impl std::str::FromStr for Signal {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = format!("SIG{}", text.to_uppercase().trim_start_matches("SIG"));
        let is_named = |&Signal(number): &Signal| match number {
            _ if text.parse() == Ok(number) => true,
            34 if name == "SIGRTMIN" => true,
            64 if name == "SIGRTMAX" => true,
            34.. => {
                name == format!("SIGRTMIN+{}", number - 34) || name == format!("SIGRTMAX-{}", 64 - number)
            }
            _ => name == format!("{:?}", Signal(number)),
        };
        (1..=64)
            .map(Signal)
            .find(is_named)
            .ok_or("give a signal's name, such as HUP or TERM, or a number from 1 to 64")
    }
}

crate::user_struct! {
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    pub struct SigSet {
        pub bits: u64,
    }

    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    pub struct SigAction {
        pub handler: u64,
        pub flags: u64,
        pub restorer: u64,
        pub mask: SigSet,
    }

    /// `stack_t`.
    #[derive(Serialize, Deserialize)]
    pub struct SigStack {
        pub base: GuestAddr,
        pub flags: u32,
        pub padding: u32,
        pub size: u64,
    }

    /// The first 48 bytes of `siginfo_t`, which are all that Linux keeps. The rest is zero.
    #[derive(Serialize, Deserialize)]
    pub struct SigInfo {
        pub number: i32,
        pub errno: i32,
        pub code: i32,
        pub padding: i32,
        /// The union. The first word is a pid and uid, a timer and its overrun, or an address; the
        /// second is a value or a child's status; the last two are a child's times.
        pub fields: [u64; 4],
    }
}

crate::on_i386! {
    SigStack { word(base), same(flags), word(size) };
}

impl UserData for SigSet {
    fn convert(&mut self, with: &mut Converter) {
        if with.has(Dialect::OLDEST) { with.word(self) } else { with.same(self) }
    }
}

impl UserData for SigAction {
    fn convert(&mut self, with: &mut Converter) {
        let Self { handler, flags, restorer, mask } = self;
        if with.has(Dialect::OLDEST) {
            [handler, &mut mask.bits, flags, restorer].into_iter().for_each(|field| with.word(field));
        } else {
            [handler, flags, restorer].into_iter().for_each(|field| with.word(field));
            with.same(mask);
        }
    }
}

impl UserData for SigInfo {
    fn convert(&mut self, with: &mut Converter) {
        [&mut self.number, &mut self.errno, &mut self.code].into_iter().for_each(|field| with.same(field));
        let layout = self.layout();
        let [first, rest @ ..] = &mut self.fields;
        match layout {
            Layout::Fault | Layout::MemoryError | Layout::Poll | Layout::Call => {
                // An address or a band, and then what has no pointer.
                let [second, rest @ ..] = rest;
                with.word(first);
                with.same(second);
                with.word(rest);
            }
            Layout::Sender | Layout::Value | Layout::Timer | Layout::Child => {
                with.same(first);
                with.word(rest);
            }
        }
    }
}

/// Which member of `siginfo_t`'s union is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// A pid and a uid.
    Sender,
    /// Those, and a value.
    Value,
    Timer,
    Child,
    /// A band and a descriptor.
    Poll,
    Fault,
    /// An address, and how many of its bits say nothing.
    MemoryError,
    /// A system call's address, number and architecture.
    Call,
}

impl SigSet {
    pub const EMPTY: SigSet = SigSet { bits: 0 };

    pub const fn of(signals: &[Signal]) -> SigSet {
        match signals {
            [] => SigSet::EMPTY,
            [first, rest @ ..] => SigSet { bits: 1 << (first.0 - 1) | SigSet::of(rest).bits },
        }
    }

    pub fn contains(self, signal: Signal) -> bool {
        self.bits >> (signal.0 - 1) & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.bits == 0
    }

    pub fn lowest(self) -> Option<Signal> {
        Signal::new(self.bits.trailing_zeros() as i32 + 1).ok()
    }

    /// Without the two signals that can't be blocked.
    pub fn blockable(self) -> SigSet {
        self & !SigSet::of(&[Signal::SIGKILL, Signal::SIGSTOP])
    }
}

impl From<Signal> for SigSet {
    fn from(signal: Signal) -> SigSet {
        SigSet { bits: 1 << (signal.0 - 1) }
    }
}

impl BitOr for SigSet {
    type Output = SigSet;

    fn bitor(self, other: SigSet) -> SigSet {
        SigSet { bits: self.bits | other.bits }
    }
}

impl BitAnd for SigSet {
    type Output = SigSet;

    fn bitand(self, other: SigSet) -> SigSet {
        SigSet { bits: self.bits & other.bits }
    }
}

impl Not for SigSet {
    type Output = SigSet;

    fn not(self) -> SigSet {
        SigSet { bits: !self.bits }
    }
}

impl SigInfo {
    pub fn new(signal: Signal, code: i32, first: u64, second: u64) -> SigInfo {
        SigInfo { number: signal.number(), code, fields: [first, second, 0, 0], ..SigInfo::default() }
    }

    pub fn from_kernel(signal: Signal) -> SigInfo {
        SigInfo::new(signal, SI_KERNEL as i32, 0, 0)
    }

    pub fn from_process(signal: Signal, code: i32, pid: i32, uid: u32, value: u64) -> SigInfo {
        SigInfo::new(signal, code, u64::from(pid as u32) | u64::from(uid) << 32, value)
    }

    pub fn layout(&self) -> Layout {
        match (self.code, self.code as u32) {
            (SI_TIMER, _) => Layout::Timer,
            (SI_SIGIO, _) => Layout::Poll,
            (..0, _) => Layout::Value,
            (_, SI_USER) => Layout::Sender,
            (_, BUS_MCEERR_AR | BUS_MCEERR_AO) if self.signal() == Signal::SIGBUS => Layout::MemoryError,
            (_, code) => match self.signal().own_codes() {
                Some((count, layout)) if code <= count => layout,
                _ if code <= NSIGPOLL => Layout::Poll,
                _ => Layout::Sender,
            },
        }
    }

    /// A number out of range can only come from damaged state, and reads as `SIGKILL`.
    pub fn signal(&self) -> Signal {
        Signal::new(self.number).unwrap_or(Signal::SIGKILL)
    }
}
