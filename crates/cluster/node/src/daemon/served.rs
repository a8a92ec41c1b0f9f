//! Keeps [when each quiet service was last served](Served) through a power cut, with one sync for all of them.
//!
//! A note stays true however old it gets, and one that is lost only makes timers late. So the file is
//! overwritten in place, each note has a checksum of its own, and nothing waits for the disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hosting::channel::Served;
use hosting::folder::Folder;
use parking_lot::Mutex;
use wire::{ServiceId, Term};

const SAVE_EVERY: Duration = Duration::from_secs(5);

type Notes = BTreeMap<ServiceId, Served>;

pub(super) struct ServedTimes(Arc<Mutex<Notes>>);

impl ServedTimes {
    pub fn start(folder: Folder) -> io::Result<Self> {
        let mut saved = load(&folder);
        let notes = Arc::new(Mutex::new(saved.clone()));
        let times = Self(notes.clone());
        thread::Builder::new().name("served".into()).spawn(move || {
            loop {
                thread::sleep(SAVE_EVERY);
                let latest = notes.lock().clone();
                // Replicas report a disk that fails.
                if latest != saved && save(&folder, &latest).is_ok() {
                    saved = latest;
                }
            }
        })?;
        Ok(times)
    }

    pub fn get(&self, service: ServiceId) -> Option<Served> {
        self.0.lock().get(&service).copied()
    }

    pub fn note(&self, service: ServiceId, served: Served) {
        self.0.lock().insert(service, served);
    }

    pub fn forget(&self, service: ServiceId) {
        self.0.lock().remove(&service);
    }
}

fn encode(service: ServiceId, served: Served) -> [[u8; 8]; 4] {
    let mut words = [service.0, served.term.0, served.until, 0].map(u64::to_le_bytes);
    let checksum = blake3::hash(words.as_flattened());
    words[3].copy_from_slice(&checksum.as_bytes()[..8]);
    words
}

fn load(folder: &Folder) -> Notes {
    let decode = |words: &[[u8; 8]; 4]| {
        let [service, term, until, _] = words.map(u64::from_le_bytes);
        let (service, served) = (ServiceId(service), Served { term: Term(term), until });
        (encode(service, served) == *words).then_some((service, served))
    };
    let bytes = fs::read(folder.served()).unwrap_or_default();
    bytes.as_chunks().0.as_chunks().0.iter().filter_map(decode).collect()
}

fn save(folder: &Folder, notes: &Notes) -> io::Result<()> {
    let bytes = Vec::from_iter(notes.iter().flat_map(|(service, it)| encode(*service, *it)).flatten());
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(files::PRIVATE)
        .open(folder.served())?;
    let old_length = file.metadata()?.len();
    file.write_all(&bytes)?;
    if old_length > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    file.sync_data()?;
    if old_length == 0 { files::sync_folder(&folder.0) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_costs_only_the_note_that_it_strikes() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder(scratch.path().into());
        let notes = |ids: &[u64]| {
            Notes::from_iter(ids.iter().map(|&id| (ServiceId(id), Served { term: Term(id + 1), until: !id })))
        };
        assert_eq!(load(&folder), notes(&[]));
        save(&folder, &notes(&[0, 1, 2, 3])).unwrap();
        save(&folder, &notes(&[0, 1, 2])).unwrap();
        assert_eq!(load(&folder), notes(&[0, 1, 2]));
        let sound = fs::read(folder.served()).unwrap();
        for at in sound.len() / 3..sound.len() / 3 * 2 {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            fs::write(folder.served(), bytes).unwrap();
            assert_eq!(load(&folder), notes(&[0, 2]));
            fs::write(folder.served(), &sound[..at]).unwrap();
            assert_eq!(load(&folder), notes(&[0]));
        }
    }
}
