//! What a hostile program, or another user of a machine, can reach.

use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use control::health::State;
use lab::dev::{Layout, Machine};
use tempfile::TempDir;

use crate::harness::{TestCluster, await_value, uninterrupted};

const NOBODY: u32 = 65534;

#[test]
fn a_program_can_send_only_from_its_own_address() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let client = cluster.among_clients(|| UdpSocket::bind((Machine::Clients.address(), 0)).unwrap());
    let (to, script) =
        (client.local_addr().unwrap(), include_str!("../../../../../tests/sandbox/forge_source.py"));
    fs::write(cluster.scratch("forge.py"), script).unwrap();
    cluster.ok(&format!(
        "run forger --copy forge.py:/forge.py -- /usr/bin/python3 /forge.py {} {}",
        to.ip(),
        to.port()
    ));

    let (own, mut word) = (cluster.status("forger").address, [0; 64]);
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    while !word.starts_with(b"done") {
        let (_, from) = uninterrupted(|| client.recv_from(&mut word)).unwrap();
        assert_eq!(from.ip(), own, "{}", String::from_utf8_lossy(&word));
    }
}

/// A folder that everyone may read, as an installer would leave it.
fn open_folder(parent: &str) -> TempDir {
    let folder = tempfile::tempdir_in(parent).unwrap();
    fs::set_permissions(folder.path(), Permissions::from_mode(0o755)).unwrap();
    fs::write(folder.path().join("notice"), "for everyone").unwrap();
    folder
}

/// The names of the files that the user `nobody` can read.
fn readable_by_others(folder: &Path) -> String {
    let mut find = Command::new("find");
    find.arg(folder)
        .args(["-type", "f", "-readable", "-printf", "%f\\n"])
        .current_dir("/")
        .uid(NOBODY)
        .gid(NOBODY);
    String::from_utf8(find.output().unwrap().stdout).unwrap()
}

#[test]
fn keys_and_images_are_hidden_even_among_the_folders_that_programs_see() {
    let (data, home) = (open_folder("/opt"), open_folder("/etc"));
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok(&format!("issue node n9 --rack r1 --address 10.100.9.9 --out {}", home.path().display()));
    for node in (1..=3).map(Machine::Node) {
        let (disk, settings) =
            (data.path().join(node.to_string()), cluster.lab.folder(node).join("machine.toml"));
        fs::create_dir(&disk).unwrap();
        fs::set_permissions(&disk, Permissions::from_mode(0o755)).unwrap();
        fs::write(&settings, format!("data = {disk:?}\n{}", fs::read_to_string(&settings).unwrap())).unwrap();
    }
    cluster.ok("dev fault restart nodes");
    cluster.run_redis("kv", "");
    assert!(
        fs::read_dir(data.path().join("n1/replicas")).unwrap().count() == 1
            && home.path().join("credentials/key.pem").exists()
    );

    let folders =
        [data.path(), home.path(), cluster.lab.home().path()].map(|it| it.display().to_string()).join(" ");
    let key = home.path().join("credentials/key.pem");
    let script = format!(
        "find {folders} -type f -printf \"%f\\n\" 2>/dev/null; cat {} /proc/1/root{0} 2>/dev/null; exit 0",
        key.display()
    );
    cluster.ok(&format!("run spy -- sh -c '{script}'"));
    cluster.await_state("spy", State::Exited);
    let seen = await_value(|| cluster.ok("logs spy"), |logs| logs.contains("understudy:"));
    assert!(seen.starts_with("notice\nnotice\nunderstudy:"), "{seen}");

    assert_eq!([data.path(), home.path()].map(readable_by_others), ["notice\n"; 2]);
    fs::set_permissions(cluster.scratch(""), Permissions::from_mode(0o755)).unwrap();
    assert_eq!(readable_by_others(cluster.lab.home().path()), "");
}
