//! What stands before each member of etcd, at its client port. etcd's own rights are no wall: it checks neither
//! nested transactions nor alarms, and a new one has none. So it listens only on a local socket, for this front.
//!
//! Control daemons and members are passed through. Nodes and gateways get the [`calls`] that they use, on the keys
//! that they have [`rights`] to, for as long as they are not revoked. Nobody else gets past the handshake.

mod allowance;
mod calls;
pub mod founding;
mod listings;
mod refusals;
mod relay;
mod revocations;
mod rights;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use wire::{Credentials, Role};

use crate::https;
use allowance::Allowances;
use founding::Founding;
use listings::{Listings, Recording};
use refusals::Refusals;
use revocations::Revocations;

const HTTP2: &[u8] = b"h2";
/// A member accepts connections from its start, and answers them only once it has found a majority.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A machine that loses its power says no goodbye.
const PROBE_SILENCE_AFTER: Duration = Duration::from_secs(30);

struct Front {
    /// The member's own.
    credentials: Credentials,
    socket: PathBuf,
    founding: Arc<Founding>,
    revocations: Revocations,
    allowances: Allowances,
    refusals: Refusals,
    listings: Listings<axum::http::Response<Recording>>,
}

/// `listener` is at `address`, and etcd at `socket`.
pub async fn serve(
    listener: TcpListener,
    address: SocketAddr,
    credentials: Credentials,
    socket: PathBuf,
    founding: Arc<Founding>,
) -> Result<Infallible> {
    let mut tls = Arc::unwrap_or_clone(credentials.server_config());
    tls.alpn_protocols = vec![founding::PROTOCOL.to_vec(), HTTP2.to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let (revocations, allowances, refusals) =
        (Revocations::new(&credentials), Default::default(), Default::default());
    let front = Arc::new(Front {
        credentials,
        socket,
        founding,
        revocations,
        allowances,
        refusals,
        listings: Listings::new(),
    });
    let attend = |stream: TcpStream| {
        let (front, acceptor) = (front.clone(), acceptor.clone());
        async move {
            let Ok(from) = stream.peer_addr() else { return Ok(()) };
            if let Err(cause) = front.attend(&acceptor, stream, from).await {
                front.refusals.note("connection", from, format_args!("{cause:#}"));
            }
            Ok(())
        }
    };
    tokio::select! {
        never = front.revocations.follow(address, &front.credentials) => Ok(never),
        never = https::accept_all(listener, attend) => Ok(never),
    }
}

impl Front {
    /// Fails only for one who is turned away.
    async fn attend(
        self: &Arc<Self>,
        acceptor: &TlsAcceptor,
        stream: TcpStream,
        from: SocketAddr,
    ) -> Result<()> {
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_SILENCE_AFTER)?;
        let (holder, mut stream) = https::identify(acceptor, stream).await?;
        let ending = match holder.role() {
            Role::Etcd if stream.get_ref().1.alpn_protocol() == Some(founding::PROTOCOL) => {
                self.founding.answer(stream, async { self.connect(Some(HTTP2)).await.is_ok() }).await
            }
            Role::Control | Role::Etcd => match self.connect(stream.get_ref().1.alpn_protocol()).await {
                Ok(mut etcd) => {
                    tokio::io::copy_bidirectional(&mut stream, &mut etcd).await.map(drop).map_err(Into::into)
                }
                Err(error) => Err(error),
            },
            Role::Node | Role::Gateway => relay::serve(self.clone(), holder, from, stream).await,
            Role::Admin | Role::Monitor | Role::Viewer | Role::Archive | Role::Site => {
                bail!("{holder} has no business with etcd")
            }
        };
        if let Err(error) = ending {
            tracing::debug!(%holder, "a connection broke: {error:#}");
        }
        Ok(())
    }

    async fn connect(&self, protocol: Option<&[u8]>) -> Result<TlsStream<UnixStream>> {
        let mut tls = Arc::unwrap_or_clone(self.credentials.client_config());
        tls.alpn_protocols = Vec::from_iter(protocol.map(<[u8]>::to_vec));
        let (name, stream) =
            (self.credentials.identity().server_name(), UnixStream::connect(&self.socket).await?);
        Ok(timeout(CONNECT_TIMEOUT, TlsConnector::from(Arc::new(tls)).connect(name, stream)).await??)
    }
}
