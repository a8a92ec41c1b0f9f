//! A few numbers in memory that all of a machine's replicas share, by which they keep out of each other's way.
//!
//! None is a lock: a replica that dies or is stopped holds nobody up.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use budget::Room;
use rustix::time::ClockId;

use crate::shared_memory;

/// Instants are in nanoseconds since the machine's boot.
#[repr(C)]
struct Times {
    link_booked_until: AtomicU64,
    disk_booked_until: AtomicU64,
    checkpoints_booked_until: AtomicU64,
    loads_booked_until: AtomicU64,
    light_busy_until: AtomicU64,
    copies_booked_until: [AtomicU64; 2],
    copies_promised_until: AtomicU64,
    idle_percent: AtomicU64,
    stolen_percent: AtomicU64,
    still_percent: AtomicU64,
    giving_way_until: AtomicU64,
    room_per_mille: AtomicU64,
    is_short_of_memory: AtomicU64,
}

#[derive(Clone, Copy)]
pub struct SharedTimes {
    times: &'static Times,
    /// The zero of the monotonic clock, which all processes agree on.
    boot: Instant,
}

/// One time on the [`SharedTimes`].
#[derive(Clone, Copy)]
pub struct SharedInstant {
    nanos: &'static AtomicU64,
    boot: Instant,
}

impl SharedTimes {
    pub fn create() -> io::Result<OwnedFd> {
        shared_memory::create("shared_times", size_of::<Times>())
    }

    /// Maps what [`create`](Self::create) made, for the rest of the process's life.
    #[expect(unsafe_code)]
    pub fn open(file: BorrowedFd) -> io::Result<Self> {
        let memory = shared_memory::map(file, size_of::<Times>())?;
        // SAFETY: the mapping is never removed, and all who share it use it atomically.
        let times = unsafe { &*memory.cast() };
        let reckon_boot = |_| {
            let uptime = rustix::time::clock_gettime(ClockId::Monotonic);
            Instant::now() - Duration::new(uptime.tv_sec as u64, uptime.tv_nsec as u32)
        };
        // Being preempted between the two readings makes it seem later.
        Ok(Self { times, boot: (0..3).map(reckon_boot).min().expect("there are three") })
    }

    pub fn link_booked_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.link_booked_until, boot: self.boot }
    }

    pub fn disk_booked_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.disk_booked_until, boot: self.boot }
    }

    pub fn checkpoints_booked_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.checkpoints_booked_until, boot: self.boot }
    }

    /// By replicas that are loading, and that clients wait for.
    pub fn loads_booked_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.loads_booked_until, boot: self.boot }
    }

    /// Of the budget for rebuilds: for sending, and for receiving.
    pub fn copies_booked_until(self) -> [SharedInstant; 2] {
        self.times.copies_booked_until.each_ref().map(|nanos| SharedInstant { nanos, boot: self.boot })
    }

    /// When that budget will have sent the whole copies that are under way.
    pub fn copies_promised_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.copies_promised_until, boot: self.boot }
    }

    /// The part of their time in which the machine's cores have lately had nothing to do.
    pub fn idle_share(self) -> f64 {
        self.times.idle_percent.load(Ordering::Relaxed).min(100) as f64 / 100.0
    }

    pub fn set_idle_share(self, share: f64) {
        self.times.idle_percent.store((share * 100.0) as u64, Ordering::Relaxed);
    }

    /// Of the time that those cores have lately wanted to run, the part that the machine's host has withheld.
    pub fn stolen_share(self) -> f64 {
        self.times.stolen_percent.load(Ordering::Relaxed).min(100) as f64 / 100.0
    }

    pub fn set_stolen_share(self, share: f64) {
        self.times.stolen_percent.store((share * 100.0) as u64, Ordering::Relaxed);
    }

    pub fn room(self) -> Room {
        Room(self.times.room_per_mille.load(Ordering::Relaxed).min(1000) as f64 / 1000.0)
    }

    pub fn set_room(self, room: Room) {
        self.times.room_per_mille.store((room.0 * 1000.0) as u64, Ordering::Relaxed);
    }

    /// The part of the time in which the machine has just stood still. It is measured only while clients wait.
    pub fn still_share(self) -> f64 {
        self.times.still_percent.load(Ordering::Relaxed).min(100) as f64 / 100.0
    }

    pub fn set_still_share(self, share: f64) {
        self.times.still_percent.store((share * 100.0) as u64, Ordering::Relaxed);
    }

    /// Primaries then drop the copies of pages that they seldom write.
    pub fn is_short_of_memory(self) -> bool {
        self.times.is_short_of_memory.load(Ordering::Relaxed) != 0
    }

    pub fn set_short_of_memory(self, is_short: bool) {
        self.times.is_short_of_memory.store(is_short.into(), Ordering::Relaxed);
    }

    /// Until when some heavy replica is taken to keep to its half of the cores.
    pub fn giving_way_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.giving_way_until, boot: self.boot }
    }

    /// Until when heavy replicas should give way, because a light one has clients.
    pub fn light_busy_until(self) -> SharedInstant {
        SharedInstant { nanos: &self.times.light_busy_until, boot: self.boot }
    }
}

impl SharedInstant {
    pub fn get(self) -> Instant {
        self.boot + Duration::from_nanos(self.nanos.load(Ordering::Relaxed))
    }

    /// Changes it in one step, and returns what it has become.
    pub fn update(self, change: impl Fn(Instant) -> Instant) -> Instant {
        let changed = |nanos| change(self.boot + Duration::from_nanos(nanos));
        let in_nanos = |nanos| Some((changed(nanos) - self.boot).as_nanos() as u64);
        let (Ok(before) | Err(before)) =
            self.nanos.fetch_update(Ordering::Relaxed, Ordering::Relaxed, in_nanos);
        changed(before)
    }
}
