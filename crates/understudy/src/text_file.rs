//! Text files as editors save them: with or without a byte-order mark, and with any system's line ends.

use std::path::Path;

use anyhow::{Context, Result, bail};

/// `-` is standard input.
pub fn read_lines(file: &Path) -> Result<Vec<String>> {
    let bytes = std::fs::read(if file == "-" { Path::new("/dev/stdin") } else { file });
    lines_of(&bytes.with_context(|| format!("can't read {}", file.display()))?, file)
}

pub fn lines_of(bytes: &[u8], file: &Path) -> Result<Vec<String>> {
    let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n");
    // Files that were joined have a mark each.
    let lines =
        text.split_terminator(['\n', '\r']).map(|line| line.trim_start_matches('\u{feff}').to_owned());
    let lines = Vec::from_iter(lines);
    let is_bad =
        |line: &String| line.contains('\0') || is_damaged && line.contains(char::REPLACEMENT_CHARACTER);
    match lines.iter().position(is_bad) {
        Some(index) => bail!("{}: this is not UTF-8 text: save the file as that", place(file, index)),
        None => Ok(lines),
    }
}

/// For a message about the line with this index.
pub fn place(file: &Path, index: usize) -> String {
    let file = if file == "-" { Path::new("standard input") } else { file };
    format!("{}, line {}", file.display(), index + 1)
}
