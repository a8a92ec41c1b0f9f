//! The link to etcd. A daemon talks to one member at a time and holds a lease, whose renewals also
//! tell it when to try the next member.

pub mod keys;
mod poll;
#[cfg(test)]
mod release_4;
mod values;
mod watch;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, Identity, KeyValue, KvClient, PutOptions,
    TlsOptions, Txn, TxnOp,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Role, ServiceSpec};

use crate::fleet::SpecDigest;
use crate::home::ClusterConfig;
use crate::keyring::{Key, Keyring};
pub(crate) use values::encode;
use values::{compress, decode};
pub use watch::{Change, Watch};

/// Long enough to give up on a dead member and renew through the next.
pub(crate) const LEASE_SECONDS: i64 = 5;
const RENEW_EVERY: Duration = Duration::from_secs(1);
const RENEW_TIMEOUT: Duration = Duration::from_millis(1500);
/// Connecting takes several round trips, and a handshake that is given up has cost a busy etcd as much as any.
/// So each time that every member was too slow, the next tries have twice as long, up to this.
const LONGEST_CONNECT: Duration = Duration::from_secs(6);
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The largest value that etcd is set to take: more than any command line and environment.
pub const LARGEST_VALUE: usize = 10 << 20;
/// That includes the keys, the guards and the plan that are written with it.
const BESIDE_A_VALUE: usize = 4 << 10;

/// etcd keeps a thousand revisions, and so many of this size take an eighth of its room.
pub const LARGEST_REPORTS: usize = 1 << 20;
/// gRPC's `UNAUTHENTICATED`, which a [front](crate::front) says only to one who is revoked.
pub(crate) const REVOKED_STATUS: i32 = 16;

pub type Revision = i64;

pub struct Store {
    members: Vec<SocketAddr>,
    credentials: Credentials,
}

impl Store {
    pub fn new(members: &[SocketAddr], credentials: &Credentials) -> Self {
        Self { members: members.to_vec(), credentials: credentials.clone() }
    }

    /// For each connection anew, since the credentials may have been renewed.
    fn options(&self) -> ConnectOptions {
        let credentials = self.credentials.latest();
        let tls = TlsOptions::new()
            .domain_name(Role::Etcd.dns_name())
            .ca_certificate(Certificate::from_pem(credentials.authority_pem()))
            .identity(Identity::from_pem(credentials.certificate_pem(), credentials.key_pem()));
        ConnectOptions::new().with_tls(tls).with_timeout(CALL_TIMEOUT).with_require_leader(true)
    }

    /// Runs `work` whenever etcd is in reach, until it succeeds. It is dropped when contact is lost, and begun
    /// afresh, so it must read again all that it relies on. The lease outlives a short break.
    ///
    /// Fails only if this daemon has been revoked.
    pub async fn while_connected<T, F>(&self, mut work: impl FnMut(Session) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut lease = None;
        let mut next = rand::random_range(0..self.members.len());
        let (mut failures, mut too_slow) = (0, 0);
        loop {
            let member = self.members[next];
            next = (next + 1) % self.members.len();
            let rounds = (too_slow / self.members.len()) as u32;
            let patience = RENEW_TIMEOUT.saturating_mul(2u32.saturating_pow(rounds)).min(LONGEST_CONNECT);
            let connected = timeout(patience, self.connect(member, &mut lease)).await;
            too_slow += usize::from(connected.is_err());
            match connected.unwrap_or_else(|late| Err(late.into())) {
                Ok(session) => {
                    tracing::info!(%member, "connected to etcd");
                    (failures, too_slow) = (0, 0);
                    let outcome = tokio::select! {
                        Err(error) = session.keep_lease() => Err(error),
                        outcome = work(session.clone()) => outcome,
                    };
                    match outcome {
                        Ok(result) => return Ok(result),
                        Err(error) => tracing::warn!(%member, "lost etcd: {error:#}"),
                    }
                }
                Err(error) => {
                    if let Some(etcd_client::Error::GRpcStatus(status)) = error.downcast_ref() {
                        ensure!(status.code() as i32 != REVOKED_STATUS, "{}", status.message());
                    }
                    failures += 1;
                    if failures == 10 * self.members.len() {
                        tracing::warn!("no etcd member answers, and services carry on without it: {error:#}");
                    }
                }
            }
            // Spread out, so that a fleet doesn't come back to etcd all at once.
            sleep(Duration::from_millis(rand::random_range(20..=50 + 25 * failures.min(30) as u64))).await;
        }
    }

    pub async fn client(&self, member: SocketAddr) -> Result<Client> {
        Ok(Client::connect([format!("https://{member}")], Some(self.options())).await?)
    }

    /// For one who only reads.
    pub(crate) async fn without_lease(&self, member: SocketAddr) -> Result<Session> {
        Ok(Session { client: self.client(member).await?, lease: 0 })
    }

    async fn connect(&self, member: SocketAddr, lease: &mut Option<i64>) -> Result<Session> {
        let mut client = self.client(member).await?;
        if let Some(held) = *lease {
            match client.lease_keep_alive(held).await {
                Ok(_) => return Ok(Session { client, lease: held }),
                Err(etcd_client::Error::LeaseKeepAliveError(_)) => *lease = None,
                Err(error) => return Err(error.into()),
            }
        }
        let granted = client.lease_grant(LEASE_SECONDS, None).await?.id();
        *lease = Some(granted);
        Ok(Session { client, lease: granted })
    }
}

/// One spell of contact with one member.
#[derive(Clone)]
pub struct Session {
    client: Client,
    lease: i64,
}

impl Session {
    pub async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        self.entry(key).await?.map(|entry| decode(key, entry.value())).transpose()
    }

    /// When `key` was last written, or 0 if it doesn't exist.
    pub async fn revision_of(&self, key: &str) -> Result<Revision> {
        Ok(self.entry(key).await?.map_or(0, |entry| entry.mod_revision()))
    }

    /// As etcd has it.
    pub async fn stored(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.entry(key).await?.map(|entry| entry.value().to_vec()))
    }

    pub async fn spec(&self, digest: &SpecDigest, ring: &Keyring) -> Result<Option<ServiceSpec>> {
        let key = keys::spec(digest);
        let Some(entry) = self.entry(&key).await? else { return Ok(None) };
        open_spec(&key, entry.value(), ring).map(Some)
    }

    /// Makes all of `writes` if all of `guards` hold, and says at which revision.
    pub async fn transact(&self, guards: Vec<Compare>, writes: Vec<TxnOp>) -> Result<Option<Revision>> {
        let response = self.kv().txn(Txn::new().when(guards).and_then(writes)).await?;
        let revision = response.header().context("etcd sent no revision")?.revision();
        Ok(response.succeeded().then_some(revision))
    }

    /// Sets a key that only this daemon writes, unless it has that value already.
    pub async fn register(&self, key: &str, value: &impl Serialize) -> Result<()> {
        let entry = self.entry(key).await?;
        if entry.as_ref().is_none_or(|entry| entry.value() != encode(value)) {
            let guard = unchanged(key, entry.map_or(0, |entry| entry.mod_revision()));
            self.transact(vec![guard], vec![put(key, value)]).await?.with_context(|| contested(key))?;
        }
        Ok(())
    }

    /// A write of a key that vanishes with this daemon's lease.
    pub fn put_while_alive(&self, key: &str, value: &impl Serialize) -> TxnOp {
        TxnOp::put(key, compress(encode(value)), Some(PutOptions::new().with_lease(self.lease)))
    }

    /// A write of a key that vanishes after a time.
    pub async fn put_for(&self, life: Duration, key: &str, value: &impl Serialize) -> Result<TxnOp> {
        let lease = self.client.lease_client().grant(life.as_secs() as i64, None).await?.id();
        Ok(TxnOp::put(key, encode(value), Some(PutOptions::new().with_lease(lease))))
    }

    /// How long a key that was [put for a time](Self::put_for) has left. An election in etcd begins that time anew.
    pub async fn life_of(&self, key: &str) -> Result<Duration> {
        let Some(entry) = self.entry(key).await? else { return Ok(Duration::ZERO) };
        let seconds = self.client.lease_client().time_to_live(entry.lease(), None).await?.ttl();
        Ok(Duration::from_secs(seconds.max(0) as u64))
    }

    /// A guard that `key` was written by [`Self::put_while_alive`], under a lease that has not run out.
    pub fn holds(&self, key: &str) -> Compare {
        Compare::lease(key, CompareOp::Equal, self.lease)
    }

    pub fn lease(&self) -> i64 {
        self.lease
    }

    async fn entry(&self, key: &str) -> Result<Option<KeyValue>> {
        Ok(self.kv().get(key, None).await?.take_kvs().pop())
    }

    fn kv(&self) -> KvClient {
        self.client.kv_client().max_decoding_message_size(usize::MAX)
    }

    async fn keep_lease(&self) -> Result<Infallible> {
        let mut leases = self.client.lease_client();
        let (mut keeper, mut answers) = timeout(RENEW_TIMEOUT, leases.keep_alive(self.lease)).await??;
        loop {
            sleep(RENEW_EVERY).await;
            keeper.keep_alive().await?;
            let answer =
                timeout(RENEW_TIMEOUT, answers.message()).await.context("it stopped answering")??;
            ensure!(answer.is_some_and(|answer| answer.ttl() > 0), "the lease ran out");
        }
    }
}

pub fn put(key: &str, value: &impl Serialize) -> TxnOp {
    TxnOp::put(key, encode(value), None)
}

/// All of it is sealed, since a command may have a password as well as an environment may.
pub(crate) fn pack_spec(name: &str, spec: &ServiceSpec, sealing_key: Option<&Key>) -> Result<Vec<u8>> {
    let mut packed = lz4_flex::compress_prepend_size(&encode(spec));
    if let Some(key) = sealing_key {
        packed = key.seal(name, packed);
    }
    ensure!(packed.len() + BESIDE_A_VALUE <= LARGEST_VALUE, "the command and its environment are too long");
    Ok(packed)
}

fn open_spec(key: &str, value: &[u8], ring: &Keyring) -> Result<ServiceSpec> {
    decode(key, &lz4_flex::decompress_size_prepended(&ring.open(key, value)?)?)
}

pub fn delete(key: &str) -> TxnOp {
    TxnOp::delete(key, None)
}

/// A guard that `key` was last written at `revision`, or with 0 that it doesn't exist.
pub fn unchanged(key: &str, revision: Revision) -> Compare {
    Compare::mod_revision(key, CompareOp::Equal, revision)
}

pub fn contested(key: &str) -> String {
    format!("{key} has changed: this daemon was away for a while, or if it recurs, another has its name")
}

/// Has etcd forget the member at `peer_url`, which has lost its disk, and expect a new one there. Waits
/// for as long as it takes the others to have a majority.
pub async fn readmit_etcd_member(cluster: &ClusterConfig, credentials: &Credentials, peer_url: &str) {
    let readmit = |mut session: Session| async move {
        let members = session.client.member_list().await?;
        match members.members().iter().find(|member| member.peer_urls() == [peer_url]) {
            // A member has no name until it first starts.
            Some(member) if member.name().is_empty() => return Ok(()),
            Some(member) => drop(session.client.member_remove(member.id()).await?),
            None => {}
        }
        session.client.member_add([peer_url], None).await?;
        anyhow::Ok(())
    };
    let store = Store::new(&cluster.etcd, credentials);
    for &member in store.members.iter().cycle() {
        match timeout(CALL_TIMEOUT, async { readmit(store.connect(member, &mut None).await?).await }).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => tracing::info!(%member, "not taken in yet: {error:#}"),
            Err(_) => tracing::info!(%member, "not taken in yet: no answer"),
        }
        sleep(RENEW_EVERY).await;
    }
}

/// The member that says that it leads, if one does.
pub async fn etcd_leader(cluster: &ClusterConfig, credentials: &Credentials) -> Option<SocketAddr> {
    let store = Store::new(&cluster.etcd, credentials);
    let leads = async |member: SocketAddr| {
        let status = store.client(member).await.ok()?.status().await.ok()?;
        (status.header()?.member_id() == status.leader()).then_some(member)
    };
    let answers = store.members.iter().map(|member| timeout(RENEW_TIMEOUT, leads(*member)));
    futures::future::join_all(answers).await.into_iter().flatten().flatten().next()
}
