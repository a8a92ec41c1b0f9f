//! By which of its names a file was reached. Those who watch that name's directory hear of what is done to it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::node::free_if_unused;
use super::tree::join;
use super::{FileSystem, InodeId, Kind, Node, Target};
use crate::Kernel;
use crate::call::Call;
use crate::file::FileId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(super) directory: InodeId,
    pub(super) name: Vec<u8>,
}

impl state::Weight for Place {
    fn weight(&self) -> usize {
        self.name.len()
    }
}

pub(crate) enum Via {
    /// The name that its inode remembers.
    Home,
    /// The one by which this was opened.
    File(FileId),
    Name(Place),
}

impl From<Target> for Via {
    fn from(target: Target) -> Via {
        match target.directory {
            Node::Inode(directory) if target.is_ordinary() => {
                Via::Name(Place { directory, name: target.name })
            }
            _ => target.through.map_or(Via::Home, Via::File),
        }
    }
}

impl FileSystem {
    /// With whether that name is gone. The root and memory files have none. Nor has a file of `/dev/shm` that never had one.
    pub(super) fn place_of(&self, id: InodeId, via: &Via) -> Option<(Place, bool)> {
        let inode = &self.tree.inodes[id];
        let other = match via {
            Via::Home => None,
            Via::File(file) => self.opened_as.get(&(id, *file)),
            Via::Name(place) => Some(place),
        };
        let place =
            other.cloned().unwrap_or_else(|| Place { directory: inode.parent, name: inode.name.clone() });
        let is_gone = matches!(via, Via::File(file) if self.lost_names.contains_key(&(place.directory, *file)))
            || self.tree.known_child(place.directory, &place.name) != Some(id);
        let is_placeless = id == InodeId::ROOT
            || matches!(&inode.kind, Kind::Regular(file) if file.seals.is_some())
            || is_gone && other.is_none() && self.tree.shared_memory_above(id).is_some();
        (!is_placeless).then_some((place, is_gone))
    }

    /// Its last known path, marked if that is gone.
    pub(super) fn describe(&self, id: InodeId, file: Option<FileId>) -> Vec<u8> {
        let noted = file.filter(|file| self.opened_as.contains_key(&(id, *file)));
        let (mut path, is_gone) = match noted.and_then(|file| self.place_of(id, &Via::File(file))) {
            Some((Place { directory, name }, is_gone)) if self.tree.inodes.contains_key(&directory) => {
                (join(&self.tree.path(directory, InodeId::ROOT), &name), is_gone)
            }
            _ => (self.tree.path(id, InodeId::ROOT), !self.tree.is_at_home(id)),
        };
        if is_gone {
            path.extend(b" (deleted)");
        }
        path
    }

    pub(super) fn note_opening(&mut self, id: InodeId, file: FileId, via: Via) {
        let inode = &self.tree.inodes[id];
        match via {
            Via::Name(place) if (place.directory, &place.name) != (inode.parent, &inode.name) => {
                self.note_place(id, file, place, false);
            }
            Via::File(first) if self.opened_as.contains_key(&(id, first)) => {
                if let Some((place, is_gone)) = self.place_of(id, &via) {
                    self.note_place(id, file, place, is_gone);
                }
            }
            _ => {}
        }
    }

    fn note_place(&mut self, id: InodeId, file: FileId, place: Place, is_gone: bool) {
        if is_gone {
            self.lost_names.insert((place.directory, file), ());
        }
        self.opened_as.insert((id, file), place);
    }

    /// Whether an open file goes by this name, which it has not lost.
    fn goes_by(&self, id: InodeId, file: FileId, name: (InodeId, &[u8])) -> bool {
        let inode = &self.tree.inodes[id];
        let own = self.opened_as.get(&(id, file));
        own.map_or((inode.parent, &inode.name[..]), |place| (place.directory, &place.name[..])) == name
            && !self.lost_names.contains_key(&(name.0, file))
    }

    pub(super) fn note_move(
        &mut self,
        id: InodeId,
        from: (InodeId, &[u8]),
        (directory, name): (InodeId, &[u8]),
    ) {
        let opened = self.opened_as.range(files_of(id)).map(|(&(_, file), _)| file);
        for file in Vec::from_iter(opened.filter(|&file| self.goes_by(id, file, from))) {
            self.note_place(id, file, Place { directory, name: name.to_vec() }, false);
        }
    }

    /// Whether some open file has a record of the name by which it reached this inode.
    pub(super) fn has_other_names(&self, id: InodeId) -> bool {
        self.opened_as.range(files_of(id)).next().is_some()
    }

    /// Whether a file is open whose name was in this directory.
    pub(super) fn has_lost_names(&self, directory: InodeId) -> bool {
        self.lost_names.range(files_of(directory)).next().is_some()
    }
}

fn files_of(id: InodeId) -> RangeInclusive<(InodeId, FileId)> {
    (id, FileId(0))..=(id, FileId(u64::MAX))
}

/// The name is about to be removed. The files that were opened by it keep it, whatever names their inode gets.
pub(super) fn note_loss(kernel: &mut Kernel, id: InodeId, directory: InodeId, name: &[u8]) {
    let inode = &kernel.fs.tree.inodes[id];
    // An inode remembers its only name, which spares most temporary files this search.
    let is_remembered = inode.links == 1 && !kernel.fs.is_watched() && !kernel.fs.has_other_names(id);
    if inode.holds == 0 || inode.is_directory() || is_remembered {
        return;
    }
    let open = kernel.files.open.values().filter(|file| Node::of(kernel, file) == Node::Inode(id));
    let open = open.map(|file| file.id);
    for file in Vec::from_iter(open.filter(|&file| kernel.fs.goes_by(id, file, (directory, name)))) {
        kernel.fs.note_place(id, file, Place { directory, name: name.to_vec() }, true);
    }
}

/// The file is closed.
pub(super) fn forget(cx: &mut Call, id: InodeId, file: FileId) {
    let fs = &mut cx.kernel.fs;
    if let Some(Place { directory, .. }) = fs.opened_as.remove(&(id, file))
        && fs.lost_names.remove(&(directory, file)).is_some()
        && fs.tree.inodes.contains_key(&directory)
    {
        free_if_unused(cx, directory);
    }
}
