//! The executables that `make build` makes. Those of the other tests differ: they have hooks, a disk that
//! can be made to fail and less optimization, and they unwind where these abort.

use std::path::Path;
use std::time::{Duration, Instant};

use control::health::State;
use control::status::ServiceStatus;
use lab::dev::{Action, Layout, Target};
use lab::load::{Load, Plan};

use crate::excuses::Excuse;
use crate::harness::{TestCluster, Turn, UNDERSTUDY, assert_unharmed, await_value};
use crate::sizes::{Size, at_both_sizes};

fn the_release_build_survives_a_crash_a_drain_and_a_power_cut(size: Size) {
    let program = Path::new(UNDERSTUDY).ancestors().nth(2).unwrap().join("release/understudy");
    assert!(program.exists(), "build it first: make build");
    let layout = Layout { nodes: 4, volatile_disks: false, ..Layout::default() };
    let cluster = TestCluster::of_program(&program, Turn::on_the_real_disk(8), layout);
    let jobs = cluster.run_dispatch("jobs", "--durability disk", "--heap 16M --journal /tmp/journal");
    let targets = [jobs, cluster.run_redis("kv", "--durability disk")];
    let start_load = || cluster.load(&targets, Plan { saves: 0.02, ..size.load() });
    let settle = |load: &Load| {
        size.await_flow(load, 1);
        let is_settled = |it: &ServiceStatus| it.state == State::Protected && it.leaving.is_empty();
        await_value(|| cluster.services(), |all| all.iter().all(is_settled));
    };

    let load = start_load();
    settle(&load);
    let crashed = cluster.status("jobs").primary.unwrap();
    cluster.ok(&format!("dev fault kill {crashed}"));
    size.await_flow(&load, 1);
    cluster.ok(&format!("dev fault restart {crashed}"));

    settle(&load);
    let drained = cluster.status("kv").primary.unwrap();
    cluster.ok(&format!("drain {drained}"));
    assert!(!cluster.status("kv").members.contains(&drained));
    settle(&load);
    assert_unharmed(load);

    // A load of its own, so that the known bug excuses nothing above.
    let load = start_load();
    settle(&load);
    let began = Instant::now();
    load.outage_begins();
    cluster.lab.fault(Action::Restart, &[Target::Nodes, Target::Etcd, Target::Control]).unwrap();
    load.outage_ends();
    let excuse = Excuse::for_backlog_since(began, Duration::from_secs(20));
    settle(&load);
    match size {
        Size::Full => known_bug::may_show("backlog-after-outage", excuse.verdict_on(load)),
        Size::Small => drop(assert_unharmed(load)),
    }
}
at_both_sizes!(the_release_build_survives_a_crash_a_drain_and_a_power_cut);
