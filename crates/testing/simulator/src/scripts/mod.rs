//! The rare orders of events that the witness is for, played on purpose. The oracle watches them as it does a storm.

mod detection;
mod leases;
mod rallies;
mod recoveries;
mod witnesses;

use std::time::Duration;

use detector::ThreadState;
use replica::{Holding, Input, Mark, Role};
use sabotage::Bug;
use wire::traffic::{Inbound, InboundBody, Stamp};
use wire::witness::{Position, Proof, Record};
use wire::{Durability, Term};

use crate::control::REVIEW_INTERVAL;
use crate::edge::GATEWAYS;
use crate::faults::{Damage, Fault, isolation};
use crate::machine::{Happening, MACHINES, secret_of};
use crate::oracle::EpochId;
use crate::world::{Event, FIRST_ID, World};
use crate::{Failure, Mix, Options};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(1);

/// Plays it in several setups, with the primary, a backup, and another backup that has been off for a moment.
/// The disks were backed up after it went off.
fn with_one_left_behind(script: fn(&mut World, [usize; 3])) {
    prepared_so(|_| {}, script);
}

fn prepared_so(prepare: fn(&mut World), script: fn(&mut World, [usize; 3])) {
    prepared_worlds(prepare, Fault::PowerCut(2)).for_each(|mut world| script(&mut world, [0, 1, 2]));
}

/// The same, but that backup has only been [`parted`], and so keeps its vote.
fn with_one_parted(prepare: fn(&mut World), script: fn(&mut World, [usize; 3])) {
    prepared_worlds(prepare, Fault::Cut(parted(2))).for_each(|mut world| script(&mut world, [0, 1, 2]));
}

/// The links between a machine and the others.
fn parted(machine: usize) -> Vec<(usize, usize)> {
    (0..MACHINES).flat_map(|other| [(machine, other), (other, machine)]).collect()
}

fn prepared_worlds(prepare: fn(&mut World), fault: Fault) -> impl Iterator<Item = World> {
    let worlds = (0..20).map(|seed| World::new(seed, Options { mix: Mix::OldDisks, ..Options::default() }));
    worlds.filter(|world| world.setup.durability == Durability::Disk).map(move |mut world| {
        prepare(&mut world);
        world.create().unwrap();
        world.inflict(fault.clone());
        world.run_for(SECOND).unwrap();
        world.back_up_disks();
        world
    })
}

fn leave_one_gateway_out(world: &mut World) {
    (world.edges[1].is_listed, world.setup.reported_share) = (false, 0.0);
    world.strike([Fault::KillGateway(1)]);
}

impl World {
    /// Until the first release of the next term.
    fn time_failover(&mut self, fault: Fault) -> Duration {
        let (began, term) = (self.now, self.oracle.releasing);
        self.strike([fault]);
        while self.oracle.releasing == term {
            assert!(self.now < began + 3 * SECOND);
            self.run_for(STEP).unwrap();
        }
        self.now - began
    }

    pub fn boot_and_wait(&mut self, machines: &[usize]) {
        machines.iter().for_each(|index| self.repair(Damage::Down(*index)));
        self.run_for(5 * SECOND).unwrap();
    }

    #[track_caller]
    fn assert_answers_lost(&self, index: usize) {
        let holding = self.machines[index].status().unwrap().holding;
        assert!(matches!(holding, Some(Holding::AnswersLost(_))), "{holding:?}");
    }
}

#[test]
fn a_gateway_that_missed_the_rally_refuses_its_primary_and_the_service_says_so() {
    with_one_left_behind(|world, all @ [primary, backup, _]| {
        world.run_for(SECOND).unwrap();
        world.strike([Fault::RollBack(primary), Fault::RollBack(backup)]);
        let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
        all.into_iter().for_each(|index| world.repair(Damage::Down(index)));
        world.run_for(2 * SECOND).unwrap_err();
        assert!(world.oracle.has_undetectable_loss);

        world.heeds_oracle = false;
        let let_out = world.edges.each_ref().map(|edge| edge.let_out);
        cuts.into_iter().for_each(|cut| world.repair(cut));
        world.run_for(3 * SECOND).unwrap();
        world.assert_answers_lost(world.primary().unwrap());
        assert_eq!(world.edges.each_ref().map(|edge| edge.let_out), let_out);
    });
}

#[test]
fn what_only_an_operator_has_seen_is_not_forgotten_by_a_majority() {
    with_one_parted(
        |_| {},
        |world, [primary, backup, lagging]| {
            world.setup.reported_share = 1.0;
            // The gateways hear of nothing beyond the disks' backups.
            let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
            world.run_for(SECOND / 10).unwrap();
            world.back_up_disks();
            world.run_for(3 * SECOND).unwrap();
            let holding = world.machines[primary].status().unwrap().holding;
            world.strike([Fault::PowerCut(primary), Fault::RollBack(backup)]);
            cuts.into_iter().for_each(|cut| world.repair(cut));
            world.repair(Damage::Cut(parted(lagging)));
            world.boot_and_wait(&[backup]);
            assert!(world.primary().is_some());
            assert_eq!(holding, Some(Holding::NoWitness));
        },
    );
}

#[test]
fn two_old_disks_do_not_pass_for_sound_once_a_deposed_primary_has_fed_them() {
    for mut world in prepared_worlds(|_| {}, Fault::Prefer(0)) {
        world.run_for(SECOND).unwrap();
        let deposed = world.primary().unwrap();
        let cut = world.strike([isolation(deposed, true, true)]);
        world.run_for(2 * SECOND).unwrap();
        let old_disks = (0..3).filter(|it| *it != deposed).map(Fault::RollBack);
        let damage = world.strike(old_disks.chain((0..GATEWAYS).map(Fault::KillGateway)));
        // A message that is still on its way would tell a new gateway how far the log had come.
        world.run_for(SECOND / 100).unwrap();
        damage.into_iter().chain(cut).for_each(|it| world.repair(it));
        world.run_for(4 * SECOND).unwrap();
        world.strike([0, 1, 2].map(Fault::PowerCut));
        world.boot_and_wait(&[0, 1, 2]);
        assert!(matches!(world.machines[deposed].status().unwrap().holding, Some(Holding::DisksLost(_))));
    }
}

#[test]
fn a_new_gateway_lets_nothing_out_that_an_old_disks_gateways_would_not_know_of() {
    with_one_parted(leave_one_gateway_out, |world, [primary, backup, lagging]| {
        let cuts = world.strike([isolation(MACHINES, true, true)]);
        world.run_for(SECOND / 10).unwrap();
        world.back_up_disks();
        world.edges[1].is_listed = true;
        world.repair(Damage::GatewayDown(1));
        world.spread_placement();
        world.run_for(4 * SECOND).unwrap();
        world.strike([Fault::PowerCut(primary), Fault::RollBack(backup), Fault::KillGateway(1)]);
        // A last request to record may still be on its way to the first gateway, which would then rightly object.
        world.run_for(SECOND / 10).unwrap();
        // No node that is left lists it.
        world.edges[1].is_listed = false;
        world.spread_placement();
        cuts.into_iter().chain([Damage::Cut(parted(lagging))]).for_each(|cut| world.repair(cut));
        world.boot_and_wait(&[backup]);
        assert!(world.primary().is_some());
    });
}

#[test]
fn a_gateway_that_was_forgotten_since_an_old_disks_time_vouches_for_nothing() {
    with_one_parted(
        |_| {},
        |world, [primary, backup, lagging]| {
            let downs = world.strike([Fault::ReplaceGateway(1)]);
            downs.into_iter().for_each(|down| world.repair(down));
            world.run_for(3 * SECOND).unwrap();
            world.strike([Fault::PowerCut(primary), Fault::RollBack(backup)]);
            world.repair(Damage::Cut(parted(lagging)));
            world.boot_and_wait(&[backup]);
            assert_eq!(world.primary(), None);
        },
    );
}

#[test]
fn an_old_disk_and_an_empty_one_hold_the_service_though_the_gateways_have_restarted() {
    with_one_left_behind(|world, all @ [old, empty, lagging]| {
        world.run_for(SECOND).unwrap();
        world.strike([Fault::RollBack(old), Fault::Wipe(empty)]);
        let downs = world.strike([Fault::KillGateway(0), Fault::KillGateway(1)]);
        // A message that is still on its way would tell a new gateway how far the log had come.
        world.run_for(SECOND / 10).unwrap();
        downs.into_iter().for_each(|down| world.repair(down));
        world.boot_and_wait(&all);
        let lost = vec![world.machines[empty].node];
        assert_eq!(world.machines[lagging].status().unwrap().holding, Some(Holding::DisksLost(lost)));
    });
}

#[test]
fn two_old_disks_hold_the_service_when_only_the_gateways_know_better() {
    let report_nothing = |world: &mut World| world.setup.reported_share = 0.0;
    prepared_so(report_nothing, |world, all @ [primary, backup, _]| {
        world.run_for(4 * SECOND).unwrap();
        world.strike([Fault::RollBack(primary), Fault::RollBack(backup)]);
        world.boot_and_wait(&all);
        world.assert_answers_lost(primary);
    });
}

#[test]
#[should_panic = "a stale replica was promoted"]
fn a_gateway_that_is_no_witness_is_caught() {
    sabotage::choose(Bug::GatewayForgetsCommits);
    two_old_disks_hold_the_service_when_only_the_gateways_know_better();
}

#[test]
#[should_panic = "a stale replica was promoted"]
fn a_rally_that_counts_an_empty_disk_is_caught() {
    sabotage::choose(Bug::CountAnyDisk);
    an_old_disk_and_an_empty_one_hold_the_service_though_the_gateways_have_restarted();
}

#[test]
#[should_panic = "a stale replica was promoted"]
fn a_report_to_an_operator_that_has_no_witness_is_caught() {
    sabotage::choose(Bug::CommitUnwitnessed);
    what_only_an_operator_has_seen_is_not_forgotten_by_a_majority();
}

#[test]
fn a_lie_about_the_last_term_of_all_needs_the_groups_secret_and_is_undone_by_a_recovery() {
    with_one_left_behind(|world, [primary, _, lagging]| {
        world.boot_and_wait(&[lagging]);
        let committed = Position { term: Term((u64::MAX << 40) - 1), index: 1 };
        let sealed_by = |machine| {
            let proof = Proof { follows: None, seal: secret_of(machine).seal(FIRST_ID, committed, None) };
            InboundBody::Witness {
                question: None,
                record: Record { committed, proof, ..Record::default() }.into(),
            }
        };
        for body in [InboundBody::Ask, sealed_by(lagging), sealed_by(primary)] {
            assert_eq!(world.machines[primary].status().unwrap().holding, None);
            let message = Inbound {
                service: FIRST_ID,
                term: committed.term,
                stamp: Stamp { session: 0, nanos: 0, lease_millis: 0 },
                admitted: Default::default(),
                source: Default::default(),
                body,
            };
            world.happen(primary, Happening::Input(Input::Gateway { from: world.edges[0].id, message }));
            world.run_for(SECOND).unwrap();
        }
        world.assert_answers_lost(primary);
        world.recover().unwrap();
    });
}

#[test]
fn a_gateway_that_missed_the_rally_refuses_its_primarys_successor_too() {
    with_one_left_behind(|world, all @ [primary, backup, _]| {
        world.run_for(5 * SECOND).unwrap();
        world.strike([Fault::RollBack(primary), Fault::RollBack(backup)]);
        let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
        (world.heeds_oracle, world.is_loaded) = (false, false);
        world.boot_and_wait(&all);
        world.strike([Fault::KillProgram(world.primary().unwrap())]);
        world.run_for(3 * SECOND).unwrap();

        let let_out = world.edges.each_ref().map(|edge| edge.let_out);
        cuts.into_iter().for_each(|cut| world.repair(cut));
        world.is_loaded = true;
        world.run_for(10 * SECOND).unwrap();
        assert_eq!(world.edges.each_ref().map(|edge| edge.let_out), let_out);
        world.assert_answers_lost(world.primary().unwrap());
    });
}

/// The only gateway is forgotten while it is only cut off, and another lets answers out. Then it is back, the primary
/// is off, and the backup that had kept up has a disk from before all that.
fn replace_the_gateway_and_roll_back(world: &mut World, [primary, backup, lagging]: [usize; 3]) {
    let cuts = world.strike([isolation(MACHINES, true, true)]);
    world.run_for(SECOND / 10).unwrap();
    world.back_up_disks();
    (world.edges[0].is_listed, world.edges[1].is_listed) = (false, true);
    world.repair(Damage::GatewayDown(1));
    world.spread_placement();
    world.run_for(4 * SECOND).unwrap();
    world.strike([Fault::PowerCut(primary), Fault::RollBack(backup)]);
    cuts.into_iter().chain([Damage::Cut(parted(lagging))]).for_each(|damage| world.repair(damage));
}

#[test]
fn a_gateway_that_was_forgotten_while_it_was_only_cut_off_does_not_vouch_for_its_successor() {
    with_one_parted(leave_one_gateway_out, |world, machines @ [_, backup, _]| {
        replace_the_gateway_and_roll_back(world, machines);
        world.strike([Fault::KillGateway(1)]).into_iter().for_each(|down| world.repair(down));
        world.edges[0].is_listed = true;
        world.boot_and_wait(&[backup]);
        assert_eq!(world.primary(), None);
    });
}

#[test]
fn a_forgotten_gateway_vouches_for_no_old_disk_while_etcd_is_down() {
    with_one_parted(leave_one_gateway_out, |world, machines @ [_, backup, _]| {
        replace_the_gateway_and_roll_back(world, machines);
        world.strike([Fault::EtcdOutage, Fault::KillGateway(1)]);
        world.boot_and_wait(&[backup]);
        assert_eq!(world.primary(), None);
    });
}

#[test]
fn a_forgotten_gateway_that_is_listed_again_in_its_successors_place_vouches_for_no_old_disk() {
    with_one_parted(leave_one_gateway_out, |world, machines @ [_, backup, _]| {
        replace_the_gateway_and_roll_back(world, machines);
        world.strike([Fault::KillGateway(1)]);
        world.run_for(SECOND).unwrap();
        (world.edges[0].is_listed, world.edges[1].is_listed) = (true, false);
        world.spread_placement();
        world.boot_and_wait(&[backup]);
        assert_eq!(world.primary(), None);
    });
}

/// The second gateway is listed and the first forgotten, and these machines hear of neither.
fn replace_the_gateway_behind(world: &mut World, out_of_touch: &[usize]) {
    (world.edges[0].is_listed, world.edges[1].is_listed) = (false, true);
    world.repair(Damage::GatewayDown(1));
    (0..MACHINES).filter(|it| !out_of_touch.contains(it)).for_each(|it| world.learn_placement(it));
    world.run_for(4 * SECOND).unwrap();
}

/// A gateway and a backup are cut off together. The gateway may then be replaced. The primary's machine dies with any new
/// gateway, the other backup's disk goes back, and the two that were cut off return. Says whether the service went on.
fn return_to_an_old_disk(world: &mut World, is_replaced: bool, is_restored: bool) -> Result<bool, Failure> {
    let [primary, backup, lagging] = [0, 1, 2];
    let cuts = world.strike([isolation(MACHINES, true, true)]);
    world.run_for(SECOND / 10)?;
    world.back_up_disks();
    if is_replaced {
        replace_the_gateway_behind(world, &[lagging]);
        assert!(world.edges[1].let_out > EpochId::default());
    }
    world.strike([Fault::PowerCut(primary), Fault::KillGateway(1), Fault::RollBack(backup)]);
    // A cluster need have no other nodes, which might remember the new gateway.
    world.strike([3, 4].map(Fault::PowerCut));
    if is_restored {
        (world.edges[0].is_listed, world.edges[1].is_listed) = (true, false);
        world.known_gateways.clear();
    }
    cuts.into_iter()
        .chain([Damage::Cut(parted(lagging)), Damage::Down(backup)])
        .for_each(|it| world.repair(it));
    world.run_for(5 * SECOND).map(|()| world.primary().is_some())
}

/// A limit that `docs/reference/fault-model.md` states. In the first and the last case, every disk and memory that
/// answers has what it had when the disks were backed up. The first is only a reboot beside a dead machine, and must
/// be survived.
#[test]
fn a_restored_etcd_and_an_old_disk_can_not_be_told_from_a_gateway_that_was_never_replaced() {
    let play = |is_replaced, is_restored| {
        let worlds = prepared_worlds(leave_one_gateway_out, Fault::Cut(parted(2)));
        worlds.map(move |mut world| return_to_an_old_disk(&mut world, is_replaced, is_restored))
    };
    assert!(play(false, false).all(|outcome| outcome == Ok(true)));
    assert!(play(true, false).all(|outcome| outcome == Ok(false)));
    assert!(
        play(true, true)
            .all(|outcome| outcome.is_err_and(|it| it.0.contains("a stale replica was promoted")))
    );
}

#[test]
fn a_primary_with_an_old_list_of_gateways_lets_nothing_out_behind_the_new_ones_back() {
    with_one_parted(leave_one_gateway_out, |world, [primary, out_of_touch, lagging]| {
        let old_is_cut = world.strike([isolation(MACHINES, true, true)]);
        replace_the_gateway_behind(world, &[out_of_touch]);
        let new_is_cut = world.strike([isolation(MACHINES + 1, true, true)]);
        world.run_for(SECOND / 10).unwrap();
        world.back_up_disks();
        world.strike([Fault::KillProgram(primary)]);
        world.run_for(SECOND).unwrap();
        old_is_cut.into_iter().for_each(|cut| world.repair(cut));
        world.run_for(4 * SECOND).unwrap();

        world.strike([Fault::PowerCut(out_of_touch), Fault::RollBack(primary), Fault::KillGateway(0)]);
        new_is_cut.into_iter().chain([Damage::Cut(parted(lagging))]).for_each(|cut| world.repair(cut));
        world.boot_and_wait(&[primary]);
        assert!(world.primary().is_some());
    });
}

#[test]
fn backups_with_an_old_list_of_gateways_fail_over_without_etcd() {
    with_one_parted(leave_one_gateway_out, |world, [primary, backup, third]| {
        world.repair(Damage::Cut(parted(third)));
        world.strike([Fault::KillGateway(0)]);
        replace_the_gateway_behind(world, &[backup, third]);
        world.strike([Fault::EtcdOutage, Fault::PowerCut(primary)]);
        world.run_for(SECOND).unwrap();
        let let_out = world.edges[1].let_out;
        world.run_for(3 * SECOND).unwrap();
        assert!(world.edges[1].let_out > let_out);
    });
}

#[test]
fn a_service_whose_only_gateway_dies_with_a_copy_goes_on_when_another_takes_its_place() {
    prepared_so(leave_one_gateway_out, |world, [_, backup, _]| {
        world.strike([Fault::KillGateway(0)]);
        replace_the_gateway_behind(world, &[]);
        assert!(world.edges[1].let_out > EpochId::default());
        // The first is no longer asked for its word.
        world.strike([Fault::PowerCut(backup)]);
        world.boot_and_wait(&[backup]);
        assert_eq!(world.machines[world.primary().unwrap()].status().unwrap().holding, None);
    });
}

#[test]
fn a_reboot_beside_a_dead_machine_holds_only_for_as_long_as_etcd_is_down() {
    with_one_left_behind(|world, [_, backup, _]| {
        world.run_for(3 * SECOND).unwrap();
        world.strike([Fault::EtcdOutage, Fault::PowerCut(backup)]);
        world.boot_and_wait(&[backup]);
        assert!(world.machines[backup].status().unwrap().role != Role::Backup);
        world.repair(Damage::EtcdDown);
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(world.machines[world.primary().unwrap()].status().unwrap().holding, None);
    });
}

#[test]
fn a_service_that_holds_for_long_has_no_gateway_read_etcd() {
    for faults in [vec![Fault::PowerCut(0)], vec![Fault::KillGateway(1)]] {
        for mut world in prepared_worlds(|_| {}, Fault::PowerCut(2)) {
            world.strike(faults.iter().cloned().chain([Fault::PowerCut(1)]));
            world.boot_and_wait(&[1]);
            world.run_for(10 * SECOND).unwrap();
            // Nothing takes a gateway's wish now.
            world.strike([Fault::EtcdOutage]);
            world.run_for(2 * SECOND).unwrap();
            assert!(world.machines[1].status().unwrap().holding.is_some());
            assert!(!world.edges[0].gateway.as_mut().unwrap().take_questioned());
        }
    }
}

/// Two old disks rally while the first gateway, which alone knows better, is cut off. Their log then outgrows its
/// record, under two primaries.
fn outgrow_a_record(world: &mut World, all @ [primary, backup, _]: [usize; 3]) {
    world.run_for(SECOND / 2).unwrap();
    world.strike([Fault::RollBack(primary), Fault::RollBack(backup)]);
    let cuts = world.strike([isolation(MACHINES, true, true)]);
    // Or the primary's last packets could tell the second gateway, after its restart, what it is to forget.
    world.run_for(SECOND / 100).unwrap();
    world.strike([Fault::KillGateway(1)]).into_iter().for_each(|down| world.repair(down));
    // Nothing can notice the loss until the first gateway is back.
    world.heeds_oracle = false;
    world.boot_and_wait(&all);
    world.reconnect_clients();
    world.run_for(5 * SECOND).unwrap();
    world.strike(world.primary().map(Fault::KillProgram));
    world.run_for(3 * SECOND).unwrap();

    let let_out = world.edges[0].let_out;
    cuts.into_iter().for_each(|cut| world.repair(cut));
    world.run_for(10 * SECOND).unwrap();
    assert_eq!(world.edges[0].let_out, let_out, "it let out a second history");
    world.assert_answers_lost(world.primary().unwrap());
}

#[test]
fn a_gateway_that_missed_a_rally_refuses_a_history_that_has_outgrown_its_record() {
    with_one_left_behind(outgrow_a_record);
}

#[test]
fn a_gateway_that_missed_a_rally_refuses_it_though_the_old_disks_have_forgotten_its_term() {
    with_one_left_behind(|world, machines| {
        world.strike(world.primary().map(Fault::KillProgram));
        world.run_for(2 * SECOND).unwrap();
        outgrow_a_record(world, machines);
    });
}

#[test]
fn what_all_voters_stored_out_of_the_gateways_reach_is_not_forgotten_by_two_old_disks() {
    with_one_left_behind(|world, [primary, backup, third]| {
        world.boot_and_wait(&[third]);
        world.setup.reported_share = 1.0;
        let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
        world.run_for(SECOND / 10).unwrap();
        world.back_up_disks();
        world.run_for(3 * SECOND).unwrap();
        world.strike([Fault::RollBack(primary), Fault::RollBack(backup), Fault::PowerCut(third)]);
        cuts.into_iter().for_each(|cut| world.repair(cut));
        world.boot_and_wait(&[primary, backup]);
        assert_eq!(world.primary(), None);
    });
}

#[test]
fn a_whole_copy_from_a_source_that_has_just_lost_its_disk_spoils_no_image() {
    let keep_little = |world: &mut World| world.setup.limits.log = 0;
    prepared_so(keep_little, |world, [primary, backup, lagging]| {
        world.strike([Fault::PowerCut(backup)]);
        world.boot_and_wait(&[backup]);
        world.repair(Damage::Down(lagging));
        for _ in 0..40_000 {
            if let Some(copy) = world.machines[lagging].process.as_ref().and_then(|it| it.copy) {
                let outcome = Some((Mark::default(), Some(EpochId::default())));
                world.happen(lagging, Happening::Imported { copy, outcome });
                assert!(world.machines[lagging].process.as_ref().unwrap().replica.last().index > 0);
                world.strike([Fault::PowerCut(primary), Fault::PowerCut(backup)]);
                (world.gone, world.oracle.saved_data_may_be_lost) = (vec![primary, backup], true);
                world.run_for(3 * SECOND).unwrap();
                return world.recover().unwrap();
            }
            world.run_for(SECOND / 20_000).unwrap();
        }
        panic!("no copy began");
    });
}

#[test]
fn a_backups_full_disk_does_not_hold_a_service_whose_primary_has_rebooted() {
    with_one_left_behind(|world, [primary, backup, lagging]| {
        world.boot_and_wait(&[lagging]);
        world.strike([Fault::FullDisk(backup), Fault::PowerCut(primary)]);
        world.boot_and_wait(&[primary]);
        world.clients.iter_mut().for_each(|client| client.restart_timing(world.now));
        world.run_for(4 * SECOND).unwrap();
        world.check_stalls("the reboot").unwrap();
    });
}

#[test]
fn disks_from_before_an_order_to_recover_an_empty_copy_do_not_pass_for_sound_ones() {
    let mut world = prepared_worlds(|_| {}, Fault::PowerCut(2)).next().unwrap();
    world.strike([0, 1, 2].map(Fault::Wipe));
    (0..3).for_each(|index| world.machines[index].is_assigned = true);
    world.boot_and_wait(&[0, 1, 2]);
    (0..3).for_each(|index| world.learn_placement(index));
    // Here a group has the secret of the machine that makes one, and the first had machine 0's.
    world.order_recovery();
    world.run_for(15 * SECOND).unwrap();
    assert_eq!(world.last_id, FIRST_ID);
    world.repair(Damage::CommandRuns);
    world.run_for(5 * SECOND).unwrap();
    let mut damage = world.strike([0, 1, 2].map(Fault::RollBack));
    damage.extend(world.strike([Fault::WipeGateway(0)]));
    damage.into_iter().for_each(|it| world.repair(it));
    world.run_for(5 * SECOND).unwrap();
}
