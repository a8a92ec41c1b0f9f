//! System V shared memory.

use abi::{Converter, Dialect, Errno, GuestAddr, PAGE_SIZE, Protection, UserData};
use model::Sysctl;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Contents, OpenFlags};
use crate::memory::{Area, Placement, Sharing, View};
use crate::system_v::segments::{LARGEST_SEGMENT, Segment};
use crate::system_v::{Family, Found, INFO, IpcId, Permissions, READ, REMOVE, SET, STAT, WRITE};

calls![shmget, shmat, shmdt, shmctl];

abi::user_struct! {
    struct Status {
        permissions: Permissions,
        size: u64,
        attached: u64,
        detached: u64,
        changed: u64,
        creator: i32,
        last_user: i32,
        attachments: u64,
        unused: [u64; 2],
    }

    /// `struct shminfo`.
    struct Limits {
        figures: [u64; 5],
        unused: [u64; 4],
    }
}

impl UserData for Status {
    fn convert(&mut self, with: &mut Converter) {
        let Self { permissions, size, attached, detached, changed, creator, last_user, attachments, unused } =
            self;
        with.nested(permissions);
        with.bound(size);
        if with.has(Dialect::OLDEST) {
            [attached, detached, changed].into_iter().for_each(|time| with.word(time));
            [creator, last_user].into_iter().for_each(|pid| with.short(pid));
        } else {
            [attached, detached, changed].into_iter().for_each(|time| with.same(time));
            [creator, last_user].into_iter().for_each(|pid| with.same(pid));
        }
        with.word(attachments);
        with.word(unused);
    }
}

impl UserData for Limits {
    fn convert(&mut self, with: &mut Converter) {
        self.figures[0] = self.figures[0].min(i32::MAX as u64);
        with.bound(&mut self.figures);
        if !with.has(Dialect::OLDEST) {
            with.word(&mut self.unused);
        }
    }
}

fn shmget(cx: &mut Call, key: i32, size: u64, flags: u32) -> Outcome {
    const HUGE_PAGES: u32 = 0o4000;
    const NO_RESERVE: u32 = 0o10000;
    if let Found::Existing(id) = cx.find_resource(Family::Segment, key, flags)? {
        require(size <= cx.kernel.system_v.segments[id].size, Errno::EINVAL)?;
        return Ok(id.0 as u64);
    }
    require(
        (1..=LARGEST_SEGMENT.min(cx.kernel.sysctl(Sysctl::LargestSegment))).contains(&size),
        Errno::EINVAL,
    )?;
    let sizes = cx.kernel.system_v.segments.values().map(|segment| segment.size).chain([size]);
    require(
        sizes.map(|size| size.div_ceil(PAGE_SIZE)).sum::<u64>() <= cx.kernel.sysctl(Sysctl::MostSharedPages),
        Errno::ENOSPC,
    )?;
    require(flags & HUGE_PAGES == 0, Errno::ENOMEM)?;
    if flags & NO_RESERVE == 0 {
        cx.check_commit(size)?;
    }
    let id = cx.create_resource(Family::Segment, key, flags)?;
    let (object, file) = (cx.create_object(), cx.open_file(Body::Segment(id), OpenFlags::READ_WRITE));
    let segment =
        Segment { file, object, size, creator: cx.pid, last_user: crate::Pid(0), attached: 0, detached: 0 };
    cx.kernel.system_v.segments.insert(id, segment);
    Ok(id.0 as u64)
}

pub(super) fn shmat(cx: &mut Call, id: IpcId, addr: GuestAddr, flags: u32) -> Outcome {
    const READ_ONLY: u32 = 0o10000;
    const ROUND: u32 = 0o20000;
    const REMAP: u32 = 0o40000;
    const EXECUTE: u32 = 0o100000;
    let may_write = flags & READ_ONLY == 0;
    cx.resource(Family::Segment, id, if may_write { READ | WRITE } else { READ })?;
    let placement = match if flags & ROUND != 0 { addr.page_floor() } else { addr } {
        addr if flags & REMAP != 0 => Placement::Over(addr),
        GuestAddr(0) => Placement::Near(GuestAddr(0)),
        addr => Placement::Only(addr),
    };
    let segment = cx.kernel.system_v.segments[id];
    let range = cx
        .place(placement, segment.size)
        .map_err(|errno| if errno == Errno::ENOMEM { errno } else { Errno::EINVAL })?;

    let mut protection = Protection::READ;
    protection.set(Protection::WRITE, may_write);
    protection.set(Protection::EXECUTE, flags & EXECUTE != 0);
    cx.kernel.system_v.segments[id] =
        Segment { last_user: cx.pid, attached: cx.wall_time().as_secs(), ..segment };
    let contents = Contents::Object(segment.object);
    let view = View { file: segment.file, contents, offset: 0, sharing: Sharing::Shared { may_write } };
    cx.map(Area { view: Some(view), ..Area::anonymous(range.clone(), cx.granted(protection)) })?;
    Ok(range.start.0)
}

fn shmdt(cx: &mut Call, addr: GuestAddr) -> Outcome {
    let is_attached_here =
        |area: &Area| area.view.is_some_and(|view| area.start.0.checked_sub(view.offset) == Some(addr.0));
    let segment_of = |area: &Area| match cx.kernel.files.open[area.view?.file].body {
        Body::Segment(id) if is_attached_here(area) => Some(id),
        _ => None,
    };
    let id = cx.kernel.memory.areas_from(cx.space, addr).find_map(segment_of).ok_or(Errno::EINVAL)?;
    let segment = cx.kernel.system_v.segments[id];
    cx.kernel.system_v.segments[id] =
        Segment { last_user: cx.pid, detached: cx.wall_time().as_secs(), ..segment };
    for part in cx.kernel.memory.parts(cx.space, &(addr..(addr + segment.size).page_ceil())) {
        if is_attached_here(&part) && part.view.is_some_and(|view| view.file == segment.file) {
            cx.unmap(&(part.start..part.end));
        }
    }
    Ok(0)
}

fn shmctl(cx: &mut Call, id: IpcId, command: u32, status: GuestAddr) -> Outcome {
    const LOCK: u32 = 11;
    const UNLOCK: u32 = 12;
    const STAT_AT: u32 = 13;
    const USAGE: u32 = 14;
    const STAT_ANY_AT: u32 = 15;
    match command {
        INFO => {
            let [largest, most, pages] =
                [Sysctl::LargestSegment, Sysctl::MostSegments, Sysctl::MostSharedPages]
                    .map(|it| cx.kernel.sysctl(it));
            cx.write(status.cast(), &Limits { figures: [largest, 1, most, most, pages], unused: [0; 4] })?;
            return Ok(cx.kernel.system_v.last_position(Family::Segment));
        }
        USAGE => {
            let segments = &cx.kernel.system_v.segments;
            let pages = segments.values().map(|segment| segment.size.div_ceil(PAGE_SIZE)).sum();
            let resident =
                segments.values().map(|segment| cx.host.object_bytes(segment.object) / PAGE_SIZE).sum();
            // `struct shm_info`.
            cx.write(
                status.cast(),
                &[segments.len() as u64, pages, resident, 0, 0, 0].map(|figure| figure as usize),
            )?;
            return Ok(cx.kernel.system_v.last_position(Family::Segment));
        }
        STAT_AT | STAT_ANY_AT => {
            let id = cx.kernel.system_v.at_position(Family::Segment, id)?;
            return shmctl(cx, id, STAT, status).map(|_| id.0 as u64);
        }
        REMOVE => cx.doom_segment(id)?,
        SET => cx.set_permissions(Family::Segment, id, status.cast())?,
        STAT => {
            let resource = cx.resource(Family::Segment, id, READ)?;
            let Segment { size, creator, last_user, attached, detached, .. } =
                cx.kernel.system_v.segments[id];
            let report = Status {
                permissions: resource.permissions,
                size,
                attached,
                detached,
                changed: resource.changed,
                creator: creator.0,
                last_user: last_user.0,
                attachments: cx.attachments(id),
                unused: [0; 2],
            };
            cx.write(status.cast(), &report)?;
        }
        LOCK | UNLOCK => drop(cx.resource(Family::Segment, id, 0)?),
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}
