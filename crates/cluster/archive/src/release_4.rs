//! What release 0.4 left in an archive, a standby and a folder of backups, of the services `kept` and `taken`.

use std::io::{Read, Seek};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use image::{BlobStore, bundle, snapshot};
use tempfile::TempDir;
use vault::{SealedFiles, Vault};

use crate::history::History;
use crate::titles::Titles;

/// Opening one writes to it.
fn copy_of(folder: &str) -> TempDir {
    let (copy, top) = (files::temporary_folder().unwrap(), env!("CARGO_MANIFEST_DIR"));
    let stored = Path::new(top).join("../../../tests/fixtures/release-4").join(folder);
    assert!(Command::new("cp").arg("-rT").arg(stored).arg(copy.path()).status().unwrap().success());
    copy
}

fn assert_is_whole(export: std::fs::File) {
    let scratch = files::temporary_folder().unwrap();
    let (blobs, state) =
        (BlobStore::open(&scratch.path().join("blobs")).unwrap(), scratch.path().join("state"));
    let (header, mut rest) = bundle::open(export, &blobs).unwrap();
    std::io::copy(&mut rest, &mut std::fs::File::create(&state).unwrap()).unwrap();
    snapshot::load(&[state]).unwrap();
    assert!(header.spec.program.env.contains(&"COLOUR=teal".to_owned()));
    let mut secret = String::new();
    let blob = blobs.open_blob(state::ContentHash(blake3::hash(b"sesame").into()));
    blob.unwrap().read_to_string(&mut secret).unwrap();
    assert_eq!(secret, "sesame");
}

#[test]
fn each_of_its_points_opens_whole() {
    for (folder, name, points) in [("archive", "kept", 6), ("standby", "kept", 6), ("standby", "taken", 4)] {
        let copy = copy_of(folder);
        let files = SealedFiles::open_or_create(copy.path(), None).unwrap();
        let history = History::new(Arc::new(files), name.parse().unwrap());
        history.scan().unwrap();
        let all = Vec::from_iter(history.timeline().points());
        assert_eq!(all.len(), points, "{folder}/{name}");
        for point in all {
            let mut export = tempfile::tempfile().unwrap();
            history.export(history.load_to_export(point).unwrap(), &mut export).unwrap();
            export.rewind().unwrap();
            assert_is_whole(export);
        }
    }
}

#[test]
fn its_standbys_marks_open() {
    let copy = copy_of("standby");
    let titles = Titles::open(copy.path()).unwrap();
    assert_eq!(["kept", "taken"].map(|name| titles.is_taken(name.parse().unwrap())), [false, true]);
}

#[test]
fn its_backup_opens_whole() {
    let (copy, scratch) = (copy_of("backups"), files::temporary_folder().unwrap());
    let (vault, blobs) = (Vault::open(copy.path(), None).unwrap(), BlobStore::open(scratch.path()).unwrap());
    let time = humantime::parse_rfc3339("2027-01-10T20:48:51.931Z").unwrap();
    let (_, header, checked) =
        vault.check::<serde_json::Value>("kept".parse().unwrap(), time, &blobs).unwrap();
    assert!(header.spec.program.env.contains(&"COLOUR=teal".to_owned()));
    let state = scratch.path().join("state");
    std::io::copy(&mut checked.read(), &mut std::fs::File::create(&state).unwrap()).unwrap();
    snapshot::load(&[state]).unwrap();
}
