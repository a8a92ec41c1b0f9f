//! A control daemon's [keyring](crate::keyring): saving it, and exchanging it with the other control daemons.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::Method;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::future::join_all;
use state::StateVersion;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use wire::{Credentials, Role};

use crate::fleet::Fleet;
use crate::https::{Connection, Failure};
use crate::keyring::{ISSUED_FILE, Key, Keyring, SAVED_FILE};
use crate::store::{Session, keys};

const EXCHANGE: &str = "/v1/spec-keys";
/// Also how long a daemon has to answer.
const EXCHANGE_EVERY: Duration = Duration::from_secs(2);
/// That of the first release whose control daemons read sealed specs.
const SEALED_SINCE: StateVersion = StateVersion(4);

pub struct SharedKeys {
    folders: [PathBuf; 2],
    /// Only what has been saved, or was read from the disk.
    ring: watch::Sender<Keyring>,
    saving: Mutex<()>,
    peers: watch::Sender<Peers>,
}

/// How the last exchange went.
#[derive(Clone, Copy, PartialEq)]
enum Peers {
    AllAnswered,
    SomeSilent,
    /// One knows nothing of keys, as before 0.4.
    SomeTooOld,
}

impl SharedKeys {
    /// Either folder may be lost: the data with its disk, and the credentials when they are renewed.
    pub fn load(credentials: PathBuf, data: PathBuf) -> Arc<Self> {
        let mut ring = Keyring::default();
        for path in [credentials.join(ISSUED_FILE), credentials.join(SAVED_FILE), data.join(SAVED_FILE)] {
            match Keyring::load(&path) {
                Ok(keys) => ring.merge(keys),
                Err(error) => {
                    tracing::warn!("can't read {}, and goes by the other copies: {error}", path.display())
                }
            }
        }
        let (ring, peers) = (watch::Sender::new(ring), watch::Sender::new(Peers::SomeSilent));
        Arc::new(Self { folders: [credentials, data], ring, saving: Mutex::new(()), peers })
    }

    pub fn ring(&self) -> Keyring {
        self.ring.borrow().clone()
    }

    /// Whether no other daemon has a key that this one lacks.
    pub fn has_all(&self) -> bool {
        *self.peers.borrow() == Peers::AllAnswered
    }

    /// There is none while a control daemon couldn't open what it seals, or the cluster may still go back to one that can't.
    pub fn sealing_key(&self, fleet: &Fleet) -> Option<Key> {
        let is_upgraded = fleet.state_version() >= SEALED_SINCE
            || fleet.services.values().any(|it| it.placement.state_version >= SEALED_SINCE);
        self.ring.borrow().current().filter(|_| is_upgraded && *self.peers.borrow() != Peers::SomeTooOld)
    }

    /// A daemon that is issued anew goes on sealing as its cluster has, though another one is away.
    pub async fn resume(&self, session: &Session, fleet: &Fleet) -> Result<()> {
        if self.ring().current().is_none()
            && let Some(service) = fleet.services.values().next()
            && let Some(value) = session.stored(&keys::spec(&service.spec)).await?
            && let Err(error) = self.take_in(self.ring().that_sealed(&value)).await
        {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }

    /// `daemons` includes this one.
    pub async fn share(&self, daemons: &[SocketAddr], own: &Credentials) -> Infallible {
        // A copy may have been lost.
        let turn = self.saving.lock().await;
        if let Err(error) = self.save(self.ring()).await {
            tracing::warn!("{error:#}");
        }
        drop(turn);
        loop {
            let before = self.ring();
            if let Err(error) = self.exchange(daemons, own).await {
                tracing::warn!("{error:#}");
            }
            if self.ring() == before {
                sleep(EXCHANGE_EVERY).await;
            }
        }
    }

    async fn exchange(&self, daemons: &[SocketAddr], own: &Credentials) -> Result<()> {
        let sent = self.ring();
        let ask = async |address: SocketAddr| {
            let mut daemon = Connection::open(own, address, Role::Control.dns_name()).await?;
            daemon.call::<Keyring>(Method::POST, EXCHANGE, &sent).await
        };
        let answers = join_all(daemons.iter().map(|it| timeout(EXCHANGE_EVERY, ask(*it)))).await;
        let (mut peers, mut learnt) = (Peers::AllAnswered, Keyring::default());
        for answer in answers {
            match answer {
                Ok(Ok(theirs)) => learnt.merge(theirs),
                Ok(Err(Failure::Refused(_))) => peers = Peers::SomeTooOld,
                _ if peers == Peers::AllAnswered => peers = Peers::SomeSilent,
                _ => {}
            }
        }
        if peers == Peers::AllAnswered {
            learnt.merge(if learnt.is_empty() { Keyring::generate() } else { sent.into_shared() });
        }
        self.take_in(learnt).await?;
        self.peers.send_replace(peers);
        Ok(())
    }

    async fn take_in(&self, other: Keyring) -> Result<Keyring> {
        let _turn = self.saving.lock().await;
        let mut ring = self.ring();
        ring.merge(other);
        if ring != self.ring() {
            self.save(ring.clone()).await?;
            self.ring.send_replace(ring.clone());
        }
        Ok(ring)
    }

    /// One copy will do, since credentials may be mounted read-only.
    async fn save(&self, ring: Keyring) -> Result<()> {
        let paths = self.folders.clone().map(|folder| folder.join(SAVED_FILE));
        let [one, other] = tokio::task::spawn_blocking(move || paths.map(|path| ring.save(&path))).await?;
        one.or(other)
    }
}

pub fn for_control_daemons(keys: Arc<SharedKeys>) -> Router {
    async fn answer(
        State(keys): State<Arc<SharedKeys>>,
        Json(theirs): Json<Keyring>,
    ) -> Result<Json<Keyring>, Failure> {
        Ok(Json(keys.take_in(theirs).await?))
    }
    Router::new().route(EXCHANGE, post(answer)).with_state(keys)
}

pub fn for_operators(keys: Arc<SharedKeys>) -> Router {
    Router::new().route("/v1/reference-keys", get(async move || Json(keys.ring().reference_keys())))
}
