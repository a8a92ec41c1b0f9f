//! File handles, by which a file server names files to its clients. See open_by_handle_at(2).
//!
//! A handle is an inode's number and a *generation*. No number is used twice, unless the service is put back to an
//! earlier time, or is a copy of another. The generation keeps a client's old handle from naming the new file then.
//! It is drawn for each run of numbers that one kernel hands out, between its restore and its end.

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Table;

use super::{InodeId, Node};
use crate::call::{Call, require};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    last: InodeId,
    generation: u32,
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Generations {
        /// By their first inodes. There are no gaps between them.
        runs: Table<InodeId, Run, 153>,
    }
    derived {
        /// The last run, if this kernel began it.
        own: Option<InodeId>,
    }
}

impl Generations {
    fn of(&self, id: InodeId) -> Option<u32> {
        let (_, run) = self.runs.range(..=id).next_back()?;
        (id <= run.last).then_some(run.generation)
    }

    /// Gives one to every inode up to `last`.
    fn extend(&mut self, last: InodeId, drawn: u32) {
        let next = InodeId(self.runs.values().next_back().map_or(0, |run| run.last.0 + 1));
        let first = *self.own.get_or_insert(next);
        let generation = self.runs.get(&first).map_or(drawn, |run| run.generation);
        self.runs.insert(first, Run { last, generation });
    }
}

abi::user_struct! {
    /// Laid out as Linux's `FILEID_INO64_GEN`.
    pub(crate) struct Handle {
        inode: [u32; 2],
        generation: u32,
    }
}

abi::on_i386! { Handle; }

impl Handle {
    pub const KIND: u32 = 0x81;
}

impl Call<'_> {
    pub fn handle_of(&mut self, id: InodeId) -> Handle {
        if self.kernel.fs.generations.of(id).is_none() {
            let (mut drawn, fs) = ([0; 4], &mut self.kernel.fs);
            self.host.fill_random(&mut drawn);
            fs.generations.extend(fs.tree.newest_inode(), u32::from_le_bytes(drawn));
        }
        let generation = self.kernel.fs.generations.of(id).unwrap_or_default();
        Handle { inode: [id.0 as u32, (id.0 >> 32) as u32], generation }
    }

    /// What a handle names, on the file system of `neighbour`.
    pub fn node_with(
        &self,
        Handle { inode: [low, high], generation }: Handle,
        neighbour: Node,
    ) -> Result<Node, Errno> {
        let (id, fs) = (InodeId(u64::from(high) << 32 | u64::from(low)), &self.kernel.fs);
        require(
            fs.generations.of(id) == Some(generation) && fs.tree.inodes.contains_key(&id),
            Errno::ESTALE,
        )?;
        let device = |node: Node| node.shown_stat(self.kernel).device;
        require(device(Node::Inode(id)) == device(neighbour), Errno::ESTALE)?;
        Ok(Node::Inode(id))
    }
}

#[cfg(test)]
mod tests {
    use state::{MemoryRecords, Saved};

    use super::*;

    #[test]
    fn after_going_back_only_the_files_of_that_time_keep_their_generation() {
        let (mut lost, mut saved) = (Generations::default(), MemoryRecords::default());
        lost.extend(InodeId(10), 1);
        lost.save_changes(&mut saved);
        lost.extend(InodeId(20), 2);
        let mut restored = Generations::load(&saved).unwrap();
        assert_eq!([lost.of(InodeId(15)), restored.of(InodeId(15))], [Some(1), None]);
        restored.extend(InodeId(20), 3);
        assert_eq!([10, 11, 20, 21].map(|id| restored.of(InodeId(id))), [Some(1), Some(3), Some(3), None]);
    }
}
