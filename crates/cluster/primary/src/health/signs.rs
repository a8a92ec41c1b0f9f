//! What shows without any setting: whether a program listens, attends to its clients, and keeps running.

use std::collections::BTreeSet;
use std::time::Duration;

use model::Condition;
use operations::health::{Examination, Neglect};
use operations::{MAX_LISTED, NamedPorts};
use serde::{Deserialize, Serialize};
use state::Moment;

/// Longer than a collector's pause or a reload, and short enough to be told within half a minute.
const PATIENCE: Duration = Duration::from_secs(20);
const DOUBTED_AFTER: Duration = Duration::from_secs(2);
const SHORT_RUN: Duration = Duration::from_secs(60);
const SHORT_RUNS_IN_A_LOOP: u32 = 3;
/// The kernel's choice for a program that names no port, which is another at each start.
const EPHEMERAL: std::ops::Range<u16> = 32768..61000;
/// No program picks one of these at random.
const WELL_KNOWN: std::ops::Range<u16> = 1..1024;

/// The ports that the program lacks. All are empty while all is well.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MissingPorts {
    /// Those that it had last, while it has none.
    lost: Vec<u16>,
    /// Those that it had before its last start, until it has them again.
    awaited: Vec<u16>,
    /// What it had named by then. Of the UDP ports, one will do: a resolver picks its own at random.
    #[serde(default)]
    named: NamedPorts,
}

impl MissingPorts {
    fn accept_tcp(&mut self) {
        self.awaited.clear();
        self.named.tcp.clear();
    }
}

#[derive(Default)]
pub(crate) struct Ports {
    open: Vec<u16>,
    /// Those at which operators' commands and checks listen.
    outsiders: Vec<u16>,
    /// Of the TCP ports, only those that could pass for the kernel's choice.
    pub named: NamedPorts,
    /// The named UDP ports to which a client has written.
    pub(super) called: Vec<u16>,
    pub(super) missing: MissingPorts,
    changed_at: Moment,
}

impl Ports {
    pub(super) fn new(open: Vec<u16>, named: NamedPorts, called: Vec<u16>, missing: MissingPorts) -> Self {
        Self { open, named, called, missing, ..Self::default() }
    }

    pub fn note_outsiders(&mut self, ports: &[u16]) {
        self.outsiders = ports.iter().copied().take(MAX_LISTED).collect();
    }

    /// An outsider adds no port to the program's `own`, but may take one over, as a daemon that `exec` starts again does.
    pub fn with_stand_ins(&self, own: &[u16]) -> BTreeSet<u16> {
        let was_own = |port: &&u16| self.open.contains(port) || self.missing.lost.contains(port);
        own.iter().chain(self.outsiders.iter().filter(was_own)).copied().collect()
    }

    pub fn note(&mut self, now: Moment, open: &[u16]) {
        let before = std::mem::replace(&mut self.open, open.to_vec());
        if !open.is_empty() {
            self.missing.lost.clear();
            let was_given = |port| EPHEMERAL.contains(port) && !self.missing.named.tcp.contains(port);
            if self.missing.awaited.iter().all(|port| open.contains(port) || was_given(port)) {
                self.missing.accept_tcp();
            }
        } else if !before.is_empty() {
            (self.missing.lost, self.changed_at) = (before, now);
        }
    }

    /// Whether the kernel has chosen a UDP port, as it does for a call.
    pub fn was_given(&self, port: u16) -> bool {
        EPHEMERAL.contains(&port) && !self.named.udp.contains(&port) && self.named.udp.len() < MAX_LISTED
    }

    pub fn note_named(&mut self, NamedPorts { tcp, udp }: &NamedPorts) {
        self.named.tcp = tcp.iter().copied().filter(|it| EPHEMERAL.contains(it)).take(MAX_LISTED).collect();
        self.named.udp = udp.iter().copied().take(MAX_LISTED).collect();
        self.called.retain(|port| self.named.udp.contains(port));
        if self.missing.named.udp.iter().any(|port| self.named.udp.contains(port)) {
            self.missing.named.udp.clear();
        }
    }

    /// Says whether it is the first from a client at that port. An answer to the program's own query comes from a server's port.
    pub fn note_datagram(&mut self, from: u16, to: u16) -> bool {
        let is_first = from >= EPHEMERAL.start && !self.called.contains(&to) && self.named.udp.contains(&to);
        self.called.extend(is_first.then_some(to));
        is_first
    }

    /// Says whether data from this port is an answer to a client. A new port that clients use was meant.
    pub fn note_data_from(&mut self, port: u16) -> bool {
        if self.open.contains(&port) && !self.missing.awaited.contains(&port) {
            self.missing.accept_tcp();
        }
        self.open.contains(&port)
    }

    pub fn note_start(&mut self, now: Moment, cause: super::Cause) {
        self.note(now, &[]);
        let MissingPorts { lost, awaited, named } = &mut self.missing;
        let NamedPorts { tcp, udp } = std::mem::take(&mut self.named);
        let called = std::mem::take(&mut self.called);
        // An operator who restarts a program as it is accepts the ports that it has.
        if awaited.is_empty() || cause == super::Cause::Restart {
            awaited.clone_from(lost);
            named.tcp = tcp;
        }
        if named.udp.is_empty() || cause == super::Cause::Restart {
            // Beside a TCP server's ports, one without clients may be a resolver's, which is another at each start.
            let serves_tcp = !named.tcp.is_empty() || awaited.iter().any(|port| !EPHEMERAL.contains(port));
            named.udp = udp;
            named.udp.retain(|port| {
                !serves_tcp || WELL_KNOWN.contains(port) || awaited.contains(port) || called.contains(port)
            });
        }
        if cause != super::Cause::Exit {
            lost.clear();
        }
        self.changed_at = now;
    }

    pub fn is_starting(&self) -> bool {
        let awaits_any = !(self.missing.awaited.is_empty() && self.missing.named.udp.is_empty());
        awaits_any && self.open.is_empty()
    }

    pub fn condition(&self, now: Moment) -> Condition {
        let lacking = |ports: &[u16]| {
            Vec::from_iter(ports.iter().filter(|it| !self.open.contains(it)).map(u16::to_string)).join(", ")
        };
        match (&self.missing.lost[..], &self.missing.awaited[..]) {
            ([], []) => self.missing.named.udp.first().map_or(Condition::Healthy, |port| {
                Condition::Unproven(format!("has yet to listen at UDP port {port} again"))
            }),
            (lost @ [_, ..], _) if now - self.changed_at >= PATIENCE => {
                Condition::Unhealthy(format!("has stopped listening at port {}", lacking(lost)))
            }
            (_, []) => Condition::Doubtful,
            (_, awaited) => {
                Condition::Unproven(format!("has yet to listen at port {} again", lacking(awaited)))
            }
        }
    }
}

/// The kernel is asked about clients only while some have come and none is answered. So neither an idle program
/// nor a busy one is disturbed.
#[derive(Default)]
pub(super) struct Clients {
    /// Since the last tick.
    pub has_answered: bool,
    /// Since the last look.
    had_answered: bool,
    looks_until: Moment,
    /// A finding may be heard a tick later.
    looked_at: Moment,
    /// Since when it has lasted. It is kept as first found, so that reports don't follow the load.
    neglect: Option<(Moment, Neglect)>,
    pub is_doubted: bool,
    is_proven: bool,
}

impl Clients {
    /// Unless the last primary had complained, the program may have answered just before.
    /// It is looked at in any case, since clients that already wait send nothing more.
    pub fn after_takeover(was_unhealthy: bool, was_doubted: bool) -> Self {
        Self {
            had_answered: !was_unhealthy,
            is_doubted: was_unhealthy || was_doubted,
            looks_until: Moment(0) + DOUBTED_AFTER,
            ..Self::default()
        }
    }

    pub fn is_watching(&self, now: Moment) -> bool {
        now < self.looks_until || self.is_doubted || self.neglect.is_some()
    }

    pub fn tick(&mut self, now: Moment, has_had_input: bool) -> Option<Examination> {
        if has_had_input {
            self.looks_until = now + PATIENCE;
        }
        if self.has_answered {
            *self = Self { had_answered: true, looks_until: self.looks_until, ..Self::default() };
            return None;
        }
        self.looked_at = now;
        self.is_watching(now)
            .then(|| Examination::Clients { has_answered: std::mem::take(&mut self.had_answered) })
    }

    /// When to hear a finding that may raise a doubt. A rollout would count the rest of the tick as healthy.
    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        self.neglect.map(|_| self.looked_at + super::TICK / 10).filter(|at| *at > now && !self.is_doubted)
    }

    pub fn hear(&mut self, found: Neglect) {
        let now = self.looked_at;
        let since = self.neglect.filter(|_| !found.has_moved).map_or(now, |(since, _)| since);
        self.neglect = (found.clients > 0).then_some((since, found));
        let lasted = self.neglect.map(|_| now - since);
        self.is_doubted =
            lasted >= Some(DOUBTED_AFTER) || self.is_doubted && lasted.is_some() && !found.has_moved;
        self.is_proven = lasted >= Some(PATIENCE);
    }

    pub fn excuse(&mut self) {
        self.is_doubted |= self.neglect.take().is_some();
        self.is_proven = false;
    }

    pub fn condition(&self) -> Condition {
        match self.neglect.filter(|_| self.is_proven) {
            Some((_, Neglect { is_deadlocked: true, .. })) => {
                Condition::Unhealthy("is deadlocked, and its clients wait".to_owned())
            }
            Some(_) => Condition::Unhealthy("leaves requests unread, and answers no client".to_owned()),
            None if self.is_doubted => Condition::Doubtful,
            None => Condition::Healthy,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restarts {
    short_runs: u32,
    /// A run that lasts this long has got past whatever ended the last.
    to_outlast: Duration,
}

impl Restarts {
    pub fn note_end(&mut self, length: Duration) {
        self.short_runs = if length < SHORT_RUN { self.short_runs.saturating_add(1) } else { 0 };
        self.to_outlast = PATIENCE.max(2 * length).min(SHORT_RUN);
    }

    pub fn note_run(&mut self, so_far: Duration) {
        if so_far >= SHORT_RUN {
            self.short_runs = 0;
        }
        if so_far >= self.to_outlast {
            self.to_outlast = Duration::ZERO;
        }
    }

    pub fn is_looping(&self) -> bool {
        self.short_runs >= SHORT_RUNS_IN_A_LOOP && !self.to_outlast.is_zero()
    }
}
