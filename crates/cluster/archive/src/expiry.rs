//! All that the archive ever deletes. Each deletion rests on something in the same folder, and never on silence.
//!
//! - What precedes a base goes once that has just been read whole, and `--archive` of later points follow it.
//! - The rest of a service's points go when `--archive` has passed since the mark of its end.
//! - A blob goes once no point that is left needs it.

use std::collections::BTreeSet;

use anyhow::Result;
use control::time::Time;
use model::ServiceId;
use state::ContentHash;

use crate::entry::Entry;
use crate::history::History;

impl History {
    /// No point may be on its way in, and none be folded.
    pub fn expire(&self, now: Time) -> Result<()> {
        let services = BTreeSet::from_iter(self.timeline().files.keys().map(|it| it.service));
        services.into_iter().try_for_each(|service| self.delete(self.expired(service, now)?))
    }

    fn expired(&self, service: ServiceId, now: Time) -> Result<Vec<Entry>> {
        let mut own =
            Vec::from_iter(self.timeline().files.keys().copied().filter(|it| it.service == service));
        let Some(last) = own.iter().rfind(|it| it.is_point()) else { return Ok(own) };
        // An earlier point may have another --archive.
        let Ok(keep) = self.label(*last).map(|it| it.keep) else { return Ok(Vec::new()) };
        if self.timeline().ended(service).is_some_and(|end| now.since(end) >= keep) {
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
