//! Why a thread stopped, and what it takes to let it go on.

use std::sync::atomic::Ordering::Relaxed;

use abi::i386::DESCRIPTOR_PAGE;
use abi::{GuestAddr, Protection, Registers, Signal};
use kernel::{Host as _, Next, SpaceId, Tid, Trap};
use platform::{Fault, LABELS, Stop};

use crate::carrier::Carrier;
use crate::entry::{PLAIN_FLAGS, is_in_kernel};
use crate::link;
use crate::protocol::Message;
use crate::world::World;

const SEGV_MAPERR: i32 = 1;
/// `si_code` for an access that the program's own protection keys forbid.
const SEGV_PKUERR: i32 = 4;
/// The flags that a program can change.
const PROGRAMS_FLAGS: u64 = 0x24_0dd5;
pub(crate) const CPUID: [u8; 2] = [0x0f, 0xa2];
const BUS_ADRERR: i32 = 2;
const VSYSCALL_PAGE: u64 = 0xffff_ffff_ff60_0000;

/// Why a page was not mapped.
enum Refusal {
    Forbidden,
    NoMemory,
    NoDisk,
}

impl World {
    /// Deals with what has stopped the carrier's thread. Its turn may be over afterwards.
    pub fn serve_stop(&mut self, tid: Tid, carrier: &Carrier) {
        if carrier.stop() != Stop::Call {
            self.host.leave_trampoline(carrier);
        }
        let (stop, mut registers) = (carrier.stop(), carrier.registers.get());
        let trap = match stop {
            Stop::Call => Trap::Call,
            Stop::Call32 => Trap::Call32,
            Stop::Vsyscall(address) => {
                registers.rsp = registers.rsp.wrapping_sub(8);
                registers.rip = in_vdso(address).unwrap_or(address);
                Trap::Interrupted
            }
            Stop::Fault(fault) => self.serve_fault(self.kernel.space_of(tid), &fault, &mut registers),
            Stop::Kicked | Stop::Tick => {
                // It has opened a page for the host to write the time in, which a cut may close again.
                if (LABELS.clock_retry..LABELS.clock_read).contains(&registers.rip) {
                    registers.rip = LABELS.clock_retry;
                }
                Trap::Interrupted
            }
        };
        if stop != Stop::Call {
            self.charge(tid);
        }
        let is_return = registers.returns_from_handler();
        let is_step = stop == Stop::Call && self.host.scheduler.note_call(tid, is_return);
        if carrier.was_trapped.take() {
            self.count_trap(self.kernel.space_of(tid), &registers);
        } else if sabotage::IS_POSSIBLE && self.host.patches_lose_register && stop == Stop::Call {
            registers.r9 = 0;
        }
        match self.on_behalf_of_own_space(|kernel, host| kernel.trap(host, tid, &registers, trap)) {
            Next::Resume if !is_step => {}
            next => self.end_turn(next),
        }
        if is_step {
            let shown = &link::status().from_kernel;
            shown.has_stepped_at_return.fetch_or(is_return.into(), Relaxed);
            shown.has_stepped.store(1, Relaxed);
        }
    }

    /// Puts the thread in the carrier. Says whether it can run: if not, it has been given a fault.
    pub fn prepare_to_run(&mut self, tid: Tid, carrier: &Carrier) -> bool {
        // Next time, the kernel's own copy will not fault there.
        if let Some((address, is_write)) = self.host.take_missed() {
            let needed = if is_write { Protection::WRITE } else { Protection::all() };
            _ = self.page_in(self.kernel.space_of(tid), address, needed);
        }
        let mut registers = *self.kernel.registers(tid);
        let is_canonical = |address: u64| matches!(address as i64 >> 47, 0 | -1);
        if ![registers.rip, registers.fs_base, registers.gs_base].into_iter().all(is_canonical)
            || is_in_kernel(registers.rip)
        {
            [&mut registers.fs_base, &mut registers.gs_base]
                .into_iter()
                .filter(|base| !is_canonical(**base))
                .for_each(|base| *base = 0);
            self.trap_before_running(tid, &registers, trap_for(&Fault::GENERAL_PROTECTION));
            return false;
        }
        registers.rflags = registers.rflags & PROGRAMS_FLAGS | PLAIN_FLAGS;
        if registers.is_i386() {
            let space = self.kernel.space_of(tid);
            if !self.host.install_segments(space, carrier, self.kernel.segments_of(tid)) {
                self.host.take_missed();
                let trap = self.serve_fault(space, &Fault::of_write_at(DESCRIPTOR_PAGE.0), &mut registers);
                self.trap_before_running(tid, &registers, trap);
                return false;
            }
            crate::i386::prepare(carrier, &mut registers, |entry| self.kernel.local_segment(space, entry));
        } else {
            let uses_patches = registers.gs_base == 0 && self.host.has_patches();
            carrier.gs_base_on_host.set(if uses_patches { carrier.gs_base() } else { registers.gs_base });
            carrier.note_thread(registers.fs_base);
        }
        carrier.page_ins_before.set(self.host.page_ins);
        carrier.registers.set(registers);
        carrier.floats.set(self.host.floats_to_run(tid));
        true
    }

    fn trap_before_running(&mut self, tid: Tid, registers: &Registers, trap: Trap) {
        if self.kernel.trap(&mut self.host, tid, registers, trap) == Next::Leave {
            self.end_turn(Next::Leave);
        }
    }

    /// Deals with the faults that are our own doing. Gives the others for the kernel.
    fn serve_fault(&mut self, space: SpaceId, fault: &Fault, registers: &mut Registers) -> Trap {
        let needed = Protection::needed_after(fault.error_code);
        if fault.is_memory_error() {
            link::tell(&Message::MemoryError(fault.address));
            link::flush();
        } else if let Some(function) = in_vdso(registers.rip) {
            registers.rip = function;
            return Trap::Interrupted;
        } else if fault.is_general_protection()
            && (self.emulate(space, registers) || self.may_be_unread_by_host(space, registers.rip))
        {
            return Trap::Interrupted;
        } else if fault.is_page_fault()
            && (fault.signal, fault.code) != (Signal::SIGSEGV.number(), SEGV_PKUERR)
        {
            match self.page_in(space, GuestAddr(fault.address), needed) {
                Ok(()) if !fault.is_write() => return Trap::Interrupted,
                Ok(()) => {
                    let next = self.next_page_of_host_store(space, registers, GuestAddr(fault.address));
                    return next.map_or(Trap::Interrupted, |page| {
                        self.serve_fault(space, &Fault { address: page.0, ..*fault }, registers)
                    });
                }
                Err(Refusal::NoMemory) => return Trap::OutOfMemory,
                Err(Refusal::NoDisk) => {
                    let (address, trap_number, error) =
                        (GuestAddr(fault.address), fault.exception, fault.error_code);
                    return Trap::Fault {
                        signal: Signal::SIGBUS,
                        code: BUS_ADRERR,
                        address,
                        trap_number,
                        error,
                    };
                }
                Err(Refusal::Forbidden) => {}
            }
        }
        trap_for(fault)
    }

    fn page_in(&mut self, space: SpaceId, address: GuestAddr, needed: Protection) -> Result<(), Refusal> {
        let mapping = self.kernel.mapping_at(space, address).filter(|it| it.protection.intersects(needed));
        let is_write = needed == Protection::WRITE;
        if mapping.is_none() && is_write {
            return match self.kernel.copy_for_store(&mut self.host, space, address) {
                Ok(()) => self.page_in(space, address, needed),
                Err(abi::Errno::ENOMEM) => Err(Refusal::NoMemory),
                Err(_) => Err(Refusal::Forbidden),
            };
        }
        let mapping = mapping.ok_or(Refusal::Forbidden)?;
        let mapping =
            self.kernel.allocated_part(self.host.machine.disk_limit, (space, address), mapping, is_write);
        let mapping = mapping.ok_or(Refusal::NoDisk)?;
        self.publish_sizes();
        let asked = self.host.clock.now();
        let has_room = self.host.page_in(space, address, is_write, mapping);
        self.host.clock.forget();
        self.host.scheduler.excuse(self.host.clock.now() - asked);
        has_room.then_some(()).ok_or(Refusal::NoMemory)
    }

    /// Bytes that can't be read are zero.
    pub fn code_at<const LENGTH: usize>(&mut self, space: SpaceId, rip: u64) -> [u8; LENGTH] {
        let mut code = [0; LENGTH];
        for (index, byte) in code.chunks_mut(1).enumerate() {
            // Another thread may have had the page's window closed since the fault.
            _ = self.kernel.read_memory(&mut self.host, space, GuestAddr(rip) + index as u64, byte);
        }
        code
    }

    /// Carries out the instruction at `rip`, if it is one that would show the host's processor or clock.
    fn emulate(&mut self, space: SpaceId, registers: &mut Registers) -> bool {
        let code: [u8; 3] = self.code_at(space, registers.rip);
        // The time-stamp counter counts the nanoseconds of the service's clock.
        let counter = self.host.now().0;
        let counter = (counter & 0xffff_ffff, counter >> 32);
        match code {
            _ if code.starts_with(&CPUID) => answer_cpuid(registers),
            [0x0f, 0x31, _] => {
                (registers.rax, registers.rdx) = counter;
                registers.rip += 2;
            }
            [0x0f, 0x01, 0xf9] => {
                ((registers.rax, registers.rdx), registers.rcx) = (counter, 0);
                registers.rip += 3;
            }
            _ => return false,
        }
        true
    }
}

pub(crate) fn answer_cpuid(registers: &mut Registers) {
    let answer: [u32; 4] = link::ask(&Message::Cpuid(registers.rax as u32, registers.rcx as u32));
    [registers.rax, registers.rbx, registers.rcx, registers.rdx] = answer.map(u64::from);
    registers.rip += CPUID.len() as u64;
}

fn trap_for(fault: &Fault) -> Trap {
    // A page that the program may not touch is refused to us in two ways, and to it in only one.
    let signal = Signal::new(fault.signal).ok().filter(|_| !fault.is_page_fault()).unwrap_or(Signal::SIGSEGV);
    let Fault { mut code, address, exception, error_code, .. } = *fault;
    // To the program there is nothing where the kernel's heap is.
    if fault.is_page_fault() && code == SEGV_PKUERR && address >= abi::USER_TOP.0 {
        code = SEGV_MAPERR;
    }
    Trap::Fault { signal, code, address: GuestAddr(address), trap_number: exception, error: error_code }
}

/// The function of our vDSO that does what an address in the vsyscall page does.
fn in_vdso(address: u64) -> Option<u64> {
    match address.wrapping_sub(VSYSCALL_PAGE) {
        0 => Some(LABELS.gettimeofday),
        0x400 => Some(LABELS.time),
        0x800 => Some(LABELS.getcpu),
        _ => None,
    }
}
