//! The life of an address space.

use abi::{GuestAddr, USER_TOP, i386};

use super::{Area, OnFork, Space, SpaceId};
use crate::call::Call;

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
        let copy = self.space_for_a_child();
        self.host.clone_object(self.space.object(), copy.object());
        let mut areas: Vec<Area> = self.kernel.memory.areas_from(self.space, GuestAddr(0)).copied().collect();
        for area in areas.iter().filter(|area| area.on_fork != OnFork::Keep) {
            self.host.zero_object(copy.object(), area.start.0..area.end.0);
        }
        areas.retain(|area| area.on_fork != OnFork::Omit);
        let space = Space {
            users: 1,
            areas: areas.len() as u32,
            mapped_bytes: areas.iter().map(Area::len).sum(),
            ..self.kernel.memory.spaces[self.space].clone()
        };
        let files = areas.iter().filter_map(|area| Some(area.view?.file)).chain(space.executable);
        files.for_each(|file| self.retain_file(file));
        let memory = &mut self.kernel.memory;
        memory.spaces.insert(copy, space);
        areas.iter().for_each(|area| memory.marks.inherit(self.space, copy, area));
        memory.finish_draft(copy, &areas);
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
        let ended = self.kernel.memory.spaces.remove(&space).expect("it was just used");
        let areas = self.kernel.memory.areas_from(space, GuestAddr(0));
        let files = Vec::from_iter(areas.filter_map(|area| Some(area.view?.file)).chain(ended.executable));
        self.drop_areas(space, ended.areas);
        files.into_iter().for_each(|file| self.release_file(file));
    }
}
