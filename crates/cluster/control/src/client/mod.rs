//! The operator's side: what the `understudy` command does with a cluster.
//!
//! Decisions go to a control daemon. Files, logs and questions about the present go straight to the
//! nodes, and so work without the control plane.

mod archives;
mod backups;
mod blobs;
mod claims;
mod exports;
mod instants;
mod last_seen;
mod launch;
mod logs;
pub(crate) mod namesakes;
mod page;
mod points;
mod primary;
mod probations;
mod reclaiming;
mod rehearsal;
mod replicas;
mod resizing;
mod resuming;
mod revisions;
mod secrets;
mod sites;
mod specs;
mod staging;
mod stops;
mod survey;
mod titles;
mod trees;
mod waits;

use std::time::Duration;

pub use self::resuming::ChangedMeanwhile;
use anyhow::{Context, Result, anyhow};
pub use archives::ArchivedPoint;
use axum::http::Method;
pub use backups::Particulars;
pub use blobs::Stock;
pub use exports::{Import, OpenSnapshot};
use futures::future::select_ok;
pub use launch::{Launch, Launched};
pub use logs::LogReader;
pub use points::OpenedPoint;
pub use primary::Primary;
pub use replicas::Source;
pub use revisions::FailedStart;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use sites::Origin;
pub use stops::{StopTroubles, USUAL_GRACE};
pub use survey::Survey;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use wire::{Credentials, GatewayId, Identity, NodeId, Role, ServiceId};

use crate::api::Absence;
use crate::events::Event;
use crate::fleet::parts::Parts;
use crate::fleet::{CommandId, Fleet, Scope, Service};
use crate::home::{ClusterConfig, Home};
use crate::https::revocations::path_to_confirm;
use crate::https::{Connection, Failure, read_bytes};
use crate::overview::Overview;
pub use crate::time::POLL;
use crate::time::Time;
use crate::tokens::{Invitation, Token};

/// How long one control daemon has before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Long enough for etcd to elect a leader, and for the control daemons to find it.
const RETRY_FOR: Duration = Duration::from_secs(10);
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Cluster {
    home: Home,
    config: ClusterConfig,
    credentials: Credentials,
    /// How long a launch waits while no service gets any further.
    pub patience: Duration,
    /// Is told how far nodes have come with copying system files, while a call waits for that.
    pub show_system_files: fn(Option<u8>),
    /// Is given the rest of a sentence about a service.
    pub show_note: fn(wire::ServiceName, &str),
    /// Whether a service without a majority may be read.
    pub accepts_loss: bool,
    trusted: Vec<NodeId>,
}

impl Cluster {
    pub fn open(home: &Home) -> Result<Self> {
        Ok(Self::with(home, home.cluster()?, home.credentials(Role::Admin)?))
    }

    /// For what a viewer may do too.
    pub fn open_to_view(home: &Home) -> Result<Self> {
        let credentials = || home.credentials(Role::Viewer).or_else(|_| home.credentials(Role::Admin));
        Ok(Self::with(home, home.cluster()?, credentials()?))
    }

    fn with(home: &Home, config: ClusterConfig, credentials: Credentials) -> Self {
        Self {
            config,
            credentials,
            home: home.clone(),
            patience: launch::STUCK_AFTER,
            show_system_files: |_| {},
            show_note: |_, _| {},
            accepts_loss: false,
            trusted: Vec::new(),
        }
    }

    /// Takes the word of any one of these nodes that it still belongs to a service.
    pub fn trusting(&self, trusted: Vec<NodeId>) -> Self {
        Self { trusted, ..self.clone() }
    }

    /// Only begins the drains: they go on in the control plane, whatever becomes of the caller.
    pub async fn drain(&self, nodes: &[NodeId]) -> Result<()> {
        self.decide(Method::POST, "/v1/drains", &nodes).await
    }

    pub async fn undrain(&self, nodes: &[NodeId]) -> Result<()> {
        self.decide(Method::DELETE, "/v1/drains", &nodes).await
    }

    pub async fn set_cordoned(&self, nodes: &[NodeId], is_cordoned: bool) -> Result<()> {
        self.decide(if is_cordoned { Method::POST } else { Method::DELETE }, "/v1/cordons", &nodes).await
    }

    /// Gives the time at which it ends by itself.
    pub async fn begin_maintenance(&self, absence: &Absence) -> Result<Time> {
        self.decide(Method::POST, "/v1/maintenance", absence).await
    }

    pub async fn end_maintenance(&self, nodes: &[NodeId]) -> Result<()> {
        self.decide(Method::DELETE, "/v1/maintenance", &nodes).await
    }

    pub async fn remove(&self, service: ServiceId) -> Result<()> {
        self.decide(Method::DELETE, &format!("/v1/services/{service}"), &()).await
    }

    /// For a removal that nobody has asked for. If it is delayed, an operator may have mended the service by then.
    pub async fn remove_unless_changed(&self, service: &Service) -> Result<()> {
        let path = format!("/v1/services/{}?revision={}", service.id, service.intent.revision);
        self.decide(Method::DELETE, &path, &()).await
    }

    pub async fn forget_node(&self, node: NodeId) -> Result<()> {
        self.decide(Method::DELETE, "/v1/nodes", &node).await
    }

    pub async fn forget_gateway(&self, gateway: GatewayId) -> Result<()> {
        self.decide(Method::DELETE, "/v1/gateways", &gateway).await
    }

    pub async fn forget_address(&self, address: std::net::Ipv4Addr) -> Result<()> {
        self.decide(Method::DELETE, "/v1/addresses", &address).await
    }

    pub async fn networks(&self) -> Result<Vec<crate::api::Network>> {
        self.decide(Method::GET, "/v1/networks", &()).await
    }

    pub async fn add_network(&self, network: ipnet::Ipv4Net) -> Result<()> {
        self.decide(Method::POST, "/v1/networks", &network).await
    }

    pub async fn remove_network(&self, network: ipnet::Ipv4Net) -> Result<()> {
        self.decide(Method::DELETE, "/v1/networks", &network).await
    }

    pub async fn revoke(&self, holder: Identity) -> Result<()> {
        self.decide::<()>(Method::POST, "/v1/revocations", &(holder.role(), holder.name())).await?;
        self.credentials.revoked().extend([(holder, None)]);
        self.credentials
            .revoked()
            .save()
            .with_context(|| format!("{holder} is revoked, but this folder can't note that"))
    }

    /// Whether a call has failed because this operator is revoked.
    pub fn is_revoked_by(&self, error: &anyhow::Error) -> bool {
        error.root_cause().to_string() == crate::https::revoked(self.credentials.identity()).to_string()
    }

    /// Revokes again all whom this home knows to be revoked.
    pub async fn repeat_revocations(&self) -> Result<()> {
        for holder in self.credentials.revoked().holders() {
            self.revoke(holder).await?;
        }
        Ok(())
    }

    /// A sentence for each daemon that has not saved a revocation within a few seconds.
    pub async fn unconfirmed(&self, holder: Identity) -> Result<Vec<String>> {
        self.decide(Method::GET, &format!("{}/unconfirmed", path_to_confirm(holder)), &()).await
    }

    /// Oldest first.
    pub async fn events(&self, after: Time) -> Result<Vec<Event>> {
        persist(|| self.ask_any(Method::POST, "/v1/events", &after)).await
    }

    pub async fn parts(&self) -> Result<Parts> {
        persist(|| self.ask_any(Method::GET, "/v1/parts", &())).await
    }

    pub async fn invite(&self, token: &Token, invitation: &Invitation) -> Result<()> {
        self.decide(Method::POST, "/v1/invitations", &(token.id(), invitation)).await
    }

    pub async fn overview(&self) -> Result<Overview> {
        self.decide(Method::GET, "/page/overview", &()).await
    }

    /// What a node's agent at this address tells Prometheus.
    pub async fn metrics_of(&self, node: NodeId, agent: std::net::SocketAddr) -> Result<String> {
        let mut agent = Connection::open(&self.credentials, agent, Identity::from(node).dns_name()).await?;
        let body = within(CALL_TIMEOUT, agent.send(Method::GET, "/metrics", Default::default())).await?;
        Ok(String::from_utf8(read_bytes(body).await?.into())?)
    }

    /// The fleet as the control plane has it, which is what its decisions go by.
    pub async fn fleet(&self, scope: Scope) -> Result<Fleet> {
        let fleet = self.decide(Method::POST, "/v1/fleet", &scope).await?;
        self.remember(&fleet);
        Ok(fleet)
    }

    /// Tells the controller that `command` still runs, for as long as `work` does.
    pub async fn attend<T>(&self, command: CommandId, work: impl Future<Output = T>) -> T {
        let cluster = self.clone();
        // A task of its own, since `work` may read large files.
        let mut announcer = JoinSet::new();
        announcer.spawn(async move {
            loop {
                sleep(ANNOUNCE_EVERY).await;
                let _ =
                    timeout(2 * ANNOUNCE_EVERY, cluster.call::<()>(Method::POST, "/v1/commands", &command))
                        .await;
            }
        });
        work.await
    }

    /// Makes a call to the control plane, again and again if need be.
    async fn decide<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T> {
        persist(|| self.call(method.clone(), path, request)).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Failure> {
        within(CALL_TIMEOUT, self.control().await?.call(method, path, request)).await
    }

    /// A connection to the first control daemon that is ready.
    async fn control(&self) -> Result<Connection, Failure> {
        self.first_to_answer("/v1/ready").await
    }

    /// For what a control daemon knows even without etcd. One that has etcd knows more.
    async fn ask_any<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Failure> {
        let mut control = match self.control().await {
            Ok(control) => control,
            Err(_) => self.first_to_answer("/v1/alive").await?,
        };
        within(CALL_TIMEOUT, control.call(method, path, request)).await
    }

    async fn first_to_answer(&self, path: &'static str) -> Result<Connection, Failure> {
        let attempts = self.config.control.iter().zip(0..).map(|(&address, place)| {
            Box::pin(async move {
                sleep(HEAD_START * place).await;
                let connect = async {
                    let mut control =
                        Connection::open(&self.credentials, address, Role::Control.dns_name()).await?;
                    control.get::<()>(path).await.map(|()| control)
                };
                within(CONNECT_TIMEOUT, connect).await.map_err(|failure| match failure {
                    Failure::Unavailable(cause) => {
                        cause.context(format!("the control daemon at {address}")).into()
                    }
                    refusal => refusal,
                })
            })
        });
        select_ok(attempts).await.map(|(control, _)| control)
    }

    async fn agent(&self, fleet: &Fleet, node: NodeId) -> Result<Connection, Failure> {
        let address = fleet.nodes.get(&node).with_context(|| format!("{node} is not in the cluster"))?.agent;
        let connect = async {
            Ok(Connection::open(&self.credentials, address, Identity::from(node).dns_name()).await?)
        };
        within(CONNECT_TIMEOUT, connect).await.map_err(|failure| match failure {
            Failure::Unavailable(cause) => cause.context(format!("can't reach {node} at {address}")).into(),
            refusal => refusal,
        })
    }
}

/// Tries until there is an answer or a refusal, for [`RETRY_FOR`] after the first failure.
async fn persist<T, F: Future<Output = Result<T, Failure>>>(attempt: impl Fn() -> F) -> Result<T> {
    persist_for(RETRY_FOR, attempt).await
}

async fn persist_for<T, F: Future<Output = Result<T, Failure>>>(
    time: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut deadline = None;
    loop {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(Failure::Refused(reason)) => return Err(anyhow!(reason)),
            Err(error) if Instant::now() > *deadline.get_or_insert(Instant::now() + time) => {
                return Err(unreachable(error));
            }
            Err(_) => sleep(POLL).await,
        }
    }
}

async fn within<T>(limit: Duration, call: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(anyhow!("no answer in {limit:?}").into()))
}

fn unreachable(cause: Failure) -> anyhow::Error {
    anyhow!(
        "can't reach the control plane ({cause}). Running services don't need it. \
         Check that a control daemon and two etcd members are up, and try again"
    )
}
