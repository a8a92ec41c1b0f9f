//! `--image`: an OCI image as the whole base.

mod layer;
mod layout;

use std::io;
use std::path::Path;

use image::BlobStore;
use model::{CopiedContent, ProgramSpec, User};
use serde::Deserialize;

use self::layout::{Layout, Platform};
use super::manifest::Manifest;

/// The most that is read of `/etc/passwd` or `/etc/group`.
const MAX_ACCOUNTS_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("this is not an OCI image layout, or a tar of one; convert it with `skopeo copy`")]
    NotOci,
    #[error("the image has a damaged document")]
    Document(#[from] serde_json::Error),
    #[error("the image's contents do not match the SHA-256 digest {0}; fetch the image again")]
    WrongDigest(String),
    #[error("the image is not for linux/amd64")]
    WrongPlatform,
    #[error("the image has a path that escapes it or can't be followed: {0:?}")]
    BadPath(String),
    #[error("the image runs as {0:?}, whom it does not define")]
    UnknownUser(String),
}

#[derive(Deserialize)]
struct Configuration {
    #[serde(flatten)]
    platform: Platform,
    config: Option<Defaults>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Defaults {
    entrypoint: Option<Vec<String>>,
    cmd: Option<Vec<String>>,
    env: Option<Vec<String>>,
    working_dir: Option<String>,
    user: Option<String>,
}

/// Makes an image the program's base, and puts its files in `blobs`. Copies are added afterwards.
///
/// As with `docker run`, the program's command follows the image's entry point and replaces its
/// default arguments, and the program's own environment and working directory win.
pub fn use_image(program: &mut ProgramSpec, path: &Path, blobs: &BlobStore) -> Result<(), ImageError> {
    let layout = Layout::open(path)?;
    let image = layout.image()?;
    let configuration: Configuration = layout.document(&image.config)?;
    if !configuration.platform.is_ours() {
        return Err(ImageError::WrongPlatform);
    }
    let mut manifest = Manifest::default();
    for descriptor in &image.layers {
        layer::apply(&mut manifest, layout.blob(descriptor)?, blobs)?;
    }

    let defaults = configuration.config.unwrap_or_default();
    if let Some(name) = defaults.user.filter(|name| !name.is_empty()) {
        let (users, groups) =
            (accounts(&manifest, "/etc/passwd", blobs)?, accounts(&manifest, "/etc/group", blobs)?);
        program.user = find_user(&name, &users, &groups).ok_or(ImageError::UnknownUser(name))?;
    }
    if program.command.is_empty() {
        program.command = defaults.cmd.unwrap_or_default();
    }
    program.command.splice(..0, defaults.entrypoint.unwrap_or_default());
    let mut env = defaults.env.unwrap_or_default();
    env.retain(|default| !program.env.iter().any(|own| own.split('=').next() == default.split('=').next()));
    program.env.splice(..0, env);
    program.workdir = program.workdir.take().or(defaults.working_dir.filter(|path| !path.is_empty()));
    program.copies = manifest.into_files();
    program.whole_base = true;
    Ok(())
}

fn accounts(manifest: &Manifest, path: &str, blobs: &BlobStore) -> io::Result<String> {
    let Some(&CopiedContent::File { hash, .. }) = manifest.get(path).map(|file| &file.content) else {
        return Ok(String::new());
    };
    io::read_to_string(io::Read::take(blobs.open_blob(hash)?, MAX_ACCOUNTS_BYTES))
}

/// Understands `USER` and `USER:GROUP`, each a name or a number.
fn find_user(name: &str, users: &str, groups: &str) -> Option<User> {
    /// A numeric column of the line that has this name or this id.
    fn column(table: &str, key: &str, column: usize) -> Option<u32> {
        let mut rows = table.lines().map(|line| line.split(':').collect::<Vec<_>>());
        rows.find(|row| row[0] == key || row.get(2) == Some(&key))?.get(column)?.parse().ok()
    }
    let (user, group) = name.split_once(':').map_or((name, None), |(user, group)| (user, Some(group)));
    let uid = user.parse().ok().or_else(|| column(users, user, 2))?;
    let gid = match group {
        Some(group) => group.parse().ok().or_else(|| column(groups, group, 2))?,
        None => column(users, user, 3).unwrap_or(0),
    };
    Some(User { uid, gid })
}
