//! An operator's command must succeed, unless another fault took away something that it needs.

use std::collections::BTreeSet;
use std::ops::Range;

use wire::ServiceName;

use super::servable::AFTERMATH;
use crate::campaign::record::{Micros, Refusal};
use crate::campaign::{Fault, Strike};
use crate::dev::Machine;

pub fn has_cause(refusal: &Refusal, strikes: &[Strike], outages: &[(ServiceName, Range<Micros>)]) -> bool {
    let Strike { fault: asked, micros } = &refusal.strike;
    let is_near = |other: &Range<Micros>| {
        other.start <= micros.end && micros.start < other.end.saturating_add(AFTERMATH)
    };
    // A drain needs room, and what is being read out of a service can't be taken up again from another copy.
    let needs_nodes = matches!(asked, Fault::Drain { .. }) || refusal.error.contains("broke off");
    // Any service may have a copy on a drained node.
    let concerns = |service: &ServiceName| match asked {
        Fault::Command { words } => words.split([' ', ':']).any(|word| word == service.as_str()),
        _ => true,
    };
    let near = Vec::from_iter(strikes.iter().filter(|strike| is_near(&strike.micros)));
    let most_lost_at_once = |is_of_kind: fn(&Machine) -> bool| {
        let lost_at = |at| {
            let faults = near.iter().filter(|it| (it.micros.start..=it.micros.end).contains(&at));
            BTreeSet::from_iter(faults.flat_map(|it| it.fault.machines()).filter(|it| is_of_kind(it))).len()
        };
        near.iter().map(|strike| lost_at(strike.micros.start)).max().unwrap_or(0)
    };
    // A command must outlast an election, and needs only one of the three control daemons.
    outages.iter().any(|(service, outage)| concerns(service) && is_near(outage))
        || most_lost_at_once(|it| matches!(it, Machine::Etcd(_))) >= 2
        || most_lost_at_once(|it| matches!(it, Machine::Control(_))) >= 3
        || (needs_nodes && most_lost_at_once(|it| matches!(it, Machine::Node(_))) >= 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::campaign::record::SECOND;

    #[test]
    fn only_a_fault_at_that_time_on_something_that_it_needs_excuses_a_refusal() {
        let refused = |fault| Refusal {
            strike: Strike { fault, micros: 10 * SECOND..11 * SECOND },
            error: "no".into(),
        };
        let command = refused(Fault::Command { words: "exec kv -- true".into() });
        let drain = refused(Fault::Drain { machine: Machine::Node(1) });
        let excused = |kind: fn(u16) -> Machine, count, until| {
            let machines = (1..=count).map(kind).collect();
            let strikes = [Strike { fault: Fault::Pause { machines }, micros: 0..until * SECOND }];
            [&command, &drain].map(|refusal| has_cause(refusal, &strikes, &[]))
        };
        assert_eq!(excused(Machine::Etcd, 1, 10), [false, false]);
        assert_eq!(excused(Machine::Etcd, 2, 10), [true, true]);
        assert_eq!(excused(Machine::Etcd, 2, 5), [false, false]);
        assert_eq!(excused(Machine::Control, 2, 10), [false, false]);
        assert_eq!(excused(Machine::Control, 3, 10), [true, true]);
        assert_eq!(excused(Machine::Node, 1, 10), [false, true]);
        assert_eq!(excused(Machine::Gateway, 1, 10), [false, false]);

        let excused = |service: &str, outage| {
            let outages = [(service.parse().unwrap(), outage)];
            [&command, &drain].map(|refusal| has_cause(refusal, &[], &outages))
        };
        assert_eq!(excused("kv", 9 * SECOND..Micros::MAX), [true, true]);
        assert_eq!(excused("kv", 0..SECOND), [false, false]);
        assert_eq!(excused("jobs", 9 * SECOND..Micros::MAX), [false, true]);
    }
}
