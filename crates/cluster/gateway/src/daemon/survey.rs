//! Which nodes this gateway can exchange packets of full size with in good time, and so which services it can serve.
//!
//! It probes whether or not it has clients. Otherwise a gateway that lost its routes would never win them back, and
//! of two that miss the same dead nodes, the idle one would seem the better.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use routing::Reach;
use wire::traffic::LONGEST_LEASE;

pub(super) const ROUND: Duration = Duration::from_millis(50);
/// Each node has its turn once in this many rounds, unless there are too many.
const ROUNDS_IN_A_CYCLE: usize = 10;
const MOST_IN_TURN: usize = 4;
/// Of the probes in a round, only so many may follow one to the same node that could still lie in a queue. A thousand
/// nodes would else get one in each round as soon as they seem slow, and those would keep the queue full.
const MOST_BLIND: usize = 32;
/// A node that has missed a probe gets one in each round, and is out of reach when it has missed this many.
const MISSES: u8 = 10;
/// One miss may be chance.
const DOUBTFUL_MISSES: u8 = 2;
/// For so many rounds after a node's return, other gateways may not have noticed it.
const PROBATION: u8 = 2 * ROUNDS_IN_A_CYCLE as u8;
/// A node whose answers take this long lies behind a queue. A new connection's first answer takes several such trips.
pub(super) const LATE: Duration = Duration::from_millis(500);
/// It is late until they are quicker than this. Between the two, another gateway may find it late and this one not.
const TIMELY: Duration = Duration::from_millis(300);

/// A service counts as missed without most of its nodes: the rest may have no primary among them, nor a way to one.
pub(super) fn is_enough(in_reach: usize, group: &[SocketAddr]) -> bool {
    2 * in_reach >= group.len()
}

#[derive(Default)]
struct Node {
    /// With the probe that is on its way.
    unanswered: u8,
    /// The round of its last probe.
    probed: u64,
    /// That of the first which it has left unanswered, until that has been news.
    missed: Option<u64>,
    is_lost: bool,
    is_late: bool,
    /// Whether its last answer was not timely.
    is_slow: bool,
    /// For how many more rounds other gateways may find it late.
    doubt_of_speed: u8,
    is_wanted: bool,
    /// For how many more rounds it can't be counted on.
    doubt: u8,
}

/// Rounds are counted, and not time, so a gateway that was paused doesn't wake up with its nodes lost.
#[derive(Default)]
pub(super) struct Survey {
    nodes: BTreeMap<SocketAddr, Node>,
    /// Each service's nodes.
    groups: Vec<Vec<SocketAddr>>,
    /// What [`reach`](Self::reach) has found, while that still holds.
    reach: Option<[Reach; 2]>,
    /// Whose turn it was last.
    cursor: Option<SocketAddr>,
    /// Turns that are due, in parts of which a cycle has one for each round.
    credit: usize,
    /// Nodes come and go together, so news of one has all probed, once in a cycle at most.
    has_news: bool,
    rounds_until_sweep: usize,
    round: u64,
    /// The latest round from which any probe has been answered. All share one queue, which earlier ones have left.
    passed: u64,
    /// The round in which the last answer came.
    answered: u64,
}

impl Survey {
    pub fn follow(&mut self, groups: Vec<Vec<SocketAddr>>) {
        let mut known = std::mem::take(&mut self.nodes);
        for address in groups.iter().flatten() {
            let new = || Node { is_wanted: true, ..Node::default() };
            self.nodes.entry(*address).or_insert_with(|| known.remove(address).unwrap_or_else(new));
        }
        (self.groups, self.reach) = (groups, None);
    }

    pub fn groups(&self) -> &[Vec<SocketAddr>] {
        &self.groups
    }

    pub fn has_lost(&self, address: &SocketAddr) -> bool {
        self.nodes.get(address).is_some_and(|node| node.is_lost)
    }

    /// Clients are waiting for one of its services.
    pub fn doubt(&mut self, address: SocketAddr) {
        self.nodes.entry(address).and_modify(|node| node.is_wanted = true);
    }

    pub fn note_answer(&mut self, address: SocketAddr, took: Duration) {
        self.passed = self.passed.max(self.round.saturating_sub(took.div_duration_f32(ROUND) as u64));
        self.answered = self.round;
        // No lease would come in time over such a way.
        let Some(node) = self.nodes.get_mut(&address).filter(|_| took < LONGEST_LEASE) else { return };
        (node.unanswered, node.is_wanted, node.is_slow) = (0, false, took >= TIMELY);
        let is_late = took >= LATE || node.is_late && node.is_slow;
        if std::mem::replace(&mut node.is_late, is_late) != is_late {
            (self.has_news, self.reach) = (true, None);
        }
        if std::mem::take(&mut node.is_lost) {
            (node.doubt, self.has_news, self.reach) = (PROBATION, true, None);
        }
    }

    /// The nodes to probe in this round.
    pub fn next_round(&mut self) -> Vec<SocketAddr> {
        self.round += 1;
        let (mut in_turn, mut blind) = (Vec::new(), 0);
        self.credit = (self.credit + self.nodes.len()).min(MOST_IN_TURN * ROUNDS_IN_A_CYCLE);
        while self.credit >= ROUNDS_IN_A_CYCLE {
            self.credit -= ROUNDS_IN_A_CYCLE;
            let later = self.cursor.and_then(|last| self.nodes.range(last..).find(|(it, _)| **it != last));
            self.cursor = later.or(self.nodes.first_key_value()).map(|(address, _)| *address);
            in_turn.extend(self.cursor);
        }
        self.rounds_until_sweep = self.rounds_until_sweep.saturating_sub(1);
        let sweeps = self.rounds_until_sweep == 0 && std::mem::take(&mut self.has_news);
        if sweeps {
            self.rounds_until_sweep = ROUNDS_IN_A_CYCLE;
        }
        let mut probed = Vec::new();
        for (address, node) in &mut self.nodes {
            if !node.is_lost && node.unanswered >= MISSES {
                (node.is_lost, self.reach) = (true, None);
            }
            let is_doubted = !node.is_lost && node.unanswered > 0;
            // While answers still come from before, it may only lie behind a sweep.
            let is_lost = |missed: &mut u64| *missed < self.passed || self.round > self.answered + 1;
            self.has_news |=
                is_doubted && node.unanswered >= DOUBTFUL_MISSES && node.missed.take_if(is_lost).is_some();
            let doubts = [
                (&mut node.doubt, (node.unanswered >= DOUBTFUL_MISSES).into()),
                (&mut node.doubt_of_speed, if node.is_slow { PROBATION } else { 0 }),
            ];
            for (doubt, least) in doubts {
                let left = doubt.saturating_sub(1).max(least);
                if (std::mem::replace(doubt, left) == 0) != (left == 0) {
                    self.reach = None;
                }
            }
            let has_turn = in_turn.contains(address);
            if std::mem::take(&mut node.is_wanted) || has_turn || is_doubted || sweeps {
                node.missed = if node.unanswered == 0 { Some(self.round) } else { node.missed };
                let is_blind = !has_turn && node.unanswered > 0 && node.probed > self.passed;
                (node.unanswered, blind) = (node.unanswered.saturating_add(1), blind + usize::from(is_blind));
                if !is_blind || blind <= MOST_BLIND {
                    node.probed = self.round;
                    probed.push(*address);
                }
            }
        }
        probed
    }

    /// The second leaves out the nodes that are in doubt too.
    pub fn reach(&mut self) -> [Reach; 2] {
        let without = |is_out: fn(&Node) -> bool| {
            let out = |group: &Vec<SocketAddr>| group.iter().filter(|it| is_out(&self.nodes[it])).count();
            let missed = self.groups.iter().filter(|group| !is_enough(group.len() - out(group), group));
            Reach::of(missed.count(), self.groups.len())
        };
        // A gateway that serves everyone late is still better than one that is cut off.
        let slowed = |is_out| without(is_out).min(Reach::Most);
        *self.reach.get_or_insert_with(|| {
            [
                without(|it| it.is_lost).max(slowed(|it| it.is_lost || it.is_late)),
                without(|it| it.is_lost || it.doubt > 0)
                    .max(slowed(|it| it.is_lost || it.is_late || it.doubt.max(it.doubt_of_speed) > 0)),
            ]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(number: u16) -> SocketAddr {
        ([192, 0, 2, 1], number).into()
    }

    /// Each service has three nodes in a row.
    fn fleet(nodes: u16) -> Survey {
        let mut survey = Survey::default();
        survey.follow((0..nodes).map(|it| (it..it + 3).map(|it| node(it % nodes)).collect()).collect());
        survey
    }

    /// Returns how many probes that took.
    fn run(survey: &mut Survey, rounds: usize, answers: impl Fn(u16) -> bool) -> usize {
        let mut round = || {
            let probed = survey.next_round();
            probed
                .iter()
                .filter(|it| answers(it.port()))
                .for_each(|it| survey.note_answer(*it, Duration::ZERO));
            probed.len()
        };
        (0..rounds).map(|_| round()).sum()
    }

    #[test]
    fn a_gateway_that_is_left_with_its_own_rack_knows_within_a_second() {
        for nodes in [6, 1000] {
            let mut survey = fleet(nodes);
            run(&mut survey, 47, |_| true);
            run(&mut survey, 20, |number| number % 3 == 0);
            assert_eq!(survey.reach(), [Reach::Few; 2], "{nodes}");
            run(&mut survey, 40, |_| true);
            assert_eq!(survey.reach(), [Reach::All; 2], "{nodes}");
        }
    }

    /// Each is at another point of its cycle.
    #[test]
    fn no_gateway_is_surely_better_than_another_while_the_same_nodes_go_and_return() {
        let mut surveys = [(); ROUNDS_IN_A_CYCLE].map(|()| fleet(3));
        surveys.iter_mut().enumerate().for_each(|(head_start, it)| _ = run(it, 5 + head_start, |_| true));
        for round in 0..100 {
            let reaches = surveys.each_mut().map(|survey| {
                run(survey, 1, |number| number == 0 || round >= 50);
                survey.reach()
            });
            assert!(
                reaches.iter().all(|[own, _]| reaches.iter().all(|[_, sure]| own <= sure)),
                "{reaches:?}"
            );
            assert!(round != 49 || reaches == [[Reach::Few; 2]; ROUNDS_IN_A_CYCLE]);
        }
    }

    #[test]
    fn a_late_gateway_ranks_between_a_sound_one_and_one_that_is_cut_off() {
        let mut survey = fleet(6);
        let reaches = [200, 400, 600, 400, 2400, 600, 0].map(|millis| {
            for _ in 0..40 {
                survey.next_round();
                (0..6).for_each(|it| survey.note_answer(node(it), Duration::from_millis(millis)));
            }
            survey.reach()
        });
        use Reach::*;
        assert_eq!(reaches, [[All; 2], [All, Most], [Most; 2], [Most; 2], [Few; 2], [Most; 2], [All; 2]]);
    }

    #[test]
    fn the_probes_of_a_thousand_nodes_do_not_keep_a_queue_full() {
        let (mut survey, mut queue) = (fleet(1000), std::collections::VecDeque::new());
        // The path stands still for a second, and then carries 4,000 probes a second.
        let lengths = (0..200).map(|round| {
            queue.extend(survey.next_round().into_iter().map(|it| (round, it)));
            for (sent, node) in
                queue.drain(..queue.len().min(if (40..60).contains(&round) { 0 } else { 200 }))
            {
                survey.note_answer(node, ROUND * (round - sent));
            }
            queue.len()
        });
        let lengths = Vec::from_iter(lengths);
        let longest = lengths.iter().max().unwrap();
        assert!(*longest < 2500 && lengths[140..].iter().all(|it| *it == 0), "{lengths:?}");
        assert_eq!(survey.reach()[0], Reach::All);
    }

    #[test]
    fn a_lost_rack_lowers_no_gateway_and_costs_few_probes() {
        let mut survey = fleet(999);
        run(&mut survey, 100, |number| number % 3 != 0);
        assert_eq!(survey.reach(), [Reach::All; 2]);
        assert_eq!(run(&mut survey, 100, |number| number % 3 != 0), 100 * MOST_IN_TURN);
    }
}
