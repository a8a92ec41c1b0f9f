//! No command starts what the other site has, or deletes all that is left of it, without a word of its own.

use std::fs;
use std::io::{ErrorKind, Read};

use lab::dev::{Layout, Machine};
use sabotage::stops::Point;

use super::{FOR_GOOD, Sites, await_copy, copy_of, count, interrupt, join};
use crate::harness::{TestCluster, await_value, uninterrupted};
use crate::life::restores::increment;
use crate::lost_etcd;

/// Each of these waits a while for the other site's word.
#[track_caller]
fn all_refused(site: &TestCluster, commands: &[&str], why: &str) {
    std::thread::scope(|scope| commands.iter().for_each(|it| _ = scope.spawn(|| site.refused(it, why))));
}

#[test]
fn no_command_gives_out_the_address_of_a_standbys_copy() {
    let Sites { east, west } = &Sites::linked(|layout| layout, |layout| layout);
    west.ok("run own --address 10.200.0.1 -- sleep 600");
    west.ok("backup own --to own");
    west.ok("rm own");
    west.ok("run early --staged --address 10.200.0.1 -- sleep 600");
    west.ok("run small -- sleep 600");
    west.ok("export small small.export");
    join((west, "west"), (east, "east"));
    east.run_redis("kv", "--standby west");
    assert_eq!(east.status("kv").address.to_string(), "10.200.0.1");
    await_copy(west, "east", "kv");
    assert!(
        copy_of(west, "east", "kv")["obstacle"].as_str().unwrap().contains("early has the address of kv")
    );
    west.refused("start early", "kv has that at east");
    west.ok("rm early small");

    east.ok(&format!("backup kv --to {}", west.scratch("backups").display()));
    let commands = [
        "run other --address 10.200.0.1 -- sleep 600",
        "import third small.export --address 10.200.0.1",
        "restore kv --site east --as drill --address 10.200.0.1",
        "restore kv --from backups --site-is-off --standby none",
        "restore own --from own",
    ];
    all_refused(west, &commands, "kv has that at east");
    west.ok("restore own --from own --site-is-off");
    west.ok("stop own --staged");
    west.ok("start own");
    west.ok("rm own");
    west.ok("restore kv --site east --as drill");
    assert!(west.status("drill").address.octets()[2] > 0, "east is about to give that out");
    west.ok(&format!("takeover kv --from east {FOR_GOOD}"));
    west.ok("rm kv");
    west.ok("run renamed --address 10.200.0.1 -- sleep 600");
    west.refused("takeover kv --from east --undo", "renamed has the address of kv");
}

#[test]
fn a_removed_service_stays_its_standbys_until_that_has_let_go_or_is_removed() {
    let sites @ Sites { east, west } = &Sites::joined();
    east.ok("run brief --standby west -- sleep 600");
    east.run_redis("kv", "--address 10.200.7.1");
    east.ok("backup kv --to backups");
    east.ok("export kv kv.export");
    east.ok("update kv --standby west");
    ["brief", "kv"].iter().for_each(|name| await_copy(west, "east", name));
    east.ok("rm brief");
    east.ok("run brief -- sleep 600");
    assert_eq!(copy_of(west, "east", "brief")["state"], "ended");

    sites.cut();
    east.ok("rm kv");
    let commands = [
        "run kv -- sleep 600",
        "run other --address 10.200.7.1 -- sleep 600",
        "import kv kv.export",
        "restore kv --from backups",
    ];
    all_refused(
        east,
        &[&commands[..], &["site rm west"]].concat(),
        "west may take over an earlier service named kv",
    );
    west.ok(&format!("takeover kv --from east {FOR_GOOD}"));

    // Only west remembers it now.
    east.ok("dev fault wipe etcd");
    lost_etcd::reclaim(east);
    sites.link();
    await_value(|| east.fleet().sites.len(), |count| *count == 1);
    all_refused(east, &commands, "west has taken over a service named kv");
    east.refused("site rm west", "west has taken over kv");
    east.ok("site rm west --site-is-off");
    east.ok("restore kv --from backups");
}

#[test]
fn a_cluster_that_has_forgotten_its_standby_restores_only_when_told_and_then_resets_clients_that_wait() {
    let sites @ Sites { east, west } = &Sites::joined();
    east.run_redis("kv", "");
    let early = east.ok("backup kv --to backups").split(' ').nth(6).unwrap().to_owned();
    east.ok("update kv --standby west");
    let mut listener = east.connect("kv", 6379);
    assert_eq!(increment(&listener).unwrap(), 1);
    east.ok("backup kv --to backups");
    await_copy(west, "east", "kv");
    sites.cut();
    east.ok("dev fault wipe nodes etcd gateways");
    await_value(|| east.command("reclaim").status().unwrap(), |it| it.success());
    await_value(|| east.fleet().reports.len(), |count| *count == 3);
    let older = format!("restore kv --from backups --at {early}");
    all_refused(east, &["restore kv --from backups", &older], "has not heard from that site");
    east.ok("restore kv --from backups --standby none");
    // No gateway remembers its connection, as after a takeover.
    assert_eq!(uninterrupted(|| listener.read(&mut [0])).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn a_takeover_whose_command_has_died_is_remembered_though_etcd_is_lost() {
    let Sites { east, west } = &Sites::joined();
    east.run_redis("kv", "--standby west");
    await_copy(west, "east", "kv");
    let takeover = format!("takeover kv --from east {FOR_GOOD}");
    interrupt(west.command(&takeover), Point::TakeoverLive);
    west.ok("dev fault wipe etcd");
    await_value(|| copy_of(west, "east", "kv"), |it| it["state"] == "taken");
    lost_etcd::reclaim(west);
    west.ok("rm kv");
    assert!(west.ok(&takeover).contains("kv has been taken over already") && west.services().is_empty());
}

#[test]
fn ending_the_wait_for_a_lost_site_deletes_none_of_its_copies() {
    let Sites { east, west } = &Sites::joined();
    join((east, "east"), (west, "west"));
    east.ok("run own --standby west -- sleep 600");
    west.run_redis("orders", "--standby east");
    west.ok("run spare --standby east -- sleep 600");
    assert_eq!(count(west, "orders"), 1);
    west.run_redis("depot", "--standby east");
    assert_eq!(count(west, "depot"), 1);
    west.ok(&format!("backup depot --to {}", east.scratch("backups").display()));
    ["orders", "spare", "depot"].iter().for_each(|name| await_copy(east, "west", name));
    west.ok("dev fault kill all");

    // A backup stands in for a copy that is damaged.
    for file in fs::read_dir(east.lab.disk(Machine::Archive(1)).join("sites/west/histories/depot")).unwrap() {
        let path = file.unwrap().path();
        if let Some(mut bytes) = fs::read(&path).ok().filter(|it| it.len() > 100_000) {
            bytes[50_000] ^= 0xff;
            fs::write(path, bytes).unwrap();
        }
    }
    east.refused(&format!("takeover depot --from west {FOR_GOOD}"), "nothing is taken over");
    east.ok("restore depot --from backups --site-is-off");
    assert_eq!(count(east, "depot"), 2);
    await_value(|| copy_of(east, "west", "depot"), |it| it["state"] == "taken");

    east.ok("site rm west --site-is-off");
    east.ok("update own --standby none");
    east.refused("site rm west --site-is-off", "  orders, as of");
    east.ok(&format!("takeover orders --from west {FOR_GOOD}"));
    assert_eq!(count(east, "orders"), 2);
    east.refused("site rm west --site-is-off", "1 copies that could be taken over");
    east.ok("site rm west --site-is-off --delete-copies");
    assert_eq!(east.ok("site ls --json").trim(), "[]");
}

#[test]
fn a_restore_in_place_keeps_the_nodes_that_have_the_word_of_a_standby_which_is_out_of_reach() {
    let sites @ Sites { east, west } =
        &Sites::linked(|layout| Layout { nodes: 6, ..layout }, |layout| layout);
    join((west, "west"), (east, "east"));
    east.run_redis("kv", "--standby west");
    east.ok("backup kv --to backups");
    assert_eq!(count(east, "kv"), 1);
    sites.cut();
    let mut restore = east.command("restore kv --from backups --accept-loss").spawn().unwrap();
    assert!(await_value(|| restore.try_wait().unwrap(), Option::is_some).unwrap().success());
    assert_eq!(count(east, "kv"), 1);
}
