//! The daemons that hold no replica: gateways, etcd members and control daemons, and whether each answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use wire::{GatewayId, Role};

use super::node::NodeState;
use crate::https::Failure;
use crate::order::natural_order;

const NO_SPACE: &str = "NOSPACE";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// A gateway's own, or for the others the place of its address in `cluster.toml`, as in `etcd-2`.
    pub name: String,
    #[serde(with = "lowercase")]
    pub role: Role,
    pub address: SocketAddr,
    /// `up` or `down`.
    pub state: NodeState,
    /// Those of etcd's that this member knows of, such as `NOSPACE`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub alarms: Vec<String>,
    /// It answers that it can't do its work. A gateway does when it reaches no node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unready: bool,
    /// What a gateway that is up tells routers, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rank: Option<String>,
    /// Whether its clients' packets go through AF_XDP, and why not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
    /// What a gateway's operator should mend.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// Whether a gateway was of release 0.4 or later when it last answered, if it ever has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub knows_staging: Option<bool>,
}

/// As one control daemon finds them. There are none if no control daemon could be asked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parts(pub Vec<Part>);

impl Parts {
    pub fn of(&self, role: Role) -> impl Iterator<Item = &Part> + Clone {
        self.0.iter().filter(move |part| part.role == role)
    }

    /// With just these gateways. One that has joined since the last probes has shown that it is up.
    pub fn with_gateways(&self, gateways: &BTreeMap<GatewayId, SocketAddr>) -> Self {
        let known = BTreeMap::from_iter(self.of(Role::Gateway).map(|part| (part.name.as_str(), part)));
        let gateway = |(name, &address): (&GatewayId, &SocketAddr)| {
            let (state, is_unready) =
                known.get(name.as_str()).map_or((NodeState::Up, false), |it| (it.state, it.is_unready));
            Part {
                name: name.to_string(),
                role: Role::Gateway,
                address,
                state,
                alarms: Vec::new(),
                is_unready,
                rank: known.get(name.as_str()).and_then(|it| it.rank.clone()),
                path: known.get(name.as_str()).and_then(|it| it.path.clone()),
                warnings: known.get(name.as_str()).map(|it| it.warnings.clone()).unwrap_or_default(),
                knows_staging: known.get(name.as_str()).and_then(|it| it.knows_staging),
            }
        };
        let others = self.0.iter().filter(|part| part.role != Role::Gateway).cloned();
        let mut parts = Vec::from_iter(gateways.iter().map(gateway).chain(others));
        parts.sort_by_cached_key(|part| natural_order(&part.name));
        Self(parts)
    }

    /// A gateway of release 0.3 can't read a staged record, and would follow etcd no further.
    pub fn require_staging(&self, service: wire::ServiceName) -> Result<(), Failure> {
        let Some(gateway) = self.of(Role::Gateway).find(|it| it.knows_staging != Some(true)) else {
            return Ok(());
        };
        let refusal = format!(
            "{service} can't be staged yet, since gateway {} is not known to be of release 0.4 or later: upgrade and start \
             it first, or `understudy forget` it if it is gone",
            gateway.name
        );
        match (gateway.knows_staging, gateway.state) {
            // It is about to be asked.
            (None, NodeState::Up) => Err(Failure::Unavailable(anyhow::anyhow!(refusal))),
            _ => Err(Failure::Refused(refusal)),
        }
    }

    /// Whether it is known that no client can reach any service.
    pub fn has_no_gateway(&self) -> bool {
        // A daemon that has never seen the list of gateways shows only etcd's alarms.
        let is_whole = self.0.iter().any(|part| part.alarms.is_empty());
        is_whole && self.of(Role::Gateway).all(|gateway| gateway.state == NodeState::Down)
    }

    /// Whatever is amiss, in words, the worst first.
    pub fn troubles(&self) -> Vec<String> {
        let trouble = |(role, kind): (Role, &str)| {
            let down = self.of(role).filter(|part| part.state == NodeState::Down);
            let label = |Part { name, is_unready, .. }: &Part| match is_unready {
                true => format!("{name} runs but is out of touch"),
                false => name.clone(),
            };
            let (down, all) = (Vec::from_iter(down.map(label)), self.of(role).count());
            let count = format!("{} of {all} {kind} down ({})", down.len(), down.join(", "));
            match role {
                Role::Gateway if self.has_no_gateway() && all == 0 => {
                    Some("no gateway has joined, so no client can reach any service".into())
                }
                Role::Gateway if self.has_no_gateway() => {
                    Some(format!("{count}, so no client can reach any service"))
                }
                Role::Etcd if 2 * down.len() >= all.max(1) => {
                    Some(format!("{count}, so nothing can be started or moved"))
                }
                _ => (!down.is_empty()).then_some(count),
            }
        };
        let kinds =
            [(Role::Gateway, "gateways"), (Role::Etcd, "etcd members"), (Role::Control, "control daemons")];
        let advice = |alarm| match alarm {
            NO_SPACE => {
                "etcd is full, so nothing can be started, moved or repaired. The control daemons drop its \
                         history: if this stays, raise its --quota-backend-bytes"
                    .to_owned()
            }
            _ => format!(
                "etcd has the alarm {alarm}, so nothing can be started, moved or repaired: see its log"
            ),
        };
        let mut warned = BTreeMap::<_, Vec<_>>::new();
        for part in &self.0 {
            part.warnings.iter().for_each(|warning| warned.entry(warning).or_default().push(&*part.name));
        }
        let warnings =
            warned.into_iter().map(|(warning, names)| format!("at {}, {warning}", names.join(", ")));
        kinds
            .into_iter()
            .filter_map(trouble)
            .chain(self.alarms().into_iter().map(advice))
            .chain(warnings)
            .collect()
    }

    pub fn is_etcd_full(&self) -> bool {
        self.alarms().contains(NO_SPACE)
    }

    fn alarms(&self) -> BTreeSet<&str> {
        self.0.iter().flat_map(|part| &part.alarms).map(String::as_str).collect()
    }
}

/// A role as it is written on the command line.
mod lowercase {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use wire::Role;

    pub fn serialize<S: Serializer>(role: &Role, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(role.as_str())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Role, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
