//! Clusters that earlier releases have made and run, upgraded by the steps in `docs/operate/upgrades.md`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Instant;

use control::fleet::NodeState;
use control::health::State;
use control::versions::Versions;
use lab::dev::Machine;
use lab::load::Plan;
use state::{Format, StateVersion};

use super::stop;
use crate::harness::{TestCluster, Turn, UNDERSTUDY, assert_unharmed, await_value, light_load, machine};
use crate::life::rewinds::await_point;
use crate::segments;

const REDIS: &str = "redis-server --protected-mode no --save ''";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Release {
    V0_1,
    V0_2,
    V0_3,
    V0_4,
}

impl Release {
    pub fn build(self) -> PathBuf {
        let commit = match self {
            Self::V0_1 => "7ba0775",
            Self::V0_2 => "e60a440",
            Self::V0_3 => "2f1c1fe",
            Self::V0_4 => "a984234",
        };
        let target = Path::new(UNDERSTUDY).ancestors().nth(2).unwrap();
        let program = target.join(format!("releases/{commit}/understudy"));
        assert!(
            program.exists(),
            "run scripts/build-releases, and name this test in the runner's OF_OTHER_BUILDS"
        );
        program
    }
}

pub fn cluster_of(release: Release) -> TestCluster {
    TestCluster::made_by(&release.build(), Turn::wait(), &["--nodes", "4", "--racks", "4"])
}

/// Makes a test of a function for each release that is named.
macro_rules! for_releases {
    ($test:ident: $($name:ident = $release:ident),*) => {
        mod $test {
            $(
                #[test]
                #[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
                fn $name() {
                    super::$test(super::Release::$release);
                }
            )*
        }
    };
}

fn stop_all(cluster: &TestCluster, is_meant: fn(&Machine) -> bool) {
    thread::scope(|scope| {
        for machine in cluster.lab.layout().machines().into_iter().filter(is_meant) {
            scope.spawn(move || stop(cluster, machine));
        }
    });
}

/// `in_memory` names the services whose durability is `memory`.
pub fn upgrade(cluster: &mut TestCluster, from: Release, in_memory: &[&str]) {
    // From 0.3 on, a node that is stopped saves what it has in memory.
    let in_memory = if from < Release::V0_3 { in_memory } else { &[] };
    stop_all(cluster, |it| matches!(it, Machine::Gateway(_)));
    in_memory.iter().for_each(|name| drop(cluster.ok(&format!("exec {name} -- sync"))));
    stop_all(cluster, |it| matches!(it, Machine::Control(_)));
    stop_all(cluster, |it| matches!(it, Machine::Node(_) | Machine::Etcd(_)));
    cluster.lab.install(UNDERSTUDY.as_ref()).unwrap();
    cluster.ok("dev fault restart etcd control gateways nodes");
    for name in in_memory {
        await_lost_memory(cluster, name);
        cluster.ok(&format!("recover {name} --synced"));
    }
}

pub fn await_lost_memory(cluster: &TestCluster, name: &str) {
    let reason = || cluster.lab.status_of(name).map(|it| it.reason.unwrap_or_default());
    await_value(reason, |reason| reason.as_ref().is_ok_and(|it| it.contains("memory"))).unwrap();
}

fn redis(cluster: &TestCluster, name: &str, request: &str) -> String {
    drop(cluster.connect(name, 6379));
    cluster.ok(&format!("dev exec -- redis-cli -h {} {request}", cluster.status(name).address))
}

for_releases!(services_keep_their_answers_and_connections_through_a_paused_upgrade: from_0_1 = V0_1, from_0_2 = V0_2, from_0_3 = V0_3);

fn services_keep_their_answers_and_connections_through_a_paused_upgrade(release: Release) {
    let mut cluster = cluster_of(release);
    let targets = [
        cluster.run_dispatch("jobs", "", "--heap 16M --journal /tmp/journal"),
        cluster.run_redis("cache", "--durability memory"),
    ];
    let load = cluster.load(&targets, Plan { idle: 2, saves: 0.02, ..light_load() });
    load.wait_for_answers(200).unwrap();

    let began = Instant::now();
    load.outage_begins();
    upgrade(&mut cluster, release, &["cache"]);
    // With no gateway to keep their bytes, clients come back by their own timers.
    load.wait_for_answers(200).unwrap();
    println!("the upgrade paused its clients for {:.1?}", began.elapsed());
    let sent = load.requests();
    await_value(|| load.answers(), |answers| answers.iter().zip(&sent).all(|(got, sent)| got >= sent));
    load.outage_ends();

    let crashed = cluster.await_state("jobs", State::Protected).primary.unwrap();
    cluster.await_state("cache", State::Protected);
    cluster.ok(&format!("dev fault restart {crashed}"));
    load.wait_for_answers(200).unwrap();
    let drained = cluster.await_state("cache", State::Protected).primary.unwrap();
    cluster.ok(&format!("drain {drained}"));
    assert_unharmed(load);
}

for_releases!(all_that_was_stored_opens_whole: of_0_1 = V0_1, of_0_2 = V0_2, of_0_3 = V0_3, of_0_4 = V0_4);

fn all_that_was_stored_opens_whole(release: Release) {
    let mut cluster = cluster_of(release);
    fs::write(cluster.scratch("note"), "copied\n").unwrap();
    fs::write(cluster.scratch("fleet"), format!("kv --copy note:/note --env A=1 -- {REDIS}\n")).unwrap();
    cluster.ok("apply -f fleet");
    for name in ["stopped", "removed", "recovered"] {
        cluster.run_redis(name, if name == "recovered" { "--durability memory" } else { "" });
    }
    for name in ["kv", "recovered"] {
        assert_eq!(redis(&cluster, name, &format!("set key {name}")), "OK\n");
    }
    cluster.ok("export kv exported");
    let has_backups = release > Release::V0_1;
    if has_backups {
        cluster.ok("backup kv --to vault");
    }
    cluster.ok("exec stopped -- sh -c 'echo written > /tmp/file'");
    cluster.ok("stop stopped");
    cluster.ok("rm removed");
    cluster.ok("exec recovered -- sync");
    cluster.ok("dev fault restart nodes");
    await_lost_memory(&cluster, "recovered");
    cluster.ok("recover recovered --accept-loss");
    let addresses = |cluster: &TestCluster| {
        ["kv", "recovered"].into_iter().for_each(|name| drop(cluster.await_state(name, State::Protected)));
        Vec::from_iter(cluster.services().into_iter().map(|it| (it.name, it.address)))
    };
    let (before, log) = (addresses(&cluster), cluster.ok("logs kv"));

    upgrade(&mut cluster, release, &["recovered"]);

    assert_eq!(addresses(&cluster), before);
    assert!(cluster.ok("logs kv").starts_with(&log));
    let applied = cluster.ok("apply -f fleet");
    assert!(applied.contains("1 unchanged"), "{applied}");
    cluster.ok("import twin exported");
    for (name, value) in [("kv", "kv\n"), ("twin", "kv\n"), ("recovered", "recovered\n")] {
        assert_eq!(redis(&cluster, name, "get key"), value);
    }
    let taken = cluster.status("twin").address;
    assert!(before.iter().all(|(_, address)| *address != taken));
    assert_eq!(cluster.ok("exec kv -- cat /note"), "copied\n");
    if has_backups {
        assert_eq!(redis(&cluster, "kv", "set key later"), "OK\n");
        cluster.ok("restore kv --from vault --accept-loss");
        assert_eq!(redis(&cluster, "kv", "get key"), "kv\n");
    }
    cluster.await_state("stopped", State::Exited);
    cluster.ok("start stopped");
    assert_eq!(cluster.ok("exec stopped -- cat /tmp/file"), "written\n");
    cluster.ok("update stopped --allow-restart --env B=2");
    assert_eq!(cluster.ok("exec stopped -- sh -c 'echo $B; cat /tmp/file'"), "2\nwritten\n");
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn the_upgrade_from_0_4_goes_node_by_node_under_load_and_all_that_was_stored_opens() {
    let mut cluster =
        TestCluster::made_by(&Release::V0_4.build(), Turn::wait(), &["--nodes", "4", "--racks", "4"]);
    fs::write(cluster.scratch("note"), "copied\n").unwrap();
    cluster.ok("secret set door note");
    cluster.run_redis("kv", "--copy note:/note --secret door:/key --env COLOUR=teal --archive 1h");
    assert_eq!(redis(&cluster, "kv", "set key saved"), "OK\n");
    let point = await_point(&cluster, "kv");
    let before = ["export kv exported", "backup kv --to vault", "stop kv"];
    before.into_iter().for_each(|command| drop(cluster.ok(command)));
    let targets = [
        cluster.run_dispatch("jobs", "", "--heap 16M --journal /tmp/journal"),
        cluster.run_redis("cache", "--durability memory"),
    ];
    let load = cluster.load(&targets, Plan { idle: 2, saves: 0.02, ..light_load() });
    let await_protection = |cluster: &TestCluster| {
        load.wait_for_answers(100).unwrap();
        ["jobs", "cache"].map(|name| cluster.await_state(name, State::Protected))
    };
    let fail_over = |cluster: &TestCluster| {
        let [before, _] = await_protection(cluster);
        let primary = before.primary.unwrap();
        cluster.ok(&format!("dev fault pause {primary}"));
        await_value(|| cluster.status("jobs").term, |term| *term > before.term);
        cluster.ok(&format!("dev fault resume {primary}"));
        await_protection(cluster);
    };

    cluster.lab.install(UNDERSTUDY.as_ref()).unwrap();
    for daemon in
        (1..=3).map(Machine::Control).chain((1..=2).map(Machine::Gateway)).chain([Machine::Archive(1)])
    {
        stop(&cluster, daemon);
        cluster.ok(&format!("dev fault restart {daemon}"));
        cluster.await_route_via(&[1, 2]);
    }
    await_protection(&cluster);
    for node in cluster.fleet().nodes.into_keys() {
        fail_over(&cluster);
        assert_eq!(cluster.status("jobs").state_version, StateVersion(4));
        cluster.ok(&format!("drain {node}"));
        stop(&cluster, machine(node));
        cluster.ok(&format!("dev fault restart {node}"));
        let newest = Versions::of_this_build();
        await_value(|| cluster.node(node), |it| it.state == NodeState::Drained && it.versions == newest);
        cluster.ok(&format!("undrain {node}"));
    }
    await_value(|| cluster.status("jobs").state_version, |it| *it == Format::newest().version);
    fail_over(&cluster);
    assert_unharmed(load);

    cluster.ok("start kv");
    assert_eq!(cluster.ok("exec kv -- sh -c 'cat /note /key; echo $COLOUR'"), "copied\ncopied\nteal\n");
    cluster.ok("run new --secret door:/key -- sleep 600");
    assert_eq!(cluster.ok("exec new -- cat /key"), "copied\n");
    let rewind = format!("restore kv --at {point} --as earlier");
    for (name, command) in [
        ("twin", "import twin exported"),
        ("earlier", &rewind),
        ("kv", "restore kv --from vault --accept-loss"),
    ] {
        cluster.ok(command);
        assert_eq!(redis(&cluster, name, "get key"), "saved\n");
    }
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn local_segments_go_from_a_node_of_0_4_to_ours_and_back() {
    let mut cluster = TestCluster::made_by(&Release::V0_4.build(), Turn::wait(), &["--nodes", "3"]);
    let (setting, copy) = (segments::SETTING, segments::copy_of_server(&cluster));
    cluster.ok(&format!("run old {setting} {copy} -- /segmented 7000"));
    let client = segments::checking_client(&cluster, "old");
    let mut builds =
        BTreeMap::from_iter(cluster.fleet().nodes.into_keys().map(|node| (node, Release::V0_4.build())));
    for build in [UNDERSTUDY.into(), Release::V0_4.build(), UNDERSTUDY.into()] {
        cluster.lab.install(&build).unwrap();
        client.await_more();
        let before = cluster.await_state("old", State::Protected);
        assert_eq!(before.state_version, StateVersion(4));
        let primary = before.primary.unwrap();
        for (&node, its_build) in builds.iter_mut().filter(|(node, it)| **node != primary && **it != build) {
            stop(&cluster, machine(node));
            await_value(|| cluster.status("old").state, |state| *state != State::Protected);
            cluster.ok(&format!("dev fault restart {node}"));
            cluster.await_state("old", State::Protected);
            its_build.clone_from(&build);
        }
        cluster.ok(&format!("dev fault pause {primary}"));
        await_value(|| cluster.status("old").term, |term| *term > before.term);
        client.await_more();
        cluster.ok(&format!("dev fault resume {primary}"));
    }
    client.await_more();
    client.assert_unharmed();
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn upgraded_nodes_that_could_not_run_a_program_say_so() {
    let mut cluster = TestCluster::made_by(&Release::V0_3.build(), Turn::wait(), &["--nodes", "3"]);
    crate::moves::prepare(&cluster, "echo 'echo 1 > /proc/sys/kernel/modify_ldt; /segmented 7000' > start");
    cluster.ok(&format!("run old {} --copy start:/start -- sh /start", segments::copy_of_server(&cluster)));
    let client = segments::checking_client(&cluster, "old");
    client.await_more();
    client.assert_unharmed();

    upgrade(&mut cluster, Release::V0_3, &[]);
    let says_why = |reason: &String| reason.contains("understudy node --allow-modify-ldt");
    let reason = || cluster.lab.status_of("old").ok().and_then(|it| it.reason);
    await_value(reason, |reason| reason.as_ref().is_some_and(says_why));
    assert_eq!(cluster.status("old").exit_status, None);
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn no_daemon_or_command_of_0_4_drops_a_new_option_and_its_own_keep_working() {
    let mut cluster = TestCluster::made_by(&Release::V0_4.build(), Turn::wait(), &["--nodes", "3"]);
    crate::moves::prepare(&cluster, "echo 1 > 1; echo 2 > 2");
    let set = |cluster: &TestCluster, file| {
        cluster.command(&format!("secret set key {file} --healthy-for 0")).output().unwrap()
    };
    await_value(|| set(&cluster, 1), |it| it.status.success());
    cluster.ok("run app --secret key:/bin/key -- sleep 600");
    cluster.lab.install(UNDERSTUDY.as_ref()).unwrap();
    for (round, daemons) in [(2, "control"), (1, "nodes")] {
        for command in ["update app --reload-path /etc", "run other --grace 1m -- sleep 600"] {
            cluster.refused(command, "upgrade");
        }
        cluster.ok("update app --grace 1m --secret key:/bin/key");
        crate::harness::assert_went_well(set(&cluster, round));
        assert_eq!(cluster.ok("exec app -- cat /bin/key"), format!("{round}\n"));
        assert!(!cluster.ok("spec").contains("--grace") && !cluster.ok("secret ls").contains("another"));
        cluster.ok(&format!("dev fault restart {daemons}"));
        cluster.await_state("app", State::Protected);
    }
    await_value(|| cluster.fleet(), |it| it.nodes.values().all(|it| it.versions.knows_all_options()));
    await_value(
        || cluster.command("update app --reload-path /etc").output().unwrap(),
        |it| it.status.success(),
    );
    let old = format!("dev exec -- {} update app --label a=b", Release::V0_4.build().display());
    cluster.refused(&old, "would drop its --reload-path");
    assert!(cluster.ok("spec app").contains(" --reload-path /etc "));
}
