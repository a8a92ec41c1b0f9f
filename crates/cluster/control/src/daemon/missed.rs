//! The changes that a recovery's copy has missed, which are given up with its answers.
//!
//! Their files may be on no node any more, and their restart would end the program that was to be recovered. So the
//! successor gets the spec that its copy has, which only its replicas know.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use model::{InForce, NodeId, ServiceId, ServiceSpec};
use tokio::time::{sleep, timeout};
use wire::Identity;

use super::view::View;
use crate::fleet::{Fleet, Service, SpecDigest};
use crate::https::{Connection, Failure};

const PATIENCE: Duration = Duration::from_secs(5);
const BETWEEN_TRIES: Duration = Duration::from_secs(1);

/// What the copy has, and what etcd has.
type Answer = Option<(InForce, ServiceSpec)>;

pub struct Inquiries {
    view: Arc<View>,
    /// By the successor, and its predecessor's spec. One ends when it is dropped.
    open: BTreeMap<(ServiceId, SpecDigest), Shared<RemoteHandle<Answer>>>,
}

impl Inquiries {
    pub fn new(view: Arc<View>) -> Self {
        Self { view, open: BTreeMap::new() }
    }

    pub fn observe(&mut self, fleet: &Fleet) {
        self.open.retain(|(successor, _), _| fleet.services.get(successor).is_some_and(Service::is_pending));
    }

    /// The record that `successor` is to take from `old`, and its spec if that is another.
    pub fn heritage(
        &mut self,
        fleet: &Fleet,
        old: &Service,
        successor: &Service,
    ) -> Poll<(Service, Option<ServiceSpec>)> {
        let source = successor.placement.members[0];
        let is_behind = fleet.health(successor).revision() < old.intent.revision;
        let Some(node) = fleet.nodes.get(&source).filter(|it| is_behind && it.versions.tells_spec_in_force())
        else {
            return Poll::Ready((old.clone(), None));
        };
        let begin = || {
            let inquiry = inquire(self.view.clone(), (source, node.agent), successor.id, old.spec.clone());
            let (task, answer) = inquiry.remote_handle();
            tokio::spawn(task);
            answer.shared()
        };
        let inquiry = self.open.entry((successor.id, old.spec.clone())).or_insert_with(begin);
        let Some(answer) = inquiry.clone().now_or_never() else { return Poll::Pending };
        let rewound = answer.and_then(|(copy, later)| rewind(old, &later, copy));
        Poll::Ready(rewound.map_or((old.clone(), None), |(service, spec)| (service, Some(spec))))
    }
}

async fn inquire(
    view: Arc<View>,
    (node, agent): (NodeId, SocketAddr),
    successor: ServiceId,
    later: SpecDigest,
) -> Answer {
    let ask = async || -> Result<Answer, Failure> {
        let later = match view.spec(&later).await {
            // Its key is lost, which must keep nobody from recovering.
            Err(Failure::Refused(_)) => return Ok(None),
            spec => spec?,
        };
        let mut agent = Connection::open(&view.credentials, agent, Identity::from(node).dns_name()).await?;
        let copy: Option<InForce> = agent.get(&format!("/v1/replicas/{successor}/in-force")).await?;
        Ok(copy.zip(later))
    };
    loop {
        match timeout(PATIENCE, ask()).await {
            Ok(Ok(answer)) => return answer,
            Ok(Err(failure)) => tracing::warn!("recovery can't learn what {node}'s copy runs: {failure:#}"),
            Err(_) => tracing::warn!("recovery can't learn what {node}'s copy runs: it is not answering"),
        }
        sleep(BETWEEN_TRIES).await;
    }
}

/// The record and the spec that go with `copy`, unless `old` and `later` do.
fn rewind(old: &Service, later: &ServiceSpec, copy: InForce) -> Option<(Service, ServiceSpec)> {
    let missed = Some(copy.revision.saturating_add(1)..=old.intent.revision).filter(|it| !it.is_empty())?;
    // A start ends nothing.
    let run = if copy.has_ended { old.intent.run } else { copy.run.min(old.intent.run) };
    let spec = within_grants(copy.spec, later, old.history.highest_limits.unwrap_or_default());
    if (&spec, run) == (later, old.intent.run) {
        return None;
    }
    let mut service = Service { spec: SpecDigest::of(&spec), ..old.clone() };
    let Service { intent, history, .. } = &mut service;
    (intent.revision, intent.run) = (intent.revision + 1, run);
    intent.earlier_memory = intent.earlier_memory.max(later.program.memory);
    (history.previous_spec, history.previous_reserve, history.probation) = (None, None, None);
    history.given_up = Some(missed);
    Some((service, spec))
}

/// What concerns the rest of the cluster stays as the operator last had it. A replica's word gets it nothing more.
fn within_grants(mut own: ServiceSpec, later: &ServiceSpec, (memory, disk): (u64, u64)) -> ServiceSpec {
    let (program, granted) = (&mut own.program, &later.program);
    program.memory = program.memory.min(memory.max(granted.memory));
    if program.disk_limit() > disk.max(granted.disk_limit()) {
        program.disk = granted.disk;
    }
    (program.is_staged, program.cpus) = (granted.is_staged, granted.cpus);
    program.cpu_features.clone_from(&granted.cpu_features);
    program.secrets.retain(|it| granted.secrets.iter().any(|secret| secret.name == it.name));
    let ServiceSpec { durability, replicas, millicores, connect_to, labels, archive, standby, .. } =
        later.clone();
    ServiceSpec { durability, replicas, millicores, connect_to, labels, archive, standby, ..own }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_keeps_its_program_and_gains_no_limit_secret_or_address() {
        let mut later = ServiceSpec { millicores: Some(500), ..ServiceSpec::default() };
        (later.program.command, later.program.is_staged) = (vec!["new".into()], true);
        let mut own = ServiceSpec { stop_command: Some("halt".into()), ..ServiceSpec::default() };
        own.program.command = vec!["old".into()];
        let mut expected = ServiceSpec { millicores: Some(500), ..own.clone() };
        (expected.program.is_staged, expected.program.memory) = (true, 8);

        let secret = r#"{"name": "anothers", "path": "/key", "version": {"time": 1, "salt": 1}}"#;
        own.program.secrets = vec![serde_json::from_str(secret).unwrap()];
        (own.program.memory, own.program.disk) = (u64::MAX, Some(u64::MAX));
        assert_eq!(within_grants(own, &later, (8, 8)), expected);
    }
}
