//! Drains: of a whole fleet, several at once, and with a death at each step.

use std::fs;
use std::process::{Child, Stdio};

use control::fleet::{Fleet, NodeState};
use control::health::State;
use control::home::Home;
use control::store::{self, Store, keys};
use etcd_client::Txn;
use lab::dev::{Action, DiskFault, Layout, Machine, Target};
use lab::load::Plan;
use wire::{NodeId, Role};

use crate::census;
use crate::harness::{TestCluster, Turn, assert_unharmed, await_value, light_load, machine};
use crate::sizes::{Size, at_both_sizes};
use crate::turns::cores;

fn start_drain(cluster: &TestCluster, node: NodeId) -> Child {
    cluster.command(&format!("drain {node}")).stdout(Stdio::null()).spawn().unwrap()
}

#[track_caller]
fn await_success(mut drain: Child) {
    assert!(await_value(|| drain.try_wait().unwrap(), Option::is_some).unwrap().success());
}

fn replicas_on_disk(cluster: &TestCluster, node: NodeId) -> usize {
    fs::read_dir(cluster.lab.disk(machine(node)).join("replicas")).unwrap().count()
}

fn drain_each_in_turn(turn: Turn, nodes: u16, primaries_on_each: usize) {
    let cluster = TestCluster::in_turn(
        turn,
        Layout { nodes, instrumented: true, impatient: true, ..Layout::default() },
    );
    let targets = cluster.run_many(usize::from(nodes) * primaries_on_each, "--heap 2M");
    let names: Vec<NodeId> = (1..=nodes).map(|number| format!("n{number}").parse().unwrap()).collect();
    // Balance needn't make them quite even again once one has moved: see journal/bugs/uneven-after-a-stumble.md.
    await_value(
        || cluster.services(),
        |all| {
            let led_by = |node: &NodeId| all.iter().filter(|it| it.primary == Some(*node)).count();
            all.iter().all(|it| it.primary.is_some())
                && (names.iter().all(|node| led_by(node) == primaries_on_each)
                    || all.iter().any(|it| it.term.0 > 1))
        },
    );
    assert!(cluster.services().iter().all(|service| service.racks == 3));
    let load = cluster.load(&targets, Plan { rate: 20, connections: 2, ..light_load() });

    let began = census::now();
    for &node in &names {
        cluster.ok(&format!("drain {node}"));
        assert_eq!((cluster.node(node).state, replicas_on_disk(&cluster, node)), (NodeState::Drained, 0));
        cluster.ok(&format!("undrain {node}"));
    }
    let ended = census::now();
    load.wait_for_answers(20).unwrap();
    let epochs = census::epochs_by_copies(&cluster.lab, began..ended);
    println!("epochs by number of copies, in {} s: {epochs:?}", (ended - began) / 1_000_000);
    assert_eq!(epochs.keys().next(), Some(&3), "{epochs:?}");

    // The census does see a dip.
    cluster.ok("dev fault kill n1");
    load.wait_for_answers(20).unwrap();
    let killed = census::now();
    assert_unharmed(load);
    assert!(census::epochs_by_copies(&cluster.lab, ended..killed).contains_key(&2));
}

fn every_node_of_a_full_cluster_is_drained_in_turn_with_never_fewer_than_three_copies(size: Size) {
    match size {
        Size::Full => drain_each_in_turn(Turn::on(8), 4, 8),
        Size::Small => drain_each_in_turn(Turn::wait(), 4, 3),
    }
}
at_both_sizes!(every_node_of_a_full_cluster_is_drained_in_turn_with_never_fewer_than_three_copies);

#[test]
#[cfg_attr(feature = "under-16-cores", ignore = "needs 16 cores")]
fn draining_each_node_of_a_full_cluster_of_six_harms_no_client() {
    assert!(cores() >= 16, "skip it with `--features understudy/under-16-cores`, as `make test` does");
    drain_each_in_turn(Turn::on(16), 6, 8);
}

#[test]
fn all_of_a_services_nodes_are_drained_at_once() {
    let cluster = TestCluster::with(Layout { instrumented: true, ..Layout::default() });
    let load = cluster.load(&cluster.run_many(4, "--heap 4M"), Plan { rate: 50, ..light_load() });
    let drained = *cluster.services()[0].members.as_array::<3>().unwrap();

    let began = census::now();
    drained.map(|node| start_drain(&cluster, node)).into_iter().for_each(await_success);
    let ended = census::now();
    assert_eq!(drained.map(|node| replicas_on_disk(&cluster, node)), [0; 3]);
    assert_unharmed(load);
    let epochs = census::epochs_by_copies(&cluster.lab, began..ended);
    assert_eq!(epochs.keys().next(), Some(&3), "{epochs:?}");
}

#[test]
fn gateways_that_have_lost_etcd_follow_a_service_to_nodes_that_they_never_heard_of() {
    let cluster = TestCluster::start();
    let load = cluster.load(&cluster.run_many(1, "--heap 4M"), light_load());
    cluster.lab.partition(&[Target::Gateways], &[Target::Etcd]).unwrap();
    for node in cluster.services()[0].members {
        cluster.ok(&format!("drain {node}"));
    }
    load.wait_for_answers(200).unwrap();
    cluster.ok(&format!("dev fault kill {}", cluster.await_state("s0", State::Protected).primary.unwrap()));
    assert_unharmed(load);
}

#[test]
fn a_successor_with_a_slow_disk_does_not_hold_up_a_drain() {
    let cluster = TestCluster::start();
    let load = cluster.load(&cluster.run_many(1, "--heap 4M"), light_load());
    let drain = Drain::held_at(&cluster, Step::Vacating);
    for node in cluster.fleet().nodes.into_keys().filter(|node| *node != drain.target) {
        cluster.lab.set_disk_fault(machine(node), None).unwrap();
    }
    await_success(drain.command);
    assert_unharmed(load);
}

/// The controller is paused, so the test writes what it would if it changed its mind at just that moment.
#[test]
fn a_replica_that_is_wanted_again_just_after_its_dismissal_keeps_its_process() {
    let cluster = TestCluster::start();
    let load = cluster.load(&cluster.run_many(1, "--heap 4M"), light_load());
    let Drain { mut command, source, target, controller, .. } = Drain::held_at(&cluster, Step::HandedOver);
    command.kill().and_then(|()| command.wait()).unwrap();
    let (process, mut service) =
        (cluster.supervisor("s0", source), cluster.survey().services.pop_first().unwrap().1);
    let placement = &mut service.placement;
    placement.members = placement.members.map(|member| if member == target { source } else { member });
    (placement.leaving, placement.hand_to) = ([target].into(), None);
    placement.generation += 1;

    let mut keys = Vec::from_iter(service.holders().map(|node| keys::assignment(node, service.id)));
    keys.push(keys::SERVICES.key(service.id));
    let credentials = Home::new(cluster.lab.folder(controller)).unwrap().credentials(Role::Control).unwrap();
    cluster.as_operator(async |_| {
        let member = (Machine::Etcd(1).address(), 2379).into();
        let writes = Vec::from_iter(keys.iter().map(|key| store::put(key, &service)));
        Ok(Store::new(&[member], &credentials).client(member).await?.txn(Txn::new().and_then(writes)).await?)
    });
    await_value(|| cluster.survey(), |fleet| fleet.health(&service).is_vouched_for(source));
    assert_eq!(cluster.supervisor("s0", source), process);
    assert_unharmed(load);
}

/// What has happened so far in the drain of a primary.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// The drain is recorded, and the controller has not acted on it.
    Asked,
    /// The source is trying to hand over to a backup, before anything is copied. That backup is the target.
    Vacating,
    /// The target is chosen, and has not heard so.
    Placed,
    /// The target has part of the image.
    Copying,
    /// No backup was fit to take over. The target votes beside the source, which is trying to hand over.
    HandingOver,
    /// Another is primary, and the controller has not heard so.
    HandedOver,
    /// The source is no longer wanted, and has not deleted its replica.
    Released,
}

#[derive(Clone, Copy)]
enum Victim {
    Source,
    Target,
    Controller,
}

/// Slower than a primary waits for its successor, and fast enough to stay current.
const SLOW: Option<DiskFault> = Some(DiskFault::Slow(250));

/// The drain of the only service's primary.
struct Drain<'a> {
    cluster: &'a TestCluster,
    command: Child,
    source: NodeId,
    /// The other node of the source's rack.
    target: NodeId,
    controller: Machine,
}

impl<'a> Drain<'a> {
    /// Begins a drain, and keeps it from getting past `step` by holding back whoever acts next.
    fn held_at(cluster: &'a TestCluster, step: Step) -> Self {
        let (lab, fleet) = (&cluster.lab, cluster.fleet());
        let source = cluster.await_state("s0", State::Protected).primary.unwrap();
        let is_rack_mate = |node: &NodeId| *node != source && fleet.racks_among([*node, source]) == 1;
        let target = fleet.nodes.keys().copied().find(is_rack_mate).unwrap();
        let controller: Machine = fleet.controller.unwrap().parse().unwrap();
        let cut_from_etcd = |node| lab.partition(&[machine(node).into()], &[Target::Etcd]).unwrap();
        match step {
            Step::Asked => lab.fault(Action::Pause, &[controller.into()]).unwrap(),
            Step::Placed | Step::HandedOver => cut_from_etcd(target),
            Step::Copying => {}
            Step::Vacating | Step::HandingOver => {
                let others = fleet.nodes.keys().filter(|node| **node != source);
                others.for_each(|node| lab.set_disk_fault(machine(*node), SLOW).unwrap());
            }
            Step::Released => cut_from_etcd(source),
        }
        let members = fleet.services.values().next().unwrap().placement.members;
        if step == Step::HandingOver {
            // A primary is not handed to a backup that is drained too. The first member is replaced first.
            assert_eq!(members[0], source);
            cluster.as_operator(async |operator| operator.drain(&members).await);
            await_value(|| cluster.fleet(), |fleet| fleet.services.values().any(|it| it.is_held_by(target)));
            cluster.as_operator(async |operator| operator.undrain(&members[1..]).await);
        }
        let mut drain = Self { cluster, command: start_drain(cluster, source), source, target, controller };
        if step == Step::HandedOver {
            drain.await_step(Step::Placed);
            lab.fault(Action::Pause, &[Target::Control]).unwrap();
            lab.heal_all().unwrap();
        }
        let fleet = drain.await_step(step);
        if step == Step::Vacating {
            let service = fleet.services.values().next().unwrap();
            drain.target = service.placement.hand_to.or(fleet.health(service).primary()).unwrap();
        }
        drain
    }

    #[track_caller]
    fn await_step(&self, step: Step) -> Fleet {
        await_value(|| self.cluster.survey(), |fleet| self.is_at(step, fleet))
    }

    fn is_at(&self, step: Step, fleet: &Fleet) -> bool {
        let service = fleet.services.values().next().unwrap();
        let (health, is_leaving) = (fleet.health(service), service.placement.leaving.contains(&self.source));
        let (source, target) = (health.member(self.source), health.member(self.target));
        let has_replica = |node| replicas_on_disk(self.cluster, node) > 0;
        match step {
            Step::Asked => {
                fleet.draining.contains(&self.source) && service.placement.members.contains(&self.source)
            }
            Step::Vacating => {
                service.placement.hand_to.or(health.primary()).is_some_and(|it| it != self.source)
            }
            Step::Placed => is_leaving && service.is_held_by(self.target) && !has_replica(self.target),
            Step::Copying => target.and_then(|it| it.copied_percent).is_some_and(|it| (5..80).contains(&it)),
            Step::HandingOver => health.primary() == Some(self.source) && target.is_some_and(|it| it.voter),
            Step::HandedOver => is_leaving && target.is_some_and(|it| it.voter) && source.is_none(),
            Step::Released => !service.is_held_by(self.source) && has_replica(self.source),
        }
    }
}

fn survives(step: Step, victim: Victim) {
    let rebuild_rate = (step == Step::Copying).then_some(2 << 20);
    let cluster = TestCluster::with(Layout { impatient: true, rebuild_rate, ..Layout::default() });
    let load = cluster.load(&cluster.run_many(1, "--heap 12M"), light_load());
    let (lab, drain) = (&cluster.lab, Drain::held_at(&cluster, step));
    let victim = match victim {
        Victim::Source => machine(drain.source),
        Victim::Target => machine(drain.target),
        Victim::Controller => drain.controller,
    };
    lab.fault(Action::Kill, &[victim.into()]).unwrap();

    lab.heal_all().unwrap();
    for survivor in lab.layout().machines().into_iter().filter(|machine| *machine != victim) {
        lab.fault(Action::Resume, &[survivor.into()]).unwrap();
        lab.set_disk_fault(survivor, None).unwrap();
    }
    await_success(drain.command);
    let status = await_value(
        || cluster.services().remove(0),
        |it| it.state == State::Protected && it.leaving.is_empty(),
    );
    assert!(!status.members.contains(&drain.source), "{status:?}");

    lab.fault(Action::Restart, &[victim.into()]).unwrap();
    await_value(|| replicas_on_disk(&cluster, drain.source), |replicas| *replicas == 0);
    assert_unharmed(load);
}

macro_rules! a_death_at_each_step {
    ($($name:ident: $step:ident,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn survives_the_death_of_its_source() {
                survives(Step::$step, Victim::Source);
            }

            #[test]
            fn survives_the_death_of_its_target() {
                survives(Step::$step, Victim::Target);
            }

            #[test]
            fn survives_the_death_of_the_controller() {
                survives(Step::$step, Victim::Controller);
            }
        }
    )*};
}

a_death_at_each_step! {
    once_asked: Asked,
    while_vacating: Vacating,
    once_placed: Placed,
    while_copying: Copying,
    while_handing_over: HandingOver,
    once_handed_over: HandedOver,
    once_released: Released,
}
