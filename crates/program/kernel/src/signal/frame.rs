//! The frame that a handler is called with, and the return from it.

use abi::{Errno, GuestAddr, Registers, SigAction, SigInfo, SigSet, SigStack, Signal};
use linux_raw_sys::general::*;
use zerocopy::IntoBytes;

use super::URGENT;
use crate::call::{Call, require};

/// The space below the stack pointer that a function may use.
const RED_ZONE: u64 = 128;
/// The trap, direction and resume flags, which a handler starts without.
const CLEARED_FLAGS: u64 = 0x100 | 0x400 | 0x1_0000;
/// `UC_FP_XSTATE`, `UC_SIGCONTEXT_SS` and `UC_STRICT_RESTORE_SS`.
const CONTEXT_FLAGS: u64 = 0b111;
/// `cs`, `gs`, `fs` and `ss`.
const SEGMENTS: [u16; 4] = [0x33, 0, 0, 0x2b];

abi::user_struct! {
    struct Frame {
        return_address: u64,
        context: Context,
        info: WholeInfo,
    }

    /// `ucontext_t`, as far as the kernel fills it.
    struct Context {
        flags: u64,
        link: u64,
        stack: SigStack,
        /// The start of [`Registers`].
        registers: [u64; 18],
        segments: [u16; 4],
        error: u64,
        trap_number: u64,
        old_mask: SigSet,
        fault_address: u64,
        float_state: GuestAddr,
        reserved: [u64; 8],
        mask: SigSet,
    }

    pub(crate) struct WholeInfo {
        info: SigInfo,
        zeros: [u64; 10],
    }
}

abi::on_i386! {
    Frame;
    Context;
    WholeInfo { nested(info); 96 more };
}

/// What goes into a frame, however that is laid out.
pub(super) struct Interruption {
    pub registers: Registers,
    pub floats: Vec<u8>,
    pub mask: SigSet,
    pub stack: SigStack,
    pub info: SigInfo,
    /// A fault's address, trap number and error code.
    pub fault: [u64; 3],
    /// The frame goes below this.
    top: GuestAddr,
    is_on_signal_stack: bool,
}

impl Interruption {
    pub fn place_of_floats(&self) -> GuestAddr {
        GuestAddr((self.top - self.floats.len() as u64).0 & !63)
    }

    /// Passes on the frame's address, unless that is off the end of the alternate stack.
    pub fn check_room(&self, frame: GuestAddr) -> Result<GuestAddr, Errno> {
        require(!self.is_on_signal_stack || frame > self.stack.base, Errno::EFAULT).map(|()| frame)
    }
}

impl From<SigInfo> for WholeInfo {
    fn from(info: SigInfo) -> Self {
        WholeInfo { info, zeros: [0; 10] }
    }
}

impl Call<'_> {
    /// Takes a pending signal, and sets the thread up to run its handler.
    pub fn enter_handler(&mut self, signal: Signal, action: SigAction) {
        let Some(info) = self.kernel.take_signal(self.tid, signal.into()) else { return };
        let has = |flag: u32| action.flags & u64::from(flag) != 0;
        if self.push_frame(info, action).is_err() {
            if signal == Signal::SIGSEGV {
                self.kernel.signals.set_action(self.pid, signal, SigAction::default());
            }
            return self.force(SigInfo::from_kernel(Signal::SIGSEGV));
        }
        self.thread_mut().mask_before_call = None;
        self.set_mask(
            self.thread().mask | action.mask | if has(SA_NODEFER) { SigSet::EMPTY } else { signal.into() },
        );
        if has(SA_RESETHAND) {
            self.kernel.signals.set_action(
                self.pid,
                signal,
                SigAction { handler: super::DEFAULT_HANDLER, ..action },
            );
        }
        if self.thread().signal_stack.flags & SS_AUTODISARM != 0 {
            self.thread_mut().signal_stack = SigStack::default();
        }
    }

    fn push_frame(&mut self, mut info: SigInfo, action: SigAction) -> Result<(), Errno> {
        let registers = *self.kernel.registers(self.tid);
        let stack = self.signal_stack();
        let switches =
            action.flags & u64::from(SA_ONSTACK) != 0 && stack.flags & (SS_DISABLE | SS_ONSTACK) == 0;
        let red_zone = if registers.is_i386() { 0 } else { RED_ZONE };
        let mut fault = [0; 3];
        if URGENT.contains(info.signal()) && info.code > 0 {
            [fault[0], _, fault[1], fault[2]] = info.fields;
            info.fields[2..].fill(0);
        }
        let interruption = Interruption {
            registers,
            floats: self.host.float_state(self.tid),
            mask: self.thread().mask_before_call.unwrap_or(self.thread().mask),
            stack,
            info,
            fault,
            top: if switches { stack.base + stack.size } else { GuestAddr(registers.rsp) - red_zone },
            is_on_signal_stack: switches || stack.flags & SS_ONSTACK != 0,
        };
        let push = if registers.is_i386() { Self::push_i386_frame } else { Self::push_x86_64_frame };
        let start = push(self, &interruption, action)?;
        self.host.set_float_state(self.tid, None);
        *self.registers_mut() =
            Registers { rip: action.handler, rflags: start.rflags & !CLEARED_FLAGS, ..start };
        Ok(())
    }

    /// Gives the registers with which the handler starts.
    fn push_x86_64_frame(&mut self, it: &Interruption, action: SigAction) -> Result<Registers, Errno> {
        require(action.flags & u64::from(SA_RESTORER) != 0, Errno::EFAULT)?;
        let float_state = it.place_of_floats();
        // As after a call instruction.
        let at = it.check_room(GuestAddr((float_state - size_of::<Frame>() as u64).0 & !15) - 8)?;
        let mut context = Context {
            flags: CONTEXT_FLAGS,
            stack: it.stack,
            segments: SEGMENTS,
            old_mask: it.mask,
            float_state,
            mask: it.mask,
            ..Context::default()
        };
        let saved = context.registers.as_mut_bytes();
        saved.copy_from_slice(&it.registers.as_bytes()[..saved.len()]);
        [context.fault_address, context.trap_number, context.error] = it.fault;
        self.write_bytes(float_state, &it.floats)?;
        self.write(at.cast(), &Frame { return_address: action.restorer, context, info: it.info.into() })?;
        Ok(Registers {
            rsp: at.0,
            rdi: it.info.number as u64,
            rsi: at.0 + std::mem::offset_of!(Frame, info) as u64,
            rdx: at.0 + std::mem::offset_of!(Frame, context) as u64,
            rax: 0,
            ..it.registers
        })
    }

    /// Goes back to what a handler interrupted, and returns its `rax`.
    pub fn leave_handler(&mut self) -> u64 {
        let pop = if self.dialect.is_i386() { Self::pop_i386_frame } else { Self::pop_x86_64_frame };
        if pop(self).is_err() {
            self.force(SigInfo::from_kernel(Signal::SIGSEGV));
        }
        self.kernel.registers(self.tid).rax
    }

    fn pop_x86_64_frame(&mut self) -> Result<(), Errno> {
        let context: Context = self.read(GuestAddr(self.kernel.registers(self.tid).rsp).cast())?;
        let floats = match context.float_state {
            GuestAddr(0) => None,
            at => Some(self.read_floats(at)?),
        };
        let saved = context.registers.as_bytes();
        self.registers_mut().as_mut_bytes()[..saved.len()].copy_from_slice(saved);
        self.go_back_to(floats, context.mask, Some(context.stack));
        Ok(())
    }

    pub(super) fn read_floats(&mut self, from: GuestAddr) -> Result<Vec<u8>, Errno> {
        self.read_array(from.cast(), self.host.machine().float_state_size)
    }

    /// Puts back what a frame holds besides the registers, which come first.
    pub(super) fn go_back_to(&mut self, floats: Option<Vec<u8>>, mask: SigSet, stack: Option<SigStack>) {
        self.host.set_float_state(self.tid, floats.as_deref());
        self.set_mask(mask);
        // Linux, too, ignores a stack that it can't set here.
        let _ = stack.map(|stack| self.set_signal_stack(stack));
    }

    /// The thread's alternate stack, with flags that say whether it is disabled or in use.
    pub fn signal_stack(&self) -> SigStack {
        let stack = self.thread().signal_stack;
        let depth = GuestAddr(self.kernel.registers(self.tid).rsp) - stack.base;
        let state = match stack.size {
            0 => SS_DISABLE,
            size if (1..=size).contains(&depth) && stack.flags & SS_AUTODISARM == 0 => SS_ONSTACK,
            _ => 0,
        };
        SigStack { flags: stack.flags | state, ..stack }
    }

    pub fn set_signal_stack(&mut self, stack: SigStack) -> Result<(), Errno> {
        require(self.signal_stack().flags & SS_ONSTACK == 0, Errno::EPERM)?;
        self.thread_mut().signal_stack = match stack.flags & !SS_AUTODISARM {
            SS_DISABLE => SigStack::default(),
            0 | SS_ONSTACK if stack.size < MINSIGSTKSZ.into() => return Err(Errno::ENOMEM),
            0 | SS_ONSTACK => SigStack { flags: stack.flags & SS_AUTODISARM, padding: 0, ..stack },
            _ => return Err(Errno::EINVAL),
        };
        Ok(())
    }
}
