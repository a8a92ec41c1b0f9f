//! Restarts beside a machine that is lost for good, and failovers that bring no progress.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, Machine};
use lab::load::{Load, Plan};
use rustix::process::{Signal, kill_process};

use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load, machine};
use crate::power::{busy_load, three_nodes};

/// Returns the primary and the backup that are left.
fn lose_a_machine(plan: Plan) -> (TestCluster, Load, [Machine; 2]) {
    let cluster = three_nodes();
    let load = cluster.load(&[cluster.run_dispatch("jobs", "--durability disk", "--heap 16M")], plan);
    let status = cluster.await_state("jobs", State::Protected);
    cluster.lab.fault(Action::Kill, &[machine(status.backups[1]).into()]).unwrap();
    load.wait_for_answers(200).unwrap();
    (cluster, load, [status.primary.unwrap(), status.backups[0]].map(machine))
}

fn says(status: &ServiceStatus, words: &str) -> bool {
    status.state == State::Holding && status.reason.as_ref().is_some_and(|reason| reason.contains(words))
}

/// Restarts both replicas and then both daemons, each through `strike`. Each takes the majority away.
fn restart_each_in_turn(strike: fn(&Load, &dyn Fn())) {
    let (cluster, load, [primary, backup]) = lose_a_machine(light_load());
    for victim in [backup, primary] {
        let replica = cluster.lab.supervisor(victim, "jobs".parse().unwrap()).unwrap();
        strike(&load, &|| kill_process(replica, Signal::KILL).unwrap());
    }
    for victim in [backup, primary] {
        strike(&load, &|| cluster.lab.restart_daemon(victim, || Ok(())).unwrap());
    }
    assert_unharmed(load);
}

/// No outage is declared, so the restart itself counts towards each wait.
#[test]
fn beside_a_dead_machine_the_other_replicas_and_their_daemons_may_restart() {
    restart_each_in_turn(|load, restart| {
        restart();
        load.wait_for_answers(200).unwrap();
        // The promise is for one fault, so no request may still wait when the next comes.
        load.set_rate(2);
        await_value(|| (load.answers(), load.requests()), |(answers, requests)| answers >= requests);
        load.set_rate(0);
        load.wait_for_answers(20).unwrap();
    });
}

#[test]
fn beside_a_dead_machine_a_restart_may_come_before_the_last_ones_backlog_is_served() {
    restart_each_in_turn(|load, restart| {
        // What still waits has its time anew, and the restart itself counts.
        load.outage_begins();
        load.outage_ends();
        restart();
        load.wait_for_answers(200).unwrap();
    });
}

/// Each of these deaths comes too soon after the last for the daemon to start counting afresh.
#[test]
fn a_replica_that_the_group_needs_is_restarted_in_time_however_often_it_has_died() {
    let (cluster, load, [_, backup]) = lose_a_machine(light_load());
    for _ in 0..6 {
        // Each takes the majority away, so what still waits from the last one has its time anew.
        load.outage_begins();
        kill_process(cluster.lab.supervisor(backup, "jobs".parse().unwrap()).unwrap(), Signal::KILL).unwrap();
        load.outage_ends();
        load.wait_for_answers(50).unwrap();
        cluster.await_state("jobs", State::Degraded);
    }
    // But each connection hears something between two deaths.
    let report = assert_unharmed(load);
    assert!(report.total.longest_stall_ms <= PROMISED_STALL.as_millis() as f64, "{report}");
}

#[test]
fn a_replica_whose_disk_was_rolled_back_under_it_loses_its_vote() {
    let (cluster, load, [_, backup]) = lose_a_machine(busy_load());
    cluster.lab.save_disk(backup).unwrap();
    load.wait_for_answers(500).unwrap();
    load.outage_begins();
    cluster.lab.restart_daemon(backup, || cluster.lab.roll_back_disk(backup)).unwrap();
    await_value(|| cluster.status("jobs"), |status| says(status, "back to compare logs"));
    let lost = [1, 2, 3].map(Machine::Node).into_iter().find(|node| !cluster.lab.is_running(*node)).unwrap();
    cluster.lab.fault(Action::Restart, &[lost.into()]).unwrap();
    load.outage_ends();
    assert_unharmed(load);
}

#[test]
fn beside_a_dead_machine_the_gateways_vouch_for_another_that_reboots() {
    let (cluster, load, survivors) = lose_a_machine(busy_load());
    for victim in survivors {
        load.outage_begins();
        cluster.lab.fault(Action::Restart, &[victim.into()]).unwrap();
        load.outage_ends();
        load.wait_for_answers(500).unwrap();
    }
    assert_unharmed(load);
}

#[test]
fn a_gateway_that_is_lost_beside_a_dead_machine_is_dropped_and_may_return_in_the_others_place() {
    let (cluster, load, [primary, _]) = lose_a_machine(light_load());
    let [first, second] = [1, 2].map(Machine::Gateway);
    load.outage_begins();
    cluster.lab.fault(Action::Kill, &[second.into()]).unwrap();
    cluster.await_route_via(&[1]);
    await_value(
        || fs::read_to_string(cluster.lab.log(primary)).unwrap(),
        |log| log.contains("does without g2"),
    );
    cluster.lab.fault(Action::Restart, &[primary.into()]).unwrap();
    load.outage_ends();
    load.wait_for_answers(200).unwrap();

    load.outage_begins();
    cluster.lab.fault(Action::Kill, &[first.into()]).unwrap();
    cluster.lab.fault(Action::Restart, &[second.into()]).unwrap();
    cluster.await_route_via(&[2]);
    load.wait_for_answers(200).unwrap();
    load.outage_ends();
    assert_unharmed(load);
}

/// A daemon tries the members in turn, so these are the two that it would take longest to give up.
#[test]
fn a_gateway_vouches_in_time_though_it_has_just_lost_its_member_of_etcd_and_the_next() {
    let (cluster, load, [primary, _]) = lose_a_machine(busy_load());
    let (gateway, members) = (Machine::Gateway(1), [1, 2, 3].map(Machine::Etcd));
    let log = fs::read_to_string(cluster.lab.log(gateway)).unwrap();
    let last = log.rsplit("connected to etcd member=").next().unwrap();
    let own = members.iter().position(|it| last.starts_with(&format!("{}:", it.address()))).unwrap();
    load.outage_begins();
    cluster.lab.fault(Action::Restart, &[primary.into()]).unwrap();
    load.outage_ends();
    cluster.lab.partition(&[gateway.into()], &[own, own + 1].map(|it| members[it % 3].into())).unwrap();
    load.wait_for_answers(500).unwrap();
    assert_unharmed(load);
}

#[test]
fn after_a_reboot_beside_a_dead_machine_an_operators_word_keeps_the_connections() {
    let (cluster, load, [primary, _]) = lose_a_machine(busy_load());
    load.outage_begins();
    // A gateway that has restarted vouches for nothing.
    cluster.lab.fault(Action::Kill, &[primary.into()]).unwrap();
    cluster.lab.fault(Action::Restart, &[Machine::Gateway(1).into(), primary.into()]).unwrap();
    await_value(|| cluster.status("jobs"), |status| says(status, "back to compare logs"));
    await_value(|| cluster.status("jobs"), |status| says(status, "awaited as witnesses: g1)"));
    let answers = load.answers();
    let offer = cluster.ok("recover jobs");
    assert!(offer.contains("--trust-disks") && offer.contains("answered updates are lost"), "{offer}");
    assert_eq!(load.answers(), answers);
    assert!(cluster.ok("recover jobs --trust-disks").contains("answered updates are lost"));
    load.outage_ends();
    assert_unharmed(load);
}

/// In `memory` mode, where two replicas that ended with their sandboxes would have been the end.
#[test]
fn a_service_whose_sandbox_fails_on_every_machine_holds_says_why_and_keeps_its_state() {
    let cluster = three_nodes();
    let jobs = cluster.run_dispatch("jobs", "--durability memory", "--heap 16M");
    let load = cluster.load(&[jobs], busy_load());
    let (before, is_cured) = (cluster.await_state("jobs", State::Protected), AtomicBool::new(false));
    let kill_programs = || {
        while !is_cured.load(Ordering::Relaxed) {
            let programs =
                (1..=3).flat_map(|it| cluster.lab.program_processes(Machine::Node(it), before.name));
            programs.for_each(|pid| _ = kill_process(pid, Signal::KILL));
            thread::sleep(Duration::from_millis(10));
        }
    };
    let is_held = |status: &_| says(status, "4 tries in a row to run the program have failed: ");
    load.outage_begins();
    let held = thread::scope(|scope| {
        scope.spawn(kill_programs);
        let held = scope.spawn(|| await_value(|| cluster.status("jobs"), is_held)).join();
        is_cured.store(true, Ordering::Relaxed);
        held.unwrap()
    });
    load.outage_ends();
    assert!(held.term.0 <= before.term.0 + 20, "{held:?}");
    assert_unharmed(load);
}
