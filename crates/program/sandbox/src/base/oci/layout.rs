//! Finding an image in an OCI layout, or in what `docker save` wrote before version 25. Nothing comes out unverified.

use std::collections::BTreeMap;
use std::io::{self, Read};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256, Sha512};

use super::choice::{Named, Platform, by_tag};
use super::source::Source;
use super::{Configuration, ImageError, layer};

const MAX_DOCUMENT_BYTES: u64 = 4 << 20;
/// Indexes may name each other many times over.
const MAX_DOCUMENTS: usize = 256;
const NAME_ANNOTATIONS: [&str; 2] = ["io.containerd.image.name", "org.opencontainers.image.ref.name"];

pub(super) struct Found {
    /// The digest of the configuration.
    pub id: String,
    pub configuration: Configuration,
    pub layers: Vec<Layer>,
}

pub(super) struct Layer {
    pub digest: String,
    /// Only `docker save` names a file, and its digest is of that file unpacked.
    file: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
    artifact_type: Option<String>,
    annotations: Option<BTreeMap<String, String>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Document {
    Image { config: Descriptor, layers: Option<Vec<Descriptor>> },
    Index { manifests: Option<Vec<Descriptor>> },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Saved {
    config: String,
    repo_tags: Option<Vec<String>>,
    layers: Option<Vec<String>>,
}

impl Named for Descriptor {
    fn names(&self) -> Vec<&str> {
        NAME_ANNOTATIONS
            .iter()
            .filter_map(|key| Some(self.annotations.as_ref()?.get(*key)?.as_str()))
            .collect()
    }

    fn id(&self) -> &str {
        &self.digest
    }
}

impl Named for Saved {
    fn names(&self) -> Vec<&str> {
        self.repo_tags.iter().flatten().chain([&self.config]).map(String::as_str).collect()
    }

    fn id(&self) -> &str {
        &self.config
    }
}

impl Source {
    pub fn find_image(&self, tag: Option<&str>) -> Result<Found, ImageError> {
        match self.contents("index.json")? {
            Some(Document::Index { manifests: Some(mut entries) }) if !entries.is_empty() => {
                entries.retain(|entry| entry.artifact_type.as_ref().is_none_or(|it| it.contains("image")));
                self.plainest_build(Document::Index { manifests: Some(by_tag(entries, tag)?) })
            }
            Some(image @ Document::Image { .. }) => self.plainest_build(image),
            _ => self.find_saved(tag),
        }
    }

    pub fn layer(&self, Layer { digest, file }: &Layer) -> Result<impl Read + use<>, ImageError> {
        let Some(file) = file else { return self.blob(digest) };
        verify(digest, |hasher| Ok(layer::unpack_into(self.member(file)?, hasher)?))?;
        self.member(file)
    }

    fn contents<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, ImageError> {
        match self.member(name) {
            Err(ImageError::Missing(_)) => Ok(None),
            member => parse(member?).map(Some),
        }
    }

    /// The first of those that ask least of the processor. An archive may lack the builds that were never pulled.
    fn plainest_build(&self, top: Document) -> Result<Found, ImageError> {
        let (mut waiting, mut best) = (vec![(Ok(top), 1)], None::<(u32, Found)>);
        let (mut trouble, mut allowance) = (ImageError::WrongPlatform, 0..MAX_DOCUMENTS);
        while let Some((document, least)) = waiting.pop() {
            match document {
                Err(missing @ ImageError::Missing(_)) => trouble = missing,
                Err(error) => return Err(error),
                Ok(Document::Index { manifests }) => {
                    for entry in manifests.into_iter().flatten().rev() {
                        if let Some(level) = entry.platform.as_ref().map_or(Some(least), Platform::level) {
                            allowance.next().ok_or(ImageError::NotAnImage)?;
                            waiting.push((self.blob(&entry.digest).and_then(parse), level));
                        }
                    }
                }
                Ok(Document::Image { config, layers }) => {
                    let configuration: Configuration = parse(self.blob(&config.digest)?)?;
                    let level = configuration.level().map(|level| level.max(least));
                    if let Some(level) =
                        level.filter(|level| best.as_ref().is_none_or(|best| *level < best.0))
                    {
                        let layers =
                            layers.into_iter().flatten().map(|it| Layer { digest: it.digest, file: None });
                        best = Some((
                            level,
                            Found { id: config.digest, configuration, layers: layers.collect() },
                        ));
                    }
                }
            }
        }
        best.map(|(_, found)| found).ok_or(trouble)
    }

    fn find_saved(&self, tag: Option<&str>) -> Result<Found, ImageError> {
        let entries: Vec<Saved> = self.contents("manifest.json")?.ok_or(ImageError::NotAnImage)?;
        let Saved { config, layers, .. } = by_tag(entries, tag)?.remove(0);
        let mut json = Vec::new();
        self.member(&config)?.take(MAX_DOCUMENT_BYTES).read_to_end(&mut json)?;
        let (configuration, id) =
            (parse::<Configuration>(&json[..])?, format!("{:x}", Sha256::digest(&json)));
        // The file is usually named for its digest.
        if let Some(named) = config.split(['/', ':', '.']).find(|part| part.len() == id.len() && *part != id)
        {
            return Err(ImageError::WrongDigest(format!("sha256:{named}")));
        }
        configuration.level().ok_or(ImageError::WrongPlatform)?;
        let digests = configuration.rootfs.as_ref().and_then(|it| it.diff_ids.clone()).unwrap_or_default();
        let files = Some(layers.unwrap_or_default()).filter(|it| it.len() == digests.len());
        let layers = digests.into_iter().zip(files.ok_or(ImageError::NotAnImage)?);
        let layers = layers.map(|(digest, file)| Layer { digest, file: Some(file) }).collect();
        Ok(Found { id: format!("sha256:{id}"), configuration, layers })
    }

    fn blob(&self, digest: &str) -> Result<io::Take<std::fs::File>, ImageError> {
        let name = format!("blobs/{}", digest.replacen(':', "/", 1));
        verify(digest, |hasher| Ok(io::copy(&mut self.member(&name)?, hasher).map(drop)?))?;
        self.member(&name)
    }
}

fn verify(
    digest: &str,
    write: impl FnOnce(&mut dyn io::Write) -> Result<(), ImageError>,
) -> Result<(), ImageError> {
    let (mut short, mut long) = (Sha256::new(), Sha512::new());
    let found = match digest.split_once(':').filter(|(_, hex)| hex.bytes().all(|it| it.is_ascii_hexdigit())) {
        Some(("sha256", _)) => write(&mut short).map(|()| format!("sha256:{:x}", short.finalize()))?,
        Some(("sha512", _)) => write(&mut long).map(|()| format!("sha512:{:x}", long.finalize()))?,
        _ => return Err(ImageError::WrongDigest(digest.to_owned())),
    };
    if found == digest { Ok(()) } else { Err(ImageError::WrongDigest(digest.to_owned())) }
}

fn parse<T: DeserializeOwned>(json: impl Read) -> Result<T, ImageError> {
    Ok(serde_json::from_reader(io::BufReader::new(json.take(MAX_DOCUMENT_BYTES)))?)
}
