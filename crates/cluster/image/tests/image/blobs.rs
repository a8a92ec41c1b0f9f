//! The store of base files.

use std::collections::HashSet;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use image::{BlobStore, Pool};
use rustix::fs::OFlags;
use state::ContentHash;

fn hash(bytes: &[u8]) -> ContentHash {
    ContentHash(blake3::hash(bytes).into())
}

#[test]
fn a_host_file_is_kept_as_it_was_when_ingested() {
    let folder = tempfile::tempdir().unwrap();
    let (store, path) = (BlobStore::open(folder.path()).unwrap(), folder.path().join("library"));
    for version in ["one", "two"] {
        fs::write(&path, version).unwrap();
        assert_eq!(store.ingest_file(&File::open(&path).unwrap()).unwrap(), (hash(version.as_bytes()), 3));
    }
    assert_eq!(io::read_to_string(store.open_blob(hash(b"one")).unwrap()).unwrap(), "one");
}

#[test]
fn a_known_host_file_is_not_copied_again() {
    let folder = tempfile::tempdir().unwrap();
    let (store, shell) = (BlobStore::open(folder.path()).unwrap(), File::open("/bin/sh").unwrap());
    let first = store.ingest_file(&shell).unwrap();
    fs::remove_dir(folder.path().join("incoming")).unwrap();
    assert_eq!(store.ingest_file(&shell).unwrap(), first);
}

#[test]
fn a_stream_with_another_hash_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let store = BlobStore::open(folder.path()).unwrap();
    let refused = store.ingest(&b"forged"[..], Some(hash(b"real"))).unwrap_err();
    assert_eq!(refused.kind(), ErrorKind::InvalidData);
    assert!(!store.contains(hash(b"real")) && !store.contains(hash(b"forged")));
}

#[test]
fn many_may_ingest_the_same_blob_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let bytes = vec![5; 1 << 20];
    std::thread::scope(|threads| {
        for _ in 0..8 {
            threads.spawn(|| {
                let store = BlobStore::open(folder.path()).unwrap();
                let (blob, _) = store.ingest(&bytes[..], Some(hash(&bytes))).unwrap();
                assert!(store.verify(blob).unwrap());
            });
        }
    });
}

#[test]
fn a_blob_cut_short_counts_as_missing_and_can_be_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let store = BlobStore::open(folder.path()).unwrap();
    let (blob, _) = store.ingest(&b"whole"[..], None).unwrap();
    let path = folder.path().join("blobs").join(blob.to_string());
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    fs::write(&path, "who").unwrap();
    assert!(store.open_blob(blob).is_err() && store.make_durable(&[blob]).is_err());
    store.ingest(&b"whole"[..], Some(blob)).unwrap();
    store.make_durable(&[blob]).unwrap();
}

#[test]
fn a_user_has_only_what_it_brought_or_was_granted() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let [owner, other] = ["owner", "other"].map(|name| pool.portion(name).unwrap());
    let (secret, _) = owner.store().ingest(&b"secret"[..], None).unwrap();
    assert!(
        !other.store().contains(secret) && !other.store().verify(secret).unwrap() && !pool.is_public(secret)
    );
    assert!(other.grant(secret) && other.store().contains(secret));

    let (shell, _) = owner.store().ingest_file(&File::open("/bin/sh").unwrap()).unwrap();
    let only_named =
        File::options().read(true).custom_flags(OFlags::PATH.bits() as i32).open("/bin/sh").unwrap();
    assert!(other.store().ingest_file(&only_named).is_err() && !other.store().contains(shell));
    assert!(pool.is_public(shell));
}

#[test]
fn damage_that_one_user_finds_is_found_by_all_and_mended_by_any() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let [one, other] = ["one", "other"].map(|name| pool.portion(name).unwrap());
    let (blob, _) = one.store().ingest(&b"whole"[..], None).unwrap();
    assert!(other.grant(blob));
    // As a disk would do it, without a change of times.
    let path = one.folder().join(blob.to_string());
    let modified = fs::metadata(&path).unwrap().modified().unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    fs::write(&path, "whale").and_then(|()| File::open(&path)?.set_modified(modified)).unwrap();

    assert!(!one.store().verify(blob).unwrap() && !other.store().contains(blob) && !other.grant(blob));
    one.store().ingest(&b"whole"[..], None).unwrap();
    assert!(other.grant(blob) && other.store().verify(blob).unwrap());
}

#[test]
fn garbage_is_what_no_user_has_and_nobody_has_lately_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let [user, removed] = ["user", "removed"].map(|name| pool.portion(name).unwrap());
    let [shared, garbage] =
        ["shared", "garbage"].map(|text| removed.store().ingest(text.as_bytes(), None).unwrap().0);
    assert!(user.grant(shared));
    pool.keep_only(&HashSet::from(["user".to_owned()])).unwrap();
    assert_eq!(pool.collect_garbage(Duration::from_secs(3600)).unwrap(), 0);
    assert_eq!(pool.collect_garbage(Duration::ZERO).unwrap(), 7);
    assert!(pool.hold(shared) && !pool.hold(garbage));
}

#[test]
fn a_portion_that_is_taken_away_frees_at_once_what_nobody_else_has_or_is_about_to_use() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let [user, leaver] = ["user", "leaver"].map(|name| pool.portion(name).unwrap());
    let [own, shared, offered] =
        ["own", "shared", "offered"].map(|text| leaver.store().ingest(text.as_bytes(), None).unwrap().0);
    let uploaded = pool.whole().store().ingest(&b"uploaded"[..], None).unwrap().0;
    assert!(user.grant(shared) && pool.hold(offered));
    let names = pool.take_away("leaver").unwrap();
    assert_eq!(pool.collect_now(&names, Duration::from_secs(3600)).unwrap(), 3);
    assert_eq!([own, shared, offered, uploaded].map(|blob| pool.hold(blob)), [false, true, true, true]);
    assert!(pool.take_away("leaver").unwrap().is_empty());
}

#[test]
fn a_blob_that_a_user_has_found_is_never_collected_from_under_it() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let (store, user) = (pool.whole().store(), pool.portion("user").unwrap());
    let ingest = |number: u32| store.ingest(&number.to_le_bytes()[..], None).unwrap().0;
    let blobs: Vec<_> = (0..500).map(ingest).collect();
    let found: Vec<_> = std::thread::scope(|threads| {
        threads.spawn(|| pool.collect_garbage(Duration::ZERO).unwrap());
        blobs.into_iter().filter(|blob| user.grant(*blob)).collect()
    });
    assert!(found.into_iter().all(|blob| user.store().contains(blob)));
}

#[test]
fn the_faulty_disk_loses_the_blobs_that_were_not_made_durable() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let store = pool.portion("user").unwrap().store();
    let [durable, loose] = ["durable", "loose"].map(|text| store.ingest(text.as_bytes(), None).unwrap().0);
    store.make_durable(&[durable]).unwrap();
    faulty_disk::lose_unsynced_blobs(folder.path()).unwrap();
    assert!(store.contains(durable) && !store.contains(loose));
}

#[test]
fn a_blob_that_cannot_be_read_counts_as_missing_and_can_be_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let store = BlobStore::open(folder.path()).unwrap();
    let (blob, _) = store.ingest(&b"whole"[..], None).unwrap();
    // Nothing is mapped at address 0, so reading there gives `EIO`.
    let path = folder.path().join("blobs").join(blob.to_string());
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", &path)).unwrap();
    assert!(!store.contains(blob));
    store.ingest(&b"whole"[..], Some(blob)).unwrap();
    assert_eq!(fs::read(path).unwrap(), b"whole");
}

/// As a disk would do it, without a change of times.
fn flip(path: &Path, at: u64) {
    fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    let modified = file.metadata().unwrap().modified().unwrap();
    file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[!byte[0]], at)).unwrap();
    file.set_modified(modified).unwrap();
}

fn pattern(len: u32) -> Vec<u8> {
    (0..len).map(|at| (at % 251) as u8).collect()
}

#[test]
fn a_read_gives_the_right_bytes_or_an_error_whatever_has_become_of_the_checksums() {
    let spoilers: [fn(&Path); 3] =
        [|_| {}, |sums| drop(fs::remove_file(sums)), |sums| drop(fs::write(sums, "rot"))];
    for (len, spoil) in [100_000, 1_000_001].into_iter().flat_map(|len| spoilers.map(|spoil| (len, spoil))) {
        let (folder, bytes) = (tempfile::tempdir().unwrap(), pattern(len));
        let portion = Pool::open(folder.path()).unwrap().portion("user").unwrap();
        let (blob, _) = portion.store().ingest(&bytes[..], None).unwrap();
        let path = portion.folder().join(blob.to_string());
        spoil(&path.with_extension("sums"));

        let (open, mut read) = (portion.store().open_blob(blob).unwrap(), vec![0; 40_000]);
        for offset in [0, 16_384, 55_555, bytes.len() - 7, bytes.len()] {
            let count = open.read_at(&mut read, offset as u64).unwrap();
            assert!(read[..count] == bytes[offset..bytes.len().min(offset + read.len())]);
        }
        flip(&path, 90_000);
        assert!(open.read_at(&mut read, 0).is_ok() && open.read_at(&mut read, 60_000).is_err());
    }
}

#[test]
fn a_damaged_copy_gives_way_to_the_file_that_it_was_made_from() {
    let folder = tempfile::tempdir().unwrap();
    let (store, shell) = (BlobStore::open(folder.path()).unwrap(), fs::read("/bin/sh").unwrap());
    let from_file = || store.ingest_file(&File::open("/bin/sh").unwrap());
    let from_stream = || store.ingest(&shell[..], None);
    let path = folder.path().join("blobs").join(from_file().unwrap().0.to_string());
    for ingest in [&from_file as &dyn Fn() -> _, &from_stream] {
        flip(&path, 100);
        ingest().unwrap();
        assert!(fs::read(&path).unwrap() == shell);
    }
}

#[test]
fn the_scrub_removes_a_damaged_blob_that_nobody_reads() {
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::open(folder.path()).unwrap();
    let portion = pool.portion("user").unwrap();
    let [sound, damaged] =
        [1_000_001, 5000].map(|len| portion.store().ingest(&pattern(len)[..], None).unwrap().0);
    flip(&portion.folder().join(damaged.to_string()), 4999);
    assert_eq!(pool.scrub(|_| {}).unwrap(), [damaged]);
    assert!(portion.store().contains(sound) && !portion.store().contains(damaged) && !pool.hold(damaged));
}

#[test]
fn a_blob_whose_sync_has_failed_is_durable_only_if_the_disk_gives_it_back() {
    static FLUSHES: AtomicUsize = AtomicUsize::new(0);
    let fail_once = |file: &File| match FLUSHES.fetch_add(1, Ordering::Relaxed) {
        0 => Err(rustix::io::Errno::IO.into()),
        _ => file.sync_all(),
    };
    let folder = tempfile::tempdir().unwrap();
    let portion = Pool::flushed_by(folder.path(), fail_once).unwrap().portion("user").unwrap();
    let (store, bytes) = (portion.store(), pattern(5000));
    let (blob, _) = store.ingest(&bytes[..], None).unwrap();
    assert!(store.make_durable(&[blob]).is_err());
    // The page that was never written has left the cache.
    flip(&portion.folder().join(blob.to_string()), 100);
    assert_eq!(store.make_durable(&[blob]).unwrap_err().kind(), ErrorKind::NotFound);
    store.ingest(&bytes[..], None).and_then(|_| store.make_durable(&[blob])).unwrap();
}

#[test]
fn a_blob_is_synced_once_however_many_ask_for_it() {
    static FLUSHES: AtomicUsize = AtomicUsize::new(0);
    let count = |_: &File| {
        FLUSHES.fetch_add(1, Ordering::Relaxed);
        Ok(())
    };
    let folder = tempfile::tempdir().unwrap();
    let pool = Pool::flushed_by(folder.path(), count).unwrap();
    for user in ["one", "one", "other"] {
        let store = pool.portion(user).unwrap().store();
        let blobs = Vec::from_iter((0..300).map(|len| store.ingest(&pattern(len)[..], None).unwrap().0));
        store.make_durable(&blobs).unwrap();
    }
    assert_eq!(FLUSHES.load(Ordering::Relaxed), 300);
}

/// A pipe stands for a file that the disk is slow over: opening it waits for its other end.
#[test]
fn after_a_reboot_one_slow_blob_does_not_keep_the_others_from_being_checked() {
    let folder = tempfile::tempdir().unwrap();
    let portion = Pool::open(folder.path()).unwrap().portion("user").unwrap();
    let blobs =
        Vec::from_iter((0..100).map(|len| portion.store().ingest(&pattern(len)[..], None).unwrap().0));
    faulty_disk::forget_boot(folder.path()).unwrap();
    let [slow, last] = [blobs[0], blobs[99]].map(|blob| portion.folder().join(blob.to_string()));
    fs::remove_file(&slow).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &slow, rustix::fs::Mode::RWXU).unwrap();

    let granting = std::thread::spawn(move || portion.grant_all(&blobs));
    let began = Instant::now();
    while fs::metadata(&last).unwrap().modified().unwrap() == SystemTime::UNIX_EPOCH {
        assert!(began.elapsed() < Duration::from_secs(30), "the last blob waits for the first");
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(File::options().write(true).open(slow).unwrap());
    granting.join().unwrap();
}

/// Even a change of mode fails on a file system that has turned read-only, and waits on one that hangs.
#[test]
fn a_portion_that_exists_is_opened_with_no_write() {
    let scratch = tempfile::tempdir().unwrap();
    let pool = Pool::open(scratch.path()).unwrap();
    let changed = || {
        let found = fs::metadata(pool.portion("kv").unwrap().folder()).unwrap();
        (found.ctime(), found.ctime_nsec())
    };
    let before = changed();
    std::thread::sleep(Duration::from_millis(20));
    assert_eq!(changed(), before);
}

#[test]
fn an_unused_blob_stays_if_it_was_asked_for_during_the_search_or_shows_through_a_file() {
    let all @ [unused, asked, shown, hidden] = [1, 2, 3, 4].map(|byte| state::ContentHash([byte; 32]));
    let (mut image, files) = (image::Image::new().unwrap(), [1, 2].map(state::ObjectId));
    all.into_iter().for_each(|blob| image.need_blob(blob));
    for (file, blob) in files.into_iter().zip([shown, hidden]) {
        image.create_file(file, Some((blob, 4096))).unwrap();
    }
    image.zero(files[1], 0..4096).unwrap();
    image.cut(1);
    image.settle(1);
    assert!(image.drop_blobs(all.into()).is_empty(), "nothing was watched");

    image.watch_needs();
    image.need_blob(asked);
    assert_eq!(image.drop_blobs(all.into()), [unused, hidden].into());
    assert_eq!(Vec::from_iter(image.blobs()), [asked, shown]);
    image.roll_back();
    assert_eq!(Vec::from_iter(image.blobs()), all);
}
