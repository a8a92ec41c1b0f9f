//! Coverage-guided fuzzing, from inside ordinary tests.
//!
//! A test calls [`fuzz`] with a name and a target. Ordinarily that replays `tests/corpus/NAME.tar.gz`. When
//! `scripts/fuzz` has built the test, libFuzzer drives the target instead, and the script stores the corpus.

mod dice;
#[cfg(feature = "guided")]
mod guided;

use std::fs::File;
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use dice::Dice;

/// `target` must not panic or hang, whatever the bytes. `examples` are good inputs, for a fuzzer to start from.
pub fn fuzz(name: &str, examples: &[Vec<u8>], mut target: impl FnMut(&[u8])) {
    #[cfg(feature = "guided")]
    guided::run_if_asked(examples, &mut target);
    examples.iter().for_each(|example| target(example));

    let path = format!("{}/../../../tests/corpus/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut corpus = tar::Archive::new(flate2::read::GzDecoder::new(File::open(&path).expect(&path)));
    let (mut replayed, mut failed) = (0, Vec::new());
    for member in corpus.entries().expect(&path) {
        let (mut member, mut input) = (member.expect(&path), Vec::new());
        replayed += member.read_to_end(&mut input).expect(&path);
        if catch_unwind(AssertUnwindSafe(|| target(&input))).is_err() {
            failed.push(member.path_bytes().escape_ascii().to_string());
        }
    }
    assert!(replayed > 0, "{path} is empty");
    assert!(failed.is_empty(), "these inputs in {path} fail: {failed:?}");
}
