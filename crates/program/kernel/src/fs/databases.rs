//! Files that make sense only together. An update changes none of them once the program has written to their
//! database, though it may never have written that very file.

use std::collections::BTreeMap;

use operations::Change;

use super::contents::read_at;
use super::import::{find, is_as_in_base};
use super::{InodeId, Kind};
use crate::call::Call;

/// SQLite's and DuckDB's, beside the main file.
const LOGS: [&str; 3] = ["-wal", "-journal", ".wal"];
const INDEX_OF_LOG: &str = "-shm";
/// What PostgreSQL, MariaDB and MongoDB write whenever they run, in the folder that holds all their data.
const LEDGERS: [&str; 5] =
    ["global/pg_control", "ibdata1", "ib_logfile0", "aria_log_control", "WiredTiger.turtle"];
/// These may get a new version even there.
const SETTINGS: [&str; 6] = [".conf", ".cnf", ".crt", ".crl", ".key", ".pem"];

/// For each change, whether it would touch a database that the program has written to.
pub(super) fn in_use(cx: &mut Call, changes: &[Change]) -> Vec<bool> {
    let mut folders = BTreeMap::new();
    let mut verdicts = Vec::new();
    for Change { path, file, .. } in changes {
        let is_new_setting = file.is_some() && SETTINGS.iter().any(|suffix| path.ends_with(suffix));
        let mut above = path.match_indices('/').skip(1).map(|(end, _)| &path[..end]);
        let is_in_a_servers_folder = above.any(|folder| {
            *folders
                .entry(folder)
                .or_insert_with(|| is_a_servers_folder(cx, folder) || is_tablespace(cx, folder))
        });
        verdicts.push(is_in_a_servers_folder && !is_new_setting || goes_with_a_log(cx, path));
    }
    verdicts
}

fn is_a_servers_folder(cx: &mut Call, folder: &str) -> bool {
    LEDGERS.iter().any(|name| is_written(cx, &format!("{folder}/{name}")))
}

/// One of PostgreSQL's, whose ledger is elsewhere. It is named for a release and for the date of its catalog.
/// One that is not there yet holds nobody's data.
fn is_tablespace(cx: &mut Call, folder: &str) -> bool {
    let name = folder.rsplit('/').next().and_then(|name| name.strip_prefix("PG_")?.split_once('_'));
    name.is_some_and(|(release, date)| {
        release.parse::<f32>().is_ok() && date.len() == 9 && date.parse::<u32>().is_ok()
    }) && find(cx, folder).is_some()
}

fn goes_with_a_log(cx: &mut Call, path: &str) -> bool {
    let stem = LOGS.iter().chain([&INDEX_OF_LOG]).find_map(|suffix| path.strip_suffix(suffix));
    let main = stem.unwrap_or(path);
    (stem.is_some() && is_written(cx, main) || LOGS.iter().any(|log| is_written(cx, &format!("{main}{log}"))))
        && !is_program(cx, main)
}

/// One who only reads a database may leave an empty log.
fn is_written(cx: &mut Call, path: &str) -> bool {
    file_of_at_least(cx, path, 1).is_some_and(|id| !is_as_in_base(cx, id, path.as_bytes()))
}

/// A server may name its own log after itself.
fn is_program(cx: &mut Call, path: &str) -> bool {
    let mut head = [0; 4];
    file_of_at_least(cx, path, head.len() as u64).is_some_and(|id| {
        cx.kernel.fs.tree.pin(cx.host.base(), id).and_then(|()| read_at(cx, id, 0, &mut head)).is_ok()
            && (head == *b"\x7fELF" || head.starts_with(b"#!"))
    })
}

fn file_of_at_least(cx: &mut Call, path: &str, size: u64) -> Option<InodeId> {
    find(cx, path)
        .filter(|id| matches!(&cx.kernel.fs.tree.inodes[*id].kind, Kind::Regular(it) if it.size >= size))
}
