//! Any number of bytes, as chunks. Their contents decide where they are cut, so an insertion changes only one or two.
//!
//! Their names are stored in further chunks, each a list of whole names, and so on until one name is left.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use fastcdc::v2020::{FastCDC, Normalization};
use image::snapshot::Pieces;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use state::ContentHash;

use crate::folder::{self, CHUNKS, Folder};

const SMALLEST_CHUNK: usize = 32 << 10;
const USUAL_CHUNK: usize = 128 << 10;
const LARGEST_CHUNK: usize = 512 << 10;
const USUAL_NAMES: u8 = 64;
const CUT_AT_ONCE: usize = 8 << 20;
/// They mostly wait for the disk, which syncs their files together.
const WRITERS: usize = 8;
const NAME: usize = size_of::<ContentHash>();

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stream {
    root: ContentHash,
    /// How many lists lie between the root and the bytes.
    pub depth: u8,
    pub length: u64,
}

impl Stream {
    pub fn read(&self, folder: &Arc<Folder>) -> Box<dyn Read + Send> {
        let expand = |mut names: Box<dyn Read + Send>, _| -> Box<dyn Read + Send> {
            let folder = folder.clone();
            Box::new(Pieces::new(move || {
                let mut name = Vec::new();
                names.by_ref().take(NAME as u64).read_to_end(&mut name)?;
                name.try_into().ok().map(|name| folder.chunk(ContentHash(name)).map_err(to_io)).transpose()
            }))
        };
        (0..=self.depth).fold(Box::new(io::Cursor::new(self.root.0)), expand)
    }

    /// Adds its chunks, each with its depth. Only the lists are read.
    pub fn mark(&self, folder: &Folder, used: &mut HashSet<(ContentHash, u8)>) -> Result<()> {
        if used.insert((self.root, self.depth)) && self.depth > 0 {
            for name in folder.chunk(self.root)?.as_chunks().0 {
                Self { root: ContentHash(*name), depth: self.depth - 1, ..*self }.mark(folder, used)?;
            }
            used.insert((self.root, 0));
        }
        Ok(())
    }
}

/// One backup's chunks, on their way into the folder.
pub struct Saving<'a> {
    folder: &'a Folder,
    writers: rayon::ThreadPool,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    stored: u64,
    /// Also those of chunks that were there: whoever wrote one may not have synced its name.
    shelves: BTreeSet<u8>,
}

impl<'a> Saving<'a> {
    pub fn new(folder: &'a Folder) -> Result<Self> {
        let writers = rayon::ThreadPoolBuilder::new().num_threads(WRITERS).build()?;
        Ok(Self { folder, writers, tally: Mutex::default() })
    }

    pub fn stream(&self) -> Writer<'_> {
        Writer { saving: self, uncut: Vec::new(), names: Vec::new(), length: 0 }
    }

    /// Returns how much was stored, once that is on the disk.
    pub fn finish(self) -> Result<u64> {
        let Tally { stored, shelves } = self.tally.into_inner().expect("nothing panics while holding it");
        let mut folders = Vec::from_iter(shelves.into_iter().map(|first| self.folder.shelf(first)));
        folders.extend([self.folder.path.join(CHUNKS), self.folder.path.clone()]);
        self.writers.install(|| folders.par_iter().try_for_each(|it| folder::sync(it)))?;
        Ok(stored)
    }

    fn put_all(&self, chunks: &[&[u8]]) -> Result<Vec<[u8; NAME]>> {
        self.writers.install(|| chunks.par_iter().map(|it| self.put(it)).collect())
    }

    fn put(&self, contents: &[u8]) -> Result<[u8; NAME]> {
        let (chunk, stored) = self.folder.put_chunk(contents)?;
        let mut tally = self.tally.lock().expect("nothing panics while holding it");
        tally.stored += stored;
        tally.shelves.insert(chunk.0[0]);
        Ok(chunk.0)
    }
}

pub struct Writer<'a> {
    saving: &'a Saving<'a>,
    uncut: Vec<u8>,
    names: Vec<[u8; NAME]>,
    length: u64,
}

impl Writer<'_> {
    pub fn finish(mut self) -> Result<Stream> {
        self.cut()?;
        self.names.push(self.saving.put(&self.uncut)?);
        let (mut names, mut depth) = (self.names, 0);
        while names.len() > 1 {
            let lists = names.split_inclusive(|name| name[NAME - 1].is_multiple_of(USUAL_NAMES));
            let lists = lists.flat_map(|list| list.as_flattened().chunks(LARGEST_CHUNK));
            (names, depth) = (self.saving.put_all(&Vec::from_iter(lists))?, depth + 1);
        }
        Ok(Stream { root: ContentHash(names[0]), depth, length: self.length })
    }

    /// Stores all but the last chunk, whose end may be yet to come.
    fn cut(&mut self) -> Result<()> {
        let (seed, level) = (self.saving.folder.sealer.seed_for_cuts(), Normalization::Level2);
        let cuts = FastCDC::with_level_and_seed(
            &self.uncut,
            SMALLEST_CHUNK,
            USUAL_CHUNK,
            LARGEST_CHUNK,
            level,
            seed,
        );
        let mut chunks = Vec::from_iter(cuts.map(|it| &self.uncut[it.offset..][..it.length]));
        let done = self.uncut.len() - chunks.pop().map_or(0, <[u8]>::len);
        self.names.extend(self.saving.put_all(&chunks)?);
        self.uncut.drain(..done);
        Ok(())
    }
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.uncut.len() >= CUT_AT_ONCE {
            self.flush()?;
        }
        self.uncut.extend_from_slice(bytes);
        self.length += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.cut().map_err(to_io)
    }
}

fn to_io(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}
