//! From a call's number and raw arguments to its handler and typed ones.

use std::sync::LazyLock;

use abi::{Errno, GuestAddr, Registers, UserPtr};
use syscalls::x86_64::Sysno;

use super::trace::{self, Form};
use crate::call::{Call, Outcome, fail};
use crate::file::{Fd, OpenFlags};
use crate::system_v::IpcId;
use crate::task::{Pid, Tid, call_name};

pub(crate) struct Entry {
    pub number: Sysno,
    pub run: fn(&mut Call, [u64; 6]) -> Outcome,
    /// How to show each argument.
    pub forms: fn() -> &'static [Form],
    /// What it lacks. Empty if it is complete.
    pub gaps: &'static str,
}

/// Lists a family's calls. Each is a function of the same name, or `name = function`, and may be
/// followed by `: "what it lacks"`.
macro_rules! calls {
    ($($name:ident $(= $handler:path)? $(: $gaps:literal)?),* $(,)?) => {
        pub(super) const CALLS: &[$crate::calls::Entry] = &[$($crate::calls::entry!($name $(= $handler)? $(: $gaps)?)),*];
    };
}

macro_rules! entry {
    ($name:ident $(= $handler:path)? $(: $gaps:literal)?) => {
        const {
            $crate::calls::Entry {
                number: syscalls::x86_64::Sysno::$name,
                run: |cx, arguments| {
                    $crate::calls::Handler::run($crate::calls::entry!(@handler $name $($handler)?), cx, arguments)
                },
                forms: || $crate::calls::Handler::forms($crate::calls::entry!(@handler $name $($handler)?)),
                gaps: concat!($($gaps)?),
            }
        }
    };
    (@handler $name:ident) => { $name };
    (@handler $name:ident $handler:path) => { $handler };
}
pub(crate) use {calls, entry};

static BY_NUMBER: LazyLock<Vec<Option<&Entry>>> = LazyLock::new(|| {
    let mut table = vec![None; Sysno::last().id() as usize + 1];
    for entry in super::FAMILIES.iter().copied().flatten() {
        assert!(
            table[entry.number.id() as usize].replace(entry).is_none(),
            "{} is listed twice",
            entry.number
        );
    }
    table
});

pub(super) fn entry_of(number: u32) -> Option<&'static Entry> {
    *BY_NUMBER.get(number as usize)?
}

/// Makes the call that the thread's registers describe.
pub(crate) fn dispatch(cx: &mut Call) -> Outcome {
    let registers = &cx.kernel.tasks.registers[cx.tid];
    let (number, arguments) = (registers.call_number(), registers.call_arguments());
    cx.dialect = registers.dialect();
    let handler = match registers.is_i386() {
        true => super::i386::handler(registers),
        false => entry_of(number).map(|entry| (entry, None)),
    };
    let Some((entry, other_name)) = handler else { return fail(cx.refuse_call(call_name(number))) };
    if tracing::enabled!(target: "calls", tracing::Level::TRACE) {
        return trace::run(cx, other_name.map_or(entry.number.name(), |call| call.name()), entry, arguments);
    }
    (entry.run)(cx, arguments)
}

impl Call<'_> {
    /// Gives the error for a call that is not supported.
    pub fn refuse_call(&mut self, name: String) -> Errno {
        tracing::trace!(target: "calls", "[pid {:5}] {name}(...) = -1 ENOSYS (not supported)", self.tid.0);
        self.kernel.tasks.note_unsupported(name);
        Errno::ENOSYS
    }
}

/// Those arguments of the call in some registers that its handler takes as descriptors.
pub(crate) fn descriptor_arguments(registers: &Registers) -> impl Iterator<Item = Fd> + use<> {
    let entry = entry_of(registers.call_number());
    let arguments = entry.map_or(&[][..], |entry| (entry.forms)()).iter().zip(registers.call_arguments());
    arguments.filter(|(form, _)| matches!(form, Form::Descriptor)).map(|(_, value)| Fd::from_register(value))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Support {
    Complete,
    /// With what it lacks.
    Partial(&'static str),
    /// It fails with `ENOSYS`.
    Refused,
}

/// Every call of Linux by name, and how far it is supported.
pub fn support() -> impl Iterator<Item = (&'static str, Support)> {
    Sysno::iter().map(|number| match BY_NUMBER[number.id() as usize] {
        None => (number.name(), Support::Refused),
        Some(Entry { gaps: "", .. }) => (number.name(), Support::Complete),
        Some(Entry { gaps, .. }) => (number.name(), Support::Partial(gaps)),
    })
}

/// A type that a register can be read as.
pub(crate) trait Argument {
    const FORM: Form;

    fn from_register(value: u64) -> Self;
}

macro_rules! arguments {
    ($($type:ty = $convert:expr, $form:expr;)*) => {$(
        impl Argument for $type {
            const FORM: Form = $form;

            fn from_register(value: u64) -> Self {
                ($convert)(value)
            }
        }
    )*};
}

arguments! {
    u64 = |value| value, Form::Size;
    i64 = |value| value as i64, Form::Long;
    usize = |value| value as usize, Form::Size;
    u32 = |value| value as u32, Form::Unsigned;
    i32 = |value| value as i32, Form::Int;
    GuestAddr = GuestAddr, Form::Pointer;
    Fd = |value| Fd(value as i32), Form::Descriptor;
    Pid = |value| Pid(value as i32), Form::Int;
    Tid = |value| Tid(value as i32), Form::Int;
    IpcId = |value| IpcId(value as i32), Form::Int;
    OpenFlags = |value| OpenFlags::from_bits_retain(value as u32), trace::OPENING;
}

impl<T> Argument for UserPtr<T> {
    const FORM: Form = Form::Pointer;

    fn from_register(value: u64) -> Self {
        GuestAddr(value).cast()
    }
}

/// A function of a [`Call`] and up to six [`Argument`]s.
pub(crate) trait Handler<Arguments> {
    fn run(self, cx: &mut Call, arguments: [u64; 6]) -> Outcome;
    fn forms(self) -> &'static [Form];
}

macro_rules! handlers {
    ($(($($type:ident $index:literal),*))*) => {$(
        impl<Function, $($type: Argument),*> Handler<($($type,)*)> for Function
        where
            Function: Fn(&mut Call, $($type),*) -> Outcome,
        {
            fn run(self, cx: &mut Call, _arguments: [u64; 6]) -> Outcome {
                self(cx, $($type::from_register(_arguments[$index])),*)
            }

            fn forms(self) -> &'static [Form] {
                const { &[$($type::FORM),*] }
            }
        }
    )*};
}

handlers! {
    () (A 0) (A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4)
    (A 0, B 1, C 2, D 3, E 4, F 5)
}
