//! The life of an address space.

use abi::{GuestAddr, USER_TOP, i386};

use super::{Area, Memory, OnFork, Space, SpaceId};
use crate::call::Call;

/// Bounds the areas of all spaces together, since each fork copies a map.
const MAX_AREAS_IN_ALL: usize = 1 << 20;

impl Space {
    /// Where the addresses of a 32-bit program end that has asked for three gigabytes.
    pub const TOP_OF_OLD_I386: GuestAddr = GuestAddr(3 << 30);

    /// Where its addresses end. The stack lies just below that.
    pub fn top(&self) -> GuestAddr {
        [Self::TOP_OF_OLD_I386, i386::TOP].into_iter().find(|&top| self.stack.end <= top).unwrap_or(USER_TOP)
    }

    pub fn dialect(&self) -> abi::Dialect {
        if self.top() < USER_TOP { abi::Dialect::I386 } else { abi::Dialect::empty() }
    }

    /// Numbers as its program has `long`s in memory.
    pub fn words(&self, numbers: &[u64]) -> Vec<u8> {
        let size = self.dialect().word_size();
        numbers.iter().flat_map(|number| number.to_le_bytes().into_iter().take(size)).collect()
    }
}

impl Memory {
    pub fn has_room_to_fork(&self) -> bool {
        self.areas.len() < MAX_AREAS_IN_ALL
    }
}

impl Call<'_> {
    /// An empty space with one user.
    pub fn create_space(&mut self) -> SpaceId {
        let space = SpaceId(self.create_object().0);
        self.kernel.memory.spaces.insert(space, Space { users: 1, ..Space::default() });
        space
    }

    /// A space for a new thread: the caller's own with one more user, or a copy.
    pub fn inherit_space(&mut self, share: bool) -> SpaceId {
        if share {
            self.kernel.memory.spaces[self.space].users += 1;
            return self.space;
        }
        let copy = SpaceId(self.kernel.fresh_id());
        self.host.clone_object(self.space.object(), copy.object());
        let space =
            Space { users: 1, areas: 0, mapped_bytes: 0, ..self.kernel.memory.spaces[self.space].clone() };
        space.executable.inspect(|&file| self.retain_file(file));
        self.kernel.memory.spaces.insert(copy, space);

        let areas: Vec<Area> = self.kernel.memory.areas_from(self.space, GuestAddr(0)).copied().collect();
        for area in areas {
            if area.on_fork != OnFork::Keep {
                self.host.zero_object(copy.object(), area.start.0..area.end.0);
            }
            if area.on_fork != OnFork::Omit {
                self.kernel.memory.marks.inherit(self.space, copy, &area);
                self.add_area(copy, area);
            }
        }
        copy
    }

    /// The last thread to leave a space takes it down.
    pub fn leave_space(&mut self, space: SpaceId) {
        self.kernel.memory.spaces[space].users -= 1;
        if self.kernel.memory.spaces[space].users > 0 {
            return;
        }
        self.forget_contexts(space, 0..=u64::MAX);
        self.kernel.memory.gaps.forget(space);
        self.kernel.memory.marks.forget(space);
        self.kernel.tasks.segments.forget_space(space);
        self.host.drop_space(space);
        self.host.drop_object(space.object());
        let executable = self.kernel.memory.spaces.remove(&space).and_then(|space| space.executable);
        let areas = self.kernel.memory.areas.remove_range((space, 0)..=(space, u64::MAX));
        for file in areas.iter().filter_map(|(_, area)| Some(area.view?.file)).chain(executable) {
            self.release_file(file);
        }
    }
}
