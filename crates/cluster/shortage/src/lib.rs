//! Waiting out a passing shortage of the host's memory.
//!
//! Where Linux kills nothing to make room, page faults wait and calls fail. A process that ended for that would lose
//! its copy of a service, perhaps on two machines at once. One that waits is only slow, which its peers allow for.

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(10);
/// No host may ever have a larger block than this to give.
const LARGEST_AWAITED: usize = 1 << 30;

/// Whether a call with sound buffers has failed for want of memory. `EFAULT` means that a buffer's page got none.
pub fn is_cause_of(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::ENOBUFS | libc::EFAULT))
}

/// Repeats a call for as long as it fails for want of memory. Such a failure must have had no effect.
pub fn outlast<T, E: Into<io::Error>>(mut call: impl FnMut() -> Result<T, E>) -> io::Result<T> {
    loop {
        match call().map_err(Into::into) {
            Err(error) if is_cause_of(&error) => thread::sleep(PAUSE),
            outcome => return outcome,
        }
    }
}

/// Starts a thread that its caller can't do without, as soon as the host has room for one.
pub fn spawn<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    name: &str,
    work: W,
) -> io::Result<JoinHandle<T>> {
    let (thread, start) = outlast(|| {
        // A thread that fails to start drops what it was given.
        let (start, started) = mpsc::channel::<W>();
        let run = move || started.recv().expect("its work is sent next")();
        match thread::Builder::new().name(name.into()).spawn(run) {
            // The C library's word for it.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Err(io::Error::from_raw_os_error(libc::ENOMEM))
            }
            outcome => outcome.map(|thread| (thread, start)),
        }
    })?;
    start.send(work).map(|()| thread).map_err(|_| io::Error::other("a new thread has ended"))
}

/// An allocator that waits for memory, where another would have the process abort.
pub struct Patient<A>(pub A);

fn await_block(size: usize, allocate: impl Fn() -> *mut u8) -> *mut u8 {
    loop {
        match allocate() {
            block if block.is_null() && size <= LARGEST_AWAITED => thread::sleep(PAUSE),
            block => return block,
        }
    }
}

// SAFETY: it only passes calls on, and one that has failed has changed nothing.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Patient<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        await_block(layout.size(), || unsafe { self.0.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        await_block(layout.size(), || unsafe { self.0.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        await_block(size, || unsafe { self.0.realloc(old, layout, size) })
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the contract.
        unsafe { self.0.dealloc(old, layout) }
    }
}

/// For an executable's `.init_array`. In order to name a stack's overflow, `std` maps a second stack in each new
/// thread, and aborts if it can't. It does neither if these signals have handlers. Ours lets the fault happen again.
pub extern "C" fn forgo_signal_stacks() {
    extern "C" fn pass(_: libc::c_int) {}
    for signal in [libc::SIGSEGV, libc::SIGBUS] {
        // SAFETY: zeros are a valid action, and the handler does nothing.
        unsafe {
            let (sa_sigaction, sa_flags) = (pass as *const () as usize, libc::SA_RESETHAND);
            let action = libc::sigaction { sa_sigaction, sa_flags, ..std::mem::zeroed() };
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

/// The C library notes a thread's destructors in such a block, and aborts if it gets none.
pub fn patient_calloc(count: usize, size: usize) -> *mut u8 {
    unsafe extern "C" {
        safe fn __libc_calloc(count: usize, size: usize) -> *mut u8;
    }
    await_block(count.saturating_mul(size), || __libc_calloc(count, size))
}

/// Keeps the executable that says this from aborting when a thread starts in a shortage.
#[macro_export]
macro_rules! start_threads_safely {
    () => {
        #[used]
        #[unsafe(link_section = ".init_array")]
        static FORGO_SIGNAL_STACKS: extern "C" fn() = $crate::forgo_signal_stacks;

        #[unsafe(no_mangle)]
        extern "C" fn calloc(count: usize, size: usize) -> *mut u8 {
            $crate::patient_calloc(count, size)
        }
    };
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_call_is_repeated_through_a_shortage_and_no_other_failure() {
        let mut errors = [libc::ENOMEM, libc::ENOBUFS, libc::EFAULT, libc::EIO, libc::ENOMEM].into_iter();
        let outcome = outlast(|| errors.next().map(io::Error::from_raw_os_error).map_or(Ok(()), Err));
        assert_eq!(outcome.unwrap_err().raw_os_error(), Some(libc::EIO));
    }

    #[test]
    fn a_block_is_awaited_unless_it_is_absurd() {
        let comes = |size| {
            let tries = Cell::new(0);
            !await_block(size, || std::ptr::without_provenance_mut(tries.replace(tries.get() + 1) / 2))
                .is_null()
        };
        assert_eq!([4096, usize::MAX].map(comes), [true, false]);
    }
}
