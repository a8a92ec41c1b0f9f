//! The values of a service's environment: who shows them, and how etcd keeps them.

use std::fs;
use std::process::Command;

use control::health::State;
use control::keyring::{ISSUED_FILE, SAVED_FILE};
use lab::dev::{Layout, Machine};

use super::releases::{Release, upgrade};
use crate::harness::{TestCluster, Turn, await_value};
use crate::lost_etcd;

/// No four letters of it recur, so compression leaves it as it is.
const SECRET: &str = "Zq7vXk2Jw9";
const CONTROL_DAEMONS: [Machine; 3] = [Machine::Control(1), Machine::Control(2), Machine::Control(3)];

/// The files under `path`, on each etcd member's disk, that have the secret.
fn in_etcd(cluster: &TestCluster, path: &str) -> String {
    let paths = (1..=3).map(|member| cluster.lab.disk(Machine::Etcd(member)).join(path));
    let found = Command::new("grep").args(["-rlF", SECRET]).args(paths).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

fn password(cluster: &TestCluster) -> String {
    cluster.ok("exec app -- printenv PASSWORD").trim_end().to_owned()
}

fn write(cluster: &TestCluster, file: &str, text: &str) {
    fs::write(cluster.scratch(file), text).unwrap();
}

/// Leaves the control daemons off, with no key in their credentials but the authority's.
fn issue_control_anew(cluster: &TestCluster) {
    cluster.ok("dev fault kill control");
    for folder in CONTROL_DAEMONS.map(|it| cluster.lab.folder(it)) {
        [ISSUED_FILE, SAVED_FILE]
            .iter()
            .for_each(|it| fs::remove_file(folder.join("credentials").join(it)).unwrap());
        cluster.ok(&format!("renew {}", folder.display()));
    }
}

/// For a command that comes while the control plane may be finding its feet.
fn eventually(cluster: &TestCluster, command: &str) -> String {
    let output = await_value(|| cluster.command(command).output().unwrap(), |it| it.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn values_are_shown_only_if_asked_for_and_a_reference_stands_for_each() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let apply = "apply -f fleet --allow-restart --healthy-for 0";
    write(&cluster, "fleet", &format!("app -e PASSWORD={SECRET}-1 -e GONE={SECRET} -- sleep 600"));
    cluster.ok(apply);
    let first = cluster.ok("spec");
    write(&cluster, "fleet", &format!("app -e PASSWORD={SECRET}-2 -e NEW={SECRET} -- sleep 600"));
    let changes = cluster.ok("apply -f fleet --dry-run");
    assert!(
        changes.contains("  --env GONE: removed\n  --env NEW: added\n  --env PASSWORD: changed\n"),
        "{changes}"
    );
    let mut shown = vec![first.clone(), changes, cluster.ok(apply)];
    for slip in ["update app -e A=1 B", "run other -e A=1 B", "run other -- B", "exec app -e "] {
        let refusal = cluster.command(&format!("{slip}={SECRET} true")).output().unwrap();
        assert!(!refusal.status.success(), "{slip}");
        shown.push(String::from_utf8(refusal.stderr).unwrap());
    }
    shown.extend(["spec", "status", "status app", "status app --json", "events"].map(|it| cluster.ok(it)));
    shown.extend(
        cluster.lab.layout().machines().iter().flat_map(|it| fs::read_to_string(cluster.lab.log(*it))),
    );
    shown.iter().for_each(|text| assert!(!text.contains(SECRET), "{text}"));
    assert!(cluster.ok("spec --show-env").contains(&format!("--env PASSWORD={SECRET}-2")));
    assert_eq!(in_etcd(&cluster, ""), "");

    // A reference is good for one value of one service.
    let second = cluster.ok("spec");
    let id = second.split_once("PASSWORD=").unwrap().1.split(' ').next().unwrap();
    for wrong in [
        second.replace(id, "0123456789abcdef"),
        second.replace("NEW=", "OTHER="),
        second.replace("app", "twin"),
    ] {
        write(&cluster, "fleet", &wrong);
        cluster.refused(apply, "--env-ref");
    }
    write(&cluster, "fleet", &second);
    assert_eq!(cluster.ok(apply), "0 started, 1 unchanged\n");
    write(&cluster, "fleet", &first);
    cluster.ok(apply);
    assert_eq!(password(&cluster), format!("{SECRET}-1"));
    write(&cluster, "fleet", &second.replace(" -- ", &format!(" -e PASSWORD={id} -- ")));
    cluster.ok(apply);
    assert_eq!(password(&cluster), id);
    write(&cluster, "fleet", &cluster.ok("spec"));

    // The control plane is set up anew, from the authority and a copy of etcd.
    lost_etcd::back_up(&cluster);
    issue_control_anew(&cluster);
    cluster.ok("dev fault wipe control");
    lost_etcd::restore(&cluster);
    assert_eq!(eventually(&cluster, "apply -f fleet"), "0 started, 1 unchanged\n");
    cluster.await_state("app", State::Protected);
    write(&cluster, "fleet", &first);
    cluster.ok(apply);
    assert_eq!(password(&cluster), format!("{SECRET}-1"));

    lost_etcd::wipe_and_reclaim(&cluster);
    assert_eq!(cluster.ok("spec"), first);
    assert_eq!(in_etcd(&cluster, ""), "");

    // And from the authority alone, with one daemon still away.
    issue_control_anew(&cluster);
    cluster.ok("dev fault wipe etcd c1 c2");
    lost_etcd::reclaim(&cluster);
    assert_eq!(in_etcd(&cluster, ""), "");
}

#[test]
#[cfg_attr(feature = "no-history", ignore = "needs the earlier releases' commits")]
fn the_specs_of_0_3_are_sealed_by_the_upgrade_and_outlast_the_loss_of_their_key() {
    const DATABASE: &str = "member/snap/db";
    let mut cluster = TestCluster::made_by(&Release::V0_3.build(), Turn::wait(), &["--nodes", "3"]);
    cluster.ok(&format!("run app -e PASSWORD={SECRET}-1 -- sleep 600"));
    cluster.ok(&format!("update app -e PASSWORD={SECRET}-2"));
    cluster.ok("backup app --to vault");
    await_value(|| in_etcd(&cluster, DATABASE), |files| files.lines().count() == 3);
    let print_and_apply = |cluster: &TestCluster| {
        let printed = eventually(cluster, "spec");
        assert!(!printed.contains(SECRET), "{printed}");
        write(cluster, "fleet", &printed);
        assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
        printed
    };

    cluster.ok(&format!("update app -e PASSWORD={SECRET}-3"));
    cluster.await_state("app", State::Protected);
    lost_etcd::back_up(&cluster);

    upgrade(&mut cluster, Release::V0_3, &[]);
    await_value(|| in_etcd(&cluster, DATABASE), String::is_empty);
    let printed = print_and_apply(&cluster);
    lost_etcd::restore(&cluster);
    await_value(|| in_etcd(&cluster, DATABASE), String::is_empty);
    cluster.ok("dev fault wipe control");
    eventually(&cluster, "reclaim");
    assert_eq!(print_and_apply(&cluster), printed);

    cluster.ok("dev fault kill control");
    for folder in CONTROL_DAEMONS.map(|it| cluster.lab.folder(it)) {
        fs::remove_file(folder.join("credentials").join(SAVED_FILE)).unwrap();
    }
    cluster.ok("dev fault wipe control");
    cluster.refused("spec", "`understudy reclaim`");
    assert!(eventually(&cluster, "reclaim").contains("the spec of app is reclaimed"));
    assert!(cluster.ok("spec --show-env").contains(&format!("{SECRET}-3")));

    // Its backup names no cluster, but the service is this one's.
    cluster.await_state("app", State::Protected);
    cluster.ok("restore app --from vault --accept-loss");
    assert_eq!(password(&cluster), format!("{SECRET}-2"));
    assert_eq!(in_etcd(&cluster, DATABASE), "");
}

#[test]
fn a_secret_is_sealed_and_no_restored_or_wiped_etcd_takes_it_back_from_its_service() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let set = |number: u32| {
        write(&cluster, "key", &format!("{SECRET}-{number}"));
        eventually(&cluster, "secret set key key --healthy-for 0");
    };
    let assert_has = |number: u32| {
        assert_eq!(eventually(&cluster, "apply -f fleet"), "0 started, 1 unchanged\n");
        assert_eq!(cluster.ok("exec app -- cat /run/key"), format!("{SECRET}-{number}"));
    };
    set(1);
    for path in ["/proc/key", "/sys/key", "/dev/null", "/dev/shm/../key"] {
        cluster.refused(&format!("run app --secret key:{path} -- sleep 600"), "is the kernel's");
    }
    write(&cluster, "fleet", "app --secret key:/run/key -- sleep 600");
    cluster.ok("apply -f fleet");
    lost_etcd::back_up(&cluster);
    set(2);
    assert_eq!(in_etcd(&cluster, ""), "");
    let logs =
        cluster.lab.layout().machines().into_iter().flat_map(|it| fs::read_to_string(cluster.lab.log(it)));
    logs.for_each(|log| assert!(!log.contains(SECRET) && !log.contains("90,113,55"), "{log}"));
    cluster.ok("backup app --to backups");

    lost_etcd::restore(&cluster);
    await_value(|| cluster.status("app").reason, |it| it.as_ref().is_some_and(|it| it.contains("reclaim")));
    lost_etcd::reclaim(&cluster);
    assert_has(2);
    assert!(cluster.ok("secret ls").contains("1 with another version"));

    cluster.ok("dev fault wipe etcd");
    await_value(
        || cluster.command("status").output().unwrap(),
        |it| String::from_utf8_lossy(&it.stdout).contains("etcd is behind"),
    );
    for command in
        ["secret set key key", "secret rm key", "secret ls", "spec", "stop -l !a", "update -l !a -m 1G"]
    {
        cluster.refused(command, "can't tell which services there are");
    }
    lost_etcd::reclaim(&cluster);
    assert_has(2);
    cluster.ok("rm app");
    cluster.ok("restore app --from backups");
    assert_has(2);
    set(3);
    assert_has(3);
}

#[test]
fn a_command_that_is_killed_leaves_no_secret_in_its_temporary_folder() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    write(&cluster, "key", SECRET);
    cluster.ok("secret set key key");
    let temporary = cluster.scratch("temporary");
    fs::create_dir(&temporary).unwrap();
    // Its upload then waits.
    cluster.ok("dev fault pause n1 n2 n3");
    let mut run = cluster.command("run app --secret key:/key -- sleep infinity");
    let mut run = run.env("TMPDIR", &temporary).spawn().unwrap();
    let search = || Command::new("grep").args(["-rlF", SECRET]).arg(&temporary).output().unwrap().stdout;
    await_value(search, |found| !found.is_empty());
    run.kill().unwrap();
    run.wait().unwrap();
    await_value(|| fs::read_dir(&temporary).unwrap().count(), |left| *left == 0);
}
