//! `backup` and `restore`.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use control::health::State;
use lab::dev::Layout;
use model::RecordState;

use super::{three_nodes, through_a_failover};
use crate::harness::{TestCluster, await_value};
use crate::lost_etcd;
use crate::moves::{Steady, four_nodes, prepare};

const FLEET: &str = "\
kv --address 10.200.7.7 --reserve 64M -e SITE=north --copy settings:/settings -- redis-server --protected-mode no --save ''
parked --address 172.20.5.17 --restart always -- sleep 600
";

fn write_fleet(cluster: &TestCluster) {
    for (file, text) in
        [("fleet", FLEET), ("settings", "as copied"), ("key", "right\n"), ("other", "wrong\n")]
    {
        fs::write(cluster.scratch(file), text).unwrap();
    }
}

pub fn increment(mut stream: &TcpStream) -> io::Result<usize> {
    stream.write_all(b"incr count\r\n")?;
    let line = BufReader::new(stream).lines().next().ok_or(io::ErrorKind::UnexpectedEof)??;
    Ok(line[1..].parse().unwrap())
}

#[track_caller]
fn assert_count_in(cluster: &TestCluster, range: RangeInclusive<usize>) {
    let count = increment(&cluster.connect("kv", 6379)).unwrap() - 1;
    assert!(range.contains(&count), "{count} is not in {range:?}");
}

#[test]
fn a_cluster_that_is_backed_up_under_load_comes_back_in_a_new_one_and_goes_back_in_place() {
    let (cluster, elsewhere) = (three_nodes(), tempfile::tempdir().unwrap());
    write_fleet(&cluster);
    for command in ["network add 172.20.5.0/24", "apply -f fleet", "stop parked", "run gone -- sleep 600"] {
        cluster.ok(command);
    }
    cluster.ok("exec kv -- sh -c 'echo , and written > /tmp/file'");
    let (stream, confirmed) = (cluster.connect("kv", 6379), Arc::<AtomicUsize>::default());
    let count = confirmed.clone();
    let writer = Steady::start(move |number| {
        assert_eq!(increment(&stream).unwrap(), number + 1);
        count.store(number + 1, Ordering::Relaxed);
    });
    let counts_during = |work: &dyn Fn() -> String| {
        writer.await_more();
        let (before, report) = (confirmed.load(Ordering::Relaxed), work());
        println!("{report}");
        before..=confirmed.load(Ordering::Relaxed) + 1
    };
    let backup = "backup --all --to vault --key key --keep 2";
    cluster.ok(backup);
    cluster.ok("rm gone");
    let earlier = counts_during(&|| cluster.ok(backup));
    let latest = counts_during(&|| through_a_failover(&cluster, "kv", backup));
    writer.assert_unharmed();
    prepare(&cluster, &format!("cp -r vault {}", elsewhere.path().display()));
    drop(cluster);

    let cluster = TestCluster::with(four_nodes());
    write_fleet(&cluster);
    prepare(&cluster, &format!("ln -s {}/vault .", elsewhere.path().display()));
    let restore = |words: &str| format!("restore --from vault --key key --site-is-off {words}");
    let list = cluster.ok("restore --from vault --key key kv --list");
    let [_, _, _, time, _, _] = Vec::from_iter(list.split_whitespace())[..] else { panic!("{list}") };
    cluster.refused("restore --all --from vault --key other", "wrong key");
    prepare(&cluster, "cp -r vault/services/parked .; truncate -s -1 vault/services/parked/*");
    cluster.refused(&restore("--all"), "damaged");
    assert!(cluster.services().is_empty());
    prepare(&cluster, "cp parked/* vault/services/parked");

    cluster.ok(&restore("--all"));
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 2 unchanged\n");
    assert_eq!(cluster.ok("exec kv -- cat /settings /tmp/file"), "as copied, and written\n");
    assert_count_in(&cluster, latest);
    assert_eq!(cluster.services().len(), 2);
    cluster.await_state("parked", State::Exited);
    cluster.ok("start parked");
    // That leaves a node with nothing, where a successor is founded.
    cluster.ok("rm parked");

    // With a holder and a gateway off, nothing shows that the old service has stopped answering.
    cluster.refused(&restore("kv"), "--accept-loss");
    let bystander = cluster.await_state("kv", State::Protected).backups[0];
    cluster.ok(&format!("dev fault kill g2 {bystander}"));
    cluster.await_route_via(&[1]);
    let (stream, go_back) = (cluster.connect("kv", 6379), restore(&format!("kv --at {time} --accept-loss")));
    let (count, mut command) = (increment(&stream).unwrap(), cluster.command(&go_back).spawn().unwrap());
    await_value(|| cluster.fleet().recoveries, |all| all.values().any(|it| it.contains("for gateway g2 to")));
    command.kill().and_then(|()| command.wait()).unwrap();
    cluster.ok(&format!("dev fault restart g2 {bystander}"));
    await_value(|| cluster.fleet().services, |all| all.values().all(|it| it.state() == RecordState::Live));
    assert_eq!(increment(&stream).unwrap(), count + 1);

    cluster.ok(&go_back);
    assert_eq!(increment(&stream).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    assert_count_in(&cluster, earlier);
    assert_eq!(cluster.ok("apply -f fleet --dry-run").matches("kv").count(), 0);
}

#[test]
fn a_drill_in_a_second_cluster_neither_prunes_nor_replaces_the_backups_of_the_first() {
    let (east, west, shared) = (three_nodes(), three_nodes(), tempfile::tempdir().unwrap());
    let vault = shared.path().display();
    let (backup, restore) =
        (format!("backup --all --to {vault} --keep 2"), format!("restore --from {vault}"));
    let count = |cluster: &TestCluster| increment(&cluster.connect("kv", 6379)).unwrap();
    let listed =
        || Vec::from_iter(east.ok(&format!("{restore} kv --list")).lines().skip(1).map(String::from));
    east.run_redis("kv", "");
    count(&east);
    east.ok(&backup);

    west.refused(&format!("{restore} --all"), "--site-is-off");
    assert!(west.services().is_empty());
    west.ok(&format!("{restore} --all --site-is-off"));
    assert_eq!(count(&east), 2);
    east.ok(&backup);
    (0..3).for_each(|_| drop(west.ok(&backup)));
    west.ok("rm kv");
    west.ok(&backup);
    west.refused(&format!("{restore} kv"), "two places");
    assert_eq!(Vec::from_iter(listed().iter().map(|it| it.contains("this one"))), [true, true, false, false]);

    // It stays the same cluster, with the same backups.
    east.ok("renew");
    lost_etcd::wipe_and_reclaim(&east);
    let own = east.as_operator(async |it| Ok(it.id()));
    assert_eq!(count(&east), 3);
    east.refused(&format!("{restore} kv --accept-loss"), &format!("--cluster {own}"));
    assert_eq!(count(&east), 4);
    east.ok(&backup);
    assert_eq!(Vec::from_iter(listed().iter().map(|it| it.contains("this one"))), [true, false, false, true]);
    let second = listed()[0].split_whitespace().nth(1).unwrap().to_owned();
    east.ok(&format!("{restore} --all --cluster {own} --at {second} --accept-loss"));
    assert_eq!(count(&east), 3);

    // Here east saves nothing after the drill has begun.
    let (backup, restore) = (format!("backup --all --to {vault}/other"), format!("{restore}/other"));
    east.ok(&backup);
    west.ok(&format!("{restore} kv --site-is-off"));
    west.ok("run own --address 10.200.0.9 -- sleep 600");
    west.ok(&format!("backup own --to {vault}/other"));
    west.refused(&format!("{restore} --all --site-is-off --accept-loss"), "choose one with --cluster");
    west.ok(&backup);
    west.refused(&format!("{restore} kv --site-is-off --accept-loss"), "two places");
    west.ok("rm kv");
    west.refused(&format!("{restore} kv"), "two places");
}

#[test]
fn a_restore_in_place_resets_clients_that_only_wait() {
    let cluster = three_nodes();
    cluster.run_redis("kv", "");
    let subscribe = || {
        let stream = cluster.connect("kv", 6379);
        increment(&stream).unwrap();
        stream
    };
    let earlier = subscribe();
    cluster.ok("backup kv --to vault");
    let later = subscribe();
    cluster.ok("restore kv --from vault --accept-loss");
    for mut stream in [earlier, later] {
        assert_eq!(stream.read_exact(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn a_restore_in_place_leaves_no_client_at_an_address_that_nothing_has() {
    let cluster = three_nodes();
    cluster.run_redis("kv", "--address 10.200.7.1");
    cluster.ok("backup kv --to vault");
    cluster.ok("rm kv");
    cluster.run_redis("kv", "--address 10.200.7.2");
    let mut stream = cluster.connect("kv", 6379);
    assert_eq!(increment(&stream).unwrap(), 1);
    cluster.refused("restore kv --from vault --accept-loss", "`understudy rm kv`");
    assert_eq!(increment(&stream).unwrap(), 2);

    cluster.ok("rm kv");
    assert!(matches!(
        stream.read(&mut [0]).map_err(|it| it.kind()),
        Ok(0) | Err(io::ErrorKind::ConnectionReset)
    ));
    assert!(cluster.ok("restore kv --from vault").contains("10.200.7.1"));
}

#[test]
fn a_restore_in_place_resets_such_a_client_though_its_gateway_has_restarted_twice() {
    let cluster = three_nodes();
    cluster.run_redis("kv", "");
    cluster.ok("backup kv --to vault");
    let mut streams = Vec::new();
    for _ in 0..2 {
        let stream = cluster.connect("kv", 6379);
        increment(&stream).unwrap();
        streams.push(stream);
        // A gateway saves its connections every 2 s.
        std::thread::sleep(std::time::Duration::from_secs(5));
        cluster.ok("dev fault kill gateways");
        cluster.ok("dev fault restart gateways");
    }
    cluster.ok("restore kv --from vault --accept-loss");
    for mut stream in streams {
        assert_eq!(stream.read_exact(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn a_restore_that_was_called_off_stays_so_though_etcd_goes_back_to_it() {
    let cluster = TestCluster::with(four_nodes());
    cluster.ok("run kv -- sleep 600");
    cluster.ok("backup kv --to vault");
    let bystander = cluster.await_state("kv", State::Protected).backups[0];
    cluster.ok(&format!("dev fault kill g2 {bystander}"));
    let mut command = cluster.command("restore kv --from vault --accept-loss").spawn().unwrap();
    await_value(|| cluster.fleet().recoveries, |all| all.values().any(|it| it.contains("for gateway g2 to")));
    lost_etcd::back_up(&cluster);
    command.kill().and_then(|()| command.wait()).unwrap();
    let is_live = || cluster.fleet().services.values().all(|it| it.state() == RecordState::Live);
    await_value(is_live, |is_live| *is_live);
    cluster.ok(&format!("dev fault restart g2 {bystander}"));
    cluster.await_state("kv", State::Protected);

    lost_etcd::restore(&cluster);
    let update = || {
        cluster.command("reclaim").output().unwrap();
        cluster.command("update kv --memory 3G").output().unwrap()
    };
    await_value(update, |it| it.status.success());
}

#[test]
fn of_two_backups_with_one_address_the_later_is_restored() {
    let cluster = three_nodes();
    for name in ["old", "new"] {
        cluster.ok(&format!("run {name} --address 10.200.0.9 -- sleep 600"));
        cluster.ok(&format!("backup {name} --to vault"));
        cluster.ok(&format!("rm {name}"));
    }
    cluster.refused("restore old new --from vault", "both have 10.200.0.9");
    cluster.ok("restore --all --from vault");
    assert_eq!(Vec::from_iter(cluster.fleet().services.values().map(|it| it.name.to_string())), ["new"]);
}

#[test]
fn a_backup_of_a_reclaimed_service_brings_its_network_along() {
    let cluster = three_nodes();
    cluster.ok("network add 172.20.5.0/24");
    cluster.ok("run app --address 172.20.5.17 -- sleep 600");
    lost_etcd::wipe_and_reclaim(&cluster);
    assert!(cluster.ok("network ls").contains("172.20.5.17/32"));
    cluster.ok("backup app --to vault");
    cluster.ok("network add 172.20.5.0/24");
    assert!(!cluster.ok("network ls").contains("172.20.5.17/32"));
    for command in ["rm app", "network rm 172.20.5.0/24", "restore app --from vault"] {
        cluster.ok(command);
    }
}

#[test]
fn a_restore_in_place_ends_beside_a_dead_machine_that_has_no_spare() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("backup app --to vault");
    cluster.ok(&format!("dev fault kill {}", cluster.await_state("app", State::Protected).backups[0]));
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 2);
    let mut restore = cluster.command("restore app --from vault --accept-loss").spawn().unwrap();
    await_value(|| restore.try_wait().unwrap(), Option::is_some);
    assert!(restore.wait().unwrap().success());
}

#[test]
fn a_restore_in_place_that_could_not_end_holds_no_client() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 2, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    cluster.ok("backup app --to vault");
    cluster.ok(&format!("dev fault kill g1 {}", cluster.await_state("app", State::Protected).backups[0]));
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 2);
    await_value(|| cluster.ok("gateways"), |it| it.contains("down"));
    cluster.await_state("app", State::Degraded);
    let mut restore =
        cluster.command("restore app --from vault --accept-loss").stderr(Stdio::piped()).spawn().unwrap();
    await_value(|| restore.try_wait().unwrap(), Option::is_some);
    let said = String::from_utf8(restore.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("goes on as it is") && said.contains("forget gateway g1"), "{said}");
    cluster.ok("forget gateway g1");
    cluster.ok("restore app --from vault --accept-loss");
}

#[test]
fn the_backups_of_a_staged_service_push_out_none_that_has_its_program_running() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.run_redis("kv", "");
    cluster.ok("backup kv --to backups");
    cluster.ok("stop kv --staged");
    (0..2).for_each(|_| _ = cluster.ok("backup kv --to backups --keep 1"));
    assert_eq!(cluster.ok("restore kv --from backups --list").matches("kv ").count(), 2);
}
