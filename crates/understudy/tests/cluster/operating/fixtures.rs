//! Stored state and messages, which this build must understand as the build that wrote them did.
//!
//! If one of these fails, a format has changed. Give it a new version, as `CONTRIBUTING.md` describes, or
//! if its version was never released, just run `make fixtures`.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use image::store::{self, Store};
use image::{BlobStore, Image, snapshot};
use node::Heartbeat;
use rand::prelude::*;
use replica_process::{Header, Offer};
use sandbox::{ExitStatus, Sandbox, Setup};
use serde::Serialize;
use serde::de::DeserializeOwned;
use state::{Format, StateVersion};
use wire::tls::Route;
use wire::traffic::{Inbound, MTU, Outbound};
use wire::{ProgramSpec, Protocol, Role, ServiceId, Topic};

use crate::harness::await_value;

const PATIENCE: Duration = Duration::from_secs(60);
const CHANGED: &str = "a format has changed: see `make fixtures`";
/// A later version may still change. Raise this when one is released, and run `make fixtures`.
const NEWEST_RELEASED: StateVersion = StateVersion(4);
const META: &[u8] = b"a ballot";

fn fixture(name: impl AsRef<Path>) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures").join(name)
}

// Records the newest formats anew; there is nothing to measure. Off because the tests would then pass any
// change. `make fixtures` turns it on, for a version that was never released. See journal/decisions/upgrades.md.
fn is_rewriting() -> bool {
    std::env::var_os("UNDERSTUDY_REWRITE_FIXTURES").is_some()
}

#[test]
fn a_stored_program_of_each_released_state_version_goes_on() {
    let folder = |version: u32| fixture(format!("state-{version}"));
    let (StateVersion(oldest), StateVersion(newest)) = (Format::oldest().version, NEWEST_RELEASED);
    // What an earlier build has stored must go on, so it is never recorded again.
    if is_rewriting() && !folder(newest).exists() {
        store_program(&folder(newest));
    }
    for folder in (oldest..=newest).map(folder) {
        assert_goes_on(&folder, snapshot::load(&[folder.join("snapshot")]).expect(CHANGED));
        assert_goes_on(&folder, replay(&folder.join("store")));
    }
}

fn assert_goes_on(folder: &Path, image: Image) {
    let scratch = tempfile::tempdir().unwrap();
    let restored = Sandbox::restore(setup(folder, scratch.path()), image);
    let mut sandbox = restored.map_err(|failure| failure.error).expect(CHANGED);
    sandbox.give_input(b"\n");
    let said = run_until(&mut sandbox, None, |sandbox, _| sandbox.exit_status().is_some());
    assert_eq!(sandbox.exit_status(), Some(ExitStatus::Exited(0)), "{said}");
}

/// The image that a replica's checkpoint and log add up to.
fn replay(stored: &Path) -> Image {
    // Opening a store writes to it.
    let copy = tempfile::tempdir().unwrap();
    for file in fs::read_dir(stored).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    let (_, mut found) =
        Store::open(copy.path(), store::Options::default(), |entry| Some(entry.bytes), || {}).expect(CHANGED);
    assert_eq!((found.meta.as_deref(), found.mark.index), (Some(META), 1), "{CHANGED}");
    assert!(!found.entries.is_empty(), "{CHANGED}");
    for entry in found.entries {
        found.image.apply(entry.index, &entry.bytes).expect(CHANGED);
    }
    found.image
}

fn store_program(folder: &Path) {
    let _ = fs::remove_dir_all(folder);
    fs::create_dir_all(folder).unwrap();
    let mut compiler = Command::new("cc");
    compiler
        .args(["-Os", "-s", "-static", "-nostdlib", "-fno-stack-protector", "-o"])
        .arg(folder.join("program"));
    assert!(compiler.arg(fixture("program.c")).status().unwrap().success());
    let scratch = tempfile::tempdir().unwrap();
    let started = Sandbox::start(setup(folder, scratch.path()), Image::new().unwrap());
    let mut sandbox = started.map_err(|failure| failure.error).unwrap();
    // The checkpoint is of the program before it has run, so all that it does is in the log.
    let (mut store, _) =
        Store::open(&folder.join("store"), store::Options::default(), |entry| Some(entry.bytes), || {})
            .unwrap();
    sandbox.cut(1).unwrap();
    sandbox.image_mut().settle(1);
    store.install(store::Mark { index: 1, term: 1, note: Vec::new() }, 0, sandbox.image());
    store.set_meta(META);
    let said =
        run_until(&mut sandbox, Some(&mut store), |sandbox, said| sandbox.is_idle() && !said.is_empty());
    let ticket = store.sync();
    await_value(|| store.durable().unwrap(), |durable| *durable == ticket);
    assert_eq!(said, "waiting\n");
    snapshot::write(&folder.join("snapshot"), sandbox.image().export(0)).unwrap();
}

fn setup(folder: &Path, scratch: &Path) -> Setup {
    let blobs = BlobStore::open(scratch).unwrap();
    // With no optional features, and none of this machine's files, so that any machine can restore it.
    let (command, cpu_features) = (vec!["/program".into()], Some(Vec::new()));
    let mut program = ProgramSpec {
        command,
        cpu_features,
        memory: 1 << 30,
        whole_base: true,
        stdin: Some(model::Stdin::Open),
        ..ProgramSpec::default()
    };
    let copy = format!("{}:/program", folder.join("program").display()).parse().unwrap();
    sandbox::base::add_copy(&mut program, &copy, &blobs).unwrap();
    Setup {
        program,
        blobs,
        hostname: "stored".into(),
        address: [10, 200, 0, 1].into(),
        mtu: MTU,
        known_time: None,
    }
}

/// Commits epoch after epoch, and returns what the program said.
fn run_until(
    sandbox: &mut Sandbox,
    mut log: Option<&mut Store>,
    is_done: impl Fn(&Sandbox, &str) -> bool,
) -> String {
    let (deadline, mut said) = (Instant::now() + PATIENCE, String::new());
    let (never_ready, _writer) = std::io::pipe().unwrap();
    while !is_done(sandbox, &said) {
        assert!(Instant::now() < deadline, "the program is stuck, having said {said:?}");
        sandbox.run(Some(Instant::now() + Duration::from_millis(10)), never_ready.as_fd()).unwrap();
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        sandbox.released(cut.output.mark);
        if let Some(log) = &mut log {
            log.append(store::Entry { index, term: 1, bytes: cut.epoch.into() });
        }
        said.extend(cut.output.console.iter().map(|(_, text)| String::from_utf8_lossy(text)));
    }
    said
}

#[test]
fn stored_messages_of_each_known_protocol_version_mean_what_they_did() {
    let (route, tunnel) = (Route::Replica(ServiceId(1)), |from, to| Some(Topic::Tunnelled { from, to }));
    let (link, between_nodes) = (Some(Topic::Link(route)), tunnel(Role::Node, Role::Node));
    check_messages::<Header>("headings", link, &[]);
    check_messages::<replica::Message>("between-replicas", link, &Header::Message.encode());
    check_messages::<Offer>("offers-of-copies", Some(Topic::Frame(route)), &[]);
    check_messages::<Heartbeat>("heartbeats", between_nodes, &[]);
    check_messages::<Inbound>("from-gateways", tunnel(Role::Gateway, Role::Node), &[]);
    check_messages::<Outbound>("to-gateways", tunnel(Role::Node, Role::Gateway), &[]);
    // These travel inside epochs, where nothing translates them.
    check_messages::<node::ProgramState>("program-states", None, &[]);
}

/// Each line of a fixture is an encoding in hexadecimal, which starts with `opening`, and what it means.
fn check_messages<T: Serialize + DeserializeOwned + Debug>(name: &str, topic: Option<Topic>, opening: &[u8]) {
    let file = |protocol: &Protocol| fixture(format!("protocol-{}/{name}.txt", protocol.version));
    let encode = |message: &T| [opening, &postcard::to_stdvec(message).unwrap()].concat();
    let describe = |message: &T| {
        let digits = encode(message).into_iter().map(|byte| format!("{byte:02x}"));
        format!("{} {message:?}", String::from_iter(digits))
    };
    let newest = Protocol::newest();
    if is_rewriting() {
        fs::create_dir_all(file(&newest).parent().unwrap()).unwrap();
        fs::write(file(&newest), String::from_iter(samples().iter().map(|it| describe(it) + "\n"))).unwrap();
    }
    for protocol in Protocol::known() {
        let mut stored = fs::read_to_string(file(protocol)).unwrap();
        assert!(!stored.is_empty());
        // What a release could send, and its own fixture lacked.
        stored.extend(fs::read_to_string(file(protocol).with_extension("more")).ok());
        for line in stored.lines() {
            let digits = line.split_once(' ').unwrap().0;
            let byte = |at: usize| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
            let sent: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect();
            let read = topic.map_or(Some(sent.clone()), |topic| protocol.read(topic, &sent)).expect(line);
            let message = postcard::from_bytes(read.strip_prefix(opening).expect(CHANGED)).expect(CHANGED);
            let sent_back =
                topic.map_or(Some(encode(&message)), |topic| protocol.write(topic, &encode(&message)));
            assert_eq!(sent_back, Some(sent), "{CHANGED}");
            // Fields may have been added or renamed since an older version.
            assert!(protocol.version < newest.version || describe(&message) == line, "{CHANGED}: {line}");
        }
    }
}

/// Decodes random bytes, and keeps each message that has a variant or a field that no earlier one had.
/// So a new kind of message is covered without anyone's having to list it.
fn samples<T: DeserializeOwned + Debug>() -> Vec<T> {
    let (mut random, mut words, mut kept) = (StdRng::seed_from_u64(1), BTreeSet::new(), Vec::new());
    for _ in 0..1_000_000 {
        let bytes: [u8; 64] = std::array::from_fn(|_| match random.random_range(0..10) {
            0..2 => 0,
            2..6 => 1,
            6..8 => b'n',
            _ => random.random_range(2..20),
        });
        let Ok(message) = postcard::from_bytes::<T>(&bytes) else { continue };
        let (meaning, known) = (format!("{message:?}"), words.len());
        let names =
            meaning.split_inclusive([' ', '(', '{', '[']).map(|it| it.trim_end_matches([' ', '(', '}', ',']));
        let is_name =
            |it: &&str| it.trim_end_matches(':').chars().all(|it| it.is_ascii_alphabetic() || it == '_');
        words.extend(names.filter(is_name).map(str::to_owned));
        if words.len() > known {
            kept.push(message);
        }
    }
    kept
}
