//! Chunks, each a file that is named for its contents.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use state::ContentHash;

use crate::folder::{CHUNKS, Folder, damaged};

impl Folder {
    /// Returns how much that took. A chunk that is there already is read, so that no backup inherits damage, and the
    /// earlier ones are mended too.
    pub fn put_chunk(&self, contents: &[u8]) -> Result<(ContentHash, u64)> {
        let chunk = self.sealer.name_of(contents);
        let path = self.path_of(chunk);
        let is_there = self.read(&path).is_ok_and(|stored| stored == contents);
        Ok((chunk, if is_there { 0 } else { self.write(&path, contents)? }))
    }

    pub fn chunk(&self, chunk: ContentHash) -> Result<Vec<u8>> {
        let path = self.path_of(chunk);
        let contents = self.read(&path)?;
        ensure!(self.sealer.name_of(&contents) == chunk, damaged(&path));
        Ok(contents)
    }

    pub fn path_of(&self, chunk: ContentHash) -> PathBuf {
        self.shelf(chunk.0[0]).join(chunk.to_string())
    }

    /// The folder of the chunks whose names begin with that byte.
    pub fn shelf(&self, first: u8) -> PathBuf {
        self.path.join(CHUNKS).join(format!("{first:02x}"))
    }
}
