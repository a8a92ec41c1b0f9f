//! The archive's steps in a takeover. Each can be repeated.
//!
//! A name that is marked as taken gets no more points, so its last one stays the last. The mark of an end on that point
//! says that the service has gone live here.

use anyhow::{Context, Result, ensure};
use control::sites::{CopyState, StandbyCopy};
use control::time::Time;
use model::ServiceName;

use crate::history::{self, History};
use crate::sites::Site;
use crate::titles::TakenPoint;

impl Site {
    pub fn copies(&self) -> Result<Vec<StandbyCopy>> {
        let mut copies = Vec::new();
        for name in history::names_in(&self.shared.files)? {
            let history = self.keepers.history(name);
            history.scan()?;
            copies.extend(self.copy(name, &history));
        }
        copies.sort_by_key(|it| it.name);
        Ok(copies)
    }

    fn copy(&self, name: ServiceName, history: &History) -> Option<StandbyCopy> {
        let last = history.timeline().choose(None)?;
        let has_ended = history.timeline().ended(last.service).is_some();
        let label = history.any_label(last).ok();
        let point = label.as_ref().map(|it| TakenPoint { service: last.service, revision: it.revision });
        let state = match (self.titles.is_taken(name), has_ended) {
            // The site may be lost between the release and the mark of the end.
            (false, false) if point.is_some_and(|it| self.titles.is_released(it)) => CopyState::Ended,
            (false, false) => CopyState::Ready,
            (true, false) => CopyState::BeingTaken,
            (true, true) => CopyState::Taken,
            (false, true) => CopyState::Ended,
        };
        let address = label.map(|it| it.particulars.address);
        let age_ms = last.age(self.now()).as_millis() as u64;
        Some(StandbyCopy { name, address, time: last.time, age_ms, state })
    }

    /// Gives the time of the last point.
    pub fn take(&self, name: ServiceName, history: &History, time: Time) -> Result<Time> {
        let mut is_closed = history.gate();
        let copy = self.copy(name, history).with_context(|| format!("there is no copy of {name}"))?;
        ensure!(copy.state != CopyState::Taken, "{name} has just been taken over by another command");
        ensure!(
            copy.state != CopyState::Ended,
            "{name} has just been removed there, or given this standby up"
        );
        let point = history.timeline().choose(Some(time)).filter(|it| it.time == time);
        let point = point.with_context(|| format!("the point of {time} has just expired"))?;
        let revision = history.any_label(point)?.revision;
        self.titles.take(name, TakenPoint { service: point.service, revision })?;
        *is_closed = true;
        Ok(copy.time)
    }

    pub fn finish(&self, name: ServiceName, history: &History) -> Result<()> {
        let _gate = history.gate();
        let last = history.timeline().choose(None);
        match last.zip(self.copy(name, history)) {
            Some((last, copy)) if copy.state == CopyState::BeingTaken => {
                history.end(last.service, self.now())
            }
            _ => Ok(()),
        }
    }

    /// After a restart, the other site's clock may never be heard again.
    fn now(&self) -> Time {
        self.shared.now().unwrap_or_else(|_| Time::now())
    }
}
