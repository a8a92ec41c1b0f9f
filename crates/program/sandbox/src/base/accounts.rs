//! Who a name stands for, by the `/etc/passwd` and `/etc/group` that a program starts with.

use std::io;

use image::BlobStore;
use kernel::fs::Base;
use model::{CopiedContent, ProgramSpec, User};
use state::ContentHash;

use super::BaseFiles;

const FILES: [&str; 2] = ["/etc/passwd", "/etc/group"];
/// The most that is read of each.
const MAX_BYTES: u64 = 1 << 20;

/// The blobs that [`find_user`] reads.
pub fn account_files(program: &ProgramSpec) -> Vec<ContentHash> {
    let files = program.copies.iter().filter(|file| FILES.contains(&file.path.as_str()));
    let hash = |content: &CopiedContent| match *content {
        CopiedContent::File { hash, .. } => Some(hash),
        _ => None,
    };
    files.filter_map(|file| hash(&file.content)).collect()
}

/// Understands `USER` and `USER:GROUP`, each a name or a number.
pub fn find_user(program: &ProgramSpec, name: &str, blobs: &BlobStore) -> io::Result<User> {
    let mut base = BaseFiles::new(program, blobs.clone());
    let [users, groups] = FILES.map(|path| match base.pin(path.as_bytes()) {
        Ok(blob) => io::read_to_string(io::Read::take(blobs.open_blob(blob.hash)?, MAX_BYTES)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        Err(error) => Err(error),
    });
    let unknown =
        || format!("the program's /etc/passwd and /etc/group don't know {name:?}: give --user UID:GID");
    look_up(name, &users?, &groups?).ok_or_else(|| io::Error::other(unknown()))
}

fn look_up(name: &str, users: &str, groups: &str) -> Option<User> {
    /// A numeric column of the line that has this name or this id.
    fn column(table: &str, key: &str, column: usize) -> Option<u32> {
        let mut rows = table.lines().map(|line| line.split(':').collect::<Vec<_>>());
        rows.find(|row| row[0] == key || row.get(2) == Some(&key))?.get(column)?.parse().ok()
    }
    let (user, group) = name.split_once(':').map_or((name, None), |(user, group)| (user, Some(group)));
    let uid = user.parse().ok().or_else(|| column(users, user, 2))?;
    let gid = match group {
        Some(group) => group.parse().ok().or_else(|| column(groups, group, 2))?,
        None => column(users, user, 3).unwrap_or(0),
    };
    Some(User { uid, gid })
}
