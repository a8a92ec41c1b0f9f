//! The recoveries that a gateway of release 0.1 has left on its disk. Those went on under the old service's id, so
//! no record keeps out the copies that they left behind. Nothing is added any more.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use gateway::Recovery;
use wire::ServiceId;
use xxhash_rust::xxh3::xxh3_64;

pub fn load(data: &Path) -> Result<BTreeMap<ServiceId, Recovery>> {
    let path = data.join("recoveries.json");
    let all = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        read => read.map_err(anyhow::Error::from).and_then(|bytes| decode(&bytes)),
    };
    all.with_context(|| {
        format!(
            "can't read {}, which keeps out the copies that `recover` has left behind. Put another gateway's in \
             its place, or delete it once no service has a node that is away",
            path.display()
        )
    })
}

/// It has a checksum: a term that is off by one digit would shut its service out, or let the old group in.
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
        assert!(load(data.path()).unwrap().is_empty());
        let all = BTreeMap::from([(ServiceId(u64::MAX), Recovery::default())]);
        let contents = serde_json::to_vec(&(&all, xxh3_64(&serde_json::to_vec(&all).unwrap()))).unwrap();
        let load = |contents: &[u8]| {
            std::fs::write(data.path().join("recoveries.json"), contents).unwrap();
            load(data.path()).ok()
        };
        assert_eq!(load(&contents), Some(all));
        assert_eq!([load(&contents[..20]), load(b"")], [None, None]);
        assert_eq!(load(str::from_utf8(&contents).unwrap().replacen(":0", ":1", 1).as_bytes()), None);
    }
}
