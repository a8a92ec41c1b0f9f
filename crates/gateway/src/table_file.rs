//! The table's copy on disk, from which a gateway starts while etcd is down.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use crate::Service;

/// The table can be had again from etcd, so a file that can't be read is only reported.
pub(crate) fn load(path: &Path) -> Vec<Service> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Ok(services) => services,
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "starting with an empty table");
            }
            Vec::new()
        }
    }
}

/// Saves the latest of the tables that it is sent, on a thread of its own, so that no packet waits for a disk.
pub(crate) fn saver(path: PathBuf) -> mpsc::Sender<Vec<Service>> {
    let (sender, tables) = mpsc::channel::<Vec<Service>>();
    thread::spawn(move || {
        while let Ok(table) = tables.recv() {
            if let Err(error) = save(&path, &tables.try_iter().last().unwrap_or(table)) {
                tracing::warn!(path = %path.display(), %error, "can't save the table");
            }
        }
    });
    sender
}

fn save(path: &Path, table: &[Service]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(table)?)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(path.parent().filter(|parent| parent != &Path::new("")).unwrap_or(Path::new(".")))?.sync_all()
}
