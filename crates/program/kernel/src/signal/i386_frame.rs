//! The two frames with which a 32-bit handler is called: the old one, and that for `SA_SIGINFO`.

use std::mem::offset_of;

use abi::{Dialect, Errno, GuestAddr, Registers, SigAction, SigSet, i386};
use linux_raw_sys::general::{SA_RESTORER, SA_SIGINFO};
use zerocopy::IntoBytes;

use super::frame::{Interruption, WholeInfo};
use super::x87::OldState;
use crate::call::Call;

const UC_FP_XSTATE: u32 = 1;
/// Each frame ends with the code of its return. It is never run, but debuggers know the frame by it.
const OLD_RETURN: [u8; 8] = [0x58, 0xb8, 119, 0, 0, 0, 0xcd, 0x80];
const RETURN: [u8; 8] = [0xb8, 173, 0, 0, 0, 0xcd, 0x80, 0];

abi::user_struct! {
    struct OldFrame {
        return_address: u32,
        signal: u32,
        context: Context,
        /// The floating-point state was here once.
        unused: [[u32; 26]; 6],
        upper_mask: u32,
        code: [u8; 8],
    }

    struct Frame {
        return_address: u32,
        arguments: [u32; 3],
        info: [u32; 32],
        // From here to the mask is `ucontext_t`.
        flags: u32,
        link: u32,
        stack: [u32; 3],
        context: Context,
        mask: [u32; 2],
        code: [u8; 8],
    }

    /// `struct sigcontext`.
    struct Context {
        gs: u32,
        fs: u32,
        es_and_ds: [u32; 2],
        /// In the order of `pusha`, from edi to eax.
        general: [u32; 8],
        trap_number: u32,
        error: u32,
        eip: u32,
        cs: u32,
        eflags: u32,
        esp_again: u32,
        ss: u32,
        float_state: u32,
        lower_mask: u32,
        fault_address: u32,
    }
}

abi::on_i386! { OldFrame; Frame; }

impl Call<'_> {
    /// Gives the registers with which the handler starts.
    pub(super) fn push_i386_frame(
        &mut self,
        it: &Interruption,
        action: SigAction,
    ) -> Result<Registers, Errno> {
        let has = |flag: u32| action.flags & u64::from(flag) != 0;
        let float_state = it.place_of_floats() - size_of::<OldState>() as u64;
        let size = if has(SA_SIGINFO) { size_of::<Frame>() } else { size_of::<OldFrame>() };
        // As after a call instruction.
        let at = it.check_room(GuestAddr((float_state - size as u64).0 & !15) - 4)?;

        let Registers { rdi, rsi, rbp, rsp, rbx, rdx, rcx, rax, rip, rflags, segments, .. } = it.registers;
        let [ds, es, fs, gs, ss] = segments.selectors().map(u32::from);
        let [fault_address, trap_number, error] = it.fault.map(|word| word as u32);
        let mask = [it.mask.bits as u32, (it.mask.bits >> 32) as u32];
        let context = Context {
            gs,
            fs,
            es_and_ds: [es, ds],
            general: [rdi, rsi, rbp, rsp, rbx, rdx, rcx, rax].map(|register| register as u32),
            trap_number,
            error,
            eip: rip as u32,
            cs: i386::CODE_SEGMENT.into(),
            eflags: rflags as u32,
            esp_again: rsp as u32,
            ss,
            float_state: float_state.0 as u32,
            lower_mask: mask[0],
            fault_address,
        };
        self.write_bytes(float_state, &[OldState::of(&it.floats).as_bytes(), &it.floats].concat())?;

        let usual_return = if has(SA_SIGINFO) { i386::SIGNAL_RETURN } else { i386::OLD_SIGNAL_RETURN };
        let return_address = (if has(SA_RESTORER) { action.restorer } else { usual_return }) as u32;
        let mut arguments = [it.info.number as u32, 0, 0];
        if has(SA_SIGINFO) {
            arguments[1] = (at + offset_of!(Frame, info) as u64).0 as u32;
            arguments[2] = (at + offset_of!(Frame, flags) as u64).0 as u32;
            let (flags, code) = (UC_FP_XSTATE, RETURN);
            let mut frame =
                Frame { return_address, arguments, flags, context, mask, code, ..Frame::default() };
            frame.info.as_mut_bytes().copy_from_slice(&Dialect::I386.encode(WholeInfo::from(it.info)));
            frame.stack.as_mut_bytes().copy_from_slice(&Dialect::I386.encode(it.stack));
            self.write(at.cast(), &frame)?;
        } else {
            let (signal, upper_mask, code) = (arguments[0], mask[1], OLD_RETURN);
            let frame = OldFrame { return_address, signal, context, upper_mask, code, ..OldFrame::default() };
            self.write(at.cast(), &frame)?;
        }
        // For handlers that take their arguments in registers.
        let [rax, rdx, rcx] = arguments.map(u64::from);
        let ([_, _, fs, gs, _], flat) = (segments.selectors(), i386::DATA_SEGMENT);
        let segments = i386::Segments::of([flat, flat, fs, gs, flat]);
        Ok(Registers { rsp: at.0, rax, rdx, rcx, segments, ..it.registers })
    }

    pub(super) fn pop_i386_frame(&mut self) -> Result<(), Errno> {
        // The return address has been taken off the stack, and the old frame's signal too.
        let pointer = GuestAddr(self.kernel.registers(self.tid).rsp);
        let (context, [lower, upper], stack) = if self.dialect.contains(Dialect::OLDEST) {
            let OldFrame { context, upper_mask, .. } = self.read((pointer - 8).cast())?;
            (context, [context.lower_mask, upper_mask], None)
        } else {
            let Frame { context, mask, stack, .. } = self.read((pointer - 4).cast())?;
            (context, mask, Dialect::I386.decode(stack.as_bytes()))
        };
        let floats = match GuestAddr(context.float_state.into()) {
            GuestAddr(0) => None,
            at => {
                let mut floats = self.read_floats(at + size_of::<OldState>() as u64)?;
                self.read(at.cast::<OldState>())?.put_in(&mut floats);
                Some(floats)
            }
        };
        let [rdi, rsi, rbp, rsp, rbx, rdx, rcx, rax] = context.general.map(u64::from);
        let (rip, rflags, registers) = (context.eip.into(), context.eflags.into(), self.registers_mut());
        *registers = Registers { rdi, rsi, rbp, rsp, rbx, rdx, rcx, rax, rip, rflags, ..*registers };
        let Context { es_and_ds: [es, ds], fs, gs, ss, .. } = context;
        self.kernel.restore_selectors(self.tid, [ds, es, fs, gs, ss].map(|selector| selector as u16));
        self.go_back_to(floats, SigSet { bits: u64::from(lower) | u64::from(upper) << 32 }, stack);
        Ok(())
    }
}
