//! By which of its names a file was reached. Those who watch that name's directory hear of what is done to it.

use serde::{Deserialize, Serialize};

use super::{FileSystem, InodeId, Kind, Node, Target};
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
            _ => Via::Home,
        }
    }
}

impl FileSystem {
    /// With whether that name is gone. The root and memory files have none, and `/dev/shm` forgets where it was.
    pub(super) fn place_of(&self, id: InodeId, via: &Via) -> Option<(Place, bool)> {
        let (inode, other) = (
            &self.tree.inodes[id],
            match via {
                Via::Home => None,
                Via::File(file) => self.opened_as.get(&(id, *file)),
                Via::Name(place) => Some(place),
            },
        );
        let place =
            other.cloned().unwrap_or_else(|| Place { directory: inode.parent, name: inode.name.clone() });
        let is_gone = self.tree.known_child(place.directory, &place.name) != Some(id);
        let is_placeless = id == InodeId::ROOT
            || matches!(&inode.kind, Kind::Regular(file) if file.seals.is_some())
            || is_gone && self.tree.shared_memory_above(id).is_some();
        (!is_placeless).then_some((place, is_gone))
    }

    pub(super) fn note_opening(&mut self, id: InodeId, file: FileId, via: Via) {
        let inode = &self.tree.inodes[id];
        if let Via::Name(place) = via
            && (place.directory, &place.name) != (inode.parent, &inode.name)
        {
            self.opened_as.insert((id, file), place);
        }
    }

    pub(super) fn note_move(
        &mut self,
        id: InodeId,
        from: (InodeId, &[u8]),
        (directory, name): (InodeId, &[u8]),
    ) {
        let opened = self.opened_as.range((id, FileId(0))..=(id, FileId(u64::MAX)));
        let moved = opened.filter(|(_, place)| (place.directory, &place.name[..]) == from);
        for key in Vec::from_iter(moved.map(|(&key, _)| key)) {
            self.opened_as.insert(key, Place { directory, name: name.to_vec() });
        }
    }
}
