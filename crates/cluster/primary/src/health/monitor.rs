//! Adds up checks and signs to a verdict. It does no I/O, and its time is the program's own: that in which it could run
//! and be heard.

use std::net::Ipv4Addr;
use std::time::Duration;

use model::{Check, Condition, HealthOptions, OnUnhealthy, ServiceSpec};
use operations::NamedPorts;
use operations::health::{Examination, Finding};
use serde::{Deserialize, Serialize};
use state::Moment;

use super::checks::{Checks, probe_for};
use super::reach::Reach;
use super::signs::{Clients, MissingPorts, Ports, Restarts};
use super::{Cause, TICK};

/// After a failover or an outage, what the program calls may take this long to answer it again.
const AFTERMATH: Duration = Duration::from_secs(30);

/// What outlasts a failover.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Past {
    pub complaint: Option<String>,
    clients_wait: bool,
    missing_ports: MissingPorts,
    restarts: Restarts,
    named_ports: NamedPorts,
    called_ports: Vec<u16>,
}

pub(super) struct Monitor {
    address: Ipv4Addr,
    options: HealthOptions,
    pub action: OnUnhealthy,
    checks: Option<Checks>,
    pub ports: Ports,
    pub clients: Clients,
    pub reach: Reach,
    restarts: Restarts,
    started: Moment,
    is_running: bool,
    /// It stands until the program is found healthy, through outages, failovers and restarts of its own.
    complaint: Option<String>,
    /// No restart comes before then, unless it has been found healthy since.
    spared_until: Moment,
    /// An earlier check may have left a command running.
    tidy_at: Option<Moment>,
}

impl Monitor {
    /// For a program that is taken over as it runs. Time begins at zero.
    pub fn new(address: Ipv4Addr, spec: &ServiceSpec, open: Vec<u16>, past: Past) -> Self {
        let Past { complaint, clients_wait, missing_ports, restarts, named_ports, called_ports } = past;
        let mut monitor = Self {
            address,
            options: HealthOptions::default(),
            action: spec.on_unhealthy,
            checks: None,
            ports: Ports::new(open, named_ports, called_ports, missing_ports),
            clients: Clients::after_takeover(complaint.is_some(), clients_wait),
            reach: Reach::default(),
            restarts,
            started: Moment(0),
            is_running: true,
            complaint,
            spared_until: Moment(0) + AFTERMATH,
            tidy_at: None,
        };
        monitor.begin_checks(Moment(0), spec);
        monitor
    }

    pub fn past(&self) -> Past {
        Past {
            complaint: self.complaint.clone(),
            clients_wait: self.clients.is_doubted && self.watches_clients(),
            missing_ports: self.ports.missing.clone(),
            restarts: self.restarts,
            named_ports: self.ports.named.clone(),
            called_ports: self.ports.called.clone(),
        }
    }

    fn begin_checks(&mut self, now: Moment, spec: &ServiceSpec) {
        self.options = spec.health_in_force();
        let probe =
            self.options.check.as_ref().and_then(|check| probe_for(check, &spec.program, self.address));
        self.tidy_at = (self.checks.is_some() && probe.is_none()).then_some(now + TICK);
        self.checks = probe.map(|probe| Checks::new(now, probe, self.options.schedule()));
    }

    pub fn configure(&mut self, now: Moment, spec: &ServiceSpec) {
        self.action = spec.on_unhealthy;
        if self.options != spec.health_in_force() {
            self.complaint = None;
            self.clients.excuse();
            self.begin_checks(now, spec);
        }
    }

    pub fn note_start(&mut self, now: Moment, spec: &ServiceSpec, cause: Cause) {
        if cause != Cause::Exit {
            (self.restarts, self.complaint, self.spared_until) = (Restarts::default(), None, now);
        }
        (self.started, self.is_running, self.clients) = (now, true, Clients::default());
        self.reach = Reach::default();
        self.ports.note_start(now, cause);
        self.begin_checks(now, spec);
    }

    /// It has ended, or has been told to.
    pub fn note_end(&mut self, now: Moment) {
        if std::mem::take(&mut self.is_running) {
            self.restarts.note_end(now - self.started);
            self.ports.note(now, &[]);
        }
    }

    pub fn note_ports(&mut self, now: Moment, ports: &[u16]) {
        if self.is_running {
            self.ports.note(now, ports);
        }
    }

    /// Whatever has gone wrong so far may not be the program's fault.
    pub fn excuse(&mut self, now: Moment) {
        self.checks.iter_mut().for_each(|checks| checks.excuse(now));
        self.clients.excuse();
        self.spare(now);
    }

    /// The program has been out of reach until now.
    pub fn spare(&mut self, now: Moment) {
        self.checks.iter_mut().for_each(|checks| checks.spare(now));
        self.spared_until = now + AFTERMATH;
    }

    /// Whether an outage that is over may still be the cause of what is amiss.
    pub fn is_spared(&self, now: Moment) -> bool {
        now < self.spared_until || self.checks.as_ref().is_some_and(Checks::is_excused)
    }

    /// Whether anything is amiss that an outage could have caused.
    pub fn is_troubled(&self, now: Moment) -> bool {
        let is_slow = self.checks.as_ref().and_then(Checks::began).is_some_and(|at| now >= at + TICK);
        let is_amiss = match self.found(now) {
            Condition::Healthy | Condition::Unknown => false,
            Condition::Unproven(_) => self.checks.is_some() || self.ports.is_starting(),
            Condition::Doubtful | Condition::Unhealthy(_) => true,
        };
        self.is_running && (is_amiss || is_slow || self.complaint.is_some())
    }

    fn watches_clients(&self) -> bool {
        self.is_running
            && self.options.check != Some(Check::Off)
            && !self.checks.as_ref().is_some_and(Checks::needs_an_answer)
    }

    /// Whether time alone can change the verdict.
    pub fn needs_ticks(&self, now: Moment) -> bool {
        self.watches_clients() && self.clients.is_watching(now) || self.is_troubled(now)
    }

    pub fn tick(&mut self, now: Moment, has_had_input: bool) -> Option<Examination> {
        self.clients.tick(now, has_had_input).filter(|_| self.watches_clients())
    }

    /// When [`Self::poll`] next has something.
    pub fn deadline(&self) -> Option<Moment> {
        self.checks.as_ref().filter(|_| self.is_running).map(Checks::deadline).or(self.tidy_at)
    }

    pub fn poll(&mut self, now: Moment) -> Option<Examination> {
        let tidy = self.tidy_at.take_if(|at| *at <= now).map(|_| Examination::Tidy);
        tidy.or_else(|| self.checks.as_mut().filter(|_| self.is_running)?.poll(now))
    }

    pub fn hear(&mut self, now: Moment, finding: Finding) {
        match finding {
            Finding::Clients(neglect) => self.clients.hear(neglect),
            Finding::Peers(absence) => self.reach.hear(absence),
            Finding::Checked(check, outcome) => {
                if outcome.is_ok() {
                    self.spared_until = now;
                }
                self.checks.iter_mut().for_each(|checks| checks.hear(now, check, outcome.clone()));
            }
        }
    }

    /// What the program said when it last failed its check.
    pub fn quote(&self) -> Option<&str> {
        Some(self.checks.as_ref()?.failure.as_ref()?.quote.as_str()).filter(|quote| !quote.is_empty())
    }

    /// What this run of the program shows.
    fn found(&self, now: Moment) -> Condition {
        let first = match &self.checks {
            _ if !self.is_running || self.options.check == Some(Check::Off) => return Condition::Unknown,
            Some(checks) => checks.condition(),
            None => self.ports.condition(now),
        };
        match (first, self.watches_clients().then(|| self.clients.condition())) {
            (Condition::Healthy, Some(second)) | (_, Some(second @ Condition::Unhealthy(_))) => second,
            (first, _) => first,
        }
    }

    /// Also says whether the program is to be restarted, once it is known to be in reach.
    pub fn judge(&mut self, now: Moment) -> (Condition, bool) {
        if self.is_running {
            self.restarts.note_run(now - self.started);
        }
        let found = self.found(now);
        // Nobody has said how long this one takes to start.
        let is_starting = self.checks.is_none() && self.ports.is_starting();
        let may_restart = self.action == OnUnhealthy::Restart && !self.is_spared(now) && !is_starting;
        let restarts = may_restart && matches!(found, Condition::Unhealthy(_));
        match &found {
            Condition::Unhealthy(why) => _ = self.complaint.get_or_insert_with(|| why.clone()),
            _ if self.restarts.is_looping() => {
                self.complaint.get_or_insert_with(|| "keeps restarting".to_owned());
            }
            Condition::Healthy | Condition::Unknown if self.is_running => self.complaint = None,
            _ => {}
        }
        (self.complaint.clone().map_or(found, Condition::Unhealthy), restarts)
    }
}
