//! A folder of large files, each sealed piece by piece as a backup's chunks are. The archive keeps its points so.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use files::create_private_folder;
use image::snapshot::{read_sized, write_sized};
use state::ContentHash;
use tempfile::NamedTempFile;

use crate::Key;
use crate::folder::{Folder, INCOMING, UNFINISHED, damaged, names_in, sync};

/// The disk may be a node's too, whose log would wait for one sync of gigabytes.
const SYNCED_AT_ONCE: usize = 4 << 20;

/// One process has it at a time.
pub struct SealedFiles(Folder);

/// A file that has no name yet. Dropping it deletes it.
pub struct Unnamed<'a> {
    folder: &'a Folder,
    file: NamedTempFile,
    unsynced: usize,
}

impl SealedFiles {
    pub fn open_or_create(path: &Path, key: Option<&Key>) -> Result<Self> {
        let open = || {
            Folder::create(path, key)?;
            let folder = Folder::open_alone(path, key)?;
            let incoming = path.join(INCOMING);
            let unfinished = names_in(&incoming, |it| it.starts_with(UNFINISHED).then(|| incoming.join(it)))?;
            unfinished.iter().try_for_each(fs::remove_file)?;
            anyhow::Ok(Self(folder))
        };
        open().with_context(|| format!("can't use {}", path.display()))
    }

    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// With a key, the name doesn't show whether some known contents are there.
    pub fn name_for(&self, contents: ContentHash) -> ContentHash {
        self.0.sealer.name_of(&contents.0)
    }

    pub fn create(&self) -> Result<Unnamed<'_>> {
        let file = NamedTempFile::with_prefix_in(UNFINISHED, self.0.path.join(INCOMING));
        Ok(Unnamed { folder: &self.0, file: file.with_context(|| self.0.unwritable())?, unsynced: 0 })
    }

    /// A file's pieces. Each is checked by itself, so the caller must know what order they have, and which is the last.
    pub fn read(&self, path: PathBuf) -> Result<impl Iterator<Item = Result<Vec<u8>>> + Send> {
        let file = File::open(&path).with_context(|| format!("can't read {}", path.display()))?;
        let mut file = BufReader::new(file);
        Ok(std::iter::from_fn(move || {
            let sealed = match io::BufRead::fill_buf(&mut file) {
                Ok([]) => return None,
                Ok(_) => read_sized(&mut file),
                Err(error) => Err(error.into()),
            };
            Some(match sealed {
                Err(image::Error::Io(error)) => Err(error).context(format!("can't read {}", path.display())),
                sealed => sealed.ok().and_then(|it| self.0.sealer.unseal(it)).with_context(|| damaged(&path)),
            })
        }))
    }
}

impl Unnamed<'_> {
    pub fn push(&mut self, piece: &[u8]) -> Result<()> {
        ensure!(
            piece.len() as u64 <= crate::sealing::LARGEST_FILE,
            "a piece of {} bytes is too large",
            piece.len()
        );
        let mut sized = Vec::new();
        write_sized(&mut sized, &self.folder.sealer.seal(piece))?;
        self.unsynced += sized.len();
        self.file.as_file().write_all(&sized).with_context(|| self.folder.unwritable())?;
        if self.unsynced >= SYNCED_AT_ONCE { self.sync().map(drop) } else { Ok(()) }
    }

    /// Returns its size.
    pub fn sync(&mut self) -> Result<u64> {
        if std::mem::take(&mut self.unsynced) > 0 {
            self.file.as_file().sync_data().with_context(|| self.folder.unwritable())?;
        }
        Ok(self.file.as_file().metadata()?.len())
    }

    /// It takes the place of any file of that name, and is on the disk when this returns.
    pub fn name(self, path: &Path) -> Result<()> {
        Self::name_all(vec![(self, path.to_owned())])
    }

    /// The same for files of one folder, which wait for the disk together.
    pub fn name_all(mut files: Vec<(Self, PathBuf)>) -> Result<()> {
        let Some(((first, path), rest)) = files.split_first_mut() else { return Ok(()) };
        let (folder, parent) = (first.folder, path.with_file_name(""));
        thread::scope(|scope| {
            let syncs =
                rest.iter_mut().map(|(file, _)| thread::Builder::new().spawn_scoped(scope, || file.sync()));
            let syncs = syncs.collect::<io::Result<Vec<_>>>()?;
            first.sync()?;
            syncs.into_iter().try_for_each(|it| it.join().expect("no sync panics").map(drop))
        })?;
        files.into_iter().try_for_each(|(file, path)| file.rename(&path))?;
        sync(&parent).with_context(|| folder.unwritable())
    }

    fn rename(self, path: &Path) -> Result<()> {
        let (Self { folder, file, .. }, parent) = (self, path.parent().expect("it is in the folder"));
        let name = || {
            if !parent.try_exists()? {
                // If the whole folder has been deleted, no part of it may come back.
                fs::metadata(file.path())?;
                create_private_folder(parent)?;
                parent
                    .ancestors()
                    .skip(1)
                    .take_while(|it| it.starts_with(&folder.path))
                    .try_for_each(sync)?;
            }
            file.persist(path).map(drop).map_err(io::Error::from)
        };
        name().with_context(|| folder.unwritable())
    }
}
