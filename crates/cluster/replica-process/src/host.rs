//! The process, as [`primary::turn`] sees it.

use std::time::Instant;

use anyhow::Result;
use budget::Path;
use hosting::channel::{Answer, Notice};
use hosting::trace::{Event, packet_hash};
use operations::Outcome;
use primary::{Host, Parts, Received, Revision};
use replica::{Epoch, Start};
use sandbox::Setup;
use state::Moment;
use wire::Term;

use crate::Process;
use crate::program::Program;
use crate::service::reply;

impl Host for Process {
    type Sandbox = Program;

    fn now(&self) -> Moment {
        self.replica.clock.now()
    }

    fn parts(&mut self) -> Parts<'_, Program> {
        let Self { service, replica, holds, counters, .. } = self;
        Parts { primary: service.primary_mut(), replica: replica.untimed(), holds, counters }
    }

    fn act(&mut self) -> Result<()> {
        self.carry_out_actions()
    }

    fn flush(&mut self) {
        self.gateways.flush();
        self.peers.links.flush(Instant::now());
    }

    fn receive(&mut self) -> Received {
        let messages = self.gateways.receive();
        for master in self.gateways.stale.drain(..) {
            // If the daemon is gone, this process is about to be.
            let _ = self.daemon.send(&Notice::Stale(master));
        }
        Received { messages, has_more: self.gateways.readable }
    }

    fn path(&self) -> Path {
        Path {
            round_trip: self.peers.links.round_trip(),
            repair: self.peers.links.repair(),
            slow_flush: self.peers.links.slow_flush(self.disk.slow_flush(), self.replica.majority()),
            bottleneck: self.sharing.bottleneck(self.peers.links.is_contended()),
            idle_share: self.sharing.machine.idle_share(),
            room: self.sharing.machine.room(),
        }
    }

    fn searches(&self) -> u64 {
        self.gateways.searches
    }

    fn propose(&mut self, now: Moment, term: Term, index: u64, mut epoch: Epoch) -> Result<()> {
        epoch.is_reported |= self.service.has_files_requests();
        // The resets for clients that come too early are no reason for anyone to give way.
        let has_clients = || self.service.sandbox().is_none_or(|it| !it.is_churning_alone());
        self.sharing.note_cut(self.replica.clock.instant(now), !epoch.output.is_empty() && has_clients());
        self.trace.write(|| {
            let packets = epoch.output.iter().map(|packet| packet_hash(packet)).collect();
            Event::Cut { term, index, synced: epoch.synced, packets }
        })?;
        self.replica.untimed().propose(epoch);
        if self.service.note_cut_for_commits() {
            self.replica.untimed().require_witness();
        }
        self.act()?;
        self.peers.links.flush(Instant::now());
        Ok(())
    }

    fn revision_after(&mut self, now: Moment, revision: u64) -> Result<Option<Revision<Setup>>> {
        self.service.revision_after(self.replica.clock.instant(now), revision, &self.daemon.channel)
    }

    fn answer(&mut self, question: u64, outcome: Outcome) -> Result<()> {
        self.service.census.note_answer(question);
        self.daemon.send(&reply(question, Ok(Answer::Outcome(outcome))))
    }

    fn relaunch(&mut self, term: Term) -> Result<()> {
        self.demote();
        self.promote(term, Start::Fresh)
    }

    fn tend(&mut self, now: Moment) -> Result<()> {
        self.review_waits(now)?;
        let now = self.replica.clock.instant(now);
        self.advance_import()?;
        self.peers.send_far_copies();
        self.peers.announce_large_files(&self.replica);
        self.peers.advance_late_tree(now, &mut self.service, &self.replica);
        self.review_sharing(now)?;
        self.checkpoint_if_due(now);
        self.gateways.flush();
        self.peers.links.announce_flush_time(self.disk.slow_flush());
        self.peers.links.finish_turn(Instant::now());

        self.peers.fetch_blobs(&mut self.replica, &self.daemon.channel)?;
        self.service.serve_files(&self.replica, &self.daemon.channel)?;
        self.service.answer_commits(&self.replica, &self.daemon.channel)?;
        self.service.advance_census(now);
        self.service.keep_warm(now);
        self.heap_trim.note_turn(now, self.sharing.gets_fewer_turns());
        Ok(())
    }
}
