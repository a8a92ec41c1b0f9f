//! Images that are built from increments hold what the program sees, byte for byte.

use std::time::Duration;

use abi::GuestAddr;
use image::Image;
use kernel::{Backing, Kernel, Tid};
use libtest_mimic::Trial;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sandbox::{ExitStatus, Stream};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

const ROUNDS: usize = 12;

pub fn all() -> Vec<Trial> {
    let trial = |seed| {
        crate::trial(module_path!(), &format!("match_live_memory::seed_{seed}"), move || compare(seed))
    };
    (1..=6).chain(crate::racing::further_seeds()).map(trial).collect()
}

/// What `shuffle_memory.c` printed.
struct Showing<'a> {
    thread: Tid,
    regions: Vec<(GuestAddr, &'a [u8])>,
}

impl<'a> Showing<'a> {
    /// Gives nothing until it is complete.
    fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        let number = |bytes: &mut &[u8]| Some(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?));
        let thread = Tid(number(&mut bytes)? as i32);
        let mut regions = Vec::new();
        for _ in 0..number(&mut bytes)? {
            let (address, length) = (number(&mut bytes)?, number(&mut bytes)?);
            regions.push((GuestAddr(address), bytes.split_off(..length as usize)?));
        }
        Some(Self { thread, regions })
    }

    fn assert_matches(&self, image: &Image, which: &str) {
        let kernel = Kernel::restore(image).unwrap();
        let mut saved = [0; abi::PAGE_SIZE as usize];
        for (start, bytes) in &self.regions {
            for (index, seen) in bytes.chunks(saved.len()).enumerate() {
                let address = *start + (index * saved.len()) as u64;
                let mapping =
                    kernel.mapping_at(kernel.space_of(self.thread), address).expect("the page is mapped");
                let Backing::Object(object) = mapping.backing else { panic!("a writable page is in a blob") };
                image.read(object, mapping.offset + (address - mapping.range.start), &mut saved).unwrap();
                assert!(seen == saved, "the image built from {which} differs at {address:?}");
            }
        }
    }
}

pub fn compare(seed: u64) {
    let blobs = tempfile::tempdir().unwrap();
    let program = compile(&folder("sandbox/shuffle_memory.c"));
    let command = ["/shuffle", &seed.to_string(), &ROUNDS.to_string()];
    let mut sandbox = embedded::start(embedded::setup(&command, &[(&program, "/shuffle")], blobs.path()));
    let [mut from_epochs, mut from_exports] = [(); 2].map(|()| Image::new().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let (mut printed, mut showings) = (Vec::new(), 0);
    let mut guard = HangGuard::new();
    let exit = loop {
        guard.check().unwrap();
        run_for(&mut sandbox, Duration::from_micros(random.random_range(0..2000))).unwrap();
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        from_epochs.apply(index, &cut.epoch).unwrap();
        for (stream, bytes) in cut.output.console {
            assert_eq!(stream, Stream::Output, "{}", String::from_utf8_lossy(&bytes));
            printed.extend(bytes);
        }
        if let Some(showing) = Showing::parse(&printed) {
            for chunk in sandbox.image().export(from_exports.index()) {
                from_exports.import(&chunk).unwrap();
            }
            showing.assert_matches(&from_epochs, "epochs");
            showing.assert_matches(&from_exports, "exports");
            (printed, showings) = (Vec::new(), showings + 1);
            guard.note_step();
            sandbox.give_input(b".");
        } else if random.random_ratio(1, 50) {
            // Fail over: the backup becomes the primary, and the primary its backup.
            let exchange = |mut demoted: Image| {
                demoted.roll_back();
                Ok(std::mem::replace(&mut from_epochs, demoted))
            };
            sandbox = sandbox.replace_image(exchange).unwrap();
        }
        if let Some(exit) = cut.output.exit {
            break exit;
        }
    };
    assert_eq!(exit, ExitStatus::Exited(0));
    assert!(showings >= ROUNDS);
}
