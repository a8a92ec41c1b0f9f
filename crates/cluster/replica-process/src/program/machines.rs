//! What an operator should know of a program that has moved between machines which may differ.

use std::time::Duration;

use model::NodeId;
use sandbox::base::MAX_SYSTEM_FILES_TOLD;
use serde::{Deserialize, Serialize};
use state::{Kind, RecordKey, RecordSink, RecordSource};

use super::{Program, Run};

const ORIGINS: RecordKey = RecordKey { kind: Kind(166), id: 0, part: 0 };
const CLOCK_ERROR_WORTH_TELLING: Duration = Duration::from_secs(3);

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// The machine on which the program began. If that is unknown, every machine is another.
    first: Option<NodeId>,
    /// The last few system files that came from others.
    foreign_files: Vec<String>,
}

/// Which machines a program's system files have come from.
pub(super) struct Origins {
    saved: Saved,
    is_new: bool,
    is_abroad: bool,
    has_changed: bool,
}

impl Origins {
    pub fn load(image: &image::Image) -> Self {
        let saved =
            image.records(ORIGINS.kind).next().and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
        let is_new = !sandbox::Sandbox::can_restore(image);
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
            files.drain(..files.len().saturating_sub(MAX_SYSTEM_FILES_TOLD));
            self.has_changed = true;
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        if std::mem::take(&mut self.has_changed) {
            records.put(ORIGINS, &postcard::to_stdvec(&self.saved).expect("plain data serializes"));
        }
    }
}

impl Program {
    pub fn arrive_on(&mut self, node: NodeId) {
        self.ledger.origins.arrive_on(node);
        let Run::Sandbox(sandbox) = &mut self.run else { return };
        let (service, machine) = (sandbox.time_of_day(), sandbox::wall_clock());
        let error = machine.abs_diff(service);
        if error >= CLOCK_ERROR_WORTH_TELLING {
            let (seconds, side) = (error.as_secs(), if machine > service { "ahead of" } else { "behind" });
            let text =
                format!("the clock of {node} is {seconds} s {side} the service's, which keeps its own time");
            tracing::warn!("{text}");
            self.ledger.remark(sandbox.image_mut(), &text);
        }
    }

    pub fn foreign_files(&self) -> Vec<String> {
        self.ledger.origins.saved.foreign_files.clone()
    }
}
