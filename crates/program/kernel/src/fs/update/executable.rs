//! Looking for the program that is to start after an update, and for what starts it: a script's interpreter, or a
//! dynamic linker.

use abi::Errno;
use model::path_text;
use operations::FileUpdate;

use super::files::Files;
use super::shown;
use super::view::{Entry, View};
use crate::Launch;
use crate::call::require;
use crate::exec::{DEEPEST_SCRIPT, Runnable, inspect};
use crate::fs::tree::join;
use crate::launch::candidates;

#[derive(Debug, thiserror::Error)]
enum Flaw {
    #[error("it is neither a script nor built for x86")]
    Format,
    #[error("it is cut off, after {size} of at least {least_size} bytes")]
    CutOff { size: u64, least_size: u64 },
    #[error("it is a 32-bit program, and the service lacks the CPU feature ia32")]
    Narrow,
    #[error("it is no dynamic linker for that kind of program")]
    NoLinker,
    #[error("{0}")]
    Other(Errno),
}

impl From<Errno> for Flaw {
    fn from(errno: Errno) -> Self {
        if errno == Errno::ENOEXEC { Self::Format } else { Self::Other(errno) }
    }
}

pub(super) fn find(files: &mut Files, view: &View, launch: &Launch, may_be_i386: bool) -> Result<(), String> {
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
        // Once it is a program's linker that is looked at: whether that program has 32 bits.
        let mut links_i386 = None;
        for depth in 0.. {
            let absolute = if path.starts_with(b"/") { path.clone() } else { join(&workdir, &path) };
            let flaw = match (open(files, view, launch, &absolute), links_i386) {
                (Err(flaw), _) => flaw,
                (Ok(Runnable::Program { is_i386, .. }), Some(wanted)) if is_i386 == wanted => return Ok(()),
                (Ok(_), Some(_)) => Flaw::NoLinker,
                _ if depth > DEEPEST_SCRIPT => Errno::ELOOP.into(),
                (Ok(Runnable::Program { is_i386: true, .. }), _) if !may_be_i386 => Flaw::Narrow,
                (Ok(Runnable::Program { linker: None, .. }), _) => return Ok(()),
                (Ok(Runnable::Program { linker: Some(linker), is_i386, .. }), _) => {
                    (path, links_i386) = (linker, Some(is_i386));
                    continue;
                }
                (Ok(Runnable::Script { interpreter }), _) => {
                    path = interpreter;
                    continue;
                }
            };
            reason = match flaw {
                _ if depth > 0 => format!("it needs {}: {flaw}", shown(&path)),
                Flaw::Other(Errno::ENOENT | Errno::ENOTDIR) => break,
                _ => flaw.to_string(),
            };
            break;
        }
    }
    Err(format!("can't run {}: {reason}", shown(name)))
}

/// Fails if an executable or a library that is whole would give way to one that is cut off. A script may start it.
pub(super) fn require_whole(files: &mut Files, after: &View, update: &FileUpdate) -> Result<(), String> {
    for change in update.changes.iter().filter(|it| it.existed && !update.of_system.contains(&it.path)) {
        let path = &path_text::to_bytes(&change.path);
        let mut look = |view: &View| view.entry(files, path).map(|entry| examine(files, &entry));
        if let Some(Err(flaw @ Flaw::CutOff { .. })) = look(after)
            && let Some(Ok(_)) = look(&View::default())
        {
            return Err(format!("can't run {}: {flaw}", shown(path)));
        }
    }
    Ok(())
}

fn open(files: &mut Files, view: &View, launch: &Launch, path: &[u8]) -> Result<Runnable, Flaw> {
    let (end, entry) = view.resolve(files, path)?;
    let way = Vec::from_iter(super::folders_above(&end).filter_map(|folder| view.entry(files, folder)));
    require(way.iter().chain([&entry]).all(|step| may_execute(files, step, launch)), Errno::EACCES)?;
    examine(files, &entry)
}

fn examine(files: &mut Files, entry: &Entry) -> Result<Runnable, Flaw> {
    let bytes = entry.bytes(files)?;
    match inspect(&mut |offset, most| files.read(bytes, offset, most))? {
        Runnable::Program { least_size, .. } if least_size > bytes.size => {
            Err(Flaw::CutOff { size: bytes.size, least_size })
        }
        runnable => Ok(runnable),
    }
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
