//! The recoveries that a gateway knows of, on its disk. A recovery may have committed on one machine alone, and
//! then only the gateways keep the old group from giving answers that would be lost.
//!
//! None is ever dropped, since a service that was removed may come back.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gateway::{Handle, Recovery, Update};
use tokio::task::spawn_blocking;
use wire::ServiceId;
use xxhash_rust::xxh3::xxh3_64;

use crate::home::replace_file;

/// Bounds the work that a stream of recoveries makes, since each saves them all.
const BETWEEN_SAVES: Duration = Duration::from_millis(100);

pub struct Recoveries {
    path: PathBuf,
    all: BTreeMap<ServiceId, Recovery>,
}

impl Recoveries {
    pub fn load(data: &Path) -> Result<Self> {
        let path = data.join("recoveries.json");
        let all = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            read => read.map_err(anyhow::Error::from).and_then(|bytes| decode(&bytes)),
        };
        let all = all.with_context(|| {
            format!(
                "can't read {}, which keeps out the copies that `recover` has left behind. Put another gateway's in \
                 its place, or delete it once no service has a node that is away",
                path.display()
            )
        })?;
        Ok(Self { path, all })
    }

    /// For a gateway that has no routes yet.
    pub fn install(&self, gateway: &Handle) {
        gateway.update(Update::Saved(self.all.clone()));
    }

    /// A save that fails is tried again.
    pub async fn keep(mut self, gateway: &Handle) -> Result<Infallible> {
        loop {
            let waiting = gateway.clone();
            let mut news = spawn_blocking(move || waiting.await_recoveries()).await?;
            for (id, recovery) in &mut news {
                let known = self.all.entry(*id).or_insert(*recovery);
                *recovery = known.or_later(*recovery);
                *known = *recovery;
            }
            let mut has_failed = false;
            while let Err(error) = self.save().await {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::warn!("`recover` waits until this gateway can save, or is stopped: {error:#}");
                }
                tokio::time::sleep(BETWEEN_SAVES).await;
            }
            gateway.update(Update::Saved(news));
            tokio::time::sleep(BETWEEN_SAVES).await;
        }
    }

    async fn save(&self) -> Result<()> {
        let (contents, path) = (encode(&self.all)?, self.path.clone());
        spawn_blocking(move || replace_file(&path, &contents)).await?
    }
}

/// With a checksum: a term that is off by one digit would shut its service out, or let the old group in.
fn encode(all: &BTreeMap<ServiceId, Recovery>) -> Result<Vec<u8>> {
    Ok(serde_json::to_vec(&(all, xxh3_64(&serde_json::to_vec(all)?)))?)
}

fn decode(bytes: &[u8]) -> Result<BTreeMap<ServiceId, Recovery>> {
    let (all, sum): (_, u64) = serde_json::from_slice(bytes)?;
    ensure!(sum == xxh3_64(&serde_json::to_vec(&all)?), "it is damaged");
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_damaged_is_not_taken_for_an_empty_one() {
        let data = tempfile::tempdir().unwrap();
        assert!(Recoveries::load(data.path()).unwrap().all.is_empty());
        let all = BTreeMap::from([(ServiceId(u64::MAX), Recovery::default())]);
        let contents = encode(&all).unwrap();
        let load = |contents: &[u8]| {
            std::fs::write(data.path().join("recoveries.json"), contents).unwrap();
            Recoveries::load(data.path()).map(|it| it.all).ok()
        };
        assert_eq!(load(&contents), Some(all));
        assert_eq!([load(&contents[..20]), load(b"")], [None, None]);
        assert_eq!(load(str::from_utf8(&contents).unwrap().replacen(":0", ":1", 1).as_bytes()), None);
    }
}
