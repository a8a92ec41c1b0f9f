//! The calls of i386 that x86-64 lacks, or that give their results in another way.

use abi::i386::SegmentDescriptor;
use abi::{Errno, GuestAddr, SigAction, SigSet, UserPtr};
use linux_raw_sys::general::{PRIO_PROCESS, SA_NODEFER, SA_RESETHAND};
use model::Sysctl;
use syscalls::x86::Sysno as Narrow;

use crate::call::{Call, Outcome, Stop, fail, require};
use crate::calls::{Entry, descriptor, entry, scheduling, segment, signal};
use crate::file::{Body, Fd};
use crate::fs::{long_position, short_position};
use crate::system_v::IpcId;

pub(super) static SHMAT: Entry = entry!(shmat = attach);

/// Each goes by the number of its nearest kin on x86-64.
pub(super) fn entry_of(call: Narrow) -> Option<&'static Entry> {
    Some(match call {
        Narrow::lseek => &entry!(lseek = seek_in_small_file),
        Narrow::_llseek => &entry!(lseek = seek_in_large_file),
        Narrow::nice => &entry!(setpriority = nice),
        Narrow::signal => &entry!(rt_sigaction = handle_once),
        Narrow::sgetmask => &entry!(rt_sigpending = get_mask),
        Narrow::ssetmask => &entry!(rt_sigpending = set_mask),
        Narrow::sigsuspend => &entry!(rt_sigsuspend = suspend),
        Narrow::arch_prctl => &entry!(arch_prctl),
        Narrow::set_thread_area => &entry!(set_thread_area),
        Narrow::get_thread_area => &entry!(get_thread_area),
        Narrow::modify_ldt => &entry!(modify_ldt),
        _ => return None,
    })
}

fn attach(cx: &mut Call, id: IpcId, wanted: GuestAddr, flags: u32, to: UserPtr<GuestAddr>) -> Outcome {
    let address = segment::shmat(cx, id, wanted, flags)?;
    cx.write(to, &GuestAddr(address))?;
    Ok(0)
}

fn seek(cx: &mut Call, fd: Fd, offset: i64, whence: u32) -> Outcome {
    match cx.file(fd)?.body {
        Body::Directory(_) => descriptor::lseek(cx, fd, long_position(offset), whence).map(short_position),
        _ => descriptor::lseek(cx, fd, offset, whence),
    }
}

fn seek_in_small_file(cx: &mut Call, fd: Fd, offset: i64, whence: u32) -> Outcome {
    let position = seek(cx, fd, offset, whence)?;
    require(i32::try_from(position).is_ok(), Errno::EOVERFLOW)?;
    Ok(position)
}

fn seek_in_large_file(cx: &mut Call, fd: Fd, offset: i64, whence: u32, to: UserPtr<u64>) -> Outcome {
    let position = seek(cx, fd, offset, whence)?;
    cx.write(to, &position)?;
    Ok(0)
}

fn nice(cx: &mut Call, step: i32) -> Outcome {
    match scheduling::setpriority(cx, PRIO_PROCESS, 0, cx.thread().nice.saturating_add(step)) {
        Err(Stop::Fail(Errno::EACCES)) => fail(Errno::EPERM),
        outcome => outcome,
    }
}

fn handle_once(cx: &mut Call, number: i32, handler: GuestAddr) -> Outcome {
    let flags = (SA_RESETHAND | SA_NODEFER).into();
    let action = SigAction { handler: handler.0, flags, ..SigAction::default() };
    Ok(signal::replace_action(cx, number, Some(action))?.handler)
}

fn get_mask(cx: &mut Call) -> Outcome {
    Ok(cx.thread().mask.bits)
}

fn set_mask(cx: &mut Call, mask: i32) -> Outcome {
    let before = get_mask(cx);
    cx.set_mask(SigSet { bits: mask as u64 });
    before
}

fn suspend(cx: &mut Call, _: i32, _: i32, bits: u64) -> Outcome {
    cx.replace_mask_for_call(SigSet { bits });
    signal::pause(cx)
}

/// A 32-bit thread's bases come only with its selectors.
fn arch_prctl(_: &mut Call) -> Outcome {
    fail(Errno::EINVAL)
}

fn set_thread_area(cx: &mut Call, at: UserPtr<SegmentDescriptor>) -> Outcome {
    let mut descriptor = cx.read(at)?;
    if descriptor.entry == u32::MAX {
        descriptor.entry = cx.kernel.tasks.segments.free_entries(cx.tid).next().ok_or(Errno::ESRCH)?;
        cx.write(at.addr.cast(), &descriptor.entry)?;
    }
    let descriptor = cx.check_thread_segment(descriptor)?;
    cx.kernel.set_thread_segment(cx.tid, descriptor);
    Ok(0)
}

fn get_thread_area(cx: &mut Call, at: UserPtr<SegmentDescriptor>) -> Outcome {
    let entry = cx.read(at)?.entry;
    cx.write(at, &cx.kernel.tasks.segments.of_thread(cx.tid, entry)?)?;
    Ok(0)
}

fn modify_ldt(cx: &mut Call, action: i32, at: UserPtr<SegmentDescriptor>, size: usize) -> Outcome {
    const WRITES: [i32; 2] = [1, 0x11];
    if cx.kernel.sysctl(Sysctl::LocalSegments) == 0 {
        return fail(cx.refuse_call("modify_ldt without --sysctl kernel.modify_ldt=1".into()));
    }
    if !WRITES.contains(&action) {
        return fail(cx.refuse_call("modify_ldt to read".into()));
    }
    require(size == size_of::<SegmentDescriptor>(), Errno::EINVAL)?;
    let descriptor = cx.read(at)?;
    // A host that lacks the call fails the sandbox. An error would end a program for which it worked before a failover.
    cx.set_local_segment(descriptor)?;
    Ok(0)
}
