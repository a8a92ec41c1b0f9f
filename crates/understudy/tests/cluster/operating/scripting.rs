//! What a fleet's scripts use: reports as JSON, and racks in the place of nodes.

use std::fs;
use std::process::Stdio;

use control::fleet::NodeState;
use control::health::State;
use lab::dev::Layout;
use serde_json::{Value, json};

use crate::harness::TestCluster;

#[test]
fn reports_come_as_json_and_a_rack_is_drained_by_its_name() {
    let cluster = TestCluster::with(Layout { nodes: 5, ..Layout::default() });
    let report =
        |command: &str| serde_json::from_str::<Value>(&cluster.ok(&format!("{command} --json"))).unwrap();
    cluster.ok("run job --env KEY=hidden -- sleep infinity");
    assert_eq!(report("top")[0]["name"], "job");
    let spec = report("spec");
    assert!(spec[0]["words"].as_array().unwrap().ends_with(&[json!("sleep"), json!("infinity")]), "{spec}");
    assert!(!spec.to_string().contains("hidden"));

    for (lines, effects) in [
        (
            "job --env KEY=hidden -- sleep infinity",
            json!([{"name": "job", "effect": "none", "differences": []}]),
        ),
        (
            "new -- true\njob --env KEY=other -- sleep infinity",
            json!([
                {"name": "job", "effect": "restart", "differences": ["--env KEY: changed"]},
                {"name": "new", "effect": "start", "differences": []},
            ]),
        ),
    ] {
        fs::write(cluster.scratch("fleet"), lines).unwrap();
        assert_eq!(report("apply -f fleet --dry-run"), effects);
    }

    cluster.refused("drain r9", "no node named r9");
    let racks_in = |state| {
        Vec::from_iter(
            cluster.lab.nodes().unwrap().into_iter().filter(|it| it.state == state).map(|it| it.rack),
        )
    };
    cluster.ok("drain r1");
    assert_eq!(racks_in(NodeState::Drained), ["r1", "r1"]);
    cluster.ok("undrain r1");
    assert_eq!(racks_in(NodeState::Drained), [""; 0]);
}

#[test]
fn a_command_whose_output_goes_nowhere_does_all_of_its_work() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let into = |output: &dyn Fn() -> Stdio, command: &str| {
        cluster.command(command).stdout(output()).stderr(output()).status().unwrap().code()
    };
    let closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    let full_disk = || Stdio::from(fs::File::create("/dev/full").unwrap());
    let apply = |output: &dyn Fn() -> Stdio, step: u32| {
        let line = |name| format!("{name} --durability memory --env STEP={step} -- sleep 600\n");
        fs::write(cluster.scratch("fleet"), ["a", "b", "c"].map(line).concat()).unwrap();
        let code = into(output, "apply -f fleet --allow-restart --healthy-for 1s");
        assert_eq!(cluster.ok("spec --show-env").matches(&format!("STEP={step}")).count(), 3);
        code
    };
    assert_eq!([apply(&closed_pipe, 1), apply(&closed_pipe, 2)], [Some(0); 2]);
    assert_eq!(apply(&full_disk, 3), Some(1));
    for command in ["status", "spec", "events --follow"] {
        assert_eq!([into(&closed_pipe, command), into(&full_disk, command)], [Some(0), Some(1)], "{command}");
    }

    cluster.ok("dev fault kill nodes");
    cluster.ok("dev fault restart nodes");
    super::releases::await_lost_memory(&cluster, "a");
    assert_eq!(into(&closed_pipe, "recover a --accept-loss"), Some(0));
    cluster.await_state("a", State::Protected);
}
