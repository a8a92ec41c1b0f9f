//! The list of all that a tree has. It is megabytes long and every service reads it, so a look-up reads only the
//! folders on its way.
//!
//! ```text
//! MAGIC, the number of hashes, and the span of the top
//! the hash of each file that is in the store
//! the body: each folder's names, after those of the folders in it, and the files that are kept inline
//! ```
//!
//! A manifest may come from a replica or an export, so nothing in it is trusted.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use image::{BlobStore, OpenBlobs};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use state::ContentHash;

use crate::{About, Shape};

const MAGIC: &[u8; 24] = b"\0understudy manifest 1\n\0";
const HEADER: usize = MAGIC.len() + 3 * size_of::<u64>();
const HASH: usize = size_of::<ContentHash>();
/// No part that is read at once is longer, packed or not. That is eight million hashes.
const LONGEST_PART: u64 = 256 << 20;
const MOST_NAMES_CACHED: usize = 4096;
pub(crate) const LONGEST_PATH: usize = 4096;
/// A comparison gives up after this many, since many names could lead to one folder.
const MOST_NAMES_COMPARED: usize = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub about: About,
    pub(crate) place: Place,
}

/// Where a folder's names or a file's bytes are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Place {
    Nowhere,
    Body(Span),
    /// In the store, under the hash with this number.
    Stored(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Span {
    start: u64,
    length: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Contents {
    Stored(ContentHash),
    Inline(Vec<u8>),
}

pub(crate) type Names = BTreeMap<ByteBuf, Entry>;

pub struct Manifest {
    blob: ContentHash,
    blobs: OpenBlobs,
    body_at: u64,
    /// A folder whose one name is empty, and stands for `/`.
    top: Span,
    cached: HashMap<Span, Arc<Names>>,
    /// All the hashes, once a search has read them.
    table: Vec<u8>,
}

impl Manifest {
    /// This many of a file's first bytes tell whether it is one.
    pub const SIGNATURE_BYTES: usize = MAGIC.len();

    pub fn begins(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    pub fn open(blob: ContentHash, blobs: &BlobStore) -> io::Result<Self> {
        let (blobs, mut header) = (OpenBlobs::new(blobs.clone()), [0; HEADER]);
        blobs.read(blob, 0, &mut header)?;
        let (body_at, top) = parse_header(&header)?;
        Ok(Self { blob, blobs, body_at, top, cached: HashMap::new(), table: Vec::new() })
    }

    /// Paths are absolute, and hold no `.`, `..` or link.
    pub fn entry(&mut self, path: &[u8]) -> io::Result<Option<Entry>> {
        let mut here = self.names_at(self.top)?.values().next().cloned();
        for name in path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()) {
            here = self.names_in(here.as_ref())?.get(Bytes::new(name)).cloned();
        }
        Ok(here)
    }

    /// Only a folder has any names.
    pub fn list(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, About)>> {
        let folder = self.entry(path)?;
        let names = self.names_in(folder.as_ref())?;
        Ok(names.iter().map(|(name, entry)| (name.to_vec(), entry.about.clone())).collect())
    }

    /// Only a regular file has any.
    pub fn contents(&self, entry: &Entry) -> io::Result<Option<Contents>> {
        Ok(match (&entry.about.shape, entry.place) {
            (Shape::File { .. }, Place::Body(span)) => Some(Contents::Inline(self.read(span)?)),
            (Shape::File { .. }, Place::Stored(number)) => {
                let mut hash = [0; HASH];
                match self.table.as_chunks().0.get(number as usize) {
                    Some(known) => hash = *known,
                    None => {
                        self.blobs.read(self.blob, (HEADER + number as usize * HASH) as u64, &mut hash)?
                    }
                }
                Some(Contents::Stored(ContentHash(hash)))
            }
            _ => None,
        })
    }

    /// The paths of the files in the store that `is_wanted` picks, in order.
    pub fn paths_of(&mut self, is_wanted: impl Fn(ContentHash) -> bool) -> io::Result<Vec<Vec<u8>>> {
        Self::search([self], |[(manifest, entry)]| {
            let contents = entry.map(|entry| manifest.contents(entry)).transpose()?.flatten();
            Ok(matches!(contents, Some(Contents::Stored(hash)) if is_wanted(hash)))
        })
    }

    /// The paths at which two trees differ in more than a time, in order.
    pub fn differences(&mut self, other: &mut Self) -> io::Result<Vec<Vec<u8>>> {
        Self::search([self, other], |sides| {
            let [(one, Some(old)), (other, Some(new))] = sides else { return Ok(true) };
            let but_for_time = About { modified: old.about.modified, ..new.about.clone() };
            Ok(old.about != but_for_time || one.contents(old)? != other.contents(new)?)
        })
    }

    /// Walks some trees in step, and returns the paths that `picks` says yes to.
    fn search<const N: usize>(
        mut trees: [&mut Self; N],
        picks: impl Fn([(&Self, Option<&Entry>); N]) -> io::Result<bool>,
    ) -> io::Result<Vec<Vec<u8>>> {
        for tree in &mut trees {
            let mut table = vec![0; tree.body_at as usize - HEADER];
            tree.blobs.read(tree.blob, HEADER as u64, &mut table)?;
            tree.table = table;
        }
        let tops = trees.iter_mut().map(|tree| tree.entry(b"/")).collect::<io::Result<Vec<_>>>()?;
        let (mut waiting, mut picked, mut seen) = (vec![(Vec::new(), tops)], Vec::new(), 0);
        while let Some((folder, entries)) = waiting.pop() {
            let mut inside = BTreeMap::<ByteBuf, Vec<Option<Entry>>>::new();
            for (side, entry) in entries.iter().enumerate() {
                for (name, entry) in trees[side].names_in(entry.as_ref())?.iter() {
                    inside.entry(name.clone()).or_insert_with(|| vec![None; N])[side] = Some(entry.clone());
                }
            }
            seen += inside.len();
            if seen > MOST_NAMES_COMPARED || folder.len() > LONGEST_PATH {
                return Err(damaged());
            }
            for (name, entries) in inside {
                let path = [&folder[..], b"/", &name].concat();
                if picks(std::array::from_fn(|side| (&*trees[side], entries[side].as_ref())))? {
                    picked.push(path.clone());
                }
                if entries.iter().flatten().any(|entry| entry.about.shape == Shape::Folder) {
                    waiting.push((path, entries));
                }
            }
        }
        picked.sort_unstable();
        Ok(picked)
    }

    fn names_in(&mut self, folder: Option<&Entry>) -> io::Result<Arc<Names>> {
        match folder.map(|it| (&it.about.shape, it.place)) {
            Some((Shape::Folder, Place::Body(span))) => self.names_at(span),
            _ => Ok(Arc::default()),
        }
    }

    fn names_at(&mut self, span: Span) -> io::Result<Arc<Names>> {
        if let Some(names) = self.cached.get(&span) {
            return Ok(names.clone());
        }
        let packed = self.read(span)?;
        let sized = lz4_flex::block::uncompressed_size(&packed).ok();
        let (size, packed) = sized.filter(|(size, _)| *size as u64 <= LONGEST_PART).ok_or_else(damaged)?;
        let bytes = lz4_flex::decompress(packed, size).map_err(|_| damaged())?;
        let names: Arc<Names> = Arc::new(postcard::from_bytes(&bytes).map_err(|_| damaged())?);
        if self.cached.values().map(|names| names.len() + 1).sum::<usize>() > MOST_NAMES_CACHED {
            self.cached.clear();
        }
        self.cached.insert(span, names.clone());
        Ok(names)
    }

    fn read(&self, Span { start, length }: Span) -> io::Result<Vec<u8>> {
        let start = self.body_at.saturating_add(start);
        if length > LONGEST_PART || start.saturating_add(length) > self.blobs.size(self.blob)? {
            return Err(damaged());
        }
        let mut bytes = vec![0; length as usize];
        self.blobs.read(self.blob, start, &mut bytes).map(|()| bytes)
    }
}

/// The files that a whole manifest needs of the store.
pub(crate) fn stored_files(manifest: &[u8]) -> io::Result<impl Iterator<Item = ContentHash>> {
    let hashes = manifest.get(HEADER..parse_header(manifest)?.0 as usize).ok_or_else(damaged)?;
    Ok(hashes.as_chunks().0.iter().copied().map(ContentHash))
}

/// Where the body begins, and the top.
fn parse_header(bytes: &[u8]) -> io::Result<(u64, Span)> {
    let numbers = bytes.strip_prefix(MAGIC).and_then(|rest| rest.as_chunks().0.first_chunk());
    let [hashes, start, length] = numbers.ok_or_else(damaged)?.map(u64::from_le_bytes);
    let table = hashes.checked_mul(HASH as u64).filter(|bytes| *bytes <= LONGEST_PART).ok_or_else(damaged)?;
    Ok((HEADER as u64 + table, Span { start, length }))
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the manifest of the system files is damaged")
}

/// The same files, added in the same order, give the same manifest.
#[derive(Default)]
pub(crate) struct Writer {
    hashes: Vec<u8>,
    numbers: HashMap<ContentHash, u32>,
    body: Vec<u8>,
}

impl Writer {
    pub fn add_file(&mut self, contents: &Contents) -> Place {
        match contents {
            Contents::Inline(bytes) => Place::Body(self.append(bytes)),
            Contents::Stored(hash) => Place::Stored(*self.numbers.entry(*hash).or_insert_with(|| {
                self.hashes.extend(hash.0);
                (self.hashes.len() / HASH - 1) as u32
            })),
        }
    }

    pub fn add_folder(&mut self, names: &Names) -> Span {
        let bytes = postcard::to_stdvec(names).expect("plain data serializes");
        self.append(&lz4_flex::compress_prepend_size(&bytes))
    }

    pub fn finish(mut self, root: Entry) -> Vec<u8> {
        let top = self.add_folder(&[(ByteBuf::new(), root)].into());
        let numbers = [self.numbers.len() as u64, top.start, top.length].map(u64::to_le_bytes);
        [MAGIC, numbers.as_flattened(), &self.hashes, &self.body].concat()
    }

    fn append(&mut self, bytes: &[u8]) -> Span {
        let start = self.body.len() as u64;
        self.body.extend(bytes);
        Span { start, length: bytes.len() as u64 }
    }
}
