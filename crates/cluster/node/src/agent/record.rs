//! What a node says of itself in etcd.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use control::fleet;
use control::store::{Session, keys};
use tokio::sync::Mutex;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Record<'a> {
    node: &'a crate::Node,
    session: &'a Session,
    /// Held during a write, so that none overtakes another.
    written: Mutex<fleet::Node>,
}

impl<'a> Record<'a> {
    pub fn new(node: &'a crate::Node, session: &'a Session, record: fleet::Node) -> Self {
        Self { node, session, written: Mutex::new(record) }
    }

    pub async fn write(&self, change: impl FnOnce(&mut fleet::Node)) -> Result<()> {
        let mut record = self.written.lock().await;
        change(&mut record);
        record.disk_hangs = self.node.disk_hangs();
        self.session.register(&keys::NODES.key(self.node.name()), &*record).await
    }

    pub async fn follow_disk(&self) -> Result<Infallible> {
        loop {
            sleep(LOOK_EVERY).await;
            let told = self.written.lock().await.disk_hangs;
            if told != self.node.disk_hangs() {
                tracing::warn!("the disk {}", if told { "works again" } else { "hangs" });
                self.write(|_| {}).await?;
            }
        }
    }
}
