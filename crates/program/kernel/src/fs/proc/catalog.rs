//! The tree of the files that describe the machine. It is made from the tables of their subjects, whose paths may
//! have `{choices,of,names}`, and `#` for the number of each CPU. A directory is there if a path leads through it.

use std::sync::LazyLock;

use model::sysctl::{self, expand};
use rustc_hash::FxHashMap;

use super::{Listing, control_group, memory, network, processors, system};
use crate::call::Call;
use crate::compat::v3_paths::PATHS;
use crate::net::interfaces::Interface;

#[derive(Clone, Copy)]
pub(super) enum Item {
    Directory,
    /// A file that is empty, or has this and a line's end.
    Text(&'static str),
    Computed(fn(&mut Call) -> String),
    /// A table that can be long.
    Listed(fn(&Call, &mut Listing)),
    /// A line about the CPU that its path names, which is one of so many.
    OfCpu(fn(u32, u32) -> String),
    /// A line about the interface that its directory is named for.
    OfInterface(fn(Interface) -> String),
    /// Its target may have a `#` too.
    Link(&'static str),
    ComputedLink(fn(&Call) -> String),
    /// The sysctl that its path names.
    Setting,
    /// One of the machine's names, which root can change.
    Name(fn(&mut crate::task::System) -> &mut Vec<u8>),
    /// Words of which root can pick one, to no effect. The last holds.
    Choice(&'static [&'static str]),
}

pub(super) type Table = &'static [(&'static str, Item)];

pub(super) struct Entry {
    pub id: usize,
    pub path: String,
    pub item: Item,
    pub parent: Option<usize>,
    children: Vec<usize>,
}

/// The first id of those that come from a path's digest, and not from its place among [`PATHS`].
const FIRST_NEW: usize = 1 << 23;
const NEW_IDS: u64 = 1 << 40;

static ENTRIES: LazyLock<FxHashMap<usize, Entry>> = LazyLock::new(|| {
    let tables = [system::FILES, processors::FILES, memory::FILES, control_group::FILES, network::FILES];
    let listed = tables.into_iter().flatten();
    let listed =
        listed.flat_map(|&(pattern, item)| expand(pattern).into_iter().map(move |path| (path, item)));
    let settings =
        sysctl::names().map(|name| (format!("/proc/sys/{}", name.replace('.', "/")), Item::Setting));
    let mut entries = FxHashMap::default();
    listed.chain(settings).for_each(|(path, item)| _ = add(&mut entries, path, item));
    entries
});

fn add(entries: &mut FxHashMap<usize, Entry>, path: String, item: Item) -> usize {
    let (id, above) = (id_of(&path), path.rsplit_once('/').map(|it| it.0).filter(|it| !it.is_empty()));
    if let Some(known) = entries.get(&id) {
        assert!(known.path == path && matches!(item, Item::Directory), "{path} has the id of {}", known.path);
        return id;
    }
    let parent = above.map(|above| add(entries, above.to_owned(), Item::Directory));
    parent.and_then(|parent| entries.get_mut(&parent)).into_iter().for_each(|it| it.children.push(id));
    entries.insert(id, Entry { id, path, item, parent, children: Vec::new() });
    id
}

/// Saved state has it, so it depends on nothing but the path.
pub(super) fn id_of(path: &str) -> usize {
    let old = PATHS.iter().position(|known| *known == path);
    old.unwrap_or_else(|| FIRST_NEW + (crate::unmet::digest(path) % NEW_IDS) as usize)
}

/// A file that was opened under a release which had it, and that this one lacks, is empty.
pub(super) fn entry(id: usize) -> &'static Entry {
    static GONE: Entry = Entry {
        id: FIRST_NEW,
        path: String::new(),
        item: Item::Text(""),
        parent: None,
        children: Vec::new(),
    };
    ENTRIES.get(&id).unwrap_or(&GONE)
}

impl Entry {
    pub fn name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }

    pub fn children(&self) -> impl Iterator<Item = &'static Entry> {
        self.children.iter().map(|&id| entry(id))
    }

    /// Whether state version 3 can't name it.
    pub fn is_new(&self) -> bool {
        self.id >= FIRST_NEW && self.path != processors::DIRECTORY_OF_A_CPU
    }

    /// Its place in a listing, with room for so many CPUs. Those that are new come after any process.
    pub fn rank(&self, cpu: u32) -> usize {
        const MOST_CPUS: usize = 4096;
        if !self.is_new() {
            return self.id.min(PATHS.len()) + cpu as usize;
        }
        let siblings = self.parent.map_or(&[][..], |parent| &entry(parent).children);
        FIRST_NEW + siblings.iter().take_while(|&&id| id != self.id).count() * MOST_CPUS + cpu as usize
    }

    /// Of the sysctl that it is.
    pub fn setting(&self) -> String {
        self.path.trim_start_matches("/proc/sys/").replace('/', ".")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_older_releases_have_saved_is_still_there() {
        PATHS.iter().enumerate().for_each(|(id, path)| assert_eq!(entry(id).path, *path));
        assert_eq!(id_of("/sys/fs/cgroup/memory.max"), 499_983_901_609);
    }
}
