//! What `cp` and updates have brought is freed once nothing uses it, and not before.

use std::fs;
use std::process::Command;

use control::health::State;
use lab::dev::{Layout, Machine};

use crate::harness::{TestCluster, await_value};

/// Keeps one file open and another mapped, and deletes both. At a signal it shows what they have.
const HOLDER: &str = "
import ctypes, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
signal.sigwait([signal.SIGUSR1])
file, other, libc = open('/d/open'), os.open('/d/mapped', os.O_RDONLY), ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
mapped = libc.mmap(None, 4096, 1, 2, other, 0)
os.close(other), os.remove('/d/open'), os.remove('/d/mapped')
print('holding', flush=True)
signal.sigwait([signal.SIGUSR1])
print(file.read(), ctypes.string_at(mapped).decode(), flush=True)
signal.pause()
";

/// Each file's contents are its name and this.
const END: &str = "-Qx7Zk2";

fn on_disks(cluster: &TestCluster, name: &str) -> String {
    let folders = (1..=3).map(|node| node::Folder(cluster.lab.disk(Machine::Node(node))).blobs());
    let found = Command::new("grep").args(["-rlsF", &format!("{name}{END}")]).args(folders).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[test]
fn files_that_nothing_uses_leave_the_nodes_and_the_others_outlast_that_and_a_power_cut() {
    let node_flags = vec!["--blob-grace=1s".into()];
    let cluster = TestCluster::with(Layout { nodes: 3, node_flags, ..Layout::default() });
    let write = |path: &str, name: &str| fs::write(cluster.scratch(path), format!("{name}{END}")).unwrap();
    fs::write(cluster.scratch("holder"), HOLDER).unwrap();
    fs::create_dir(cluster.scratch("d")).unwrap();
    for name in ["open", "mapped", "moved", "appended", "deleted", "emptied", "replaced"] {
        write(&format!("d/{name}"), name);
    }
    let set = |name: &str| {
        write("key", name);
        cluster.ok("secret set key key --healthy-for 0");
    };
    set("first");
    cluster.ok("run app --secret key:/key --copy holder:/holder -- /usr/bin/python3 /holder");
    await_value(|| cluster.ok("exec app -- grep SigBlk /proc/2/status"), |mask| mask.contains("200"));
    cluster.ok("cp d app:/");
    cluster.ok("kill -s USR1 app");
    await_value(|| cluster.ok("logs app"), |log| log.contains("holding"));
    cluster.ok("exec app -- sh -c 'cd /d; mv moved ..; echo >> appended; rm deleted; echo > emptied'");
    write("later", "later");
    cluster.ok("cp --overwrite later app:/d/replaced");
    ["second", "third"].into_iter().for_each(set);
    write("tried", "tried");
    cluster.refused("update app --allow-restart --copy tried:/d/appended", "/d/appended");
    for name in ["deleted", "emptied", "replaced", "first", "tried"] {
        // Backups drop their logs only as later epochs come, which in an idle service takes minutes.
        await_value(|| cluster.ok("exec app -- true") + &on_disks(&cluster, name), String::is_empty);
    }

    cluster.ok("cp d/deleted app:/d/again");
    cluster.ok("dev fault kill n1 n2 n3");
    cluster.ok("dev fault restart n1 n2 n3");
    cluster.await_state("app", State::Protected);
    cluster.ok("update app --undo");
    let files = cluster.ok("exec app -- cat /moved /d/appended /d/replaced /d/again /key");
    assert_eq!(files.replace(END, " "), "moved appended \nlater deleted second ");
    cluster.ok("kill -s USR1 app");
    await_value(|| cluster.ok("logs app"), |log| log.contains(&format!("open{END} mapped{END}\n")));
}
