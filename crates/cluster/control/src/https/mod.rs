//! JSON over HTTP over mutual TLS, as control daemons and agents serve it to the cluster's operators.

mod audit;
pub mod revocations;

use std::convert::Infallible;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::body::Body;
use axum::extract::DefaultBodyLimit;
use axum::http::{Method, Request, StatusCode, header};
use axum::middleware;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use hyper::client::conn::http1::SendRequest;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use model::bounds::{Bounded, MOST_LETTERS, printable};
use rustix::net::sockopt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::{self, CertificateError};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use wire::{Credentials, Identity, Role};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const LONGEST_REFUSAL: usize = 4096;
pub(crate) const LARGEST_JSON: usize = 256 << 20;

/// Connections that this process has turned away, and claims that it has not believed.
static REJECTED: AtomicU64 = AtomicU64::new(0);

/// What a blocking reader gives. If that fails, the body breaks off, and the other side gets an error.
pub fn body_from(reader: impl Read + Send + 'static) -> Body {
    const PIECE: usize = 256 << 10;
    let read = |mut reader: Box<dyn Read + Send>| {
        let mut piece = vec![0; PIECE];
        let count = reader.read(&mut piece)?;
        piece.truncate(count);
        io::Result::Ok((count > 0).then_some((piece, reader)))
    };
    let next = move |reader| async move { tokio::task::spawn_blocking(move || read(reader)).await? };
    Body::from_stream(futures::stream::try_unfold(Box::new(reader) as Box<dyn Read + Send>, next))
}

/// Why a call did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It was understood, and asking again won't help.
    #[error("{0}")]
    Refused(String),
    /// It may or may not have been carried out.
    #[error("{0:#}")]
    Unavailable(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(cause: anyhow::Error) -> Self {
        Self::Unavailable(cause)
    }
}

impl Failure {
    pub fn is_expired_peer(&self) -> bool {
        use CertificateError::{Expired, ExpiredContext};
        let Self::Unavailable(cause) = self else { return false };
        let cause = cause.downcast_ref::<io::Error>().and_then(|it| it.get_ref()?.downcast_ref());
        matches!(cause, Some(rustls::Error::InvalidCertificate(Expired | ExpiredContext { .. })))
    }

    pub fn refused(reason: impl std::fmt::Display) -> Self {
        Self::Refused(format!("{reason:#}"))
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Refused(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, self.to_string()).into_response()
    }
}

pub async fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listener = TcpListener::bind(address).await;
    listener.with_context(|| format!("can't listen on {address}: is that this machine's address, and free?"))
}

/// How many connections this process has turned away.
pub fn rejected() -> u64 {
    REJECTED.load(Ordering::Relaxed)
}

/// Counts what is not believed, and logs ever fewer of them, so that no sender can flood the log.
pub fn reject(sender: impl std::fmt::Display, why: impl std::fmt::Display) {
    static DISBELIEVED: AtomicU64 = AtomicU64::new(0);
    REJECTED.fetch_add(1, Ordering::Relaxed);
    let claims = DISBELIEVED.fetch_add(1, Ordering::Relaxed) + 1;
    if claims.is_power_of_two() {
        let why = printable(&format!("{why:#}"), MOST_LETTERS);
        tracing::warn!(%sender, claims, "did not believe a claim: {why}");
    }
}

/// For all that a node or gateway says.
pub fn cut_to_size<T: Bounded>(sender: impl std::fmt::Display, claim: T) -> T {
    let (claim, was_cut) = claim.bounded();
    if was_cut {
        reject(sender, "it is out of bounds");
    }
    claim
}

/// What a daemon serves, by who may ask for it.
#[derive(Default)]
pub struct Routes {
    pub for_operators: Router,
    /// For viewers too. They change nothing, and give no program's command, environment, log, files or memory.
    pub for_viewers: Router,
    /// For viewers, monitors and control daemons too. They only count things.
    pub for_onlookers: Router,
    /// For control daemons alone.
    pub for_control_daemons: Router,
    /// For archives alone: the cluster's own, and those of its standby sites.
    pub for_archives: Router,
    /// For nodes and gateways alone.
    pub for_members: Option<Router>,
}

/// A handler can take its caller's [`Identity`] as an [`Extension`].
pub async fn serve(listener: TcpListener, credentials: &Credentials, routes: Routes) -> Infallible {
    let Routes { for_operators, for_viewers, for_onlookers, for_control_daemons, for_archives, for_members } =
        routes;
    let for_control_daemons = for_control_daemons.merge(for_onlookers.clone());
    let for_viewers = for_viewers.merge(for_onlookers.clone());
    let all = for_operators.merge(for_viewers.clone()).layer(DefaultBodyLimit::max(LARGEST_JSON));
    let refuse = async || (StatusCode::FORBIDDEN, "a viewer may not do that: ask an admin");
    let for_viewers = for_viewers.fallback(refuse).method_not_allowed_fallback(refuse);
    accept_all(listener, |stream| {
        let acceptor = TlsAcceptor::from(credentials.server_config());
        let (all, for_viewers, for_onlookers) = (all.clone(), for_viewers.clone(), for_onlookers.clone());
        let (for_members, list) = (for_members.clone(), credentials.revoked().clone());
        let (for_control_daemons, for_archives) = (for_control_daemons.clone(), for_archives.clone());
        async move {
            let from = stream.peer_addr();
            let (peer, stream) = identify(&acceptor, stream).await?;
            let routes = match (peer.role(), for_members) {
                (Role::Admin, _) => {
                    // What it has asked for may hold a turn.
                    notice_silence(stream.get_ref().0)?;
                    let from = from?;
                    all.layer(middleware::from_fn(move |request, next| audit::log(peer, from, request, next)))
                }
                (Role::Viewer, _) => for_viewers,
                (Role::Monitor, _) => for_onlookers,
                (Role::Control, _) => for_control_daemons,
                (Role::Archive | Role::Site, _) => for_archives,
                (Role::Node | Role::Gateway, Some(for_members)) => for_members,
                _ => bail!("{peer} is not an operator"),
            };
            let may_confirm = matches!(peer.role(), Role::Admin | Role::Control);
            let routes =
                if may_confirm { routes.merge(revocations::confirmations(list.clone())) } else { routes };
            let check = middleware::from_fn(move |request, next| {
                revocations::check(list.clone(), peer, request, next)
            });
            converse(stream, routes.layer(check).layer(Extension(peer))).await
        }
    })
    .await
}

pub fn revoked(holder: Identity) -> Failure {
    let role = holder.role();
    let command = if role == Role::Site { "site add".to_owned() } else { format!("issue {role}") };
    Failure::Refused(format!("{holder} has been revoked: use `understudy {command}` with a new name"))
}

/// Serves `routes` to anyone, without TLS, and to nobody for long.
pub async fn serve_openly(listener: TcpListener, routes: Router) -> Infallible {
    accept_all(listener, |stream| {
        let conversation = converse(stream, routes.clone());
        async { timeout(HANDSHAKE_TIMEOUT, conversation).await? }
    })
    .await
}

/// Counts the connections for which `attend` fails.
pub(crate) async fn accept_all<F>(listener: TcpListener, attend: impl Fn(TcpStream) -> F) -> Infallible
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            // Out of descriptors, until some connections time out.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let attending = attend(stream);
        tokio::spawn(async move {
            if let Err(error) = attending.await {
                let rejected = REJECTED.fetch_add(1, Ordering::Relaxed) + 1;
                if rejected.is_power_of_two() {
                    tracing::warn!(%peer, rejected, "turned a connection away: {error:#}");
                }
            }
        });
    }
}

/// Fails only if the client speaks something other than HTTP: it may hang up when it likes.
async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + 'static, routes: Router) -> Result<()> {
    let connection = hyper::server::conn::http1::Builder::new();
    match connection.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await {
        Err(error) if error.is_parse() => Err(error.into()),
        _ => Ok(()),
    }
}

pub(crate) async fn identify(
    acceptor: &TlsAcceptor,
    stream: TcpStream,
) -> Result<(Identity, tokio_rustls::server::TlsStream<TcpStream>)> {
    stream.set_nodelay(true)?;
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let peer = certificate.and_then(Identity::of).context("its certificate names no role")?;
    Ok((peer, stream))
}

/// The client's end. It has no timeouts of its own: only the caller knows how long a call should take.
pub struct Connection(SendRequest<Body>);

/// A machine that loses its power ends no connection, and some answers are waited for for minutes.
fn notice_silence(stream: &TcpStream) -> rustix::io::Result<()> {
    sockopt::set_tcp_keepidle(stream, Duration::from_secs(2))?;
    sockopt::set_tcp_keepintvl(stream, Duration::from_secs(1))?;
    sockopt::set_tcp_keepcnt(stream, 8)?;
    sockopt::set_socket_keepalive(stream, true)
}

impl Connection {
    /// `name` is one that the server's certificate must hold.
    pub async fn open(credentials: &Credentials, address: SocketAddr, name: String) -> Result<Self> {
        if let Some(server) = Identity::from_dns_name(&name).filter(|it| credentials.revoked().contains(*it))
        {
            bail!("{server} has been revoked");
        }
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        notice_silence(&stream)?;
        let stream =
            TlsConnector::from(credentials.client_config()).connect(name.try_into()?, stream).await?;
        Self::over(stream).await
    }

    /// To what is served openly.
    pub async fn open_plain(address: SocketAddr) -> Result<Self> {
        Self::over(TcpStream::connect(address).await?).await
    }

    async fn over(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Self> {
        let (sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    pub async fn get<T: DeserializeOwned>(&mut self, path: &str) -> Result<T, Failure> {
        read_json(self.send(Method::GET, path, Body::empty()).await?).await
    }

    pub async fn call<T: DeserializeOwned>(
        &mut self,
        method: Method,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Failure> {
        let body = serde_json::to_vec(request).map_err(Failure::refused)?;
        read_json(self.send(method, path, body.into()).await?).await
    }

    pub async fn download(
        &mut self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<axum::body::Bytes, Failure> {
        let body = serde_json::to_vec(request).map_err(Failure::refused)?;
        Ok(read_bytes(self.send(Method::POST, path, body.into()).await?).await?)
    }

    pub async fn upload<T: DeserializeOwned>(&mut self, path: &str, contents: Body) -> Result<T, Failure> {
        read_json(self.send(Method::POST, path, contents).await?).await
    }

    pub async fn send(&mut self, method: Method, path: &str, body: Body) -> Result<Body, Failure> {
        self.exchange(method, path, body).await.map(Response::into_body)
    }

    pub async fn exchange(&mut self, method: Method, path: &str, body: Body) -> Result<Response, Failure> {
        let request = Request::builder().method(method).uri(path).header(header::HOST, "understudy");
        let request =
            request.header(header::CONTENT_TYPE, "application/json").body(body).map_err(Failure::refused)?;
        self.0.ready().await.context("the connection was lost")?;
        let response = self.0.send_request(request).await.context("the connection was lost")?;
        let (status, response) = (response.status(), response.map(Body::new));
        if status.is_success() {
            return Ok(response);
        }
        let text =
            printable(&String::from_utf8_lossy(&read_bytes(response.into_body()).await?), LONGEST_REFUSAL);
        Err(if status.is_client_error() { Failure::Refused(text) } else { anyhow::Error::msg(text).into() })
    }
}

pub(crate) async fn read_bytes(body: Body) -> Result<axum::body::Bytes> {
    axum::body::to_bytes(body, LARGEST_JSON).await.context("the connection was lost")
}

async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    serde_json::from_slice(&read_bytes(body).await?).map_err(|error| {
        let error = printable(&error.to_string(), MOST_LETTERS);
        Failure::Refused(format!(
            "the answer is unreadable ({error}): use the cluster's version of this command"
        ))
    })
}
