//! An OCI image layout, as a folder or as a tar of one. Nothing comes out of it unverified.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Take};
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use super::ImageError;

const MAX_DOCUMENT_BYTES: u64 = 4 << 20;
const MAX_NESTED_INDEXES: usize = 4;

pub(super) enum Layout {
    Folder(PathBuf),
    Archive { path: PathBuf, members: HashMap<PathBuf, Range<u64>> },
}

#[derive(Deserialize)]
pub(super) struct Descriptor {
    pub digest: String,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
pub(super) struct Platform {
    pub os: String,
    pub architecture: String,
}

impl Platform {
    pub fn is_ours(&self) -> bool {
        self.os == "linux" && self.architecture == "amd64"
    }
}

#[derive(Deserialize)]
pub(super) struct ImageManifest {
    pub config: Descriptor,
    pub layers: Vec<Descriptor>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Document {
    Image(ImageManifest),
    Index { manifests: Vec<Descriptor> },
}

impl Layout {
    pub fn open(path: &Path) -> io::Result<Self> {
        if path.is_dir() {
            return Ok(Self::Folder(path.to_owned()));
        }
        let mut members = HashMap::new();
        for member in tar::Archive::new(File::open(path)?).entries_with_seek()? {
            let member = member?;
            let (name, start) = (member.path()?, member.raw_file_position());
            let name = name.strip_prefix(".").unwrap_or(&name).to_owned();
            members.insert(name, start..start.saturating_add(member.size()));
        }
        Ok(Self::Archive { path: path.to_owned(), members })
    }

    /// The first image for this platform.
    pub fn image(&self) -> Result<ImageManifest, ImageError> {
        let mut document = parse(self.member(Path::new("index.json")).map_err(|_| ImageError::NotOci)?)?;
        for _ in 0..MAX_NESTED_INDEXES {
            document = match document {
                Document::Image(image) => return Ok(image),
                Document::Index { manifests } => {
                    let fits = |image: &&Descriptor| image.platform.as_ref().is_none_or(Platform::is_ours);
                    self.document(manifests.iter().find(fits).ok_or(ImageError::WrongPlatform)?)?
                }
            };
        }
        Err(ImageError::NotOci)
    }

    pub fn document<T: DeserializeOwned>(&self, descriptor: &Descriptor) -> Result<T, ImageError> {
        parse(self.blob(descriptor)?)
    }

    pub fn blob(&self, descriptor: &Descriptor) -> Result<impl Read + use<>, ImageError> {
        let wrong = || ImageError::WrongDigest(descriptor.digest.clone());
        let is_hex = |text: &&str| text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let expected = descriptor.digest.strip_prefix("sha256:").filter(is_hex).ok_or_else(wrong)?;
        let name = Path::new("blobs/sha256").join(expected);
        let mut hasher = Sha256::new();
        io::copy(&mut self.member(&name)?, &mut hasher)?;
        if format!("{:x}", hasher.finalize()) != expected {
            return Err(wrong());
        }
        Ok(self.member(&name)?)
    }

    fn member(&self, name: &Path) -> io::Result<Take<File>> {
        match self {
            Self::Folder(folder) => Ok(File::open(folder.join(name))?.take(u64::MAX)),
            Self::Archive { path, members } => {
                let bytes = members.get(name).ok_or(io::ErrorKind::NotFound)?;
                let mut archive = File::open(path)?;
                archive.seek(SeekFrom::Start(bytes.start))?;
                Ok(archive.take(bytes.end - bytes.start))
            }
        }
    }
}

fn parse<T: DeserializeOwned>(json: impl Read) -> Result<T, ImageError> {
    Ok(serde_json::from_reader(io::BufReader::new(json.take(MAX_DOCUMENT_BYTES)))?)
}
