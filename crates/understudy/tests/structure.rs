//! What may link or import what, and how the packaged units are confined.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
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
    ("primary ingress", "image hosting jail platform sandbox kernel tokio"),
    ("records", "wire image hosting tokio mio"),
    // No daemon holds code that reads a program's calls or a client's segments.
    (
        "archive control gateway wire image replica hosting",
        "kernel tcp sandbox platform node replica-process",
    ),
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

/// The modules of `control` that are each one job, and that no other module may import.
const CONTROLS_JOBS: [&str; 4] = ["client", "daemon", "front", "routes"];

/// A module's or an item's names, from the crate's root down.
type ModulePath = Vec<String>;

fn sources(folder: &Path, module: &[String]) -> Vec<(ModulePath, PathBuf)> {
    let in_entry = |path: PathBuf| {
        let stem = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let below = [module, std::slice::from_ref(&stem)].concat();
        match stem.as_str() {
            _ if path.is_dir() => sources(&path, &below),
            _ if stem == "tests" || path.extension().is_none_or(|it| it != "rs") => Vec::new(),
            "lib" | "mod" => vec![(module.to_vec(), path)],
            _ => vec![(below, path)],
        }
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| in_entry(entry.unwrap().path())).collect()
}

/// Every path that starts with `crate` or `super`, outside comments and tests.
fn paths_in(module: &[String], source: &str) -> Vec<ModulePath> {
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
    let code = Vec::from_iter(code.map(|line| line.split("//").next().unwrap())).join(" ");
    let is_in_name = |letter: char| letter.is_alphanumeric() || letter == '_';
    let (mut paths, mut path, mut groups) = (Vec::new(), None::<ModulePath>, Vec::new());
    for piece in code.replace("::", "/").split_inclusive(|letter| !is_in_name(letter)) {
        let (name, mark) = piece.split_at(piece.trim_end_matches(|letter| !is_in_name(letter)).len());
        match (name, &mut path) {
            ("crate", None) if mark == "/" => path = Some(Vec::new()),
            ("super", None) if mark == "/" => path = Some(module[..module.len() - 1].to_vec()),
            ("super", Some(path)) => drop(path.pop()),
            (name, Some(path)) if !name.is_empty() => path.push(name.to_owned()),
            _ => {}
        }
        match mark {
            "/" => {}
            "{" if name.is_empty() => groups.extend(path.clone()),
            _ => {
                paths.extend(path.take());
                if mark == "}" {
                    groups.pop();
                }
                path = groups.last().cloned();
            }
        }
    }
    paths
}

/// For each module, those in its own folder that it imports from, or that any module below it does.
fn imports_among_neighbours(folder: &str) -> BTreeMap<ModulePath, BTreeSet<ModulePath>> {
    let mut imports = BTreeMap::<_, BTreeSet<_>>::new();
    for (module, file) in sources(&Path::new(TOP).join(folder), &[]) {
        for path in paths_in(&module, &fs::read_to_string(file).unwrap()) {
            if let Some(fork) = module.iter().zip(&path).position(|(own, other)| own != other) {
                imports.entry(module[..=fork].to_vec()).or_default().insert(path[..=fork].to_vec());
            }
        }
    }
    imports
}

#[test]
fn controls_modules_import_each_other_one_way() {
    let mut imports = imports_among_neighbours("crates/cluster/control/src");
    assert!(imports[&vec!["daemon".to_owned()]].contains(&vec!["membership".to_owned()]));
    for (user, used) in &imports {
        let job = used.iter().find(|it| it.len() == 1 && CONTROLS_JOBS.contains(&it[0].as_str()));
        assert!(job.is_none(), "{user:?} imports {job:?}: move what they share to a module of its own");
    }
    // What is left once those at either end have been taken away, again and again, lies on a circle.
    loop {
        let before = imports.clone();
        imports.retain(|user, used| {
            used.iter().any(|it| before.contains_key(it)) && before.values().any(|it| it.contains(user))
        });
        if imports.len() == before.len() {
            break;
        }
    }
    assert!(imports.is_empty(), "these import each other in a circle: {:?}", imports.keys());
}

/// The sandbox's root is the exception: it is removed before anything is in it.
#[test]
fn temporary_folders_come_only_from_the_function_that_makes_them_private() {
    for name in crates("program/ cluster/ understudy")
        .iter()
        .filter(|it| !["files", "platform"].contains(&it.as_str()))
    {
        for (module, file) in sources(&Path::new(&manifest_of(name)).with_file_name("src"), &[]) {
            let source = fs::read_to_string(&file).unwrap();
            let code = source.split("#[cfg(test)]").next().unwrap();
            let is_for_tests = module.iter().any(|it| it == "tests" || it == "hostile");
            let makes_one = ["tempdir(", "tempdir_in(", "TempDir::"].iter().any(|it| code.contains(it));
            assert!(is_for_tests || !makes_one, "{} must use files::temporary_folder", file.display());
        }
    }
}

/// Words that stand for the host's clock, files, sockets, threads or random numbers. A hash map's order is random too,
/// but one that is only looked up in does no harm.
const WAYS_TO_THE_HOST: &str = "Instant SystemTime UNIX_EPOCH io fs os env thread process File UdpSocket TcpStream \
    TcpListener ToSocketAddrs RandomState print println eprint eprintln dbg rand getrandom libc rustix nix mio Condvar mpsc \
    tunnel quic Credentials Revoked";
/// Methods that reach the host through a value whose type need not be named, such as a path in a spec.
const CALLS_OF_THE_HOST: &str = "elapsed exists try_exists is_dir metadata symlink_metadata read_dir read_link \
    canonicalize to_socket_addrs";

/// Those of them that it has as a type, a macro, a part of a path or a call, outside comments and its tests.
fn ways_to_the_host(source: &str) -> BTreeSet<&'static str> {
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
    let code = Vec::from_iter(code.map(|line| line.split("//").next().unwrap())).join("\n");
    let is_in_name = |letter: char| letter.is_alphanumeric() || letter == '_';
    let has = |word: &&str| {
        code.match_indices(word).any(|(at, _)| {
            let (before, after) = (&code[..at], &code[at + word.len()..]);
            let is_imported = before.rsplit(';').next().unwrap().contains("use ");
            let is_item =
                word.starts_with(char::is_uppercase) || after.starts_with("::") || after.starts_with('!');
            !before.ends_with(is_in_name) && !after.starts_with(is_in_name) && (is_item || is_imported)
        })
    };
    let calls = CALLS_OF_THE_HOST.split_whitespace().filter(|name| code.contains(&format!(".{name}(")));
    WAYS_TO_THE_HOST.split_whitespace().filter(has).chain(calls).collect()
}

/// Otherwise the simulator could not run them, or a seed would not replay.
#[test]
fn the_primary_and_its_input_queue_do_no_io_and_read_no_clock() {
    let sample =
        "use std::{fs, time}; fn f() { time::Instant::now(); println!(); let process = spec.env; } // File";
    assert_eq!(ways_to_the_host(sample), ["Instant", "fs", "println"].into());
    let sample = "use wire::tunnel::Socket; fn f() { spec.workdir.exists(); journey.elapsed; }";
    assert_eq!(ways_to_the_host(sample), ["exists", "tunnel"].into());
    for name in ["primary", "ingress", "budget"] {
        let files = sources(&Path::new(&manifest_of(name)).with_file_name("src"), &[]);
        assert!(files.len() > 1);
        for (_, file) in files.iter().filter(|(module, _)| !module.iter().any(|it| it == "tests")) {
            let found = ways_to_the_host(&fs::read_to_string(file).unwrap());
            assert!(found.is_empty(), "{} uses {found:?}: take that as an argument", file.display());
        }
    }
}

/// Only the mechanism beside them calls the host, so that a plan that is drawn from a seed is the whole decision.
#[test]
fn the_fault_policy_and_the_records_of_memory_do_no_io_and_read_no_clock() {
    let mut files = sources(&Path::new(TOP).join("crates/program/sandbox/src/memory"), &[]);
    let is_a_part = |name: &String| ["accounting", "dirty", "mappings", "policy"].contains(&name.as_str());
    files.retain(|(module, _)| module.first().is_some_and(is_a_part) && *module != ["policy", "hooks"]);
    assert!(files.len() > 4);
    for (_, file) in files {
        let source = fs::read_to_string(&file).unwrap();
        let mut found = ways_to_the_host(&source);
        found.extend(["Platform", "host_clock", "now()"].into_iter().filter(|word| source.contains(word)));
        assert!(found.is_empty(), "{} uses {found:?}: take that as an argument", file.display());
    }
}

/// Without its feature, `sabotage` is a function that returns `false`.
#[test]
fn the_command_and_the_replica_link_no_test_equipment() {
    let linked = linked_by("understudy");
    assert!(["node", "replica-process", "clap/derive"].iter().all(|name| linked.contains(*name)));
    let hooks = ["sabotage/sabotage", "sandbox/test-hooks", "state/rehearsal"].map(String::from);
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
    for daemon in ["gateway", "control", "etcd", "archive", "announce", "route"] {
        let mut analyze = Command::new("systemd-analyze");
        analyze.args(["security", "--offline=true", "--threshold=39"]);
        output_of(analyze.arg(format!("deploy/systemd/understudy-{daemon}.service")));
    }
}

/// The number in a saved field's type, as in `rows: Table<Key, Value, 20>,`.
fn kind_of_record(line: &str) -> Option<u8> {
    let (container, arguments) = line.split_once(": ")?.1.strip_suffix(">,")?.split_once('<')?;
    let is_saved =
        ["Table", "Map", "Single", "Queues", "Buckets", "Weighed"].iter().any(|it| container.ends_with(it));
    arguments.split(", ").find_map(|it| it.parse().ok()).filter(|_| is_saved)
}

/// Two tables with one number would overwrite each other's rows, which shows only once both have some.
#[test]
fn each_saved_table_of_the_kernel_has_its_own_kind_of_record() {
    let mut owners = BTreeMap::new();
    for name in ["kernel", "tcp"] {
        for (_, file) in sources(&Path::new(TOP).join(format!("crates/program/{name}/src")), &[]) {
            for kind in fs::read_to_string(&file).unwrap().lines().filter_map(kind_of_record) {
                assert_eq!(owners.insert(kind, file.clone()), None, "{file:?} has {kind} too");
            }
        }
    }
    assert!(owners.len() > 100, "only {} were found", owners.len());
}
