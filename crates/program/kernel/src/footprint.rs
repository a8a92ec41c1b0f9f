//! What counts against the memory limit: the program's pages, and the objects that it has the kernel keep.
//!
//! Both are counted so that no restore brings the program nearer to its limit. What clients can make
//! the kernel keep has bounds of its own and is not counted, or a client could have the program killed.

use abi::Errno;
use state::{Saved, Single};

use crate::Kernel;
use crate::call::{Call, require};

/// Names, and then other objects, are refused while these parts of the limit are still free. So a
/// program lives to see the error, and can still start one that removes files.
const FREE_BESIDE_NAMES: u64 = 32;
const FREE_BESIDE_OBJECTS: u64 = 64;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Pages {
        /// The bytes of pages that counted at the last cut.
        counted: Single<u64, 62>,
    }
    derived {
        /// How many more the host held for the same contents, when this kernel was restored.
        forgiven: u64,
    }
}

impl Kernel {
    /// About how much memory all of the kernel's objects take, with their records.
    pub fn object_bytes(&self) -> u64 {
        self.counted_object_bytes() - self.net.open_sockets_footprint() + self.net.stack.bytes_held() as u64
    }

    /// How far the host may let [`Objects::memory_used`](crate::Objects::memory_used) grow.
    pub fn page_limit(&self, memory_limit: u64) -> u64 {
        memory_limit.saturating_add(self.pages.forgiven).saturating_sub(self.counted_object_bytes())
    }

    /// Call before each save, with what the pages take.
    pub fn note_pages(&mut self, bytes: u64) {
        self.pages.forgiven = self.pages.forgiven.min(bytes);
        if *self.pages.counted != bytes - self.pages.forgiven {
            *self.pages.counted = bytes - self.pages.forgiven;
        }
    }

    /// Call after a restore, with what the pages take. A copy of an image can have pages twice that the
    /// original's processes shared, and that is not the program's doing. The host keeps a count of its own,
    /// and forgives at `most` so much.
    pub fn forgive_pages(&mut self, bytes: u64, most: u64) {
        self.pages.forgiven = bytes.saturating_sub(*self.pages.counted).min(most);
    }

    fn counted_object_bytes(&self) -> u64 {
        self.footprint() - self.memory.freed_bytes()
            + self.fs.tree.full_footprint()
            + self.net.open_sockets_footprint()
    }
}

impl Call<'_> {
    /// All that counts against the limit.
    pub fn memory_used(&self) -> u64 {
        self.host.memory_used().saturating_sub(self.kernel.pages.forgiven)
            + self.kernel.counted_object_bytes()
    }

    /// The bytes that inodes, names and their attributes may yet take.
    pub fn room_for_names(&self) -> u64 {
        self.room_leaving(FREE_BESIDE_NAMES)
    }

    /// Call before making the kernel keep something, with the error that Linux gives for lack of memory there.
    /// However many pages a program has, it may have a few objects.
    pub fn require_memory(&self, otherwise: Errno) -> Result<(), Errno> {
        self.require_memory_for(0, otherwise)
    }

    /// The same, for something so large that it could take all that is left.
    pub fn require_memory_for(&self, bytes: u64, otherwise: Errno) -> Result<(), Errno> {
        let is_modest = self.kernel.counted_object_bytes() + bytes
            < self.host.machine().memory_limit / FREE_BESIDE_OBJECTS;
        require(is_modest || self.room_leaving(FREE_BESIDE_OBJECTS) > bytes, otherwise)
    }

    fn room_leaving(&self, part: u64) -> u64 {
        let limit = self.host.machine().memory_limit;
        (limit - limit / part).saturating_sub(self.memory_used())
    }
}
