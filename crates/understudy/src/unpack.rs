//! Writing an archive from a service to the operator's machine.
//!
//! A program chose every name in it, and may have chosen the links that an earlier copy left. So each member
//! must lie under the name that was asked for, and is reached by descriptors, one name at a time and through no link.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, PermissionsExt, lchown, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Mode, OFlags};
use tar::EntryType;

/// What may come between two members' contents. `tar` keeps that in memory.
const MOST_HEADER_BYTES: u64 = 1 << 20;
const PIECE: u64 = 64 << 10;

/// `top` is the name that every member must start with, or none if only a folder's contents were asked for.
/// Nothing is put in place of `destination` unless the archive ends without an error.
pub fn unpack(archive: impl Read, top: Option<&OsStr>, destination: &Path, keep_owners: bool) -> Result<()> {
    ensure!(
        !destination.is_symlink(),
        "it is a link, which an earlier copy may have made: end it with / to copy to where it leads"
    );
    if destination.is_dir() {
        return unpack_into(Folder(File::open(destination)?), archive, top, keep_owners).map(drop);
    }
    require_replaceable(destination)?;
    let scratch = files::temporary_folder_in(&std::path::absolute(destination)?.with_file_name(""))?;
    let whole = scratch.path().join("whole");
    fs::create_dir(&whole)?;
    let folder = File::open(&whole)?;
    let about = unpack_into(Folder(folder.try_clone()?), archive, top, keep_owners)?;
    // Until it has its own mode, which may forbid moving it.
    about.iter().try_for_each(|_| folder.set_permissions(Permissions::from_mode(0o700)))?;
    fs::rename(top.map_or(whole.clone(), |top| whole.join(top)), destination)?;
    Ok(about.iter().try_for_each(|about| about.give_to(&folder))?)
}

/// `root` keeps its own mode and owner. Returns those that the archive has for it.
fn unpack_into(
    root: Folder,
    archive: impl Read,
    top: Option<&OsStr>,
    keep_owners: bool,
) -> Result<Option<About>> {
    let mut of_root = None;
    let allowed = Cell::new(MOST_HEADER_BYTES);
    let (mut archive, mut folders) = (tar::Archive::new(Limited(archive, &allowed)), Vec::new());
    let mut staged = Staged { root: &root, made: Vec::new() };
    // The spare name of each file. Only to these may a hard link lead.
    let mut files = BTreeMap::<Vec<OsString>, OsString>::new();
    for member in archive.entries()? {
        let mut member = member?;
        allowed.set(member.size().saturating_add(MOST_HEADER_BYTES));
        let (names, about) = (names_under(top, &member.path()?)?, About::of(member.header(), keep_owners)?);
        let kind = member.header().entry_type();
        let Some((name, above)) = names.split_last() else {
            of_root = Some(about);
            continue;
        };
        let folder = root.descend(above)?;
        let present = folder.path().join(name);
        if kind == EntryType::Fifo && present.symlink_metadata().is_ok_and(|it| it.file_type().is_fifo()) {
            continue;
        }
        require_replaceable(&present).with_context(|| format!("at {name:?}"))?;
        let written = match kind {
            EntryType::Directory => folder.make_folder(name).map(|()| None),
            _ if folder.enter(name).is_ok() => Err(io::Error::from(rustix::io::Errno::ISDIR).into()),
            EntryType::Regular => folder.write_file(member.size(), &mut member, about).map(Some),
            EntryType::Symlink => folder.make_link(&member.link_name()?.unwrap_or_default(), about).map(Some),
            EntryType::Fifo => folder.make_fifo(about).map(Some),
            EntryType::Link => {
                let first = names_under(top, &member.link_name()?.unwrap_or_default())?;
                let now = files.get(&first).context("the archive has a hard link to none of its files")?;
                folder.add_name(&root.descend(&first[..first.len() - 1])?, now).map(Some)
            }
            _ => bail!("the archive has a member of the kind {kind:?}"),
        };
        let made = written.with_context(|| format!("at {:?}", PathBuf::from_iter(&names)))?;
        files.extend(made.clone().filter(|_| kind == EntryType::Regular).map(|now| (names.clone(), now)));
        staged.made.extend(made.map(|now| Made { above: above.to_vec(), now, name: name.clone() }));
        folders.extend((kind == EntryType::Directory).then_some((names, about)));
    }
    // The sender's verdict on the whole comes after the archive's own end.
    io::copy(&mut archive.into_inner(), &mut io::sink())?;
    staged.put_in_place()?;
    // Last and from the inside out, since a folder's mode may forbid filling it.
    folders
        .iter()
        .rev()
        .try_for_each(|(names, about)| anyhow::Ok(about.give_to(&root.descend(names)?.0)?))?;
    Ok(of_root)
}

fn require_replaceable(path: &Path) -> Result<()> {
    let is_special =
        path.symlink_metadata().is_ok_and(|it| !(it.is_file() || it.is_dir() || it.is_symlink()));
    ensure!(
        !is_special,
        "it is a device, a FIFO or a socket, which the copy would replace: name a regular file"
    );
    Ok(())
}

fn names_under(top: Option<&OsStr>, path: &Path) -> Result<Vec<OsString>> {
    let name = |part| match part {
        Component::Normal(name) => Some(name.to_owned()),
        _ => None,
    };
    let names: Option<Vec<_>> = path.components().filter(|it| *it != Component::CurDir).map(name).collect();
    let is_asked_for =
        |names: &Vec<OsString>| top.is_none_or(|top| names.first().is_some_and(|it| it == top));
    names.filter(is_asked_for).with_context(|| format!("the service sent {path:?}, which was not asked for"))
}

#[derive(Clone, Copy)]
struct About {
    permissions: u32,
    modified: u32,
    owners: Option<(u32, u32)>,
}

impl About {
    fn of(header: &tar::Header, keep_owners: bool) -> Result<Self> {
        let owners = (header.uid()?.try_into()?, header.gid()?.try_into()?);
        // No file that a program has made may run here with its owner's or its group's rights.
        let special = if keep_owners && header.entry_type().is_dir() { 0o3000 } else { 0 };
        Ok(Self {
            permissions: header.mode()? & (0o777 | special),
            modified: header.mtime()?.try_into().unwrap_or(u32::MAX),
            owners: keep_owners.then_some(owners),
        })
    }

    fn give_to(self, file: &File) -> io::Result<()> {
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(self.modified.into()))?;
        file.set_permissions(Permissions::from_mode(self.permissions))?;
        self.owners.map_or(Ok(()), |(user, group)| std::os::unix::fs::fchown(file, Some(user), Some(group)))
    }
}

/// The files and links that have come so far. An earlier copy is untouched until all have, or else these go again.
struct Staged<'a> {
    root: &'a Folder,
    made: Vec<Made>,
}

struct Made {
    above: Vec<OsString>,
    /// The name under which it waits.
    now: OsString,
    name: OsString,
}

impl Staged<'_> {
    fn put_in_place(mut self) -> Result<()> {
        for Made { above, now, name } in &self.made {
            let folder = self.root.descend(above)?;
            rustix::fs::renameat(&folder.0, now, &folder.0, name).with_context(|| format!("at {name:?}"))?;
        }
        self.made.clear();
        Ok(())
    }
}

impl Drop for Staged<'_> {
    fn drop(&mut self) {
        for Made { above, now, .. } in &self.made {
            if let Ok(folder) = self.root.descend(above) {
                let _ = fs::remove_file(folder.path().join(now));
            }
        }
    }
}

/// It makes files and links under spare names, and gives those.
struct Folder(File);

impl Folder {
    fn descend(&self, names: &[OsString]) -> Result<Self> {
        names.iter().try_fold(Self(self.0.try_clone()?), |folder, name| folder.enter(name))
    }

    fn enter(&self, name: &OsStr) -> Result<Self> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(&self.0, name, flags, Mode::empty()) {
            Ok(folder) => Ok(Self(folder.into())),
            Err(_) if self.path().join(name).is_symlink() => {
                bail!(
                    "{name:?} is a link here, and a folder in the service: remove it, or copy to a new name"
                )
            }
            Err(error) => Err(error).with_context(|| format!("can't open {name:?}")),
        }
    }

    /// Leads to this very folder, whatever has become of its name.
    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    fn make_folder(&self, name: &OsStr) -> Result<()> {
        match rustix::fs::mkdirat(&self.0, name, Mode::RWXU) {
            Ok(()) | Err(rustix::io::Errno::EXIST) => self.enter(name).map(drop),
            Err(error) => Err(error.into()),
        }
    }

    /// Zeros become holes, since they cost a program nothing.
    fn write_file(&self, size: u64, contents: &mut impl Read, about: About) -> Result<OsString> {
        let (new, mut buffer) = (tempfile::NamedTempFile::new_in(self.path())?, vec![0; PIECE as usize]);
        for offset in (0..size).step_by(PIECE as usize) {
            let piece = &mut buffer[..PIECE.min(size - offset) as usize];
            contents.read_exact(piece)?;
            if piece.iter().any(|byte| *byte != 0) {
                new.as_file().write_all_at(piece, offset)?;
            }
        }
        new.as_file().set_len(size)?;
        about.give_to(new.as_file())?;
        name_of_kept(new.into_temp_path())
    }

    fn add_name(&self, from: &Self, file: &OsStr) -> Result<OsString> {
        let link = |path: &Path| fs::hard_link(from.path().join(file), path);
        let new = tempfile::Builder::new().make_in(self.path(), link);
        name_of_kept(new.context("can't make a hard link: copy to - for a tar archive")?.into_temp_path())
    }

    fn make_fifo(&self, about: About) -> Result<OsString> {
        let make = |path: &Path| Ok(rustix::fs::mkfifoat(rustix::fs::CWD, path, Mode::RUSR)?);
        let new = tempfile::Builder::new().make_in(self.path(), make)?;
        let flags = OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        about.give_to(&rustix::fs::open(new.path(), flags, Mode::empty())?.into())?;
        name_of_kept(new.into_temp_path())
    }

    fn make_link(&self, target: &Path, about: About) -> Result<OsString> {
        let new = tempfile::Builder::new().make_in(self.path(), |path| symlink(target, path))?;
        about.owners.map_or(Ok(()), |(user, group)| lchown(new.path(), Some(user), Some(group)))?;
        name_of_kept(new.into_temp_path())
    }
}

fn name_of_kept(path: tempfile::TempPath) -> Result<OsString> {
    Ok(path.keep()?.file_name().unwrap_or_default().to_owned())
}

struct Limited<'a, R>(R, &'a Cell<u64>);

impl<R: Read> Read for Limited<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(into)?;
        let left = self.1.get().checked_sub(count as u64);
        self.1.set(left.ok_or_else(|| io::Error::other("the archive has a header without end"))?);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use EntryType::{Directory, Link, Regular, Symlink};

    use super::*;

    /// Each member has a kind, a name, and its contents or its target.
    fn archive(members: &[(EntryType, &str, &str)]) -> Vec<u8> {
        let mut archive = tar::Builder::new(Vec::new());
        for &(kind, name, text) in members {
            let (mut header, contents) = (tar::Header::new_gnu(), if kind == Regular { text } else { "" });
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_link_name_literal(if kind == Regular { "" } else { text }).unwrap();
            header.set_entry_type(kind);
            header.set_size(contents.len() as u64);
            header.set_mode(0o4750);
            header.set_uid(0);
            header.set_gid(0);
            header.set_cksum();
            archive.append(&header, contents.as_bytes()).unwrap();
        }
        archive.into_inner().unwrap()
    }

    #[test]
    fn nothing_takes_the_place_of_a_fifo() {
        let folder = tempfile::tempdir().unwrap();
        let fifo = folder.path().join("logs");
        rustix::fs::mkfifoat(rustix::fs::CWD, &fifo, Mode::RWXU).unwrap();
        for destination in [&fifo, folder.path()] {
            assert!(copy_logs(&[(Regular, "logs", "text")], destination).is_err() && !fifo.is_file());
        }
    }

    fn copy_logs(members: &[(EntryType, &str, &str)], to: &Path) -> Result<()> {
        unpack(&archive(members)[..], Some("logs".as_ref()), to, false)
    }

    fn home() -> (tempfile::TempDir, impl Fn() -> usize) {
        let home = tempfile::tempdir().unwrap();
        let private = home.path().join("private");
        fs::create_dir(&private).unwrap();
        (home, move || fs::read_dir(&private).unwrap().count())
    }

    #[test]
    fn nothing_is_written_through_a_link_of_this_copy_or_an_earlier_one() {
        let (home, intruders) = home();
        let (top, link) = ((Directory, "logs", ""), (Symlink, "logs/old", "../private"));
        let (folder, file) = ((Directory, "logs/old", ""), (Regular, "logs/old/keys", "mine"));
        copy_logs(&[top, link], home.path()).unwrap();
        for members in [&[top, folder, file][..], &[top, file], &[top, link, file]] {
            assert!(copy_logs(members, home.path()).is_err());
        }
        copy_logs(&[top, (Symlink, "logs/new", "../private/keys")], home.path()).unwrap();
        copy_logs(&[top, (Regular, "logs/new", "mine")], home.path()).unwrap();

        let out = home.path().join("out");
        copy_logs(&[(Symlink, "logs", "private")], &out).unwrap();
        assert!(copy_logs(&[(Regular, "logs", "mine")], &out).is_err());
        assert_eq!(intruders(), 0);
        copy_logs(&[(Regular, "logs", "meant")], &home.path().join("out/")).unwrap();
        assert_eq!(intruders(), 1);
    }

    #[test]
    fn only_what_was_asked_for_is_written() {
        let (home, intruders) = home();
        fs::write(home.path().join("secret"), "").unwrap();
        let absolute = home.path().join("private/keys");
        for name in ["private/keys", "logs/../private/keys", "logs2", ".", absolute.to_str().unwrap()] {
            assert!(copy_logs(&[(Directory, "logs", ""), (Regular, name, "mine")], home.path()).is_err());
        }
        assert!(copy_logs(&[(Directory, "logs", ""), (Link, "logs/a", "secret")], home.path()).is_err());
        assert_eq!((intruders(), fs::read_dir(home.path()).unwrap().count()), (0, 3));
    }

    #[test]
    fn a_file_is_replaced_whole_or_not_at_all_and_its_zeros_take_no_room() {
        let ((home, _), text) = (home(), "\0".repeat(8 << 20) + "end");
        let file = home.path().join("logs");
        copy_logs(&[(Regular, "logs", &text)], home.path()).unwrap();
        let cut_off = &archive(&[(Regular, "logs", "newer")])[..515];
        assert!(unpack(cut_off, Some("logs".as_ref()), home.path(), false).is_err());
        assert!(fs::read_to_string(&file).unwrap() == text);
        let about = file.metadata().unwrap();
        assert!(about.blocks() < 2048 && about.mode() & 0o7777 == 0o750, "{about:?}");
    }

    #[test]
    fn an_earlier_copy_stays_whole_if_the_next_breaks_off_or_does_not_fit() {
        let ((home, _), top) = (home(), (Directory, "logs", ""));
        copy_logs(&[top, (Regular, "logs/a", "1"), (Directory, "logs/b", "")], home.path()).unwrap();
        let next = |last| {
            archive(&[top, (Regular, "logs/a", "2"), (Directory, "logs/new", ""), (Regular, last, "2")])
        };
        for broken in [&next("logs/new/c")[..5 * 512], &next("logs/b")] {
            assert!(unpack(broken, Some("logs".as_ref()), home.path(), false).is_err());
            assert_eq!(fs::read_to_string(home.path().join("logs/a")).unwrap(), "1");
            assert_eq!(fs::read_dir(home.path().join("logs")).unwrap().count(), 3);
            assert_eq!(fs::read_dir(home.path().join("logs/new")).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_name_without_end_is_refused() {
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(EntryType::GNULongName);
        header.set_size(1 << 40);
        header.set_cksum();
        let endless = header.as_bytes().chain(io::repeat(b'a').take(64 << 20));
        let refusal = unpack(endless, None, home().0.path(), false).unwrap_err();
        assert!(refusal.to_string().contains("without end"), "{refusal}");
    }

    #[test]
    fn a_new_folder_for_anothers_contents_is_as_private_as_that() {
        let (home, _) = home();
        let new = home.path().join("new");
        unpack(&archive(&[(Directory, ".", ""), (Regular, "./key", "mine")])[..], None, &new, false).unwrap();
        assert_eq!(new.metadata().unwrap().mode() & 0o777, 0o750);
    }
}
