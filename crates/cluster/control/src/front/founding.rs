//! How members with empty disks agree on the token from which etcd derives all its ids.
//!
//! With a fixed one, a member that returns with the disk of an earlier etcd would take the new one's log for the rest of
//! its own. So the first of a majority of empty members draws one, and the others take that. Should two be drawn, the
//! members that have one are strangers to the others, and no more than one side is a majority.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use wire::{Credentials, Role};

use super::HTTP2;
use crate::home::replace_file;

pub(super) const PROTOCOL: &[u8] = b"understudy-founding";
const FILE: &str = "token";
/// etcd's own, which release 0.2 left it.
const FIXED_TOKEN: &str = "etcd-cluster";
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const SERVING_TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_ANSWER: u64 = 1024;
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LAST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    Empty,
    /// It has yet to begin its log, or has an older one and no majority. So it might not turn away a member that
    /// it knows from before.
    Unready,
    Token(String),
}

pub struct Founding {
    data: PathBuf,
    /// The members, in order, and this one's place among them.
    members: Vec<SocketAddr>,
    place: u8,
    was_empty: bool,
    rejoins: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    has_chosen: bool,
    /// An earlier member has asked, and may be about to draw.
    yields_until: Option<Instant>,
}

pub fn has_log(data: &Path) -> bool {
    data.join("member/wal").exists()
}

impl Founding {
    pub fn new(members: &[SocketAddr], own: SocketAddr, data: PathBuf, rejoins: bool) -> Self {
        let mut members = members.to_vec();
        members.sort();
        let (place, was_empty) = (members.partition_point(|it| *it < own) as u8, !has_log(&data) && !rejoins);
        let state = State { has_chosen: !was_empty, ..State::default() }.into();
        Self { data, members, place, was_empty, rejoins, state }
    }

    /// None is needed by a member that has a log. One that rejoins needs it only to pass it on. The front must be
    /// served meanwhile.
    pub async fn agree(&self, credentials: &Credentials) -> Result<Option<String>> {
        if !self.was_empty && !self.rejoins {
            return Ok(None);
        }
        let (began, mut has_told) = (Instant::now(), false);
        loop {
            let ask = async |member: &SocketAddr| {
                timeout(ASK_TIMEOUT, self.ask(*member, credentials)).await.ok()?.ok()
            };
            let answers = join_all(self.members.iter().map(ask)).await;
            let mut state = self.state.lock().await;
            let token = match self.rejoins {
                true => given(&answers),
                false => choose(&answers, self.place.into(), state.yields_until < Some(Instant::now())),
            };
            if let Some(token) = token {
                state.has_chosen = true;
                replace_file(&self.data.join(FILE), token.as_bytes()).context("can't save etcd's token")?;
                return Ok(Some(token));
            }
            drop(state);
            if began.elapsed() > ASK_TIMEOUT && !std::mem::replace(&mut has_told, true) {
                tracing::warn!(
                    "this member's disk is empty, so it waits for a running etcd, or for a majority of empty members \
                     with no earlier etcd's member beside them. To start etcd anew, empty or stop all others"
                );
            }
            sleep((began.elapsed() / 10).clamp(FIRST_PAUSE, LAST_PAUSE)).await;
        }
    }

    async fn ask(&self, member: SocketAddr, credentials: &Credentials) -> Result<Answer> {
        if member == self.members[usize::from(self.place)] {
            return Ok(Answer::Empty);
        }
        let mut tls = Arc::unwrap_or_clone(credentials.client_config());
        tls.alpn_protocols = vec![PROTOCOL.to_vec(), HTTP2.to_vec()];
        let (name, stream) = (Role::Etcd.dns_name().try_into()?, TcpStream::connect(member).await?);
        stream.set_nodelay(true)?;
        let mut stream = TlsConnector::from(Arc::new(tls)).connect(name, stream).await?;
        if stream.get_ref().1.alpn_protocol() != Some(PROTOCOL) {
            return Ok(Answer::Token(FIXED_TOKEN.to_owned()));
        }
        let mut answer = Vec::new();
        stream.write_u8(self.place).await?;
        stream.flush().await?;
        stream.take(LONGEST_ANSWER).read_to_end(&mut answer).await?;
        Ok(serde_json::from_slice(&answer)?)
    }

    /// `is_serving` says whether this member's etcd answers.
    pub(super) async fn answer(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        is_serving: impl Future<Output = bool>,
    ) -> Result<()> {
        let asker = timeout(ASK_TIMEOUT, stream.read_u8()).await??;
        let mut state = self.state.lock().await;
        if asker < self.place {
            state.yields_until = Some(Instant::now() + 2 * ASK_TIMEOUT);
        }
        let has_chosen = state.has_chosen;
        drop(state);
        let is_ready = async || match self.was_empty {
            true => self.data.join("member/wal.tmp").exists() || has_log(&self.data),
            false => timeout(SERVING_TIMEOUT, is_serving).await.unwrap_or(false),
        };
        let answer = match () {
            () if !has_chosen => Answer::Empty,
            () if !is_ready().await => Answer::Unready,
            () => Answer::Token(match std::fs::read_to_string(self.data.join(FILE)) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => FIXED_TOKEN.to_owned(),
                token => token?,
            }),
        };
        stream.write_all(&serde_json::to_vec(&answer)?).await?;
        Ok(stream.shutdown().await?)
    }
}

/// `answers` has each member's, if it gave one.
fn choose(answers: &[Option<Answer>], place: usize, may_draw: bool) -> Option<String> {
    let count = |answers: &[Option<Answer>], kind| answers.iter().flatten().filter(|it| **it == kind).count();
    // They start one by one, since etcd asks the others at its start, and answers nobody meanwhile.
    if count(&answers[..place], Answer::Empty) > 0 || count(answers, Answer::Unready) > 0 {
        return None;
    }
    given(answers).or_else(|| {
        (may_draw && count(answers, Answer::Empty) > answers.len() / 2)
            .then(|| format!("{:032x}", rand::random::<u128>()))
    })
}

/// A drawn one comes first, since a member that runs release 0.2, or has rejoined under it, knows of none.
fn given(answers: &[Option<Answer>]) -> Option<String> {
    let tokens =
        answers.iter().flatten().filter_map(|it| if let Answer::Token(it) = it { Some(it) } else { None });
    tokens.min_by_key(|it| *it == FIXED_TOKEN).cloned()
}

#[cfg(test)]
mod tests {
    use super::Answer::{Empty, Token, Unready};
    use super::*;

    #[test]
    fn a_drawn_token_comes_before_the_fixed_one() {
        let answers = [Some(Token(FIXED_TOKEN.into())), Some(Empty), Some(Token("t".into()))];
        assert_eq!(choose(&answers, 1, true).unwrap(), "t");
    }

    #[test]
    fn only_the_first_of_an_empty_majority_draws_a_token_and_only_if_there_is_none() {
        let two_empty = [None, Some(Empty), Some(Empty)];
        assert_ne!(choose(&two_empty, 1, true).unwrap(), choose(&two_empty, 1, true).unwrap());
        assert_eq!([choose(&two_empty, 1, false), choose(&two_empty, 2, true)], [None, None]);
        assert_eq!(choose(&[Some(Empty), None, None], 0, true), None);
        assert_eq!(choose(&[Some(Empty), Some(Empty), Some(Unready)], 0, true), None);
        assert_eq!(choose(&[Some(Empty), Some(Empty), Some(Token("t".into()))], 0, true).unwrap(), "t");
    }
}
