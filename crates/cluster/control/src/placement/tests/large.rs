//! Fleets of hundreds of nodes.

use super::*;
use crate::fleet::Scope;

impl World {
    /// The share of all pairs of nodes whose loss would leave some service without a majority.
    fn fatal_pairs(&self) -> f64 {
        let pairs_of =
            |all: Members| [[0, 1], [0, 2], [1, 2]].map(|pair| BTreeSet::from(pair.map(|seat| all[seat])));
        let pairs =
            BTreeSet::from_iter(self.fleet.services.values().flat_map(|it| pairs_of(it.placement.members)));
        let nodes = self.fleet.nodes.len();
        pairs.len() as f64 / (nodes * (nodes - 1) / 2) as f64
    }

    /// Gives the longest pass.
    fn timed_passes(&mut self, count: usize) -> Duration {
        let pass = |_| {
            self.now += Duration::from_secs(1);
            self.obey();
            let began = Instant::now();
            let decided = self.decide();
            let took = began.elapsed();
            self.fleet.services.extend(decided.into_iter().map(|it| (it.id, it)));
            took
        };
        (0..count).map(pass).max().unwrap()
    }
}

#[test]
fn few_pairs_of_nodes_share_a_service_and_a_lost_rack_is_repaired_in_one_wave() {
    let mut world = World::new(300, 8).with_services(2400);
    world.pass(60);
    let at_first = world.fatal_pairs();
    world.set_rack("r1", false);
    world.copies_made = 0;
    let lost: usize = (1..=300).step_by(8).map(|number| world.fleet.replicas_on(node(number))).sum();
    while world.copies_made == 0 {
        world.pass(1);
    }
    let first_wave = world.copies_made;
    world.pass(20);
    let repaired = world.fatal_pairs();
    world.set_rack("r1", true);
    world.pass(100);
    let shares = [at_first, repaired, world.fatal_pairs()];
    println!("{shares:?} of pairs are fatal; {first_wave} of {lost} repairs in the first wave");
    assert!(shares[0] < 0.065 && shares.iter().all(|share| *share < 0.09), "{shares:?}");
    assert_eq!(first_wave, lost);
}

#[test]
#[ignore = "a benchmark: run it with --release and --nocapture"]
fn what_the_largest_fleet_costs() {
    let mut world = World::new(1000, 8);
    let features = Vec::from_iter((0..100).map(|number| format!("flag_{number}")));
    world.cpu = features.iter().map(String::as_str).collect();
    world.fleet.nodes.values_mut().for_each(|it| it.cpu = world.cpu.clone());
    let began = Instant::now();
    world.run(10_000, GIB).unwrap();
    println!("placing all: {:?}", began.elapsed());
    world
        .fleet
        .services
        .values_mut()
        .for_each(|it| it.placement.signature = Some(model::Signature(vec![7; 600])));
    println!("settling: {:?}", world.timed_passes(40));
    println!("at rest: {:?}", world.timed_passes(3));
    println!("fatal pairs: {}", world.fatal_pairs());

    let began = Instant::now();
    let answer = serde_json::to_vec(&world.fleet.narrowed_to(Scope::All)).unwrap();
    let fleet: Fleet = serde_json::from_slice(&answer).unwrap();
    std::hint::black_box((ServiceStatus::all(&fleet), Headroom::of(&fleet)));
    println!("status, of {} MB: {:?}", answer.len() >> 20, began.elapsed());

    world.silence("r1");
    println!("a silent rack: {:?}", world.timed_passes(5));
    world.set_rack("r1", false);
    println!("it is given up: {:?}", world.timed_passes(14));
    world.silent.clear();
    world.set_rack("r1", true);
    println!("its return: {:?}", world.timed_passes(36));
    world.millicores = world.fleet.services.keys().map(|id| (*id, 600)).collect();
    println!("with every node hot too: {:?}", world.timed_passes(3));
    world.fleet.nodes.values_mut().for_each(|it| it.memory = 30 * GIB);
    world.set_rack("r2", false);
    println!("a lost rack, and no room: {:?}", world.timed_passes(10));
}
