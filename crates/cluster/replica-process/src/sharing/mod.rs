//! How a replica shares its machine. A heavy service's three replicas get fewer turns on the link. While a
//! light replica on the same machine has clients they also *give way*: they keep to half of the [`cores`],
//! and to a share of the [`disk`]'s time.

mod appetite;
mod cores;
mod disk;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hosting::slate::{SharedInstant, Slate};
use image::store;

pub(super) use self::appetite::Bottleneck;
use self::appetite::{Appetite, Verdict};
use self::cores::Cores;
use self::disk::DiskTurns;

/// How often a heavy primary tells its backups, and a busy light replica its machine.
const REMINDER: Duration = Duration::from_millis(500);
/// How long they believe it.
const BELIEVED_FOR: Duration = Duration::from_secs(2);

pub(super) struct Sharing {
    /// Of the program, while this replica runs it.
    appetite: Appetite,
    verdict: Verdict,
    /// On a primary: when its backups were last told that the service is heavy.
    told_at: Option<Instant>,
    /// On a backup: when it last heard that.
    heard_at: Option<Instant>,
    light_busy_until: SharedInstant,
    cores: Cores,
    disk: Arc<DiskTurns>,
}

impl Sharing {
    pub fn new(slate: Slate) -> Self {
        let (appetite, verdict, told_at, heard_at, cores) = Default::default();
        let disk = Arc::new(DiskTurns::new(slate.disk_booked_until()));
        Self { appetite, verdict, told_at, heard_at, light_busy_until: slate.light_busy_until(), cores, disk }
    }

    pub fn disk_turns(&self) -> store::NextTurn {
        let disk = Arc::clone(&self.disk);
        Arc::new(move |took| disk.book(Instant::now(), took))
    }

    /// For a new primary, which needs all that it can get.
    pub fn start_afresh(&mut self) -> Result<()> {
        self.forget_program();
        self.heard_at = None;
        self.give_way(false)
    }

    /// While a service lacks its majority, what its program waits for says nothing.
    pub fn note_outage(&mut self) {
        self.appetite.skip();
    }

    pub fn forget_program(&mut self) {
        (self.appetite, self.verdict) = Default::default();
    }

    pub fn hear_heavy(&mut self, now: Instant) {
        self.heard_at = Some(now);
    }

    /// Says what the program waits for from now on, if anything.
    pub fn note_waiting(&mut self, now: Instant, cause: Option<Bottleneck>) {
        self.appetite.note_waiting(now, cause);
    }

    pub fn note_cut(&mut self, now: Instant, bulk: u64, packets: usize) {
        self.appetite.note_epoch(bulk, packets);
        if packets > 0 {
            self.note_work(now);
        }
    }

    /// A client may be waiting for what this replica does.
    pub fn note_work(&self, now: Instant) {
        if !self.is_heavy() && self.light_busy_until.get() + REMINDER < now + BELIEVED_FOR {
            self.light_busy_until.update(|_| now + BELIEVED_FOR);
        }
    }

    /// Brings the verdict up to date, and acts on it. Returns whether the backups are due to hear that the
    /// service is heavy.
    pub fn review(&mut self, now: Instant) -> Result<bool> {
        self.verdict = self.appetite.verdict(now, || self.cores.take_time_lost());
        self.heard_at.take_if(|at| now >= *at + BELIEVED_FOR);
        self.give_way(self.is_heavy() && now < self.light_busy_until.get())?;
        let is_due = self.verdict.heavy && self.told_at.is_none_or(|at| now >= at + REMINDER);
        self.told_at = is_due.then_some(now).or(self.told_at);
        Ok(is_due)
    }

    fn give_way(&mut self, gives_way: bool) -> Result<()> {
        self.disk.set_taken(gives_way);
        Ok(self.cores.set_confined(gives_way)?)
    }

    fn is_heavy(&self) -> bool {
        self.verdict.heavy || self.heard_at.is_some()
    }

    pub fn needs_small_epochs(&self) -> bool {
        self.verdict.needs_small_epochs
    }

    pub fn gets_fewer_turns(&self) -> bool {
        self.is_heavy() || self.verdict.always_waits
    }

    /// What epochs are waiting for, if they are.
    pub fn bottleneck(&self, link_is_contended: bool) -> Bottleneck {
        match (link_is_contended, self.cores.is_confined()) {
            (true, _) => Bottleneck::Link,
            (_, true) => Bottleneck::Neighbours,
            _ => Bottleneck::Backups,
        }
    }

    pub fn throttled_by(&self) -> Option<Bottleneck> {
        self.verdict.throttled_by
    }
}
