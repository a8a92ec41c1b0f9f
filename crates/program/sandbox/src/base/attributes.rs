//! The extended attributes of files, which the sandbox does without. Nobody may gain by that, so a file that loses an
//! ACL gets a mode that gives each class the least that any of its members had.

use std::path::Path;

use rustix::fs::{lgetxattr, llistxattr};

use super::Omission;

const ACL: &[u8] = b"system.posix_acl_access";
const DEFAULT_ACL: &[u8] = b"system.posix_acl_default";
const NFS_ACL: &[u8] = b"system.nfs4_acl";
/// Linux's limit, for one attribute and for the list of their names.
const LONGEST: usize = 64 << 10;
/// In Linux's encoding.
const NAMED_USER: u8 = 2;
const OWNING_GROUP: u8 = 4;
const NAMED_GROUP: u8 = 8;
const MASK: u8 = 0x10;
const OTHERS: u8 = 0x20;

/// A tag, and the bits for reading, writing and executing.
type Entry = (u8, u32);

/// For all that a file of this machine has.
pub(super) fn drop_all(host: &Path, mode: &mut u32) -> Vec<Omission> {
    let names = read(|into| llistxattr(host, into));
    let names = names.split(|byte| *byte == 0).filter(|name| !name.is_empty());
    names.filter_map(|name| drop_one(name, &read(|into| lgetxattr(host, name, into)), mode)).collect()
}

fn read(call: impl Fn(&mut [u8]) -> rustix::io::Result<usize>) -> Vec<u8> {
    let mut room = [0; LONGEST];
    let length = call(&mut room).unwrap_or(0);
    room[..length].to_vec()
}

fn drop_one(name: &[u8], value: &[u8], mode: &mut u32) -> Option<Omission> {
    let entries = value.get(4..).unwrap_or_default();
    let posix = || Vec::from_iter(entries.as_chunks::<8>().0.iter().map(|it| (it[0], it[2].into())));
    match name {
        ACL => *mode &= least(&posix()),
        DEFAULT_ACL => *mode &= for_new_files(&posix()),
        NFS_ACL if denies_by_name(entries) => *mode &= !0o077,
        NFS_ACL => {}
        b"security.capability" => return Some(Omission::Capabilities),
        // Such a machine has one on every file, and no program depends on it.
        b"security.selinux" => return None,
        _ => return Some(Omission::Attributes),
    }
    Some(Omission::Acl)
}

/// For one field of a tar's extended header.
pub(super) fn drop_field(key: &[u8], value: &[u8], mode: &mut u32) -> Option<Omission> {
    if let Some(name) = key.strip_prefix(b"SCHILY.xattr.") {
        return drop_one(name, value, mode);
    }
    let (kind, text) = (key.strip_prefix(b"SCHILY.acl.")?, String::from_utf8_lossy(value));
    let lines = Vec::from_iter(text.split([',', '\n']).map(str::trim).filter(|it| !it.is_empty()));
    let entries = Vec::from_iter(lines.iter().filter_map(|line| parse(line)));
    match kind {
        _ if lines.is_empty() => return None,
        // One with no mask says no more than the mode.
        b"access" if entries.iter().any(|it| it.0 == MASK) => *mode &= least(&entries),
        b"default" => *mode &= for_new_files(&entries),
        b"ace" if lines.iter().any(|it| it.contains(":deny") && !it.contains("@:")) => *mode &= !0o077,
        b"ace" => {}
        _ => return None,
    }
    Some(Omission::Acl)
}

fn parse(line: &str) -> Option<Entry> {
    let mut parts = line.split(':');
    let (class, name) = (parts.next()?, parts.next()?);
    let tag = match (class, name.is_empty()) {
        ("user", false) => NAMED_USER,
        ("group", true) => OWNING_GROUP,
        ("group", false) => NAMED_GROUP,
        ("mask", _) => MASK,
        ("other", _) => OTHERS,
        _ => return None,
    };
    let bits = parts.next().unwrap_or(name).bytes().zip([4, 2, 1]).filter(|(letter, _)| *letter != b'-');
    Some((tag, bits.map(|(_, bit)| bit).sum()))
}

/// The bits that a mode may keep. A named user may be in the owning group, and anyone who is named among the others.
fn least(entries: &[Entry]) -> u32 {
    let common =
        |tags: &[u8]| entries.iter().filter(|it| tags.contains(&it.0)).fold(7, |bits, it| bits & it.1);
    let is_anyone_named = entries.iter().any(|it| [NAMED_USER, NAMED_GROUP].contains(&it.0));
    let named = if is_anyone_named { common(&[NAMED_USER, NAMED_GROUP, MASK]) } else { 7 };
    !0o077 | common(&[OWNING_GROUP, NAMED_USER, MASK]) << 3 | common(&[OTHERS]) & named
}

/// The usual umask would open a folder's new files to all, so it is closed to those who could not have read them.
fn for_new_files(entries: &[Entry]) -> u32 {
    let closed = [0o070, 0o007].into_iter().filter(|class| least(entries) & class & 0o044 == 0);
    !closed.sum::<u32>()
}

/// Each entry has a type, flags, rights and a name with its length. Those of a mode's classes end in `@`.
fn denies_by_name(mut entries: &[u8]) -> bool {
    const DENY: [u8; 4] = [0, 0, 0, 1];
    while let Some(([kind, _, _, length], rest)) = entries
        .split_first_chunk::<16>()
        .and_then(|(head, rest)| Some((<[[u8; 4]; 4]>::try_from(head.as_chunks().0).ok()?, rest)))
    {
        let length = u32::from_be_bytes(length) as usize;
        if kind == DENY && !rest.get(..length).is_some_and(|name| name.ends_with(b"@")) {
            return true;
        }
        entries = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_gains_by_an_acl_that_is_dropped() {
        let denial = [&[0, 0, 0, 1, 0, 0, 0, 1][..], &[0; 8], &[0, 0, 0, 3], b"bob\0"].concat();
        let cases: [(&str, &[u8], u32); 9] = [
            ("acl.access", b"user::rwx,user:9:rwx,group::r-x,mask::rwx,other::r-x", 0o755),
            ("acl.access", b"user::rwx,user:9:---,group::r-x,mask::rwx,other::r-x", 0o700),
            ("acl.access", b"user::rwx,group::rwx,group:9:r--,mask::rwx,other::r-x", 0o774),
            ("acl.access", b"user::rwx,user:9:r-x,group::r-x,mask::r--,other::r-x", 0o744),
            ("acl.default", b"user::rwx\ngroup::r-x\nother::r-x\n", 0o775),
            ("acl.default", b"user::rwx\ngroup::r-x\nother::---\n", 0o770),
            ("acl.ace", b"everyone@:w::deny,user:bob:r::allow", 0o775),
            ("acl.ace", b"user:bob:r::deny", 0o700),
            ("xattr.system.nfs4_acl", &denial, 0o700),
        ];
        for (key, value, expected) in cases {
            let mut mode = 0o775;
            assert_eq!(drop_field(format!("SCHILY.{key}").as_bytes(), value, &mut mode), Some(Omission::Acl));
            assert_eq!(mode, expected, "{}", value.escape_ascii());
        }
    }
}
