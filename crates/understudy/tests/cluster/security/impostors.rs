//! A node that says it holds a service which is placed elsewhere gets none of the operator's commands for it.

use std::fs;
use std::process::{Output, Stdio};

use control::fleet::{Fleet, Service};
use control::health::State;
use control::status::NodeStatus;
use control::store::keys;
use hosting::folder::{self, Folder};
use lab::dev::{Layout, Machine};
use node::{Assignment, NodeAddress};
use wire::{NodeId, Role, ServiceId};

use super::doors::credentials_of;
use super::rights::etcd_as;
use super::visitor::issue;
use crate::harness::{TestCluster, await_value, machine};

/// Runs `app`, and starts the node that has no part in it with what `forge` makes of its assignment.
fn with_impostor(
    forge: impl Fn(Assignment, NodeAddress) -> Vec<Assignment>,
) -> (TestCluster, Service, Machine) {
    let cluster = TestCluster::with(Layout { nodes: 4, gateways: 1, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let fleet = await_value(|| cluster.fleet(), |fleet| fleet.services.values().all(|it| it.started));
    let service = fleet.services.values().next().unwrap().clone();
    let (&node, record) = fleet.nodes.iter().find(|(node, _)| !service.is_held_by(**node)).unwrap();
    let file = |node, id| Folder(cluster.lab.disk(machine(node))).assignment(id);
    let genuine: Assignment = folder::load(&file(service.placement.members[0], service.id)).unwrap();

    cluster.ok(&format!("dev fault kill {node}"));
    let genuine = Assignment { placement: service.placement.located(), ..genuine };
    let forged = forge(genuine, NodeAddress { node, address: record.address });
    for assignment in &forged {
        let file = file(node, assignment.service);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        folder::save(&file, assignment).unwrap();
    }
    cluster.ok(&format!("dev fault restart {node}"));
    await_value(|| cluster.fleet().ahead.len(), |count| *count == forged.len());
    (cluster, service, machine(node))
}

fn seize(mut assignment: Assignment, impostor: NodeAddress) -> Assignment {
    let placement = &mut assignment.placement;
    (placement.members[0], placement.generation, placement.signature) = (impostor, 1000, None);
    assignment
}

#[track_caller]
fn assert_commands_reach(cluster: &TestCluster, service: &Service) {
    let is_found = |it: &Option<_>| it.is_some();
    let status = await_value(|| cluster.lab.status_of("app").ok(), is_found).unwrap();
    assert_eq!(status.members, service.placement.members);
    assert_eq!(cluster.ok("exec app -- echo here"), "here\n");
}

#[test]
fn without_the_control_plane_commands_follow_no_strangers_placement_or_namesake() {
    let (cluster, service, _) = with_impostor(|genuine, impostor| {
        let seized = seize(genuine, impostor);
        vec![Assignment { service: ServiceId(u64::MAX), ..seized.clone() }, seized]
    });
    assert_commands_reach(&cluster, &service);
    cluster.ok("dev fault kill control");
    assert_commands_reach(&cluster, &service);
}

#[test]
fn a_stranger_neither_gets_nor_blocks_a_service_that_etcd_has_lost() {
    let (cluster, service, _) = with_impostor(|genuine, impostor| vec![seize(genuine, impostor)]);
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 4);
    assert_commands_reach(&cluster, &service);
    assert_eq!(cluster.ok("reclaim"), "app is reclaimed\n");
    assert_eq!(cluster.await_state("app", State::Protected).members, service.placement.members);
}

#[test]
fn reclaim_hands_no_service_to_a_stranger_on_its_own_word() {
    let (cluster, service, impostor) = with_impostor(|genuine, impostor| vec![seize(genuine, impostor)]);
    cluster.refused(&format!("reclaim --trust {impostor}"), &format!("revoke node {impostor}"));
    assert_eq!(cluster.fleet().services[&service.id].placement.members, service.placement.members);
}

#[test]
fn a_node_can_not_pose_as_a_service_whose_nodes_are_silent() {
    let (cluster, service, _) = with_impostor(|genuine, impostor| vec![seize(genuine, impostor)]);
    assert_commands_reach(&cluster, &service);
    let own = service.placement.members.map(|node| node.to_string()).join(" ");
    cluster.ok(&format!("dev fault kill control {own}"));
    cluster.refused("status app", "no node that answers holds app");
}

/// Runs `app`, with a file and a log that say `old`.
fn with_old_state(nodes: u16) -> TestCluster {
    with_old_state_in("disk", nodes, 1)
}

fn with_old_state_in(durability: &str, nodes: u16, gateways: u16) -> TestCluster {
    let cluster = TestCluster::with(Layout { nodes, gateways, ..Layout::default() });
    cluster.ok(&format!("run app --durability {durability} -- sh -c 'echo old | tee /tmp/note; sleep 600'"));
    await_value(|| cluster.ok("logs app"), |logs| logs == "old\n");
    // A backup that restarts applies an epoch only if a later entry says that it is committed.
    cluster.ok("exec app -- true");
    cluster.await_state("app", State::Protected);
    cluster
}

/// Once `app` has left the `former` nodes, kills its own and the control plane, and brings those back.
fn leave_only(cluster: &TestCluster, former: &[NodeId]) {
    leave_only_after("restart", cluster, former);
}

fn leave_only_after(repair: &str, cluster: &TestCluster, former: &[NodeId]) {
    let is_left =
        |fleet: &Fleet| fleet.services.values().all(|it| former.iter().all(|node| !it.is_held_by(*node)));
    let fleet = await_value(|| cluster.fleet(), is_left);
    let own = Vec::from_iter(fleet.services.values().flat_map(Service::holders).map(|it| it.to_string()));
    cluster.ok(&format!("dev fault kill etcd control {}", own.join(" ")));
    former.iter().for_each(|node| drop(cluster.ok(&format!("dev fault {repair} {node}"))));
    let has_replica = |node: &NodeStatus| former.contains(&node.name) && node.memory_used > 0;
    let heard = || cluster.lab.nodes().unwrap_or_default().into_iter().filter(has_replica).count();
    await_value(heard, |count| *count == former.len());
}

/// As if the commands were given on another machine.
fn forget_placements(cluster: &TestCluster) {
    fs::remove_file(cluster.lab.home().cache_folder().join("placements.json")).unwrap();
}

#[track_caller]
fn assert_nothing_is_read_or_sent(cluster: &TestCluster) {
    fs::write(cluster.scratch("secret"), "secret").unwrap();
    let commands =
        ["cp app:/tmp/note note", "export app saved", "logs app", "exec app -- true", "cp secret app:/tmp/"];
    assert_all_are_refused(cluster, &commands);
    assert!(cluster.status("app").reason.unwrap().contains("moved on"));
}

#[track_caller]
fn assert_all_are_refused(cluster: &TestCluster, commands: &[&str]) {
    // Each waits for the silent.
    let running =
        Vec::from_iter(commands.iter().map(|it| cluster.command(it).stderr(Stdio::piped()).spawn().unwrap()));
    for Output { status, stderr, .. } in running.into_iter().map(|it| it.wait_with_output().unwrap()) {
        let said = String::from_utf8_lossy(&stderr);
        assert!(!status.success() && said.contains("can't tell where app is"), "{said}");
    }
}

#[test]
fn a_node_that_has_left_a_service_can_not_pose_as_it_while_its_nodes_are_silent() {
    let cluster = with_old_state(4);
    let former = cluster.status("app").backups[0];
    cluster.ok(&format!("dev fault kill {former}"));
    cluster.as_operator(async |cluster| cluster.drain(&[former]).await);
    leave_only(&cluster, &[former]);
    assert!(!cluster.status("app").members.contains(&former));
    assert_nothing_is_read_or_sent(&cluster);
    assert_eq!(cluster.ok(&format!("cp --trust {former} app:/tmp/note known")), "");

    // It now looks just like a last survivor.
    forget_placements(&cluster);
    assert_nothing_is_read_or_sent(&cluster);
    cluster.ok(&format!("cp --trust {former} app:/tmp/note note"));
    assert_eq!(fs::read_to_string(cluster.scratch("note")).unwrap(), "old\n");
    cluster.ok(&format!("export --trust {former} app saved"));
    cluster.ok(&format!("logs --trust {former} app"));

    // Nor does an etcd that has no record bear it out.
    cluster.ok("dev fault wipe etcd control");
    await_value(|| cluster.command(&format!("undrain {former}")).output().unwrap(), |it| it.status.success());
    await_value(|| cluster.fleet().unrecorded().count(), |services| *services == 1);
    assert_nothing_is_read_or_sent(&cluster);
}

#[test]
fn two_nodes_that_a_recovery_has_left_behind_can_not_pose_as_the_service() {
    let cluster = with_old_state(5);
    let former = cluster.status("app").backups;
    cluster.ok(&format!("dev fault kill {} {}", former[0], former[1]));
    cluster.await_state("app", State::Holding);
    await_value(|| cluster.command("recover app --accept-loss").status().unwrap(), |it| it.success());
    leave_only(&cluster, &former);
    assert_nothing_is_read_or_sent(&cluster);

    forget_placements(&cluster);
    assert_all_are_refused(&cluster, &["cp app:/tmp/note note", "export app saved", "logs app"]);
    cluster.ok(&format!("cp --trust {} app:/tmp/note note", former[0]));
    assert_eq!(fs::read_to_string(cluster.scratch("note")).unwrap(), "old\n");
}

#[test]
fn a_pair_that_was_cut_off_during_a_recovery_can_not_pose_as_the_service() {
    assert_a_pair_that_was_cut_off_is_refused("disk");
}

#[test]
fn a_pair_that_was_cut_off_during_a_recovery_can_not_pose_as_the_service_in_memory_mode() {
    assert_a_pair_that_was_cut_off_is_refused("memory");
}

fn assert_a_pair_that_was_cut_off_is_refused(durability: &str) {
    let cluster = with_old_state_in(durability, 5, 1);
    let status = cluster.status("app");
    let former = [status.primary.unwrap(), status.backups[0]];
    cluster.ok(&format!("dev fault isolate {} {}", former[0], former[1]));
    cluster.await_state("app", State::Holding);
    await_value(|| cluster.command("recover app --accept-loss").status().unwrap(), |it| it.success());
    leave_only_after("heal", &cluster, &former);
    forget_placements(&cluster);
    assert_all_are_refused(
        &cluster,
        &["logs app", "cp app:/tmp/note note", "export app saved", "exec app -- true"],
    );
    assert_eq!(cluster.ok(&format!("logs --trust {} app", former[0])), "old\n");
}

#[test]
fn a_pair_can_not_pose_as_the_service_through_a_gateway_that_was_off_when_the_recovery_began() {
    let cluster = with_old_state_in("disk", 5, 2);
    let status = cluster.status("app");
    let former = [status.primary.unwrap(), status.backups[0]];
    cluster.ok("dev fault kill g2");
    cluster.ok(&format!("dev fault isolate {} {}", former[0], former[1]));
    cluster.await_state("app", State::Holding);
    let mut recover = cluster.command("recover app --accept-loss").spawn().unwrap();
    await_value(|| cluster.status("app").reason.unwrap_or_default(), |it| it.contains("forget gateway g2"));
    cluster.ok("dev fault restart g2");
    assert!(recover.wait().unwrap().success());
    cluster.ok("dev fault kill g1 g2");
    leave_only_after("heal", &cluster, &former);
    cluster.ok("dev fault restart g2");
    forget_placements(&cluster);
    assert_all_are_refused(&cluster, &["logs app", "exec app -- true"]);
}

#[test]
fn two_that_serve_are_read_without_the_control_plane_and_their_third() {
    let cluster = with_old_state_in("memory", 3, 1);
    cluster.ok(&format!("dev fault kill etcd control {}", cluster.status("app").backups[0]));
    assert_eq!(cluster.ok("logs app"), "old\n");
    assert_eq!(cluster.ok("exec app -- cat /tmp/note"), "old\n");
}

#[test]
fn no_gateway_or_node_keeps_an_address_from_run_by_its_bare_word() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let all = Vec::from_iter(control::home::DEFAULT_SERVICE_NETWORK.hosts().map(|it| (ServiceId(1), it, 0)));
    let (some, most) = all.split_at(all.len() / 3);
    // Both gateways claim its first.
    let shared = &all[some.len() - 1..];
    let claims = [
        (credentials_of(&cluster, Machine::Gateway(2)), keys::UNLISTED, some),
        (issue(&cluster, Role::Gateway), keys::UNLISTED, shared),
        (issue(&cluster, Role::Node), keys::REMEMBERED, &some[..1]),
    ];
    cluster.ok("dev fault kill g2");
    cluster.as_operator(async |_| {
        for (holder, folder, addresses) in &claims {
            let key = folder.key(holder.identity().name());
            etcd_as(holder).await.put(key, serde_json::to_vec(addresses)?, None).await?;
        }
        Ok(())
    });
    // Every call waits for its daemon to have seen the latest decision, and so all that came before.
    cluster.ok("forget gateway g9 --unlisted");
    cluster.ok("run app -- sleep 600");
    assert_eq!(cluster.status("app").address, some[1].1);
    cluster.ok(&format!("run chosen --address {} -- sleep 600", most[0].1));

    // Two are believed, until one of them is revoked.
    for (role, address) in [("node", some[0].1), ("gateway", shared[0].1)] {
        let take_it = format!("run after-{role} --address {address} -- sleep 600");
        cluster.refused(&take_it, "a gateway routes it");
        cluster.ok(&format!("revoke {role} visitor"));
        cluster.ok("forget gateway g9 --unlisted");
        cluster.ok(&take_it);
    }
}

/// Has a gateway's key and a node's say that a service was removed.
fn forge_removal(cluster: &TestCluster, service: &Service) {
    let forged = serde_json::to_vec(&[service.record().tombstone().claim()]).unwrap();
    cluster.as_operator(async |_| {
        for (role, folder) in [(Role::Gateway, keys::UNLISTED), (Role::Node, keys::REMEMBERED)] {
            etcd_as(&issue(cluster, role)).await.put(folder.key("visitor"), forged.clone(), None).await?;
        }
        Ok(())
    });
    // Every call waits for its daemon to have seen the latest decision, and so all that came before.
    cluster.ok("forget gateway g9 --unlisted");
}

#[test]
fn two_stolen_keys_and_a_lost_etcd_end_no_service() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    cluster.ok("exec app -- touch /mine");
    let (id, service) = cluster.fleet().services.pop_first().unwrap();
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.fleet().ahead.get(&id).map(|it| it.len()), |nodes| *nodes == Some(3));
    forge_removal(&cluster, &service);
    let said = String::from_utf8(cluster.command("reclaim").output().unwrap().stderr).unwrap();
    let is_reclaimed = cluster.fleet().services.contains_key(&id);
    known_bug::shows("unsigned-tombstones", if is_reclaimed { Ok(()) } else { Err(said.clone()) });
    assert!(said.contains("it is left running"), "{said}");
    cluster.ok(&format!("reclaim --keep {id}"));
    cluster.await_state("app", State::Protected);
    cluster.ok("exec app -- ls /mine");
}
