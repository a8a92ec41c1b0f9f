//! Real detectors on machines that share their cores out among queues of requests.

use std::time::Duration;

use detector::settings::moves::USUAL_OVER;
use detector::settings::pulses::{IN_AN_INTERVAL, PULSE};
use detector::{Activity, Detector, Health, Heartbeat, Incarnation, Reading, Verdict, Waiting};
use model::{NodeId, ServiceId};
use state::Moment;

const STEP: f32 = PULSE.as_secs_f32();
const STEPS_IN_A_WINDOW: u32 = 5;
const STEPS_OF_A_HANDOVER: u32 = 5;

struct Machine {
    detector: Detector,
    cores: f32,
    withheld: f32,
    /// The cores that other programs keep busy.
    taken: f32,
    /// The most that its services and its trials may use, though the rest is idle.
    quota: f32,
    /// Their threads that share the rest with the services, and would use all of it.
    crowd: usize,
    /// The share that its host withholds in random spells, and their mean length in steps.
    spells: Option<(f32, f32)>,
    /// A trial's thread meets one core's queue, and gets up to so many times more or less than its share.
    trials_scatter: f32,
    /// In the reading that is under way.
    read_steps: f32,
    read_withheld: f32,
    read_share: f32,
    trial_steps: u32,
    /// In the reading that is under way, and over the last seconds.
    idle: f32,
    usually_idle: f32,
    inbox: Vec<(NodeId, Vec<u8>)>,
    suspicions: usize,
}

struct Service {
    members: [usize; 3],
    primary: usize,
    /// In cores: what its requests need, the most that its threads can use, and what they have had.
    demand: f32,
    most: f32,
    used: f32,
    /// In seconds of a core.
    backlog: f32,
    /// Of the program's own making.
    sleeps: Duration,
    /// The share of the time that its threads wait for each other's core, while it has a backlog.
    jostles: f32,
    word: Option<(Moment, Waiting)>,
    handover: Option<(u32, usize)>,
    hands_over: bool,
}

struct Fleet {
    steps: u32,
    machines: Vec<Machine>,
    services: Vec<Service>,
    /// Each with its step, its service and its heir.
    moves: Vec<(u32, usize, usize)>,
    longest_wait: f32,
    has_bursts: bool,
}

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

fn index_of(node: NodeId) -> usize {
    node.as_str()[1..].parse().unwrap()
}

/// From 0 to 1.
fn noise(seed: u64) -> f32 {
    let mixed = (seed ^ seed >> 7).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) as f32 / (1 << 24) as f32
}

impl Machine {
    fn stands_still(&self) -> bool {
        self.spells.is_some() && self.withheld > 0.0
    }
}

impl Service {
    fn new(members: [usize; 3], demand: f32) -> Self {
        let (used, backlog, sleeps, jostles, word, handover) = Default::default();
        let primary = members[0];
        let (most, hands_over) = (1.0, true);
        Self { members, primary, demand, most, used, backlog, sleeps, jostles, word, handover, hands_over }
    }

    fn wait(&self) -> f32 {
        self.backlog / self.demand + self.sleeps.as_secs_f32()
    }
}

impl Fleet {
    fn of(machines: usize, cores: f32, services: impl IntoIterator<Item = Service>) -> Self {
        let machine = |_| {
            let (withheld, taken, idle, inbox, suspicions) = Default::default();
            let (detector, usually_idle) = (Detector::new(1200), cores);
            let (crowd, spells, read_steps, read_withheld, read_share, trial_steps) = Default::default();
            Machine {
                detector,
                cores,
                withheld,
                taken,
                quota: cores,
                crowd,
                spells,
                trials_scatter: 1.0,
                read_steps,
                read_withheld,
                read_share,
                trial_steps,
                idle,
                usually_idle,
                inbox,
                suspicions,
            }
        };
        let (machines, services) = ((0..machines).map(machine).collect(), services.into_iter().collect());
        let mut fleet =
            Self { steps: 0, machines, services, moves: Vec::new(), longest_wait: 0.0, has_bursts: true };
        fleet.run(10);
        fleet
    }

    /// Each machine leads as many services as the others, with backups on several of them.
    fn even(machines: usize, cores: f32, each: usize, demand: f32) -> Self {
        let members = |at: usize| {
            let gap = 1 + at / machines % (machines - 2);
            [0, gap, gap + 1].map(|it| (at + it) % machines)
        };
        Self::of(machines, cores, (0..machines * each).map(|at| Service::new(members(at), demand)))
    }

    fn led_by(&self, index: usize) -> usize {
        self.services.iter().filter(|it| it.primary == index).count()
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 100 {
            self.steps += 1;
            for index in 0..self.machines.len() {
                self.serve(index);
                self.beat(index);
            }
        }
    }

    fn now(&self) -> Moment {
        Moment(0) + PULSE * self.steps
    }

    fn serve(&mut self, index: usize) {
        let (now, machine) = (self.now(), &mut self.machines[index]);
        let mut led = Vec::from_iter((0..).zip(&mut self.services).filter(|(_, it)| it.primary == index));
        for (id, service) in &mut led {
            // The rate doubles for 200 ms, about every 2 s.
            let is_burst = self.has_bursts && noise(*id << 32 | u64::from(self.steps / 20)) < 0.1;
            service.backlog += service.demand * STEP * if is_burst { 2.0 } else { 1.0 } / 1.1;
        }
        if let Some((share, length)) = machine.spells {
            let is_in_one = machine.withheld > 0.0;
            let change = if is_in_one { 1.0 / length } else { share / (1.0 - share) / length };
            let changes = noise((index as u64 + 1000) << 32 | u64::from(self.steps)) < change;
            machine.withheld = if is_in_one != changes { 0.99 } else { 0.0 };
        }
        let speed = 1.0 - machine.withheld;
        let is_tried = machine.detector.wants_trial();
        let others = machine.crowd + usize::from(is_tried);
        let wanted =
            |it: &Service| (it.backlog / STEP / speed).min(it.most) * f32::from(it.handover.is_none());
        led.sort_by(|one, other| wanted(one.1).total_cmp(&wanted(other.1)));
        let mut left = machine.quota - machine.taken;
        let mut threads = led.iter().map(|(_, it)| it.most).sum::<f32>() + others as f32;
        for (id, service) in led {
            let (wanted, fair) = (wanted(service), left * service.most / threads);
            threads -= service.most;
            let got = wanted.min(fair);
            (left, service.used) = (left - got, got * speed);
            service.backlog = (service.backlog - service.used * STEP).max(0.0);
            self.longest_wait = self.longest_wait.max(service.wait());
            if self.steps.is_multiple_of(STEPS_IN_A_WINDOW) && !machine.stands_still() {
                let waiting = Waiting {
                    wait: Duration::from_secs_f32(service.wait()),
                    used: service.used.min(1.0),
                    used_by_all: Some(service.used),
                    starved: if wanted > 0.0 { service.jostles.max(1.0 - got / wanted) } else { 0.0 },
                    heirs: service.members.into_iter().filter(|it| *it != index).map(node).collect(),
                    ..Waiting::default()
                };
                service.word = Some((now, waiting));
            }
            if let Some((_, heir)) = service.handover.take_if(|(ends, _)| self.steps >= *ends) {
                (service.primary, service.word) = (heir, None);
                self.moves.push((self.steps, id as usize, heir));
            }
        }
        let of_each_other = (left / others.max(1) as f32).min(1.0);
        left -= of_each_other * others as f32;
        machine.trial_steps += u32::from(is_tried);
        let luck = 2.0 * noise((index as u64 + 2000) << 32 | u64::from(self.steps / 50)) - 1.0;
        let tried_share = (of_each_other * machine.trials_scatter.powf(luck)).min(1.0);
        machine.read_share += tried_share * speed * f32::from(is_tried);
        machine.read_steps += 1.0;
        machine.read_withheld += machine.withheld;
        left += machine.cores - machine.quota;
        machine.idle += left;
        machine.usually_idle += (left - machine.usually_idle) * PULSE.div_duration_f32(USUAL_OVER);
    }

    fn beat(&mut self, index: usize) {
        let (now, stands_still) = (self.now(), self.machines[index].stands_still());
        let Machine {
            read_steps,
            detector,
            inbox,
            idle,
            usually_idle,
            read_withheld,
            read_share,
            cores,
            suspicions,
            ..
        } = &mut self.machines[index];
        for (from, bytes) in inbox.drain(..) {
            detector.hear(from, Some(now), Heartbeat::decode(&bytes).unwrap());
        }
        for (service, heir) in detector.handovers() {
            let service = &mut self.services[service.0 as usize];
            service.handover = service.hands_over.then(|| (self.steps + STEPS_OF_A_HANDOVER, index_of(heir)));
        }
        let is_starved = |(_, verdict): &(_, Verdict)| matches!(verdict, Verdict::Starved(_));
        *suspicions += detector.changes().into_iter().filter(is_starved).count();
        let is_tick = (self.steps + index as u32).is_multiple_of(IN_AN_INTERVAL);
        // A stop makes one long reading.
        let is_read = *read_steps >= IN_AN_INTERVAL as f32 && !stands_still;
        if is_read && detector.wants_readings() {
            let (share, cores) =
                (detector.wants_trial().then_some(*read_share / *read_steps), *cores as usize);
            let (idle, usually_idle, withheld) =
                (*idle / *read_steps, *usually_idle, *read_withheld / *read_steps);
            detector.note_reading(Reading { idle, usually_idle, withheld, cores, share });
        }
        [idle, read_steps, read_withheld, read_share].into_iter().for_each(|it| *it *= f32::from(!is_read));
        for (id, service) in (0..).zip(&self.services).filter(|(_, it)| it.members.contains(&index)) {
            let health = Health::new(Verdict::Alive(Incarnation(1)), service.primary == index);
            let peers = service.members.into_iter().filter(|it| *it != index).map(node);
            detector.host(ServiceId(id), Some(Health { activity: Activity::Usual, ..health }), peers);
            detector.note_waiting(ServiceId(id), service.word.as_ref());
        }
        for (to, heartbeat) in if is_tick { detector.tick(now, false) } else { detector.news(now, false) } {
            let bytes = heartbeat.encode();
            assert!(bytes.len() <= 1200);
            self.machines[index_of(to)].inbox.push((node(index), bytes));
        }
    }
}

#[test]
fn clients_of_a_machine_that_loses_any_share_of_its_cores_wait_under_half_a_second() {
    for (cores, each) in [(2.0, 2), (8.0, 10)] {
        for (share, is_at_once) in [0.3, 0.45, 0.6, 0.9].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let mut fleet = Fleet::even(5, cores, each, 0.55);
            for second in 1..=20u8 {
                fleet.machines[0].withheld =
                    if is_at_once { share } else { share * f32::from(second) / 20.0 };
                fleet.run(1);
            }
            let case = format!("{cores} {share} {is_at_once}: {} {:?}", fleet.longest_wait, fleet.moves);
            assert!(fleet.longest_wait < 0.5 && fleet.moves.len() == each - fleet.led_by(0), "{case}");
            assert!(fleet.machines.iter().all(|it| it.suspicions == 0));
        }
    }
}

#[test]
fn only_as_many_leave_as_must_and_one_at_a_time() {
    let mut fleet = Fleet::even(5, 8.0, 10, 0.6);
    (fleet.has_bursts, fleet.machines[0].withheld) = (false, 0.36);
    fleet.run(30);
    assert!((1..=2).contains(&fleet.moves.len()), "{:?}", fleet.moves);
    assert!(fleet.moves.is_sorted_by(|one, next| next.0 > one.0 + STEPS_OF_A_HANDOVER));
}

#[test]
fn a_machine_that_others_fill_is_left_and_is_slow_until_it_has_room_again() {
    let mut fleet = Fleet::even(4, 2.0, 1, 0.5);
    fleet.machines[0].taken = 1.9;
    fleet.run(30);
    assert!(fleet.moves.len() == 1 && fleet.longest_wait < 0.5 && fleet.machines[0].detector.is_slow());
    (fleet.machines[0].taken, fleet.has_bursts) = (0.0, false);
    fleet.run(10);
    assert!(fleet.machines.iter().all(|it| !it.detector.is_slow() && !it.detector.wants_readings()));
}

#[test]
fn when_all_are_equally_short_at_most_one_in_twenty_moves_in_five_minutes() {
    for (cores, each, loads) in [(2.0, 2, &[0.7, 0.8, 0.9, 0.97, 1.2][..]), (4.0, 5, &[0.85, 0.95])] {
        for busy in loads {
            let mut fleet = Fleet::even(4, cores, each, 0.25);
            let withheld = 1.0 - 0.25 * each as f32 / busy / cores;
            fleet.machines.iter_mut().for_each(|it| it.withheld = withheld);
            fleet.run(300);
            assert!(20 * fleet.moves.len() <= fleet.services.len(), "{cores} {busy}: {:?}", fleet.moves);
        }
    }
}

#[test]
fn when_all_lose_time_in_random_spells_at_most_one_in_twenty_moves_in_five_minutes() {
    let cases = [
        (0.1, 2.0, 0.9),
        (0.1, 8.0, 0.7),
        (0.3, 2.0, 0.7),
        (0.3, 5.0, 0.9),
        (0.5, 2.0, 0.5),
        (0.65, 2.0, 0.7),
    ];
    let moves = cases.map(|(share, length, busy)| {
        let mut fleet = Fleet::even(5, 2.0, 2, busy * (1.0 - share));
        fleet.machines.iter_mut().for_each(|it| it.spells = Some((share, length)));
        fleet.run(300);
        fleet.moves.len()
    });
    assert!(20 * moves.iter().sum::<usize>() <= 10 * cases.len(), "{moves:?}");
}

/// Its two backups have one primary each, which leaves them less than one and a half times what it uses.
#[test]
fn a_primary_that_stays_behind_on_an_overfull_machine_goes_where_it_just_fits() {
    let members = [[0, 1, 2], [0, 1, 2], [0, 1, 2], [1, 0, 2], [2, 0, 1]];
    let mut fleet = Fleet::of(3, 2.0, members.map(|it| Service::new(it, 0.0001)));
    fleet.has_bursts = false;
    fleet.machines[1..].iter_mut().for_each(|it| it.taken = 0.3);
    fleet.services.iter_mut().for_each(|it| it.demand = 0.85);
    fleet.run(60);
    assert!(fleet.moves.len() == 1 && fleet.longest_wait < 1.0, "{:?} {}", fleet.moves, fleet.longest_wait);
}

#[test]
fn a_machine_that_loses_far_more_in_spells_than_the_others_do_is_left() {
    for (others, longest) in [(0.0, 0.5), (0.05, 0.7), (0.2, 1.0)] {
        let mut fleet = Fleet::even(5, 2.0, 2, 0.45);
        fleet.machines.iter_mut().for_each(|it| it.spells = Some((others, 2.0)));
        fleet.run(30);
        fleet.machines[0].spells = Some((0.7, 4.0));
        fleet.run(30);
        assert!(fleet.led_by(0) == 0 && fleet.longest_wait < longest, "{others}: {}", fleet.longest_wait);
    }
}

#[test]
fn a_difference_that_chance_could_explain_counts_once_clients_are_harmed() {
    let mut fleet = Fleet::of(3, 1.0, [Service::new([0, 1, 2], 0.55)]);
    fleet.has_bursts = false;
    fleet.machines.iter_mut().for_each(|it| it.spells = Some((0.25, 3.0)));
    fleet.run(10);
    fleet.machines[0].spells = Some((0.5, 3.0));
    fleet.run(60);
    assert!(fleet.moves.len() == 1 && fleet.longest_wait < 0.8, "{:?} {}", fleet.moves, fleet.longest_wait);
}

#[test]
fn a_crowded_machine_is_left_for_one_with_no_idle_time_if_a_thread_gets_far_more_there() {
    for (here, there, moves) in [(20, 1, 1), (20, 3, 1), (20, 12, 0), (20, 20, 0), (4, 3, 0)] {
        let mut fleet = Fleet::of(3, 1.0, [Service::new([0, 1, 2], 0.22)]);
        fleet.has_bursts = false;
        (0..).zip(&mut fleet.machines).for_each(|(at, it)| it.crowd = if at == 0 { here } else { there });
        fleet.run(60);
        assert_eq!(fleet.moves.len(), moves, "{here} {there}");
        assert!(moves == 0 || fleet.longest_wait < 0.6, "{here} {there}: {}", fleet.longest_wait);
        // Of 6,000 steps.
        assert!(fleet.machines.iter().all(|it| it.trial_steps < 400), "trials in vain must be rare");
    }
}

#[test]
fn a_primary_that_stays_behind_in_a_crowd_goes_to_a_full_machine_only_if_that_one_keeps_up() {
    for (others_demand, moves) in [(0.1, 1), (0.7, 0)] {
        let services = [([0, 1, 2], 0.22), ([1, 0, 2], others_demand), ([2, 0, 1], others_demand)];
        let mut fleet = Fleet::of(3, 1.0, services.map(|(members, demand)| Service::new(members, demand)));
        fleet.has_bursts = false;
        fleet.machines.iter_mut().zip([7, 1, 1]).for_each(|(it, crowd)| it.crowd = crowd);
        fleet.machines[1..].iter_mut().for_each(|it| it.taken = 0.3);
        fleet.run(30);
        assert_eq!(fleet.moves.len(), moves, "{others_demand}: {:?}", fleet.moves);
    }
}

#[test]
fn like_machines_whose_trials_scatter_keep_their_primaries() {
    for (crowd, demand) in [(2, 0.36), (4, 0.22), (8, 0.12)] {
        let services = [[0, 1, 2], [1, 2, 0], [2, 0, 1]].map(|members| Service::new(members, demand));
        let mut fleet = Fleet::of(3, 1.0, services);
        fleet.machines.iter_mut().for_each(|it| (it.crowd, it.trials_scatter) = (crowd, 2.5));
        fleet.run(300);
        assert!(fleet.moves.is_empty() && fleet.longest_wait > 1.0, "{crowd}: {:?}", fleet.moves);
    }
}

#[test]
fn a_primary_that_gets_little_beside_idle_cores_leaves_only_if_trials_get_as_little() {
    let service = Service { jostles: 0.9, most: 0.3, ..Service::new([0, 1, 2], 0.4) };
    let mut fleet = Fleet::of(3, 4.0, [service]);
    fleet.machines.iter_mut().for_each(|it| it.trials_scatter = 2.5);
    fleet.run(300);
    assert!(fleet.longest_wait > 1.0 && fleet.moves.is_empty(), "{:?}", fleet.moves);

    for quota in [0.05, 0.15, 0.3] {
        let mut fleet = Fleet::of(3, 4.0, [Service::new([0, 1, 2], 0.5)]);
        (fleet.has_bursts, fleet.machines[0].quota) = (false, quota);
        fleet.run(10);
        assert!(fleet.moves.len() == 1 && fleet.longest_wait < 1.0, "{quota}: {}", fleet.longest_wait);
    }
}

/// It would get a little more there, and no clients are left to show that this is too little.
#[test]
fn a_primary_that_has_fled_into_a_crowd_does_not_go_back_to_the_slow_machine() {
    let mut fleet = Fleet::of(3, 1.0, [Service::new([0, 1, 2], 0.45)]);
    (fleet.has_bursts, fleet.machines[0].withheld) = (false, 0.65);
    fleet.run(3);
    fleet.machines[1..].iter_mut().for_each(|it| it.crowd = 5);
    fleet.run(60);
    assert_eq!(fleet.moves.len(), 1, "{:?}", fleet.moves);
}

#[test]
fn a_slow_machines_primaries_go_to_different_full_ones() {
    let mut fleet = Fleet::of(3, 2.0, [(); 2].map(|()| Service::new([0, 1, 2], 0.4)));
    fleet.machines[1..].iter_mut().for_each(|it| it.crowd = 3);
    fleet.machines[0].withheld = 0.9;
    fleet.run(30);
    assert_eq!(([1, 2].map(|it| fleet.led_by(it)), fleet.moves.len()), ([1, 1], 2));
    assert!(fleet.longest_wait < 0.6, "{}", fleet.longest_wait);
}

#[test]
fn a_node_that_is_to_lead_nothing_is_no_heir_though_it_has_the_most_room() {
    for (withheld, heirs) in [(0.0, &[1][..]), (0.8, &[])] {
        let mut fleet = Fleet::of(3, 2.0, [Service::new([0, 1, 2], 0.4)]);
        fleet.machines[2].detector.set_to_lead_nothing(true);
        (fleet.machines[0].withheld, fleet.machines[1].withheld, fleet.machines[1].taken) =
            (0.8, withheld, 1.0);
        fleet.run(20);
        assert_eq!(Vec::from_iter(fleet.moves.iter().map(|it| it.2)), heirs);
    }
}

#[test]
fn a_program_that_sleeps_or_would_fill_any_machine_stays() {
    let sleeper = Service { sleeps: Duration::from_millis(400), ..Service::new([0, 1, 2], 0.02) };
    let mut fleet = Fleet::of(3, 4.0, [sleeper]);
    fleet.machines[0].withheld = 0.5;
    fleet.run(10);
    assert_eq!(fleet.moves, []);
    for (demand, most) in [(1.5, 1.0), (6.0, 32.0)] {
        let fleet = Fleet::of(3, 4.0, [Service { most, ..Service::new([0, 1, 2], demand) }]);
        assert!(fleet.moves.is_empty() && fleet.longest_wait > 1.0);
    }
}

#[test]
fn one_backup_takes_no_more_than_it_has_room_for_from_many_machines() {
    // Machine 1 is full, so all would go to machine 0.
    let mut fleet = Fleet::of(8, 2.0, (2..8).map(|at| Service::new([at, 0, 1], 0.6)));
    (fleet.machines[1].taken, fleet.has_bursts) = (2.0, false);
    fleet.run(10);
    fleet.machines[2..].iter_mut().for_each(|it| it.withheld = 0.5);
    fleet.run(60);
    assert!((3..=4).contains(&fleet.led_by(0)) && fleet.moves.len() == fleet.led_by(0), "{:?}", fleet.moves);
}

#[test]
fn slowness_that_follows_a_service_everywhere_moves_it_ever_more_seldom() {
    let mut fleet = Fleet::of(3, 1.0, [Service::new([0, 1, 2], 0.4)]);
    for _ in 0..300 {
        let primary = fleet.services[0].primary;
        (0..)
            .zip(&mut fleet.machines)
            .for_each(|(at, it)| it.withheld = if at == primary { 0.8 } else { 0.0 });
        fleet.run(1);
    }
    assert!((5..=11).contains(&fleet.moves.len()), "{:?}", fleet.moves);
}

/// As control does, if the only machine with room has yet to hear of its maintenance.
#[test]
fn a_primary_that_is_sent_back_to_slow_machines_leaves_them_ever_more_seldom() {
    let mut fleet = Fleet::of(3, 1.0, [Service::new([0, 1, 2], 0.4)]);
    fleet.machines[..2].iter_mut().for_each(|it| it.withheld = 0.8);
    for second in 0..300 {
        fleet.run(1);
        if fleet.led_by(2) == 1 {
            fleet.services[0].primary = second % 2;
        }
    }
    assert!((5..=11).contains(&fleet.moves.len()), "{:?}", fleet.moves);

    // That is forgotten.
    (fleet.services[0].primary, fleet.services[0].backlog) = (2, 0.0);
    fleet.run(150);
    fleet.services[0].primary = 0;
    fleet.run(1);
    assert_eq!(fleet.led_by(2), 1);
}

#[test]
fn a_primary_that_fails_to_hand_over_is_deposed() {
    let mut fleet = Fleet::of(3, 1.0, [Service { hands_over: false, ..Service::new([0, 1, 2], 0.4) }]);
    fleet.machines[0].withheld = 0.95;
    fleet.run(1);
    assert_eq!(Vec::from_iter(fleet.machines.iter().map(|it| it.suspicions)), [0, 1, 1]);
}

#[test]
fn heartbeats_fit_when_hundreds_of_primaries_wait_and_leave() {
    let services = (0..300).map(|_| Service { hands_over: false, ..Service::new([0, 1, 2], 0.1) });
    let mut fleet = Fleet::of(3, 64.0, services);
    fleet.machines[0].withheld = 0.9;
    fleet.run(1);
    assert!(fleet.machines[1].suspicions > 1);
}
