//! From a path to what it names. See path_resolution(7).

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::{AT_EMPTY_PATH, AT_FDCWD, AT_SYMLINK_NOFOLLOW, S_IFDIR, S_IFMT};

use super::node::Link;
use super::proc::ProcNode;
use super::{Access, Identity, InodeId, Node, Via};
use crate::call::{Call, require};
use crate::file::{Fd, FileId};

pub(crate) const NAME_MAX: usize = 255;
const PATH_MAX: usize = 4096;
pub(super) const MAX_LINKS: u32 = 40;

/// Whether a symbolic link at the very end of a path is followed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Follow {
    Yes,
    No,
}

bitflags::bitflags! {
    /// The `RESOLVE_*` flags of `openat2`.
    #[derive(Clone, Copy)]
    pub(crate) struct Restrictions: u64 {
        const ONE_DEVICE = 0x1;
        const NO_JUMPS = 0x2;
        const NO_LINKS = 0x4;
        const BENEATH = 0x8;
        const IN_ROOT = 0x10;
        const CACHED = 0x20;
    }
}

/// Where a path ends: a name in a directory, which need not exist.
pub(crate) struct Target {
    pub directory: Node,
    /// Empty if the path was the root.
    pub name: Vec<u8>,
    pub ends_in_slash: bool,
    pub node: Option<Node>,
    /// The open file whose link in `/proc` the path ended in.
    pub through: Option<FileId>,
}

impl Target {
    /// Whether the name is an entry that could be added or removed.
    pub fn is_ordinary(&self) -> bool {
        !matches!(&self.name[..], b"" | b"." | b"..")
    }
}

pub(crate) struct Walk<'c, 'a> {
    cx: &'c mut Call<'a>,
    /// Where relative paths start: a descriptor, or `AT_FDCWD`.
    from: Fd,
    identity: Identity,
    restrictions: Restrictions,
    links: u32,
}

impl<'c, 'a> Walk<'c, 'a> {
    pub fn new(cx: &'c mut Call<'a>, from: Fd) -> Self {
        Walk { identity: Identity::effective(cx), cx, from, restrictions: Restrictions::empty(), links: 0 }
    }

    pub fn acting_as(self, identity: Identity) -> Self {
        Walk { identity, ..self }
    }

    pub fn restricted(self, restrictions: Restrictions) -> Self {
        Walk { restrictions, ..self }
    }

    /// What a path names, given `AT_SYMLINK_NOFOLLOW` and `AT_EMPTY_PATH`.
    pub fn find(self, path: &[u8], flags: u32) -> Result<Node, Errno> {
        Ok(self.reach(path, flags)?.0)
    }

    pub(super) fn reach(self, path: &[u8], flags: u32) -> Result<(Node, Via), Errno> {
        if path.is_empty() && flags & AT_EMPTY_PATH != 0 {
            return Ok((
                self.start()?,
                self.cx.file_or_path(self.from).map_or(Via::Home, |file| Via::File(file.id)),
            ));
        }
        let follow = flags & AT_SYMLINK_NOFOLLOW == 0 || path.ends_with(b"/");
        let target = self.target(path, if follow { Follow::Yes } else { Follow::No })?;
        Ok((target.node.ok_or(Errno::ENOENT)?, target.into()))
    }

    /// With [`Follow::No`] it is left to the caller to judge a slash at the end.
    pub fn target(mut self, path: &[u8], follow: Follow) -> Result<Target, Errno> {
        require(!path.is_empty(), Errno::ENOENT)?;
        let start = if path.starts_with(b"/") { self.root()? } else { self.start()? };
        self.descend(start, path, follow)
    }

    fn start(&self) -> Result<Node, Errno> {
        if self.from.0 == AT_FDCWD {
            return Ok(self.cx.context().working);
        }
        Ok(Node::of(self.cx.kernel, &self.cx.file_or_path(self.from)?))
    }

    fn root(&self) -> Result<Node, Errno> {
        require(!self.restrictions.contains(Restrictions::BENEATH), Errno::EXDEV)?;
        if self.restrictions.contains(Restrictions::IN_ROOT) {
            self.start()
        } else {
            Ok(self.cx.context().root)
        }
    }

    fn descend(&mut self, start: Node, path: &[u8], follow: Follow) -> Result<Target, Errno> {
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        let name = names.next_back().unwrap_or_default();
        let mut directory = start;
        for name in names {
            let child = self.step(directory, name)?.ok_or(Errno::ENOENT)?;
            directory = match self.follow(directory, child)? {
                Some(target) => target.node.ok_or(Errno::ENOENT)?,
                None => child,
            };
        }
        let node = if name.is_empty() { Some(directory) } else { self.step(directory, name)? };
        let ends_in_slash = path.ends_with(b"/");
        let mut target = Target { directory, name: name.to_vec(), ends_in_slash, node, through: None };
        if let (Follow::Yes, Some(node)) = (follow, node) {
            target = self.follow(directory, node)?.unwrap_or(target);
            target.ends_in_slash |= ends_in_slash;
            let fits = |node: Node| !ends_in_slash || node.is_directory(self.cx.kernel);
            require(target.node.is_none_or(fits), Errno::ENOTDIR)?;
        }
        Ok(target)
    }

    /// Where `node` leads in the end, if it is a link.
    fn follow(&mut self, directory: Node, node: Node) -> Result<Option<Target>, Errno> {
        let Some(link) = node.link(self.cx)? else { return Ok(None) };
        self.links += 1;
        require(
            self.links <= MAX_LINKS && !self.restrictions.contains(Restrictions::NO_LINKS),
            Errno::ELOOP,
        )?;
        match link {
            Link::Text(path) => {
                require(!path.is_empty(), Errno::ENOENT)?;
                let start = if path.starts_with(b"/") { self.root()? } else { directory };
                self.descend(start, &path, Follow::Yes).map(Some)
            }
            Link::Jump(node, through) => {
                require(!self.restrictions.contains(Restrictions::NO_JUMPS), Errno::ELOOP)?;
                let confined = Restrictions::BENEATH | Restrictions::IN_ROOT | Restrictions::ONE_DEVICE;
                require(!self.restrictions.intersects(confined), Errno::EXDEV)?;
                Ok(Some(Target {
                    directory,
                    name: Vec::new(),
                    ends_in_slash: false,
                    node: Some(node),
                    through,
                }))
            }
        }
    }

    fn step(&mut self, directory: Node, name: &[u8]) -> Result<Option<Node>, Errno> {
        let status = directory.stat(self.cx.kernel);
        require(status.mode & S_IFMT == S_IFDIR, Errno::ENOTDIR)?;
        self.identity.check(self.cx, &status, Access::EXECUTE)?;
        require(name.len() <= NAME_MAX, Errno::ENAMETOOLONG)?;
        let child = match (name, directory) {
            (b".", _) => Some(directory),
            (b"..", _) => self.parent(directory)?,
            (_, Node::Inode(id)) => match ProcNode::mounted_at(id, name) {
                Some(mount) => Some(Node::Proc(mount)),
                None => self.cx.kernel.fs.tree.child(self.cx.host.base(), id, name)?.map(Node::Inode),
            },
            (_, Node::Proc(node)) => node.look_up(self.cx, name).map(Node::Proc),
            (_, Node::Nameless(_)) => None,
        };
        if self.restrictions.contains(Restrictions::ONE_DEVICE) {
            let device = |node: Node| node.shown_stat(self.cx.kernel).device;
            require(child.is_none_or(|child| device(child) == device(directory)), Errno::EXDEV)?;
        }
        Ok(child)
    }

    fn parent(&self, directory: Node) -> Result<Option<Node>, Errno> {
        let confined = self.restrictions.intersects(Restrictions::BENEATH | Restrictions::IN_ROOT);
        if directory == self.cx.context().root || confined && directory == self.start()? {
            return self.root().map(|_| Some(directory));
        }
        Ok(match directory {
            Node::Inode(InodeId::ROOT) | Node::Nameless(_) => Some(directory),
            Node::Inode(id) => self.cx.kernel.fs.tree.ancestry(id).nth(1).map(Node::Inode),
            Node::Proc(node) => Some(node.parent()),
        })
    }
}

impl Call<'_> {
    pub fn read_path(&mut self, path: GuestAddr) -> Result<Vec<u8>, Errno> {
        self.read_string(path, PATH_MAX)
    }

    /// What a path in the caller's memory names, given `AT_SYMLINK_NOFOLLOW` and `AT_EMPTY_PATH`.
    pub fn find(&mut self, from: Fd, path: GuestAddr, flags: u32) -> Result<Node, Errno> {
        Ok(self.reach(from, path, flags)?.0)
    }

    /// As [`Call::find`], for a call that changes the file.
    pub fn reach(&mut self, from: Fd, path: GuestAddr, flags: u32) -> Result<(Node, Via), Errno> {
        let omitted = path.is_null() && flags & AT_EMPTY_PATH != 0;
        let path = if omitted { Vec::new() } else { self.read_path(path)? };
        Walk::new(self, from).reach(&path, flags)
    }

    /// The directory entry that a path in the caller's memory names.
    pub fn find_entry(&mut self, from: Fd, path: GuestAddr) -> Result<Target, Errno> {
        let path = self.read_path(path)?;
        Walk::new(self, from).target(&path, Follow::No)
    }

    /// What is open under a descriptor, unless with `O_PATH`.
    pub fn node(&self, fd: Fd) -> Result<Node, Errno> {
        Ok(Node::of(self.kernel, &self.file(fd)?))
    }

    /// As [`Call::node`], for a call that changes the file.
    pub fn reach_open(&self, fd: Fd) -> Result<(Node, Via), Errno> {
        Ok((self.node(fd)?, Via::File(self.file_id(fd)?)))
    }
}

impl Fd {
    pub const WORKING_DIRECTORY: Fd = Fd(AT_FDCWD);
}
