//! Each jail's own user and group, which are in no account file.

use std::collections::HashSet;
use std::fs::{self, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use rustix::process::{Gid, Uid};
use rustix::thread::CapabilitySet;
use serde::{Deserialize, Serialize};

/// A range that systemd, and the usual subordinate ids of containers, leave alone.
const UNUSED_IDS: Range<u32> = 0x7000_0000..0x7ffe_0000;
/// The upper half of what a container with its own user namespace usually has.
const UNUSED_IDS_IN_A_CONTAINER: Range<u32> = 0x8000..0xea00;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User(u32);

/// The users that one daemon has given out.
pub struct Users {
    ids: Range<u32>,
    taken: Mutex<HashSet<User>>,
}

impl Users {
    pub fn new() -> Result<Self> {
        ensure!(rustix::process::geteuid().is_root(), "only root can give each replica a user");
        let has_all = fs::read_to_string("/proc/self/uid_map")?.contains(&u32::MAX.to_string());
        Ok(Self {
            ids: if has_all { UNUSED_IDS } else { UNUSED_IDS_IN_A_CONTAINER },
            taken: Mutex::default(),
        })
    }

    /// They are drawn at random, so that daemons which share a machine need not agree on them.
    pub fn take(&self) -> Result<User> {
        let mut taken = self.taken.lock().expect("nothing panics under it");
        let from = rand::random_range(self.ids.clone());
        let mut candidates = (from..self.ids.end).chain(self.ids.start..from).map(User);
        candidates.find(|user| taken.insert(*user)).context("every user for replicas is taken")
    }

    /// Once it has no process left.
    pub fn give_back(&self, user: User) {
        self.taken.lock().expect("nothing panics under it").remove(&user);
    }
}

impl User {
    /// Lets this user work in `folder`, and own all that is there but `kept`, which it can only read. No process
    /// may be using the folder, except to replace `kept` with a file whose name begins with its own.
    ///
    /// Returns each thing in `folder` that could not be lent whole, and why.
    pub fn lend(self, folder: &Path, kept: &Path) -> io::Result<Vec<(PathBuf, io::Error)>> {
        // In a sticky folder, nobody but root can remove or replace a file of root's.
        lchown(folder, Some(0), Some(self.0))?;
        fs::set_permissions(folder, Permissions::from_mode(0o1770))?;
        let mut failures = Vec::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if !path.as_os_str().as_encoded_bytes().starts_with(kept.as_os_str().as_encoded_bytes()) {
                failures.extend(self.take_over(&path).err().map(|error| (path, error)));
            }
        }
        Ok(failures)
    }

    fn take_over(self, top: &Path) -> io::Result<()> {
        let mut remaining = vec![top.to_owned()];
        while let Some(path) = remaining.pop() {
            let found = fs::symlink_metadata(&path)?;
            if found.uid() != self.0 {
                lchown(&path, Some(self.0), Some(self.0))?;
            }
            for entry in found.is_dir().then(|| fs::read_dir(&path)).transpose()?.into_iter().flatten() {
                remaining.push(entry?.path());
            }
        }
        Ok(())
    }

    pub(crate) fn become_for_good(self) -> io::Result<()> {
        for bit in 0..u64::BITS {
            match rustix::thread::remove_capability_from_bounding_set(CapabilitySet::from_bits_retain(
                1 << bit,
            )) {
                Err(rustix::io::Errno::INVAL) => break,
                dropped => dropped?,
            }
        }
        let (uid, gid) = (Uid::from_raw(self.0), Gid::from_raw(self.0));
        rustix::thread::set_thread_groups(&[])?;
        rustix::thread::set_thread_res_gid(gid, gid, gid)?;
        rustix::thread::set_thread_res_uid(uid, uid, uid)?;
        let none = CapabilitySet::empty();
        let sets = rustix::thread::CapabilitySets { effective: none, permitted: none, inheritable: none };
        Ok(rustix::thread::set_capabilities(None, sets)?)
    }
}
