//! Recoveries that are struck between their order and their first commit.

use super::*;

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

    /// The founder is cut off, gateways restart so, and the old group has its chance. Then the founder is back.
    /// Says whether the old group answered meanwhile.
    fn go_on_without<const N: usize>(
        &mut self,
        founder: usize,
        restarts: [Fault; N],
    ) -> Result<bool, Failure> {
        let cut = self.strike([isolation(founder, true, true)]);
        let down = self.strike(restarts);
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
fn a_recovery_that_one_gateway_in_touch_has_missed_does_not_strike_when_the_other_is_wiped() {
    for (mut world, founder, partner) in trials() {
        world.run_for(SECOND / 100_000).unwrap();
        let cut = world.strike([Fault::Cut(vec![(founder, MACHINES + 1), (partner, MACHINES + 1)])]);
        world.step_until(World::is_asked_to_record_a_recovery);
        world.run_for(SECOND).unwrap();
        assert_eq!(world.primary(), None);
        cut.into_iter().for_each(|it| world.repair(it));
        assert!(world.go_on_without(founder, [Fault::WipeGateway(0)]).unwrap());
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
fn a_recovery_whose_founder_reaches_only_gateways_does_not_strike_when_those_are_wiped() {
    for (mut world, founder, partner) in trials() {
        world.step_until(World::is_asked_to_record_a_recovery);
        let cut = world.strike([Fault::Cut(vec![(founder, partner)])]);
        world.run_for(SECOND / 20).unwrap();
        cut.into_iter().for_each(|it| world.repair(it));
        assert!(world.go_on_without(founder, [0, 1].map(Fault::WipeGateway)).unwrap());
        world.assert_first_timeline_goes_on();
    }
}

/// Trials that have just committed. The founder's word of that has reached nobody.
fn lone_commits() -> impl Iterator<Item = (World, usize)> {
    trials().map(|(mut world, founder, _)| {
        world.step_until(|world| world.primary() == Some(founder));
        let pause = world.strike([Fault::Pause(founder)]);
        world.strike([isolation(founder, true, true)]);
        world.run_for(SECOND / 20).unwrap();
        world.backlogs[founder].as_mut().unwrap().retain(|event| !matches!(event, Event::Arrival(_)));
        pause.into_iter().for_each(|it| world.repair(it));
        (world, founder)
    })
}

#[test]
fn a_recovery_that_only_its_founder_knows_to_be_done_does_not_strike_when_all_gateways_have_restarted() {
    for (mut world, founder) in lone_commits() {
        assert!(!world.go_on_without(founder, [0, 1].map(Fault::KillGateway)).unwrap());
        world.await_protection().unwrap();
        assert!(world.oracle.releasing.timeline() > 0);
    }
}

#[test]
fn nor_does_one_whose_founder_loses_its_partner_at_any_moment_around_the_gateways_saves() {
    let have_saved: fn(&World) -> bool = |world| world.edges.iter().all(|edge| !edge.saved.is_empty());
    for (is_near, moments) in
        [(World::is_asked_to_record_a_recovery as fn(&World) -> bool, 2..10), (have_saved, 0..8)]
    {
        for halves in moments {
            for (mut world, founder, partner) in trials() {
                world.step_until(is_near);
                world.run_for(world.setup.latency * halves / 2).unwrap();
                let cut = world.strike([Fault::Cut(vec![(founder, partner)])]);
                world.run_for(SECOND / 20).unwrap();
                cut.into_iter().for_each(|it| world.repair(it));
                world.go_on_without(founder, [0, 1].map(Fault::KillGateway)).unwrap();
            }
        }
    }
}

#[test]
fn a_recovery_that_only_its_founder_knows_to_be_done_does_not_strike_while_one_gateway_has_its_disk() {
    for (mut world, founder) in lone_commits() {
        assert!(!world.go_on_without(founder, [Fault::WipeGateway(0), Fault::KillGateway(1)]).unwrap());
        world.await_protection().unwrap();
    }
}

#[test]
fn a_recovery_that_only_its_founder_knows_to_be_done_does_not_strike_when_all_gateways_are_wiped() {
    let strikes = |(mut world, founder): (World, usize)| {
        let failure = world.go_on_without(founder, [0, 1].map(Fault::WipeGateway)).err();
        let is_fork = |why: &str| why.contains("two histories") || why.contains("another history");
        failure.inspect(|it| assert!(is_fork(&it.0), "{it:?}")).is_some()
    };
    let verdict =
        if lone_commits().any(strikes) { Err("the old group's answers are gone".into()) } else { Ok(()) };
    known_bug::shows("recovery-that-strikes-later", verdict);
}

#[test]
fn a_recovery_waits_for_a_gateways_full_disk() {
    for (mut world, founder, _) in trials() {
        let insist = |world: &mut World| {
            for _ in 0..12 {
                let _ = world.order(founder, |replica, now| replica.prolong_recovery(now, 5 * SECOND));
                world.run_for(SECOND).unwrap();
            }
        };
        world.edges[1].is_disk_full = true;
        insist(&mut world);
        assert_eq!(world.oracle.releasing.timeline(), 0);
        world.edges[1].is_disk_full = false;
        insist(&mut world);
        assert!(world.primary().is_some() && world.oracle.releasing.timeline() > 0);
    }
}

#[test]
fn a_recovery_that_only_the_gateways_disks_remember_can_be_given_again() {
    for (mut world, founder, partner) in trials() {
        world.step_until(World::is_asked_to_record_a_recovery);
        let cut = world.strike([Fault::Cut(vec![(founder, partner)])]);
        world.step_until(|world| world.edges.iter().all(|edge| !edge.saved.is_empty()));
        world.strike([Fault::PowerCut(founder), Fault::PowerCut(partner)]);
        let down = world.strike([0, 1].map(Fault::KillGateway));
        cut.into_iter().chain(down).for_each(|it| world.repair(it));
        world.boot_and_wait(&[0, 1, 2]);
        world.assert_answers_lost(2);
        world.recover().unwrap();
    }
}

#[test]
fn a_recovery_that_fails_at_its_last_moment_needs_no_other_order() {
    let holds = |(mut world, founder, _): (World, usize, usize)| {
        world.step_until(World::is_asked_to_record_a_recovery);
        world.go_on_without(founder, []).unwrap();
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
