//! Rollouts that are interrupted, repeated or disturbed, and changes that only seem to work.

use std::fs;

use control::health::State;
use rustix::process::{Pid, Signal, kill_process};

use super::health::{AILING, cluster_with, count, tell};
use super::rollouts::begin;
use crate::harness::{TestCluster, await_value};
use crate::lost_etcd::wipe_and_reclaim;

/// A server that ends with status 0 when it is told to crash.
const POLITE: &str = "--copy ailing:/ailing -- sh -c 'python3 -S /ailing threads; true'";
const APPLY: &str = "apply -f fleet --allow-restart";
const CASUALTY: &str = "a has failed since its update";

fn lines(names: &[&str], options: &str) -> String {
    String::from_iter(names.iter().map(|name| format!("{name} {options} {POLITE}\n")))
}

fn write(cluster: &TestCluster, names: &[&str], options: &str) {
    fs::write(cluster.scratch("fleet"), lines(names, options)).unwrap();
}

fn end_canary(cluster: &TestCluster) {
    let _client = tell(cluster, "a", "crash\n");
    cluster.await_state("a", State::Exited);
}

#[test]
fn a_canary_that_ends_while_nobody_watches_fails_the_next_command() {
    let cluster = cluster_with(&lines(&["a", "b"], ""));
    let [_, other] = ["a", "b"].map(|name| cluster.connect(name, 7));
    write(&cluster, &["a", "b"], "-e NEW=1");
    drop(begin(&cluster, &format!("{APPLY} --healthy-for 10m")));
    end_canary(&cluster);
    for names in [&["a"][..], &["a", "b"]] {
        write(&cluster, names, "-e NEW=1");
        cluster.refused(&format!("{APPLY} --healthy-for 0"), CASUALTY);
    }
    assert_eq!(count(&other), 1);

    cluster.ok("restart a");
    assert_eq!(cluster.ok(&format!("{APPLY} --healthy-for 0")), "0 started, 1 updated, 1 unchanged\n");
    assert_eq!(cluster.ok(&format!("{APPLY} --healthy-for 10m")), "0 started, 2 unchanged\n");
}

#[test]
fn a_server_that_had_crashed_does_not_pass_a_release_that_exits_with_0() {
    let datagrams = "-- python3 -Suc 'import signal, socket; it = socket.socket(type=socket.SOCK_DGRAM); \
        it.bind((\"\", 53)); print(\"bound\"); signal.pause()'";
    let cluster = cluster_with(&format!("{}udp {datagrams}\njob -- sleep 600", lines(&["a", "b"], "")));
    let other = cluster.connect("b", 7);
    end_canary(&cluster);
    await_value(|| cluster.ok("logs udp"), |log| log.contains("bound"));
    cluster.ok("kill udp --signal KILL");
    let apply = format!("{APPLY} --healthy-for 10m");
    // The last has never had a port.
    cluster.ok("kill job --signal KILL");
    for name in ["a", "udp", "job"] {
        cluster.await_state(name, State::Exited);
        fs::write(cluster.scratch("fleet"), format!("{name} -- true\nb -- true")).unwrap();
        cluster.refused(&apply, &format!("{name} exited with status 0"));
    }
    assert_eq!(count(&other), 1);

    fs::write(cluster.scratch("fleet"), "job --job -- true").unwrap();
    cluster.ok(&apply);
}

#[test]
fn a_job_that_has_listened_and_finished_stops_no_rollout() {
    let fleet = |options| lines(&["a"], "--job --label new=1") + &lines(&["b"], options);
    let cluster = cluster_with(&fleet(""));
    cluster.ok("update a --label new=2");
    cluster.ok("update a --label new=1");
    end_canary(&cluster);
    fs::write(cluster.scratch("fleet"), fleet("-e NEW=1")).unwrap();
    assert_eq!(cluster.ok(&format!("{APPLY} --healthy-for 0")), "0 started, 1 updated, 1 unchanged\n");
    assert!(cluster.ok("spec a").contains(" --job "));
    cluster.ok("update a --allow-restart -- true");
    cluster.refused("update a --allow-restart --job=false -- true again", "give it --job");
}

#[test]
fn a_service_that_has_lost_its_verdict_goes_first_however_well_it_looks() {
    let cluster = cluster_with(&lines(&["a", "b"], ""));
    let other = cluster.connect("b", 7);
    write(&cluster, &["a", "b"], "-e NEW=1");
    drop(begin(&cluster, &format!("{APPLY} --healthy-for 10m")));
    wipe_and_reclaim(&cluster);
    await_value(|| cluster.command("reclaim").status().unwrap(), |_| cluster.fleet().services.len() == 2);
    drop(["a", "b"].map(|name| cluster.await_state(name, State::Protected)));
    // Whether it has the new options already or not, `begin` sees it watched before any other.
    for options in ["-e NEW=1", "-e NEW=2"] {
        write(&cluster, &["b", "a"], options);
        drop(begin(&cluster, &format!("{APPLY} --healthy-for 10m")));
    }
    assert_eq!(count(&other), 1);
}

#[test]
fn a_new_label_hides_no_canary_that_has_ended_and_lost_its_verdict() {
    let cluster = cluster_with(&lines(&["a", "b"], ""));
    let other = cluster.connect("b", 7);
    write(&cluster, &["a", "b"], "-e NEW=1");
    drop(begin(&cluster, &format!("{APPLY} --healthy-for 10m")));
    wipe_and_reclaim(&cluster);
    await_value(|| cluster.command("reclaim").status().unwrap(), |_| cluster.fleet().services.len() == 2);
    drop(["a", "b"].map(|name| cluster.await_state(name, State::Protected)));
    end_canary(&cluster);
    write(&cluster, &["a", "b"], "-e NEW=1 --label site=west");
    cluster.refused(APPLY, CASUALTY);
    assert_eq!(count(&other), 1);
}

#[test]
fn a_failed_canary_stops_the_next_command_after_a_reclaim() {
    let check = "--health-cmd 'test ! -e /tmp/ill' --health-interval 200ms --health-start-period 5m";
    let cluster = cluster_with(&lines(&["a", "b"], check));
    let await_health = |wanted| await_value(|| cluster.status("a").health.to_string(), |it| it == wanted);
    let other = cluster.connect("b", 7);
    write(&cluster, &["a", "b"], &format!("{check} -e NEW=1"));
    let (_rollout, said) = begin(&cluster, &format!("{APPLY} --healthy-for 10m"));
    await_health("healthy");
    assert_eq!(count(&cluster.connect("a", 7)), 1);
    cluster.ok("exec a -- touch /tmp/ill");
    assert!(String::from_iter(said).contains("is left running"));

    wipe_and_reclaim(&cluster);
    await_value(|| cluster.command("reclaim").status().unwrap(), |_| cluster.fleet().services.len() == 2);
    drop(["a", "b"].map(|name| cluster.await_state(name, State::Protected)));
    await_health("unhealthy");
    cluster.refused(&format!("{APPLY} --healthy-for 0"), CASUALTY);
    // Nor is it taken for a job that has finished.
    end_canary(&cluster);
    cluster.refused(&format!("{APPLY} --healthy-for 0"), CASUALTY);
    assert_eq!(count(&other), 1);
}

#[test]
fn a_limit_that_has_ended_its_canary_reaches_no_other_service() {
    let cluster = cluster_with(&lines(&["a", "b"], ""));
    for limit in ["--memory 200M", "--connect-to none"] {
        drop(["a", "b"].map(|name| cluster.connect(name, 7)));
        let before = cluster.ok("spec b");
        write(&cluster, &["a", "b"], limit);
        let (_rollout, said) = begin(&cluster, &format!("{APPLY} --healthy-for 10m"));
        end_canary(&cluster);
        let said = String::from_iter(said);
        cluster.refused(&format!("{APPLY} --healthy-for 0"), "`understudy start a`");
        assert!(said.contains("Its update is undone") && said.contains("`understudy start a`"), "{said}");
        assert_eq!(cluster.ok("spec b"), before);
        cluster.ok("start a");
    }
    // It is tried again before any other, and alone.
    write(&cluster, &["b", "a"], "--connect-to none");
    drop(begin(&cluster, &format!("{APPLY} --healthy-for 10m --canary 2")));
}

#[test]
fn a_failed_canary_counts_though_it_has_other_labels_and_looks_well_again() {
    let check = "--health-cmd 'test ! -e /tmp/ill' --health-interval 200ms --health-start-period 5m";
    let cluster = cluster_with(&lines(&["a", "b"], &format!("--label v=1 {check}")));
    let await_health = |wanted| await_value(|| cluster.status("a").health.to_string(), |it| it == wanted);
    let (other, update) =
        (cluster.connect("b", 7), "update -l v=1 --allow-restart --label v=2 -e NEW=1 --healthy-for");
    let (_rollout, said) = begin(&cluster, &format!("{update} 10m"));
    await_health("healthy");
    assert_eq!(count(&cluster.connect("a", 7)), 1);
    cluster.ok("exec a -- touch /tmp/ill");
    assert!(String::from_iter(said).contains("is left running"));
    cluster.ok("exec a -- rm /tmp/ill");
    await_health("healthy");
    cluster.ok("update a --label seen=yes");
    cluster.refused(&format!("{update} 0"), CASUALTY);
    assert_eq!(count(&other), 1);
}

#[test]
fn an_undo_to_options_that_had_failed_brings_back_their_verdict() {
    let check = "--health-cmd 'test ! -e /tmp/ill' --health-interval 200ms --health-start-period 5m";
    let cluster = cluster_with(&lines(&["a", "b"], &format!("{check} --memory 300M")));
    let other = cluster.connect("b", 7);
    let ask_for = |memory| write(&cluster, &["a", "b"], &format!("{check} -e NEW=1 --memory {memory}M"));
    ask_for(300);
    let (_rollout, said) = begin(&cluster, &format!("{APPLY} --healthy-for 10m"));
    await_value(|| cluster.status("a").health.to_string(), |health| health == "healthy");
    assert_eq!(count(&cluster.connect("a", 7)), 1);
    cluster.ok("exec a -- touch /tmp/ill");
    assert!(String::from_iter(said).contains("is left running"));
    for (memory, outcome) in [(400, "is undone"), (400, "is undone"), (500, "is undone"), (300, CASUALTY)] {
        ask_for(memory);
        cluster.refused(APPLY, outcome);
    }
    assert_eq!(count(&other), 1);
}

#[test]
fn a_rollout_that_stops_with_no_failure_undoes_nothing() {
    let cluster = cluster_with(&lines(&["a", "b"], ""));
    write(&cluster, &["a", "b"], "-e NEW=1");
    let (rollout, mut said) = begin(&cluster, &format!("{APPLY} --healthy-for 8s --undo-on-failure"));
    assert!(said.next().unwrap().starts_with("waiting until b"));
    let pid = Pid::from_child(&rollout.0);
    kill_process(pid, Signal::STOP).unwrap();
    let client = cluster.connect("a", 7);
    assert_eq!(count(&client), 1);
    cluster.ok("stop b");
    kill_process(pid, Signal::CONT).unwrap();
    let said = String::from_iter(said);
    assert!(said.contains("stopped with 2 of 2 updated"), "{said}");
    assert_eq!(count(&client), 2);
}

#[test]
fn a_server_must_come_back_to_each_port_that_it_has_named() {
    let datagrams = "import os, signal, socket; it = socket.socket(type=socket.SOCK_DGRAM); \
        it.bind((\"\", int(os.environ[\"PORT\"]))); print(\"bound\"); signal.pause()";
    let cluster =
        cluster_with(&format!("high -e PORT=50051 {AILING}\nudp -e PORT=53 -- python3 -Suc '{datagrams}'"));
    drop(cluster.connect("high", 50051));
    await_value(|| cluster.ok("logs udp"), |log| log.contains("bound"));
    for (name, port) in [("high", "port 50051"), ("udp", "UDP port 53")] {
        let update = format!("update {name} --allow-restart -e PORT=54 --healthy-for 0 --healthy-within 2s");
        cluster.refused(&update, &format!("has yet to listen at {port} again"));
        await_value(|| cluster.status(name).health.to_string(), |health| health == "healthy");
        cluster.refused(&format!("update {name} --allow-restart -- true"), "exited with status 0");
    }
}

#[test]
fn unset_takes_only_a_variables_name() {
    let cluster = cluster_with("app -e A=1 -e B=2 -- sleep 600");
    cluster.refused("update app --allow-restart --unset A=1", "--unset A");
    cluster.refused("update app --allow-restart --unset A,B", "--unset A");
    let said = cluster.command("update app --allow-restart --unset C").output().unwrap();
    assert!(said.status.success() && String::from_utf8_lossy(&said.stderr).contains("app has no variable C"));
}
