//! The holders whose certificates no longer count, in a file beside one's own credentials.
//!
//! It is read at each handshake, so all of a machine's processes follow it without being told.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::credentials::write_private;
use crate::{CredentialsError, Identity};

/// Credentials that are not on disk have an empty list.
#[derive(Clone, Default)]
pub struct Revoked(Option<PathBuf>);

impl Revoked {
    pub fn in_folder(credentials: &Path) -> Self {
        Self(Some(credentials.join("revoked")))
    }

    pub fn holders(&self) -> Result<Vec<Identity>, CredentialsError> {
        let Some(path) = &self.0 else { return Ok(Vec::new()) };
        match fs::read_to_string(path) {
            Ok(text) => Ok(text.lines().filter_map(Identity::from_dns_name).collect()),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(cause) => Err(CredentialsError::File { path: path.clone(), cause }),
        }
    }

    /// A list that can't be read may name anyone.
    pub fn may_contain(&self, holder: Identity) -> bool {
        self.holders().map_or(true, |holders| holders.contains(&holder))
    }

    /// The list only grows.
    pub fn extend(&self, holders: &[Identity]) -> Result<(), CredentialsError> {
        let known = self.holders()?;
        let new: Vec<_> = holders.iter().filter(|holder| !known.contains(holder)).collect();
        let Some(file) = self.0.as_ref().filter(|_| !new.is_empty()) else { return Ok(()) };
        write_private(file, &String::from_iter(known.iter().chain(new).map(|it| it.dns_name() + "\n")))
    }
}
