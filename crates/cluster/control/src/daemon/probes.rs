//! Asking every gateway, etcd member and control daemon whether it works, again and again.
//!
//! A lease would take longer to run out, and would say nothing of a gateway that has stopped forwarding.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::{MissedTickBehavior, interval, timeout};
use wire::{Credentials, Role};

use super::api::Api;
use super::history::History;
use crate::events::Kind;
use crate::fleet::NodeState;
use crate::fleet::parts::{Part, Parts};
use crate::home::{ClusterConfig, second_port};
use crate::https::Connection;
use crate::order::natural_order;
use crate::store::Store;

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A part is down once it has missed this many in a row.
const MISSES: u32 = 3;
const MOST_WARNINGS: usize = 8;

struct Probe {
    part: Part,
    misses: u32,
    /// Kept, since a handshake costs far more than the question.
    connection: Option<Connection>,
    etcd: Option<etcd_client::Client>,
}

pub async fn run(
    cluster: &ClusterConfig,
    credentials: &Credentials,
    api: &Api,
    history: &History,
) -> Infallible {
    let numbered = |role: Role, addresses: &[SocketAddr]| {
        Vec::from_iter(
            (1..).zip(addresses).map(|(place, it)| Probe::new(role, format!("{role}-{place}"), *it)),
        )
    };
    let mut fixed = numbered(Role::Etcd, &cluster.etcd);
    fixed.extend(numbered(Role::Control, &cluster.control));
    let (store, mut gateways) = (Store::new(&cluster.etcd, credentials), None);
    let mut ticks = interval(PROBE_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        // Without etcd, the gateways that it listed last are still out there.
        if let Ok(view) = api.view_as_it_is() {
            let listed = view.mirror.borrow().fleet.gateways.clone();
            let probes: &mut BTreeMap<_, Probe> = gateways.get_or_insert_default();
            probes.retain(|name, probe| listed.get(name) == Some(&probe.part.address));
            for (name, address) in listed {
                probes.entry(name).or_insert_with(|| Probe::new(Role::Gateway, name.to_string(), address));
            }
        }
        let Some(gateways) = &mut gateways else {
            // A full etcd keeps a daemon from its first view.
            join_all(fixed.iter_mut().map(|probe| probe.take(credentials, &store))).await;
            let alarmed = fixed.iter().map(|probe| probe.part.clone()).filter(|part| !part.alarms.is_empty());
            api.parts.send_replace(Parts(alarmed.collect()));
            continue;
        };
        let earlier = api.parts.borrow().clone();
        let was_reachable = !earlier.has_no_gateway() || earlier.of(Role::Gateway).next().is_none();
        let all = gateways.values_mut().chain(&mut fixed);
        let changed = join_all(all.map(|probe| probe.take(credentials, &store))).await;
        let mut parts = Parts(gateways.values().chain(&fixed).map(|probe| probe.part.clone()).collect());
        for (Part { name, role, address, state, .. }, _) in
            parts.0.iter().zip(changed).filter(|(_, changed)| *changed)
        {
            history.tell(name, Kind::Node(*state), format!("{role} at {address}"));
        }
        match (was_reachable, parts.has_no_gateway() && !gateways.is_empty()) {
            (true, true) => history.tell("gateways", Kind::Unreachable, parts.troubles().remove(0)),
            (false, false) => {
                history.tell("gateways", Kind::Reachable, "clients can reach the services".to_owned())
            }
            _ => {}
        }
        parts.0.sort_by_cached_key(|part| natural_order(&part.name));
        api.parts.send_replace(parts);
    }
}

impl Probe {
    fn new(role: Role, name: String, address: SocketAddr) -> Self {
        Self {
            part: Part {
                name,
                role,
                address,
                state: NodeState::Up,
                alarms: Vec::new(),
                is_unready: false,
                rank: None,
                path: None,
                warnings: Vec::new(),
                knows_staging: None,
            },
            misses: 0,
            connection: None,
            etcd: None,
        }
    }

    /// Says whether its state has changed.
    async fn take(&mut self, credentials: &Credentials, store: &Store) -> bool {
        (self.part.is_unready, self.part.rank, self.part.path) = (false, None, None);
        self.part.warnings.clear();
        let answered = matches!(timeout(PROBE_EVERY, self.ask(credentials, store)).await, Ok(Ok(())));
        self.misses = if answered { 0 } else { self.misses.saturating_add(1) };
        self.part.alarms.retain(|_| self.misses < MISSES);
        let state = if self.misses < MISSES { NodeState::Up } else { NodeState::Down };
        std::mem::replace(&mut self.part.state, state) != state
    }

    async fn ask(&mut self, credentials: &Credentials, store: &Store) -> Result<()> {
        let Part { role, address, .. } = self.part;
        if role == Role::Etcd {
            let mut member = match self.etcd.take() {
                Some(member) => member,
                None => store.client(address).await?,
            };
            let status = member.status().await?;
            status.header().context("it has no id")?;
            let alarms = status
                .errors()
                .iter()
                .filter_map(|error| Some(error.split_once("alarm:")?.1.trim().to_owned()));
            self.part.alarms = alarms.collect();
            self.etcd = Some(member);
            return Ok(());
        }
        let (mut connection, path) = match (self.connection.take(), role) {
            // It keeps no stranger's connection for long.
            (_, Role::Gateway) => (Connection::open_plain(second_port(address)).await?, "/health"),
            (Some(connection), _) => (connection, "/v1/alive"),
            (None, _) => (Connection::open(credentials, address, role.dns_name()).await?, "/v1/alive"),
        };
        let answer = connection.get::<serde_json::Value>(path).await;
        self.part.is_unready = answer.is_err() && role == Role::Gateway;
        let answer = answer?;
        self.part.knows_staging = (role == Role::Gateway).then(|| answer["protocol"].as_u64() >= Some(7));
        self.part.path =
            answer["path"].as_str().map(|it| it.chars().filter(|it| !it.is_control()).take(200).collect());
        let rank = serde_json::from_value::<gateway::Rank>(answer["rank"].clone());
        self.part.rank = rank.ok().map(|rank| rank.to_string());
        let warnings = answer["warnings"].as_array().into_iter().flatten().take(MOST_WARNINGS);
        let known = warnings.filter_map(|it| serde_json::from_value::<gateway::Warning>(it.clone()).ok());
        self.part.warnings = known.map(|it| it.to_string()).collect();
        self.connection = Some(connection).filter(|_| role != Role::Gateway);
        Ok(())
    }
}
