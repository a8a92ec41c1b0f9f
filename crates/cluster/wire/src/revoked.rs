//! The holders whose certificates no longer count, in a file beside one's own credentials.
//!
//! It is read at each handshake, so all of a machine's processes follow it without being told. It is only ever
//! added to, so a jailed one can follow it through a descriptor.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{CredentialsError, Identity};

/// Credentials that are not on disk have an empty list.
#[derive(Clone, Default)]
pub struct Revoked {
    path: Option<PathBuf>,
    opened: Option<Arc<File>>,
}

impl Revoked {
    pub fn in_folder(credentials: &Path) -> Self {
        Self { path: Some(credentials.join("revoked")), opened: None }
    }

    /// The same list, for a process that is about to lose sight of the folder.
    pub fn opened(self) -> Result<Self, CredentialsError> {
        // Where it can't be made, it can't be added to either.
        let exists = self.using(|path| Ok(open_to_add(path).is_ok() || path.exists()))? == Some(true);
        if !exists {
            return Ok(Self::default());
        }
        let opened = self.using(|path| File::open(path))?;
        Ok(Self { opened: opened.map(Arc::new), ..self })
    }

    pub fn holders(&self) -> Result<Vec<Identity>, CredentialsError> {
        let text = self.using(|path| match &self.opened {
            Some(file) => {
                let mut bytes = vec![0; file.metadata()?.len() as usize];
                file.read_exact_at(&mut bytes, 0)?;
                String::from_utf8(bytes).map_err(io::Error::other)
            }
            None => match fs::read_to_string(path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(String::new()),
                read => read,
            },
        })?;
        Ok(text.unwrap_or_default().lines().filter_map(Identity::from_dns_name).collect())
    }

    /// A list that can't be read may name anyone.
    pub fn may_contain(&self, holder: Identity) -> bool {
        self.holders().map_or(true, |holders| holders.contains(&holder))
    }

    pub fn extend(&self, holders: &[Identity]) -> Result<(), CredentialsError> {
        let known = self.holders()?;
        // Each starts a line, in case a crash has cut the last one short.
        let new = holders.iter().filter(|holder| !known.contains(holder));
        let lines = String::from_iter(new.map(|holder| format!("\n{}", holder.dns_name())));
        if lines.is_empty() {
            return Ok(());
        }
        let add = |path: &Path| {
            let mut file = open_to_add(path)?;
            file.write_all(lines.as_bytes()).and_then(|()| file.sync_all())
        };
        self.using(add).map(drop)
    }

    fn using<T>(&self, work: impl FnOnce(&Path) -> io::Result<T>) -> Result<Option<T>, CredentialsError> {
        let work =
            |path: &Path| work(path).map_err(|cause| CredentialsError::File { path: path.into(), cause });
        self.path.as_deref().map(work).transpose()
    }
}

fn open_to_add(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}
