//! When etcd itself could not serve, such as while it elected a leader.

use std::cell::RefCell;
use std::ops::Range;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use control::home::Home;
use control::store::{Store, keys};
use tokio::sync::oneshot;
use wire::Role;

use super::record::{Micros, SECOND, now};
use crate::dev::{Machine, TemporaryLab};

/// Several reads in a row.
const SILENCE: Micros = SECOND / 3;

pub struct EtcdWatch {
    running: oneshot::Sender<()>,
    thread: JoinHandle<Result<Vec<Range<Micros>>>>,
}

impl EtcdWatch {
    /// Must be started in the clients' network.
    pub fn start(lab: &TemporaryLab) -> Result<Self> {
        let credentials = Home::new(lab.folder(Machine::Control(1)))?.credentials(Role::Control)?;
        let store = Store::new(&lab.home().cluster()?.etcd, &credentials);
        let (running, stop) = oneshot::channel();
        let watch = async move || {
            let answers = RefCell::new(vec![now()]);
            tokio::select! {
                _ = store.poll(keys::VERSIONS, || Some(()), |(), _| answers.borrow_mut().push(now())) => {}
                _ = stop => answers.borrow_mut().push(now()),
            }
            let answers = answers.into_inner();
            Ok(answers.windows(2).map(|it| it[0]..it[1]).filter(|it| it.end > it.start + SILENCE).collect())
        };
        Ok(Self { running, thread: thread::spawn(|| control::block_on(watch())) })
    }

    /// The times in which no member answered a read.
    pub fn finish(self) -> Result<Vec<Range<Micros>>> {
        drop(self.running);
        self.thread.join().expect("the watch doesn't panic")
    }
}
