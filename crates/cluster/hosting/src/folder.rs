//! What a node keeps on disk, and where.
//!
//! ```text
//! lock
//! node
//! gateways, gateways.copy
//! roster, roster.copy
//! served
//! blobs/
//! discarded/
//! given-up/SERVICE_ID-SECONDS/
//! kept/SERVICE_ID/
//! replicas/SERVICE_ID/assignment
//! replicas/SERVICE_ID/earlier/
//! replicas/SERVICE_ID/import
//! replicas/SERVICE_ID/store/
//! system/
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use files::Mirrored;
pub use files::create_private_folder as create_private;
use rustix::fs::MemfdFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use wire::{NodeId, ServiceId};

/// In a replica's folder: the snapshot that a new service is to go on from, until it is in the store.
pub const IMPORT: &str = "import";
/// In a new replica's folder: the store of a copy that its node had given up, until it has been read.
pub const EARLIER: &str = "earlier";
/// How the name of a snapshot begins until all of it has arrived.
const SPOOL: &str = ".tmp";

#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// As a replica sees it: with only its own folder in `replicas`, and only its own base files in `blobs`.
    pub fn in_jail() -> Self {
        Self("/data".into())
    }

    /// Where a jail has the switch of a faulty disk.
    pub fn disk_faults(&self) -> PathBuf {
        self.0.join("disk-faults")
    }

    /// How far each service's log has been written to the machine's journal.
    pub fn journal_offsets(&self) -> PathBuf {
        self.0.join("journal-offsets")
    }

    /// Makes the folder private, and this process's own for as long as the returned file is open.
    pub fn claim(&self) -> Result<File> {
        let context = || format!("can't use the folder {}", self.0.display());
        create_private(&self.replicas()).with_context(context)?;
        fs::set_permissions(&self.0, PermissionsExt::from_mode(0o700)).with_context(context)?;
        let lock = File::create(self.0.join("lock")).with_context(context)?;
        lock.try_lock().with_context(|| format!("another node is using {}", self.0.display()))?;
        fs::read_dir(self.discarded()).into_iter().flatten().flatten().for_each(|it| delete_later(it.path()));
        let spools = fs::read_dir(&self.0).into_iter().flatten().map_while(Result::ok);
        // The next start tries again.
        spools
            .filter(|it| it.file_name().to_string_lossy().starts_with(SPOOL))
            .for_each(|it| drop(fs::remove_file(it.path())));
        Ok(lock)
    }

    /// A file for a snapshot that is arriving. If this process is cut off, the next one removes it.
    pub fn new_spool(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(SPOOL, &self.0)
    }

    /// Refuses another node's folder. Its replicas would count for nothing here, and be deleted.
    pub fn mark_as_of(&self, node: NodeId) -> Result<()> {
        let path = self.0.join("node");
        match load::<NodeId>(&path) {
            Ok(owner) if owner == node => {}
            Ok(owner) if !self.services()?.is_empty() => bail!(
                "{} has the replicas of {owner}: give {node} an empty folder, or start this one as {owner}",
                self.0.display()
            ),
            // A full disk must not keep a node from starting.
            _ => _ = save(&path, &node),
        }
        Ok(())
    }

    /// Takes a replica's folder away at once, and frees its room by and by.
    pub fn discard(&self, service: ServiceId) -> io::Result<()> {
        self.take_away(service, |folder| self.throw_away(folder))
    }

    /// Leaves nothing in `replicas`, if `clear` doesn't.
    pub fn take_away(
        &self,
        service: ServiceId,
        clear: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let folder = self.replica(service);
        for damaged in image::damaged_beside(&folder)? {
            crate::damage::throw_away(&damaged)?;
        }
        if !folder.try_exists()? {
            return Ok(());
        }
        // The assignment goes first, so that a crash here can't bring back half a replica.
        let _ = fs::remove_file(self.assignment(service));
        clear(&folder)
    }

    /// Frees a folder's name at once, and its room by and by.
    pub fn throw_away(&self, folder: &Path) -> io::Result<()> {
        let aside = self.discarded().join(format!("{:x}", rand::random::<u64>()));
        // A full disk may have no room even for a new name.
        match create_private(&self.discarded()).and_then(|()| fs::rename(folder, &aside)) {
            Ok(()) => delete_later(aside),
            Err(_) => image::store::delete_at_once(folder)?,
        }
        Ok(())
    }

    pub fn given_up(&self) -> PathBuf {
        self.0.join("given-up")
    }

    /// Moves a replica's folder, with links to its `base_files`, to where only an operator removes it.
    pub fn keep(&self, service: ServiceId, base_files: &Path) -> io::Result<PathBuf> {
        let (folder, mut place) = (self.replica(service), self.0.join(model::kept_folder(service)));
        if place.join("replica").try_exists()? {
            place.set_extension(format!("{:x}", rand::random::<u64>()));
        }
        let links = place.join("base-files");
        create_private(&links)?;
        // One that is damaged is of no use, and must not keep the rest from being kept.
        for file in fs::read_dir(base_files).into_iter().flatten().map_while(Result::ok) {
            let _ = fs::hard_link(file.path(), links.join(file.file_name()));
        }
        fs::rename(folder, place.join("replica")).map(|()| place)
    }

    fn discarded(&self) -> PathBuf {
        self.0.join("discarded")
    }

    pub fn gateways(&self) -> Mirrored {
        Mirrored::at(self.0.join("gateways"))
    }

    pub fn roster(&self) -> Mirrored {
        Mirrored::at(self.0.join("roster"))
    }

    /// When each quiet service was last known to be served.
    pub fn served(&self) -> PathBuf {
        self.0.join("served")
    }

    pub fn blobs(&self) -> PathBuf {
        self.0.join("blobs")
    }

    pub fn system_files(&self) -> PathBuf {
        self.0.join("system")
    }

    fn replicas(&self) -> PathBuf {
        self.0.join("replicas")
    }

    pub fn replica(&self, service: ServiceId) -> PathBuf {
        self.replicas().join(service.to_string())
    }

    pub fn assignment(&self, service: ServiceId) -> PathBuf {
        self.replica(service).join("assignment")
    }

    pub fn store(&self, service: ServiceId) -> PathBuf {
        self.replica(service).join("store")
    }

    /// Those whose folder is being mended are among them. It is all of them, or an error.
    pub fn services(&self) -> io::Result<Vec<ServiceId>> {
        let mut services = BTreeSet::new();
        for entry in fs::read_dir(self.replicas())? {
            let name = entry?.file_name();
            services.extend(
                name.to_str().and_then(|it| image::name_before_mending(it).parse::<ServiceId>().ok()),
            );
        }
        Ok(Vec::from_iter(services))
    }
}

fn delete_later(folder: PathBuf) {
    std::thread::spawn(move || {
        if let Err(error) = image::store::delete_gently(&folder) {
            tracing::warn!("can't delete {}: {error}", folder.display());
        }
    });
}

/// For a file that must be there.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let value = files::load(path, |json| Ok(serde_json::from_str(json)?))
        .and_then(|value| value.ok_or(io::ErrorKind::NotFound.into()));
    value.with_context(|| format!("can't read {}", path.display()))
}

pub fn save(path: &Path, value: &impl Serialize) -> Result<()> {
    // A jailed replica reads its assignment. The node's folder keeps all others out.
    files::save(path, &serde_json::to_string(value)?, 0o644)
        .with_context(|| format!("can't write {}", path.display()))
}

/// For what is too large for a message. It is read with [`from_memory`].
pub fn in_memory(value: &impl Serialize) -> io::Result<File> {
    let mut file = File::from(rustix::fs::memfd_create("understudy-order", MemfdFlags::CLOEXEC)?);
    file.write_all(&serde_json::to_vec(value)?)?;
    file.rewind().map(|()| file)
}

pub fn from_memory<T: DeserializeOwned>(mut file: File) -> Result<T> {
    let mut bytes = Vec::new();
    shortage::outlast(|| io::Read::read_to_end(&mut file, &mut bytes))?;
    Ok(serde_json::from_slice(&bytes)?)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_folder_with_one_nodes_replicas_is_refused_to_another() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, [one, other]) =
            (Folder(scratch.path().into()), ["n1", "n2"].map(|it| it.parse().unwrap()));
        let _claim = folder.claim().unwrap();
        folder.mark_as_of(other).unwrap();
        folder.mark_as_of(one).unwrap();
        fs::create_dir_all(folder.store(ServiceId(7))).unwrap();
        assert!(folder.mark_as_of(other).unwrap_err().to_string().contains("replicas of n1"));
        folder.mark_as_of(one).unwrap();
    }

    #[test]
    fn a_snapshot_that_was_arriving_in_a_power_cut_is_removed_at_the_next_start() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder(scratch.path().into());
        let spools = [folder.new_spool(), NamedTempFile::new_in(&folder.0)];
        let left = spools.map(|it| it.unwrap().keep().unwrap().1);
        let _claim = folder.claim().unwrap();
        assert_eq!(left.map(|it| it.exists()), [false; 2]);
    }

    #[test]
    fn a_replica_whose_folder_is_being_mended_is_listed_until_it_is_discarded() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, service) = (Folder(scratch.path().into()), ServiceId(7));
        fs::create_dir_all(folder.replica(service).with_extension("damaged-1f").join("store")).unwrap();
        assert_eq!(folder.services().unwrap(), [service]);
        folder.discard(service).unwrap();
        assert_eq!(folder.services().unwrap(), []);
    }

    #[test]
    fn a_discarded_replica_is_gone_at_once_and_its_room_is_freed_even_after_a_restart() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, service) = (Folder(scratch.path().into()), ServiceId(7));
        for store in [folder.store(service), folder.discarded().join("before-the-restart")] {
            fs::create_dir_all(&store).unwrap();
            fs::write(store.join("checkpoint"), vec![1; 3 << 20]).unwrap();
        }
        let _claim = folder.claim().unwrap();
        folder.discard(service).unwrap();
        assert!(folder.services().unwrap().is_empty());

        let start = Instant::now();
        while fs::read_dir(folder.discarded()).unwrap().count() > 0 {
            assert!(start.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
