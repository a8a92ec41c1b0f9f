//! The ways that are known in which old disks still get past the witnesses.

use crate::Failure;
use crate::faults::{Damage, Fault, isolation};
use crate::machine::MACHINES;
use crate::scripts::{SECOND, leave_one_gateway_out, prepared_worlds};
use crate::world::World;

/// The script's verdict in the first setup where that is bad. It must be for the reason that `complaint` gives.
fn verdict(
    prepare: fn(&mut World),
    complaint: &str,
    script: fn(&mut World, [usize; 3]) -> Result<(), Failure>,
) -> Result<(), String> {
    let outcome = prepared_worlds(prepare).try_for_each(|mut world| script(&mut world, [0, 1, 2]));
    outcome.map_err(|Failure(what)| what).inspect_err(|what| assert!(what.contains(complaint), "{what}"))
}

#[test]
fn a_forgotten_gateway_vouches_for_no_old_disk_while_etcd_is_down() {
    let script = |world: &mut World, [primary, backup, lagging]: [usize; 3]| {
        let cuts = world.strike([isolation(MACHINES, true, true)]);
        world.run_for(SECOND / 10).unwrap();
        world.back_up_disks();
        (world.edges[0].is_listed, world.edges[1].is_listed) = (false, true);
        world.repair(Damage::GatewayDown(1));
        world.spread_placement();
        world.run_for(4 * SECOND).unwrap();
        world.strike([Fault::EtcdOutage, Fault::PowerCut(primary), Fault::RollBack(backup)]);
        cuts.into_iter().chain([backup, lagging].map(Damage::Down)).for_each(|damage| world.repair(damage));
        world.run_for(5 * SECOND)
    };
    let verdict = verdict(leave_one_gateway_out, "a stale replica was promoted", script);
    known_bug::shows("forgotten-gateway-vouches", verdict);
}

#[test]
fn a_gateway_that_missed_a_rally_refuses_a_history_that_has_outgrown_its_record() {
    const COMPLAINT: &str = "it let out a second history";
    let script = |world: &mut World, all @ [primary, backup, _]: [usize; 3]| {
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
        let is_of_its_history = world.oracle.descends(world.edges[0].let_out, let_out);
        is_of_its_history.then_some(()).ok_or_else(|| world.failure(COMPLAINT))
    };
    known_bug::shows("outgrown-record", verdict(|_| {}, COMPLAINT, script));
}

#[test]
fn what_all_voters_stored_out_of_the_gateways_reach_is_not_forgotten_by_two_old_disks() {
    let script = |world: &mut World, [primary, backup, third]: [usize; 3]| {
        world.boot_and_wait(&[third]);
        world.setup.reported_share = 1.0;
        let cuts = world.strike([isolation(MACHINES, true, true), isolation(MACHINES + 1, true, true)]);
        world.run_for(SECOND / 10).unwrap();
        world.back_up_disks();
        world.run_for(3 * SECOND).unwrap();
        world.strike([Fault::RollBack(primary), Fault::RollBack(backup), Fault::PowerCut(third)]);
        cuts.into_iter().chain([primary, backup].map(Damage::Down)).for_each(|damage| world.repair(damage));
        world.run_for(5 * SECOND)
    };
    known_bug::shows(
        "result-without-a-witness",
        verdict(|_| {}, "two old disks passed for sound ones", script),
    );
}
