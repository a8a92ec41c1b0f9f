//! A replica's process, as the real [`primary::turn`] sees it: sockets, a disk and sleep, all of them simulated.

use std::time::Duration;

use anyhow::{Result, ensure};
use budget::Path;
use detector::ThreadState;
use operations::Outcome;
use primary::{Host, Parts, Primary, Promotion, Received, Revision, Woken, records};
use rand::Rng;
use replica::{Action, Epoch, Input, Start};
use state::Moment;
use wire::traffic::{InboundBody, Outbound, OutboundBody};
use wire::witness::TERMS_SKIPPED;
use wire::{GatewayId, Term};

use crate::disk::Write;
use crate::faults::Fault;
use crate::machine::{Happening, MACHINES, Process};
use crate::oracle::{EpochId, Reign};
use crate::packets;
use crate::program::Release;
use crate::sandbox::{Outside, Sandbox};
use crate::world::{Event, World};

/// Many times what any one event brings about.
const MOST_TURNS_AT_ONCE: usize = 1000;

/// No time passes while it is at work.
pub struct AtWork<'a> {
    pub world: &'a mut World,
    pub index: usize,
    pub process: &'a mut Process,
    /// By its machine's clock.
    pub now: Moment,
}

impl AtWork<'_> {
    /// Takes turns until it can sleep, and says until when by its clock. An error means that it has begun to hang.
    pub fn work(&mut self) -> Result<Option<Moment>> {
        let outside = self.outside();
        self.process.primary.iter_mut().for_each(|it| it.sandbox_mut().outside = outside);
        for _ in 0..MOST_TURNS_AT_ONCE {
            self.act()?;
            primary::turn(self, self.now)?;
            let (path, Process { primary, replica, counters, tunnel, .. }) =
                (self.path(), &mut *self.process);
            let Some(primary) = primary else { return Ok(replica.deadline()) };
            self.world.watch_life(self.index, primary.life());
            let has_input = primary.prepare_run(self.now, replica, path) && !tunnel.is_empty();
            if let Woken::Sleep(until) = primary.run(replica.deadline(), (), counters)?
                && until.is_none_or(|at| at > self.now)
                && !has_input
            {
                return Ok(until);
            }
        }
        self.world.oracle.fail("a deadline is in the past, so the host would spin");
        Ok(None)
    }

    fn outside(&self) -> Outside {
        let World { now, setup, is_loaded, options, .. } = &*self.world;
        Outside { now: *now, temper: setup.temper, pushes: *is_loaded, is_traced: options.trace }
    }

    fn perform(&mut self, action: Action) {
        let Self { world, index, process, now } = self;
        let (index, now) = (*index, *now);
        world.lie_in_wait(index, &action);
        if let Action::Append(entry) = &action
            && world.oracle.is_opening(Reign(world.service.0, entry.term), entry.index)
        {
            world.note_opening(index, process, entry);
        }
        let pending = &mut world.machines[index].disk.pending;
        match action {
            Action::Append(entry) => pending.push_back(Write::Append(entry)),
            Action::SetMeta(meta) => pending.push_back(Write::Meta(meta)),
            Action::Sync(id) => pending.push_back(Write::Sync(id)),
            Action::SetMarker(marker) => world.machines[index].marker = marker,
            Action::Install { mark, basis } => match process.whole_image() {
                Some(image) => pending.push_back(Write::Install { mark, image, basis }),
                None => world.oracle.fail("a half-copied replica was saved as whole"),
            },
            Action::Send { to, message } => {
                if let Some(to) = world.index_of(to) {
                    world.transmit(world.service, index, to, message.encode().concat());
                }
            }
            Action::ToGateway { to, message } => self.send_to_gateway(to, message),
            Action::Deliver(..) if world.is_poisoned => process.replica.handle(now, Input::ProgramFailed),
            Action::Heard { .. }
            | Action::Resettled { .. }
            | Action::Deliver(..)
            | Action::Missed(_)
            | Action::Replayed(..) => match &mut process.primary {
                Some(primary) => primary.queue_input(now, action, &mut process.counters),
                None => world
                    .oracle
                    .require(!matches!(action, Action::Deliver(..)), "a packet was delivered to no program"),
            },
            Action::Apply { epoch, .. } => {
                world.oracle.require(process.primary.is_none(), "an epoch was applied to a primary");
                world.oracle.check_apply(process.whole_image(), EpochId::of(&epoch));
                world.oracle.check_report(EpochId::of(&epoch));
                world.check_steps(EpochId::of(&epoch));
                process.image = Some(EpochId::of(&epoch));
            }
            Action::Promote { term, start } => self.promote(term, start),
            Action::Settle(settled) => self.settle(settled),
            Action::Demote => process.primary = None,
            Action::Copy { source, whole } => {
                world.oracle.require(!world.machines[index].is_unloaded, "a copy began during a load");
                world.summary.copies += 1;
                let copy = *process.copy.insert(world.summary.copies);
                let source = world.index_of(source).unwrap_or(index);
                process.source = source;
                world.happen_after(world.setup.latency, index, Happening::Export { copy, source, whole });
            }
            Action::AbortCopy => process.copy = None,
            // Only control deletes a replica.
            Action::Retire => {}
        }
    }

    fn send_to_gateway(&mut self, to: GatewayId, message: Outbound) {
        let world = &mut *self.world;
        for epoch in message.body.packets().filter_map(packets::epoch_of) {
            let before = world.oracle.releasing;
            world.oracle.check_release(epoch);
            if world.oracle.releasing > before {
                world.haunt_gateways();
            }
        }
        match message.body {
            OutboundBody::Question(it) => {
                self.process.questions.entry(to).or_default().note_question(self.now, it.number)
            }
            OutboundBody::Locate(_) => self.process.searches += 1,
            _ => {}
        }
        if let Some(edge) = world.edges.iter().position(|edge| edge.id == to) {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            world.transmit(world.service, self.index, MACHINES + edge, bytes);
        }
    }

    fn settle(&mut self, settled: u64) {
        let (world, Process { primary, counters, unsettled, image, .. }) =
            (&mut *self.world, &mut *self.process);
        let receipts = primary.as_mut().expect("only a primary settles").settle(self.now, settled, counters);
        while let Some((_, epoch)) = unsettled.pop_front_if(|(index, _)| *index <= settled) {
            if world.oracle.changes(epoch).deeds.has_request {
                world.sync_chain.at_first_answer.get_or_insert(world.sync_chain.length);
            }
            world.oracle.check_report(epoch);
            world.check_steps(epoch);
            *image = Some(epoch);
        }
        receipts.for_each(|(gateway, receipt)| self.send_to_gateway(gateway, receipt));
    }

    fn promote(&mut self, term: Term, start: Start) {
        let outside = self.outside();
        let Self { world, index, process, now } = self;
        world.summary.promotions += 1;
        let (reign, Reign(latest_id, latest)) = (Reign(world.service.0, term), world.oracle.releasing);
        world.summary.partial_rallies +=
            u64::from(world.service.0 == latest_id && term.0 >= latest.0 + TERMS_SKIPPED);
        world.note_promotion(reign);
        world.oracle.check_promotion(reign, start, process.whole_image());
        if start != Start::Resume {
            world.reconnect_clients();
        }

        let mut image = world.oracle.image(process.image.unwrap_or_default());
        // As the import of a recovery's copy does.
        if let Some(first) = records::record(&image).service.filter(|it| *it != world.service) {
            records::set_identity(&mut image, world.service, first);
        }
        let Process { assignment, holds, replica, .. } = &mut **process;
        let release = Release::of(records::spec(&image).as_ref().unwrap_or(&assignment.spec));
        let (machine, began, seed) = (&world.machines[*index], *now, world.random.random());
        let (node, gateways) = (machine.node, machine.gateways.iter().copied().collect());
        let promotion = Promotion { began, term, start, node, assignment, gateways, holds, replica, seed };
        let promoted = Primary::promote(promotion, Sandbox::new(outside, image, seed), release, || began);
        process.primary =
            Some(promoted.map_err(|it| it.error).expect("a primary reads what another has saved"));
        process.unsettled.clear();
        if !world.restore_time.is_zero() {
            let restored = world.inflict(Fault::Hang(*index, ThreadState::Runnable)).expect("a hang ends");
            world.after(world.restore_time, Event::Repair(restored));
        }
    }
}

impl Host for AtWork<'_> {
    type Sandbox = Sandbox;

    fn now(&self) -> Moment {
        self.now
    }

    fn parts(&mut self) -> Parts<'_, Sandbox> {
        let Process { primary, replica, holds, counters, .. } = self.process;
        Parts { primary: primary.as_mut(), replica, holds, counters }
    }

    fn act(&mut self) -> Result<()> {
        while let Some(action) = self.process.replica.poll(self.now) {
            self.perform(action);
            ensure!(self.world.backlogs[self.index].is_none(), "it hangs");
        }
        Ok(())
    }

    fn flush(&mut self) {}

    fn receive(&mut self) -> Received {
        let messages = std::mem::take(&mut self.process.tunnel);
        for (from, message) in &messages {
            if let InboundBody::Witness { question: Some(number), .. } = message.body
                && let Some(asked) = self.process.questions.get_mut(from)
            {
                asked.note_answer(number);
            }
        }
        Received { messages, has_more: false }
    }

    fn path(&self) -> Path {
        Path::default()
    }

    fn searches(&self) -> u64 {
        self.process.searches
    }

    fn propose(&mut self, _: Moment, term: Term, index: u64, mut epoch: Epoch) -> Result<()> {
        let (world, Process { primary, replica, unsettled, image, .. }) =
            (&mut *self.world, &mut *self.process);
        let sandbox = primary.as_mut().expect("only a primary cuts").sandbox_mut();
        let changes = sandbox.cut.take().expect("it has just cut");
        let parent = unsettled.back().map(|(_, epoch)| *epoch).or(*image).unwrap_or_default();
        epoch.synced = world.random.random_bool(world.setup.fsync_share);
        epoch.is_reported |= world.random.random_bool(world.setup.reported_share);
        let id = world.oracle.cut(self.index, Reign(world.service.0, term), parent, changes, epoch.synced);
        world.oracle.check_order(id, &world.requests);
        world.oracle.reported.extend(epoch.is_reported.then_some(id));
        (sandbox.image.basis, epoch.payload) = (id, id.0.to_le_bytes().into());
        epoch.output.iter_mut().for_each(|packet| *packet = packets::marked(packet, id));
        unsettled.push_back((index, id));
        replica.propose(epoch);
        self.act()
    }

    fn revision_after(&mut self, _: Moment, revision: u64) -> Result<Option<Revision<Release>>> {
        let model::Assignment { intent, spec, .. } = &self.process.assignment;
        Ok((intent.revision > revision).then(|| Revision {
            intent: *intent,
            spec: spec.clone(),
            setup: Release::of(spec),
        }))
    }

    fn answer(&mut self, _: u64, _: Outcome) -> Result<()> {
        unreachable!("no operator asks a question")
    }

    fn relaunch(&mut self, _: Term) -> Result<()> {
        unreachable!("each of these programs starts")
    }

    fn tend(&mut self, _: Moment) -> Result<()> {
        Ok(())
    }
}

/// As a node's daemon does. A process that has had no turn for much longer takes itself to have stood still.
pub const PING_EVERY: Duration = Duration::from_secs(1);
