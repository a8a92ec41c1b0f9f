//! Join tokens: how a new machine fetches its folder, once, with nothing but a line that an operator gave it.
//!
//! The operator, who alone has the authority, issues the folder and seals it with the token's secret. The
//! control plane keeps the sealed bytes under a hash of that secret. It can't read them, and nor can anyone
//! who listens, so the new machine needs no TLS and no certificate to ask for them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::path::{Component, Path};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::http::Method;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use wire::{Identity, Role};

use crate::home::{Home, replace_file, second_port};
use crate::https::{Connection, Failure};
use crate::time::Time;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ROUNDS: usize = 3;
pub(crate) const HAS_EXPIRED: &str = "its token has expired";

pub struct Token {
    pub holder: Identity,
    control: Vec<SocketAddr>,
    secret: [u8; 32],
}

/// What the control plane keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// By the clock of the control daemon that took it, if it has a `life`.
    pub expires: Time,
    #[serde(default)]
    pub life: Option<Duration>,
    pub sealed: Vec<u8>,
    /// The claim that has used it.
    pub used_by: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Claim {
    pub token: String,
    /// Chosen at random, so that a claim whose answer was lost can be repeated.
    pub claimant: u64,
}

/// By their paths in the folder.
pub type Files = BTreeMap<String, String>;

impl Token {
    /// Seals a folder that has just been issued.
    pub fn seal(holder: Identity, issued: &Home, life: Duration) -> Result<(Self, Invitation)> {
        let token = Self { holder, control: issued.cluster()?.control, secret: rand::random() };
        let mut files = Files::new();
        read_folder(issued.path(), Path::new(""), &mut files)?;
        let mut sealed = serde_json::to_vec(&files)?;
        let (key, nonce) = token.key();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed)
            .map_err(|_| anyhow!("it is too large"))?;
        let expires = Time::from(SystemTime::now() + life);
        Ok((token, Invitation { expires, life: Some(life), sealed, used_by: None }))
    }

    /// What the control plane knows it by.
    pub fn id(&self) -> String {
        blake3::Hash::from(blake3::derive_key("understudy join token id", &self.secret)).to_string()
    }

    /// Uses the token up.
    pub async fn fetch(&self) -> Result<Files> {
        let mut sealed = self.claim().await.with_context(|| format!("{} can't join", self.holder))?;
        let (key, nonce) = self.key();
        let opened = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok();
        Ok(serde_json::from_slice(opened.context("whoever answered is not this token's cluster")?)?)
    }

    /// The same, and fills `home`.
    pub async fn redeem(&self, home: &Home) -> Result<()> {
        let files = self.fetch().await?;
        // A folder counts as a cluster's once it has the first of these.
        for (name, contents) in files.iter().rev() {
            ensure!(
                Path::new(name).components().all(|it| matches!(it, Component::Normal(_))),
                "{name} is no file's name"
            );
            replace_file(&home.path().join(name), contents.as_bytes())?;
        }
        Ok(())
    }

    async fn claim(&self) -> Result<Vec<u8>> {
        let (claim, mut trouble) = (Claim { token: self.id(), claimant: rand::random() }, String::new());
        let mut find_it_expired = BTreeSet::new();
        for address in
            self.control.iter().cycle().take(ROUNDS * self.control.len()).map(|it| second_port(*it))
        {
            let ask =
                async { Connection::open_plain(address).await?.call(Method::POST, "/v1/join", &claim).await };
            match timeout(ANSWER_TIMEOUT, ask).await {
                Ok(Ok(sealed)) => return Ok(sealed),
                // That daemon's clock may be ahead, so the others are asked too.
                Ok(Err(Failure::Refused(reason)))
                    if reason == HAS_EXPIRED && find_it_expired.insert(address) =>
                {
                    continue;
                }
                Ok(Err(Failure::Refused(reason))) => {
                    let command = if self.holder.role() == Role::Site { "site add" } else { "token" };
                    bail!("{reason}: make another with `understudy {command}`")
                }
                Ok(Err(cause)) => trouble = format!("{address}: {cause}"),
                Err(_) => trouble = format!("{address} is silent"),
            }
            sleep(ANSWER_TIMEOUT / 10).await;
        }
        bail!("no control daemon answers ({trouble}): check that the port is open, and try again")
    }

    /// A key seals one thing, so its nonce can be fixed.
    fn key(&self) -> (LessSafeKey, Nonce) {
        let key = blake3::derive_key("understudy join token key", &self.secret);
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has the right length");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

fn read_folder(top: &Path, folder: &Path, files: &mut Files) -> Result<()> {
    for entry in std::fs::read_dir(top.join(folder))? {
        let name = folder.join(entry?.file_name());
        if top.join(&name).is_dir() {
            read_folder(top, &name, files)?;
        } else {
            files.insert(name.display().to_string(), std::fs::read_to_string(top.join(name))?);
        }
    }
    Ok(())
}

impl fmt::Display for Token {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let rest = postcard::to_stdvec(&(&self.control, self.secret)).map_err(|_| fmt::Error)?;
        write!(out, "{}.{}.{}", self.holder.role(), self.holder.name(), URL_SAFE_NO_PAD.encode(rest))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (holder, rest) = text.rsplit_once('.')?;
            let (role, name) = holder.split_once('.')?;
            let (control, secret) = postcard::from_bytes(&URL_SAFE_NO_PAD.decode(rest).ok()?).ok()?;
            Some(Self { holder: Identity::new(role.parse::<Role>().ok()?, name).ok()?, control, secret })
        };
        parse().context("that is not a whole token: copy all that `understudy token` printed")
    }
}
