//! A thread's place in the file system.

use abi::Errno;
use serde::{Deserialize, Serialize};

use super::{Access, Identity, InodeId, Node};
use crate::call::{Call, require};
use crate::task::CapabilitySet;

state::id! {
    /// A root, working directory and umask, which threads share or copy (`CLONE_FS`).
    pub(crate) struct ContextId(u64);
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Context {
    pub root: Node,
    pub working: Node,
    pub umask: u32,
    users: u32,
}

pub(crate) fn first_context(cx: &mut Call) -> ContextId {
    let root = Node::Inode(InodeId::ROOT);
    add(cx, Context { root, working: root, umask: 0o022, users: 1 })
}

/// A context for a new thread: the same one with one more user, or a copy.
pub(crate) fn inherit_context(cx: &mut Call, context: ContextId, share: bool) -> ContextId {
    if share {
        cx.kernel.fs.contexts[context].users += 1;
        return context;
    }
    add(cx, Context { users: 1, ..cx.kernel.fs.contexts[context] })
}

pub(crate) fn release_context(cx: &mut Call, id: ContextId) {
    cx.kernel.fs.contexts[id].users -= 1;
    if let Context { users: 0, root, working, .. } = cx.kernel.fs.contexts[id] {
        cx.kernel.fs.contexts.remove(&id);
        root.release(cx);
        working.release(cx);
    }
}

fn add(cx: &mut Call, context: Context) -> ContextId {
    context.root.hold(cx);
    context.working.hold(cx);
    let id = ContextId(cx.kernel.fresh_id());
    cx.kernel.fs.contexts.insert(id, context);
    id
}

impl Call<'_> {
    pub fn working_directory(&self) -> Node {
        self.context().working
    }

    pub(super) fn context(&self) -> &Context {
        &self.kernel.fs.contexts[self.thread().fs]
    }

    fn context_mut(&mut self) -> &mut Context {
        let id = self.thread().fs;
        &mut self.kernel.fs.contexts[id]
    }

    pub fn umask(&self) -> u32 {
        self.context().umask
    }

    pub fn replace_umask(&mut self, umask: u32) -> u32 {
        std::mem::replace(&mut self.context_mut().umask, umask & 0o777)
    }

    pub fn change_working_directory(&mut self, directory: Node) -> Result<(), Errno> {
        self.check_enterable(directory)?;
        directory.hold(self);
        std::mem::replace(&mut self.context_mut().working, directory).release(self);
        Ok(())
    }

    pub fn change_root(&mut self, directory: Node) -> Result<(), Errno> {
        self.check_enterable(directory)?;
        require(self.credentials().has(CapabilitySet::SYS_CHROOT), Errno::EPERM)?;
        directory.hold(self);
        std::mem::replace(&mut self.context_mut().root, directory).release(self);
        Ok(())
    }

    pub fn working_path(&self) -> Result<Vec<u8>, Errno> {
        let tree = &self.kernel.fs.tree;
        match *self.context() {
            Context { working: Node::Inode(working), root: Node::Inode(root), .. } => {
                require(tree.is_at_home(working), Errno::ENOENT)?;
                let is_within = root == InodeId::ROOT || tree.ancestry(working).any(|above| above == root);
                Ok([if is_within { &b""[..] } else { b"(unreachable)" }, &tree.path(working, root)].concat())
            }
            Context { working, .. } => Ok(working.describe(self.kernel)),
        }
    }

    fn check_enterable(&self, directory: Node) -> Result<(), Errno> {
        require(directory.is_directory(self.kernel), Errno::ENOTDIR)?;
        Identity::effective(self).check(self, &directory.stat(self.kernel), Access::EXECUTE)
    }
}
