//! Which backups there are. Each is a small file, named for its time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use model::{ServiceId, ServiceName};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::folder::{INCOMING, SERVICES, damaged, names_in, sync};
use crate::turns::Turn;
use crate::{Backup, Vault};

/// The end of the name of a file which says that a service had been removed by then. It holds that service's id.
const REMOVED: &str = ".removed";
const LATEST: &str = "latest";
/// Between the times in two files' names.
const LEAST_STEP: Duration = Duration::from_millis(1);

/// Of what is said about a backup. One from before 0.4 names no cluster.
#[derive(Deserialize)]
struct Maker {
    cluster: String,
    id: ServiceId,
}

impl Vault {
    /// Those that have any backup, in order.
    pub fn services(&self) -> Result<Vec<ServiceName>> {
        let mut names = names_in(&self.0.path.join(SERVICES), |name| name.parse::<ServiceName>().ok())?;
        names.retain(|name| !self.times(*name).is_ok_and(|times| times.is_empty()));
        names.sort();
        Ok(names)
    }

    /// Those of a service's backups, the oldest first.
    pub fn times(&self, name: ServiceName) -> Result<Vec<SystemTime>> {
        let mut times = names_in(&self.folder_of(name), parse_time)?;
        times.sort();
        Ok(times)
    }

    pub fn about<About: DeserializeOwned>(&self, name: ServiceName, time: SystemTime) -> Result<About> {
        Ok(self.backup(name, time)?.about)
    }

    /// When a backup was made, by the clock of that moment. A damaged one goes by its name, and is refused when it is read.
    pub fn date_of(&self, name: ServiceName, time: SystemTime) -> SystemTime {
        self.backup::<IgnoredAny>(name, time).ok().and_then(|backup| backup.dated).unwrap_or(time)
    }

    /// The first time after that backup at which its service, `id`, was found removed. Another cluster's may have the name too.
    pub fn removal_after(
        &self,
        name: ServiceName,
        id: ServiceId,
        time: SystemTime,
    ) -> Result<Option<SystemTime>> {
        let next = self.times(name)?.into_iter().find(|next| *next > time);
        let is_of_it = |removal: &SystemTime| {
            let contents = self.0.read(&self.folder_of(name).join(format_time(*removal) + REMOVED));
            match contents.ok().and_then(|it| serde_json::from_slice::<ServiceId>(&it).ok()) {
                Some(removed) => removed == id,
                // Before 0.4 it was empty, and about the latest backup.
                None => next.is_none_or(|next| *removal < next),
            }
        };
        Ok(self.removals(name)?.into_iter().filter(|removal| *removal > time).filter(is_of_it).min())
    }

    pub fn note_removal(&self, name: ServiceName, id: ServiceId) -> Result<()> {
        let (staging, time) = (self.0.path.join(INCOMING), self.next_time(name, now()?)?);
        self.write_for(&staging, name, (time, REMOVED), |_| serde_json::to_vec(&id)).map(drop)
    }

    /// Notes each service's last backup, and the last that each cluster has made of it. Removed services are left out,
    /// since an operator may delete their backups.
    pub fn note_latest(&self) -> Result<()> {
        let (mut latest, mut by_cluster) = (BTreeMap::new(), BTreeMap::new());
        for name in self.services()? {
            let times = self.times(name)?;
            if let Some(&time) = times.last()
                && self.removals(name)?.iter().all(|removal| *removal <= time)
            {
                latest.insert(name, time);
            }
            let made = times
                .into_iter()
                .filter_map(|time| self.maker(name, time).map(|it| (it.cluster, (it.id, time))));
            for (cluster, (id, time)) in BTreeMap::from_iter(made) {
                if self.removal_after(name, id, time)?.is_none() {
                    by_cluster.insert((name, cluster), time);
                }
            }
        }
        // Release 0.4 reads only the first.
        self.0.write(&self.0.path.join(LATEST), &postcard::to_stdvec(&(latest, by_cluster))?).map(drop)
    }

    fn maker(&self, name: ServiceName, time: SystemTime) -> Option<Maker> {
        self.about(name, time).ok()
    }

    /// Fails if a backup that was [noted](Self::note_latest) and `is_wanted` has gone, with no later one of its cluster
    /// in its place.
    pub fn require_latest(
        &self,
        is_wanted: impl Fn(ServiceName, Option<&str>, SystemTime) -> bool,
    ) -> Result<()> {
        let path = self.0.path.join(LATEST);
        let check = || {
            let bytes = self.0.read(&path)?;
            let (latest, rest): (BTreeMap<_, _>, _) =
                postcard::take_from_bytes(&bytes).with_context(|| damaged(&path))?;
            let by_cluster: BTreeMap<(ServiceName, String), SystemTime> = match rest {
                [] => BTreeMap::new(),
                rest => postcard::from_bytes(rest).with_context(|| damaged(&path))?,
            };
            let of_one =
                by_cluster.iter().map(|((name, cluster), time)| (*name, Some(cluster.as_str()), *time));
            let attributed = BTreeSet::from_iter(of_one.clone().map(|(name, _, time)| (name, time)));
            let of_any = latest.into_iter().filter(|it| !attributed.contains(it));
            let mut noted = of_any.map(|(name, time)| (name, None, time)).chain(of_one);
            noted.try_for_each(|(name, cluster, time)| {
                let is_own = |later| {
                    cluster.is_none() || self.maker(name, later).map(|it| it.cluster).as_deref() == cluster
                };
                ensure!(
                    !is_wanted(name, cluster, time)
                        || self.times(name)?.into_iter().any(|it| it == time || it > time && is_own(it)),
                    "{} is missing",
                    self.file_of(name, time).display()
                );
                Ok(())
            })
        };
        let advice =
            || format!("the folder is not whole (to do with what it has, delete {})", path.display());
        if path.try_exists()? { check().with_context(advice) } else { Ok(()) }
    }

    /// Their chunks stay until the next [sweep](Self::sweep).
    pub fn forget(&self, name: ServiceName, time: SystemTime) -> Result<()> {
        remove(&self.file_of(name, time))
    }

    pub(crate) fn backup<About: DeserializeOwned>(
        &self,
        name: ServiceName,
        time: SystemTime,
    ) -> Result<Backup<About>> {
        let path = self.file_of(name, time);
        let backup: Backup<About> =
            serde_json::from_slice(&self.0.read(&path)?).with_context(|| damaged(&path))?;
        ensure!((backup.name, backup.time) == (name, time), "{} is another backup's file", path.display());
        Ok(backup)
    }

    /// Gives the time that names it, and its file's size.
    pub(crate) fn add(&self, turn: &Turn, mut backup: Backup<impl Serialize>) -> Result<(SystemTime, u64)> {
        self.write_for(turn.path(), backup.name, (backup.time, ""), |time| {
            backup.time = time;
            serde_json::to_vec(&backup)
        })
    }

    /// After a clock has been set back, the newest backup must not pass for the oldest, and be pruned.
    pub(crate) fn next_time(&self, name: ServiceName, now: SystemTime) -> Result<SystemTime> {
        let latest = self.times(name)?.into_iter().chain(self.removals(name)?).max();
        Ok(latest.map_or(now, |latest| now.max(latest + LEAST_STEP)))
    }

    fn removals(&self, name: ServiceName) -> Result<Vec<SystemTime>> {
        names_in(&self.folder_of(name), |file| parse_time(file.strip_suffix(REMOVED)?))
    }

    pub(crate) fn folder_of(&self, name: ServiceName) -> PathBuf {
        self.0.path.join(SERVICES).join(name.as_str())
    }

    pub(crate) fn file_of(&self, name: ServiceName, time: SystemTime) -> PathBuf {
        self.folder_of(name).join(format_time(time))
    }

    /// Names the file for the first time from `time` on that is free: another command may have picked the same one.
    fn write_for(
        &self,
        staging: &Path,
        name: ServiceName,
        (mut time, ending): (SystemTime, &str),
        mut contents: impl FnMut(SystemTime) -> serde_json::Result<Vec<u8>>,
    ) -> Result<(SystemTime, u64)> {
        let folder = self.folder_of(name);
        loop {
            if let Some(size) =
                self.0.write_new(staging, &folder.join(format_time(time) + ending), &contents(time)?)?
            {
                folder.ancestors().take(3).try_for_each(sync)?;
                return Ok((time, size));
            }
            time += LEAST_STEP;
        }
    }
}

/// Another command may have been first.
pub fn remove(file: &Path) -> Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("can't delete {}", file.display())),
    }
}

/// No finer than a file's name has it.
pub fn now() -> Result<SystemTime> {
    parse_time(&format_time(SystemTime::now())).context("the clock is wrong")
}

/// Some file systems take no colon.
pub fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string().replace(':', "_")
}

pub fn parse_time(file: &str) -> Option<SystemTime> {
    humantime::parse_rfc3339(&file.replace('_', ":")).ok().filter(|time| format_time(*time) == file)
}
