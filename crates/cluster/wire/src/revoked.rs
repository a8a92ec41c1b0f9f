//! The holders whose certificates no longer count.
//!
//! The list that counts is in memory, so that no disk can delay it, and is only ever added to. It is saved beside one's
//! own credentials: a line with each name, and another with the name and its [`Revocation`], if that is known.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use files::Mirrored;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::{Credentials, CredentialsError, Identity, Role};

/// Keeps these signatures apart from the others that the same key makes.
const PURPOSE: &str = "understudy revocation";
/// Certificates that end within this time of each other are as good as each other.
const ISSUED_TOGETHER: Duration = Duration::from_secs(24 * 60 * 60);
const SAVE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A control daemon's signature on a holder's name. By that any machine can give back what etcd has lost, and none can
/// revoke another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation(String);

impl Credentials {
    pub fn sign_revocation(&self, holder: Identity) -> Result<Revocation, CredentialsError> {
        let own = self.latest();
        let proof = postcard::to_stdvec(&(own.chain()[0], own.sign(&statement(holder))?));
        Ok(Revocation(BASE64_STANDARD.encode(proof.expect("plain data serializes"))))
    }

    pub fn can_trace_revocation(&self, holder: Identity, proof: &Revocation) -> bool {
        self.revocation_counts_until(holder, proof).is_some()
    }

    /// Whether it will count for about as long as one that this holder signed.
    pub fn is_lasting_revocation(&self, holder: Identity, proof: &Revocation) -> bool {
        self.revocation_counts_until(holder, proof)
            .is_some_and(|end| end + ISSUED_TOGETHER >= self.latest().expiry())
    }

    fn revocation_counts_until(&self, holder: Identity, Revocation(text): &Revocation) -> Option<SystemTime> {
        let bytes = BASE64_STANDARD.decode(text).ok()?;
        let (certificate, signature) = postcard::from_bytes(&bytes).ok()?;
        let signer = self.signer_of(&statement(holder), &[certificate], signature)?;
        self.good_until(certificate).filter(|_| signer.role() == Role::Control)
    }
}

fn statement(holder: Identity) -> Vec<u8> {
    format!("{PURPOSE} {}", holder.dns_name()).into_bytes()
}

type Entry = (Identity, Option<Revocation>);

/// Clones share the list. Credentials that are not on disk begin with an empty one.
#[derive(Clone, Default)]
pub struct Revoked(Arc<Shared>);

#[derive(Default)]
struct Shared {
    file: Option<Mirrored>,
    holders: RwLock<HashMap<Identity, Option<Revocation>>>,
    /// How often `holders` has changed, and how many of those changes the file has.
    changes: AtomicUsize,
    saved: AtomicUsize,
    has_saver: AtomicBool,
    listeners: Mutex<Vec<Box<dyn Fn() + Send>>>,
}

impl Revoked {
    /// A list that can't be read may name anyone, so that is an error.
    pub fn in_folder(credentials: &Path) -> Result<Self, CredentialsError> {
        let file = Mirrored::at(credentials.join("revoked")).once_unchecked(is_from_the_last_release);
        let holders =
            read(&file).map_err(|cause| CredentialsError::File { path: file.path().into(), cause })?;
        Ok(Self(Arc::new(Shared { file: Some(file), holders: RwLock::new(holders), ..Shared::default() })))
    }

    pub fn holders(&self) -> Vec<Identity> {
        self.0.holders.read().keys().copied().collect()
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.0.holders.read().clone().into_iter().collect()
    }

    pub fn contains(&self, holder: Identity) -> bool {
        self.0.holders.read().contains_key(&holder)
    }

    /// It differs after each change, and costs next to nothing to read.
    pub fn version(&self) -> usize {
        self.0.changes.load(Ordering::SeqCst)
    }

    /// Calls `listener` after each change, on the thread that has made it.
    pub fn listen(&self, listener: impl Fn() + Send + 'static) {
        self.0.listeners.lock().push(Box::new(listener));
    }

    /// They are refused from now on, and nothing is saved yet. A signature takes the place of an earlier one.
    pub fn extend(&self, entries: impl IntoIterator<Item = Entry>) {
        let (mut holders, mut has_changed) = (self.0.holders.write(), false);
        for (holder, proof) in entries {
            if holders.get(&holder).is_none_or(|known| proof.is_some() && *known != proof) {
                holders.insert(holder, proof);
                has_changed = true;
            }
        }
        self.0.changes.fetch_add(has_changed.into(), Ordering::SeqCst);
        drop(holders);
        if has_changed {
            self.0.listeners.lock().iter().for_each(|listener| listener());
        }
    }

    pub fn is_saved(&self) -> bool {
        self.0.saved.load(Ordering::SeqCst) == self.version()
    }

    pub fn save(&self) -> Result<(), CredentialsError> {
        let version = self.version();
        if let Some(file) = self.0.file.as_ref().filter(|_| !self.is_saved()) {
            // Another command may have added to it. If it has been damaged since it was read, this mends it.
            let mut all = read(file).unwrap_or_default();
            all.extend(self.entries());
            let text = String::from_iter(all.into_iter().map(lines_of));
            file.save_text(&text)
                .map_err(|cause| CredentialsError::File { path: file.path().into(), cause })?;
        }
        self.0.saved.fetch_max(version, Ordering::SeqCst);
        Ok(())
    }

    /// Saves on another thread, again and again until that succeeds. `warn` is told of the first failure.
    pub fn save_in_time(&self, warn: fn(CredentialsError)) -> io::Result<()> {
        if self.is_saved() || self.0.has_saver.swap(true, Ordering::SeqCst) {
            return Ok(());
        }
        let (list, mut warn) = (self.clone(), Some(warn));
        let save = move || {
            loop {
                if let Err(error) = list.save() {
                    if let Some(warn) = warn.take() {
                        warn(error);
                    }
                    thread::sleep(SAVE_AGAIN_AFTER);
                }
                list.0.has_saver.store(false, Ordering::SeqCst);
                if list.is_saved() || list.0.has_saver.swap(true, Ordering::SeqCst) {
                    return;
                }
            }
        };
        let started = thread::Builder::new().name("revoked".into()).spawn(save);
        started.map(drop).inspect_err(|_| self.0.has_saver.store(false, Ordering::SeqCst))
    }
}

/// It writes only names, each after a line break. So where it has added to a list of ours, an empty line ends our part.
fn is_from_the_last_release(text: &str) -> bool {
    text.lines().next().is_none_or(|it| it.is_empty() || Identity::from_dns_name(it).is_some())
        || text.find("\n\n").is_some_and(|end| files::verified(&text[..=end]).is_some())
}

/// Release 0.2 reads the bare names, and passes over all other lines.
fn lines_of((holder, proof): Entry) -> String {
    let name = holder.dns_name();
    proof.map_or(format!("{name}\n"), |Revocation(proof)| format!("{name}\n{name} {proof}\n"))
}

fn read(file: &Mirrored) -> io::Result<HashMap<Identity, Option<Revocation>>> {
    let entry = |line: &str| {
        let mut words = line.split(' ');
        Some((Identity::from_dns_name(words.next()?)?, words.next().map(|it| Revocation(it.to_owned()))))
    };
    Ok(file.load_with(|text| Ok(text.lines().filter_map(entry).collect()))?.unwrap_or_default())
}
