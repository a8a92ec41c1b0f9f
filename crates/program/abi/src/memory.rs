//! Addresses in a program's memory.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{Converter, Dialect, UserData};

pub const PAGE_SIZE: u64 = 4096;
/// The lowest address that a program may map.
pub const USER_BOTTOM: GuestAddr = GuestAddr(0x1_0000);
/// Where a program's addresses end. What lies above belongs to the platform.
pub const USER_TOP: GuestAddr = GuestAddr(0x7f00_0000_0000);

/// Arithmetic wraps, since programs choose the operands; a wrong address then fails when it is used.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[repr(transparent)]
pub struct GuestAddr(pub u64);

impl GuestAddr {
    pub fn is_null(self) -> bool {
        self.0 == 0
    }

    pub fn is_page_aligned(self) -> bool {
        self.0.is_multiple_of(PAGE_SIZE)
    }

    pub fn page_floor(self) -> GuestAddr {
        GuestAddr(self.0 & !(PAGE_SIZE - 1))
    }

    pub fn page_ceil(self) -> GuestAddr {
        (self + (PAGE_SIZE - 1)).page_floor()
    }

    pub fn cast<T>(self) -> UserPtr<T> {
        UserPtr { addr: self, target: PhantomData }
    }
}

impl Add<u64> for GuestAddr {
    type Output = GuestAddr;

    fn add(self, bytes: u64) -> GuestAddr {
        GuestAddr(self.0.wrapping_add(bytes))
    }
}

impl Sub<u64> for GuestAddr {
    type Output = GuestAddr;

    fn sub(self, bytes: u64) -> GuestAddr {
        GuestAddr(self.0.wrapping_sub(bytes))
    }
}

impl Sub for GuestAddr {
    type Output = u64;

    fn sub(self, lower: GuestAddr) -> u64 {
        self.0.wrapping_sub(lower.0)
    }
}

impl fmt::Debug for GuestAddr {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:#x}", self.0)
    }
}

/// Where a program says that a `T` is.
pub struct UserPtr<T> {
    pub addr: GuestAddr,
    target: PhantomData<T>,
}

impl<T> UserPtr<T> {
    pub fn is_null(self) -> bool {
        self.addr.is_null()
    }

    /// The element at `index` of an array that starts here.
    pub fn at(self, index: usize, dialect: Dialect) -> Self
    where
        T: UserData,
    {
        (self.addr + (index as u64).wrapping_mul(dialect.size_of::<T>() as u64)).cast()
    }
}

impl<T> Clone for UserPtr<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for UserPtr<T> {}

crate::user_struct! {
    pub struct IoVec {
        pub base: GuestAddr,
        pub len: u64,
    }
}

impl UserData for GuestAddr {
    fn convert(&mut self, with: &mut Converter) {
        with.word(self);
    }
}

crate::on_i386! {
    IoVec { word(base), long(len) };
}

bitflags::bitflags! {
    /// The `PROT_*` bits.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
    pub struct Protection: u8 {
        const READ = 1;
        const WRITE = 2;
        const EXECUTE = 4;
    }
}

impl Protection {
    /// The rights of which an access needs one, by the error code of its page fault.
    pub fn needed_after(error_code: u64) -> Self {
        match (error_code & 2 != 0, error_code & 16 != 0) {
            (true, _) => Self::WRITE,
            (_, true) => Self::EXECUTE,
            _ => Self::all(),
        }
    }
}
