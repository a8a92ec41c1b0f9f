//! Java's class-data archives. One records the times of the jars that it was made from, and Java refuses it if they
//! have others.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;

use operations::{Change, Content, JAR_ENDINGS};

use super::BaseFiles;

/// How a static archive begins, and a dynamic one.
const MAGIC: [u32; 2] = [0xf00b_aba2, 0xf00b_aba8];
/// Less than the archive of a single class takes.
const SMALLEST: u64 = 64 << 10;
const PIECE: usize = 1 << 20;
const LONGEST_PATH: usize = 4096;

/// Those of `jars` whose names are in an archive that `changes` bring, whatever that is called.
pub(super) fn jars_dated_by(
    changes: &[Change],
    jars: &[&str],
    base: &mut BaseFiles,
) -> io::Result<BTreeSet<String>> {
    let mut dated = BTreeSet::new();
    for change in changes.iter().filter(|_| !jars.is_empty()) {
        let content = change.file.as_ref().map(|file| &file.content);
        let Some(&Content::File { hash, size: size @ SMALLEST.. }) = content else { continue };
        let mut head = [0; 4];
        base.read(hash, 0, &mut head)?;
        if !MAGIC.contains(&u32::from_le_bytes(head)) {
            continue;
        }
        let mut piece = vec![0; PIECE + LONGEST_PATH];
        for offset in (0..size).step_by(PIECE) {
            base.read(hash, offset, &mut piece)?;
            for ending in JAR_ENDINGS {
                // The last piece has seen those that may have lost their beginning.
                let is_whole = |dot: &usize| offset == 0 || dot + ending.len() > LONGEST_PATH;
                for dot in memchr::memmem::find_iter(&piece, ending).filter(is_whole) {
                    let mut words = piece[..dot + ending.len()].rsplit(|it| *it == b':' || *it < b' ');
                    let named = String::from_utf8_lossy(words.next().unwrap_or_default());
                    let jar = meant_by(&named, &change.path, jars);
                    dated.extend(jar.and_then(|jar| base.manifest.resolve(jar, |_| None)));
                }
            }
        }
    }
    Ok(dated)
}

/// An archive has a jar's path as it was given to Java, which may be relative, or that of the machine that built it.
/// So this is the jar whose path ends most like that, and among equals the one that lies nearest to the archive.
fn meant_by<'a>(named: &str, archive: &str, jars: &[&'a str]) -> Option<&'a str> {
    let same_end = |jar: &str| jar.rsplit('/').zip(named.rsplit('/')).take_while(|(a, b)| a == b).count();
    let same_start = |jar: &str| jar.split('/').zip(archive.split('/')).take_while(|(a, b)| a == b).count();
    let namesakes = jars.iter().copied().filter(|jar| same_end(jar) > 0);
    namesakes.max_by_key(|jar| (same_end(jar), same_start(jar), Reverse(jar.len())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_dates_only_one_of_the_jars_that_have_a_name() {
        let jars = ["/app/server/app.jar", "/app/tool/app.jar", "/app/app.jar"];
        assert_eq!(meant_by("/app/tool/app.jar", "/app/server/x.jsa", &jars), Some(jars[1]));
        assert_eq!(meant_by("/build/server/app.jar", "/x.jsa", &jars), Some(jars[0]));
        assert_eq!(meant_by("./app.jar", "/app/tool/x.jsa", &jars), Some(jars[1]));
        assert_eq!(meant_by("app.jar", "/app/x.jsa", &jars), Some(jars[2]));
        assert_eq!(meant_by("other-app.jar", "/app/x.jsa", &jars), None);
    }
}
