//! Which `--keep` a refusal proposes for a folder in which the program has written.
//!
//! What lies beside a written file is likely to belong with it, unless it is code, which a `--keep` would freeze. That
//! is a guess, so it decides nothing: the operator gets each path by its name, and has to give it.

use std::collections::{BTreeMap, BTreeSet};

use model::path_text;
use operations::{Content, FileUpdate};

use super::files::Files;
use super::neighbours::{find_in_base, is_code_in_base, is_named_as_code};
use super::written::{find_in_folders, is_pythons_cache, written_in};
use super::{folders_above, lies_in};

/// Those of languages whose files need no `#!` and no right to be run.
const SCRIPTS: [&str; 11] =
    [".js", ".mjs", ".cjs", ".ts", ".rb", ".php", ".pl", ".pm", ".lua", ".sh", ".class"];

/// The fewest paths that cover all in `top` but its code, and what an update brings there too.
pub(super) fn data_in(files: &mut Files, update: &FileUpdate, top: &[u8]) -> BTreeSet<Vec<u8>> {
    let Some(id) = files.find(top).filter(|id| files.is_folder(*id)) else { return [top.to_vec()].into() };
    let is_script = |path: &[u8]| SCRIPTS.iter().any(|ending| path.ends_with(ending.as_bytes()));
    let brought = update
        .changes
        .iter()
        .filter(|it| it.file.as_ref().is_some_and(|it| it.content != Content::Directory));
    let brought = brought.map(|it| path_text::to_bytes(&it.path)).filter(|path| lies_in(path, top));
    let mut is_code =
        BTreeMap::from_iter(brought.map(|path| (path.clone(), is_script(&path) || is_named_as_code(&path))));
    find_in_base(files, top, |files, path, entry| {
        let verdict = is_script(&path) || is_code_in_base(files, &path, entry);
        is_code.insert(path, verdict);
        false
    });
    find_in_folders(files, top, id, |files, folder, id| -> Option<()> {
        is_code.extend(written_in(files, folder, id).into_iter().map(|path| (path, false)));
        None
    });
    is_code.retain(|path, _| !is_pythons_cache(path) && !update.rules.keeps(&path_text::from_bytes(path)));
    let code = is_code.iter().filter(|(_, is_code)| **is_code);
    let with_code = BTreeSet::from_iter(code.flat_map(|(path, _)| folders_above(path)));
    let widest = |path: &Vec<u8>| {
        let is_clear = |it: &&[u8]| lies_in(it, top) && !with_code.contains(it);
        folders_above(path).take_while(is_clear).last().unwrap_or(path).to_vec()
    };
    is_code.iter().filter(|(_, is_code)| !**is_code).map(|(path, _)| widest(path)).collect()
}
