//! `export` and `import`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use control::health::State;
use lab::dev::Machine;
use rustix::process::{Pid, Signal, kill_process};

use super::{three_nodes, with_a_failover};
use crate::harness::{TestCluster, await_value, machine};
use crate::moves::{Steady, four_nodes};

const KEYS: usize = 5000;

fn redis(cluster: &TestCluster, name: &str, command: &str) -> String {
    cluster.ok(&format!("dev exec -- redis-cli -h {} {command}", cluster.status(name).address))
}

#[test]
fn an_export_under_load_goes_on_elsewhere_from_one_instant_and_a_damaged_one_is_refused() {
    let cluster = three_nodes();
    cluster.ok("run kv -- redis-server --protected-mode no --save '' --enable-debug-command yes");
    let (mut stream, confirmed) =
        (BufReader::new(cluster.connect("kv", 6379)), Arc::<AtomicUsize>::default());
    redis(&cluster, "kv", &format!("debug populate {KEYS} key 10000"));
    cluster.ok("exec kv -- sh -c 'echo written > /tmp/file'");
    // Write number n marks a key far from the last, so pages of two instants would leave a gap in the marks.
    let count = confirmed.clone();
    let writer = Steady::start(move |number| {
        write!(stream.get_mut(), "setrange key:{} 0 {:010}\r\n", number * 1999 % KEYS, number + 1).unwrap();
        assert_eq!(stream.by_ref().lines().next().unwrap().unwrap(), ":10000");
        count.store(number + 1, Ordering::Relaxed);
    });
    writer.await_more();
    let before = confirmed.load(Ordering::Relaxed);
    let backups = cluster.status("kv").backups;
    let report = cluster.ok("export kv kv.export");
    assert!(backups.iter().any(|backup| report.contains(&format!("from {backup}"))), "{report}");
    let after = confirmed.load(Ordering::Relaxed) + 1;

    // The copy has the original's connection in its state, and must leave that client alone.
    cluster.ok("import twin kv.export");
    writer.await_more();
    writer.assert_unharmed();
    assert!(redis(&cluster, "twin", "info clients").contains("connected_clients:1\r"));
    let (file, whole) = (cluster.scratch("kv.export"), fs::read(cluster.scratch("kv.export")).unwrap());
    drop(cluster);

    let other = three_nodes();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for damaged in [&whole[..whole.len() - 1], &whole[..10], &flipped] {
        fs::write(other.scratch("damaged"), damaged).unwrap();
        other.refused("import kv damaged", "damaged or cut off");
    }
    assert!(other.services().is_empty() && !file.exists());
    fs::write(other.scratch("kv.export"), whole).unwrap();
    other.ok("import copy kv.export --address 10.200.3.3");
    assert_eq!(other.status("copy").state, State::Protected);
    with_a_failover(&other, "copy", |kill| kill());

    let script = format!(
        "local all = {{}} for key = 0, {} do all[key + 1] = redis.call('getrange', 'key:' .. key, 0, 9) end return all",
        KEYS - 1
    );
    let marks = redis(&other, "copy", &format!("eval \"{script}\" 0"));
    let mut marks = Vec::from_iter(marks.lines().filter_map(|mark| mark.parse::<usize>().ok()));
    marks.sort();
    let last = *marks.last().unwrap();
    assert!((before..=after).contains(&last), "{last} is not in {before}..={after}");
    assert!(marks.into_iter().eq(last.saturating_sub(KEYS) + 1..=last), "the data is not of one instant");
    assert_eq!(other.ok("exec copy -- sh -c 'cat /tmp/file; hostname -i'"), "written\n10.200.3.3\n");
    other.ok("restart copy");
}

#[test]
fn an_update_that_comes_during_an_import_is_made_whole() {
    let cluster = three_nodes();
    for version in ["1", "2"] {
        fs::write(cluster.scratch(version), version).unwrap();
    }
    let program =
        "import os, time; open(\"/version\"); heap = os.urandom(200 << 20); print(2 ** 20); time.sleep(600)";
    cluster.ok(&format!("run app --copy 1:/version -- python3 -uc '{program}'"));
    await_value(|| cluster.ok("logs app"), |logs| logs.contains("1048576"));
    cluster.ok("export app first.export");
    cluster.ok("rm app");
    let mut import = cluster.command("import app first.export").spawn().unwrap();
    await_value(
        || cluster.command("update app --allow-restart --copy 2:/version").status().unwrap(),
        |it| it.success(),
    );
    assert!(await_value(|| import.try_wait().unwrap(), Option::is_some).unwrap().success());
    assert_eq!(cluster.ok("exec app -- cat /version"), "2");
    cluster.ok("export app second.export");
    cluster.ok("import twin second.export");
}

/// The first node of an import reboots before the others have joined it. They are still cut off from it.
pub(super) fn import_cut_short() -> (TestCluster, Child) {
    let cluster = three_nodes();
    for command in ["run app -- sleep 600", "exec app -- touch /tmp/note", "export app app.export", "rm app"]
    {
        cluster.ok(command);
    }
    for (one, other) in [(1, 2), (1, 3), (2, 3)] {
        cluster.lab.partition(&[Machine::Node(one).into()], &[Machine::Node(other).into()]).unwrap();
    }
    let import = cluster.command("import twin app.export").spawn().unwrap();
    let has_image = |fleet: &control::fleet::Fleet| {
        fleet.services.values().any(|it| *fleet.health(it).program() != model::ProgramState::Starting)
    };
    let founder =
        await_value(|| cluster.fleet(), has_image).services.values().next().unwrap().placement.members[0];
    cluster.ok(&format!("dev fault restart {}", machine(founder)));
    (cluster, import)
}

#[test]
fn an_import_goes_on_when_its_first_node_reboots_before_the_others_have_joined() {
    let (cluster, mut import) = import_cut_short();
    cluster.lab.heal_all().unwrap();
    assert!(await_value(|| import.try_wait().unwrap(), Option::is_some).unwrap().success());
    cluster.await_state("twin", State::Protected);
    cluster.ok("exec twin -- test -e /tmp/note");
}

#[test]
fn an_import_that_was_cut_short_is_finished_or_discarded_if_its_command_has_ended_too() {
    let (cluster, mut import) = import_cut_short();
    import.kill().and_then(|()| import.wait()).unwrap();
    cluster.lab.heal_all().unwrap();
    // That depends on how long the reboot takes.
    if await_value(|| cluster.services(), |all| all.iter().all(|it| it.state == State::Protected)).is_empty()
    {
        cluster.ok("import twin app.export");
    }
    cluster.ok("exec twin -- test -e /tmp/note");
}

#[test]
fn an_export_outlasts_the_drain_of_the_node_that_sends_it() {
    let cluster = TestCluster::with(four_nodes());
    cluster.ok("run kv -- redis-server --protected-mode no --save '' --enable-debug-command yes");
    redis(&cluster, "kv", "debug populate 10000 key 10000");
    let report = cluster.ok("export kv first.export");
    let sender = report.trim().trim_end_matches(')').rsplit(' ').next().unwrap();
    let folder = cluster.scratch("exports");
    fs::create_dir(&folder).unwrap();
    let mut export = cluster.command("export kv exports/kv").spawn().unwrap();
    let has_begun =
        || fs::read_dir(&folder).unwrap().flatten().any(|it| it.metadata().is_ok_and(|it| it.len() > 0));
    while !has_begun() && export.try_wait().unwrap().is_none() {}
    let signal = |signal| kill_process(Pid::from_child(&export), signal).unwrap();
    signal(Signal::STOP);
    cluster.ok(&format!("drain {sender}"));
    signal(Signal::CONT);
    assert!(await_value(|| export.try_wait().unwrap(), Option::is_some).unwrap().success());
}

#[test]
fn a_copy_out_outlasts_the_drain_of_the_node_that_sends_it() {
    let cluster = TestCluster::with(four_nodes());
    cluster.ok("run kv -- sleep 600");
    cluster.ok("exec kv -- dd if=/dev/urandom of=/tmp/large bs=1M count=60");
    let sender = cluster.await_state("kv", State::Protected).primary.unwrap();
    let mut copy = cluster.command("cp kv:/tmp/large -").stdout(Stdio::piped()).spawn().unwrap();
    copy.stdout.as_mut().unwrap().read_exact(&mut [0; 512]).unwrap();
    cluster.ok(&format!("drain {sender}"));
    let output = copy.wait_with_output().unwrap();
    assert_eq!(output.status.success(), output.stdout.len() >= 60 << 20);
    assert!(output.status.success(), "it broke off");
}
