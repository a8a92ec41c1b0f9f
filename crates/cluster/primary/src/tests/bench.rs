//! A host with two real replicas and no gateways, on a clock that jumps to the primary's next deadline.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use budget::Path;
use ingress::Holds;
use model::{Assignment, Counters, Durability, NodeId, ServiceId, ServiceSpec};
use operations::Outcome;
use replica::{Action, Config, Desired, Epoch, Input, Limits, Replica, ReplicaId, Saved, Secret, Start};
use state::{MemoryRecords, Moment};
use wire::Term;

use super::fake::{Fake, Kernel};
use crate::{Host, Parts, Primary, Promotion, Received, Revision, Woken, records};

/// How long an epoch takes to commit.
const TICK: Duration = Duration::from_millis(1);

pub struct Bench {
    pub now: Moment,
    pub assignment: Assignment,
    /// Whether the assignment's files are on this node.
    pub has_files: bool,
    /// Whether the backup's disk finishes its syncs.
    pub commits: bool,
    pub answers: Vec<(u64, Outcome)>,
    primary: Option<Primary<Fake>>,
    replicas: [Replica; 2],
    late_syncs: Vec<Input>,
    holds: Holds,
    counters: Counters,
}

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

impl Bench {
    pub fn new(spec: ServiceSpec) -> Self {
        let (now, service) = (Moment(0), ServiceId(1));
        let replicas = [0, 1].map(|index| {
            let (id, secret) = (ReplicaId::new(index as u64), Secret([index as u8; 32]));
            let (durability, limits) = (Durability::Disk, Limits::default());
            let config = Config { service, node: node(index), id, secret, durability, limits };
            let mut replica = Replica::new(now, config, Saved::default()).unwrap();
            let members = vec![node(0), node(1)];
            replica.handle(now, Input::Desired(Desired { generation: 1, members, preferred_primary: None }));
            replica
        });
        let (name, address) = ("test".parse().unwrap(), Ipv4Addr::new(10, 0, 0, 1));
        let (placement, intent, answers, late_syncs, counters) = Default::default();
        let mut bench = Self {
            now,
            assignment: Assignment {
                service,
                name,
                address,
                spec,
                placement,
                intent,
                former_standby: None,
                taken: None,
            },
            has_files: true,
            commits: true,
            answers,
            primary: None,
            replicas,
            late_syncs,
            holds: Holds::new(now),
            counters,
        };
        bench.replicas[0].create(now).unwrap();
        while bench.primary.is_none() {
            bench.now = bench.now + TICK;
            bench.run_replicas();
        }
        bench.pass(TICK * 10);
        bench
    }

    pub fn primary(&mut self) -> &mut Primary<Fake> {
        self.primary.as_mut().unwrap()
    }

    fn promote(&mut self, term: Term, start: Start, image: MemoryRecords) {
        let command = records::spec(&image).unwrap_or(self.assignment.spec.clone()).program.command.concat();
        let Self { now, assignment, holds, replicas: [replica, _], .. } = self;
        let (began, node, gateways, seed) = (*now, node(0), Default::default(), now.0);
        let promotion = Promotion { began, term, start, node, assignment, gateways, holds, replica, seed };
        let promoted = Primary::promote(promotion, Fake::on(image), command, || began);
        self.primary = Some(promoted.map_err(|it| it.error).unwrap());
    }

    fn replace_primary(&mut self, start: Start) {
        let old = self.primary.take().unwrap();
        self.promote(old.term(), start, old.demote().committed);
    }

    /// Another primary goes on from the last committed epoch. The replicas needn't know.
    pub fn fail_over(&mut self) {
        self.replace_primary(Start::Resume);
    }

    fn run_replicas(&mut self) {
        let now = self.now;
        if self.commits {
            self.late_syncs.drain(..).for_each(|synced| self.replicas[1].handle(now, synced));
        }
        while let Some((at, action)) = (0..2).find_map(|at| Some((at, self.replicas[at].poll(now)?))) {
            match action {
                Action::Send { message, .. } => {
                    self.replicas[1 - at].handle(now, Input::Peer { from: node(at), message })
                }
                Action::Sync(id) if at == 1 && !self.commits => self.late_syncs.push(Input::Synced(id)),
                Action::Sync(id) => self.replicas[at].handle(now, Input::Synced(id)),
                Action::Copy { .. } => {
                    let mark = self.replicas[0].mark().unwrap();
                    self.replicas[at].handle(now, Input::Copied(mark));
                }
                Action::Promote { term, start } => self.promote(term, start, MemoryRecords::default()),
                Action::Settle(index) => {
                    _ = self.primary.as_mut().unwrap().settle(now, index, &mut self.counters)
                }
                Action::Demote => panic!("the replicas have a failover of their own"),
                _ => {}
            }
        }
    }

    /// One turn, and the run or sleep after it, which lasts at most `until` then.
    pub fn step(&mut self, until: Moment) {
        self.run_replicas();
        let now = self.now;
        crate::turn(self, now).unwrap();
        let primary = self.primary.as_mut().unwrap();
        primary.prepare_run(now, &self.replicas[0], Path::default());
        let until = if primary.uncommitted.is_empty() { until } else { until.min(now + TICK) };
        if let Woken::Sleep(Some(at)) = primary.run(Some(until), (), &mut self.counters).unwrap() {
            self.now = at.max(now);
        }
    }

    pub fn pass(&mut self, time: Duration) {
        let until = self.now + time;
        let has_passed = (0..100_000).any(|_| {
            self.step(until);
            self.now >= until
        });
        assert!(has_passed, "the primary spins while it is {}", self.primary().life().name());
    }

    /// What has happened to the program, as of the last committed epoch.
    pub fn history(&mut self) -> String {
        Kernel::load(&self.primary().sandbox().committed).unwrap_or_default().history.join(", ")
    }

    pub fn log(&mut self) -> String {
        let logs = records::read_log(&self.primary().sandbox().committed, 0, u64::MAX, usize::MAX);
        String::from_utf8(logs.bytes).unwrap()
    }
}

impl Host for Bench {
    type Sandbox = Fake;

    fn now(&self) -> Moment {
        self.now
    }

    fn parts(&mut self) -> Parts<'_, Fake> {
        let Self { primary, replicas: [replica, _], holds, counters, .. } = self;
        Parts { primary: primary.as_mut(), replica, holds, counters }
    }

    /// The replicas act between turns, so no epoch commits in the turn that has cut it.
    fn act(&mut self) -> Result<()> {
        Ok(())
    }

    fn flush(&mut self) {}

    fn receive(&mut self) -> Received {
        Received { messages: Vec::new(), has_more: false }
    }

    fn path(&self) -> Path {
        Path::default()
    }

    fn searches(&self) -> u64 {
        0
    }

    fn propose(&mut self, _: Moment, _: Term, _: u64, epoch: Epoch) -> Result<()> {
        self.replicas[0].propose(epoch);
        Ok(())
    }

    fn revision_after(&mut self, _: Moment, revision: u64) -> Result<Option<Revision<String>>> {
        let Assignment { intent, spec, .. } = self.assignment.clone();
        let setup = spec.program.command.concat();
        Ok((self.has_files && intent.revision > revision).then_some(Revision { intent, spec, setup }))
    }

    fn answer(&mut self, question: u64, outcome: Outcome) -> Result<()> {
        self.answers.push((question, outcome));
        Ok(())
    }

    fn relaunch(&mut self, _: Term) -> Result<()> {
        self.replace_primary(Start::Fresh);
        Ok(())
    }

    fn tend(&mut self, _: Moment) -> Result<()> {
        Ok(())
    }
}
