//! A gateway is lost with a voter, as when a rack goes, and the group drops it.

use sabotage::Bug;

use super::{SECOND, parted, prepared_worlds, with_one_left_behind, with_one_parted};
use crate::faults::{Damage, Fault, isolation};
use crate::machine::MACHINES;
use crate::world::World;
use replica::Holding;

impl World {
    #[track_caller]
    fn assert_lets_out(&mut self, gateway: usize) {
        let let_out = self.edges[gateway].let_out;
        self.is_loaded = true;
        self.clients.iter_mut().for_each(|client| client.stop_backing_off(self.now));
        self.run_for(3 * SECOND).unwrap();
        assert!(self.edges[gateway].let_out > let_out);
    }

    fn awaited_by(&self, machine: usize) -> Vec<wire::GatewayId> {
        self.machines[machine].status().unwrap().awaited_witnesses
    }
}

#[test]
fn a_reboot_after_the_loss_of_a_voter_and_a_gateway_needs_no_operator() {
    for (rebooted, is_loaded) in [(0, true), (1, true), (0, false), (1, false)] {
        for mut world in prepared_worlds(|_| {}, Fault::PowerCut(2)) {
            world.is_loaded = is_loaded;
            world.strike([Fault::KillGateway(1)]);
            world.run_for(4 * SECOND).unwrap();
            world.strike([Fault::PowerCut(rebooted)]);
            world.boot_and_wait(&[rebooted]);
            world.assert_lets_out(0);
        }
    }
}

#[test]
fn a_rack_that_returns_with_its_gateway_stands_in_for_a_machine_that_has_died_since() {
    with_one_left_behind(|world, [primary, _, racked]| {
        world.strike([Fault::KillGateway(1)]);
        world.run_for(2 * SECOND).unwrap();
        world.strike([Fault::PowerCut(primary)]);
        world.repair(Damage::GatewayDown(1));
        world.boot_and_wait(&[racked]);
        world.assert_lets_out(1);
    });
}

#[test]
fn a_gateway_that_restarts_beside_a_dead_machine_is_a_witness_again_though_the_service_is_idle() {
    with_one_left_behind(|world, [_, backup, _]| {
        world.is_loaded = false;
        world.run_for(2 * SECOND).unwrap();
        world.strike([0, 1].map(Fault::KillGateway)).into_iter().for_each(|down| world.repair(down));
        world.run_for(SECOND).unwrap();
        world.strike([Fault::PowerCut(backup)]);
        world.boot_and_wait(&[backup]);
        world.assert_lets_out(0);
    });
}

#[test]
fn a_dropped_gateway_takes_over_from_the_last_witness_when_that_dies() {
    with_one_left_behind(|world, _| {
        world.strike([Fault::KillGateway(1)]);
        world.run_for(2 * SECOND).unwrap();
        world.strike([Fault::KillGateway(0), Fault::EtcdOutage]);
        world.repair(Damage::GatewayDown(1));
        world.assert_lets_out(1);
    });
}

#[test]
fn a_dropped_gateway_lets_nothing_out_that_a_voter_which_dropped_it_lacks() {
    with_one_parted(
        |_| {},
        |world, [primary, lagging, returning]| {
            let dropped_is_cut = world.strike([isolation(MACHINES + 1, true, true)]);
            world.run_for(3 * SECOND).unwrap();
            let witness_is_cut = world.strike([isolation(MACHINES, true, true)]);
            world.run_for(SECOND / 10).unwrap();
            world.repair(Damage::Cut(parted(returning)));
            world.strike([Fault::Cut(parted(lagging))]);
            dropped_is_cut.into_iter().for_each(|cut| world.repair(cut));
            world.run_for(5 * SECOND).unwrap();
            let awaited = world.awaited_by(primary);

            world.strike([Fault::PowerCut(primary), Fault::RollBack(returning), Fault::KillGateway(1)]);
            witness_is_cut.into_iter().chain([Damage::Cut(parted(lagging))]).for_each(|it| world.repair(it));
            world.boot_and_wait(&[returning]);
            world.assert_lets_out(0);
            assert_eq!(awaited, [world.edges[0].id]);
        },
    );
}

#[test]
#[should_panic = "a stale replica was promoted"]
fn a_dropped_gateway_that_is_the_only_witness_is_caught() {
    sabotage::choose(Bug::DroppedGatewayRecordsAlone);
    a_dropped_gateway_lets_nothing_out_that_a_voter_which_dropped_it_lacks();
}

#[test]
fn a_service_that_holds_for_a_witness_names_it_and_has_no_other_read_etcd() {
    for has_restarted in [false, true] {
        for mut world in prepared_worlds(|_| {}, Fault::PowerCut(2)) {
            // Nothing takes a gateway's wish now.
            world.strike([Fault::EtcdOutage, Fault::KillGateway(1), Fault::PowerCut(1)]);
            if has_restarted {
                world.repair(Damage::GatewayDown(1));
            }
            world.boot_and_wait(&[1]);
            assert_eq!([0, 1].map(|machine| world.awaited_by(machine)), [[world.edges[1].id]; 2]);
            assert!(!world.edges[0].gateway.as_mut().unwrap().take_questioned());
        }
    }
}

/// The third voter has been off for long enough to be on record as away, when the disks are backed up.
fn after_an_absence() -> impl Iterator<Item = World> {
    prepared_worlds(|_| {}, Fault::PowerCut(2)).map(|mut world| {
        world.run_for(SECOND).unwrap();
        world.back_up_disks();
        world.run_for(2 * SECOND).unwrap();
        world
    })
}

#[test]
fn two_old_disks_wait_for_the_witnesses_if_the_third_had_long_been_full_whatever_its_role() {
    for role in [0, 1] {
        for mut world in prepared_worlds(|_| {}, Fault::Prefer(0)) {
            let full = (world.primary().unwrap() + role) % 3;
            let others = [1, 2].map(|step| (full + step) % 3);
            world.is_loaded = true;
            world.strike([Fault::FullDisk(full)]);
            world.run_for(3 * SECOND).unwrap();
            world.back_up_disks();
            world.run_for(2 * SECOND).unwrap();
            world.strike([Fault::RollBack(others[0]), Fault::RollBack(others[1])]);
            world.machines[full].disk.pending.clear();
            world.strike([Fault::PowerCut(full)]);
            world.repair(Damage::FullDisk(full));
            world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
            world.boot_and_wait(&[0, 1, 2]);
            assert_eq!(world.primary(), None);
        }
    }
}

#[test]
fn two_old_disks_that_record_an_absence_wait_for_the_witnesses_which_then_object() {
    for mut world in after_an_absence() {
        world.strike([Fault::RollBack(0), Fault::RollBack(1)]);
        let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
        world.boot_and_wait(&[0, 1, 2]);
        assert_eq!(world.awaited_by(0), world.edges.each_ref().map(|it| it.id));
        cuts.into_iter().for_each(|cut| world.repair(cut));
        world.run_for(3 * SECOND).unwrap();
        world.assert_answers_lost(0);
    }
}

#[test]
fn a_power_cut_after_an_absence_ends_once_each_witness_answers_or_is_forgotten_or_the_operator_trusts_the_disks()
 {
    let remedies: [fn(&mut World); 3] = [
        |world| world.repair(Damage::GatewayDown(1)),
        |world| {
            world.edges[1].is_listed = false;
            (0..MACHINES).for_each(|it| world.learn_placement(it));
        },
        |world| assert!(world.trust_disks()),
    ];
    for remedy in remedies {
        for mut world in after_an_absence() {
            world.strike([Fault::PowerCut(0), Fault::PowerCut(1), Fault::KillGateway(1)]);
            world.boot_and_wait(&[0, 1, 2]);
            let holding = world.machines[0].status().unwrap().holding;
            assert!(matches!(holding, Some(Holding::AwaitingWitnesses(_))), "{holding:?}");
            assert_eq!(world.awaited_by(0), [world.edges[1].id]);
            remedy(&mut world);
            world.assert_lets_out(0);
        }
    }
}

#[test]
fn a_power_cut_under_load_ends_by_itself_beside_a_dead_gateway_if_no_copy_is_away() {
    for has_been_away in [false, true] {
        for mut world in prepared_worlds(|_| {}, Fault::KillGateway(1)) {
            world.is_loaded = true;
            if has_been_away {
                world.strike([Fault::PowerCut(2)]);
                world.run_for(3 * SECOND).unwrap();
                world.boot_and_wait(&[2]);
            }
            for machine in [2, 1, 0] {
                world.strike([Fault::PowerCut(machine)]);
                world.run_for(SECOND / 2).unwrap();
            }
            world.boot_and_wait(&[0, 1, 2]);
            world.assert_lets_out(0);
        }
    }
}
