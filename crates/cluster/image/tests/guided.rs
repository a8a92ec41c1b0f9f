//! Epochs and chunks of copies from a coverage-guided fuzzer. They get a good checksum, as a hostile peer's would.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "image/model.rs"]
mod model;

use std::sync::Mutex;
use std::time::Duration;

use fuzzing::fuzz;
use image::{Image, blobs_needed};
use xxhash_rust::xxh3::xxh3_64;

use crate::model::Primary;

/// Longer examples would leave the fuzzer changing the contents of pages.
const LONGEST: usize = 4096;

/// A process has addresses for about a hundred images, and one that is dropped gives them back a moment later.
/// So these tests have a process to themselves, and take turns.
static TURN: Mutex<()> = Mutex::new(());

fn new_image() -> Image {
    let attempt = |_| Image::new().inspect_err(|_| std::thread::sleep(Duration::from_millis(10))).ok();
    (0..6000).find_map(attempt).expect("dropped images give their addresses back")
}

fn seal(input: &[u8]) -> Vec<u8> {
    [input, &xxh3_64(input).to_le_bytes()].concat()
}

fn unseal(sealed: &[u8]) -> Option<Vec<u8>> {
    (sealed.len() <= LONGEST).then(|| sealed[..sealed.len() - 8].to_vec())
}

/// What a primary has after its first epoch.
fn after_an_epoch(seed: u64) -> (Primary, u64, Vec<u8>) {
    drop(new_image());
    let mut primary = Primary::new(seed);
    let (index, epoch) = primary.epoch();
    primary.image.settle(u64::MAX);
    (primary, index, epoch)
}

#[test]
fn fuzz_epochs() {
    let _turn = TURN.lock();
    let (primary, index, first) = after_an_epoch(0);
    let examples = Vec::from_iter((0..60).filter_map(|seed| unseal(&after_an_epoch(seed).0.epoch().1)));
    fuzz("epochs", &examples, |input| {
        let (mut backup, epoch) = (new_image(), seal(input));
        backup.apply(index, &first).unwrap();
        match backup.apply(index + 1, &epoch) {
            Ok(_) => {
                blobs_needed(&epoch).unwrap();
                backup.export(0).for_each(drop);
            }
            Err(_) => primary.model.assert_matches(&backup),
        }
    });
}

#[test]
fn fuzz_copies() {
    let _turn = TURN.lock();
    let chunks_of = |seed| Vec::from_iter(after_an_epoch(seed).0.image.export(0));
    let examples = Vec::from_iter((0..60).flat_map(chunks_of).filter_map(|chunk| unseal(&chunk)));
    let sound = chunks_of(0);
    fuzz("copies", &examples, |input| {
        let forged = seal(input);
        for place in 0..sound.len() {
            let mut image = new_image();
            let mut chunks =
                sound.iter().enumerate().map(|(at, chunk)| if at == place { &forged[..] } else { chunk });
            if chunks.try_for_each(|chunk| image.import(chunk).map(drop)).is_ok() && !image.is_torn() {
                image.export(0).for_each(drop);
            }
        }
    });
}
