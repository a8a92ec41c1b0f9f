//! A machine's root folder, or a tar of it, as an image. Whatever the service will not have is named.

mod archive;
mod folder;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use image::BlobStore;

use super::ImageError;
use super::layer::Layers;
use super::source::Source;

/// A root has at least one of these.
const SYSTEM_FOLDERS: [&str; 4] = ["bin", "etc", "sbin", "usr"];
/// Holes take no room, but are hashed and sent as zeros.
pub(super) const MOST_HOLES: u64 = 16 << 30;
/// These have a slot for every user id up to the highest, and so can be a terabyte of holes.
const LOGIN_RECORDS: [&str; 3] = ["/var/log/faillog", "/var/log/lastlog", "/var/log/tallylog"];
const MOST_HOLES_IN_LOGIN_RECORDS: u64 = 64 << 20;

/// In the order in which they are told: what is likeliest to be missed comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omission {
    Transient,
    Device,
    Socket,
    LoginRecord,
    Attributes,
    Capabilities,
    Acl,
    Unreadable,
}

impl fmt::Display for Omission {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Transient => "the files that no machine keeps through a reboot, in",
            Self::Device => "these devices",
            Self::Socket => "these sockets",
            Self::LoginRecord => "these records of logins, which are nearly all holes",
            Self::Attributes => "the extended attributes of",
            Self::Capabilities => "the file capabilities of",
            Self::Acl => "the ACLs of these, so that only their owner, group and mode count",
            Self::Unreadable => "these, which can't be read (root may be able to)",
        })
    }
}

pub type Omissions = BTreeMap<Omission, BTreeSet<String>>;

#[derive(Default)]
pub(super) struct Machine {
    pub layers: Layers,
    pub omissions: Omissions,
    holes: u64,
}

impl Machine {
    /// `None` if the source is no root.
    pub fn read(source: &Source, blobs: &BlobStore) -> Result<Option<Self>, ImageError> {
        let mut machine = Self::default();
        match source {
            Source::Folder(root) => {
                let has = |name: &str| root.join(name).symlink_metadata().is_ok();
                if !is_root(has) {
                    return Ok(None);
                }
                machine.read_folder(root, blobs)?
            }
            Source::Archive { file, members } => {
                let Some(root) = find_root(Vec::from_iter(members.keys().map(PathBuf::as_path))) else {
                    return Ok(None);
                };
                machine.read_archive(file, &root, blobs)?
            }
        }
        Ok(Some(machine))
    }

    fn omit(&mut self, what: Omission, path: &str) {
        self.omissions.entry(what).or_default().insert(path.to_owned());
    }

    /// Whether a path is left out since Linux makes it anew at each boot. The folders of `/run` stay, with their
    /// owners: on many machines it is the init system that makes those, which a service does without.
    fn omits_as_transient(&mut self, path: &str, is_folder: bool) -> bool {
        let Some((top, _)) = path[1..].split_once('/') else { return false };
        let is_transient = matches!(top, "dev" | "proc" | "sys") || top == "run" && !is_folder;
        if is_transient {
            self.omit(Omission::Transient, &path[..=top.len()]);
        }
        is_transient
    }

    /// Whether a file with so many bytes of holes is to be read.
    fn takes_holes(&mut self, path: &str, holes: u64) -> Result<bool, ImageError> {
        if LOGIN_RECORDS.contains(&path) && holes > MOST_HOLES_IN_LOGIN_RECORDS {
            self.omit(Omission::LoginRecord, path);
            return Ok(false);
        }
        self.holes = self.holes.saturating_add(holes);
        if self.holes > MOST_HOLES { Err(ImageError::Holes(path.to_owned())) } else { Ok(true) }
    }
}

fn is_root(has: impl Fn(&str) -> bool) -> bool {
    SYSTEM_FOLDERS.into_iter().any(&has) && !has("oci-layout")
}

/// The top of an archive, or the one folder that has all the rest, as after `tar -cf old.tar /mnt/old`.
fn find_root(paths: Vec<&Path>) -> Option<PathBuf> {
    let mut root = PathBuf::new();
    loop {
        let names =
            BTreeSet::from_iter(paths.iter().filter_map(|it| it.strip_prefix(&root).ok()?.iter().next()));
        if is_root(|name| names.contains(std::ffi::OsStr::new(name))) {
            return Some(root);
        }
        root.push(names.first().filter(|_| names.len() == 1)?);
    }
}
