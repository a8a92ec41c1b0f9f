//! A thread's integer registers.

use serde::{Deserialize, Serialize};

use crate::Dialect;
use crate::i386::Segments;

crate::user_struct! {
    /// The fields up to `rflags` are in the order of Linux's `sigcontext`.
    ///
    /// A 32-bit thread has no r8 to r15. While it is in a call, they hold that call as x86-64 would make it.
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    pub struct Registers {
        pub r8: u64,
        pub r9: u64,
        pub r10: u64,
        pub r11: u64,
        pub r12: u64,
        pub r13: u64,
        pub r14: u64,
        pub r15: u64,
        pub rdi: u64,
        pub rsi: u64,
        pub rbp: u64,
        pub rbx: u64,
        pub rdx: u64,
        pub rax: u64,
        pub rcx: u64,
        pub rsp: u64,
        pub rip: u64,
        pub rflags: u64,
        pub fs_base: u64,
        pub gs_base: u64,
        pub segments: Segments,
    }
}

impl Registers {
    #[inline]
    pub fn is_i386(&self) -> bool {
        self.segments.is_in_use()
    }

    /// The number that x86-64 has for the call which the thread is in.
    #[inline]
    pub fn call_number(&self) -> u32 {
        (if self.is_i386() { self.r14 } else { self.rax }) as u32
    }

    #[inline]
    pub fn call_arguments(&self) -> [u64; 6] {
        if self.is_i386() {
            [self.r8, self.r9, self.r10, self.r11, self.r12, self.r13]
        } else {
            [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9]
        }
    }

    /// That of the call which the thread is in. Outside a call, it tells only the thread's size.
    #[inline]
    pub fn dialect(&self) -> Dialect {
        if self.is_i386() {
            Dialect::from_bits_retain(self.r15 as u8) | Dialect::I386
        } else {
            Dialect::empty()
        }
    }

    /// Notes what a 32-bit thread's call comes to.
    pub fn set_translated_call(&mut self, number: u32, arguments: [u64; 6], dialect: Dialect) {
        [self.r8, self.r9, self.r10, self.r11, self.r12, self.r13] = arguments;
        (self.r14, self.r15) = (number.into(), dialect.bits().into());
    }

    /// Ends the call.
    #[inline]
    pub fn set_result(&mut self, result: u64) {
        self.rax = result;
        if self.is_i386() {
            self.keep_32_bits();
        }
    }

    /// Clears all that a 32-bit thread can't see.
    #[inline]
    pub fn keep_32_bits(&mut self) {
        let Self { rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, fs_base, gs_base, .. } = self;
        for register in [rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, fs_base, gs_base] {
            *register &= u64::from(u32::MAX);
        }
        self.set_translated_call(0, [0; 6], Dialect::empty());
    }

    /// Whether the call that the thread is about to make is the return from a signal's handler.
    #[inline]
    pub fn returns_from_handler(&self) -> bool {
        if self.is_i386() { matches!(self.rax, 119 | 173) } else { self.rax == 15 }
    }
}
