//! The tree beside its old base, as seen by no process.

use std::net::Ipv4Addr;

use abi::Errno;
use model::path_text;
use operations::{Content, File};

use crate::call::Call;
use crate::fs::inode::Data;
use crate::fs::start::{HOSTS, LOCALHOST, LONGEST_PASSWD, NO_PASSWORD, SHADOW, standard_link};
use crate::fs::{Base, BaseKind, FileSystem, InodeId, Kind};
use crate::{Backing, Host};

/// Where the contents of a kernel's files are.
pub trait FileSource {
    fn base(&mut self) -> &mut dyn Base;
    fn read(&mut self, backing: Backing, offset: u64, into: &mut [u8]) -> Result<(), Errno>;
}

impl FileSource for dyn Host + '_ {
    fn base(&mut self) -> &mut dyn Base {
        Host::base(self)
    }

    fn read(&mut self, backing: Backing, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        backing.read(self, offset, into)
    }
}

struct Live<'a>(&'a mut dyn Host);

impl FileSource for Live<'_> {
    fn base(&mut self) -> &mut dyn Base {
        self.0.base()
    }

    fn read(&mut self, backing: Backing, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        FileSource::read(self.0, backing, offset, into)
    }
}

pub(super) struct Files<'a> {
    pub fs: &'a mut FileSystem,
    pub source: &'a mut dyn FileSource,
    pub address: Ipv4Addr,
}

/// The contents of a regular file. Without a backing they are zeros.
#[derive(Clone, Copy)]
pub(super) struct Bytes {
    pub backing: Option<Backing>,
    pub size: u64,
}

impl Files<'_> {
    pub fn of<T>(cx: &mut Call, look: impl FnOnce(&mut Files) -> T) -> T {
        let address = cx.kernel.net.stack.address();
        look(&mut Files { fs: &mut cx.kernel.fs, source: &mut Live(cx.host), address })
    }

    /// It follows no link.
    pub fn find(&mut self, path: &[u8]) -> Option<InodeId> {
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        names.try_fold(InodeId::ROOT, |id, name| self.fs.tree.child(self.source.base(), id, name).ok()?)
    }

    pub fn kind(&self, id: InodeId) -> &Kind {
        &self.fs.tree.inodes[id].kind
    }

    pub fn is_folder(&self, id: InodeId) -> bool {
        self.fs.tree.inodes[id].is_directory()
    }

    pub fn kind_in_base(&mut self, path: &[u8]) -> Option<BaseKind> {
        Some(self.source.base().entry(path).ok()??.kind)
    }

    pub fn bytes(&mut self, id: InodeId) -> Result<Bytes, Errno> {
        let Kind::Regular(_) = self.kind(id) else { return Err(Errno::EACCES) };
        self.fs.tree.pin(self.source.base(), id)?;
        let regular = self.fs.tree.inodes[id].regular();
        Ok(Bytes { backing: regular.backing(), size: regular.size })
    }

    /// Up to `most` bytes from `offset` on.
    pub fn read(
        &mut self,
        Bytes { backing, size }: Bytes,
        offset: u64,
        most: usize,
    ) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; size.saturating_sub(offset).min(most as u64) as usize];
        if let Some(backing) = backing.filter(|_| !bytes.is_empty()) {
            self.source.read(backing, offset, &mut bytes)?;
        }
        Ok(bytes)
    }

    /// Whether the base has this already, so that only the mode or the owner is to change.
    pub fn base_has(&mut self, path: &[u8], content: &Content) -> bool {
        match (self.kind_in_base(path), content) {
            (Some(BaseKind::Directory), Content::Directory) => true,
            (Some(BaseKind::Symlink { target: old }), Content::Symlink { target }) => {
                old == path_text::to_bytes(target)
            }
            (Some(BaseKind::File { size: old }), Content::File { hash, size }) => {
                old == *size && self.source.base().pin(path).is_ok_and(|blob| blob.hash == *hash)
            }
            _ => false,
        }
    }

    pub fn holds(&self, id: InodeId, content: &Content) -> bool {
        self.content(id).as_ref() == Some(content)
    }

    /// As far as it is known without reading.
    fn content(&self, id: InodeId) -> Option<Content> {
        match self.kind(id) {
            Kind::Directory { .. } => Some(Content::Directory),
            Kind::Symlink(target) => Some(Content::Symlink { target: path_text::from_bytes(target) }),
            Kind::Regular(regular) => match regular.data {
                Data::Blob(hash) => Some(Content::File { hash, size: regular.size }),
                _ => None,
            },
            _ => None,
        }
    }

    /// Whether a file or link has been put at its path from inside the service. One that was never written may still
    /// be that: it may have been renamed, linked or copied in.
    pub fn is_own(&mut self, id: InodeId, path: &[u8]) -> bool {
        match self.kind(id) {
            Kind::Regular(regular) if matches!(&regular.data, Data::Unpinned(origin) if origin == path) => {
                false
            }
            Kind::Symlink(target) if standard_link(path).map(str::as_bytes) == Some(target) => false,
            Kind::Regular(_) | Kind::Symlink(_) => {
                !(self.content(id).is_some_and(|content| self.base_has(path, &content))
                    || self.is_outdated(id, path)
                    || path == HOSTS && self.own_name_alone(id).is_some()
                    || path == SHADOW && self.has_no_password(id))
            }
            _ => false,
        }
    }

    /// The line that a service is given in its list of hosts, if nothing else has changed that list.
    pub fn own_name_alone(&mut self, hosts: InodeId) -> Option<String> {
        let lines = self.read_settings(hosts)?;
        let original = match self.source.base().pin(HOSTS) {
            Ok(blob) if blob.size > 0 => {
                let bytes = Bytes { backing: Some(Backing::Blob(blob.hash)), size: blob.size };
                self.read(bytes, 0, lines.len()).ok()?
            }
            _ => LOCALHOST.into(),
        };
        let added = str::from_utf8(lines.strip_prefix(&original[..])?).ok()?;
        let names = added.strip_prefix(&format!("\n{}\t", self.address))?.strip_suffix('\n')?;
        (!names.contains('\n')).then(|| added.to_owned())
    }

    /// As in the one that a service is given.
    fn has_no_password(&mut self, shadow: InodeId) -> bool {
        self.read_settings(shadow).is_some_and(|lines| {
            String::from_utf8_lossy(&lines).lines().all(|line| line.ends_with(NO_PASSWORD))
        })
    }

    fn read_settings(&mut self, id: InodeId) -> Option<Vec<u8>> {
        let bytes = self.bytes(id).ok().filter(|bytes| bytes.size <= LONGEST_PASSWD)?;
        self.read(bytes, 0, usize::MAX).ok()
    }

    /// A new version of a file, with the mode, owner and group that the program has given the old one, if it has.
    pub fn with_own_rights(&mut self, path: &[u8], new: &File) -> File {
        let mut file = new.clone();
        if let Some(id) = self.find(path)
            && let Ok(Some(old)) = self.source.base().entry(path)
            && let own = &self.fs.tree.inodes[id]
            && let (Kind::Regular(_), Content::File { .. }) | (Kind::Directory { .. }, Content::Directory) =
                (&own.kind, &new.content)
        {
            let pick = |own: u32, old: u32, new: u32| if own == old { new } else { own };
            file.mode = pick(own.permissions, old.permissions, new.mode);
            (file.uid, file.gid) = (pick(own.uid, old.uid, new.uid), pick(own.gid, old.gid, new.gid));
        }
        file
    }
}
