//! Gives a tree to a service that began before there were any, while its program runs.
//!
//! Until then it takes each system file from the machine that it is on, so that machine's tree changes nothing that it
//! would see. No epoch names the tree until every backup has it, since clients would wait while gigabytes were copied.

use std::collections::BTreeSet;
use std::io;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use image::BlobStore;
use replica::Replica;
use sandbox::Sandbox;
use state::ContentHash;
use wire::NodeId;

use super::links::{Header, Links};
use crate::program::Primary;

const RETRY: Duration = Duration::from_secs(60);

pub(crate) struct LateTree {
    store: BlobStore,
    step: Step,
    next_try: Instant,
}

enum Step {
    Idle,
    Taking(JoinHandle<io::Result<ContentHash>>),
    Spreading { tree: ContentHash, asked: BTreeSet<NodeId>, stocked: BTreeSet<NodeId> },
}

impl LateTree {
    pub fn new(store: BlobStore) -> Self {
        Self { store, step: Step::Idle, next_try: Instant::now() }
    }

    pub fn note_stocked(&mut self, backup: NodeId, blob: ContentHash) {
        if let Step::Spreading { tree, stocked, .. } = &mut self.step
            && *tree == blob
        {
            stocked.insert(backup);
        }
    }

    pub fn advance(
        &mut self,
        now: Instant,
        node: NodeId,
        primary: Option<&mut Primary>,
        replica: &Replica,
        links: &mut Links,
    ) {
        let Some(primary) = primary.filter(|it| it.sandbox().running().is_some_and(Sandbox::lacks_tree))
        else {
            return self.step = Step::Idle;
        };
        let is_due = now >= self.next_try;
        if is_due {
            self.next_try = now + RETRY;
        }
        self.step = match std::mem::replace(&mut self.step, Step::Idle) {
            Step::Idle if is_due => {
                let store = self.store.clone();
                let take =
                    move || store.take_tree().and_then(|tree| store.make_durable(&[tree]).map(|()| tree));
                thread::Builder::new().name("late-tree".into()).spawn(take).map_or(Step::Idle, Step::Taking)
            }
            Step::Taking(thread) if thread.is_finished() => match thread.join().expect("it doesn't panic") {
                Ok(tree) => Step::Spreading { tree, asked: [node].into(), stocked: [node].into() },
                Err(error) => {
                    tracing::warn!("the service goes on without a tree: {error}");
                    Step::Idle
                }
            },
            Step::Spreading { tree, mut asked, stocked } => {
                let members = replica.status().members;
                asked.retain(|member| !is_due || stocked.contains(member));
                for member in members.iter().filter(|it| it.current && asked.insert(it.node)) {
                    links.send(member.node, Header::Stock(tree));
                }
                if members.len() > 1 && members.iter().all(|member| stocked.contains(&member.node)) {
                    tracing::info!(%tree, "the service has a tree from now on");
                    primary
                        .sandbox_mut()
                        .running_mut()
                        .into_iter()
                        .for_each(|sandbox| sandbox.keep_tree(tree));
                    primary.want_epoch();
                }
                Step::Spreading { tree, asked, stocked }
            }
            waiting => waiting,
        };
    }
}
