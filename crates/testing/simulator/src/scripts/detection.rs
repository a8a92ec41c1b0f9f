//! How soon a primary that is silent or starved is replaced, and that one which only seems so is not.

use std::time::Duration;

use detector::{Activity, ThreadState};

use super::{SECOND, STEP, prepared_worlds};
use crate::faults::{Damage, Fault};
use crate::machine::MACHINES;
use crate::world::World;

/// Each with its primary.
fn brisk_worlds() -> impl Iterator<Item = (World, usize)> {
    let prepare =
        |world: &mut World| (world.setup.think_time, world.setup.activity) = (5 * STEP, Activity::Brisk);
    prepared_worlds(prepare, Fault::PowerCut(2)).map(|mut world| {
        world.repair(Damage::Down(2));
        // Some setups keep less log than a copy takes, so the returning backup may have to copy many times.
        let (began, mut protected_since) = (world.now, world.now);
        while world.now < protected_since + 3 * SECOND {
            assert!(world.now < began + 60 * SECOND);
            let before = world.now;
            world.await_protection().unwrap();
            if world.now > before {
                protected_since = world.now;
            }
            world.run_for(10 * STEP).unwrap();
        }
        let primary = world.primary().unwrap();
        (world, primary)
    })
}

#[test]
fn a_brisk_primary_that_loses_power_or_is_paused_is_replaced_within_120_ms() {
    for fault in [Fault::PowerCut, Fault::Pause] {
        let times =
            Vec::from_iter(brisk_worlds().map(|(mut world, primary)| world.time_failover(fault(primary))));
        assert!(times.iter().all(|it| *it < 120 * STEP), "{times:?}");
    }
}

#[test]
fn a_primary_that_is_late_with_its_pulses_and_not_with_its_epochs_stays() {
    for (mut world, primary) in brisk_worlds() {
        let (term, node) = (world.oracle.releasing, world.machines[primary].node);
        for backup in (0..3).filter(|it| *it != primary) {
            let late = crate::machine::Happening::Input(replica::Input::Late(
                node,
                detector::settings::pulses::GRACE,
            ));
            world.happen_after(Duration::ZERO, backup, late);
        }
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(world.oracle.releasing, term);
    }
}

#[test]
fn a_starved_primary_serves_and_is_copied_from_until_an_election_can_be_won() {
    for (mut world, primary) in brisk_worlds() {
        let (newcomer, other, node) = ((primary + 1) % 3, (primary + 2) % 3, world.machines[primary].node);
        let source = |world: &World| world.machines[newcomer].process.as_ref()?.copies_from();
        let wiped = world.strike([Fault::Wipe(newcomer)]);
        wiped.into_iter().for_each(|it| world.repair(it));
        let from = (0..5000).find_map(|_| world.run_for(STEP).map(|()| source(&world)).unwrap()).unwrap();
        for (observer, node) in [(newcomer, node), (other, node), (newcomer, world.machines[from].node)] {
            let starved = crate::machine::Happening::Input(replica::Input::Starved(node));
            world.happen_after(Duration::ZERO, observer, starved);
        }
        let copies = world.summary.copies;
        world.run_for(2 * STEP).unwrap();
        // A copy takes a random time, so it may have arrived by now. One that was given up leaves no image.
        let image = world.machines[newcomer].process.as_ref().and_then(|it| it.whole_image());
        let has_arrived = image.is_some_and(|it| it != Default::default());
        assert_eq!((source(&world), world.summary.copies), ((!has_arrived).then_some(from), copies));
        world.expect_service("the primary was starved").unwrap();
    }
}

#[test]
fn a_primary_that_gets_no_core_is_replaced_unless_no_machine_has_any() {
    for (mut world, primary) in brisk_worlds() {
        world.machines.iter_mut().for_each(|machine| machine.daemon.is_starved = true);
        let term = world.oracle.releasing;
        let hang = world.strike([Fault::Hang(primary, ThreadState::Runnable)]);
        world.run_for(5 * SECOND).unwrap();
        hang.into_iter().for_each(|it| world.repair(it));
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(world.oracle.releasing, term);

        (0..)
            .zip(&mut world.machines)
            .for_each(|(index, machine)| machine.daemon.is_starved = index == primary);
        assert!(world.time_failover(Fault::Hang(primary, ThreadState::Runnable)) < 5 * SECOND / 2);
    }
}

#[test]
fn a_primary_hands_over_from_a_slow_machine_once_and_stays_if_all_are_slow() {
    for (mut world, primary) in brisk_worlds() {
        let (term, members) = (world.oracle.releasing, world.members());
        let everywhere = world.strike((0..MACHINES).map(|index| Fault::SlowCores(index, 60)));
        world.run_for(5 * SECOND).unwrap();
        everywhere.into_iter().for_each(|it| world.repair(it));
        world.run_for(10 * SECOND).unwrap();
        assert_eq!(world.oracle.releasing, term);

        // A wish for balance that nobody takes back must not bring it straight back.
        world.strike([Fault::Prefer(primary)]);
        world.run_for(SECOND).unwrap();
        world.strike([Fault::EtcdOutage]);
        let took = world.time_failover(Fault::SlowCores(primary, 90));
        assert!(took < SECOND / 2, "{took:?}");
        let heir = world.primary().filter(|it| *it != primary && members.contains(it)).unwrap();
        assert!(world.machines[heir].status().unwrap().handed_over);
        world.run_for(8 * SECOND).unwrap();
        assert_eq!((world.primary(), world.oracle.releasing.1.0), (Some(heir), term.1.0 + 1));
    }
}
