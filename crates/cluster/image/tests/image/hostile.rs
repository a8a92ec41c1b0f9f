//! Damaged and malicious epochs, chunks and files. Each is refused whole, or leaves a usable image.

use image::{Error, Image, blobs_needed, snapshot};
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::model::{Primary, copy};

fn mutate(bytes: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..4) {
        // Most of the bytes are page contents, and the structure is densest at the start.
        let reach = bytes.len().min(*[64, 256, usize::MAX].choose(random).unwrap());
        let at = random.random_range(0..reach);
        match random.random_range(0..6) {
            0 => bytes[at] ^= 1 << random.random_range(0..8),
            1 => bytes[at] = random.random_range(0..9),
            2 => bytes.truncate(at + 1),
            3 => _ = bytes.splice(at..=at, [0xff; 9].into_iter().chain([1])),
            4 => _ = bytes.splice(at..at, bytes[random.random_range(0..=at)..at].to_vec()),
            _ => bytes.insert(at, random.random()),
        }
    }
    bytes
}

/// Mutates, and then mends the checksum, so that the parser behind it is reached.
fn forge(sealed: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut forged = mutate(&sealed[..sealed.len() - 8], random);
    forged.extend(xxh3_64(&forged).to_le_bytes());
    forged
}

#[test]
fn a_bad_epoch_changes_nothing() {
    let mut accepted = 0;
    for seed in crate::seeds(20) {
        let (mut primary, mut backup) = (Primary::new(seed), Image::new().unwrap());
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..30 {
            let (before, restore) = (primary.model.clone(), backup.export(0).collect::<Vec<_>>());
            let (index, epoch) = primary.epoch();
            for _ in 0..40 {
                let damaged = mutate(&epoch, &mut random);
                assert!(damaged == epoch || backup.apply(index, &damaged).is_err());

                let forged = forge(&epoch, &mut random);
                let well_formed = blobs_needed(&forged).is_ok();
                if backup.apply(index, &forged).is_ok() {
                    assert!(well_formed);
                    accepted += 1;
                    restore.iter().for_each(|chunk| _ = backup.import(chunk).unwrap());
                }
                before.assert_matches(&backup);
            }
            backup.apply(index, &epoch).unwrap();
        }
    }
    assert!(accepted > 100, "the forgeries never got past the checksum");
}

#[test]
fn epochs_apply_once_in_order_and_only_to_a_backup() {
    let (mut primary, mut backup) = (Primary::new(0), Image::new().unwrap());
    let [(one, first), (two, second)] = [primary.epoch(), primary.epoch()];
    let out_of_order = |outcome| matches!(outcome, Err(Error::OutOfOrder { .. }));
    assert!(out_of_order(backup.apply(two, &second)) && out_of_order(backup.apply(two, &first)));
    backup.apply(one, &first).unwrap();
    assert!(out_of_order(backup.apply(one, &first)));

    backup.create(state::ObjectId(u64::MAX)).unwrap();
    assert!(matches!(backup.apply(two, &second), Err(Error::Unsettled)));
    backup.roll_back();
    backup.apply(two, &second).unwrap();
}

#[test]
fn an_epoch_names_the_blobs_that_it_adds() {
    let (mut image, blob) = (Image::new().unwrap(), state::ContentHash([9; 32]));
    for (index, added) in [(1, vec![blob]), (2, vec![])] {
        image.need_blob(blob);
        assert_eq!(blobs_needed(&image.cut(index)).unwrap(), added);
    }
}

#[test]
fn a_bad_chunk_or_snapshot_leaves_the_image_as_it_was() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("snapshot");
    for seed in crate::seeds(40) {
        let (mut primary, mut backup) = (Primary::new(seed), Image::new().unwrap());
        let mut random = StdRng::seed_from_u64(seed);
        let advance = |primary: &mut Primary| {
            (0..10).for_each(|_| _ = primary.epoch());
            primary.image.settle(u64::MAX);
        };
        advance(&mut primary);
        let (before, restore) = (primary.model.clone(), primary.image.export(0).collect::<Vec<_>>());
        copy(primary.image.export(0), &mut backup);
        advance(&mut primary);

        let export = || primary.image.export(backup.index());
        let sound: Vec<_> = export().collect();
        snapshot::write(&path, export()).unwrap();
        let file = std::fs::read(&path).unwrap();
        for _ in 0..200 {
            let mut chunks = sound.clone();
            let victim = chunks.choose_mut(&mut random).unwrap();
            *victim = forge(victim, &mut random);
            let mut accepted = chunks.iter().try_for_each(|chunk| backup.import(chunk).map(drop)).is_ok();
            if !accepted {
                std::fs::write(&path, mutate(&file, &mut random)).unwrap();
                accepted = snapshot::load_into(&mut backup, &path).is_ok();
                accepted.then(|| primary.model.assert_matches(&backup));
            }
            if accepted {
                backup.export(0).for_each(drop);
                restore.iter().for_each(|chunk| _ = backup.import(chunk).unwrap());
            }
            before.assert_matches(&backup);
        }
    }
}
