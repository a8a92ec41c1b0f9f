//! A rally that comes to nothing, and how soon the next follows.

use wire::Durability;
use wire::witness::TERMS_SKIPPED;

use super::{SECOND, STEP, parted, prepared_worlds};
use crate::faults::{Damage, Fault};
use crate::world::World;
use crate::{Options, Replicas};

fn reboot(world: &mut World, index: usize) {
    world.strike([Fault::PowerCut(index)]);
    world.repair(Damage::Down(index));
}

/// That disk doesn't count, and an operator may have seen what only it has. So no other log may lead.
#[test]
fn a_power_cut_does_not_hold_a_service_whose_one_new_disk_has_caught_up_beyond_the_others() {
    let last = |world: &World, index: usize| Some(world.machines[index].process.as_ref()?.replica.last());
    let mut ahead = 0;
    for mut world in prepared_worlds(|world| world.setup.reported_share = 1.0, Fault::PowerCut(2)) {
        world.boot_and_wait(&[2]);
        world.strike([Fault::Wipe(2)]);
        let mut damages = world.strike([0, 1].map(|index| Fault::SlowDisk(index, 60 * SECOND)));
        world.run_for(SECOND / 5).unwrap();
        world.repair(Damage::Down(2));
        let (began, unsaved) = (world.now, last(&world, 0));
        while last(&world, 2) < unsaved && world.now < began + SECOND {
            world.run_for(STEP / 50).unwrap();
        }
        // It is not to hear that it has a seat again.
        damages.extend(world.strike([Fault::Cut(parted(2))]));
        world.run_for(30 * STEP).unwrap();
        damages.extend(world.strike([0, 1, 2].map(Fault::PowerCut)));
        damages.into_iter().for_each(|it| world.repair(it));
        while (0..3).any(|index| last(&world, index).is_none()) {
            world.run_for(STEP).unwrap();
        }
        ahead += usize::from(last(&world, 2) > last(&world, 0).max(last(&world, 1)));
        world.run_for(5 * SECOND).unwrap();
        assert!(world.primary().is_some());
    }
    assert!(ahead > 0, "that disk was never ahead");
}

/// A bare majority is left, and a backup reboots. As the rally begins, so does one whose pledge it needs.
/// The rally must not wait for that pledge, and the third, which has given its own, must not hope for the lost again.
#[test]
fn a_rally_that_a_restart_spoils_is_soon_followed_by_another() {
    let options = Options { replicas: Replicas::Five, ..Options::default() };
    let worlds = (0..20).map(|seed| World::new(seed, options));
    for mut world in worlds.filter(|world| world.setup.durability == Durability::Disk) {
        world.create().unwrap();
        world.strike([Fault::Prefer(1)]);
        world.run_for(SECOND).unwrap();
        world.strike([3, 4].map(Fault::PowerCut));
        world.run_for(2 * SECOND).unwrap();
        let (began, term) = (world.now, world.oracle.releasing);
        reboot(&mut world, 0);
        let step = |world: &mut World| {
            assert!(world.now < began + 6 * SECOND);
            world.run_for(STEP / 50).unwrap();
        };
        let rallier = loop {
            step(&mut world);
            let mut terms = world.machines.iter().map(|machine| machine.status().map(|it| it.term.0));
            if let Some(first) = terms.position(|term| term > Some(TERMS_SKIPPED)) {
                break first;
            }
        };

        let (spoilt, needed) = (world.now, if rallier == 0 { 2 } else { 0 });
        reboot(&mut world, needed);
        while world.oracle.releasing == term {
            step(&mut world);
        }
        assert!(world.now < spoilt + SECOND * 8 / 5, "{:?}", world.now - spoilt);
    }
}
