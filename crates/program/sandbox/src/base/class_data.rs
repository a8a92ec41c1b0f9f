//! Java's class-data archives. One records the times of the jars that it was made from, and Java refuses it if they
//! have others.

use std::collections::BTreeSet;
use std::io;

use operations::{Change, Content};

use super::BaseFiles;

/// How a static archive begins, and a dynamic one.
const MAGIC: [u32; 2] = [0xf00b_aba2, 0xf00b_aba8];
/// Less than the archive of a single class takes.
const SMALLEST: u64 = 64 << 10;
const PIECE: usize = 1 << 20;
const LONGEST_NAME: usize = 256;

/// Those of `jars` whose names are in an archive that `changes` bring, whatever that is called.
pub(super) fn jars_dated_by(
    changes: &[Change],
    jars: &[&str],
    base: &mut BaseFiles,
) -> io::Result<BTreeSet<String>> {
    let mut dated = BTreeSet::new();
    for file in changes.iter().filter_map(|change| change.file.as_ref()).filter(|_| !jars.is_empty()) {
        let Content::File { hash, size: size @ SMALLEST.. } = file.content else { continue };
        let mut head = [0; 4];
        base.read(hash, 0, &mut head)?;
        if !MAGIC.contains(&u32::from_le_bytes(head)) {
            continue;
        }
        let mut piece = vec![0; PIECE + LONGEST_NAME];
        for offset in (0..size).step_by(PIECE) {
            base.read(hash, offset, &mut piece)?;
            for dot in memchr::memmem::find_iter(&piece, ".jar") {
                let mut words = piece[..dot + ".jar".len()].rsplit(|it| b"/:".contains(it) || *it < b' ');
                let name = words.next();
                let is_named = |jar: &&&str| jar.rsplit('/').next().map(str::as_bytes) == name;
                dated.extend(jars.iter().filter(is_named).map(|jar| (*jar).to_owned()));
            }
        }
    }
    Ok(dated)
}
