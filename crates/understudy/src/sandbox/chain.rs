//! The chain of snapshot files behind `--restore-every`: a full one, and increments to it.

use std::path::{Path, PathBuf};

use image::{Error, Image, snapshot};

/// Then a new chain is begun, since every restore reads all of it.
const LONGEST: usize = 8;

pub struct Chain {
    folder: PathBuf,
    files: Vec<PathBuf>,
    /// The index that the last file reaches.
    reached: u64,
}

impl Chain {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), files: Vec::new(), reached: 0 }
    }

    /// Adds the image's changes to the chain, destroys it, and makes a new one from the files alone.
    pub fn pass_through(&mut self, image: Image) -> Result<Image, Error> {
        if self.files.len() == LONGEST {
            self.files.drain(..).try_for_each(std::fs::remove_file)?;
            self.reached = 0;
        }
        let file = self.folder.join(format!("snapshot-{}", self.files.len()));
        snapshot::write(&file, image.export(self.reached))?;
        self.files.push(file);
        self.reached = image.index();
        drop(image);
        snapshot::load(&self.files)
    }
}
