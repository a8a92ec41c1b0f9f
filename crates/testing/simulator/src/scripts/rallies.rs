//! A rally that comes to nothing, and how soon the next follows.

use wire::Durability;
use wire::witness::TERMS_SKIPPED;

use super::{SECOND, STEP, with_one_left_behind};
use crate::faults::{Damage, Fault};
use crate::world::World;
use crate::{Options, Replicas};

fn reboot(world: &mut World, index: usize) {
    world.strike([Fault::PowerCut(index)]);
    world.repair(Damage::Down(index));
}

/// That disk doesn't count, and an operator may have seen what only it has. So no other log may lead.
#[test]
fn a_power_cut_does_not_hold_a_service_whose_one_old_disk_has_caught_up_beyond_the_others() {
    with_one_left_behind(|world, all @ [primary, backup, old]| {
        world.boot_and_wait(&[old]);
        world.strike([
            Fault::RollBack(old),
            Fault::SlowDisk(primary, 60 * SECOND),
            Fault::SlowDisk(backup, 60 * SECOND),
        ]);
        world.setup.reported_share = 1.0;
        world.run_for(SECOND / 10).unwrap();
        world.repair(Damage::Down(old));
        world.run_for(SECOND / 2).unwrap();
        world.strike(all.map(Fault::PowerCut));
        [primary, backup].into_iter().for_each(|index| world.repair(Damage::SlowDisk(index)));
        world.boot_and_wait(&all);
        assert!(world.primary().is_some());
    });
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
