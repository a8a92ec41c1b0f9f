//! What is salvaged of files that were set aside, if a base file is lost as well.

use hosting::damage::{Salvage, epoch_in};
use image::store::{self, Store};
use image::{BlobStore, Image};

/// How far a log of four epochs is salvaged. The third names a base file that this node lacks.
fn salvaged(committed: u64, peer_has_it: bool) -> Option<u64> {
    let (folder, mut primary) = (tempfile::tempdir().unwrap(), Image::new().unwrap());
    let [blobs, peer] = ["own", "peer"].map(|name| BlobStore::open(&folder.path().join(name)).unwrap());
    let (blob, _) = peer.ingest(&b"libc"[..], None).unwrap();
    let path = folder.path().join("store");
    let (mut store, _) =
        Store::open(&path.with_extension("damaged"), store::Options::default(), epoch_in, || {}).unwrap();
    for index in 1..=4 {
        if index == 3 {
            primary.need_blob(blob);
        }
        // An entry ends with how much was committed, and its kind.
        let bytes = [&primary.cut(index)[..], &committed.min(index - 1).to_le_bytes(), &[0]].concat();
        store.append(store::Entry { index, term: 1, bytes: bytes.into() });
    }
    store.sync();
    drop(store);
    let fetch = |blob| peer_has_it && blobs.ingest(peer.open_blob(blob).unwrap(), Some(blob)).is_ok();
    Salvage::beside(&path, &blobs, fetch).unwrap().best.map(|salvage| salvage.surviving().index)
}

#[test]
fn a_base_file_that_another_node_has_costs_a_salvaged_copy_nothing() {
    assert_eq!([salvaged(2, true), salvaged(3, true)], [Some(4); 2]);
}

#[test]
fn a_base_file_that_no_node_has_costs_only_the_end_of_the_log_unless_that_was_committed() {
    assert_eq!([salvaged(2, false), salvaged(3, false)], [Some(2), None]);
}

#[test]
fn files_that_this_release_cannot_read_are_not_taken_for_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (store, blobs) = (folder.path().join("store"), BlobStore::open(&folder.path().join("own")).unwrap());
    let mut format = [&b"F\xff"[..], &[0; 8]].concat();
    format.extend(xxhash_rust::xxh3::xxh3_64(&format).to_le_bytes());
    std::fs::create_dir(store.with_extension("damaged")).unwrap();
    std::fs::write(store.with_extension("damaged").join("format"), format).unwrap();
    assert!(Salvage::beside(&store, &blobs, |_| false).is_err());
}
