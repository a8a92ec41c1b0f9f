//! Reads that can't wait for a daemon to give up one member and find the next. Each goes to all of them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use futures::future::select_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{LONGEST_CONNECT, RENEW_TIMEOUT, Session, Store};

const BETWEEN_READS: Duration = Duration::from_millis(100);

impl Store {
    /// Reads `key` whenever `ask` has a question. For each member that answers, `hear` gets that question, and
    /// whether the key existed at some time after it. So answers may be repeated, and out of order.
    pub async fn poll<Q: Clone>(
        &self,
        key: &str,
        mut ask: impl FnMut() -> Option<Q>,
        hear: impl Fn(Q, bool),
    ) -> Infallible {
        let (latest, hear) = (&watch::Sender::new(None), &hear);
        let read_from = |&member| {
            let (mut questions, mut kept) = (latest.subscribe(), None);
            Box::pin(async move {
                loop {
                    questions.changed().await.expect("the sender is at hand");
                    let question = questions.borrow_and_update().clone();
                    if let (Some(question), Ok(exists)) = (question, self.has(key, member, &mut kept).await) {
                        hear(question, exists);
                    }
                }
            })
        };
        let mut reads = select_all(self.members.iter().map(read_from));
        loop {
            if let Some(question) = ask() {
                latest.send_replace(Some(question));
            }
            tokio::select! {
                (never, ..) = &mut reads => return never,
                () = sleep(BETWEEN_READS) => {}
            }
        }
    }

    /// A connection is `kept` for as long as it works.
    async fn has(&self, key: &str, member: SocketAddr, kept: &mut Option<Session>) -> Result<bool> {
        let (session, patience) = match kept.take() {
            Some(session) => (session, RENEW_TIMEOUT),
            None => (timeout(LONGEST_CONNECT, self.without_lease(member)).await??, LONGEST_CONNECT),
        };
        let revision = timeout(patience, session.revision_of(key)).await??;
        *kept = Some(session);
        Ok(revision != 0)
    }
}
