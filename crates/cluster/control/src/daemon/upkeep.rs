//! Getting etcd out of the alarm that it raises when it is full. It takes no writes until that is lifted,
//! and never lifts it by itself.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::{AlarmAction, AlarmOptions, AlarmType, CompactionOptions};
use tokio::time::{sleep, timeout};

use super::api::Api;
use crate::store::Store;

/// Each daemon waits for a time of its own within this, so that one usually does the work alone.
const BETWEEN_LOOKS_MS: std::ops::Range<u64> = 1000..5000;
const MEMBER_TIMEOUT: Duration = Duration::from_secs(60);

/// It needs no session, since a full etcd grants no lease.
pub async fn run(store: &Store, members: &[SocketAddr], api: &Api) -> Infallible {
    loop {
        sleep(Duration::from_millis(rand::random_range(BETWEEN_LOOKS_MS))).await;
        if !api.parts.borrow().is_etcd_full() {
            continue;
        }
        tracing::warn!("etcd is full: dropping its history");
        for step in [Step::Shrink, Step::Disarm] {
            for &member in members {
                let outcome = timeout(MEMBER_TIMEOUT, take(step, store, member)).await;
                if let Err(error) = outcome.unwrap_or_else(|late| Err(late.into())) {
                    tracing::warn!(%member, ?step, "{error:#}");
                }
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Shrink,
    /// A member that is still full raises the alarm again.
    Disarm,
}

async fn take(step: Step, store: &Store, member: SocketAddr) -> Result<()> {
    let mut client = store.client(member).await?;
    let alarms = client.alarm(AlarmAction::Get, AlarmType::None, None).await?;
    let mut full = alarms.alarms().iter().filter(|it| it.alarm() == AlarmType::Nospace).peekable();
    match step {
        Step::Shrink if full.peek().is_some() => {
            let revision = client.status().await?.header().context("etcd sent no revision")?.revision();
            // It fails if that has been done already.
            let _ = client.compact(revision, Some(CompactionOptions::new().with_physical())).await;
            client.defragment().await?;
        }
        Step::Shrink => {}
        Step::Disarm => {
            for alarm in full {
                let mut options = AlarmOptions::new();
                options.with_member(alarm.member_id());
                client.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(options)).await?;
            }
        }
    }
    Ok(())
}
