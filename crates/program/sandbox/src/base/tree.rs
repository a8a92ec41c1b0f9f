//! The system files of a service, which are those of one machine at one time.

use std::io;

use image::BlobStore;
use kernel::fs::{BaseEntry, BaseKind, Blob};
use state::ContentHash;
use trees::{About, Contents, Manifest, Shape, SystemFolders};

pub(super) struct Tree {
    pub hash: ContentHash,
    blobs: BlobStore,
    /// It is opened when it is first needed.
    manifest: Option<Manifest>,
}

impl Tree {
    pub fn new(hash: ContentHash, blobs: &BlobStore) -> Self {
        Self { hash, blobs: blobs.clone(), manifest: None }
    }

    pub fn manifest(&mut self) -> io::Result<&mut Manifest> {
        let manifest = self.manifest.take().map_or_else(|| Manifest::open(self.hash, &self.blobs), Ok)?;
        Ok(self.manifest.insert(manifest))
    }

    pub fn entry(&mut self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
        Ok(self.manifest()?.entry(path)?.map(|entry| describe(entry.about)))
    }

    pub fn list(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
        self.manifest()?.list(path).map(describe_all)
    }

    /// Those of a regular file, with its size.
    pub fn contents(&mut self, path: &[u8]) -> io::Result<Option<(Contents, u64)>> {
        let manifest = self.manifest()?;
        let Some(entry) = manifest.entry(path)? else { return Ok(None) };
        let Shape::File { size } = entry.about.shape else { return Ok(None) };
        Ok(manifest.contents(&entry)?.map(|contents| (contents, size)))
    }

    pub fn pin(&mut self, path: &[u8]) -> io::Result<Option<Blob>> {
        let Some((contents, size)) = self.contents(path)? else { return Ok(None) };
        let hash = match contents {
            Contents::Inline(bytes) => self.blobs.ingest(&bytes[..], None)?.0,
            Contents::Stored(hash) => {
                // If the store has lost it, the machine may still have the very same.
                let from_machine = || self.blobs.ingest(SystemFolders::new("/").open(path)?, Some(hash));
                self.blobs
                    .take_system_file(hash, size)
                    .or_else(|cause| from_machine().map(drop).or(Err(cause)))?;
                hash
            }
        };
        Ok(Some(Blob { hash, size }))
    }
}

pub(super) fn describe(About { shape, permissions, uid, gid, modified }: About) -> BaseEntry {
    let kind = match shape {
        Shape::Folder => BaseKind::Directory,
        Shape::File { size } => BaseKind::File { size },
        Shape::Link { target } => BaseKind::Symlink { target },
    };
    BaseEntry { kind, permissions, uid, gid, modified }
}

pub(super) fn describe_all(names: Vec<(Vec<u8>, About)>) -> Vec<(Vec<u8>, BaseEntry)> {
    names.into_iter().map(|(name, about)| (name, describe(about))).collect()
}
