//! The containers that a gateway has heard on its own machine, saved for its next run.
//!
//! Their addresses are neither the machine's nor in any setting, and one that only listens would never show itself
//! again. No connection of theirs outlasts the machine's next boot, so neither does the list, and it needs no sync.
//! It is kept twice, in the data folder and under `/run`, so that it outlasts a disk that is full, hung or damaged.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, ensure};

/// The latest are kept.
const MAX_ADDRESSES: usize = 1 << 16;
const BETWEEN_SAVES: Duration = Duration::from_millis(100);

pub(super) struct Containers {
    earlier: BTreeSet<Ipv4Addr>,
    /// One for each file, so that none waits for another.
    news: Vec<mpsc::SyncSender<Ipv4Addr>>,
}

impl Containers {
    pub fn load(data: &Path) -> io::Result<Self> {
        let in_memory = file_in_memory(data).inspect_err(|error| {
            tracing::warn!("the list of containers is kept only on the disk: {error:#}");
        });
        Self::kept_in([data.join("containers.txt")].into_iter().chain(in_memory).collect())
    }

    fn kept_in(files: Vec<PathBuf>) -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let mut earlier = BTreeSet::new();
        let saved = files.iter().flat_map(|file| read(file, &boot));
        let addresses = Vec::from_iter(saved.filter(|address| earlier.insert(*address)));
        let start_keeping = |file: PathBuf| {
            let (news, heard) = mpsc::sync_channel(MAX_ADDRESSES);
            let (boot, addresses) = (boot.clone(), addresses.clone());
            let keeper = thread::Builder::new().name("containers".into());
            keeper.spawn(move || keep(&file, &boot, addresses, &heard)).map(|_| news)
        };
        Ok(Self { earlier, news: files.into_iter().map(start_keeping).collect::<io::Result<_>>()? })
    }

    /// Whether an earlier run has heard it.
    pub fn contain(&self, address: Ipv4Addr) -> bool {
        self.earlier.contains(&address)
    }

    /// This never waits for the disk.
    pub fn note(&self, address: Ipv4Addr) {
        if !self.contain(address) {
            self.news.iter().for_each(|news| _ = news.try_send(address));
        }
    }
}

/// It is named after the data folder, since a machine may have several gateways.
fn file_in_memory(data: &Path) -> anyhow::Result<PathBuf> {
    let user = rustix::process::geteuid();
    // The unit makes the second for its own user, whose links root must not follow.
    let folder = if user.is_root() { "/run/understudy-gateway-of-root" } else { "/run/understudy-gateway" };
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let about = made.and_then(|()| fs::symlink_metadata(folder)).context(folder)?;
    let is_private = about.is_dir() && about.uid() == user.as_raw() && about.mode() & 0o022 == 0;
    ensure!(is_private, "others can write to {folder}");
    let name = xxhash_rust::xxh3::xxh3_64(fs::canonicalize(data)?.as_os_str().as_encoded_bytes());
    Ok(format!("{folder}/containers-{name:016x}.txt").into())
}

/// A damaged line costs only its own address.
fn read(file: &Path, boot: &str) -> Vec<Ipv4Addr> {
    let warn = |cause: &dyn Display| {
        tracing::warn!("containers that only listen may be cut off: {}: {cause}", file.display());
    };
    let saved = fs::read(file).unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            warn(&error);
        }
        Vec::new()
    });
    let saved = String::from_utf8_lossy(&saved);
    let lines = saved.strip_prefix(boot).unwrap_or_default().lines();
    let addresses = Vec::from_iter(lines.clone().filter_map(|line| line.parse().ok()));
    if addresses.len() < lines.count() {
        warn(&"it is damaged");
    }
    addresses
}

fn keep(file: &Path, boot: &str, mut addresses: Vec<Ipv4Addr>, heard: &mpsc::Receiver<Ipv4Addr>) {
    let (draft, mut has_failed) = (file.with_extension("new"), false);
    loop {
        if !has_failed {
            let Ok(first) = heard.recv() else { return };
            addresses.push(first);
        }
        addresses.extend(heard.try_iter().take(MAX_ADDRESSES));
        addresses.drain(..addresses.len().saturating_sub(MAX_ADDRESSES));
        let lines = String::from_iter(addresses.iter().map(|address| format!("{address}\n")));
        let saved = fs::write(&draft, [boot, &lines].concat()).and_then(|()| fs::rename(&draft, file));
        if let (Err(error), false) = (&saved, has_failed) {
            tracing::warn!(
                "without its other copy, a restart would cut off containers that only listen: {}: {error}",
                file.display()
            );
        }
        has_failed = saved.is_err();
        thread::sleep(BETWEEN_SAVES);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_bad_bit_costs_only_its_own_line() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("containers.txt");
        fs::write(&file, b"boot\n10.0.0.1\n10.0.0.\xb2\n10.0.0.3\n").unwrap();
        assert_eq!(read(&file, "boot\n"), [1, 3].map(|last| Ipv4Addr::new(10, 0, 0, last)));
    }

    /// Has one run hear a container with the first of its files spoiled, and waits until the next would know it.
    fn outlast(spoil: impl FnOnce(&Path)) {
        let folder = tempfile::tempdir().unwrap();
        let files = ["disk.txt", "memory.txt"].map(|name| folder.path().join(name));
        let address = Ipv4Addr::new(10, 0, 0, 1);
        spoil(&files[0].with_extension("new"));
        let containers = Containers::kept_in(files.to_vec()).unwrap();
        containers.note(address);
        let deadline = Instant::now() + Duration::from_secs(30);
        while !Containers::kept_in(files.to_vec()).unwrap().contain(address) {
            assert!(Instant::now() < deadline, "the next run lacks it");
            thread::sleep(BETWEEN_SAVES);
        }
    }

    #[test]
    fn a_container_is_remembered_though_the_disk_takes_no_writes() {
        outlast(|draft| fs::create_dir(draft).unwrap());
    }

    #[test]
    fn a_container_is_remembered_though_the_disk_hangs() {
        outlast(|draft| rustix::fs::mkfifoat(rustix::fs::CWD, draft, rustix::fs::Mode::RWXU).unwrap());
    }
}
