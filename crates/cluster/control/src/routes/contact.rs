//! When a gateway's table was last known to be etcd's. One that is cut off or paused learns only seconds later that its
//! session has ended, so it asks.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use gateway::{Handle, TABLE_LASTS};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::store::{Session, keys};

pub const BETWEEN_QUESTIONS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Contact {
    /// When the last question was asked that etcd has answered.
    answered: watch::Sender<Option<Instant>>,
    is_wanted: Notify,
}

impl Contact {
    /// For as long as a session lasts, from when it has read the table.
    pub async fn keep_up(&self, session: &Session, gateway: &Handle) -> Infallible {
        // For the table that has just been read to reach the forwarding threads.
        sleep(2 * super::BETWEEN_UPDATES).await;
        loop {
            let (asked, update) = (Instant::now(), gateway.followed_now());
            if session.revision_of(keys::ECHO).await.is_ok() {
                self.answered.send_replace(Some(asked));
                gateway.update(update);
            }
            let _ = timeout(BETWEEN_QUESTIONS, self.is_wanted.notified()).await;
        }
    }

    /// Whether etcd answers a question that is asked now. One that has long been silent is not waited for.
    pub async fn is_there(&self) -> bool {
        let (now, mut answered) = (Instant::now(), self.answered.subscribe());
        let Some(last) = *answered.borrow() else { return false };
        self.is_wanted.notify_one();
        let patience = (last + TABLE_LASTS).saturating_duration_since(now);
        timeout(patience, answered.wait_for(|asked| *asked >= Some(now))).await.is_ok()
    }
}
