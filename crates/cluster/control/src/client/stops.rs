//! How long a program has to end, and what a command makes of a stop that went wrong.

use std::time::Duration;

use anyhow::{Result, bail};
use model::{ServiceName, ServiceSpec};

use super::Cluster;
use crate::fleet::{Fleet, Service};
use crate::health::Health;

pub const USUAL_GRACE: Duration = Duration::from_secs(10);

/// What went wrong as programs were stopped, for a change that is made all the same. They may not have saved, so the
/// command finishes what it has begun, begins nothing more, and fails.
#[derive(Debug, Default)]
#[must_use]
pub struct StopTroubles(pub Vec<String>);

impl StopTroubles {
    pub fn require_none(self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { bail!(self.0.join("\n")) }
    }

    /// Notes those of a stop that a revision after `known_until` has begun. Whoever gives no grace asks for the kill.
    pub(super) fn note(&mut self, name: ServiceName, health: &Health, known_until: u64, grace: Duration) {
        if grace.is_zero() {
            return;
        }
        let failure = health.failed_stop().filter(|it| it.revision > known_until);
        let killed_by = health.killed_by().filter(|it| *it > known_until);
        let advice =
            format!("if it needs longer, save that with `understudy update {name} --grace DURATION`");
        let of_script = failure.map(|it| {
            format!(
                "the --stop-cmd of {name} {}, so the stop signal followed: see `understudy logs {name}`",
                it.what
            )
        });
        let of_kill = killed_by.map(|_| {
            format!("{name} did not end within its grace, and was killed with SIGKILL, so it may not have saved: {advice}")
        });
        for trouble in of_script.into_iter().chain(of_kill) {
            if !self.0.contains(&trouble) {
                self.0.push(trouble);
            }
        }
    }
}

impl Cluster {
    /// For a change of a service whose revisions are `finished` so far, and that is to have the spec `next`.
    ///
    /// The sooner of two deadlines counts, so only a grace that was asked for may be less than that of a change
    /// which is still under way.
    pub(super) async fn grace_for(
        &self,
        (fleet, service): (&Fleet, &Service),
        finished: u64,
        asked: Option<Duration>,
        next: Option<&ServiceSpec>,
    ) -> Duration {
        if let Some(asked) = asked {
            return asked;
        }
        // A service can be stopped though the key of its spec is lost.
        let own = match self.spec(&service.spec).await {
            Ok(spec) => spec.grace,
            Err(_) => self.details(fleet, service).await.ok().and_then(|(spec, _)| spec.grace),
        };
        let under_way = (finished < service.intent.revision).then_some(service.intent.grace);
        own.unwrap_or(USUAL_GRACE).max(next.and_then(|it| it.grace).max(under_way).unwrap_or_default())
    }
}
