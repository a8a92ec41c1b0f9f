//! Files whose first line is a checksum of the rest: a flipped bit could otherwise be another valid address.
//!
//! Only a file that is missing reads as `None`. One that is damaged is an error of the kind `InvalidData`.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::replacing::{PRIVATE, replace_all, split};

pub fn load<T>(path: &Path, decode: impl Fn(&str) -> io::Result<T>) -> io::Result<Option<T>> {
    read(path, &|_| false, &decode)
}

pub fn save(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let (folder, name) = split(path)?;
    replace_all(folder, &[(name, with_checksum(text, checksum_in_digits).as_bytes())], mode)
}

/// A file with a copy beside it, for what its reader must know even if it can ask nobody.
///
/// The copy is read only if the file is there and of no use, so deleting the file forgets both.
#[derive(Clone)]
pub struct Mirrored {
    path: PathBuf,
    is_unchecked: fn(&str) -> bool,
    checksum: fn(&str) -> String,
}

impl Mirrored {
    pub fn at(path: PathBuf) -> Self {
        Self { path, is_unchecked: |_| false, checksum: checksum_in_digits }
    }

    /// For a file that an earlier release wrote with no checksum, as can be told from its text.
    pub fn once_unchecked(self, is_unchecked: fn(&str) -> bool) -> Self {
        Self { is_unchecked, ..self }
    }

    /// It stays JSON, so that release can still read it.
    pub fn once_bare_json(self) -> Self {
        Self { checksum: checksum_in_blanks, ..self }.once_unchecked(|text| text.starts_with(['[', '{']))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn load_with<T>(&self, decode: impl Fn(&str) -> io::Result<T>) -> io::Result<Option<T>> {
        // An earlier release may have left an empty file, but made no copy.
        let is_unchecked =
            |text: &str| (self.is_unchecked)(text) && !(text.is_empty() && self.copy().exists());
        read(&self.path, &is_unchecked, &decode).or_else(|error| {
            match read(&self.copy(), &|_| false, &decode) {
                Ok(Some(value)) => Ok(Some(value)),
                _ => Err(error),
            }
        })
    }

    pub fn save_text(&self, text: &str) -> io::Result<()> {
        let (contents, copy) = (with_checksum(text, self.checksum), self.copy());
        let ((folder, name), (_, copy)) = (split(&self.path)?, split(&copy)?);
        replace_all(folder, &[name, copy].map(|name| (name, contents.as_bytes())), PRIVATE)
    }

    fn copy(&self) -> PathBuf {
        self.path.with_added_extension("copy")
    }
}

fn read<T>(
    path: &Path,
    is_unchecked: &dyn Fn(&str) -> bool,
    decode: &dyn Fn(&str) -> io::Result<T>,
) -> io::Result<Option<T>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text?,
    };
    match verified(&text) {
        Some(rest) => decode(rest).map(Some),
        _ if is_unchecked(&text) => decode(&text).map(Some),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "damaged")),
    }
}

/// What follows the checksum, if that is right.
pub fn verified(contents: &str) -> Option<&str> {
    let (sum, rest) = contents.split_once('\n')?;
    (sum == checksum_in_digits(rest) || sum == checksum_in_blanks(rest)).then_some(rest)
}

fn with_checksum(text: &str, checksum: fn(&str) -> String) -> String {
    format!("{}\n{text}", checksum(text))
}

fn checksum_in_digits(text: &str) -> String {
    format!("{:016x}", xxh3_64(text.as_bytes()))
}

/// A space or a tab for each bit, which a reader of JSON passes over.
fn checksum_in_blanks(text: &str) -> String {
    format!("{:064b}", xxh3_64(text.as_bytes())).replace('0', " ").replace('1', "\t")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_once_bare_json_gains_only_blanks() {
        let folder = tempfile::tempdir().unwrap();
        let file = Mirrored::at(folder.path().join("table.json")).once_bare_json();
        file.save_text("[1]").unwrap();
        assert_eq!(fs::read_to_string(file.path()).unwrap().trim_start_matches([' ', '\t', '\n']), "[1]");
    }

    #[test]
    fn damage_to_one_copy_costs_nothing_and_to_both_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let file = Mirrored::at(folder.path().join("new/table.json")).once_bare_json();
        let (value, load) = (r#"["10.200.0.1"]"#.to_owned(), || file.load_with(|text| Ok(text.to_owned())));
        assert_eq!(load().unwrap(), None);
        file.save_text(&value).unwrap();
        let sound = fs::read(file.path()).unwrap();
        let flipped = (0..sound.len() * 8).map(|bit| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for damaged in flipped.chain((0..sound.len()).map(|length| sound[..length].to_vec())) {
            fs::write(file.path(), &damaged).unwrap();
            fs::write(file.copy(), &damaged).unwrap();
            assert_eq!(load().unwrap_err().kind(), ErrorKind::InvalidData);
            fs::write(file.copy(), &sound).unwrap();
            assert_eq!(load().unwrap().as_ref(), Some(&value));
        }
        fs::remove_file(file.path()).unwrap();
        assert_eq!(load().unwrap(), None);
    }
}
