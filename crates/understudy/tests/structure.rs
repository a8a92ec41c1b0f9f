//! What may link what, and how the packaged units are confined.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Crates, and what none of them may link, directly or not. A name that ends in `/` is a folder of crates.
const RULES: &[(&str, &str)] = &[
    // Plain types, and the jail, stand alone.
    ("model jail", "wire image hosting kernel platform tokio rustls"),
    // What runs a program knows nothing of the cluster but its image and the plain types.
    ("program/", "wire rustls tokio replica hosting jail gateway control node replica-process"),
    // These do no I/O.
    ("abi state tcp kernel", "platform sandbox image mio"),
    ("replica delivery", "image hosting jail tokio"),
    ("records", "wire image hosting tokio mio"),
    // No daemon holds code that reads a program's calls or a client's segments.
    ("control gateway wire image replica hosting", "kernel tcp sandbox platform node replica-process"),
    ("node", "kernel tcp sandbox replica-process"),
    ("replica-process", "node control gateway etcd-client tokio"),
];

fn output_of(command: &mut Command) -> String {
    let output = command.current_dir(TOP).output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn crates(names: &str) -> Vec<String> {
    let in_folder = |folder: &str| {
        let entries = fs::read_dir(format!("{TOP}/crates/{folder}")).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    };
    names
        .split(' ')
        .flat_map(|name| name.strip_suffix('/').map_or(vec![name.to_owned()], in_folder))
        .collect()
}

/// Each crate that it links, and after a slash each of their features.
fn linked_by(name: &str) -> BTreeSet<String> {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--locked", "--edges=normal", "--prefix=none", "--format={f} {p}"]);
    tree.arg("--no-default-features").arg("--manifest-path").arg(manifest_of(name));
    let mut linked = BTreeSet::new();
    for line in output_of(&mut tree).lines().skip(1) {
        let (features, package) = line.split_once(' ').unwrap();
        let package = package.split(' ').next().unwrap();
        linked.extend(features.split(',').map(|feature| format!("{package}/{feature}")));
        linked.insert(package.to_owned());
    }
    linked
}

fn manifest_of(name: &str) -> String {
    let places = ["", "program", "cluster"].map(|folder| format!("{TOP}/crates/{folder}/{name}/Cargo.toml"));
    places.into_iter().find(|place| fs::exists(place).unwrap()).expect(name)
}

#[test]
fn crates_link_only_what_they_may() {
    for (users, forbidden) in RULES {
        for user in crates(users) {
            let linked = linked_by(&user);
            let wrong = Vec::from_iter(forbidden.split(' ').filter(|name| linked.contains(*name)));
            assert!(wrong.is_empty(), "{user} links {wrong:?}");
        }
    }
}

/// Without its feature, `sabotage` is a function that returns `false`.
#[test]
fn the_packaged_executables_link_no_test_equipment() {
    let linked = linked_by("understudy");
    assert!(["node", "replica-process", "clap/derive"].iter().all(|name| linked.contains(*name)));
    let hooks = ["sabotage/sabotage", "state/rehearsal"].map(String::from);
    let equipment = crates("testing/").into_iter().filter(|name| name != "sabotage").chain(hooks);
    assert_eq!(Vec::from_iter(equipment.filter(|name| linked.contains(name))), [""; 0]);
}

/// Their package also builds the lab's replica, so its dependencies alone don't show this.
#[test]
fn only_the_labs_replica_has_the_faulty_disk() {
    let has_it = |executable: &str| {
        let symbols = output_of(Command::new("nm").arg(executable));
        assert!(symbols.contains("DirectWrites"), "{executable} has no store, or no symbols");
        symbols.contains("faulty_disk")
    };
    assert!(has_it(env!("CARGO_BIN_EXE_understudy-lab-replica")));
    assert!(!has_it(env!("CARGO_BIN_EXE_understudy-replica")));
    assert!(!output_of(Command::new("nm").arg(env!("CARGO_BIN_EXE_understudy"))).contains("faulty_disk"));
}

#[test]
fn systemd_rates_each_unit_but_the_nodes_under_4() {
    for daemon in ["gateway", "control", "etcd"] {
        let mut analyze = Command::new("systemd-analyze");
        analyze.args(["security", "--offline=true", "--threshold=39"]);
        output_of(analyze.arg(format!("deploy/systemd/understudy-{daemon}.service")));
    }
}
