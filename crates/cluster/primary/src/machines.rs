//! What an operator should know of a program that has moved between machines which may differ.

use std::time::Duration;

use model::NodeId;
use serde::{Deserialize, Serialize};
use state::{Kind, RecordKey, RecordSink, RecordSource};

use crate::{Primary, Sandbox};

const ORIGINS: RecordKey = RecordKey { kind: Kind(166), id: 0, part: 0 };
const MAX_FOREIGN_FILES: usize = 8;
const CLOCK_ERROR_WORTH_TELLING: Duration = Duration::from_secs(3);

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// The machine on which the program began. If that is unknown, every machine is another.
    first: Option<NodeId>,
    /// The last few system files that came from others.
    foreign_files: Vec<String>,
}

/// Which machines a program's system files have come from.
pub(crate) struct Origins {
    saved: Saved,
    is_new: bool,
    is_abroad: bool,
    has_changed: bool,
}

impl Origins {
    /// `is_new` says that no program has been started in the image.
    pub fn load(records: &dyn RecordSource, is_new: bool) -> Self {
        let saved =
            records.records(ORIGINS.kind).next().and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
        Self { saved: saved.unwrap_or_default(), is_new, is_abroad: false, has_changed: false }
    }

    fn arrive_on(&mut self, node: NodeId) {
        if self.is_new {
            (self.saved.first, self.has_changed) = (Some(node), true);
        }
        self.is_abroad = self.saved.first != Some(node);
    }

    pub fn note_opened(&mut self, paths: Vec<String>) {
        if self.is_abroad && !paths.is_empty() {
            let files = &mut self.saved.foreign_files;
            files.extend(paths);
            files.drain(..files.len().saturating_sub(MAX_FOREIGN_FILES));
            self.has_changed = true;
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        if std::mem::take(&mut self.has_changed) {
            records.put(ORIGINS, &postcard::to_stdvec(&self.saved).expect("plain data serializes"));
        }
    }
}

impl<S: Sandbox> Primary<S> {
    pub(crate) fn arrive_on(&mut self, node: NodeId) {
        self.ledger.origins.arrive_on(node);
        if !self.sandbox.has_program() {
            return;
        }
        let (service, machine) = (self.sandbox.time_of_day(), S::wall_clock());
        let error = machine.abs_diff(service);
        if error >= CLOCK_ERROR_WORTH_TELLING {
            let (seconds, side) = (error.as_secs(), if machine > service { "ahead of" } else { "behind" });
            let text =
                format!("the clock of {node} is {seconds} s {side} the service's, which keeps its own time");
            tracing::warn!("{text}");
            self.ledger.remark(self.sandbox.records_mut(), &text);
        }
    }

    pub fn foreign_files(&self) -> Vec<String> {
        self.ledger.origins.saved.foreign_files.clone()
    }
}
