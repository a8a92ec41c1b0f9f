//! Readings of clocks that Linux's vDSO answers by itself, and ours by a call. A filter must not see them.
//!
//! Our vDSOs can't take these over: saved programs hold addresses in them, and may move to an earlier release.

use abi::{GuestAddr, PAGE_SIZE, Registers, i386};
use linux_raw_sys::general::{
    CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME,
    CLOCK_REALTIME_COARSE, CLOCK_TAI,
};
use syscalls::{x86, x86_64};

use crate::call::Call;

const CLOCKS_OF_THE_VDSO: [u32; 7] = [
    CLOCK_REALTIME,
    CLOCK_REALTIME_COARSE,
    CLOCK_MONOTONIC,
    CLOCK_MONOTONIC_COARSE,
    CLOCK_MONOTONIC_RAW,
    CLOCK_BOOTTIME,
    CLOCK_TAI,
];

impl Call<'_> {
    pub(super) fn is_no_call_on_linux(&mut self, registers: &Registers, is_of_i386: bool) -> bool {
        let number = registers.rax as i32;
        let (clock, asks_resolution, asks_time) = match is_of_i386 {
            true => (
                registers.rbx,
                [x86::Sysno::clock_getres.id(), x86::Sysno::clock_getres_time64.id()].contains(&number),
                [x86::Sysno::clock_gettime.id(), x86::Sysno::clock_gettime64.id()].contains(&number),
            ),
            false => (
                registers.rdi,
                number == x86_64::Sysno::clock_getres.id(),
                number == x86_64::Sysno::clock_gettime.id(),
            ),
        };
        // Ours have no `clock_getres`, so a C library's call of that looks like any other.
        CLOCKS_OF_THE_VDSO.contains(&(clock as u32))
            && (asks_resolution || asks_time && self.comes_from_vdso(registers))
    }

    fn comes_from_vdso(&mut self, registers: &Registers) -> bool {
        let is_in = |page: GuestAddr, address: u64| (page.0..page.0 + PAGE_SIZE).contains(&address);
        if !registers.is_i386() {
            return is_in(self.host.machine().vdso, registers.rip);
        }
        // Most calls go through `__kernel_vsyscall`, so it is that function's caller that counts.
        let (mut caller, stack) = ([0; 4], GuestAddr(registers.rsp & u64::from(u32::MAX)));
        is_in(i386::TOP, registers.rip)
            && self.guest().read(stack, &mut caller).is_ok()
            && is_in(i386::TOP, u32::from_le_bytes(caller).into())
    }
}
