//! Telling code and settings from what may be a part of a program's data.

use std::collections::VecDeque;

use super::files::{Bytes, Files};
use super::view::View;
use crate::Backing;
use crate::fs::tree::join;
use crate::fs::{BaseKind, Blob, InodeId};

/// Of code that does not begin as an executable does. A mode says nothing: many a copy makes every file executable.
const LIBRARIES: &[&str] = &[
    "beam", "cjs", "class", "dll", "ear", "jar", "js", "jsa", "lua", "mjs", "php", "pl", "pm", "py", "pyc",
    "rb", "sh", "war",
];

/// Of settings, certificates and the parts of web pages.
const SETTINGS: &[&str] = &[
    "acl",
    "cfg",
    "cnf",
    "conf",
    "crt",
    "css",
    "env",
    "gif",
    "htm",
    "html",
    "ico",
    "ini",
    "jpg",
    "key",
    "md",
    "pem",
    "png",
    "properties",
    "svg",
    "toml",
    "yaml",
    "yml",
];

/// Of templates, fonts and what else a server only shows to its clients.
const PAGES: &[&str] = &[
    "ejs", "erb", "hbs", "j2", "jinja", "jinja2", "jpeg", "jsp", "mo", "mustache", "pug", "tmpl", "tpl",
    "ts", "ttf", "twig", "webp", "woff", "woff2",
];
/// Folders of those, and of libraries.
const FOLDERS_OF_PAGES: &[&str] = &[
    "assets",
    "dist-packages",
    "locale",
    "node_modules",
    "public",
    "site-packages",
    "static",
    "templates",
    "views",
];

/// In the paths of logs that a database replays.
const WORDS_OF_DATABASES: &[&str] =
    &["aof", "binlog", "commit", "data", "db", "journal", "redo", "transactions", "tx", "txn", "undo", "wal"];

fn ends_in(endings: &[&str], path: &[u8]) -> bool {
    path.rsplit(|byte| *byte == b'.').next().is_some_and(|end| endings.iter().any(|it| it.as_bytes() == end))
}

pub(super) fn is_named_as_library(path: &[u8]) -> bool {
    ends_in(LIBRARIES, path)
}

pub(super) fn is_named_as_settings(path: &[u8]) -> bool {
    let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    let stem = name.split(|byte| *byte == b'.').next().unwrap_or_default();
    path.starts_with(b"/etc/") || matches!(stem, b"config" | b"settings") || ends_in(SETTINGS, path)
}

/// Whether a file that the program has read, and nothing marks as anything else, may be one of its tables.
pub(super) fn may_be_table(files: &mut Files, path: &[u8], id: InodeId) -> bool {
    let mut names = path.split(|byte| *byte == b'/');
    let is_named_as_other = is_named_as_settings(path)
        || ends_in(PAGES, path)
        || path.ends_with(b"/package.json")
        || names.any(|name| FOLDERS_OF_PAGES.iter().any(|it| it.as_bytes() == name));
    files.fs.tree.inodes[id].has_been_read() && !is_named_as_other && !is_code(files, &View::default(), path)
}

/// Whether it is where packages keep what all their users only read, such as time zones.
pub(super) fn is_of_distribution(path: &[u8]) -> bool {
    let rest = path.strip_prefix(b"/usr/local").or(path.strip_prefix(b"/usr")).unwrap_or(path);
    ["/lib/", "/lib64/", "/share/"].iter().any(|folder| rest.starts_with(folder.as_bytes()))
        && !path.starts_with(b"/share/")
}

/// Whether a file is a log for people to read: text, named as `app.log` or `app.log.1` is, and not as `0003.log`.
pub(super) fn is_plain_log(files: &mut Files, path: &[u8], id: InodeId) -> bool {
    let path = String::from_utf8_lossy(path).to_lowercase();
    let is_no_letter = |it: char| !it.is_alphabetic();
    let name = path.rsplit('/').next().unwrap_or_default().trim_matches(is_no_letter);
    let is_text = |head: Vec<u8>| head.iter().all(|it| *it >= b' ' || b"\t\n\r\x1b".contains(it));
    name.ends_with(".log")
        && !path.split(is_no_letter).any(|word| WORDS_OF_DATABASES.contains(&word))
        && files.bytes(id).is_ok_and(|bytes| files.read(bytes, 0, 4096).is_ok_and(is_text))
}

/// Whether a path leads to an executable or a library.
pub(super) fn is_code(files: &mut Files, view: &View, path: &[u8]) -> bool {
    let Ok((end, entry)) = view.resolve(files, path) else { return false };
    entry.bytes(files).is_ok_and(|bytes| is_named_as_library(&end) || begins_as_executable(files, bytes))
}

fn begins_as_executable(files: &mut Files, bytes: Bytes) -> bool {
    files.read(bytes, 0, 4).is_ok_and(|head| head == b"\x7fELF" || head.starts_with(b"#!"))
}

/// Whether the base has any in a folder, or beneath it, among the nearest `most` names. This brings no name into the tree.
pub(super) fn has_code(files: &mut Files, folder: &[u8], mut most: usize) -> bool {
    let mut remaining = VecDeque::from([folder.to_vec()]);
    while let Some(folder) = remaining.pop_front().filter(|_| most > 0) {
        for (name, entry) in files.source.base().list(&folder).unwrap_or_default() {
            most = most.saturating_sub(1);
            let path = join(&folder, &name);
            match entry.kind {
                BaseKind::Directory => remaining.push_back(path),
                BaseKind::File { .. } if is_named_as_library(&path) || is_shared_object(&name) => {
                    return true;
                }
                BaseKind::File { .. } if entry.permissions & 0o111 != 0 && may_run(files, &path) => {
                    return true;
                }
                _ => {}
            }
        }
    }
    false
}

fn is_shared_object(name: &[u8]) -> bool {
    name.split(|byte| *byte == b'.').skip(1).any(|part| part == b"so")
}

/// After an import there may be nothing to go by but its mode.
fn may_run(files: &mut Files, path: &[u8]) -> bool {
    let Ok(Blob { hash, size }) = files.source.base().pin(path) else { return true };
    begins_as_executable(files, Bytes { backing: Some(Backing::Blob(hash)), size })
}
