//! Every metric that a daemon gives to Prometheus. Each name gets `understudy_` before it, and a
//! counter's gets `_total` after it. The rules in `deploy/prometheus/alerts.yml` and the dashboard in `deploy/grafana` depend on them.

mod scrape;

use std::collections::BTreeMap;

use gateway::Warning;
use model::{Counters, ReplicaRole, ServiceName, Usage, Waits};
pub use scrape::Scrape;
use scrape::Value::{self, Counter, Gauge, Histogram, Seconds};
use wire::Credentials;

use crate::agent::Holdings;
use crate::api::LastBackup;
use crate::fleet::Fleet;
use crate::https;
use crate::placement::Headroom;
use crate::status::{NodeStatus, ServiceStatus};
use crate::time::Time;

const DAY: u64 = 24 * 3600;

type ReplicaMetric = (&'static str, &'static str, fn(&model::Report, &Counters) -> Value);

const OF_EACH_REPLICA: &[ReplicaMetric] = &[
    ("replica_primary", "Whether it is the primary.", |it, _| flag(it.role == ReplicaRole::Primary)),
    ("replica_memory_bytes", "The size of its image.", |_, it| Gauge(it.memory_bytes)),
    ("replica_duplicate_bytes", "What a primary holds beside its image.", |_, it| Gauge(it.duplicate_bytes)),
    ("replica_memory_limit_bytes", "Its `--memory`.", |_, it| Gauge(it.memory_limit)),
    ("replica_file_bytes", "What the program has written to files.", |_, it| Gauge(it.file_bytes)),
    ("replica_file_limit_bytes", "The limit on that.", |_, it| Gauge(it.file_limit)),
    ("failovers", "Times that it replaced a failed primary.", |_, it| Counter(it.failovers)),
    ("handovers", "Times that a primary handed over to it.", |_, it| Counter(it.handovers)),
    ("copies", "Copies of the image that it began to receive.", |_, it| Counter(it.copies)),
    ("scrub_differences", "Differences that it found between copies.", |_, it| Counter(it.differences)),
    ("replica_rejections", "Connections and datagrams turned away.", |_, it| Counter(it.rejected)),
];

const OF_EACH_PRIMARY: &[ReplicaMetric] = &[
    ("hold_seconds", "From the cut of an epoch to the release of its output.", |_, it| {
        Histogram(it.hold.clone())
    }),
    ("pause_seconds", "How long a cut stopped the program.", |_, it| Histogram(it.pause.clone())),
    ("cpu_seconds", "The CPU time of a primary and its program.", |_, it| {
        Seconds(it.cpu.map(|cpu| cpu.used).unwrap_or_default())
    }),
    ("connections", "TCP connections that the program has not closed.", |_, it| Gauge(it.connections)),
    ("epochs", "Epochs cut.", |_, it| Counter(it.epochs)),
    ("epoch_bytes", "Their size, as sent to each backup.", |_, it| Counter(it.epoch_bytes)),
    ("uncommitted_bytes", "The size of those not yet committed.", |_, it| Gauge(it.uncommitted_bytes)),
    ("backup_lag_epochs", "How far the slowest backup is behind.", |_, it| Gauge(it.lag)),
    ("throttled", "Whether the program waits for its backups.", |it, _| flag(it.throttled.is_some())),
    ("packets_received", "Packets given to the program.", |_, it| Counter(it.packets_in)),
    ("packets_released", "Packets sent on to a gateway.", |_, it| Counter(it.packets_out)),
];

pub fn of_node(credentials: &Credentials, holdings: &Holdings, usage: &Usage) -> Scrape {
    let replicas = usage.replicas.iter().filter_map(|(id, counters)| {
        let service = holdings.services.iter().find(|service| service.id == *id)?;
        Some((service.name, &holdings.reports.get(id)?.replica, counters))
    });
    let replicas: Vec<_> = replicas.collect();
    let mut primaries = replicas.clone();
    primaries.retain(|(_, report, _)| report.role == ReplicaRole::Primary);

    let mut scrape = Scrape::new(credentials, usage.rejected);
    let waits = primaries.iter().filter_map(|(service, _, it)| Some((*service, it.waits.as_deref()?)));
    add_waits(&mut scrape, &Vec::from_iter(waits));
    for (metrics, replicas) in [(OF_EACH_REPLICA, replicas), (OF_EACH_PRIMARY, primaries)] {
        for (name, help, value) in metrics {
            let series = replicas.iter().map(|(service, report, counters)| {
                (vec![("service", service.to_string())], value(report, counters))
            });
            scrape.add(name, help, series);
        }
    }
    scrape
}

fn add_waits(scrape: &mut Scrape, all: &[(ServiceName, &Waits)]) {
    let (mut responses, mut causes, mut oldest) = (Vec::new(), Vec::new(), Vec::new());
    for (service, waits) in all {
        let service = ("service", service.to_string());
        let by = |label, word: &str| vec![service.clone(), (label, word.to_owned())];
        let stages = waits.stages.iter().map(|(stage, it)| (stage.name(), it)).chain([("all", &waits.whole)]);
        responses.extend(stages.map(|(stage, it)| (by("stage", stage), Histogram(it.clone()))));
        causes.extend(waits.causes.iter().map(|(cause, time)| (by("cause", cause.name()), Seconds(*time))));
        let age = waits.waiting.as_ref().map(|it| it.oldest.whole()).unwrap_or_default();
        oldest.push((vec![service], Value::Span(age)));
    }
    scrape.add("response_seconds", "How long requests took, in each stage and in `all`.", responses);
    scrape.add("wait_seconds", "The sum of those times, by their cause.", causes);
    scrape.add("oldest_request_seconds", "The age of the oldest request with no answer.", oldest);
}

pub fn of_gateway(
    credentials: &Credentials,
    counters: &gateway::Counters,
    rank: gateway::Rank,
    warnings: &[Warning],
) -> Scrape {
    let mut scrape = Scrape::new(credentials, counters.rejected);
    let by = |label| move |(word, count): (&str, u64)| (vec![(label, word.to_owned())], Counter(count));
    let forwarded = [("in", counters.packets_in), ("out", counters.packets_out)];
    scrape.add("gateway_packets", "Packets forwarded.", forwarded.map(by("direction")));
    let by_rings = [("in", counters.xdp_in), ("out", counters.xdp_out)];
    scrape.add("gateway_xdp_packets", "Those that went through AF_XDP.", by_rings.map(by("direction")));
    let dropped = [
        ("shed", counters.shed),
        ("fenced", counters.fenced),
        ("unleased", counters.unleased),
        ("wrong_source", counters.wrong_source),
        ("wrong_node", counters.wrong_node),
        ("unknown_service", counters.unknown_service),
        ("forbidden", counters.forbidden),
        ("collision", counters.collisions),
    ];
    scrape.add("gateway_drops", "Packets and messages dropped.", dropped.map(by("reason")));
    scrape.add_one("gateway_replays", "Packets sent again to a new primary.", Counter(counters.replayed));
    scrape.add_one("gateway_rank", "What routers are told. 0 is the best.", Gauge(rank.number().into()));
    let has = |warning| flag(warnings.contains(&warning));
    scrape.add_one(
        "gateway_bfd_down",
        "Whether some router has its BGP and not its BFD.",
        has(Warning::BfdDown),
    );
    scrape.add_one(
        "gateway_small_mtu",
        "Whether only short packets reach some node.",
        has(Warning::SmallMtu),
    );
    scrape.add_one("gateway_new_terms", "Changes of primary seen.", Counter(counters.new_terms));
    scrape
}

/// `fleet` is `None` while etcd is out of reach.
pub fn of_control(
    credentials: &Credentials,
    fleet: Option<(&Fleet, &BTreeMap<ServiceName, LastBackup>)>,
) -> Scrape {
    let mut scrape = Scrape::new(credentials, https::rejected());
    scrape.add_one("control_ready", "Whether it is in touch with etcd.", flag(fleet.is_some()));
    let Some((fleet, backups)) = fleet else { return scrape };
    let is_elected = fleet.controller.as_deref() == Some(credentials.identity().name());
    scrape.add_one("control_elected", "Whether it is the controller.", flag(is_elected));

    let services = ServiceStatus::all(fleet);
    let labels = |service: &ServiceStatus| vec![("service", service.name.to_string())];
    let states =
        services.iter().map(|it| ([labels(it), vec![("state", it.state.to_string())]].concat(), Gauge(1)));
    scrape.add("service_state", "1, under the label of the state that a service is in.", states);
    let healths =
        services.iter().map(|it| ([labels(it), vec![("health", it.health.to_string())]].concat(), Gauge(1)));
    scrape.add("service_health", "1, under the label of its program's health.", healths);
    let labelled = services.iter().map(|it| (own_labels(it.name, &it.labels), Gauge(1)));
    scrape.add("service_labels", "1, under each of its labels.", labelled);
    let racks = services.iter().map(|it| (labels(it), Gauge(it.racks as u64)));
    scrape.add("service_racks", "How many racks its members are in.", racks);
    let restarts = services.iter().map(|it| (labels(it), Counter(it.restarts.into())));
    scrape.add("service_restarts", "Times that its program ended and was started again.", restarts);
    let backups = services.iter().filter_map(|it| Some((labels(it), backups.get(&it.name)?)));
    let ages =
        backups.clone().map(|(labels, it)| (labels, Gauge(Time::now().0.saturating_sub(it.time.0) / 1000)));
    scrape.add("service_backup_age_seconds", "The age of its last backup, if it has any.", ages);
    let intervals =
        backups.map(|(labels, it)| (labels, Gauge(it.every.map_or(DAY, |every| every.as_secs()))));
    scrape.add("service_backup_interval_seconds", "Its `backup --every`, or else a day.", intervals);
    let lapse = |name: ServiceName| (vec![("service", name.to_string())], flag(true));
    let lapses = services.iter().map(|it| (labels(it), flag(it.archive_trouble.is_some())));
    let lapses = lapses.chain(fleet.lost_and_behind(fleet.archives.values()).into_iter().map(lapse));
    scrape.add("service_archive_behind", "Whether it has `--archive`, and gets no points.", lapses);
    let lapses = services.iter().map(|it| (labels(it), flag(it.standby_trouble.is_some())));
    let standbys = fleet.sites.values().filter_map(|it| it.archive.as_ref());
    let lapses = lapses.chain(fleet.lost_and_behind(standbys).into_iter().map(lapse));
    scrape.add("service_standby_behind", "Whether it has `--standby`, and that site gets no points.", lapses);
    let ages = services.iter().filter_map(|it| Some((labels(it), Gauge(it.standby_age_seconds?))));
    scrape.add("service_standby_age_seconds", "The age of its standby's copy, if that has one.", ages);

    let nodes = NodeStatus::all(fleet);
    let labels = |node: &NodeStatus| vec![("node", node.name.to_string())];
    let states =
        nodes.iter().map(|it| ([labels(it), vec![("state", it.state.to_string())]].concat(), Gauge(1)));
    scrape.add("node_state", "1, under the label of the state that a node is in.", states);
    let racks = nodes.iter().map(|it| ([labels(it), vec![("rack", it.rack.clone())]].concat(), Gauge(1)));
    scrape.add("node_rack", "1, under the label of its rack.", racks);
    let cordons = nodes.iter().map(|it| (labels(it), flag(it.draining || it.maintenance.is_some())));
    scrape.add("node_cordoned", "Whether it may be down: it is drained, or in maintenance.", cordons);
    let used = nodes.iter().map(|it| (labels(it), Gauge(it.memory_used)));
    scrape.add("node_memory_used_bytes", "The size of its replicas' images.", used);
    let offered = nodes.iter().map(|it| (labels(it), Gauge(it.memory_offered)));
    scrape.add("node_memory_offered_bytes", "What its replicas may use.", offered);
    if let Some(Headroom { shortfall, memory, cpu, .. }) = Headroom::of(fleet) {
        scrape.add_one(
            "can_lose_a_rack",
            "Whether the fleet could do without any one rack.",
            flag(shortfall.is_none()),
        );
        let shares = [("memory", memory), ("cpu", cpu)]
            .map(|(of, share)| (vec![("of", of.to_owned())], Value::Share(share)));
        scrape.add("use_without_a_rack", "The share that would be in use after the worst such loss.", shares);
    }
    scrape
}

/// Of keys that differ only in what Prometheus forbids, the last counts.
fn own_labels(service: ServiceName, labels: &model::Labels) -> scrape::Labels<String> {
    let lawful = |key: &str| format!("label_{}", key.replace(|it: char| !it.is_ascii_alphanumeric(), "_"));
    let mut all = BTreeMap::from_iter(labels.0.iter().map(|(key, value)| (lawful(key), value.clone())));
    all.insert("service".to_owned(), service.to_string());
    all.into_iter().collect()
}

fn flag(is_set: bool) -> Value {
    Gauge(is_set.into())
}
