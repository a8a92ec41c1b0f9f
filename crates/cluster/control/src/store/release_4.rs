//! What release 0.4 left in the etcd of two sites, after one had taken over the other's service `taken`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;
use wire::ServiceName;

use super::{decode, keys, open_spec};
use crate::api::LastBackup;
use crate::fleet::archives::Archive;
use crate::fleet::sites::Site;
use crate::fleet::{Node, Service};
use crate::keyring::Keyring;
use crate::secret::Secret;
use crate::sites::Ledger;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/fixtures/release-4");

/// Each line has a value in hexadecimal, and its key.
fn etcd_of(site: &str) -> BTreeMap<String, Vec<u8>> {
    let entry = |line: &str| {
        let (digits, key) = line.split_once(' ').unwrap();
        let byte = |at: usize| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        (key.to_owned(), (0..digits.len()).step_by(2).map(byte).collect())
    };
    fs::read_to_string(format!("{FOLDER}/etcd-of-{site}.txt")).unwrap().lines().map(entry).collect()
}

fn all_in<T: DeserializeOwned>(site: &str, folder: keys::Folder) -> Vec<T> {
    let entries = etcd_of(site).into_iter().filter(|(key, _)| key.starts_with(folder.0));
    entries.map(|(key, value)| decode(&key, &value).unwrap()).collect()
}

#[test]
fn its_sealed_specs_and_secrets_open() {
    let (etcd, ring) = (etcd_of("origin"), Keyring::load(&Path::new(FOLDER).join("spec-keys")).unwrap());
    let key = keys::SECRETS.key("door");
    let secret = Secret::decode(&ring.open(&key, &etcd[&key]).unwrap()).unwrap();
    assert_eq!(secret.contents, b"sesame");
    let services = all_in::<Service>("origin", keys::SERVICES);
    assert_eq!(services.len(), 2);
    for service in services {
        let key = keys::spec(&service.spec);
        let spec = open_spec(&key, &etcd[&key], &ring).unwrap();
        assert!(spec.program.env.contains(&"COLOUR=teal".to_owned()));
        assert_eq!(
            (&*spec.program.secrets[0].path, spec.program.secrets[0].version),
            ("/key", secret.version)
        );
        assert_eq!(spec.standby, Some("west".parse().unwrap()));
        // Or the service's nodes would take it for another spec.
        assert_eq!(crate::fleet::SpecDigest::of(&spec), service.spec);
    }
}

#[test]
fn its_records_of_a_takeover_open() {
    let taken = all_in::<BTreeSet<ServiceName>>("origin", keys::TAKEN);
    assert_eq!(taken, [BTreeSet::from(["taken".parse().unwrap()])]);
    assert_eq!(all_in::<Site>("origin", keys::SITES).len(), 1);
    assert_eq!(all_in::<LastBackup>("origin", keys::BACKUPS).len(), 1);
    assert!(all_in::<Ledger>("standby", keys::TAKEOVERS).iter().map(|it| it.used.is_some()).eq([true]));
    for site in ["origin", "standby"] {
        assert_eq!(all_in::<Archive>(site, keys::ARCHIVES).len(), 1);
        assert_eq!(all_in::<Node>(site, keys::NODES).len(), 3);
    }
}
