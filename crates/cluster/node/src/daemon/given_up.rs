//! The copies that this node has given up, and keeps for a while in case their services come back.
//!
//! Such a copy only ever [shortens a new one](hosting::earlier). It has no process, no assignment and no marker, and is
//! in no report. So deleting one is always safe, and every doubt is settled that way.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use control::fleet::MOST_KEPT;
use hosting::folder::{self, EARLIER, Folder};
use parking_lot::Mutex;
use wire::ServiceId;

const KEPT_FOR: Duration = Duration::from_secs(3600);
pub(super) const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// They leave this part of the disk free, or else so many bytes. That outlasts a review at any rate of writing.
const FREE_PART: u64 = 5;
const PLENTY: u64 = 4 << 30;

/// Whoever takes a copy out of the map has its folder to itself. Nothing waits for the disk under the lock.
pub(super) struct GivenUp {
    folder: Folder,
    copies: Mutex<BTreeMap<ServiceId, KeptCopy>>,
}

struct KeptCopy {
    /// The replica's whole folder, but for its assignment. Unlike what is in it, that is the daemon's own.
    path: PathBuf,
    since: SystemTime,
    bytes: u64,
}

impl KeptCopy {
    fn at(path: PathBuf) -> Option<(ServiceId, Self)> {
        let (service, seconds) = path.file_name()?.to_str()?.split_once('-')?;
        let since = SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds.parse().ok()?))?;
        let store =
            Some(path.join("store")).filter(|it| it.symlink_metadata().is_ok_and(|it| it.is_dir()))?;
        let files = fs::read_dir(store).ok()?.map_while(|entry| entry.ok()?.metadata().ok());
        let bytes = files.map(|it| it.blocks().saturating_mul(512)).fold(0, u64::saturating_add);
        Some((service.parse().ok()?, Self { path, since, bytes }))
    }
}

/// What the disk has free beyond what kept copies must leave, which may be less than nothing.
pub(super) fn spare_room(folder: &Path) -> i64 {
    // Some file systems give no figures.
    let Some(disk) = rustix::fs::statvfs(folder).ok().filter(|it| it.f_blocks > 0) else { return -1 };
    let [free, all] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
    free.checked_signed_diff(PLENTY.min(all / FREE_PART)).unwrap_or(i64::MAX)
}

impl GivenUp {
    pub fn open(folder: Folder) -> Self {
        let given_up = Self { folder, copies: Mutex::default() };
        let found = fs::read_dir(given_up.folder.given_up()).into_iter().flatten().map_while(Result::ok);
        found.for_each(|entry| given_up.list(entry.path()));
        given_up
    }

    fn list(&self, path: PathBuf) {
        let unwanted = match KeptCopy::at(path.clone()) {
            Some((service, copy)) => self.copies.lock().insert(service, copy).map(|older| older.path),
            None => Some(path),
        };
        unwanted.inspect(|path| self.delete(path));
    }

    /// Each with the bytes that it takes.
    pub fn all(&self) -> BTreeMap<ServiceId, u64> {
        self.copies.lock().iter().map(|(service, copy)| (*service, copy.bytes)).collect()
    }

    /// For a replica whose process has ended.
    pub fn keep(&self, service: ServiceId, now: SystemTime) -> io::Result<()> {
        let seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let place = self.folder.given_up().join(format!("{service}-{seconds}"));
        self.folder.take_away(service, |replica| {
            match folder::create_private(&self.folder.given_up()).and_then(|()| fs::rename(replica, &place)) {
                Ok(()) => self.list(place),
                Err(_) => self.folder.throw_away(replica)?,
            }
            Ok(())
        })
    }

    /// Puts a service's copy into the folder of its new replica, if the disk has `room` for that one's files beside it.
    pub fn hand_back(&self, service: ServiceId, room: i64) {
        let Some(copy) = self.copies.lock().remove(&service) else { return };
        if copy.bytes.cast_signed() <= room {
            let _ = fs::rename(copy.path.join("store"), self.folder.replica(service).join(EARLIER));
        }
        self.delete(&copy.path);
    }

    /// Deletes those that are not wanted, and those whose time is up. A clock that has gone back ends it too.
    /// Returns whose they were.
    pub fn review(&self, now: SystemTime, is_wanted: impl Fn(ServiceId) -> bool) -> Vec<ServiceId> {
        let is_recent = |copy: &KeptCopy| now.duration_since(copy.since).is_ok_and(|age| age < KEPT_FOR);
        let is_due = |service: &ServiceId, copy: &mut KeptCopy| !is_wanted(*service) || !is_recent(copy);
        let due = Vec::from_iter(self.copies.lock().extract_if(.., is_due));
        due.iter().for_each(|(_, copy)| self.delete(&copy.path));
        due.into_iter().map(|(service, _)| service).collect()
    }

    /// Deletes the oldest, in a hurry, until the disk has room again and they are few enough to be listed in etcd.
    pub fn make_room(&self, room: impl Fn() -> i64, free_base_files: impl Fn(ServiceId)) {
        let count = || self.copies.lock().len();
        while count() > MOST_KEPT || count() > 0 && room() < 0 {
            let copies = self.copies.lock();
            let oldest =
                copies.iter().min_by_key(|(_, copy)| copy.since).map(|(id, it)| (*id, it.path.clone()));
            drop(copies);
            // It stays on the list meanwhile, since the disk doesn't count as full while any is.
            let Some((service, path)) = oldest else { return };
            tracing::info!(%service, "deleting a kept copy for want of room");
            let _ = image::store::delete_at_once(&path);
            free_base_files(service);
            self.copies.lock().extract_if(service..=service, |_, copy| copy.path == path).for_each(drop);
        }
    }

    fn delete(&self, path: &Path) {
        // The next start tries again.
        if let Err(error) = self.folder.throw_away(path) {
            tracing::warn!("can't delete {}: {error}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const SIZE: usize = 64 << 10;

    /// A node that has given up service 1 three minutes ago, 2 two minutes ago, and 3 one.
    fn three_copies() -> (tempfile::TempDir, GivenUp, SystemTime) {
        let (scratch, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let given_up = GivenUp::open(Folder(scratch.path().into()));
        for number in 1..=3 {
            let (folder, service) = (&given_up.folder, ServiceId(number));
            fs::create_dir_all(folder.store(service)).unwrap();
            fs::write(folder.store(service).join("checkpoint"), [1; SIZE]).unwrap();
            fs::write(folder.assignment(service), "").unwrap();
            given_up.keep(service, now - MINUTE * (4 - number as u32)).unwrap();
        }
        (scratch, given_up, now)
    }

    /// As a daemon would find them that started now.
    fn on_disk(given_up: &GivenUp) -> Vec<u64> {
        let found = GivenUp::open(given_up.folder.clone()).all();
        assert_eq!(found, given_up.all());
        found.into_keys().map(|service| service.0).collect()
    }

    #[test]
    fn a_kept_copy_is_no_replica_and_lasts_an_hour_unless_its_service_is_removed() {
        let (_scratch, given_up, now) = three_copies();
        assert_eq!((given_up.folder.services().unwrap(), on_disk(&given_up)), (vec![], vec![1, 2, 3]));
        given_up.review(now + 56 * MINUTE, |service| service.0 != 3);
        assert_eq!(on_disk(&given_up), [1, 2]);
        given_up.review(now + 57 * MINUTE, |_| true);
        assert_eq!(on_disk(&given_up), [2]);
        given_up.review(now - 10 * MINUTE, |_| true);
        assert_eq!(on_disk(&given_up), [0; 0]);
    }

    #[test]
    fn a_disk_that_fills_gives_up_the_oldest_first_and_no_more_than_it_must() {
        let (_scratch, given_up, _) = three_copies();
        let folders = || fs::read_dir(given_up.folder.given_up()).unwrap().count() as i64;
        given_up.make_room(|| 2 - folders(), |service| assert_eq!(service.0, 1));
        assert_eq!(on_disk(&given_up), [2, 3]);
        given_up.make_room(|| -1, drop);
        assert_eq!(on_disk(&given_up), [0; 0]);
    }

    #[test]
    fn a_new_replica_is_handed_the_copy_only_if_both_fit_and_never_as_its_store() {
        let (_scratch, given_up, _) = three_copies();
        let is_handed_back = |number, room| {
            let replica = given_up.folder.replica(ServiceId(number));
            fs::create_dir(&replica).unwrap();
            given_up.hand_back(ServiceId(number), room);
            assert!(!given_up.folder.store(ServiceId(number)).exists());
            replica.join(EARLIER).join("checkpoint").exists()
        };
        assert!(is_handed_back(1, 1 << 20) && !is_handed_back(2, SIZE as i64 / 2));
        assert_eq!(on_disk(&given_up), [3]);
    }

    #[test]
    fn a_link_in_the_place_of_a_store_is_not_followed() {
        let (scratch, given_up, now) = three_copies();
        let (service, elsewhere) = (ServiceId(4), scratch.path().join("elsewhere"));
        fs::create_dir_all(given_up.folder.replica(service)).unwrap();
        fs::create_dir_all(elsewhere.join("precious")).unwrap();
        std::os::unix::fs::symlink(&elsewhere, given_up.folder.store(service)).unwrap();
        given_up.keep(service, now).unwrap();
        assert_eq!(on_disk(&given_up), [1, 2, 3]);
        given_up.make_room(|| -1, drop);
        assert!(elsewhere.join("precious").exists());
    }
}
