//! How much of a member one node or gateway may take up: connections, and room in etcd between two compactions.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use wire::Identity;

/// Through all three members, that is about a fortieth of etcd's room in the five minutes between compactions.
const BYTES_A_SECOND: f64 = (256 << 10) as f64;
/// What was not used can be saved up for this long, for a node's reports while a rack's services fail over.
const SAVED_FOR: Duration = Duration::from_secs(60);
/// The least that a write is counted as, since each also costs every member a sync.
const LEAST_BYTES: usize = 8 << 10;
/// A daemon uses one. The others are what its earlier lives left behind.
const MOST_CONNECTIONS: usize = 16;

/// It has a line for each holder that was ever seen, and only the authority makes those.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<Identity, Allowance>>);

#[derive(Default)]
struct Allowance {
    /// Oldest first.
    connections: VecDeque<oneshot::Sender<()>>,
    pace: Arc<tokio::sync::Mutex<Pace>>,
}

impl Allowances {
    /// For a new connection: its holder's pace, and what tells it to make way for a newer one.
    pub fn connect(&self, holder: Identity) -> (Arc<tokio::sync::Mutex<Pace>>, oneshot::Receiver<()>) {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (Allowance { connections, pace }, (kept, displaced)) =
            (all.entry(holder).or_default(), oneshot::channel());
        connections.retain(|connection| !connection.is_closed());
        if connections.len() == MOST_CONNECTIONS {
            connections.pop_front();
        }
        connections.push_back(kept);
        (pace.clone(), displaced)
    }
}

/// The time at which the writes so far are paid for, moved on by [`SAVED_FOR`].
#[derive(Default)]
pub struct Pace(Option<Instant>);

impl Pace {
    /// A write is delayed rather than refused: a node's next report then sums up what has changed meanwhile.
    pub async fn wait_for(&mut self, bytes: usize) {
        let paid_at = self.after(bytes, Instant::now());
        if let Some(due) = paid_at.checked_sub(SAVED_FOR).filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
        self.0 = Some(paid_at);
    }

    fn after(&self, bytes: usize, now: Instant) -> Instant {
        self.0.map_or(now, |it| it.max(now))
            + Duration::from_secs_f64(bytes.max(LEAST_BYTES) as f64 / BYTES_A_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_burst_passes_and_what_follows_it_waits() {
        let mut pace = Pace::default();
        let passed = (0..100).take_while(|_| pace.wait_for(1 << 20).now_or_never().is_some()).count();
        assert!((15..20).contains(&passed), "{passed}");
    }

    #[test]
    fn a_holders_oldest_connection_makes_way() {
        let (allowances, holder) = (Allowances::default(), Identity::new(wire::Role::Node, "n1").unwrap());
        let mut all = Vec::from_iter((0..=MOST_CONNECTIONS).map(|_| allowances.connect(holder).1));
        let displaced = Vec::from_iter(all.iter_mut().map(|it| it.now_or_never().is_some()));
        assert!(displaced[0] && !displaced[1..].contains(&true));
    }
}
