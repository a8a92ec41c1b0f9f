//! Backups and exports of a program that has been told to end.

use std::thread;

use control::health::State;

use super::three_nodes;
use crate::harness::{TestCluster, await_value};
use crate::operating::Companion;

const SLOW_TO_END: &str =
    r#"sh -c 'trap "echo ending; sleep 3; exit" TERM; echo ready; while :; do sleep 0.1; done'"#;

fn await_lines(cluster: &TestCluster, line: &str, count: usize) {
    await_value(|| cluster.ok("logs app"), |log| log.lines().filter(|it| *it == line).count() == count);
}

#[test]
fn those_that_are_taken_during_a_restart_bring_back_a_program_that_runs() {
    let cluster = three_nodes();
    cluster.ok(&format!("run app -- {SLOW_TO_END}"));
    await_lines(&cluster, "ready", 1);
    thread::scope(|scope| {
        scope.spawn(|| cluster.ok("restart app"));
        await_lines(&cluster, "ending", 1);
        scope.spawn(|| cluster.ok("export app saved"));
        cluster.ok("backup app --to vault");
    });
    for command in ["restore app --from vault", "import app saved"] {
        cluster.ok("rm --force app");
        cluster.ok(command);
        await_lines(&cluster, "ready", 2);
        cluster.await_state("app", State::Protected);
    }
}

#[test]
fn the_last_backup_of_a_running_program_outlasts_its_end_its_removal_and_a_namesake() {
    let (cluster, backup) = (three_nodes(), "backup app --to vault --keep 1");
    let listed =
        || Vec::from_iter(cluster.ok("restore app --from vault --list").lines().skip(1).map(String::from));
    cluster.ok("run app -- sleep 600");
    cluster.ok(backup);
    let running = listed().remove(0);
    for (commands, left) in [(&["stop app"][..], 2), (&["rm app", "run app -- sleep 600"], 3)] {
        commands.iter().chain(&[backup; 2]).for_each(|command| drop(cluster.ok(command)));
        assert_eq!((&listed()[0], listed().len()), (&running, left));
    }
}

#[test]
fn a_service_that_is_being_removed_is_not_backed_up() {
    let cluster = three_nodes();
    let _removal = begin_endless(&cluster, "rm");
    cluster.refused("backup app --to vault --keep 1", "it is being removed");
}

#[test]
fn a_long_grace_keeps_no_other_service_from_its_next_backup() {
    let cluster = three_nodes();
    cluster.ok("run other -- sleep 600");
    let _restart = begin_endless(&cluster, "restart");
    let said = std::fs::File::create(cluster.scratch("said")).unwrap();
    let _rounds =
        Companion(cluster.command("backup --all --to vault --every 1s").stdout(said).spawn().unwrap());
    let said = || std::fs::read_to_string(cluster.scratch("said")).unwrap();
    await_value(said, |it| it.matches("other is backed up").count() > 1);
}

/// Its program has been told to end, and takes all of a long grace.
fn begin_endless(cluster: &TestCluster, command: &str) -> Companion {
    cluster.ok(&format!("run app -- {}", SLOW_TO_END.replace("sleep 3; exit", ":")));
    await_lines(cluster, "ready", 1);
    let command = Companion(cluster.command(&format!("{command} app --grace 10m")).spawn().unwrap());
    await_lines(cluster, "ending", 1);
    command
}

#[test]
fn those_of_a_program_that_keeps_restarting_do_not_displace_the_last_good_one() {
    let cluster = three_nodes();
    let program = "echo ready; [ -e /tmp/ran ] && exit 1; touch /tmp/ran; echo sound; exec sleep 600";
    cluster.ok(&format!("run app --restart on-failure -- sh -c '{program}'"));
    await_lines(&cluster, "sound", 1);
    let back_up = || {
        cluster.ok("backup app --to vault --keep 1");
        Vec::from_iter(cluster.ok("restore app --from vault --list").lines().skip(1).map(str::to_owned))
    };
    let good = back_up().remove(0);
    cluster.ok("kill -s KILL app");
    await_value(|| cluster.ok("logs app"), |log| log.matches("ready\n").count() > 1);
    let kept = back_up();
    assert!(kept.len() == 2 && kept.contains(&good), "{kept:?}");
}
