//! The primary's own [`records`], as they will be after the open epoch. A cut saves those that have changed.

use std::time::Duration;

use bytes::Bytes;
use model::{Assignment, FailedStop, ProgramState, ServiceSpec};
use state::{Moment, RecordSink, RecordSource};
use wire::packet::Headers;

use crate::connect_to::Writers;
use crate::health::Health;
use crate::life::{FIRST_RESTART_DELAY, Life};
use crate::machines::Origins;
use crate::orphans::Orphans;
use crate::records::{self, LogTail};
use crate::reloads::Reload;
use crate::{DiskUse, Sandbox};

/// What operators may see of the program, once its epoch is committed.
#[derive(Clone)]
pub struct Visible {
    pub state: ProgramState,
    pub log_end: u64,
    pub revision: u64,
    pub killed_by: Option<u64>,
    pub failed_stop: Option<FailedStop>,
    pub refused_files: Option<String>,
    /// Unknown to a new primary until its first cut.
    pub disk: DiskUse,
}

pub(crate) struct Ledger<F> {
    /// Whether the open epoch must be cut for the ledger's sake.
    pub changed: bool,
    pub life: Life<F>,
    pub record: records::Record,
    /// Of the program that runs, or that ran last.
    pub spec: ServiceSpec,
    pub health: Health,
    pub origins: Origins,
    pub writers: Writers,
    pub orphans: Orphans,
    pub has_spoken: bool,
    /// It is not saved.
    pub has_let_go_of_blob: bool,
    pub killed_by: Option<u64>,
    pub failed_stop: Option<FailedStop>,
    pub reload: Option<Reload<F>>,
    pub refused_files: Option<String>,
    /// When the program last started, or this primary did.
    pub started_at: Moment,
    pub restart_delay: Duration,
    pub wall_clock: fn() -> Duration,
    pub is_stop_saved: bool,
    is_spec_saved: bool,
    log: LogTail,
}

impl<F> Ledger<F> {
    pub fn load<S: Sandbox<Setup = F>>(now: Moment, sandbox: &S, assignment: &Assignment) -> Self {
        let saved = sandbox.records();
        let (record, saved_spec) = (records::record(saved), records::spec(saved));
        let is_spec_saved = saved_spec.is_some();
        let spec = saved_spec.unwrap_or_else(|| assignment.spec.clone());
        Self {
            changed: false,
            life: records::program_state(saved).into(),
            health: Health::load(now, saved, assignment.address, &spec),
            origins: Origins::load(saved, !sandbox.can_restore()),
            writers: Writers::load(saved, assignment.service),
            orphans: Orphans::load(now, saved),
            has_spoken: records::has_spoken(saved),
            killed_by: records::killed_by(saved).filter(|_| !record.is_of_another(assignment.service)),
            failed_stop: records::failed_stop(saved).filter(|_| !record.is_of_another(assignment.service)),
            reload: None,
            refused_files: records::refused_files(saved)
                .filter(|_| !record.is_of_another(assignment.service)),
            has_let_go_of_blob: false,
            started_at: now,
            restart_delay: FIRST_RESTART_DELAY,
            wall_clock: S::wall_clock,
            is_stop_saved: records::is_stopping(saved),
            is_spec_saved,
            log: LogTail::load(saved),
            record,
            spec,
        }
    }

    pub fn visible(&self, disk: DiskUse) -> Visible {
        let (state, log_end) = (self.life.state(), self.log.end());
        let (killed_by, failed_stop, refused_files) =
            (self.killed_by, self.failed_stop.clone(), self.refused_files.clone());
        Visible {
            state,
            log_end,
            revision: self.record.revision,
            killed_by,
            failed_stop,
            refused_files,
            disk,
        }
    }

    pub fn set_spec(&mut self, spec: ServiceSpec) {
        self.health.configure(&spec);
        self.has_let_go_of_blob |= spec.program.files() != self.spec.program.files();
        (self.spec, self.is_spec_saved, self.changed) = (spec, false, true);
    }

    pub fn append_to_log(&mut self, records: &mut dyn RecordSink, text: &[u8]) {
        self.log.append(records, (self.wall_clock)(), text);
    }

    /// Adds a line of our own to the program's log.
    pub fn remark(&mut self, records: &mut dyn RecordSink, text: &str) {
        self.append_to_log(records, format!("understudy: {text}\n").as_bytes());
        self.changed = true;
    }

    /// For the packets of the epoch that is being cut.
    pub fn note_packets(&mut self, records: &mut dyn RecordSink, packets: &[Bytes]) {
        self.changed |= self.health.note_packets(packets);
        let says_anything = |packet: &Bytes| Headers::of(packet).is_none_or(|headers| headers.matters());
        if !self.has_spoken && packets.iter().any(says_anything) {
            self.has_spoken = true;
            records::set_spoken(records);
        }
    }

    pub fn save(&mut self, records: &mut (impl RecordSource + RecordSink)) {
        if !std::mem::take(&mut self.changed) {
            return;
        }
        records::set_program_state(records, &self.life.state());
        if !self.is_spec_saved && self.spec.standby.is_none() {
            records::note_end_of_bond(records);
        }
        records::set_record(records, &self.record);
        if !std::mem::replace(&mut self.is_spec_saved, true) {
            records::set_spec(records, &self.spec);
        }
        records::set_killed_by(records, self.killed_by);
        records::set_failed_stop(records, self.failed_stop.as_ref());
        records::set_refused_files(records, self.refused_files.as_deref());
        let stop = self.life.stop().map(|stop| &stop.saved);
        if std::mem::replace(&mut self.is_stop_saved, stop.is_some()) || stop.is_some() {
            records::set_stop(records, stop);
        }
        self.health.save(records);
    }
}
