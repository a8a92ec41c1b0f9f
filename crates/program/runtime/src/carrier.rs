//! What the kernel keeps for each carrier, and how carriers wait for each other.

use std::arch::asm;
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use abi::Registers;
use abi::i386::ThreadsSegments;
use platform::layout::{BELOW_BASE, CARRIER_SIZE, CARRIERS, MAX_CPUS, MAX_PROCESSES};
use platform::{CODE_SEGMENT, CarrierId, STACK_SEGMENT, Stop, XsaveArea, executable_base};
use state::Moment;

use crate::lock::{futex_wait, futex_wake};
use crate::meter::{Meter, own_cpu_time};

/// Long enough for another carrier to wake on an idle core, and answer.
const SPINS_BEFORE_SLEEP: u32 = 3000;
const MOST_SKIPPED_WATCHES: u32 = 255;
/// The gs base lies this far below its carrier, where nothing is mapped. A program that uses a base which it has
/// never set then faults, as on Linux, and doesn't write to the kernel.
pub(crate) const ABOVE_GS_BASE: usize = 848 << 20;
const _: () = {
    let lowest = ABOVE_GS_BASE as u64 - CARRIERS;
    assert!(lowest < BELOW_BASE && (MAX_PROCESSES * MAX_CPUS) as u64 * CARRIER_SIZE + (16 << 20) <= lowest);
};

/// What `iretq` takes from the stack.
pub(crate) type ReturnFrame = [u64; 5];

/// It starts as zeros. The cells are the carrier's own while it is in the program, and otherwise belong to
/// the holder of the lock.
#[repr(C)]
pub(crate) struct Carrier {
    pub shared: platform::Carrier,
    /// A patched call site jumps through this, which it finds by the gs base.
    pub call_entry: Cell<u64>,
    /// While its thread is in the program, the complement of the sum of its fs base, its process's number and its
    /// [selectors](Self::selectors), and else zero.
    /// A program can read the gs base and set it again on another carrier, so a trampoline looks here before it trusts that.
    pub thread_mark: AtomicU64,
    pub own_address: Cell<u64>,
    pub stack_top: Cell<u64>,
    pub attention: Cell<*const AtomicU32>,

    // The thread that it runs, or has just stopped running.
    pub registers: Cell<Registers>,
    pub floats: Cell<*mut XsaveArea>,
    pub gs_base_on_host: Cell<u64>,
    /// Where a 32-bit thread goes on, as a far jump takes it.
    pub far_pointer: Cell<u64>,
    pub return_frame: Cell<ReturnFrame>,
    /// Those of the last 32-bit thread.
    pub segments_on_host: Cell<ThreadsSegments>,
    /// How many page-ins there had been when the thread was let go.
    pub page_ins_before: Cell<u64>,
    stop: Cell<MaybeUninit<Stop>>,
    /// Whether that was a call from a site that has no patch.
    pub was_trapped: Cell<bool>,
    /// How many saves there had been when the supervisor was last told that it runs.
    pub announced_at: Cell<u64>,
    /// As the supervisor was last told.
    pub is_in_relay: Cell<bool>,
    /// How many more times it goes straight to sleep, and how many that was when it last watched in vain.
    skipped_watches: Cell<(u32, u32)>,
    meter: Cell<Meter>,
    /// While it sleeps for the lock, this is set, and its CPU time is there for the holder, in nanoseconds.
    shows_cpu_time: AtomicU32,
    cpu_time: AtomicU64,
}

const _: () = assert!(size_of::<Carrier>() <= platform::Carrier::ROOM);

impl Carrier {
    pub fn of(id: CarrierId) -> &'static Carrier {
        // SAFETY: the platform has mapped a place for every carrier, and zeros are a valid one.
        unsafe { &*((executable_base() + id.place()) as *const Carrier) }
    }

    pub fn address(&self) -> u64 {
        std::ptr::from_ref(self) as u64
    }

    pub fn gs_base(&self) -> u64 {
        self.address() - ABOVE_GS_BASE as u64
    }

    pub fn id(&self) -> CarrierId {
        CarrierId(((self.address() - executable_base() - CARRIERS) / CARRIER_SIZE) as u32)
    }

    /// Why it last left the program.
    pub fn stop(&self) -> Stop {
        // SAFETY: a carrier sets it when it starts, before anything else.
        unsafe { self.stop.get().assume_init() }
    }

    pub fn set_stop(&self, stop: Stop) {
        self.stop.set(MaybeUninit::new(stop));
    }

    pub fn is_in(&self, state: u32) -> bool {
        self.shared.state.load(SeqCst) == state
    }

    /// Says that its thread has stopped, and that its registers are saved.
    pub fn arrive(&self) {
        self.thread_mark.store(0, Relaxed);
        self.shared.state.swap(platform::Carrier::IN_KERNEL, SeqCst);
        if self.shared.is_kicked.load(SeqCst) != 0 {
            futex_wake(&self.shared.state);
        }
    }

    /// Call it on the carrier's own host thread.
    pub fn note_thread(&self, fs_base: u64) {
        let (ds, es) = self.selectors();
        Self::set_ds_and_es((ds, es));
        // A forked child has its parent's fs base.
        let place = u64::from(ds) << 56 | u64::from(es) << 32 | u64::from(self.id().process().0);
        self.thread_mark.store(!fs_base.wrapping_add(place), Relaxed);
    }

    /// Of the calling host thread. Each is null, or names one of the host's segments.
    pub fn set_ds_and_es((ds, es): (u16, u16)) {
        let (old_ds, old_es): (u16, u16);
        // SAFETY: every process may load these selectors, and 64-bit code takes no notice of ds and es.
        unsafe {
            asm!("mov {:x}, ds", "mov {:x}, es", out(reg) old_ds, out(reg) old_es, options(nomem, nostack));
            if (old_ds, old_es) != (ds, es) {
                asm!("mov ds, {:x}", "mov es, {:x}", in(reg) ds, in(reg) es, options(nomem, nostack));
            }
        }
    }

    /// What it keeps in ds and es, which differs for each carrier of a process. A program may carry both bases from
    /// one thread to another, but has no use for these.
    fn selectors(&self) -> (u16, u16) {
        const DIGITS: usize = 9;
        const _: () = assert!(MAX_CPUS <= DIGITS * DIGITS);
        // Zero, or one of the two segments with any of four privilege levels.
        let selector = |digit: usize| match digit as u16 {
            0 => 0,
            digit @ 1..=4 => STACK_SEGMENT + 1 - digit,
            digit => CODE_SEGMENT + 5 - digit,
        };
        let index = self.id().index();
        (selector(index % DIGITS), selector(index / DIGITS))
    }

    /// Call it with the lock held.
    pub fn depart(&self) {
        self.shared.is_kicked.store(0, Relaxed);
        self.shared.state.store(platform::Carrier::IN_PROGRAM, Relaxed);
    }

    /// For another carrier, which has kicked this one.
    pub fn await_arrival(&self) {
        while self.is_in(platform::Carrier::IN_PROGRAM) {
            futex_wait(&self.shared.state, platform::Carrier::IN_PROGRAM);
        }
    }

    /// Call it on the carrier's own host thread, when that is about to sleep for the lock.
    pub fn show_cpu_time(&self) {
        self.cpu_time.store(own_cpu_time().as_nanos() as u64, Relaxed);
        self.shows_cpu_time.store(1, SeqCst);
        if self.shared.is_kicked.load(SeqCst) != 0 {
            futex_wake(&self.shows_cpu_time);
        }
    }

    /// It has got the lock.
    pub fn withdraw_cpu_time(&self) {
        self.shows_cpu_time.store(0, Relaxed);
    }

    /// For the holder of the lock, which has kicked this carrier.
    pub fn await_cpu_time(&self) -> Duration {
        while self.shows_cpu_time.load(SeqCst) == 0 {
            futex_wait(&self.shows_cpu_time, 0);
        }
        Duration::from_nanos(self.cpu_time.load(Relaxed))
    }

    /// See [`Meter::measure`].
    pub fn measure(&self, span: Duration, now: Moment, cpu_time: impl FnOnce() -> Duration) -> Duration {
        let mut meter = self.meter.get();
        let ran = meter.measure(span, now, cpu_time);
        self.meter.set(meter);
        ran
    }

    /// Processes that answer each other need no help from the host if each watches for its summons. Where that
    /// doesn't come soon, or they share a core, watching is a waste, so it is tried ever more seldom.
    fn watch(&self) {
        let is_summoned = |_| {
            std::hint::spin_loop();
            self.shared.summons.load(Relaxed) != 0
        };
        self.skipped_watches.set(match self.skipped_watches.get() {
            (0, last) if (0..SPINS_BEFORE_SLEEP).any(is_summoned) => (0, last / 2),
            (0, last) => [(2 * last + 1).min(MOST_SKIPPED_WATCHES); 2].into(),
            (left, last) => (left - 1, last),
        });
    }

    /// Returns when it has been summoned.
    pub fn sleep(&self, watches: bool) {
        if watches {
            self.watch();
        }
        self.shared.state.store(platform::Carrier::ASLEEP, SeqCst);
        while self.shared.summons.swap(0, SeqCst) == 0 {
            futex_wait(&self.shared.summons, 0);
        }
        self.shared.state.store(platform::Carrier::IN_KERNEL, SeqCst);
    }

    pub fn summon(&self) {
        self.shared.summons.store(1, SeqCst);
        if self.is_in(platform::Carrier::ASLEEP) {
            futex_wake(&self.shared.summons);
        }
    }
}
