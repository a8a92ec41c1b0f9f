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

use image::{BlobStore, Image, snapshot};
use rand::prelude::*;
use sandbox::{ExitStatus, Sandbox, Setup};
use serde::Serialize;
use serde::de::DeserializeOwned;
use state::{Format, StateVersion};
use wire::ProgramSpec;
use wire::traffic::{Inbound, MTU, Outbound};

const PATIENCE: Duration = Duration::from_secs(60);

fn fixture(name: impl AsRef<Path>) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures").join(name)
}

fn is_rewriting() -> bool {
    std::env::var_os("UNDERSTUDY_REWRITE_FIXTURES").is_some()
}

#[test]
fn a_stored_program_of_each_known_state_version_goes_on() {
    let folder = |version: u32| fixture(format!("state-{version}"));
    let (StateVersion(oldest), StateVersion(newest)) = (Format::oldest().version, Format::newest().version);
    if is_rewriting() {
        store_program(&folder(newest));
    }
    for folder in (oldest..=newest).map(folder) {
        let scratch = tempfile::tempdir().unwrap();
        let image = snapshot::load(&[folder.join("snapshot")]).unwrap();
        let restored =
            Sandbox::restore(setup(&folder, scratch.path()), image).map_err(|failure| failure.error);
        let mut sandbox = restored.expect("saved state has changed: see `make fixtures`");
        sandbox.give_input(b"\n");
        let said = run_until(&mut sandbox, |sandbox, _| sandbox.exit_status().is_some());
        assert_eq!(sandbox.exit_status(), Some(ExitStatus::Exited(0)), "{said}");
    }
}

fn store_program(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    let mut compiler = Command::new("cc");
    compiler
        .args(["-Os", "-s", "-static", "-nostdlib", "-fno-stack-protector", "-o"])
        .arg(folder.join("program"));
    assert!(compiler.arg(fixture("program.c")).status().unwrap().success());
    let scratch = tempfile::tempdir().unwrap();
    let started = Sandbox::start(setup(folder, scratch.path()), Image::new().unwrap());
    let mut sandbox = started.map_err(|failure| failure.error).unwrap();
    sandbox.upgrade_state(Format::newest().version);
    let said = run_until(&mut sandbox, |sandbox, said| sandbox.is_idle() && !said.is_empty());
    assert_eq!(said, "waiting\n");
    snapshot::write(&folder.join("snapshot"), sandbox.image().export(0)).unwrap();
}

fn setup(folder: &Path, scratch: &Path) -> Setup {
    let blobs = BlobStore::open(scratch).unwrap();
    // With no optional features, and none of this machine's files, so that any machine can restore it.
    let (command, cpu_features) = (vec!["/program".into()], Some(Vec::new()));
    let mut program =
        ProgramSpec { command, cpu_features, memory: 1 << 30, whole_base: true, ..ProgramSpec::default() };
    let copy = format!("{}:/program", folder.join("program").display()).parse().unwrap();
    sandbox::base::add_copy(&mut program, &copy, &blobs).unwrap();
    Setup { program, blobs, hostname: "stored".into(), address: [10, 200, 0, 1].into(), mtu: MTU }
}

/// Commits epoch after epoch, and returns what the program said.
fn run_until(sandbox: &mut Sandbox, is_done: impl Fn(&Sandbox, &str) -> bool) -> String {
    let (deadline, mut said) = (Instant::now() + PATIENCE, String::new());
    let (never_ready, _writer) = std::io::pipe().unwrap();
    while !is_done(sandbox, &said) {
        assert!(Instant::now() < deadline, "the program is stuck, having said {said:?}");
        sandbox.run(Some(Instant::now() + Duration::from_millis(10)), never_ready.as_fd()).unwrap();
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        sandbox.released(cut.mark);
        said.extend(cut.console.iter().map(|(_, text)| String::from_utf8_lossy(text)));
    }
    said
}

#[test]
fn stored_messages_of_this_protocol_version_mean_what_they_did() {
    check_messages::<replica::Message>("between-replicas");
    check_messages::<Inbound>("from-gateways");
    check_messages::<Outbound>("to-gateways");
    check_messages::<node::Placement>("placements");
    check_messages::<node::ProgramState>("program-states");
}

/// Each line of a fixture is an encoding in hexadecimal, and what it means.
fn check_messages<T: Serialize + DeserializeOwned + Debug>(name: &str) {
    let file = fixture(format!("protocol-{}/{name}.txt", wire::VERSION));
    if is_rewriting() {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, samples::<T>()).unwrap();
    }
    let stored = fs::read_to_string(&file).unwrap();
    assert!(!stored.is_empty());
    for line in stored.lines() {
        let digits = line.split_once(' ').unwrap().0;
        let byte = |at: usize| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect();
        let read = postcard::from_bytes::<T>(&bytes).ok().map(|message| describe(&message));
        assert_eq!(read.as_deref(), Some(line), "the protocol has changed: see `make fixtures`");
    }
}

fn describe(message: &(impl Serialize + Debug)) -> String {
    let digits = postcard::to_stdvec(message).unwrap().into_iter().map(|byte| format!("{byte:02x}"));
    format!("{} {message:?}", String::from_iter(digits))
}

/// Decodes random bytes, and keeps each message that has a variant or a field that no earlier one had.
/// So a new kind of message is covered without anyone's having to list it.
fn samples<T: Serialize + DeserializeOwned + Debug>() -> String {
    let (mut random, mut words, mut lines) = (StdRng::seed_from_u64(1), BTreeSet::new(), String::new());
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
            lines += &(describe(&message) + "\n");
        }
    }
    lines
}
