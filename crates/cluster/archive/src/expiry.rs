//! All that the archive ever deletes. Each deletion rests on something in the same folder, and never on silence.
//!
//! - What precedes a base goes once that has just been read whole, and `--archive` of later points follow it.
//! - The rest of a service's points go when `--archive` has passed since the mark of its end, and the archive has run
//!   for as long. That mark keeps the count, so no clock that jumps can shorten it.
//! - A blob goes once no point that is left needs it.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use control::time::Time;
use model::ServiceId;
use state::ContentHash;

use crate::entry::Entry;
use crate::history::History;

impl History {
    /// The archive has run for so much longer. A power cut may take some of the count back.
    pub fn count_since_ends(&self, has_run: Duration) -> Result<()> {
        let seconds = u32::try_from((has_run.as_millis() + 500) / 1000).unwrap_or(u32::MAX);
        for service in self.services() {
            let mut timeline = self.timeline();
            let Some(end) = timeline.ended(service) else { continue };
            let (counted, path) = (Entry { lag: end.lag.saturating_add(seconds), ..end }, self.path(end));
            match fs::rename(&path, self.path(counted)) {
                // An operator may delete the folder at any time.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                outcome => outcome.with_context(|| format!("can't rename {}", path.display()))?,
            }
            let size = timeline.files.remove(&end).unwrap_or_default();
            timeline.files.insert(counted, size);
        }
        Ok(())
    }

    /// No point may be on its way in, and none be folded.
    pub fn expire(&self, now: Time) -> Result<()> {
        self.services().into_iter().try_for_each(|service| self.delete(self.expired(service, now)?))
    }

    fn services(&self) -> BTreeSet<ServiceId> {
        self.timeline().files.keys().map(|it| it.service).collect()
    }

    fn expired(&self, service: ServiceId, now: Time) -> Result<Vec<Entry>> {
        let mut own =
            Vec::from_iter(self.timeline().files.keys().copied().filter(|it| it.service == service));
        let Some(last) = own.iter().rfind(|it| it.is_point()) else { return Ok(own) };
        // An earlier point may have another --archive.
        let Ok(keep) = self.label(*last).map(|it| it.keep) else { return Ok(Vec::new()) };
        let since = |end: Entry| now.since(end.time).min(Duration::from_secs(end.lag.into()));
        if self.timeline().ended(service).is_some_and(|end| since(end) >= keep) {
            return Ok(own);
        }
        let Some(base) = self.timeline().first_to_keep(service, keep) else { return Ok(Vec::new()) };
        own.retain(|it| *it < base);
        if !own.is_empty() {
            self.verify(base)?;
        }
        Ok(own)
    }

    fn delete(&self, expired: Vec<Entry>) -> Result<()> {
        if expired.is_empty() {
            return Ok(());
        }
        let mut unneeded = BTreeSet::new();
        self.for_each_need(expired.iter().copied().filter(Entry::is_point), |blobs| {
            unneeded.extend(blobs.unwrap_or_default());
            true
        });
        // The latest first, and marks last, so that what an interruption leaves is a history too.
        let (points, marks): (Vec<_>, Vec<_>) = expired.into_iter().rev().partition(Entry::is_point);
        for entry in points.into_iter().chain(marks) {
            let mut timeline = self.timeline();
            self.remove(self.path(entry))?;
            timeline.files.remove(&entry);
            timeline.damaged.remove(&entry);
        }
        // A power cut must not bring back a point whose blobs are gone.
        files::sync_folder(&self.folder)?;
        let left = Vec::from_iter(self.timeline().points());
        self.for_each_need(left.into_iter(), |blobs| {
            unneeded.retain(|it| blobs.as_ref().is_ok_and(|needed| !needed.contains(it)));
            !unneeded.is_empty()
        });
        unneeded.into_iter().try_for_each(|blob| self.remove_blob(blob))
    }

    /// Tells `take` what the points need, once for each change, until it returns false.
    fn for_each_need(
        &self,
        points: impl Iterator<Item = Entry>,
        mut take: impl FnMut(Result<BTreeSet<ContentHash>>) -> bool,
    ) {
        let mut seen = BTreeSet::new();
        let labels = points.map(|point| self.label(point));
        let mut news =
            labels.filter(|it| it.as_ref().ok().is_none_or(|it| seen.insert((it.needs, it.claimed))));
        news.all(|label| take(label.and_then(|it| self.blobs_of(&it))));
    }
}
