//! `--image`: an OCI image as the whole base.

mod layer;
mod layout;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use image::BlobStore;
use model::{CopiedFile, ImageDefaults, ProgramSpec};
use serde::Deserialize;

use self::layout::{Layout, Platform};
use super::find_user;
use super::manifest::Manifest;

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
    #[error("the image's sparse files are too large, from {0:?} on: leave them out, or store them whole")]
    Sparse(String),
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

/// An image whose files are in a blob store.
#[derive(Clone)]
pub struct OciImage {
    pub defaults: ImageDefaults,
    pub files: Vec<CopiedFile>,
}

impl OciImage {
    pub fn read(path: &Path, blobs: &BlobStore) -> Result<Self, ImageError> {
        let layout = Layout::open(path)?;
        let image = layout.image()?;
        let configuration: Configuration = layout.document(&image.config)?;
        if !configuration.platform.is_ours() {
            return Err(ImageError::WrongPlatform);
        }
        let (mut manifest, room) = (Manifest::default(), layer::SPARE_BYTES.into());
        let mut seen = BTreeSet::new();
        for descriptor in &image.layers {
            let apply = if seen.insert(&descriptor.digest) { layer::apply } else { layer::apply_again };
            apply(&mut manifest, layout.blob(descriptor)?, &room, blobs)?;
        }
        let bare = ProgramSpec { copies: manifest.into_files(), whole_base: true, ..ProgramSpec::default() };
        let Defaults { entrypoint, cmd, env, working_dir, user } = configuration.config.unwrap_or_default();
        let user = user.filter(|name| !name.is_empty()).map(|name| find_user(&bare, &name, blobs));
        let defaults = ImageDefaults {
            id: image.config.digest,
            entrypoint: entrypoint.unwrap_or_default(),
            arguments: cmd.unwrap_or_default(),
            env: env.unwrap_or_default(),
            workdir: working_dir.filter(|path| !path.is_empty()),
            user: user.transpose()?.unwrap_or_default(),
            stop_signal: None,
        };
        Ok(Self { defaults, files: bare.copies })
    }

    /// Makes this the program's base, in the place of any earlier image and of what that one asked for.
    ///
    /// As with `docker run`, the program's command follows the image's entry point and replaces its
    /// default arguments, and the program's own environment, working directory, user and copies win.
    pub fn lay_under(self, program: &mut ProgramSpec) {
        let (old, mut new) = (program.image.take().unwrap_or_default(), self.defaults);
        let arguments = program.command.strip_prefix(&old.entrypoint[..]).unwrap_or(&program.command);
        let arguments = if arguments == old.arguments { Vec::new() } else { arguments.to_vec() };
        let env = Vec::from_iter(program.env.drain(..).filter(|pair| !old.env.contains(pair)));
        let workdir = program.workdir.take().filter(|own| Some(own) != old.workdir.as_ref());
        let user = Some(program.user).filter(|own| *own != old.user);

        program.command =
            [&new.entrypoint[..], if arguments.is_empty() { &new.arguments } else { &arguments }].concat();
        program.env.clone_from(&new.env);
        env.iter().for_each(|pair| program.set_variable(pair.clone()));
        program.workdir = workdir.clone().or(new.workdir.clone());
        program.user = user.unwrap_or(new.user);
        new.yield_to(&arguments, &env, workdir.as_deref(), user);

        let mut manifest = Manifest::new(&self.files);
        let (old_files, copies): (Vec<_>, Vec<_>) = program.copies.drain(..).partition(|it| it.is_from_image);
        manifest.carry_over(&copies, &Manifest::new(&old_files));
        (program.copies, program.whole_base, program.image) = (manifest.into_files(), true, Some(new));
    }
}
