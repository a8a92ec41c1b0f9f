//! All local clusters share one store of system files, so a machine's gigabytes are copied once, and not for each node.

use std::io;
use std::path::PathBuf;
use std::time::Instant;

use trees::{Store, SystemFolders};

pub fn shared_store() -> PathBuf {
    let named = std::env::var_os("UNDERSTUDY_DEV_SYSTEM_FILES").and_then(|it| std::path::absolute(it).ok());
    named.unwrap_or_else(|| "/var/cache/understudy-dev".into())
}

/// Does what the machine's very first `run` would, for a caller that is about to time one.
pub fn fill_shared_store() -> io::Result<()> {
    let store = Store::at(shared_store());
    if store.latest().is_none() {
        store.capture(&SystemFolders::new("/"), Instant::now(), |_| {})?;
    }
    Ok(())
}
