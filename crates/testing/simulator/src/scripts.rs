//! The rare orders of events that the witness is for, played on purpose. The oracle watches them as it does a storm.

use std::time::Duration;

use detector::ThreadState;
use replica::{Holding, Input, Mark, Refusal, Role};
use sabotage::Bug;
use wire::traffic::{Inbound, InboundBody, Stamp};
use wire::witness::{Position, Proof, Record};
use wire::{Durability, Term};

use crate::edge::SERVICE_ID;
use crate::faults::{Damage, Fault, isolation};
use crate::machine::{Happening, MACHINES, secret_of};
use crate::oracle::EpochId;
use crate::world::{Event, World};
use crate::{Failure, Mix, Options};

const SECOND: Duration = Duration::from_secs(1);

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
    pub fn strike(&mut self, faults: impl IntoIterator<Item = Fault>) -> Vec<Damage> {
        faults.into_iter().filter_map(|fault| self.inflict(fault)).collect()
    }

    pub fn boot_and_wait(&mut self, machines: &[usize]) {
        machines.iter().for_each(|index| self.repair(Damage::Down(*index)));
        self.run_for(5 * SECOND).unwrap();
    }

    /// The service is idle, and the stale copy reaches only the gateways and the spare machines.
    fn recover_beside_a_majority(&mut self, machines: [usize; 3]) {
        self.recover_beside_a_majority_after(machines, |_| {});
    }

    fn recover_beside_a_majority_after(
        &mut self,
        [primary, backup, stale]: [usize; 3],
        trouble: impl Fn(&mut Self),
    ) {
        self.is_loaded = false;
        let across = |near| [stale, 3, 4].into_iter().flat_map(move |far| [(near, far), (far, near)]);
        self.strike([Fault::Cut([primary, backup].into_iter().flat_map(across).collect())]);
        self.boot_and_wait(&[stale]);
        trouble(self);
        self.order_recovery(stale).unwrap();
        // It has a second machine, with which it could go on.
        self.strike([Fault::Drain(primary)]);
        self.assert_recovery_waits(stale);
    }

    #[track_caller]
    fn assert_recovery_waits(&mut self, index: usize) {
        assert_eq!(self.insist(index, 3 * SECOND), Ok(Ok(())));
        let holding = self.machines[index].status().unwrap().holding;
        assert!(matches!(holding, Some(Holding::StillServed(_))), "{holding:?}");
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
fn a_recovery_waits_while_a_gateway_hears_from_a_majority_even_of_an_idle_service() {
    with_one_left_behind(|world, machines @ [.., stale]| {
        world.recover_beside_a_majority(machines);
        world.run_for(replica::ORDER_LASTS + SECOND).unwrap();
        assert_eq!(world.insist(stale, SECOND), Ok(Err(Refusal::Lapsed)));
    });
}

#[test]
fn a_recovery_waits_beside_an_idle_majority_that_is_far_away() {
    with_one_left_behind(|world, machines| {
        world.recover_beside_a_majority_after(machines, |world| {
            // Each message takes up to twice this. The failure detector gets used to it by and by.
            for millis in 1..=30 {
                world.setup.latency = Duration::from_millis(5 * millis);
                world.run_for(SECOND / 2).unwrap();
            }
            world.run_for(5 * SECOND).unwrap();
        });
    });
}

#[test]
fn a_recovery_waits_for_gateways_that_are_slow_to_answer() {
    with_one_left_behind(|world, machines| {
        world.recover_beside_a_majority_after(machines, |world| {
            let pauses = world.strike([Fault::Pause(MACHINES), Fault::Pause(MACHINES + 1)]);
            pauses.into_iter().for_each(|pause| world.after(2 * SECOND, Event::Repair(pause)));
        });
    });
}

#[test]
fn a_recovery_waits_beside_a_majority_whose_primary_is_busy_for_long() {
    with_one_left_behind(|world, machines @ [primary, _, stale]| {
        world.recover_beside_a_majority_after(machines, |world| {
            world.strike([Fault::Hang(primary, ThreadState::Runnable)]);
        });
        (0..3).for_each(|_| world.assert_recovery_waits(stale));
    });
}

#[test]
fn an_old_disk_and_an_empty_one_hold_the_service_though_the_gateways_have_restarted() {
    with_one_left_behind(|world, all @ [old, empty, lagging]| {
        world.run_for(SECOND).unwrap();
        world.strike([Fault::RollBack(old), Fault::Wipe(empty)]);
        let downs = world.strike([Fault::KillGateway(0), Fault::KillGateway(1)]);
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
            let proof = Proof { follows: None, seal: secret_of(machine).seal(SERVICE_ID, committed, None) };
            InboundBody::Witness {
                question: None,
                record: Record { committed, proof, ..Record::default() }.into(),
            }
        };
        for body in [InboundBody::Ask, sealed_by(lagging), sealed_by(primary)] {
            assert_eq!(world.machines[primary].status().unwrap().holding, None);
            let message = Inbound {
                service: SERVICE_ID,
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
fn a_recovery_that_was_held_up_asks_the_gateways_again() {
    with_one_left_behind(|world, machines @ [.., stale]| {
        world.recover_beside_a_majority(machines);
        let pauses = world.strike([Fault::Pause(stale)]);
        world.run_for(2 * SECOND).unwrap();
        pauses.into_iter().for_each(|pause| world.repair(pause));
        world.assert_recovery_waits(stale);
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

/// Two old disks rally while the first gateway, which alone knows better, is cut off. Their log then outgrows its
/// record, under two primaries.
fn outgrow_a_record(world: &mut World, all @ [primary, backup, _]: [usize; 3]) {
    world.run_for(SECOND / 2).unwrap();
    world.strike([Fault::RollBack(primary), Fault::RollBack(backup)]);
    let cuts = world.strike([isolation(MACHINES, true, true)]);
    world.strike([Fault::KillGateway(1)]).into_iter().for_each(|down| world.repair(down));
    // Nothing can notice the loss until the first gateway is back.
    world.heeds_oracle = false;
    world.boot_and_wait(&all);
    world.clients.iter_mut().for_each(|client| client.reconnect());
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
fn a_recovery_waits_while_a_living_majority_changes_its_primary() {
    with_one_left_behind(|world, machines @ [.., stale]| {
        world.recover_beside_a_majority(machines);
        for _ in 0..3 {
            world.restore_time = 2 * SECOND;
            let primary = (0..2).find(|it| world.machines[*it].status().unwrap().role == Role::Primary);
            world.strike(primary.map(Fault::KillProgram));
            world.assert_recovery_waits(stale);
        }
    });
}

/// All three lose power. Two come back, and the disk of one fills. An order to recover comes to nothing.
fn recover_beside_a_full_disk(world: &mut World, [founder, partner, late]: [usize; 3], full: usize) {
    world.boot_and_wait(&[late]);
    world.is_loaded = false;
    world.run_for(SECOND).unwrap();
    world.strike([founder, partner, late].map(Fault::PowerCut));
    world.boot_and_wait(&[founder, partner]);
    world.strike([Fault::FullDisk(full)]);
    world.order_recovery(founder).unwrap();
    world.run_for(15 * SECOND).unwrap();
    world.is_loaded = true;
}

impl World {
    /// With the late machine, on the operator's word for the disks.
    #[track_caller]
    fn go_on_with(&mut self, machines: &[usize]) {
        self.boot_and_wait(machines);
        self.trust_disks();
        self.run_for(3 * SECOND).unwrap();
        assert!(self.primary().is_some());
    }

    #[track_caller]
    fn assert_first_timeline_goes_on(&mut self) {
        self.run_for(10 * SECOND).unwrap();
        self.await_protection().unwrap();
        assert_eq!(self.oracle.releasing.timeline(), 0);
    }
}

#[test]
fn a_recovery_that_its_founder_could_not_save_does_not_strike_when_that_disk_has_room() {
    with_one_left_behind(|world, machines @ [founder, _, late]| {
        recover_beside_a_full_disk(world, machines, founder);
        world.go_on_with(&[late]);
        world.repair(Damage::FullDisk(founder));
        world.assert_first_timeline_goes_on();
    });
}

#[test]
fn a_recovery_that_its_partner_could_not_save_does_not_strike_when_that_disk_has_room() {
    with_one_left_behind(|world, machines @ [_, partner, late]| {
        recover_beside_a_full_disk(world, machines, partner);
        world.go_on_with(&[late]);
        world.repair(Damage::FullDisk(partner));
        world.assert_first_timeline_goes_on();
    });
}

#[test]
fn a_recovery_that_only_its_founder_has_saved_does_not_strike_when_that_starts_again() {
    let script = |world: &mut World, [founder, partner, late]: [usize; 3], end: fn(usize) -> Fault| {
        world.boot_and_wait(&[late]);
        world.is_loaded = false;
        world.run_for(SECOND).unwrap();
        world.strike([founder, partner, late].map(Fault::PowerCut));
        world.boot_and_wait(&[founder, partner]);
        world.strike([Fault::FullDisk(partner)]);
        world.order_recovery(founder).unwrap();
        world.run_for(3 * SECOND).unwrap();
        assert!(world.machines[founder].status().unwrap().term.timeline() > 0);
        world.strike([end(founder), Fault::PowerCut(partner)]);
        world.repair(Damage::FullDisk(partner));
        world.is_loaded = true;
        world.go_on_with(&[partner, late]);
        world.repair(Damage::Down(founder));
        world.assert_first_timeline_goes_on();
    };
    for end in [Fault::PowerCut, Fault::KillProcess] {
        prepared_worlds(|_| {}, Fault::PowerCut(2)).for_each(|mut world| script(&mut world, [0, 1, 2], end));
    }
}

#[test]
fn a_recovery_that_waits_for_a_disk_yields_to_a_group_that_has_gone_on_meanwhile() {
    with_one_left_behind(|world, [founder, partner, late]| {
        world.boot_and_wait(&[late]);
        world.strike([Fault::PowerCut(late), Fault::PowerCut(founder), Fault::PowerCut(partner)]);
        world.boot_and_wait(&[founder, partner]);
        let best = |it: &usize| world.machines[*it].process.as_ref().unwrap().replica.last();
        let (founder, partner) =
            if best(&founder) < best(&partner) { (partner, founder) } else { (founder, partner) };
        world.strike([Fault::FullDisk(founder)]);
        world.order_recovery(founder).unwrap();
        world.run_for(3 * SECOND).unwrap();
        world.repair(Damage::Down(late));
        for _ in 0..30 {
            world.order(founder, |replica, now| replica.prolong_recovery(now, replica::ORDER_LASTS).is_ok());
            world.trust_disks();
            world.run_for(SECOND / 5).unwrap();
        }
        assert!([Some(partner), Some(late)].contains(&world.primary()));
        world.repair(Damage::FullDisk(founder));
        world.assert_first_timeline_goes_on();
    });
}

#[test]
fn a_recovery_whose_copy_a_newcomer_could_not_save_does_not_strike_after_the_old_group_is_back() {
    with_one_left_behind(|world, [founder, one, other]| {
        world.boot_and_wait(&[other]);
        world.is_loaded = false;
        world.run_for(SECOND).unwrap();
        world.strike([Fault::PowerCut(one), Fault::PowerCut(other)]);
        world.run_for(3 * SECOND).unwrap();
        world.order_recovery(founder).unwrap();
        world.strike([Fault::Drain(one)]);
        let newcomer = world.members().into_iter().max().unwrap();
        while world.machines[newcomer].process.as_ref().is_none_or(|it| it.copy.is_none()) {
            world.run_for(SECOND / 200).unwrap();
        }
        world.strike([Fault::FullDisk(newcomer)]);
        world.run_for(3 * SECOND).unwrap();
        world.strike([Fault::PowerCut(founder)]);
        world.is_loaded = true;
        world.go_on_with(&[one, other]);
        world.repair(Damage::FullDisk(newcomer));
        world.repair(Damage::Down(founder));
        world.assert_first_timeline_goes_on();
    });
}

#[test]
fn a_recovery_whose_partners_disk_fills_up_during_the_copy_ends_with_its_order() {
    with_one_left_behind(|world, [one, other, late]| {
        world.boot_and_wait(&[late]);
        world.strike([one, other, late].map(Fault::PowerCut));
        world.boot_and_wait(&[one, other]);
        let last =
            |world: &World, index: usize| world.machines[index].process.as_ref().unwrap().replica.last();
        let (founder, partner) =
            if last(world, one) < last(world, other) { (other, one) } else { (one, other) };
        world.order_recovery(founder).unwrap();
        while last(world, partner).term.timeline() == 0 {
            world.run_for(SECOND / 20_000).unwrap();
        }
        let full = world.strike([Fault::FullDisk(partner)]);
        world.run_for(20 * SECOND).unwrap();
        if world.primary().is_none() {
            full.into_iter().for_each(|it| world.repair(it));
            world.run_for(5 * SECOND).unwrap();
            assert_eq!(world.primary(), None);
        }
    });
}

/// Its founder fails at some moment of the trial, and is back only after the others have had the time to go on.
/// Says whether they did.
fn strike_a_trial(seed: u64, fault: fn(usize) -> Fault) -> Option<bool> {
    let mut world = World::new(seed, Options { mix: Mix::OldDisks, ..Options::default() });
    (world.setup.durability == Durability::Disk).then_some(())?;
    world.create().unwrap();
    world.strike([0, 1, 2].map(Fault::PowerCut));
    world.boot_and_wait(&[0, 1]);
    let last = |world: &World, index: usize| world.machines[index].process.as_ref().unwrap().replica.last();
    let (founder, partner) = if last(&world, 0) < last(&world, 1) { (1, 0) } else { (0, 1) };
    world.order_recovery(founder).unwrap();
    let watched = if seed.is_multiple_of(3) { founder } else { partner };
    while last(&world, watched).term.timeline() == 0 {
        world.run_for(SECOND / 20_000).unwrap();
    }
    let delay = world.up_to(world.setup.sync_time * u32::from(watched == partner) + 6 * world.setup.latency);
    world.run_for(delay).unwrap();
    let damage = world.strike([fault(founder)]);
    world.run_for(7 * SECOND).unwrap();
    world.boot_and_wait(&[2]);
    let let_out = |world: &World| world.edges.iter().map(|edge| edge.let_out).max().unwrap();
    let before = let_out(&world);
    world.trust_disks();
    world.run_for(4 * SECOND).unwrap();
    let has_gone_on = let_out(&world) > before && world.oracle.term_of(let_out(&world)).timeline() == 0;
    damage.into_iter().for_each(|it| world.repair(it));
    if has_gone_on {
        world.assert_first_timeline_goes_on();
    } else {
        world.run_for(5 * SECOND).unwrap();
        if world.machines.iter().filter_map(|it| it.status()).all(|it| it.holding.is_some()) {
            world.recover().unwrap();
        }
        world.await_protection().unwrap();
    }
    Some(has_gone_on)
}

fn assert_no_trial_strikes_later(fault: fn(usize) -> Fault) {
    let outcomes = Vec::from_iter((0..100).filter_map(|seed| strike_a_trial(seed, fault)));
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_recovery_whose_founder_can_send_nothing_more_does_not_strike_an_old_group_that_has_gone_on() {
    assert_no_trial_strikes_later(|founder| isolation(founder, false, true));
}

#[test]
fn a_recovery_whose_founder_is_cut_off_does_not_strike_an_old_group_that_has_gone_on() {
    assert_no_trial_strikes_later(|founder| isolation(founder, true, true));
}

#[test]
fn a_recovery_whose_founder_stalls_does_not_strike_an_old_group_that_has_gone_on() {
    assert_no_trial_strikes_later(Fault::Pause);
}

#[test]
fn a_recovery_whose_founder_reboots_does_not_strike_an_old_group_that_has_gone_on() {
    assert_no_trial_strikes_later(Fault::PowerCut);
}

/// Two of the three machines are back after a power cut, and the first that is returned has just begun a trial.
fn trials() -> impl Iterator<Item = (World, usize, usize)> {
    let worlds = (0..).map(|seed| World::new(seed, Options { mix: Mix::OldDisks, ..Options::default() }));
    worlds.filter(|world| world.setup.durability == Durability::Disk).take(10).map(|mut world| {
        world.create().unwrap();
        world.strike([0, 1, 2].map(Fault::PowerCut));
        world.boot_and_wait(&[0, 1]);
        let last =
            |world: &World, index: usize| world.machines[index].process.as_ref().unwrap().replica.last();
        let (founder, partner) = if last(&world, 0) < last(&world, 1) { (1, 0) } else { (0, 1) };
        world.order_recovery(founder).unwrap();
        world.step_until(|world| last(world, founder).term.timeline() > 0);
        (world, founder, partner)
    })
}

impl World {
    fn step_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let end = self.now + 10 * SECOND;
        while !condition(self) {
            assert!(self.now < end);
            self.run_for(SECOND / 100_000).unwrap();
        }
    }

    fn is_asked_to_record_a_recovery(&self) -> bool {
        self.edges.iter().any(|edge| edge.told.term.timeline() > 0)
    }

    /// The founder is cut off, these gateways restart, and the old group has its chance. Then the founder is back.
    /// Says whether the old group answered meanwhile.
    fn go_on_without(&mut self, founder: usize, restarting: &[usize]) -> Result<bool, Failure> {
        let cut = self.strike([isolation(founder, true, true)]);
        let down = self.strike(restarting.iter().copied().map(Fault::KillGateway));
        self.run_for(7 * SECOND)?;
        down.into_iter().for_each(|it| self.repair(it));
        let let_out = |world: &Self| world.edges.iter().map(|edge| edge.let_out).max().unwrap();
        let before = let_out(self);
        self.boot_and_wait(&[2]);
        self.trust_disks();
        self.run_for(4 * SECOND)?;
        let has_answered = let_out(self) > before && self.oracle.term_of(let_out(self)).timeline() == 0;
        cut.into_iter().for_each(|it| self.repair(it));
        self.run_for(10 * SECOND)?;
        Ok(has_answered)
    }
}

#[test]
fn a_recovery_that_one_gateway_in_touch_has_missed_does_not_strike_when_the_other_has_restarted() {
    for (mut world, founder, partner) in trials() {
        world.run_for(SECOND / 100_000).unwrap();
        let cut = world.strike([Fault::Cut(vec![(founder, MACHINES + 1), (partner, MACHINES + 1)])]);
        world.step_until(World::is_asked_to_record_a_recovery);
        world.run_for(SECOND).unwrap();
        assert_eq!(world.primary(), None);
        cut.into_iter().for_each(|it| world.repair(it));
        assert!(world.go_on_without(founder, &[0]).unwrap());
        world.assert_first_timeline_goes_on();
    }
}

#[test]
fn a_recovery_does_without_a_gateway_that_dies_during_its_trial() {
    for (mut world, founder, _) in trials() {
        world.strike([Fault::KillGateway(1)]);
        for _ in 0..12 {
            let _ = world.order(founder, |replica, now| replica.prolong_recovery(now, 5 * SECOND));
            world.run_for(SECOND).unwrap();
        }
        assert!(world.primary().is_some() && world.oracle.releasing.timeline() > 0);
    }
}

#[test]
fn a_recovery_whose_founder_reaches_only_gateways_does_not_strike_when_those_have_restarted() {
    for (mut world, founder, partner) in trials() {
        world.step_until(World::is_asked_to_record_a_recovery);
        let cut = world.strike([Fault::Cut(vec![(founder, partner)])]);
        world.run_for(SECOND / 20).unwrap();
        cut.into_iter().for_each(|it| world.repair(it));
        assert!(world.go_on_without(founder, &[0, 1]).unwrap());
        world.assert_first_timeline_goes_on();
    }
}

#[test]
fn a_recovery_that_only_its_founder_knows_to_be_done_does_not_strike_when_all_gateways_have_restarted() {
    let strikes = |(mut world, founder, partner): (World, usize, usize), halves: u32| {
        world.step_until(World::is_asked_to_record_a_recovery);
        world.run_for(world.setup.latency * halves / 2).unwrap();
        let cut = world.strike([Fault::Cut(vec![(founder, partner)])]);
        world.run_for(SECOND / 20).unwrap();
        cut.into_iter().for_each(|it| world.repair(it));
        let failure = world.go_on_without(founder, &[0, 1]).err();
        failure.inspect(|it| assert!(it.0.contains("two histories"), "{it:?}")).is_some()
    };
    let verdict = if (2..10).any(|halves| trials().any(|trial| strikes(trial, halves))) {
        Err("the old group's answers are gone".into())
    } else {
        Ok(())
    };
    known_bug::shows("recovery-that-strikes-later", verdict);
}

#[test]
fn a_recovery_that_fails_at_its_last_moment_needs_no_other_order() {
    let holds = |(mut world, founder, _): (World, usize, usize)| {
        world.step_until(World::is_asked_to_record_a_recovery);
        world.go_on_without(founder, &[]).unwrap();
        let holds = world.machines.iter().filter_map(|it| it.status()).all(|it| it.holding.is_some());
        if holds {
            world.recover().unwrap();
        }
        world.await_protection().unwrap();
        holds
    };
    let verdict = if trials().any(holds) { Err("it holds with all its machines".into()) } else { Ok(()) };
    known_bug::shows("recovery-that-strikes-later", verdict);
}

/// Its founder fails just when the partner has given its own log for a copy, which lacks the last entries.
#[test]
fn a_recovery_that_has_shortened_its_partners_log_does_not_stop_the_old_group() {
    let mut shortened = 0;
    for mut world in prepared_worlds(|_| {}, Fault::PowerCut(2)) {
        world.boot_and_wait(&[2]);
        world.strike([0, 1, 2].map(Fault::PowerCut));
        world.boot_and_wait(&[0, 1]);
        let last =
            |world: &World, index: usize| world.machines[index].process.as_ref().unwrap().replica.last();
        let (founder, partner) = if last(&world, 0) < last(&world, 1) { (1, 0) } else { (0, 1) };
        let had = last(&world, partner);
        world.order_recovery(founder).unwrap();
        while last(&world, partner) == had {
            world.run_for(SECOND / 50_000).unwrap();
        }
        if last(&world, partner) > had {
            continue;
        }
        shortened += 1;
        let cut = world.strike([isolation(partner, true, true)]);
        world.run_for(8 * SECOND).unwrap();
        world.go_on_with(&[2]);
        cut.into_iter().for_each(|it| world.repair(it));
        world.assert_first_timeline_goes_on();
    }
    assert!(shortened > 0);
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
fn disks_from_before_a_recovery_of_an_empty_copy_do_not_pass_for_sound_ones() {
    let mut world = prepared_worlds(|_| {}, Fault::PowerCut(2)).next().unwrap();
    world.strike([0, 1, 2].map(Fault::Wipe));
    (0..3).for_each(|index| world.machines[index].is_assigned = true);
    world.boot_and_wait(&[0, 1, 2]);
    (0..3).for_each(|index| world.learn_placement(index));
    world.recover().unwrap();
    let mut damage = world.strike([0, 1, 2].map(Fault::RollBack));
    damage.extend(world.strike([Fault::KillGateway(0)]));
    damage.into_iter().for_each(|it| world.repair(it));
    let verdict = world.run_for(5 * SECOND).map_err(|failure| failure.0);
    assert!(
        verdict.as_ref().err().is_none_or(|why| why.contains("a stale replica was promoted")),
        "{verdict:?}"
    );
    known_bug::shows("seal-of-another-group", verdict);
}
