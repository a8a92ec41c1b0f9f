//! Recoveries that are refused, or struck between their order and the successor's first answer.
//!
//! The oracle fails any run in which a successor starts after the old service has answered again, or both answer.

use records::RecordState;

use super::*;
use crate::faults::links_around;

/// All three machines have lost power, two are back, and a recovery has been ordered.
fn ordered(count: usize, before_the_order: impl Fn(&mut World)) -> impl Iterator<Item = World> {
    let worlds = (0..).map(|seed| World::new(seed, Options { mix: Mix::OldDisks, ..Options::default() }));
    worlds.filter(|world| world.setup.durability == Durability::Disk).take(count).map(move |mut world| {
        world.create().unwrap();
        world.strike([0, 1, 2].map(Fault::PowerCut));
        world.boot_and_wait(&[0, 1]);
        before_the_order(&mut world);
        world.order_recovery();
        world
    })
}

/// The same at each review from the successor's placement until it has gone live, with the node whose copy it takes.
fn at_each_step(mut script: impl FnMut(&mut World, usize)) {
    for reviews in 0.. {
        let mut are_all_live = true;
        for mut world in ordered(6, |_| {}) {
            world.step_until(|world| world.etcd.successor.is_some());
            let source = world.index_of(world.etcd.successor.as_ref().unwrap().placement.members[0].node);
            let delay = REVIEW_INTERVAL * reviews + world.up_to(REVIEW_INTERVAL);
            world.run_for(delay).unwrap();
            are_all_live &= world.is_live();
            script(&mut world, source.unwrap());
        }
        if are_all_live {
            return;
        }
    }
}

impl World {
    #[track_caller]
    fn step_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let end = self.now + 10 * SECOND;
        while !condition(self) {
            assert!(self.now < end);
            self.run_for(SECOND / 10_000).unwrap();
        }
    }

    /// The command ends, the third machine returns, and the operator vouches for the disks. Says whether the old
    /// service answered.
    fn give_the_old_group_its_chance(&mut self) -> bool {
        let before = self.oracle.releasing;
        self.repair(Damage::CommandRuns);
        self.boot_and_wait(&[2]);
        self.in_group(FIRST_ID, World::trust_disks);
        self.run_for(4 * SECOND).unwrap();
        self.oracle.releasing > before && self.oracle.releasing.0 == FIRST_ID.0
    }

    /// With no other order.
    #[track_caller]
    fn assert_it_serves_after(&mut self, repairs: Vec<Damage>) {
        repairs.into_iter().for_each(|damage| self.repair(damage));
        self.reclaim();
        self.await_live().unwrap();
        self.await_protection().unwrap();
        self.clients.iter_mut().for_each(|client| client.stop_backing_off(self.now));
        self.expect_service("the repairs").unwrap();
    }

    /// What the controller asks before it suspends anything.
    fn gets_leases(&mut self) -> bool {
        let ask = |_| {
            self.run_for(SECOND / 10).unwrap();
            let awake = Vec::from_iter((0..GATEWAYS).filter(|it| self.is_in_touch(MACHINES + it)));
            let (service, mut is_leased) = (self.service, false);
            for index in awake {
                self.drive_gateway(index, |gateway, now| is_leased |= gateway.seek_lease(now, service));
            }
            is_leased
        };
        Vec::from_iter((0..26).map(ask)).ends_with(&[true])
    }
}

/// Either the old service goes on and stays, or the successor does.
fn assert_no_recovery_strikes_later(faults: fn(usize) -> Vec<Fault>) {
    let mut outcomes = Vec::new();
    at_each_step(|world, source| {
        let (downs, lasting): (Vec<_>, _) =
            world.strike(faults(source)).into_iter().partition(|it| matches!(it, Damage::GatewayDown(_)));
        downs.into_iter().for_each(|down| world.repair(down));
        let has_gone_on = world.give_the_old_group_its_chance();
        world.assert_it_serves_after(lasting);
        assert!(!has_gone_on || world.service == FIRST_ID);
        outcomes.push(has_gone_on);
    });
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

fn cut_off(source: usize) -> Vec<Fault> {
    vec![isolation(source, true, true), Fault::LoseEtcd(source)]
}

#[test]
fn a_recovery_whose_source_can_send_nothing_more_does_not_strike_later() {
    assert_no_recovery_strikes_later(|source| vec![isolation(source, false, true)]);
}

#[test]
fn a_recovery_whose_source_is_cut_off_neither_strikes_later_nor_needs_another_order() {
    assert_no_recovery_strikes_later(cut_off);
}

#[test]
fn a_recovery_whose_source_stalls_does_not_strike_later() {
    assert_no_recovery_strikes_later(|source| vec![Fault::Pause(source)]);
}

#[test]
fn a_recovery_whose_source_restarts_does_not_strike_later() {
    assert_no_recovery_strikes_later(|source| vec![Fault::PowerCut(source)]);
    assert_no_recovery_strikes_later(|source| vec![Fault::KillProcess(source)]);
}

#[test]
fn a_recovery_that_a_disk_could_not_save_does_not_strike_when_that_has_room() {
    assert_no_recovery_strikes_later(|source| vec![Fault::FullDisk(source)]);
    assert_no_recovery_strikes_later(|source| vec![Fault::FullDisk(1 - source)]);
    assert_no_recovery_strikes_later(|source| vec![Fault::FullDisk(3), Fault::PowerCut(source)]);
}

#[test]
fn a_recovery_whose_source_is_cut_off_does_not_strike_when_all_gateways_have_restarted() {
    assert_no_recovery_strikes_later(|source| {
        [cut_off(source), [0, 1].map(Fault::KillGateway).into()].concat()
    });
}

#[test]
fn a_recovery_whose_source_is_cut_off_does_not_strike_when_gateways_are_wiped() {
    assert_no_recovery_strikes_later(|source| {
        [cut_off(source), [0, 1].map(Fault::WipeGateway).into()].concat()
    });
    assert_no_recovery_strikes_later(|source| {
        [cut_off(source), vec![Fault::WipeGateway(0), Fault::LoseEtcd(MACHINES + 1)]].concat()
    });
}

#[test]
fn a_restored_etcd_neither_finishes_a_recovery_that_was_given_up_nor_undoes_one_that_was_finished() {
    for is_given_up in [false, true] {
        at_each_step(|world, _| {
            world.back_up_disks();
            if !is_given_up {
                world.await_live().unwrap();
            }
            world.give_the_old_group_its_chance();
            let command =
                world.strike([Fault::RestoreEtcd].into_iter().chain(is_given_up.then_some(Fault::Recover)));
            world.run_for(5 * SECOND).unwrap();
            world.assert_it_serves_after(command);
        });
    }
}

#[test]
fn a_recovery_waits_for_a_gateways_full_disk() {
    for mut world in ordered(10, |world| world.edges[1].is_disk_full = true) {
        world.run_for(12 * SECOND).unwrap();
        assert_eq!((world.service, &world.etcd.successor), (FIRST_ID, &None));
        world.edges[1].is_disk_full = false;
        world.spread_placement();
        world.assert_it_serves_after(Vec::new());
    }
}

#[test]
fn a_recovery_waits_for_a_dead_gateway_until_that_is_forgotten_or_every_holder_has_stopped() {
    for (mut world, is_forgotten) in
        ordered(10, |world| _ = world.strike([Fault::KillGateway(1)])).zip([true, false].repeat(5))
    {
        world.run_for(12 * SECOND).unwrap();
        assert_eq!((world.service, &world.etcd.successor), (FIRST_ID, &None));
        world.edges[1].is_listed = !is_forgotten;
        let wiped = world.strike((!is_forgotten).then_some(Fault::Wipe(2)));
        wiped.into_iter().for_each(|down| world.repair(down));
        world.await_live().unwrap();
        world.await_protection().unwrap();
        assert_ne!(world.service, FIRST_ID);
    }
}

#[test]
fn a_majority_that_lives_on_out_of_touch_gets_nothing_out_after_a_recovery_whatever_the_gateways_forget() {
    with_one_parted(
        |_| {},
        |world, [primary, backup, _]| {
            let lasting = world.strike([primary, backup].map(Fault::LoseEtcd));
            world.repair(Damage::Cut(parted(2)));
            let cut = world.strike([Fault::Cut(links_around(&[primary, backup]))]);
            world.order_recovery();
            world.await_live().unwrap();
            for restart in [Fault::KillGateway, Fault::WipeGateway, Fault::ReplaceGateway] {
                world.strike([0, 1].map(restart)).into_iter().for_each(|down| world.repair(down));
                world.run_for(3 * SECOND).unwrap();
            }
            assert_eq!(world.machines[primary].records.get(FIRST_ID).unwrap().state(), RecordState::Live);
            world.assert_it_serves_after([lasting, cut].concat());
            assert_ne!(world.service, FIRST_ID);
        },
    );
}

/// A gateway that has no etcd would carry their answers.
#[test]
fn holders_that_have_stopped_serve_no_primary_whose_disk_has_forgotten_that() {
    with_one_left_behind(|world, [primary, _, late]| {
        world.boot_and_wait(&[late]);
        world.strike([Fault::LoseEtcd(primary), Fault::LoseEtcd(MACHINES), Fault::LoseEtcd(MACHINES + 1)]);
        world.order_recovery();
        world.run_for(2 * SECOND).unwrap();
        let (let_out, primary) = (world.edges.each_ref().map(|edge| edge.let_out), world.primary().unwrap());
        world.happen(primary, Happening::Input(Input::Suspended(false)));
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(world.edges.each_ref().map(|edge| edge.let_out), let_out);
    });
}

/// The service is idle, and the stale copy reaches only the gateways and the spare machines.
fn beside_a_majority(trouble: fn(&mut World)) {
    for mut world in prepared_worlds(|_| {}, Fault::PowerCut(2)) {
        world.is_loaded = false;
        world.strike([Fault::Cut(links_around(&[0, 1]))]);
        world.boot_and_wait(&[2]);
        for _ in 0..3 {
            trouble(&mut world);
            assert!(world.gets_leases());
        }
        world.strike([0, 1].map(Fault::PowerCut));
        world.run_for(SECOND).unwrap();
        assert!(!world.gets_leases());
    }
}

#[test]
fn a_recovery_is_refused_while_a_gateway_hears_from_a_majority_even_of_an_idle_service() {
    beside_a_majority(|_| {});
}

#[test]
fn a_recovery_is_refused_beside_an_idle_majority_that_is_far_away() {
    beside_a_majority(|world| {
        // Each message takes up to twice this. The failure detector gets used to it by and by.
        for millis in 1..=30 {
            world.setup.latency = world.setup.latency.max(Duration::from_millis(5 * millis));
            world.run_for(SECOND / 2).unwrap();
        }
        world.run_for(5 * SECOND).unwrap();
    });
}

#[test]
fn a_recovery_is_refused_by_gateways_that_are_slow_to_answer() {
    beside_a_majority(|world| {
        let pauses = world.strike([Fault::Pause(MACHINES), Fault::Pause(MACHINES + 1)]);
        pauses.into_iter().for_each(|pause| world.after(2 * SECOND, Event::Repair(pause)));
    });
}

#[test]
fn a_recovery_is_refused_beside_a_majority_whose_primary_is_busy_for_long() {
    beside_a_majority(|world| _ = world.strike([Fault::Hang(0, ThreadState::Runnable)]));
}

#[test]
fn a_recovery_is_refused_while_a_living_majority_changes_its_primary() {
    beside_a_majority(|world| {
        world.restore_time = 2 * SECOND;
        world.strike(world.primary().map(Fault::KillProgram));
    });
}
