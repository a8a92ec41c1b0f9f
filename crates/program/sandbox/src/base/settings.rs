//! The first machine's `/etc`, which a service takes along.
//!
//! Machines that have the same packages still differ there, and it is small enough to be copied whole. It is one base
//! file: the length of an index, the index, and the files' contents.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::Range;

use image::{BlobStore, OpenBlobs};
use kernel::fs::{BaseEntry, BaseKind};
use serde::{Deserialize, Serialize};
use state::ContentHash;

use super::system::SystemFolders;

const TOP: &[u8] = b"/etc";
/// What doesn't fit is left to the machine of the day. The upper folders come first.
const LARGEST_FILE: u64 = 1 << 20;
const MOST_BYTES: u64 = 8 << 20;
const MOST_NAMES: usize = 10_000;
const HEADER: u64 = size_of::<u64>() as u64;

#[derive(Serialize, Deserialize)]
struct Kept {
    #[serde(with = "serde_bytes")]
    path: Vec<u8>,
    entry: BaseEntry,
    /// Where a file's contents are, after the index, if they were taken. A folder has this if all its names were.
    contents: Option<Range<u64>>,
}

pub(super) struct Settings {
    blob: ContentHash,
    /// By path.
    index: Vec<Kept>,
    contents_at: u64,
}

impl Settings {
    pub fn covers(path: &[u8]) -> bool {
        path.strip_prefix(TOP).is_some_and(|rest| matches!(rest.first(), None | Some(b'/')))
    }

    pub fn take(system: &SystemFolders, blobs: &BlobStore) -> io::Result<ContentHash> {
        let (mut index, mut bytes) = (Vec::new(), Vec::new());
        let mut waiting = VecDeque::from_iter(system.entry(TOP)?.map(|entry| (TOP.to_vec(), entry)));
        while let Some((path, entry)) = waiting.pop_front() {
            let start = bytes.len() as u64;
            // What can't be read now troubles only a program that asks for it.
            let is_taken = match &entry.kind {
                BaseKind::Directory => system.list(&path).is_ok_and(|names| {
                    let fits = index.len() + waiting.len() + names.len() < MOST_NAMES;
                    let names = names.into_iter().filter(|_| fits);
                    waiting.extend(names.map(|(name, entry)| ([&path[..], b"/", &name].concat(), entry)));
                    fits
                }),
                BaseKind::File { size } if *size <= LARGEST_FILE.min(MOST_BYTES.saturating_sub(start)) => {
                    let read =
                        system.open(&path).and_then(|file| file.take(*size + 1).read_to_end(&mut bytes));
                    read.is_ok_and(|length| length as u64 == *size)
                }
                _ => false,
            };
            index.push(Kept { path, entry, contents: is_taken.then_some(start..bytes.len() as u64) });
        }
        index.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        let index = postcard::to_stdvec(&index).expect("plain data serializes");
        let length = (index.len() as u64).to_le_bytes();
        Ok(blobs.ingest(length.as_slice().chain(&index[..]).chain(&bytes[..]), None)?.0)
    }

    pub fn load(blob: ContentHash, blobs: &mut OpenBlobs) -> io::Result<Self> {
        let mut length = [0; HEADER as usize];
        blobs.read(blob, 0, &mut length)?;
        let mut index = vec![0; u64::from_le_bytes(length).min(blobs.size(blob)?) as usize];
        blobs.read(blob, HEADER, &mut index)?;
        let contents_at = HEADER + index.len() as u64;
        Ok(Self { blob, index: postcard::from_bytes(&index).map_err(io::Error::other)?, contents_at })
    }

    /// These three give nothing where only the machine can tell.
    pub fn entry(&self, path: &[u8]) -> Option<Option<BaseEntry>> {
        match self.find(path) {
            Some(kept) => Some(Some(kept.entry.clone())),
            None => self.is_missing(path).then_some(None),
        }
    }

    pub fn list(&self, path: &[u8]) -> Option<Vec<(Vec<u8>, BaseEntry)>> {
        if self.find(path).map_or(!self.is_missing(path), |kept| kept.contents.is_none()) {
            return None;
        }
        let prefix = [path, b"/"].concat();
        let from = &self.index[self.index.partition_point(|kept| kept.path < prefix)..];
        let beneath = from.iter().map_while(|kept| Some((kept.path.strip_prefix(&prefix[..])?, kept)));
        let inside = beneath.filter(|(name, _)| !name.contains(&b'/'));
        Some(inside.map(|(name, kept)| (name.to_vec(), kept.entry.clone())).collect())
    }

    pub fn contents(&self, path: &[u8], blobs: &mut OpenBlobs) -> Option<io::Result<Vec<u8>>> {
        let kept = self.find(path).filter(|kept| kept.entry.kind != BaseKind::Directory)?;
        let Range { start, end } = kept.contents.clone()?;
        let mut bytes = vec![0; end.saturating_sub(start).min(LARGEST_FILE) as usize];
        Some(blobs.read(self.blob, self.contents_at.saturating_add(start), &mut bytes).map(|()| bytes))
    }

    fn find(&self, path: &[u8]) -> Option<&Kept> {
        self.index.binary_search_by(|kept| kept.path[..].cmp(path)).ok().map(|place| &self.index[place])
    }

    /// Whether the first machine is known to have lacked a path that is not in the index.
    fn is_missing(&self, path: &[u8]) -> bool {
        let mut above = (0..path.len()).rev().filter(|&end| path[end] == b'/');
        above.find_map(|end| self.find(&path[..end])).is_some_and(|nearest| nearest.contents.is_some())
    }
}
