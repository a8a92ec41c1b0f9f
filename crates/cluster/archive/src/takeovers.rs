//! The archive's steps in a takeover. Each can be repeated.
//!
//! A name that is marked as taken gets no more points, so its last one stays the last. The mark of an end on that point
//! says that the service has gone live here.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use control::sites::{CopyState, Kept, StandbyCopy, Titles};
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
        let gist = history.gist(last);
        let point = gist.map(|it| TakenPoint { service: last.service, revision: it.revision });
        let state = match (self.titles.is_taken(name), has_ended) {
            // The site may be lost between the release and the mark of the end.
            (false, false) if point.is_some_and(|it| self.titles.is_released(it)) => CopyState::Ended,
            (false, false) => CopyState::Ready,
            (true, false) => CopyState::BeingTaken,
            (true, true) => CopyState::Taken,
            (false, true) => CopyState::Ended,
        };
        let address = gist.map(|it| it.address);
        let age_ms = last.age(self.shared.now_by_any_clock()).as_millis() as u64;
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
        let label = history.any_label(point)?;
        let taken = TakenPoint { service: point.service, revision: label.revision };
        self.titles.take((name, label.particulars.address), taken)?;
        *is_closed = true;
        Ok(copy.time)
    }

    pub fn finish(&self, name: ServiceName, history: &History) -> Result<()> {
        let _gate = history.gate();
        let last = history.timeline().choose(None);
        match last.zip(self.copy(name, history)) {
            Some((last, copy)) if copy.state == CopyState::BeingTaken => {
                history.end(last.service, self.shared.now_by_any_clock())
            }
            _ => Ok(()),
        }
    }

    /// The names and addresses that the other site has, as far as this one knows.
    pub fn kept(&self) -> Kept {
        let mut kept = Kept { titles: self.titles.addresses(), ..Kept::default() };
        // The copy of one that has gone live here may have expired.
        kept.titles.retain(|(name, _)| !self.titles.is_taken(*name));
        for (StandbyCopy { name, time, state, .. }, address) in self.known_copies() {
            kept.titles.extend(state.may_be_taken().then_some((name, address)));
            kept.being_taken.extend((state == CopyState::BeingTaken).then_some((name, address, time)));
        }
        kept
    }

    /// See [`control::titles::Report::claims`]. The other site is known to have those that are `listed`.
    pub fn claims(&self, listed: &Titles) -> Titles {
        let mut claims = self.titles.addresses();
        claims.retain(|(name, _)| self.titles.is_taken(*name));
        let is_claimed = |(copy, address): &(StandbyCopy, _)| match copy.state {
            CopyState::Ready => !listed.contains(&(copy.name, *address)),
            state => state != CopyState::Ended,
        };
        claims.extend(self.known_copies().filter(is_claimed).map(|(copy, address)| (copy.name, address)));
        claims
    }

    /// The addresses of the names that are marked as taken. For a mark of release 0.4, only its copy says.
    pub fn marked(&self) -> Titles {
        let mut marked = self.titles.addresses();
        marked.extend(self.known_copies().map(|(copy, address)| (copy.name, address)));
        marked.retain(|(name, _)| self.titles.is_taken(*name));
        marked
    }

    /// It reads no folder.
    fn known_copies(&self) -> impl Iterator<Item = (StandbyCopy, Ipv4Addr)> {
        let copies =
            self.keepers.histories().into_iter().filter_map(|(name, history)| self.copy(name, &history));
        copies.filter_map(|copy| copy.address.map(|address| (copy, address)))
    }
}
