//! Futexes.

use abi::{Errno, GuestAddr, Registers, TimeSpec, UserPtr};
use linux_raw_sys::general::*;
use smallvec::smallvec;
use state::Moment;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::clock::Clock;
use crate::task::{ANY_WAITER, OWNER_DIED, OWNER_MASK, WAITERS};
use crate::wait::{Channel, OnSignal, WAS_STOPPED, Wait};
use crate::{Kernel, Tid};

calls![futex: "locks inherit no priority; no requeueing onto them", set_robust_list, get_robust_list];

const WORDS_OF_ROBUST_LIST: usize = 3;

/// The fourth argument is a timeout for some operations, and a count for others.
fn futex(
    cx: &mut Call,
    word: GuestAddr,
    operation: u32,
    value: u32,
    fourth: u64,
    other: GuestAddr,
    last: u32,
) -> Outcome {
    let clock = if operation & FUTEX_CLOCK_REALTIME != 0 { Clock::Wall } else { Clock::Monotonic };
    let timeout = GuestAddr(fourth).cast();
    match operation & !(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME) {
        FUTEX_WAIT => deadline(cx, timeout, None).and_then(|until| wait(cx, word, value, ANY_WAITER, until)),
        FUTEX_WAIT_BITSET => {
            deadline(cx, timeout, Some(clock)).and_then(|until| wait(cx, word, value, last, until))
        }
        FUTEX_WAKE => wake(cx, word, value, ANY_WAITER),
        FUTEX_WAKE_BITSET => wake(cx, word, value, last),
        FUTEX_CMP_REQUEUE if cx.read(word.cast::<u32>())? != last => fail(Errno::EAGAIN),
        FUTEX_REQUEUE | FUTEX_CMP_REQUEUE => requeue(cx, word, value as i32, other, fourth as i32),
        FUTEX_WAKE_OP => {
            let also = if change_and_compare(cx, other, last)? { Some(other) } else { None };
            Ok(wake(cx, word, value, ANY_WAITER)?
                + also.map_or(Ok(0), |word| wake(cx, word, fourth as u32, ANY_WAITER))?)
        }
        FUTEX_LOCK_PI => deadline(cx, timeout, Some(Clock::Wall)).and_then(|until| lock(cx, word, until)),
        FUTEX_LOCK_PI2 => deadline(cx, timeout, Some(clock)).and_then(|until| lock(cx, word, until)),
        FUTEX_TRYLOCK_PI => {
            if try_lock(cx, word)? {
                Ok(0)
            } else {
                fail(Errno::EAGAIN)
            }
        }
        FUTEX_UNLOCK_PI => unlock(cx, word),
        _ => fail(Errno::ENOSYS),
    }
}

fn is_private(registers: &Registers) -> bool {
    registers.call_arguments()[1] as u32 & FUTEX_PRIVATE_FLAG != 0
}

/// As on Linux, a private futex is its space's own wherever the word is kept, and so needs no look at the memory map.
fn channel(cx: &Call, word: GuestAddr) -> Result<Channel, Errno> {
    match is_private(cx.kernel.registers(cx.tid)) && word.0.is_multiple_of(4) {
        true => Ok(Channel::Futex(cx.space.object(), word.0)),
        false => cx.futex_channel(word),
    }
}

impl Kernel {
    /// State version 1 names a private futex in shared memory by that memory, where no waker would now look.
    /// Version 2 also names a shared one in a file of the base by its address.
    pub(crate) fn wake_misnamed_futexes(&mut self) {
        let is_misnamed = |&tid: &Tid| match self.waits.channels_of(tid) {
            Some(&[(name @ Channel::Futex(object, offset), _)]) => {
                let space = self.space_of(tid);
                match is_private(self.registers(tid)) {
                    true => object != space.object(),
                    false => object == space.object() && name != self.shared_futex(space, GuestAddr(offset)),
                }
            }
            _ => false,
        };
        for tid in Vec::from_iter(self.tasks.threads.keys().copied().filter(is_misnamed)) {
            // One that has not been requeued can just look at its word again.
            let own = Channel::Futex(self.space_of(tid).object(), self.registers(tid).call_arguments()[0]);
            self.wake(tid, !matches!(self.waits.channels_of(tid), Some([(it, _)]) if *it == own));
        }
    }
}

/// The timeout is a reading of `clock` if there is one, and else a span.
fn deadline(cx: &mut Call, timeout: UserPtr<TimeSpec>, clock: Option<Clock>) -> Outcome<Option<Moment>> {
    if !cx.progress.resumed
        && let Some(timeout) = cx.read_unless_null(timeout)?
    {
        cx.progress.deadline = Some(clock.map_or_else(|| cx.now(), |_| Moment(0)) + timeout.to_duration()?);
    }
    // What is kept is a reading of that clock, since the wall clock may be stepped meanwhile.
    let clock = clock.unwrap_or(Clock::Monotonic);
    Ok(cx.progress.deadline.map(|reading| cx.moment_at(clock, reading - Moment(0))))
}

fn wait(cx: &mut Call, word: GuestAddr, expected: u32, bits: u32, deadline: Option<Moment>) -> Outcome {
    if cx.progress.woken {
        return Ok(0);
    }
    require(bits != 0, Errno::EINVAL)?;
    let channel = channel(cx, word)?;
    let has_time = deadline.is_none_or(|deadline| cx.now() < deadline);
    // A sleep that nobody ended has timed out, whatever has become of the word, unless wake-ups passed it over.
    let was_stopped = std::mem::take(&mut cx.progress.note) == WAS_STOPPED;
    require(has_time || !cx.progress.resumed || was_stopped, Errno::ETIMEDOUT)?;
    require(cx.read(word.cast::<u32>())? == expected, Errno::EAGAIN)?;
    require(has_time, Errno::ETIMEDOUT)?;
    let on_signal = if deadline.is_some() { OnSignal::Interrupt } else { OnSignal::Restart };
    Wait { channels: smallvec![(channel, bits)], deadline, on_signal }.block()
}

fn wake(cx: &mut Call, word: GuestAddr, count: u32, bits: u32) -> Outcome {
    require(bits != 0, Errno::EINVAL)?;
    let channel = channel(cx, word)?;
    Ok(cx.wake_futex(channel, (count as i32).max(1) as usize, bits))
}

fn requeue(cx: &mut Call, from: GuestAddr, to_wake: i32, to: GuestAddr, to_move: i32) -> Outcome {
    require(to_wake >= 0 && to_move >= 0, Errno::EINVAL)?;
    let (from, to) = (channel(cx, from)?, channel(cx, to)?);
    let woken = cx.wake_futex(from, to_wake as usize, ANY_WAITER);
    let moved: Vec<Tid> = cx.futex_waiters(from, ANY_WAITER).take(to_move as usize).collect();
    moved.iter().for_each(|&tid| cx.kernel.waits.requeue(tid, to));
    Ok(woken + moved.len() as u64)
}

/// Carries out the operation that `FUTEX_WAKE_OP` encodes, and says whether its comparison held.
fn change_and_compare(cx: &mut Call, word: GuestAddr, code: u32) -> Result<bool, Errno> {
    channel(cx, word)?;
    let (operand, comparand) = ((code << 8) as i32 >> 20, (code << 20) as i32 >> 20);
    let operand = if code >> 28 & FUTEX_OP_OPARG_SHIFT != 0 { 1 << (operand & 31) } else { operand as u32 };
    let change: fn(u32, u32) -> u32 = match code >> 28 & 7 {
        FUTEX_OP_SET => |_, operand| operand,
        FUTEX_OP_ADD => u32::wrapping_add,
        FUTEX_OP_OR => |old, operand| old | operand,
        FUTEX_OP_ANDN => |old, operand| old & !operand,
        FUTEX_OP_XOR => |old, operand| old ^ operand,
        _ => return Err(Errno::ENOSYS),
    };
    let order = (cx.update_word(word, |old| change(old, operand))? as i32).cmp(&comparand);
    match code >> 24 & 15 {
        FUTEX_OP_CMP_EQ => Ok(order.is_eq()),
        FUTEX_OP_CMP_NE => Ok(order.is_ne()),
        FUTEX_OP_CMP_LT => Ok(order.is_lt()),
        FUTEX_OP_CMP_LE => Ok(order.is_le()),
        FUTEX_OP_CMP_GT => Ok(order.is_gt()),
        FUTEX_OP_CMP_GE => Ok(order.is_ge()),
        _ => Err(Errno::ENOSYS),
    }
}

/// Takes a lock if it is free, and says whether it was. Else it marks it as waited for, so that its
/// holder will come to the kernel to unlock it, and wake the next in line.
fn try_lock(cx: &mut Call, word: GuestAddr) -> Result<bool, Errno> {
    let own = cx.tid.0 as u32;
    let channel = channel(cx, word)?;
    let others_wait = cx.kernel.waits.waiters(channel, ANY_WAITER).next().is_some();
    let named = cx.read(word.cast::<u32>())? & OWNER_MASK;
    // A lock that nobody waited for when its owner ended stays that owner's.
    let is_left = u64::from(named) == std::mem::take(&mut cx.progress.note)
        || !cx.kernel.tasks.threads.contains_key(&Tid(named as i32))
            && (cx.progress.resumed || cx.kernel.has_heir(channel));
    let dead = if is_left { named } else { 0 };
    let taken = own | if others_wait { WAITERS } else { 0 };
    let owner = OWNER_MASK
        & cx.update_word(word, |old| match old & OWNER_MASK {
            0 => old & OWNER_DIED | taken,
            owner if owner == own => old,
            owner if owner == dead => OWNER_DIED | WAITERS | own,
            _ => old | WAITERS,
        })?;
    require(owner != own, Errno::EDEADLK)?;
    let is_taken = owner == 0 || owner == dead;
    require(is_taken || cx.kernel.tasks.threads.contains_key(&Tid(owner as i32)), Errno::ESRCH)?;
    Ok(is_taken)
}

fn lock(cx: &mut Call, word: GuestAddr, deadline: Option<Moment>) -> Outcome {
    if try_lock(cx, word)? {
        return Ok(0);
    }
    require(deadline.is_none_or(|deadline| cx.now() < deadline), Errno::ETIMEDOUT)?;
    cx.kernel.waits.heirs.insert(cx.tid);
    Wait::on(channel(cx, word)?).until(deadline).on_signal(OnSignal::AlwaysRestart).block()
}

fn unlock(cx: &mut Call, word: GuestAddr) -> Outcome {
    let channel = channel(cx, word)?;
    require(cx.read(word.cast::<u32>())? & OWNER_MASK == cx.tid.0 as u32, Errno::EPERM)?;
    cx.update_word(word, |_| 0)?;
    cx.wake_futex(channel, 1, ANY_WAITER);
    Ok(0)
}

fn set_robust_list(cx: &mut Call, head: GuestAddr, size: usize) -> Outcome {
    require(size == WORDS_OF_ROBUST_LIST * cx.dialect.word_size(), Errno::EINVAL)?;
    cx.thread_mut().robust_list = head;
    Ok(0)
}

fn get_robust_list(cx: &mut Call, tid: Tid, head: UserPtr<GuestAddr>, size: UserPtr<usize>) -> Outcome {
    let list = cx.kernel.tasks.threads[cx.named_thread(tid)?].robust_list;
    cx.write(size, &(WORDS_OF_ROBUST_LIST * cx.dialect.word_size()))?;
    cx.write(head, &list)?;
    Ok(0)
}
