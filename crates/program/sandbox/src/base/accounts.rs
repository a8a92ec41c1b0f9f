//! Who a name stands for, by the `/etc/passwd` and `/etc/group` that a program starts with.

use std::collections::BTreeSet;
use std::io;

use image::BlobStore;
use kernel::fs::Base;
use model::{Account, CopiedContent, ProgramSpec, User, path_text};
use state::ContentHash;

use super::BaseFiles;
use super::manifest::Manifest;

const FILES: [&str; 2] = ["/etc/passwd", "/etc/group"];
/// The most that is read of each.
const MAX_BYTES: u64 = 1 << 20;
const MAX_GROUPS: usize = 1024;

/// An image may have links in their place.
fn paths(program: &ProgramSpec) -> [String; 2] {
    let manifest = Manifest::new(&program.copies);
    FILES.map(|path| manifest.resolve(path, |_| None).unwrap_or_else(|| path.to_owned()))
}

/// The blobs that [`find_user`] reads.
pub fn account_files(program: &ProgramSpec) -> Vec<ContentHash> {
    let paths = paths(program);
    let files = program.copies.iter().filter(|file| paths.contains(&file.path));
    let hash = |content: &CopiedContent| match *content {
        CopiedContent::File { hash, .. } => Some(hash),
        _ => None,
    };
    files.filter_map(|file| hash(&file.content)).collect()
}

/// For a user that the operator named for an earlier image. It keeps its numbers.
pub fn find_account_again(program: &mut ProgramSpec, blobs: &BlobStore) -> io::Result<()> {
    let User { uid, gid } = program.user;
    if program.image.as_ref().is_some_and(|image| image.user != program.user) {
        let name = if program.account().has_named_group { format!("{uid}:{gid}") } else { uid.to_string() };
        program.set_user((program.user, find_user(program, &name, blobs)?.1));
    }
    Ok(())
}

/// Understands `USER` and `USER:GROUP`, each a name or a number.
pub fn find_user(program: &ProgramSpec, name: &str, blobs: &BlobStore) -> io::Result<(User, Account)> {
    let mut base = BaseFiles::new(program, blobs.clone());
    let [users, groups] = paths(program).map(|path| match base.pin(&path_text::to_bytes(&path)) {
        Ok(blob) => {
            let mut bytes = vec![0; blob.size.min(MAX_BYTES) as usize];
            base.read(blob.hash, 0, &mut bytes).map(|()| String::from_utf8_lossy(&bytes).into_owned())
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        Err(error) => Err(error),
    });
    let unknown =
        || format!("the program's /etc/passwd and /etc/group don't know {name:?}: give --user UID:GID");
    look_up(name, &users?, &groups?).ok_or_else(|| io::Error::other(unknown()))
}

fn look_up(name: &str, users: &str, groups: &str) -> Option<(User, Account)> {
    fn rows(table: &str) -> impl Iterator<Item = Vec<&str>> {
        table.lines().map(|line| line.split(':').collect())
    }
    let number = |row: &[&str], column: usize| row.get(column)?.parse::<u32>().ok();
    // The id that a name or a number stands for, and its line if it has one.
    let find = |table, key: &str| {
        let id = key.parse().ok();
        let row = rows(table).find(|row| if id.is_some() { number(row, 2) == id } else { row[0] == key });
        let row = row.unwrap_or_default();
        Some((id.or_else(|| number(&row, 2))?, row))
    };
    let (user, group) = name.split_once(':').unwrap_or((name, ""));
    let (uid, row) = find(users, user)?;
    let home = Some(row.get(5).filter(|home| !home.is_empty()).unwrap_or(&"/").to_string());
    if !group.is_empty() {
        return Some((
            User { uid, gid: find(groups, group)?.0 },
            Account { home, groups: Vec::new(), has_named_group: true },
        ));
    }
    let has_user =
        |group: &Vec<&str>| group.get(3).is_some_and(|it| it.split(',').any(|it| row.first() == Some(&it)));
    let groups = rows(groups).filter(has_user).filter_map(|group| number(&group, 2));
    let groups = BTreeSet::from_iter(groups).into_iter().take(MAX_GROUPS).collect();
    Some((User { uid, gid: number(&row, 3).unwrap_or(0) }, Account { home, groups, has_named_group: false }))
}
