//! Looking for the program that is to start after an update, and for what starts it: a script's interpreter, or a
//! dynamic linker.

use abi::Errno;

use super::files::Files;
use super::shown;
use super::view::{Entry, View};
use crate::Launch;
use crate::call::require;
use crate::exec::{DEEPEST_SCRIPT, interpreter};
use crate::fs::tree::join;
use crate::launch::candidates;

pub(super) fn find(files: &mut Files, view: &View, launch: &Launch) -> Result<(), String> {
    let workdir = join(b"/", &launch.workdir);
    match view.resolve(files, &workdir) {
        // It is made then.
        Err(Errno::ENOENT) => {}
        Ok((_, entry)) if entry.is_folder(files) => {}
        _ => return Err(format!("can't work in {}: it is not a folder", shown(&launch.workdir))),
    }
    let name = launch.command.first().map_or(&[][..], Vec::as_slice);
    let mut reason = "there is no such file (a program outside the system folders needs --copy, and \
                      one that is newly installed needs --refresh-system)"
        .to_owned();
    for mut path in candidates(name, &launch.environment) {
        for depth in 0.. {
            let absolute = if path.starts_with(b"/") { path.clone() } else { join(&workdir, &path) };
            // The last script's interpreter may have a linker.
            let next = require(depth <= DEEPEST_SCRIPT + 1, Errno::ELOOP)
                .and_then(|()| interpreter_of(files, view, launch, &absolute));
            reason = match next {
                Ok(None) => return Ok(()),
                Ok(Some(interpreter)) => {
                    path = interpreter;
                    continue;
                }
                Err(errno) if depth > 0 => format!("it needs {}: {errno}", shown(&path)),
                Err(Errno::ENOENT | Errno::ENOTDIR) => break,
                Err(Errno::ENOEXEC) => "it is neither a script nor built for x86-64".to_owned(),
                Err(errno) => errno.to_string(),
            };
            break;
        }
    }
    Err(format!("can't run {}: {reason}", shown(name)))
}

fn interpreter_of(
    files: &mut Files,
    view: &View,
    launch: &Launch,
    path: &[u8],
) -> Result<Option<Vec<u8>>, Errno> {
    let (end, entry) = view.resolve(files, path)?;
    let way = Vec::from_iter(super::folders_above(&end).filter_map(|folder| view.entry(files, folder)));
    require(way.iter().chain([&entry]).all(|step| may_execute(files, step, launch)), Errno::EACCES)?;
    let bytes = entry.bytes(files)?;
    interpreter(&mut |offset, most| files.read(bytes, offset, most))
}

fn may_execute(files: &Files, entry: &Entry, launch: &Launch) -> bool {
    let (mode, uid, gid) = match entry {
        Entry::Present(id) => {
            let inode = &files.fs.tree.inodes[*id];
            (inode.permissions, inode.uid, inode.gid)
        }
        Entry::Brought(file) => (file.mode, file.uid, file.gid),
        Entry::Implied => return true,
    };
    match () {
        () if launch.uid == 0 => entry.is_folder(files) || mode & 0o111 != 0,
        () if launch.uid == uid => mode & 0o100 != 0,
        () if launch.gid == gid || launch.groups.contains(&gid) => mode & 0o010 != 0,
        () => mode & 0o001 != 0,
    }
}
