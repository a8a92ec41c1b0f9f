//! What a fleet's scripts use: reports as JSON, and racks in the place of nodes.

use std::fs;

use control::fleet::NodeState;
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
