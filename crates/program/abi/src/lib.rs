//! The types and numbers of Linux on x86-64, and how those of i386 differ.
//!
//! Plain constants come from `linux_raw_sys`. This crate adds the types that carry rules, and the
//! structures that cross into a program's memory.

#![forbid(unsafe_code)]

mod dialect;
mod errno;
pub mod i386;
mod memory;
mod registers;
mod signal;
mod time;

pub use dialect::{Converter, Dialect, FileOffset, OwnerId, UserData};
pub use errno::Errno;
pub use memory::{GuestAddr, IoVec, PAGE_SIZE, Protection, USER_BOTTOM, USER_TOP, UserPtr};
pub use registers::Registers;
pub use signal::{Layout, SigAction, SigInfo, SigSet, SigStack, Signal};
pub use time::{TimeSpec, TimeVal};

/// Declares `repr(C)` structures that can be copied to and from a program's memory.
#[macro_export]
macro_rules! user_struct {
    ($($(#[$meta:meta])* $vis:vis struct $name:ident { $($body:tt)* })*) => {$(
        $(#[$meta])*
        #[repr(C)]
        #[derive(Clone, Copy, Debug, Default)]
        #[derive(zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable, zerocopy::KnownLayout)]
        $vis struct $name { $($body)* }
    )*};
}
