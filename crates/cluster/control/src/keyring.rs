//! The keys with which control daemons seal specs in etcd. They are never in etcd themselves.
//!
//! A cluster's key is derived from its authority, and issued with each control daemon's credentials, so it can't be lost.
//! The daemons of a cluster that was made before 0.4 generate one to use until they are renewed. No key is ever dropped,
//! since any copy of etcd may be restored.

use std::cmp::Reverse;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use wire::Authority;

/// In a control daemon's credentials: what `issue` and `renew` have given it.
pub const ISSUED_FILE: &str = "issued-spec-key";
/// There and in its data folder: all the keys that it has known.
pub const SAVED_FILE: &str = "spec-keys";

/// Begins a sealed value. A plain one begins with its length, which is never zero.
const SEALED: [u8; 4] = [0; 4];

type KeyId = [u8; 8];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Key {
    secret: [u8; 32],
    is_issued: bool,
    /// Whether every control daemon has had it.
    is_shared: bool,
}

/// The preferred key comes first, and is the same for all who have the same keys.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keyring(Vec<Key>);

#[derive(Debug, thiserror::Error)]
#[error(
    "a spec in etcd is sealed with a key that this control daemon lacks. `understudy reclaim` takes each service's present \
     spec back from its nodes. For an earlier one, give its options anew"
)]
pub struct UnknownKey;

impl Key {
    /// `name` is the value's key in etcd, so that no value can be passed off as another.
    pub fn seal(&self, name: &str, mut value: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        (self.cipher().seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(name),
            &mut value,
        ))
        .expect("a value of etcd's is short enough");
        [&SEALED[..], &self.id(), &nonce, &value].concat()
    }

    fn id(&self) -> KeyId {
        *blake3::derive_key("understudy spec key id", &self.secret).first_chunk().expect("a hash is longer")
    }

    fn cipher(&self) -> LessSafeKey {
        let key = blake3::derive_key("understudy spec sealing", &self.secret);
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has the right length"))
    }

    fn rank(&self) -> impl Ord + use<> {
        (Reverse(self.is_issued), self.secret)
    }
}

impl Keyring {
    /// `is_shared` if the cluster was made with it, so that all its control daemons get it.
    pub fn issued_by(authority: &Authority, is_shared: bool) -> Self {
        Self(vec![Key { secret: authority.derive_secret("understudy spec key"), is_issued: true, is_shared }])
    }

    pub fn generate() -> Self {
        Self(vec![Key { secret: rand::random(), is_issued: false, is_shared: false }])
    }

    pub fn load(path: &Path) -> io::Result<Self> {
        Ok(files::load(path, |json| Ok(serde_json::from_str(json)?))?.unwrap_or_default())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let saved = files::save(path, &serde_json::to_string(self)?, files::PRIVATE);
        saved.with_context(|| format!("can't write {}", path.display()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: Self) {
        for key in other.0 {
            match self.0.iter_mut().find(|own| own.secret == key.secret) {
                Some(own) => own.is_shared |= key.is_shared,
                None => self.0.push(key),
            }
        }
        self.0.sort_by_key(Key::rank);
    }

    /// Once every control daemon has saved all of these.
    pub fn into_shared(self) -> Self {
        Self(self.0.into_iter().map(|key| Key { is_shared: true, ..key }).collect())
    }

    /// The key that has sealed a value, if it is one of these. It was shared by then.
    pub fn that_sealed(&self, value: &[u8]) -> Self {
        Self(Vec::from_iter(self.key_of(value).copied())).into_shared()
    }

    /// The one to seal with.
    pub fn current(&self) -> Option<Key> {
        self.0.iter().copied().find(|key| key.is_shared)
    }

    /// For the references that `understudy spec` prints, the preferred one first. They open nothing.
    pub fn reference_keys(&self) -> Vec<[u8; 32]> {
        let lasting = self.0.iter().filter(|key| key.is_issued || key.is_shared);
        lasting.map(|key| blake3::derive_key("understudy references", &key.secret)).collect()
    }

    /// A value that is not sealed is given as it is.
    pub fn open(&self, name: &str, value: &[u8]) -> Result<Vec<u8>> {
        let Some(sealed) = value.strip_prefix(&SEALED) else { return Ok(value.to_vec()) };
        let (key, damaged) = (self.key_of(value).ok_or(UnknownKey)?, || format!("{name} is damaged"));
        let (nonce, rest) = sealed[size_of::<KeyId>()..].split_first_chunk().with_context(damaged)?;
        let (nonce, mut rest) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        Ok(key.cipher().open_in_place(nonce, Aad::from(name), &mut rest).ok().with_context(damaged)?.to_vec())
    }

    /// Whether a value is plain, or sealed with a key that `current` is preferred to. So two daemons never undo each
    /// other's work.
    pub fn is_outdated(&self, value: &[u8], current: &Key) -> bool {
        !value.starts_with(&SEALED) || self.key_of(value).is_some_and(|key| key.rank() > current.rank())
    }

    fn key_of(&self, value: &[u8]) -> Option<&Key> {
        let id: &KeyId = value.strip_prefix(&SEALED)?.first_chunk()?;
        self.0.iter().find(|key| key.id() == *id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_value_opens_only_whole_under_its_own_name_and_with_its_key() {
        let ring = Keyring::generate().into_shared();
        let sealed = ring.current().unwrap().seal("a", b"sesame".into());
        assert!(!sealed.windows(6).any(|it| it == b"sesame"));
        assert_eq!(ring.open("a", &sealed).unwrap(), b"sesame");
        assert_eq!(ring.open("a", b"plain").unwrap(), b"plain");
        assert!(ring.open("b", &sealed).is_err());
        assert!(Keyring::generate().open("a", &sealed).unwrap_err().is::<UnknownKey>());
        for place in SEALED.len()..sealed.len() {
            let mut flipped = sealed.clone();
            flipped[place] ^= 1;
            assert!(ring.open("a", &flipped).is_err() && ring.open("a", &sealed[..place]).is_err());
        }
    }

    #[test]
    fn a_key_that_is_issued_anew_seals_at_once_if_it_has_sealed_before() {
        let authority = Authority::generate().unwrap();
        let sealed = Keyring::issued_by(&authority, true).current().unwrap().seal("a", b"sesame".into());
        let ring = Keyring::issued_by(&authority, false);
        assert!(ring.that_sealed(&sealed).current().is_some());
        assert!(ring.that_sealed(b"plain").is_empty() && Keyring::generate().that_sealed(&sealed).is_empty());
    }

    #[test]
    fn the_issued_key_takes_over_once_all_have_it_and_older_values_still_open() {
        let (authority, mut ring) = (Authority::generate().unwrap(), Keyring::generate());
        assert!(ring.current().is_none());
        ring.merge(ring.clone().into_shared());
        let generated = ring.current().unwrap();
        ring.merge(Keyring::issued_by(&authority, false));
        assert!(ring.current() == Some(generated));

        ring.merge(Keyring::issued_by(&authority, true));
        let issued = ring.current().unwrap();
        let [old, new] = [generated, issued].map(|key| key.seal("a", b"sesame".into()));
        assert!(ring.is_outdated(b"plain", &issued) && ring.is_outdated(&old, &issued));
        assert!(!ring.is_outdated(&new, &issued) && !ring.is_outdated(&new, &generated));
        assert_eq!(ring.open("a", &old).unwrap(), b"sesame");
        assert_eq!(Keyring::issued_by(&authority, false).open("a", &new).unwrap(), b"sesame");
    }
}
