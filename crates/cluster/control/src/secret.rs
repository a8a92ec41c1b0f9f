//! A secret, as etcd has it: [sealed](crate::keyring) like a spec.

use anyhow::{Context, Result};
use model::SecretVersion;
use serde::{Deserialize, Serialize};

pub const LARGEST: usize = 256 << 10;

/// It has no `Debug`, so that no log can have it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret {
    pub version: SecretVersion,
    pub contents: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct NewSecret {
    pub name: String,
    /// That under which services have got it already.
    #[serde(default)]
    pub version: Option<SecretVersion>,
    pub contents: Vec<u8>,
}

/// A version that is later than `earlier`, whatever the clock says.
pub fn version_after(earlier: Option<SecretVersion>) -> SecretVersion {
    let time = crate::time::Time::now().0.max(earlier.map_or(0, |it| it.time.saturating_add(1)));
    SecretVersion { time, salt: rand::random() }
}

impl Secret {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [&self.version.time.to_le_bytes(), &self.version.salt.to_le_bytes(), &self.contents[..]].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let (time, rest) = bytes.split_first_chunk().context("a secret is damaged")?;
        let (salt, contents) = rest.split_first_chunk().context("a secret is damaged")?;
        let [time, salt] = [*time, *salt].map(u64::from_le_bytes);
        Ok(Self { version: SecretVersion { time, salt }, contents: contents.to_vec() })
    }
}

pub fn parse_name(text: &str) -> Result<String, &'static str> {
    let is_fit = text.len() <= 63
        && text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    is_fit
        .then(|| text.to_owned())
        .ok_or("a secret's name has up to 63 letters, digits, dots, hyphens and underscores")
}
