//! `maintain` and `cordon`.

use control::fleet::NodeState;
use control::health::State;
use lab::dev::Layout;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

fn four_nodes() -> TestCluster {
    TestCluster::with(Layout { nodes: 4, racks: 4, impatient: true, ..Layout::default() })
}

#[test]
fn a_node_in_maintenance_keeps_its_seat_through_a_reboot_and_copies_only_what_has_changed() {
    const HEAP: u64 = 128 << 20;
    let cluster = four_nodes();
    let target = cluster.run_dispatch("depot", "", &format!("--heap {HEAP}"));
    let before = await_value(
        || cluster.status("depot"),
        |it| it.state == State::Protected && it.memory > HEAP / 10 * 9,
    );
    let (load, away) = (cluster.load(&[target], light_load()), before.primary.unwrap());

    // Its heap is full by then.
    load.wait_for_answers(200).unwrap();
    cluster.refused("maintain n9", "no node named n9");
    cluster.ok(&format!("maintain {}", cluster.node(away).rack));
    assert_eq!((cluster.node(away).state, cluster.node(away).primaries), (NodeState::Maintenance, 0));
    cluster.refused(&format!("maintain {}", before.backups[0]), "depot would have no majority");
    cluster.ok(&format!("dev fault kill {away}"));
    await_value(|| cluster.fleet().is_alive(away), |is_alive| !is_alive);
    // Longer than this controller waits for any other node.
    load.wait_for_answers(3 * u64::from(light_load().rate)).unwrap();
    let meanwhile = cluster.status("depot");
    assert!(meanwhile.members == before.members && meanwhile.reason.unwrap().contains("in maintenance"));

    cluster.ok(&format!("dev fault restart {away}"));
    cluster.ok(&format!("maintain {away} --done"));
    let (after, received) = (cluster.status("depot"), cluster.bytes_received(machine(away)));
    assert_eq!(
        (after.state, after.members, cluster.node(away).state),
        (State::Protected, before.members, NodeState::Up)
    );
    println!("{away} received {received} bytes");
    assert!(received < HEAP / 10, "{received} bytes");
    assert_unharmed(load);
}

#[test]
fn of_two_that_ask_at_once_one_is_refused_and_the_other_is_replaced_when_its_time_is_over() {
    let cluster = four_nodes();
    let load = cluster.load(&[cluster.run_dispatch("depot", "", "--heap 4M")], light_load());
    let before = cluster.await_state("depot", State::Protected);
    let spare = cluster.fleet().nodes.into_keys().find(|node| !before.members.contains(node)).unwrap();
    cluster.ok(&format!("cordon {spare}"));
    assert_eq!(cluster.node(spare).state, NodeState::Cordoned);
    cluster.refused(&format!("drain {}", before.backups[0]), "cordoned or in maintenance: 1");
    cluster.ok(&format!("uncordon {spare}"));

    let ask = |node| (node, cluster.command(&format!("maintain {node} --for 12s")).spawn().unwrap());
    let outcomes = [before.backups[0], before.backups[1]]
        .map(ask)
        .map(|(node, mut it)| it.wait().unwrap().success().then_some(node));
    let [away] = Vec::from_iter(outcomes.into_iter().flatten())[..] else { panic!("{outcomes:?}") };
    cluster.ok(&format!("dev fault kill {away}"));
    await_value(|| cluster.status("depot"), |it| it.state == State::Protected && it.members.contains(&spare));
    assert_eq!(cluster.node(away).maintenance, None);
    assert_unharmed(load);
}

#[test]
fn the_maintenance_of_a_node_with_no_replica_ends() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("maintain n1");
    let mut done = cluster.command("maintain n1 --done").spawn().unwrap();
    await_value(|| done.try_wait().unwrap(), Option::is_some);
    assert!(done.wait().unwrap().success());
}
