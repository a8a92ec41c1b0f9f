//! What the daemon takes from a replica's process: nothing unbounded, and nothing too often.

use std::time::Duration;

use hosting::channel::{Answer, Notice};
use model::bounds::{Bounded, Cuts};

use crate::allowance::Allowance;

/// For those that wake the heartbeats' thread, write to the disk or reach other replicas.
pub(super) const COSTLY_NOTICES: Allowance = Allowance::new(1000, Duration::from_millis(10));

pub(super) fn is_costly(notice: &Notice) -> bool {
    matches!(
        notice,
        Notice::Report(_)
            | Notice::Copying(_)
            | Notice::Learned(_)
            | Notice::Waiting(_)
            | Notice::Clearance(_)
    )
}

pub(super) struct Received(pub Notice);

impl Bounded for Received {
    fn bound(&mut self, cuts: &mut Cuts) {
        match &mut self.0 {
            Notice::Report(report) => report.bound(cuts),
            Notice::Pong(counters) => counters.bound(cuts),
            Notice::Failed(cause) | Notice::Answer { answer: Err(cause), .. } => cause.bound(cuts),
            Notice::Answer { answer: Ok(Answer::Logs(logs)), .. } => logs.bound(cuts),
            Notice::Answer { answer: Ok(Answer::Details(details)), .. } => details.bound(cuts),
            Notice::Answer { answer: Ok(Answer::Outcome(outcome)), .. } => outcome.bound(cuts),
            // These hold no text, and no figure that anyone reckons with.
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use control::events::EventTracker;
    use control::fleet::{self, Fleet, Reports, Service};
    use control::health;
    use control::overview::Activity;
    use control::placement::{Headroom, Planner, Timeouts, Timers, reconcile};
    use control::status::{NodeStatus, ServiceDescription, ServiceStatus};
    use control::time::Time;
    use control::versions::Versions;
    use model::{Counters, Details, MemberReport, NodeId, ProgramState, ReplicaRole, Report, ServiceId};
    use serde::{Deserialize, Serialize};

    use super::*;

    const NODES: u8 = 6;
    const SERVICES: u8 = 4;

    /// Each names a node first, and then a service.
    #[derive(Serialize, Deserialize)]
    #[allow(clippy::large_enum_variant)]
    enum Lie {
        OfReplica(u8, u8, Notice),
        Report(u8, u8, health::Report),
        Record(u8, fleet::Node),
        Death(u8),
    }

    fn node(number: u8) -> NodeId {
        format!("n{}", number % NODES).parse().unwrap()
    }

    fn record(number: u8) -> fleet::Node {
        let (address, versions) = ("127.0.0.1:1".parse().unwrap(), Versions::of_this_build());
        let (rack, cpu) = (format!("r{}", number % 3), Default::default());
        let (memory, disk) = (64 << 30, Some(1 << 40));
        fleet::Node {
            rack,
            address,
            agent: address,
            memory,
            disk,
            cores: 8,
            cpu,
            hides_cpu: true,
            zmm_layout: None,
            versions,
            unlisted_gateway: None,
            disk_hangs: false,
            disk_is_full: false,
            is_slow: false,
            is_stopping: false,
            expires: None,
            has_expired: false,
            kept: Default::default(),
        }
    }

    fn report(service: &Service, from: NodeId) -> health::Report {
        let member = |node| MemberReport { node, voter: true, current: true, copied_percent: None };
        let primary = service.placement.members[0];
        let replica = Report {
            role: if from == primary { ReplicaRole::Primary } else { ReplicaRole::Backup },
            primary: Some(primary),
            members: service.placement.members.map(member).into(),
            program: ProgramState::Running { restarts: 0 },
            ..Report::default()
        };
        health::Report { replica, ..health::Report::default() }
    }

    fn sound_fleet() -> Fleet {
        let mut fleet = Fleet::default();
        for number in 0..NODES {
            fleet.nodes.insert(node(number), record(number));
            fleet.reports.insert(node(number), Reports::new());
        }
        for id in (0..SERVICES.into()).map(ServiceId) {
            let placement =
                Planner::new(&fleet).admit(id, model::Replicas::Three, 0, &Default::default()).unwrap();
            let service = serde_json::json!({
                "id": id, "name": format!("s{}", id.0), "address": "10.200.0.1", "spec": "", "reserve": 0,
                "cpu": "", "started": true, "placement": placement,
            });
            let service: Service = serde_json::from_value(service).unwrap();
            for node in service.holders() {
                fleet.reports.entry(node).or_default().insert(id, report(&service, node));
            }
            fleet.services.insert(id, service);
        }
        fleet
    }

    /// Takes each lie across its walls, as the daemons do, and then does all that is done with a fleet.
    fn believe(mut input: &[u8]) {
        let (mut fleet, start) = (sound_fleet(), Instant::now());
        let (mut tracker, mut timers) =
            (EventTracker::begin(&fleet), Timers::new(Timeouts::default(), start));
        let (mut counters, mut details) = (Counters::default(), Details::default());
        for step in 1..20 {
            let Ok((lie, rest)) = postcard::take_from_bytes::<Lie>(input) else { return };
            input = rest;
            match lie {
                Lie::OfReplica(from, about, notice) => {
                    let reports = fleet.reports.entry(node(from)).or_default();
                    let report = reports.entry(ServiceId((about % SERVICES).into())).or_default();
                    match Received(notice).bounded().0.0 {
                        Notice::Report(replica) => report.replica = replica,
                        Notice::Answer { answer: Ok(Answer::Details(later)), .. } => details = later,
                        Notice::Pong(later) => {
                            Activity::between(&counters, &later);
                            (report.memory, report.disk) = (later.memory_bytes, later.file_bytes);
                            counters = later;
                        }
                        _ => {}
                    }
                }
                Lie::Report(from, about, report) => {
                    let reports = fleet.reports.entry(node(from)).or_default();
                    // One more, of which etcd has no record.
                    let id = ServiceId((about % (SERVICES + 1)).into());
                    reports.insert(id, report);
                    *reports = std::mem::take(reports).bounded().0;
                    if let Some(held) = reports[&id].held {
                        fleet.ahead.entry(id).or_default().insert(node(from), held);
                    }
                }
                Lie::Record(from, record) => drop(fleet.nodes.insert(node(from), record.bounded().0)),
                Lie::Death(of) => drop(fleet.reports.remove(&node(of))),
            }
            timers.observe(&fleet, start + Duration::from_secs(30 * step));
            reconcile(&fleet, &timers).into_iter().for_each(|it| drop(fleet.services.insert(it.id, it)));
            let mut said = Vec::from_iter(tracker.observe(&fleet, Time(0)).into_iter().map(|it| it.detail));
            said.extend(Headroom::of(&fleet).map(|it| it.to_string()));
            said.extend(Planner::new(&fleet).check_drain(&[node(0)]).err().map(|it| it.to_string()));
            let admitted =
                Planner::new(&fleet).admit(ServiceId(99), model::Replicas::Three, 0, &fleet.cpu_for(None));
            said.extend(admitted.err().map(|it| it.to_string()));
            said.extend(
                NodeStatus::all(&fleet).into_iter().flat_map(|it| [it.rack, it.versions.to_string()]),
            );
            for status in ServiceStatus::all(&fleet) {
                said.extend(
                    status.reason.into_iter().chain(status.throttled).chain(status.unsupported_calls),
                );
                said.extend(status.foreign_files);
                said.push(status.differences.values().sum::<u64>().to_string());
            }
            let known = Some((Default::default(), details.clone()));
            let description = ServiceDescription::of(&fleet, &fleet.services[&ServiceId(0)], known);
            said.extend(description.started.map(|time| time.to_string()));
            assert!(said.iter().all(|it| it.len() < 20_000 && !it.contains(char::is_control)), "{said:?}");
        }
    }

    fn gross_lies() -> Vec<Vec<u8>> {
        let (most, text) = (u64::MAX, "\x1b[2J".repeat(100));
        let (packets_in, packets_out, age) = (most, most, Duration::from_secs(1));
        let counters = Counters { age, memory_bytes: most, packets_in, packets_out, ..Counters::default() };
        let holding = Report { holding: Some(text.clone()), differences: most, ..Report::default() };
        let report =
            health::Report { replica: holding.clone(), memory: most, disk: most, ..Default::default() };
        let details =
            Ok(Answer::Details(Details { started: Some(1 << 50), ports: Vec::new(), ..Details::default() }));
        let lies_of = |from| {
            [
                Lie::OfReplica(from, 0, Notice::Pong(counters.clone())),
                Lie::OfReplica(from, 0, Notice::Report(holding.clone())),
                Lie::Report(from, 1, report.clone()),
                Lie::Record(from, fleet::Node { memory: most, rack: text.clone(), ..record(from) }),
            ]
        };
        let encode = |lie: &Lie| postcard::to_stdvec(lie).unwrap();
        let of_all = |kind: usize| Vec::from_iter((0..NODES).flat_map(|from| encode(&lies_of(from)[kind])));
        let last = encode(&Lie::OfReplica(0, 0, Notice::Answer { id: 0, answer: details }));
        (0..4).map(of_all).chain([last, encode(&Lie::Death(0))]).collect()
    }

    #[test]
    fn fuzz_claims() {
        fuzzing::fuzz("claims", &gross_lies(), believe);
    }

    #[test]
    fn a_service_is_never_taken_to_need_far_more_than_its_limits() {
        let mut fleet = sound_fleet();
        for service in fleet.services.values_mut() {
            service.history.note_limits(&Default::default());
        }
        for report in fleet.reports.values_mut().flat_map(Reports::values_mut) {
            (report.memory, report.disk) = (1 << 47, 1 << 47);
        }
        Planner::new(&fleet).admit(ServiceId(99), model::Replicas::Three, 0, &Default::default()).unwrap();
    }
}
