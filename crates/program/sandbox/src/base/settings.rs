//! The first machine's `/etc`, which is all that a service took along before there were trees.
//!
//! It is one base file: the length of an index, the index, and the files' contents.

use std::io;
use std::ops::Range;

use image::OpenBlobs;
use kernel::fs::{BaseEntry, BaseKind};
use serde::Deserialize;
use state::ContentHash;

const TOP: &[u8] = b"/etc";
const LARGEST_FILE: u64 = 1 << 20;
const HEADER: u64 = size_of::<u64>() as u64;

#[derive(Deserialize)]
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
