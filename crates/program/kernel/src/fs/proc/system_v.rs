//! The tables of `/proc/sysvipc`.

use super::Listing;
use crate::call::Call;
use crate::system_v::{Family, IpcId};

/// `columns` gives a row's fields before its owners, and after them.
fn table(
    cx: &Call,
    out: &mut Listing,
    family: Family,
    heading: &str,
    columns: impl Fn(IpcId, u64) -> [String; 2],
) {
    out.heading(&format!("       key {heading}"));
    out.rows(cx.kernel.system_v.listed_from(family, out.first()).map(|id| (id, id)), |_, id| {
        let resource = cx.kernel.system_v.resources[id];
        let (it, [before, after]) = (resource.permissions, columns(id, resource.changed));
        let owners = format!("{} {} {} {}", it.uid, it.gid, it.creator_uid, it.creator_gid);
        format!("{:10} {:10} {:5o} {before} {owners} {after}\n", it.key, id.0, it.mode)
    });
}

pub(super) fn segments(cx: &Call, out: &mut Listing) {
    let heading = "     shmid perms size cpid lpid nattch uid gid cuid cgid atime dtime ctime rss swap";
    table(cx, out, Family::Segment, heading, |id, changed| {
        let it = cx.kernel.system_v.segments[id];
        [
            format!("{} {} {} {}", it.size, it.creator.0, it.last_user.0, cx.attachments(id)),
            format!("{} {} {changed} {} 0", it.attached, it.detached, cx.host.object_bytes(it.object)),
        ]
    });
}

pub(super) fn semaphores(cx: &Call, out: &mut Listing) {
    table(
        cx,
        out,
        Family::Semaphores,
        "     semid perms nsems uid gid cuid cgid otime ctime",
        |id, changed| {
            let it = cx.kernel.system_v.semaphores.sets[id];
            [it.size.to_string(), format!("{} {changed}", it.operated)]
        },
    );
}

pub(super) fn queues(cx: &Call, out: &mut Listing) {
    let heading = "     msqid perms cbytes qnum lspid lrpid uid gid cuid cgid stime rtime ctime";
    table(cx, out, Family::Messages, heading, |id, changed| {
        let it = cx.kernel.system_v.messages.queues[id];
        let ((sent, sender), (received, receiver)) = (it.last_send, it.last_receive);
        [
            format!("{} {} {} {}", it.bytes, it.count, sender.0, receiver.0),
            format!("{sent} {received} {changed}"),
        ]
    });
}
