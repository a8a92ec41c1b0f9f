//! The read-only tree that a program starts from: a machine's system files or an image, with
//! the service's own copies laid over them.

mod accounts;
mod attributes;
mod changes;
mod class_data;
mod copy;
mod large;
mod manifest;
mod oci;
mod settings;
mod sources;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::io;

use image::{BlobStore, OpenBlobs};
use kernel::fs::{Base, BaseEntry, BaseKind, Blob};
use model::{CopiedContent, ProgramSpec, path_text};
use state::ContentHash;
use trees::{Contents, SystemFolders};

pub use self::accounts::{account_files, find_account_again, find_user};
pub use self::changes::changes;
pub(crate) use self::changes::system_changes;
pub use self::copy::{
    CopyError, CopySpec, Original, Originals, Owners, add_copy, hand_over_copies, list_files, place_of_copy,
    require_outside_kernels,
};
pub use self::large::LargeFile;
use self::large::{LargeFiles, Origin};
use self::manifest::Manifest;
pub use self::oci::{ImageError, OciImage, Omission, Omissions, Platform};
use self::settings::Settings;
pub use self::sources::Sources;
use self::tree::Tree;

const MAX_PRIVATE_FILES_TOLD: usize = 16;
pub const MAX_SYSTEM_FILES_TOLD: usize = 8;
/// Of a longer path, the end is told.
const LONGEST_PATH_TOLD: usize = 80;

/// A directory that the manifest only passes through, and that the machine lacks.
const IMPLIED_DIRECTORY: BaseEntry =
    BaseEntry { kind: BaseKind::Directory, permissions: 0o755, uid: 0, gid: 0, modified: 0 };

/// Which system files a service began with. A program that has neither sees those of the machine that it is on.
#[derive(Clone, Copy, Default)]
pub struct FirstFiles {
    pub tree: Option<ContentHash>,
    /// A service that is older than trees has its first machine's `/etc`, and gets its tree later.
    pub settings: Option<ContentHash>,
}

pub struct BaseFiles {
    manifest: Manifest,
    hard_links: Vec<Vec<String>>,
    first_tree: Option<ContentHash>,
    /// With one, the machine has no say.
    tree: Option<Tree>,
    system: Option<SystemFolders>,
    /// It stands in for `/etc` until an update brings a tree, and is loaded when it is first needed.
    settings: Option<(ContentHash, Option<Settings>)>,
    blobs: OpenBlobs,
    pinned: Vec<ContentHash>,
    /// With their sizes.
    offered: BTreeMap<ContentHash, u64>,
    large: Option<LargeFiles>,
    failure: Option<io::Error>,
    /// The private files that the program has looked for, each with whether that has been told.
    private: BTreeMap<Vec<u8>, bool>,
    /// The last few that were pinned, and not yet told of.
    system_files: Vec<String>,
    pub(crate) sources: Sources,
}

impl BaseFiles {
    /// `blobs` must hold those that the program's spec names.
    pub fn new(program: &ProgramSpec, blobs: BlobStore) -> Self {
        Self {
            manifest: Manifest::new(&program.copies),
            hard_links: program.hard_links.clone(),
            first_tree: None,
            tree: program.tree.map(|hash| Tree::new(hash, &blobs)),
            system: (!program.whole_base).then(|| SystemFolders::new("/")),
            settings: None,
            blobs: OpenBlobs::new(blobs),
            pinned: Vec::new(),
            offered: BTreeMap::new(),
            large: None,
            failure: None,
            private: BTreeMap::new(),
            system_files: Vec::new(),
            sources: Sources::default(),
        }
    }

    pub(crate) fn beginning_with(mut self, first: FirstFiles) -> Self {
        self.begin_with(first);
        self
    }

    pub(crate) fn begin_with(&mut self, FirstFiles { tree, settings }: FirstFiles) {
        self.tree = self.tree.take().or_else(|| tree.map(|hash| Tree::new(hash, &self.blobs.store)));
        (self.first_tree, self.settings) = (tree, settings.map(|blob| (blob, None)));
    }

    pub(crate) fn first_files(&self) -> FirstFiles {
        FirstFiles { tree: self.first_tree, settings: self.settings.as_ref().map(|(blob, _)| *blob) }
    }

    /// The manifest of the system files that the program sees.
    pub(crate) fn tree(&self) -> Option<ContentHash> {
        self.tree.as_ref().map(|tree| tree.hash)
    }

    /// Whatever goes wrong is the machine's fault.
    fn ask_tree<T>(
        &mut self,
        path: &[u8],
        ask: fn(&mut Tree, &[u8]) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let answer = self.tree.as_mut().map(|tree| ask(tree, path)).transpose();
        answer.map_err(|cause| io::Error::other(self.fail(path, cause)))
    }

    fn entry_beneath(&mut self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
        if let Some(known) = self.ask_settings(path, |settings, _| settings.entry(path).map(Ok))? {
            return Ok(known);
        }
        match self.ask_tree(path, Tree::entry)? {
            Some(known) => Ok(known),
            None => Ok(self.ask_system(path, |system| system.entry(path))?.flatten().map(tree::describe)),
        }
    }

    fn list_beneath(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
        if let Some(known) = self.ask_settings(path, |settings, _| settings.list(path).map(Ok))? {
            return Ok(known);
        }
        match self.ask_tree(path, Tree::list)? {
            Some(known) => Ok(known),
            None => {
                Ok(tree::describe_all(self.ask_system(path, |system| system.list(path))?.unwrap_or_default()))
            }
        }
    }

    fn pin_beneath(&mut self, path: &[u8]) -> io::Result<Blob> {
        let copied = if let Some(bytes) =
            self.ask_settings(path, |settings, blobs| settings.contents(path, blobs))?
        {
            self.blobs.store.ingest(&bytes[..], None)
        } else if let Some(pinned) = self.ask_tree(path, Tree::pin)? {
            return pinned.ok_or(io::ErrorKind::NotFound.into());
        } else {
            let file = self.ask_system(path, |system| system.open(path))?.ok_or(io::ErrorKind::NotFound)?;
            self.note_system_file(path);
            self.blobs.store.ingest_file(&file)
        };
        copied.map(|(hash, size)| Blob { hash, size }).map_err(|cause| self.fail(path, cause))
    }

    fn ask_settings<T>(
        &mut self,
        path: &[u8],
        ask: impl FnOnce(&Settings, &mut OpenBlobs) -> Option<io::Result<T>>,
    ) -> io::Result<Option<T>> {
        let applies = Settings::covers(path) && self.tree() == self.first_tree;
        let Some((blob, loaded)) = self.settings.as_mut().filter(|_| applies) else {
            return Ok(None);
        };
        let settings = loaded.take().map_or_else(|| Settings::load(*blob, &mut self.blobs), Ok);
        let answer = settings.and_then(|settings| ask(loaded.insert(settings), &mut self.blobs).transpose());
        answer.map_err(|cause| io::Error::other(self.fail(path, cause)))
    }

    pub(crate) fn replace_files(&mut self, program: &ProgramSpec) {
        self.manifest = Manifest::new(&program.copies);
        self.hard_links.clone_from(&program.hard_links);
        self.tree = program.tree.or(self.first_tree).map(|hash| Tree::new(hash, &self.blobs.store));
    }

    /// See [`Sandbox::prepare_large_files`](crate::Sandbox::prepare_large_files).
    pub(crate) fn prepare_large_files(&mut self, prepare: Box<dyn Fn(LargeFile)>) {
        self.large = Some(LargeFiles::new(prepare));
    }

    /// The blobs pinned since the last call. The image must need them before its next epoch is cut.
    pub fn take_pinned(&mut self) -> Vec<ContentHash> {
        std::mem::take(&mut self.pinned)
    }

    pub(crate) fn take_system_files(&mut self) -> Vec<String> {
        std::mem::take(&mut self.system_files)
    }

    fn note_system_file(&mut self, path: &[u8]) {
        let text = path.escape_ascii().to_string();
        self.system_files.push(text[text.len().saturating_sub(LONGEST_PATH_TOLD)..].to_owned());
        self.system_files.drain(..self.system_files.len().saturating_sub(MAX_SYSTEM_FILES_TOLD));
    }

    /// What the operator should know, and has not been told yet.
    pub(crate) fn take_remarks(&mut self) -> Vec<String> {
        let untold = self
            .private
            .iter_mut()
            .filter_map(|(path, told)| (!std::mem::replace(told, true)).then_some(path));
        let remark = |path: &Vec<u8>| {
            format!(
                "the program can't see {}, which is private on this machine: give it one with --copy",
                path.escape_ascii()
            )
        };
        untold.map(remark).collect()
    }

    /// Why a system file could not be found or pinned, if this machine is to blame. The program must not
    /// learn of that.
    pub(crate) fn take_failure(&mut self) -> Option<io::Error> {
        self.failure.take()
    }

    /// Asks the machine's folders, if there are any. Their only answer that is not a fault is "no such file".
    fn ask_system<T>(
        &mut self,
        path: &[u8],
        ask: impl FnOnce(&SystemFolders) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        match self.system.as_ref().map(ask).transpose() {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(self.fail(path, cause)),
            answer => answer,
        }
    }

    fn fail(&mut self, path: &[u8], cause: io::Error) -> io::Error {
        self.failure = Some(io::Error::other(format!("{}: {cause}", path.escape_ascii())));
        cause
    }

    /// As `pin`, but a file of the tree may stay in the store.
    fn identify(&mut self, path: &[u8]) -> io::Result<Blob> {
        let is_copied = self.manifest.get(&path_text::from_bytes(path)).is_some();
        match self.ask_tree(path, Tree::contents)?.flatten() {
            Some((Contents::Stored(hash), size)) if !is_copied => Ok(Blob { hash, size }),
            _ => self.pin(path),
        }
    }

    /// Lets the system files that an update would bring be read, so that it can be judged.
    pub(crate) fn offer(&mut self, update: &operations::FileUpdate) {
        self.offered = update.changes.iter().filter_map(|change| update.left_in_store(change)).collect();
    }

    pub(crate) fn offers(&self, blob: ContentHash) -> bool {
        self.offered.contains_key(&blob)
    }

    /// Fills `into` from a blob. Bytes past its end read as zero.
    pub fn read(&mut self, blob: ContentHash, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.offered.get(&blob).map(|size| self.blobs.store.take_system_file(blob, *size)).transpose()?;
        self.blobs.read(blob, offset, into)
    }

    pub(crate) fn size(&self, blob: ContentHash) -> io::Result<u64> {
        self.blobs.size(blob)
    }
}

impl Base for BaseFiles {
    fn entry(&mut self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
        let text = path_text::from_bytes(path);
        if let Some(file) = self.manifest.get(&text) {
            return Ok(Some(manifest::describe(file)));
        }
        let beneath = self.entry_beneath(path)?;
        if self.manifest.has_files_beneath(&text) {
            return Ok(beneath.filter(|entry| entry.kind == BaseKind::Directory).or(Some(IMPLIED_DIRECTORY)));
        }
        if beneath.is_none()
            && self.private.len() < MAX_PRIVATE_FILES_TOLD
            && self.system.as_ref().is_some_and(|system| system.is_private(path))
        {
            self.private.entry(path.to_vec()).or_default();
        }
        Ok(beneath)
    }

    fn list(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
        let mut entries = BTreeMap::from_iter(self.list_beneath(path)?);
        let directory = path_text::from_bytes(path);
        for name in Vec::from_iter(self.manifest.names(&directory).into_iter().map(str::to_owned)) {
            let entry = self.entry(&path_text::to_bytes(&manifest::join(&directory, &name)))?;
            entries.extend(entry.map(|entry| (path_text::to_bytes(&name), entry)));
        }
        Ok(entries.into_iter().collect())
    }

    fn hard_links(&mut self) -> Vec<Vec<Vec<u8>>> {
        // A copy may lie over one of an image's names. If all are copies, they came as one file.
        let is_the_images = |path: &&String| self.manifest.get(path).is_some_and(|file| file.is_from_image);
        let paths = |names: &Vec<String>| {
            let is_copied = !names.iter().any(|it| is_the_images(&it));
            names
                .iter()
                .filter(|it| is_copied || is_the_images(it))
                .map(|it| path_text::to_bytes(it))
                .collect()
        };
        self.hard_links.iter().map(paths).collect()
    }

    fn is_preparing(&mut self, path: &[u8]) -> bool {
        let is_copied = self.manifest.get(&path_text::from_bytes(path)).is_some();
        let (false, Some(large), Some(system)) = (is_copied, &mut self.large, &self.system) else {
            return false;
        };
        large.is_preparing(path, || match &mut self.tree {
            Some(tree) => match tree.contents(path).ok()?? {
                (Contents::Stored(hash), size) => Some((Origin::Tree(hash), size)),
                (Contents::Inline(_), _) => None,
            },
            None => {
                let file = system.open(path).ok()?;
                let size = file.metadata().ok()?.len();
                Some((Origin::Machine(file), size))
            }
        })
    }

    fn pin(&mut self, path: &[u8]) -> io::Result<Blob> {
        let copied = self.manifest.get(&path_text::from_bytes(path));
        let blob = match copied.map(|file| &file.content) {
            Some(&CopiedContent::File { hash, size }) => Blob { hash, size },
            Some(_) => return Err(io::ErrorKind::NotFound.into()),
            None => {
                let blob = self.pin_beneath(path)?;
                self.sources.note(blob.hash, self.tree(), path);
                blob
            }
        };
        self.pinned.push(blob.hash);
        Ok(blob)
    }
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}
