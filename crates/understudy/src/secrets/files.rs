//! Laying secrets over a program's files. From then on each is a copy like any other, in its exports and backups too.

use std::collections::{BTreeMap, btree_map};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use control::secret::{Secret, parse_name};
use image::{BlobStore, listing};
use model::{CopiedContent, CopiedFile, ProgramSpec, SecretFile, SecretVersion, ServiceSpec, User};
use state::ContentHash;

use crate::program::parse_path;

/// `NAME:PATH`, or `none`.
#[derive(Clone, Debug, PartialEq)]
pub enum SecretOption {
    At { name: String, path: String },
    None,
}

pub fn parse_option(text: &str) -> Result<SecretOption, &'static str> {
    match text.split_once(':') {
        None if text == "none" => Ok(SecretOption::None),
        None | Some((_, "")) => Err("write it as NAME:PATH, or none"),
        Some((name, path)) => Ok(SecretOption::At { name: parse_name(name)?, path: parse_path(path)? }),
    }
}

/// Which version of a secret a service gets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Version {
    Own,
    /// etcd's, unless that has been restored or lost, and the service has a later one.
    Latest,
    /// The operator has just named it.
    Stored,
}

#[derive(Clone, Debug)]
pub struct Wanted {
    pub name: String,
    pub path: String,
    pub version: Version,
}

impl Wanted {
    /// What a program has already, and then what the options add to that.
    pub fn all(own: &[SecretFile], options: &[SecretOption]) -> Vec<Self> {
        let own = own.iter().filter(|_| !options.contains(&SecretOption::None));
        let own = own.map(|it| Self {
            name: it.name.clone(),
            path: it.path_as_named().to_owned(),
            version: Version::Own,
        });
        let named = options.iter().filter_map(|it| match it.clone() {
            SecretOption::At { name, path } => Some(Self { name, path, version: Version::Latest }),
            SecretOption::None => None,
        });
        own.chain(named).collect()
    }
}

/// For one command. A fleet names the same few secrets on thousands of lines.
pub struct Secrets<'a> {
    cluster: &'a Cluster,
    blobs: &'a BlobStore,
    stored: BTreeMap<String, Option<Secret>>,
    laid: BTreeMap<String, (Option<ContentHash>, Vec<SecretFile>)>,
    /// Whether the cluster would save a path as it was named, once that has been asked.
    saves_named_paths: Option<bool>,
}

impl<'a> Secrets<'a> {
    pub fn new(cluster: &'a Cluster, blobs: &'a BlobStore) -> Self {
        Self { cluster, blobs, stored: BTreeMap::new(), laid: BTreeMap::new(), saves_named_paths: None }
    }

    /// Has this stand for what etcd has.
    pub fn assume(&mut self, name: &str, secret: Secret) {
        self.stored.insert(name.to_owned(), Some(secret));
    }

    /// Gives `spec` just these secrets. `present` is the service that is to have it, with its spec, if it exists.
    pub async fn lay(
        &mut self,
        wanted: &[Wanted],
        present: Option<(&Fleet, &Service, &ServiceSpec)>,
        spec: &mut ServiceSpec,
    ) -> Result<()> {
        if wanted.is_empty() && spec.program.secrets.is_empty() {
            return Ok(());
        }
        for Wanted { name, .. } in wanted.iter().filter(|it| it.version != Version::Own) {
            if let btree_map::Entry::Vacant(unknown) = self.stored.entry(name.clone()) {
                unknown.insert(self.cluster.secret(name).await?);
            }
        }
        let (old, new) = (present.map(|(.., old)| &old.program), &spec.program);
        let before = old.map(|it| (it.listing, &it.secrets));
        let key = format!("{:?}", (wanted, before, new.listing, &new.secrets, new.user, &new.workdir));
        if !self.laid.contains_key(&key) {
            if let Some((fleet, service, old)) = present {
                for listing in old.program.listing.into_iter().chain(new.listing) {
                    self.cluster.fetch_blob(fleet, service, listing, self.blobs).await?;
                }
            }
            let old = old.map(|it| listing::unstow(it, self.blobs)).transpose()?.unwrap_or_default();
            let program = self.laid_over(wanted, &old, listing::unstow(new, self.blobs)?)?;
            let ProgramSpec { listing, mut secrets, .. } = listing::stow(program, self.blobs)?;
            if self.saves_named_paths.is_none() && secrets.iter().any(|it| it.named_path.is_some()) {
                let has_one = old.secrets.iter().any(|it| it.named_path.is_some());
                self.saves_named_paths = Some(has_one || self.cluster.saves_all_options().await?);
            }
            if self.saves_named_paths == Some(false) {
                secrets.iter_mut().for_each(|it| it.named_path = None);
            }
            self.laid.insert(key.clone(), (listing, secrets));
        }
        (spec.program.listing, spec.program.secrets) = self.laid[&key].clone();
        Ok(())
    }

    fn laid_over(
        &self,
        wanted: &[Wanted],
        old: &ProgramSpec,
        mut program: ProgramSpec,
    ) -> Result<ProgramSpec> {
        let (earlier, mut laid) = (std::mem::take(&mut program.secrets), BTreeMap::new());
        for Wanted { name, path: named, version: choice } in wanted {
            let path = sandbox::base::place_of_copy(&program, name, named)
                .with_context(|| format!("the secret {name} can't go to {named}"))?;
            let named_path = Some(spelled_out(&program, (name, named), &path)).filter(|it| *it != path);
            sandbox::base::require_outside_kernels(&path).with_context(|| format!("the secret {name}"))?;
            let held = old
                .secrets
                .iter()
                .filter(|it| it.name == *name)
                .max_by_key(|it| (it.path == path, it.version));
            let held = held.and_then(|it| Some((it.version, file_at(old, &it.path)?.content.clone())));
            let stored = self.stored.get(name).and_then(Option::as_ref).filter(|_| *choice != Version::Own);
            let (version, content) = match (stored, held) {
                (Some(stored), Some(held)) if *choice == Version::Latest && stored.version < held.0 => held,
                (Some(Secret { version, contents }), _) => {
                    let (hash, size) = self.blobs.ingest(&contents[..], None)?;
                    (*version, CopiedContent::File { hash, size })
                }
                (None, Some(held)) => held,
                (None, None) => {
                    bail!("there is no secret {name}: make it with `understudy secret set {name} FILE`")
                }
            };
            let (mode, uid, gid) = rights_of(&path, old, &program);
            let modified = (version.time as i64).saturating_mul(1_000_000);
            let file =
                CopiedFile { path: path.clone(), mode, uid, gid, modified, content, is_from_image: false };
            laid.insert(path.clone(), (SecretFile { name: name.clone(), path, named_path, version }, file));
        }
        let is_replaced =
            |path: &String| laid.contains_key(path) || earlier.iter().any(|it| it.path == *path);
        program.copies.retain(|file| !is_replaced(&file.path));
        for names in &mut program.hard_links {
            names.retain(|path| !is_replaced(path));
        }
        program.hard_links.retain(|names| names.len() > 1);
        for (secret, file) in laid.into_values() {
            let mut above =
                file.path.match_indices('/').filter_map(|(end, _)| file_at(&program, &file.path[..end]));
            ensure!(
                above.all(|it| it.content == CopiedContent::Directory),
                "the secret {} can't go to {}, which lies beneath a file",
                secret.name,
                file.path
            );
            program.copies.insert(program.copies.partition_point(|it| it.path < file.path), file);
            program.secrets.push(secret);
        }
        Ok(ProgramSpec { listing: None, ..program })
    }
}

/// The path that was `named` for a secret, which leads to `end`: absolute, and that of the file, with its links left in.
fn spelled_out(program: &ProgramSpec, (secret, named): (&str, &str), end: &str) -> String {
    let path = Path::new("/").join(program.workdir.as_deref().unwrap_or_default()).join(named);
    let inside = path.join(secret);
    let is_folder =
        sandbox::base::place_of_copy(program, secret, &inside.to_string_lossy()).is_ok_and(|it| it == end);
    PathBuf::from_iter(if is_folder { inside } else { path }.components()).to_string_lossy().into_owned()
}

/// The mode and the owner of a secret's file. A moved machine's key may belong to an account that the program changes
/// to, and be open to its group. The mode of a sample among the copies says nothing.
fn rights_of(path: &str, old: &ProgramSpec, program: &ProgramSpec) -> (u32, u32, u32) {
    let held = old.secrets.iter().any(|it| it.path == path).then(|| file_at(old, path)).flatten();
    let (mode, User { uid, gid }) = (held.map_or(0o600, |it| it.mode), program.user);
    match file_at(program, path) {
        Some(file) if file.is_from_image => (file.mode, file.uid, file.gid),
        Some(file) if held.is_none() || (User { uid: file.uid, gid: file.gid }) != old.user => {
            (mode, file.uid, file.gid)
        }
        _ => (mode, uid, gid),
    }
}

/// The version under which a program has these very contents as that secret.
pub fn version_held(program: &ProgramSpec, name: &str, contents: &[u8]) -> Option<SecretVersion> {
    let content =
        CopiedContent::File { hash: ContentHash(blake3::hash(contents).into()), size: contents.len() as u64 };
    let has_them = |it: &&SecretFile| {
        it.name == name && file_at(program, &it.path).is_some_and(|it| it.content == content)
    };
    program.secrets.iter().find(has_them).map(|it| it.version)
}

/// A program's files are in order of path.
fn file_at<'a>(program: &'a ProgramSpec, path: &str) -> Option<&'a CopiedFile> {
    program.copies.binary_search_by(|it| it.path.as_str().cmp(path)).ok().map(|place| &program.copies[place])
}
