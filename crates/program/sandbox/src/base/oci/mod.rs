//! `--image`: an OCI image, or a machine's root, as the whole base.

mod choice;
mod health_check;
mod layer;
mod layout;
mod machine;
mod members;
mod source;
mod sparse;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use image::BlobStore;
use model::{CopiedFile, ImageDefaults, ProgramSpec};
use serde::Deserialize;
use sha2::{Digest, Sha256};

pub use self::choice::Platform;
use self::health_check::HealthCheck;
use self::layer::Layers;
use self::machine::Machine;
pub use self::machine::{Omission, Omissions};
use self::source::Source;
use super::find_user;
use super::manifest::Manifest;

#[derive(Debug, thiserror::Error)]
pub enum ImageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "it is neither an OCI layout, nor a tar of one or from `docker save`, nor a machine's root folder or its tar, with \
         /bin, /etc or /usr. A tar may be packed by gzip, xz or zstd"
    )]
    NotAnImage,
    #[error("the archive is damaged or cut off; fetch it again")]
    CutOff,
    #[error("it has several archives, one after another: join them with `tar --concatenate`")]
    Joined,
    #[error("the image lacks {0:?}; fetch it again")]
    Missing(String),
    #[error("it holds several images ({0}): name one, as in PATH:TAG")]
    SeveralImages(String),
    #[error("it has no tag {tag:?} (it has {all})")]
    NoSuchTag { tag: String, all: String },
    #[error("the image's StopSignal, {0:?}, is no signal")]
    StopSignal(String),
    #[error("the image's HEALTHCHECK has over {} bytes: put it in a script", model::Check::LONGEST)]
    LongHealthCheck,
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
    #[error(
        "its sparse files have over {most} GiB of holes, from {0:?} on: leave that out, and make it anew with `understudy exec`",
        most = machine::MOST_HOLES >> 30
    )]
    Holes(String),
}

#[derive(Deserialize)]
struct Configuration {
    #[serde(flatten)]
    platform: Option<Platform>,
    config: Option<Defaults>,
    rootfs: Option<RootFs>,
}

impl Configuration {
    /// A signature or the like has no platform.
    fn level(&self) -> Option<u32> {
        self.platform.as_ref()?.level()
    }
}

#[derive(Deserialize)]
struct RootFs {
    diff_ids: Option<Vec<String>>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Defaults {
    entrypoint: Option<Vec<String>>,
    cmd: Option<Vec<String>>,
    env: Option<Vec<String>>,
    working_dir: Option<String>,
    user: Option<String>,
    volumes: Option<BTreeMap<String, serde::de::IgnoredAny>>,
    stop_signal: Option<String>,
    healthcheck: Option<HealthCheck>,
}

/// An image whose files are in a blob store.
#[derive(Clone, Default)]
pub struct OciImage {
    pub defaults: ImageDefaults,
    pub files: Vec<CopiedFile>,
    pub hard_links: Vec<Vec<String>>,
    /// What a machine had besides.
    pub omissions: Omissions,
}

impl OciImage {
    /// `tag` picks one of several images in a layout or an archive.
    pub fn read(path: &Path, tag: Option<&str>, blobs: &BlobStore) -> Result<Self, ImageError> {
        let source = Source::open(path)?;
        if tag.is_none()
            && let Some(Machine { layers, omissions, .. }) = Machine::read(&source, blobs)?
        {
            let mut image = Self { omissions, ..Self::of(layers, Defaults::default(), blobs)? };
            image.hard_links.sort();
            image.defaults.id = image.digest_of_files();
            return Ok(image);
        }
        let image = source.find_image(tag)?;
        let (mut layers, room) = (Layers::default(), layer::SPARE_BYTES.into());
        let mut seen = BTreeSet::new();
        for layer in &image.layers {
            let apply = if seen.insert(&layer.digest) { layer::apply } else { layer::apply_again };
            apply(&mut layers, source.layer(layer)?, &room, blobs)?;
        }
        let mut found = Self::of(layers, image.configuration.config.unwrap_or_default(), blobs)?;
        found.defaults.id = image.id;
        Ok(found)
    }

    /// It leaves out their times, so that another copy of the same machine is the same image.
    fn digest_of_files(&self) -> String {
        let mut hasher = Sha256::new();
        for CopiedFile { path, mode, uid, gid, content, .. } in &self.files {
            hasher.update(postcard::to_stdvec(&(path, mode, uid, gid, content)).expect("it is plain data"));
        }
        format!("sha256:{:x}", hasher.finalize())
    }

    fn of(mut layers: Layers, asked: Defaults, blobs: &BlobStore) -> Result<Self, ImageError> {
        let (fifos, hard_links) = (layers.take_fifos(), layers.hard_links());
        let bare =
            ProgramSpec { copies: layers.manifest.into_files(), whole_base: true, ..ProgramSpec::default() };
        let Defaults { entrypoint, cmd, env, working_dir, user, volumes, stop_signal, healthcheck } = asked;
        let [working_dir, user, stop_signal] =
            [working_dir, user, stop_signal].map(|it| it.filter(|it| !it.is_empty()));
        let (user, account) = find_user(&bare, user.as_deref().unwrap_or("0"), blobs)?;
        let signal = |name: String| name.parse::<abi::Signal>().map_err(|_| ImageError::StopSignal(name));
        let defaults = ImageDefaults {
            id: String::new(),
            // This is how a build takes back the entry point of its base.
            entrypoint: entrypoint.filter(|words| *words != [""]).unwrap_or_default(),
            arguments: cmd.unwrap_or_default(),
            env: env.unwrap_or_default(),
            workdir: working_dir,
            user,
            account,
            volumes: volumes.into_iter().flat_map(BTreeMap::into_keys).collect(),
            fifos,
            stop_signal: stop_signal.map(signal).transpose()?.map(|signal| signal.number() as u8),
            health: healthcheck.map(HealthCheck::into_options).transpose()?.unwrap_or_default(),
        };
        Ok(Self { defaults, files: bare.copies, hard_links, omissions: Omissions::new() })
    }

    /// Makes this the program's base, in the place of any earlier image and of what that one asked for.
    ///
    /// As with `docker run`, the program's command follows the image's entry point and replaces its
    /// default arguments, and the program's own environment, working directory, user and copies win.
    pub fn lay_under(self, program: &mut ProgramSpec) {
        let (old, mut new) = (program.image.take().unwrap_or_default(), self.defaults);
        let arguments = program.command.strip_prefix(&old.entrypoint[..]).unwrap_or(&program.command);
        let arguments = if arguments == old.arguments { Vec::new() } else { arguments.to_vec() };
        let key_of = |pair: &str| pair.split('=').next().unwrap_or_default().to_owned();
        let mut unset = BTreeSet::from_iter(old.env.iter().map(|pair| key_of(pair)));
        program.env.iter().for_each(|pair| _ = unset.remove(&key_of(pair)));
        let env = Vec::from_iter(program.env.drain(..).filter(|pair| !old.env.contains(pair)));
        let workdir = program.workdir.take().filter(|own| Some(own) != old.workdir.as_ref());
        let user = Some(program.user).filter(|own| *own != old.user);

        program.command =
            [&new.entrypoint[..], if arguments.is_empty() { &new.arguments } else { &arguments }].concat();
        program.env = new.env.iter().filter(|pair| !unset.contains(&key_of(pair))).cloned().collect();
        env.iter().for_each(|pair| program.set_variable(pair.clone()));
        program.workdir = workdir.clone().or(new.workdir.clone());
        program.user = user.unwrap_or(new.user);
        if user.is_some() {
            new.account = old.account;
        }
        let copied =
            BTreeSet::from_iter(program.copies.iter().filter(|it| !it.is_from_image).map(|it| &it.path));
        program.hard_links.retain(|names| names.iter().all(|it| copied.contains(it)));
        program
            .hard_links
            .extend(self.hard_links.into_iter().filter(|names| !names.iter().all(|it| copied.contains(it))));
        new.yield_to(&arguments, &env, workdir.as_deref(), user);

        let mut manifest = Manifest::new(&self.files);
        let (old_files, copies): (Vec<_>, Vec<_>) = program.copies.drain(..).partition(|it| it.is_from_image);
        manifest.carry_over(&copies, &Manifest::new(&old_files));
        (program.copies, program.whole_base, program.image) = (manifest.into_files(), true, Some(new));
    }
}
