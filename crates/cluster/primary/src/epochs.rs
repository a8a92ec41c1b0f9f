//! The round of an epoch: the budget plans, the program runs, the epoch is cut, and it commits.

use std::time::Duration;

use anyhow::Result;
use budget::{Group, Open, Path, Plan, Standing};
use model::Counters;
use operations::Event;
use replica::{Epoch, Replica};
use state::Moment;
use wire::GatewayId;
use wire::traffic::{Outbound, OutboundBody};

use crate::grace::OUTAGE;
use crate::{Cut, Life, Order, Output, Primary, Run, Sandbox, Timer, Visible, Woken};

pub(crate) struct Uncommitted {
    pub index: u64,
    pub has_packets: bool,
    cut_at: Moment,
    mark: u64,
    visible: Visible,
}

impl<S: Sandbox> Primary<S> {
    /// Has the open epoch cut even if nothing waits for it.
    pub fn want_epoch(&mut self) {
        self.ledger.changed = true;
    }

    /// The same for an operator or an archive, who don't wait for the end of a fixed epoch.
    pub fn want_commit(&mut self) {
        self.want_epoch();
        self.budget.hurry();
    }

    fn open(&self) -> Open {
        let open = self.sandbox.open();
        let has_output = open.has_output || self.ledger.changed || self.wants_follow_up;
        Open { has_output, is_busy: open.is_busy || self.has_input, ..open }
    }

    /// From a program's start until it first listens or sends, only operators can be waiting for an epoch.
    fn may_merge(&self) -> bool {
        (!self.ledger.has_spoken || self.ledger.health.is_silent())
            && matches!(self.life(), Life::Running { .. })
            && !self.requests.are_under_way()
            && self.sandbox.gains_from_merging()
    }

    pub(crate) fn plan(&mut self, now: Moment, replica: &Replica, path: Path) -> Plan {
        self.ledger.changed |= self.has_expired(Timer::Scrub, now) || self.has_expired(Timer::Orphans, now);
        self.wants_follow_up |= self.has_expired(Timer::FollowUp, now);
        let group = Group { takes_epochs: replica.next_epoch().is_some(), interval: replica.epoch_spacing() };
        let open = self.open();
        (self.budget.path, self.budget.may_merge) = (path, self.may_merge());
        let mut plan = self.budget.plan(now, open, group);
        let may_cut = self.ingress.may_cut();
        plan.takes_input |=
            self.has_input_left || !may_cut || self.ingress.has_input() || replica.awaits_gateways();
        plan.cuts &= may_cut;
        (self.plan, self.planned_at, self.was_busy) = (plan, now, open.is_busy);
        plan
    }

    /// Comes just before [`Self::run`]. Says whether the next turn would take the gateways' messages. If not, they
    /// should wake nobody.
    pub fn prepare_run(&mut self, now: Moment, replica: &Replica, path: Path) -> bool {
        self.plan(now, replica, path).takes_input
    }

    /// Lets the program run until something needs attention, and at most `until` the host's own deadline.
    pub fn run(
        &mut self,
        until: Option<Moment>,
        interrupt: S::Interrupt<'_>,
        counters: &mut Counters,
    ) -> Result<Woken> {
        let (now, plan) = (self.planned_at, self.plan);
        self.cut_began.take().into_iter().for_each(|began| counters.pause.add(now - began));
        self.has_input = false;
        if self.restart_if_due(now)? {
            return Ok(Woken::ByProgram);
        }
        self.is_paused = plan.pauses || self.sandbox.is_backlogged();
        let until = until.into_iter().chain(self.next_deadline()).min();
        if !self.sandbox.has_program() {
            return Ok(Woken::Sleep(until));
        }
        let awaits_end = !plan.takes_input && self.was_busy;
        let woken =
            self.sandbox.run(now, Run { until, is_paused: self.is_paused, awaits_end, plan }, interrupt)?;
        self.is_warming_up = self.is_warming_up && !self.sandbox.is_asleep();
        Ok(woken)
    }

    pub(crate) fn cut(&mut self, began: Moment, index: u64, counters: &mut Counters) -> Result<Epoch> {
        debug_assert!(self.ingress.may_cut(), "a successor would take this epoch for the end of the hold");
        debug_assert!(index > self.uncommitted.back().map_or(self.committed_index, |it| it.index));
        let open = self.open();
        self.hear_progress(began);
        let (mut cut, is_reported) = self.cut_with_records(began, index)?;
        self.finish_reload();
        self.waits.note_cut(index, cut.ended);
        if cut.differences > 0 {
            tracing::error!(cut.differences, "the scrub found and repaired unnoticed changes");
            counters.differences += cut.differences;
        }
        let visible = self.ledger.visible(cut.disk);
        self.refuse_forbidden(began, &mut cut.packets);
        let has_packets = !cut.packets.is_empty();
        let figures = budget::Cut {
            index,
            began,
            pause: cut.ended - began,
            was_serving: open.is_busy,
            reading: open.reading,
            dirty_bytes: open.dirty_bytes,
            shipped_bytes: cut.payload.len() as u64,
            still_dirty_bytes: self.sandbox.open().dirty_bytes,
            packets: cut.packets.len(),
        };
        self.follow_up.note_cut(cut.ended, &figures);
        self.budget.note_cut(figures);
        self.cut_began = Some(began);
        self.uncommitted.push_back(Uncommitted {
            index,
            has_packets,
            cut_at: began,
            mark: cut.mark,
            visible,
        });
        counters.follow_ups += u64::from(std::mem::take(&mut self.wants_follow_up) && !has_packets);
        counters.epochs += 1;
        counters.epoch_bytes += figures.shipped_bytes;
        Ok(Epoch { payload: cut.payload, synced: cut.follows_fsync, is_reported, output: cut.packets })
    }

    /// What the program has said changes the ledger, which is saved in the same epoch. Also says whether an operator
    /// may learn of that epoch.
    fn cut_with_records(&mut self, now: Moment, index: u64) -> Result<(Cut, bool)> {
        let Self { sandbox, ledger, requests, ingress, .. } = self;
        let (mut is_reported, has_program) = (ledger.changed, sandbox.has_program());
        if let Some(cost) = sandbox.scrub_cost() {
            sandbox.scrub(self.scrub.take_slice(now, cost));
        }
        sandbox.take_remarks().iter().for_each(|text| ledger.remark(sandbox.records_mut(), text));
        ledger.origins.note_opened(sandbox.take_system_files());
        let mut keep_alives = Vec::new();
        let mut cut = sandbox.cut(now, index, |records, Output { packets, console, events, exit }| {
            if has_program {
                ledger.origins.save(records);
                packets.iter().for_each(|it| ledger.writers.note_sent(&ledger.spec.connect_to, it));
                ledger.writers.save(records);
                ingress.note_cut(now, records, packets);
            }
            for text in console {
                ledger.append_to_log(records, text);
                is_reported = true;
            }
            events.iter().for_each(|event| ledger.note_event(records, requests, index, event));
            ledger.note_packets(records, packets);
            let has_answer = events.iter().any(|it| matches!(it, Event::Answer(..)));
            keep_alives = ledger.orphans.note_cut(now, records, packets, has_answer);
            exit.into_iter().for_each(|exit| ledger.note_exit(now, records, exit));
            is_reported |= ledger.changed || !events.is_empty();
            ledger.save(records);
        })?;
        debug_assert!(!ledger.changed, "the sandbox has cut an epoch without the primary's records");
        cut.packets.append(&mut keep_alives);
        Ok((cut, is_reported))
    }

    /// For [`replica::Action::Settle`]: every epoch up to `index` is committed, and its output is on its way. Returns
    /// the receipts that the host is to send.
    pub fn settle(
        &mut self,
        now: Moment,
        index: u64,
        counters: &mut Counters,
    ) -> impl Iterator<Item = (GatewayId, Outbound)> + use<S> {
        debug_assert!(index >= self.committed_index, "a commit is taken back");
        self.committed_index = index;
        self.sandbox.settle(index);
        self.budget.note_commit(now, index);
        self.waits.note_commit(now, index);
        while let Some(epoch) = self.uncommitted.pop_front_if(|epoch| epoch.index <= index) {
            self.sandbox.tell(Order::Released(epoch.mark));
            if epoch.has_packets {
                counters.hold.add(now - epoch.cut_at);
            }
            (self.committed, self.committed_at) = (epoch.visible, now);
        }
        let (service, term) = (self.service, self.term);
        let receipt = move |(to, stamp)| (to, Outbound::plain(service, term, OutboundBody::Receipt(stamp)));
        self.receipts.take_due(index).into_iter().map(receipt)
    }

    /// Whether an epoch has waited so long that an outage must be the cause.
    pub(crate) fn is_commit_overdue(&self, now: Moment) -> bool {
        self.uncommitted.front().is_some_and(|it| it.cut_at + OUTAGE < now)
    }

    /// See [`budget::Budget::review`].
    pub fn standing(&mut self, now: Moment, queued: impl FnOnce() -> Duration) -> Standing {
        let standing = self.budget.review(now, queued);
        let is_limited = standing.is_overloaded && self.is_at_own_limit();
        Standing { is_limited, is_overloaded: standing.is_overloaded && !is_limited, ..standing }
    }

    /// See [`budget::Budget::serving_time`].
    pub fn serving_time(&self) -> Duration {
        self.budget.serving_time()
    }
}
