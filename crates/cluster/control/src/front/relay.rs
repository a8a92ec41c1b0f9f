//! One node's or gateway's connection: gRPC, whose requests are vetted, and whose answers are passed back as they are.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::http::{HeaderValue, Request, Response, header};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http2::SendRequest;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use wire::Identity;

use super::allowance::Pace;
use super::calls::Call;
use super::listings::Recording;
use super::rights::Rights;
use super::{Front, HTTP2};
use crate::https;
use crate::store::REVOKED_STATUS;

const MOST_CALLS: u32 = 32;
/// A write holds up its holder's other writes while it arrives.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A flag for compression, and a length.
const FRAME_HEADER: usize = 5;
const GRPC: HeaderValue = HeaderValue::from_static("application/grpc");
const PERMISSION_DENIED: i32 = 7;
const UNAVAILABLE: i32 = 14;

struct Relay {
    front: Arc<Front>,
    holder: Identity,
    from: SocketAddr,
    rights: Rights,
    pace: Arc<tokio::sync::Mutex<Pace>>,
    etcd: SendRequest<Body>,
}

enum Failure {
    Refused(anyhow::Error),
    Revoked,
    Unavailable(anyhow::Error),
}

pub async fn serve(
    front: Arc<Front>,
    holder: Identity,
    from: SocketAddr,
    stream: TlsStream<TcpStream>,
) -> Result<()> {
    let (pace, displaced) = front.allowances.connect(holder);
    let etcd = TokioIo::new(front.connect(Some(HTTP2)).await?);
    let (etcd, inner) = hyper::client::conn::http2::handshake(TokioExecutor::new(), etcd).await?;
    let relay = Arc::new(Relay { front, holder, from, rights: Rights::of(holder), pace, etcd });
    let answer =
        hyper::service::service_fn(move |request| relay.clone().answer(request).map(Ok::<_, Infallible>));
    let mut outer = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    tokio::select! {
        ending = outer.max_concurrent_streams(MOST_CALLS).serve_connection(TokioIo::new(stream), answer) => Ok(ending?),
        ending = inner => Ok(ending?),
        _ = displaced => Err(anyhow!("it has too many newer ones")),
    }
}

impl Relay {
    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Response<Body> {
        let (status, cause) = match self.clone().forward(request).await {
            Ok(response) => return response,
            Err(Failure::Refused(cause)) => (PERMISSION_DENIED, self.refuse(cause)),
            Err(Failure::Revoked) => (REVOKED_STATUS, self.refuse(https::revoked(self.holder).into())),
            Err(Failure::Unavailable(cause)) => (UNAVAILABLE, cause),
        };
        let mut response = Response::new(Body::empty());
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, GRPC);
        headers.insert("grpc-status", status.into());
        if let Ok(message) = HeaderValue::try_from(format!("{cause:#}").replace('%', "%25")) {
            headers.insert("grpc-message", message);
        }
        response
    }

    fn refuse(&self, cause: anyhow::Error) -> anyhow::Error {
        self.front.refusals.note("call", self.from, format_args!("from {}: {cause:#}", self.holder));
        cause
    }

    async fn forward(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>, Failure> {
        let call =
            Call::at(request.uri().path()).context("no such call is offered").map_err(Failure::Refused)?;
        let mut messages =
            Messages { body: Body::new(request.into_body()).into_data_stream(), unread: Vec::new() };
        let first = self.first(call, &mut messages).await.map_err(Failure::Refused)?;
        if self.front.revocations.contain(self.holder).await.map_err(Failure::Unavailable)? {
            return Err(Failure::Revoked);
        }
        let (mut etcd, doubt) = (self.etcd.clone(), self.front.revocations.doubt(self.holder).boxed());
        let (stop_asking, front) = (self.front.revocations.doubt(self.holder), self.front.clone());
        let rest = stream::try_unfold((self, messages), move |(relay, mut messages)| async move {
            let next = relay.later(call, &mut messages).await.map_err(|cause| relay.refuse(cause))?;
            anyhow::Ok(next.map(|frame| (frame, (relay, messages))))
        });
        // Others may wait for a listing, so it must not wait for its caller's last word.
        let lists = call.lists(&first[FRAME_HEADER..]);
        let rest = rest.take_until(stop_asking).take(if lists { 0 } else { usize::MAX });
        // None of the caller's headers is passed on: etcd would take some for credentials.
        let request = Request::post(format!("https://etcd{}", call.path()))
            .header(header::CONTENT_TYPE, GRPC)
            .header(header::TE, "trailers")
            .header("hasleader", "true")
            .body(Body::from_stream(stream::iter([Ok(first.clone())]).chain(rest)));
        let response = async { anyhow::Ok(etcd.send_request(request?).await?.map(Body::new)) };
        let response = if lists {
            let recording = async { Recording::of(response.await?).await };
            front.listings.answer(first, recording).await.map(|response| response.map(Body::new))
        } else {
            response.await
        };
        Ok(response
            .map_err(Failure::Unavailable)?
            .map(|body| Body::new(Answers { body, doubt: Some(doubt) })))
    }

    async fn first(&self, call: Call, messages: &mut Messages) -> Result<Bytes> {
        // Taken before the message is read, so that a holder has only one large one in memory.
        let mut pace = if call.writes() { Some(self.pace.lock().await) } else { None };
        let message = timeout(MESSAGE_TIMEOUT, messages.next(call)).await??.context("it says nothing")?;
        let message = call.vet(&self.rights, &message)?;
        if let Some(pace) = &mut pace {
            pace.wait_for(message.len()).await;
        }
        Ok(frame(&message))
    }

    async fn later(&self, call: Call, messages: &mut Messages) -> Result<Option<Bytes>> {
        let Some(message) = messages.next(call).await? else { return Ok(None) };
        ensure!(call.repeats(), "it says more than one thing in a call");
        Ok(Some(frame(&call.vet(&self.rights, &message)?)))
    }
}

fn frame(message: &[u8]) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into()
}

struct Messages {
    body: BodyDataStream,
    unread: Vec<u8>,
}

impl Messages {
    /// `None` once the caller has finished, or gone.
    async fn next(&mut self, call: Call) -> Result<Option<Vec<u8>>> {
        loop {
            if let Some(&[compressed, length @ ..]) = self.unread.first_chunk::<FRAME_HEADER>() {
                let length = u32::from_be_bytes(length) as usize;
                ensure!(compressed == 0, "it is compressed");
                ensure!(length <= call.largest_message(), "{length} bytes are too many");
                if let Some(message) =
                    self.unread.get(FRAME_HEADER..FRAME_HEADER + length).map(<[u8]>::to_vec)
                {
                    self.unread = self.unread.split_off(FRAME_HEADER + length);
                    return Ok(Some(message));
                }
            }
            let Some(Ok(more)) = self.body.next().await else { return Ok(None) };
            self.unread.extend_from_slice(&more);
        }
    }
}

/// What etcd answers to a call. A watch goes on for ever, and so must be broken off.
struct Answers {
    body: Body,
    /// `None` once it has arisen.
    doubt: Option<BoxFuture<'static, ()>>,
}

impl HttpBody for Answers {
    type Data = Bytes;
    type Error = anyhow::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>>>> {
        self.doubt.take_if(|doubt| doubt.poll_unpin(context).is_ready());
        if self.doubt.is_none() {
            return Poll::Ready(Some(Err(anyhow!("its caller may have been revoked"))));
        }
        Pin::new(&mut self.body).poll_frame(context).map_err(Into::into)
    }

    /// A call that fails at once has its status among its headers, which must then end the stream.
    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
