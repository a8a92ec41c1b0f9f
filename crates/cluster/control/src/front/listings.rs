//! One listing of a folder, for all who wait for one.
//!
//! When a member starts or is lost, hundreds of nodes list the same thousands of keys. etcd would put off their leases'
//! renewals for that, and they would give up and list again. So it gets one such question at a time, and the answer goes to
//! all who had asked before the question was put: for each of them it is as fresh as their own would have been.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::task::{Context, Poll};
use std::time::Instant;

use anyhow::Result;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderMap, Response};
use hyper::body::Frame;

/// The latest answer, and when its question was put. It lasts only while somebody waits.
type Latest<T> = tokio::sync::Mutex<Option<(Instant, T)>>;

pub struct Listings<T>(Mutex<HashMap<Bytes, Weak<Latest<T>>>>);

impl<T: Clone> Listings<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub async fn answer(&self, question: Bytes, ask_etcd: impl Future<Output = Result<T>>) -> Result<T> {
        let (asked, latest) = (Instant::now(), self.latest(question));
        let mut latest = latest.lock().await;
        if let Some((_, answer)) = latest.as_ref().filter(|(put, _)| *put > asked) {
            return Ok(answer.clone());
        }
        Ok(latest.insert((Instant::now(), ask_etcd.await?)).1.clone())
    }

    fn latest(&self, question: Bytes) -> Arc<Latest<T>> {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, latest| latest.strong_count() > 0);
        let latest = all.get(&question).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(question, Arc::downgrade(&latest));
        latest
    }
}

/// A whole body, which can be sent any number of times.
#[derive(Clone, Default)]
pub struct Recording {
    data: VecDeque<Bytes>,
    trailers: Option<HeaderMap>,
}

impl Recording {
    pub async fn of(response: Response<Body>) -> Result<Response<Self>> {
        let ((head, mut body), mut recording) = (response.into_parts(), Self::default());
        while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
            match frame?.into_data() {
                Ok(data) => recording.data.push_back(data),
                Err(other) => recording.trailers = other.into_trailers().ok(),
            }
        }
        Ok(Response::from_parts(head, recording))
    }
}

impl HttpBody for Recording {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let data = self.data.pop_front().map(Frame::data);
        Poll::Ready(data.or_else(|| self.trailers.take().map(Frame::trailers)).map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_empty() && self.trailers.is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn those_who_wait_share_the_next_answer_and_never_one_that_was_under_way() {
        let (listings, questions) = (Listings::new(), Cell::new(0));
        let ask_etcd = async || {
            let number = questions.replace(questions.get() + 1);
            tokio::task::yield_now().await;
            tokio::time::sleep(Duration::from_millis(20)).await;
            Ok(number)
        };
        let ask = async |folder: &'static str| listings.answer(folder.into(), ask_etcd()).await.unwrap();
        assert_eq!(join_all(["a", "a", "b", "a", "a"].map(&ask)).await, [0, 2, 1, 2, 2]);
        assert_eq!(ask("a").await, 3);
    }
}
