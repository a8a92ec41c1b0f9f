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
    Salvage::beside(&path, &blobs, fetch).map(|salvage| salvage.surviving().index)
}

#[test]
fn a_base_file_that_another_node_has_costs_a_salvaged_copy_nothing() {
    assert_eq!([salvaged(2, true), salvaged(3, true)], [Some(4); 2]);
}

#[test]
fn a_base_file_that_no_node_has_costs_only_the_end_of_the_log_unless_that_was_committed() {
    assert_eq!([salvaged(2, false), salvaged(3, false)], [Some(2), None]);
}
