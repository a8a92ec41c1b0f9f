//! What comes from the daemon.

use std::os::fd::OwnedFd;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use hosting::channel::{Answer, MAX_LOG, Notice, Order, Question, Verdict};
use model::{Placement, Surviving};
use replica::{Desired, Input};
use wire::NodeId;
use wire::traffic::Inbound;

use super::links::Header;
use super::{Part, Process, records};

impl Process {
    pub(super) fn obey_daemon(&mut self, now: Instant) -> Result<()> {
        while self.orders_waiting {
            match self.daemon.try_receive().context("the daemon has gone")? {
                Some((order, file)) => self.obey(now, order, file)?,
                None => self.orders_waiting = false,
            }
        }
        Ok(())
    }

    fn obey(&mut self, now: Instant, order: Order, file: Option<OwnedFd>) -> Result<()> {
        match order {
            Order::Start { .. } | Order::Marker | Order::TryJail(_) => bail!("told to start twice"),
            Order::Found if records::record(self.part.image()).is_of_another(self.assignment.service) => {
                self.replica.recover(self.clock.moment(now), 0)?
            }
            Order::Found => {
                if let Err(refusal) = self.replica.create(self.clock.moment(now)) {
                    tracing::warn!("not founding a group: {refusal}");
                }
            }
            Order::Place(placement) => self.place(now, placement)?,
            Order::Reload => self.reload_assignment()?,
            Order::Gateways(gateways) => {
                self.tell(Input::Gateways(gateways.iter().map(|it| it.gateway).collect()));
            }
            Order::Tickets(tickets) => self.gateways.take_tickets(now, tickets),
            Order::Peer { node, verdict } => self.judge_peer(now, node, verdict),
            Order::FromGateway(from, bytes) => {
                Inbound::decode(&bytes)
                    .into_iter()
                    .for_each(|message| self.tell(Input::Gateway { from, message }));
            }
            Order::Accept => file.into_iter().for_each(|socket| self.links.accept(socket.into())),
            Order::BlobsFetched { from } => self.blobs_fetched(from),
            Order::Stocked { from, blob } => self.links.send(from, Header::Stocked(blob)),
            Order::FavourCopies { sending, receiving } => {
                self.copies.sending.set_favoured(sending);
                self.copies.receiving.set_favoured(receiving);
            }
            Order::Resign => self.tell(Input::Resign),
            Order::Ping => {
                let counters = self.count();
                self.reporting.differences = counters.differences;
                tracing::trace!(?counters);
                self.daemon.send(&Notice::Pong(counters))?;
            }
            Order::Ask { id, question } => {
                self.act()?;
                if let Some(answer) = self.answer(id, question, file).transpose() {
                    self.daemon.send(&reply(id, answer))?;
                }
            }
        }
        Ok(())
    }

    fn place(&mut self, now: Instant, placement: Placement) -> Result<()> {
        let members = placement.members.iter().map(|member| member.node).collect();
        let Placement { generation, preferred_primary, .. } = placement;
        self.tell(Input::Desired(Desired { generation, members, preferred_primary }));
        self.links.place(now, &placement);
        if let Part::Primary(program, _) = &mut self.part {
            program.upgrade_state(placement.state_version);
        }
        self.assignment.placement = placement;
        // No heartbeats are expected from these, so no verdict would come.
        for node in self.replica.peers() {
            if node != self.name && self.links.address_of(node).is_none() {
                self.tell(Input::Suspected(node));
            }
        }
        Ok(())
    }

    fn judge_peer(&mut self, now: Instant, node: NodeId, verdict: Verdict) {
        tracing::info!(%node, ?verdict, "heartbeats");
        match verdict {
            Verdict::Alive(_) => self.tell(Input::Alive(node)),
            Verdict::Busy(_) => self.tell(Input::Busy(node)),
            Verdict::Suspected => self.tell(Input::Suspected(node)),
            // Its successor has been quicker than the news.
            Verdict::Gone(incarnation)
                if self.links.incarnation_of(node).is_some_and(|linked| linked != incarnation) =>
            {
                return;
            }
            Verdict::Gone(_) => self.tell(Input::Gone(node)),
        }
        self.links.judge(now, node, verdict);
    }

    /// `None` if the answer comes later.
    fn answer(&mut self, id: u64, question: Question, file: Option<OwnedFd>) -> Result<Option<Answer>> {
        let image = self.part.image();
        Ok(Some(match question {
            Question::Logs { from } => {
                ensure!(!image.is_torn(), "this replica is being copied to: ask another");
                let end = if let Part::Primary(program, _) = &self.part {
                    program.committed.log_end
                } else {
                    u64::MAX
                };
                Answer::Logs(records::read_log(image, from, end, MAX_LOG))
            }
            Question::Files { path } => {
                self.request_files(id, path, file.context("nowhere to write")?.into());
                return Ok(None);
            }
            Question::Operate(operation_id, operation) => {
                self.operate(id, operation_id, operation)?;
                return Ok(None);
            }
            Question::NextCommit => Answer::Index(self.next_commit()?),
            Question::Export { from_index } => {
                self.export(from_index, file.context("nowhere to write")?.into())?;
                Answer::Done
            }
            Question::Details => Answer::Details(self.details()?),
            Question::Surviving => {
                let last = self.replica.last();
                Answer::Surviving((last.index > 0).then_some(Surviving {
                    term: last.term,
                    index: last.index,
                    was_set_aside: false,
                }))
            }
            Question::TrustDisks => {
                self.replica.trust_disks(self.clock.moment(Instant::now()))?;
                Answer::Done
            }
            Question::Recover => {
                self.replica.recover(self.clock.now(), SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?;
                Answer::Done
            }
        }))
    }
}

pub(super) fn reply(id: u64, answer: Result<Answer>) -> Notice {
    Notice::Answer { id, answer: answer.map_err(|error| format!("{error:#}")) }
}
