//! How each file is compressed, and then encrypted or only given a checksum.

use std::fs::File;
use std::io::Read;
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::pbkdf2;
use serde::{Deserialize, Serialize};
use state::ContentHash;

const LONGEST_KEY: u64 = 64 << 10;
/// A key may be a passphrase.
const ROUNDS: NonZeroU32 = NonZeroU32::new(if cfg!(test) { 1 } else { 600_000 }).unwrap();
pub const LARGEST_FILE: u64 = 64 << 20;
const COMPRESSION: i32 = 1;

type Secret = [u8; 32];

/// What an operator's key file has.
#[derive(Clone)]
pub struct Key(Vec<u8>);

impl Key {
    pub fn read(path: &Path) -> Result<Self> {
        let (mut bytes, shown) = (Vec::new(), path.display());
        let advice = "a key is a file with a long passphrase, or the output of `openssl rand -hex 32`";
        File::open(path)
            .and_then(|file| file.take(LONGEST_KEY + 1).read_to_end(&mut bytes))
            .with_context(|| format!("can't read the key {shown}"))?;
        ensure!(bytes.len() as u64 <= LONGEST_KEY, "{shown} has over {LONGEST_KEY} bytes: {advice}");
        // An editor may add or drop these.
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii_end();
        ensure!(!bytes.is_empty(), "{shown} is empty: {advice}");
        Ok(Self(str::from_utf8(bytes).map_or(bytes.to_vec(), |text| text.replace("\r\n", "\n").into())))
    }

    fn stretch(&self, salt: &Secret) -> Secret {
        let mut master = Secret::default();
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ROUNDS, salt, &self.0, &mut master);
        master
    }
}

/// What an encrypted folder says of its key.
#[derive(Serialize, Deserialize)]
pub struct KeyCheck {
    salt: Secret,
    proof: Secret,
}

impl KeyCheck {
    pub fn new(key: &Key) -> Self {
        let salt = rand::random();
        Self { salt, proof: proof_of(&key.stretch(&salt)) }
    }
}

fn proof_of(master: &Secret) -> Secret {
    blake3::derive_key("understudy vault 1 proof", master)
}

pub enum Sealer {
    Plain,
    /// Chunks' names and lengths depend on the key too, so that they don't show whether a known file is there.
    Keyed {
        naming: Secret,
        encrypting: Secret,
        cutting: u64,
    },
}

impl Sealer {
    pub fn new(check: Option<KeyCheck>, key: Option<&Key>) -> Result<Self> {
        let (KeyCheck { salt, proof }, key) = match (check, key) {
            (None, None) => return Ok(Self::Plain),
            (None, Some(_)) => {
                bail!("its backups are not encrypted: leave out --key, or name another folder")
            }
            (Some(_), None) => bail!("its backups are encrypted: give their --key"),
            (Some(check), Some(key)) => (check, key),
        };
        let master = key.stretch(&salt);
        ensure!(proof_of(&master) == proof, "wrong key: give the --key that its first backup was made with");
        let cutting = blake3::derive_key("understudy vault 1 cutting", &master);
        Ok(Self::Keyed {
            naming: blake3::derive_key("understudy vault 1 naming", &master),
            encrypting: blake3::derive_key("understudy vault 1 encrypting", &master),
            cutting: u64::from_le_bytes(*cutting.first_chunk().expect("a key is longer")),
        })
    }

    pub fn seed_for_cuts(&self) -> u64 {
        if let Self::Keyed { cutting, .. } = self { *cutting } else { 0 }
    }

    pub fn name_of(&self, contents: &[u8]) -> ContentHash {
        ContentHash(match self {
            Self::Plain => blake3::hash(contents).into(),
            Self::Keyed { naming, .. } => blake3::keyed_hash(naming, contents).into(),
        })
    }

    /// It ends with a checksum, or with the random bytes from which its own key is made.
    pub fn seal(&self, contents: &[u8]) -> Vec<u8> {
        let mut bytes = zstd::bulk::compress(contents, COMPRESSION).expect("any bytes can be compressed");
        let end: Secret = match self {
            Self::Plain => blake3::hash(&bytes).into(),
            Self::Keyed { encrypting, .. } => {
                let salt = rand::random();
                let (key, nonce) = for_one_file(encrypting, &salt);
                key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("it is short enough");
                salt
            }
        };
        bytes.extend(end);
        bytes
    }

    /// Gives nothing if it is damaged.
    pub fn unseal(&self, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (bytes, end) = bytes.split_last_chunk_mut()?;
        let packed = match self {
            Self::Plain => (blake3::hash(bytes) == *end).then_some(bytes)?,
            Self::Keyed { encrypting, .. } => {
                let (key, nonce) = for_one_file(encrypting, end);
                key.open_in_place(nonce, Aad::empty(), bytes).ok()?
            }
        };
        let length =
            zstd::zstd_safe::get_frame_content_size(packed).ok()?.filter(|it| *it <= LARGEST_FILE)?;
        zstd::bulk::decompress(packed, length as usize).ok()
    }
}

/// A fleet's backups soon have more files than random nonces are safe for under one key.
fn for_one_file(encrypting: &Secret, salt: &Secret) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, blake3::keyed_hash(encrypting, salt).as_bytes());
    (LessSafeKey::new(key.expect("it has the right length")), Nonce::assume_unique_for_key([0; _]))
}
