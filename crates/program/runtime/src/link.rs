//! The kernel's end of the channel to its supervisor. Only the holder of the lock uses it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use platform::layout::{ANSWER, INBOX, REQUEST, STATUS};
use platform::{LABELS, Status, executable_base};
use serde::de::DeserializeOwned;

use crate::protocol::{FULL_REQUEST, Message};

const ENOSYS: i64 = -38;

/// The length of the request so far.
static LENGTH: AtomicUsize = AtomicUsize::new(0);
static REQUESTS: AtomicU64 = AtomicU64::new(0);

pub(crate) fn status() -> &'static Status {
    // SAFETY: the platform has mapped it there, and it is all atomics.
    unsafe { &*((executable_base() + STATUS) as *const Status) }
}

/// Adds to the next request.
pub(crate) fn tell(message: &Message) {
    if LENGTH.load(Relaxed) >= FULL_REQUEST {
        flush();
    }
    let length = LENGTH.load(Relaxed);
    let start = (executable_base() + REQUEST.start) as *mut u8;
    // SAFETY: the buffer is mapped, and the supervisor touches it only while we wait for an answer.
    let buffer = unsafe { std::slice::from_raw_parts_mut(start, (REQUEST.end - REQUEST.start) as usize) };
    let written = postcard::to_slice(message, &mut buffer[length..]).expect("no message is that long");
    LENGTH.store(length + written.len(), Relaxed);
}

/// Returns when the supervisor has carried out all that it has been told.
pub(crate) fn flush() {
    let number = REQUESTS.fetch_add(1, Relaxed) + 1;
    let length = LENGTH.swap(0, Relaxed);
    // SAFETY: the stub has functions with these arguments there.
    let (ask, exit) = unsafe {
        use std::mem::transmute;
        (
            transmute::<u64, extern "C" fn(u64, usize) -> i64>(LABELS.ask),
            transmute::<u64, extern "C" fn()>(LABELS.exit),
        )
    };
    while status().to_kernel.answered.load(Acquire) != number {
        if ask(number, length) == ENOSYS {
            exit();
        }
    }
}

/// `read` must not use the link.
pub(crate) fn ask_for_bytes<T>(message: &Message, read: impl FnOnce(&[u8]) -> T) -> T {
    tell(message);
    flush();
    let length = status().to_kernel.answer_length.load(Relaxed) as usize;
    // SAFETY: the supervisor has written that much, and writes no more before the next request.
    read(unsafe { std::slice::from_raw_parts((executable_base() + ANSWER.start) as *const u8, length) })
}

pub(crate) fn ask<T: DeserializeOwned>(message: &Message) -> T {
    ask_for_bytes(message, |bytes| postcard::from_bytes(bytes).expect("the supervisor is of the same build"))
}

/// The kernel's last words. It needs neither the lock nor the heap.
pub(crate) fn fail(message: &Message) -> ! {
    loop {
        LENGTH.store(0, Relaxed);
        tell(message);
        flush();
    }
}

/// Copies the next piece of mail, if it was posted before `until`.
pub(crate) fn collect(until: u64, into: &mut Vec<u8>) -> bool {
    let collected = &status().from_kernel.collected;
    let mut position = collected.load(Relaxed);
    if position >= until {
        return false;
    }
    let mut read = |into: &mut [u8]| {
        let (start, size) =
            ((executable_base() + INBOX.start) as *const u8, (INBOX.end - INBOX.start) as usize);
        let at = position as usize % size;
        position += into.len() as u64;
        let (before_end, after) = into.split_at_mut(into.len().min(size - at));
        // SAFETY: both parts are in the ring, where the supervisor leaves mail alone until it is collected.
        unsafe {
            start.add(at).copy_to_nonoverlapping(before_end.as_mut_ptr(), before_end.len());
            start.copy_to_nonoverlapping(after.as_mut_ptr(), after.len());
        }
    };
    let mut length = [0; 4];
    read(&mut length);
    into.resize(u32::from_le_bytes(length) as usize, 0);
    read(into);
    collected.store(position, Release);
    true
}
