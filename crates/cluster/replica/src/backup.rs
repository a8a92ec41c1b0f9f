//! Following a primary: taking its entries, acknowledging them, and deciding whether to trust it still.

use std::time::Duration;

use detector::settings::replica::{ISOLATED, UNANSWERED};
use state::Moment;
use wire::traffic::{Inbound, InboundBody};
use wire::{GatewayId, Term};

use crate::consensus::Gap;
use crate::entry::LastEpoch;
use crate::gone::Gone;
use crate::loading::Load;
use crate::local::Late;
use crate::membership::Member;
use crate::message::{Ack, Body, ImageState, LeaderState};
use crate::part::Part;
use crate::unapplied::Unapplied;
use crate::{Action, Entry, Position, Replica};

/// Long after any voter that is still saving a term has begun to say so.
const UNTIL_ALL_CAN_TELL: Duration = Duration::from_secs(8);

pub(crate) struct Following {
    pub leader: Member,
    pub term: Term,
    /// False while the leader is only a candidate that this replica is waiting for.
    pub confirmed: bool,
    /// When it was first heard as the leader, or is due to be.
    leads_from: Moment,
    pub last_heard: Moment,
    pub gone: Gone,
    /// Set while someone else has doubts about the leader, and it hasn't spoken since.
    pub expected_by: Option<Moment>,
    /// When the leader first and last said that it hears no majority, unless it has since said that it does.
    pub isolated: Option<(Moment, Moment)>,
    /// When the leader first failed to give a blob for the entry after `matched`, and for how long it has failed.
    unfetched: Option<(Moment, Duration)>,
    /// This log is the leader's up to here.
    pub matched: u64,
    round: u64,
    floor: u64,
    gap: Option<u32>,
    pub ack_due: bool,
    acknowledged: u64,
    pub unapplied: Unapplied,
    /// Entries that came during a copy, and the position before them. They may be just what follows it.
    early: Option<(Position, Vec<Entry>)>,
}

impl Following {
    pub fn awaiting(leader: Member, term: Term, by: Moment) -> Self {
        Self {
            leader,
            term,
            confirmed: false,
            leads_from: by,
            last_heard: by,
            gone: Gone::default(),
            expected_by: Some(by),
            isolated: None,
            unfetched: None,
            matched: 0,
            round: 0,
            floor: 0,
            gap: None,
            ack_due: false,
            acknowledged: 0,
            unapplied: Unapplied::default(),
            early: None,
        }
    }

    /// Keeps one unbroken run of entries, of up to about `most` bytes.
    fn keep_early(&mut self, previous: Position, entries: Vec<Entry>, most: u64) {
        let (before, kept) = self.early.get_or_insert((previous, Vec::new()));
        let bytes: usize = kept.iter().map(|entry| entry.bytes.len()).sum();
        if kept.last().map_or(*before, Entry::position) == previous && (bytes as u64) < most {
            kept.extend(entries);
        }
    }

    /// One that asks about a later term has given this one up, and counts as gone.
    pub fn is_for_a_running_candidate(&self, now: Moment) -> bool {
        !self.confirmed && !self.gone.is_believed() && self.expected_by.is_some_and(|by| now < by)
    }

    pub fn doubt(&mut self, now: Moment) {
        self.expected_by.get_or_insert(now + UNANSWERED);
    }

    pub fn wait_afresh(&mut self, now: Moment) {
        self.expected_by = self.expected_by.map(|_| now + UNANSWERED);
    }

    pub fn note_unfetched(&mut self, now: Moment, took: Duration) {
        let first = self.unfetched.map_or(now, |(first, _)| first);
        self.unfetched = Some((first, (now - first).saturating_add(took)));
    }

    /// It may answer every probe, and yet it can commit nothing more with this replica.
    fn withholds_blobs(&self) -> bool {
        self.unfetched.is_some_and(|(_, span)| span >= ISOLATED)
    }

    /// One that has just woken thinks itself isolated until it has read its backups' answers, and then says so no more.
    fn is_isolated(&self) -> bool {
        self.isolated.is_some_and(|(first, last)| last >= first + ISOLATED)
    }
}

impl Replica {
    /// A backup that trusts its leader neither campaigns nor encourages anyone else to.
    pub(crate) fn trusted(&self, now: Moment) -> Option<&Following> {
        self.part.following().filter(|following| {
            !following.gone.is_believed()
                && !self.local.suspects(following.leader.node)
                && !following.is_isolated()
                && !following.withholds_blobs()
                && (following.expected_by.is_none_or(|by| now < by)
                    || self.local.busy.contains(&following.leader.node))
        })
    }

    /// After it has resigned and handed over: whether another voter has yet to save the new term. Until then the
    /// successor has no majority without this replica, even for a service in memory.
    pub(crate) fn is_needed_after_resigning(&self, now: Moment) -> bool {
        let local = &self.local;
        let Some(following) = self.part.following().filter(|_| local.has_resigned_as_primary()) else {
            return false;
        };
        // The floor moves only with acknowledgements, which wait for the term to be saved. It may be this
        // replica's own that is missing, or a newcomer's, and by then the others can say whether they are still saving.
        let have_all_answered = local.cannot_save
            || self.last().term == following.term && following.floor >= local.log().membership_index();
        let can_all_tell = have_all_answered || now >= following.leads_from + UNTIL_ALL_CAN_TELL;
        // One whose disk hangs in its own thread says nothing at all.
        let is_saving = |node| {
            self.word_of(now, node).map_or(!have_all_answered, |(_, its)| its.cannot_save || !can_all_tell)
        };
        let others = local.membership().nodes().into_iter().filter(|node| *node != local.config.node);
        let may_yet_save = |node| !local.suspects(node) || local.stuck.contains(&node);
        others.clone().all(may_yet_save) && others.clone().any(is_saving)
    }

    /// Takes in what every message from a primary says. `None` if the sender is not to be followed.
    pub(crate) fn on_leader_state(
        &mut self,
        now: Moment,
        from: Member,
        leader_state: &LeaderState,
    ) -> Option<&mut Following> {
        let term = self.local.term();
        if leader_state.term < term {
            self.local.send(from, Body::Ack(Ack { term, ..Ack::default() }));
            return None;
        }
        if leader_state.term == term && self.part.primary().is_some() {
            return None;
        }
        // It answers each call for pre-votes, and would end the campaign before the other backups' answers came.
        let is_failing = |it: &Following| {
            (it.leader, it.term) == (from, leader_state.term)
                && (self.local.suspects(from.node)
                    || it.withholds_blobs()
                    || it.is_isolated() && leader_state.isolated)
        };
        if !self.part.following().is_some_and(is_failing) {
            self.local.consensus.follow(leader_state.term);
        }
        self.shed_old_roles();
        let local = &mut self.local;
        local.backed.note(now, &leader_state.leases);
        if !leader_state.leases.known.is_empty() || !leader_state.leases.unknown.is_zero() {
            local.leases_heard_at = Some(now);
        }
        // All that earlier terms have committed comes before a term's first entry.
        let committed = local.consensus.committed_position();
        local.forked |= committed.term < leader_state.term && committed.index >= leader_state.opening;
        if local.forked {
            self.part = Part::Seeking;
            return None;
        }

        if self.part.following().is_none_or(|following| following.leader != from || !following.confirmed) {
            self.regroup.note_new_leader();
            self.part = Part::Following(Following {
                confirmed: true,
                matched: local.consensus.committed(),
                ..Following::awaiting(from, leader_state.term, now)
            });
        }
        let following = self.part.following_mut()?;
        following.gone.note_heard(now);
        following.last_heard = now;
        following.expected_by = leader_state.isolated.then(|| now + UNANSWERED);
        following.isolated =
            leader_state.isolated.then(|| (following.isolated.map_or(now, |(first, _)| first), now));
        following.round = following.round.max(leader_state.round);
        following.floor = following.floor.max(leader_state.floor);
        following.unapplied.through = following.unapplied.through.max(leader_state.committed);
        Some(following)
    }

    pub(crate) fn on_probe(&mut self, now: Moment, from: Member, leader_state: LeaderState) {
        if let Some(following) = self.on_leader_state(now, from, &leader_state) {
            following.ack_due = true;
            self.note_question();
        }
    }

    pub(crate) fn on_append(
        &mut self,
        now: Moment,
        from: Member,
        leader_state: LeaderState,
        attempt: u32,
        previous: Position,
        entries: Vec<Entry>,
    ) {
        let is_check = entries.is_empty();
        if self.on_leader_state(now, from, &leader_state).is_none() {
            return;
        }
        let outcome = self.offer_entries(previous, entries);
        let Some(following) = self.part.following_mut() else { return };
        if let Some(Err(Gap)) = outcome {
            following.gap = following.gap.max(Some(attempt));
        }
        // New entries are acknowledged when they are stored, and not before as well.
        following.ack_due |= is_check || !matches!(outcome, Some(Ok(())));
        if following.ack_due {
            self.note_question();
        }
    }

    fn note_question(&mut self) {
        let local = &mut self.local;
        if let Some(following) = self.part.following_mut().filter(|_| local.is_whole()) {
            following.unapplied.note_question(local, following.matched.min(local.log().last().index));
        }
    }

    /// `None` if the log takes no entries just now.
    fn offer_entries(&mut self, previous: Position, entries: Vec<Entry>) -> Option<Result<(), Gap>> {
        match self.local.image_state() {
            ImageState::Copying if !entries.is_empty() => {
                self.part.following_mut()?.keep_early(previous, entries, self.local.config.limits.window);
                None
            }
            ImageState::Whole if self.contradicts_commit(previous, &entries) => {
                (self.local.forked, self.part) = (true, Part::Seeking);
                None
            }
            ImageState::Whole if !self.local.is_overfull() => {
                let end = previous.index + entries.len() as u64;
                let outcome = self.append(previous, entries);
                let following = self.part.following_mut()?;
                if outcome.is_ok() && end > following.matched {
                    (following.matched, following.unfetched) = (end, None);
                }
                Some(outcome)
            }
            _ => None,
        }
    }

    /// After a copy. A new primary has sent the end of its log unasked, and to ask again would take a round trip.
    pub(crate) fn take_early_entries(&mut self) {
        if let Some((previous, entries)) = self.part.following_mut().and_then(|it| it.early.take()) {
            self.offer_entries(previous, entries);
        }
    }

    /// Whether the primary's log has another entry in the place of one that is committed here.
    fn contradicts_commit(&self, previous: Position, entries: &[Entry]) -> bool {
        let (log, committed) = (self.local.log(), self.local.consensus.committed());
        let differs =
            |it: Position| log.term(it.index).map_or(it.term > log.base().term, |term| term != it.term);
        let positions = [previous].into_iter().chain(entries.iter().map(Entry::position));
        positions.take_while(|position| position.index <= committed).any(differs)
    }

    fn append(&mut self, mut previous: Position, mut entries: Vec<Entry>) -> Result<(), Gap> {
        let local = &mut self.local;
        let committed = local.consensus.committed();
        for entry in entries.drain(..entries.partition_point(|entry| entry.index <= committed)) {
            previous = entry.position();
        }
        if previous.index < committed {
            return Ok(());
        }
        if let Some(first_new) = local.consensus.append(previous, entries)? {
            let (log, index) = (local.consensus.log(), first_new - 1);
            local.disk.note_dropped_after(Position { term: log.term(index).expect("it was matched"), index });
            (first_new..).map_while(|index| log.get(index)).for_each(|entry| local.disk.note_entry(entry));
        }
        Ok(())
    }

    /// Ends the wait of all that the primary is known to have committed.
    pub(crate) fn commit_heard(&mut self) {
        if let Some(following) =
            self.part.following().filter(|_| self.local.image_state() == ImageState::Whole)
        {
            let matched = following.matched.min(self.local.log().last().index);
            self.local.consensus.commit_to(following.unapplied.through.min(matched));
        }
    }

    pub(crate) fn advance_backup(&mut self, now: Moment) {
        if let Some(Following { leader, last_heard, .. }) = self.part.following()
            && let Some(late) = self.local.late.filter(|it| it.node == leader.node && !it.counts)
        {
            self.local.late = Some(Late { counts: self.local.is_due(now, *last_heard + late.by), ..late });
        }
        // Its image may be about to run, or is not there to take batches.
        if self.trusted(now).is_none() || self.local.lacks_image() {
            self.commit_heard();
        }
        let local = &mut self.local;
        local.settle(false);
        let Some(following) = self.part.following_mut() else { return };
        if let Some(end) = following.expected_by.filter(|end| now < *end) {
            local.wake_at(end);
        }
        if !following.confirmed {
            return;
        }
        if matches!(local.settled.last_epoch, LastEpoch::Own(term) if term == following.term) {
            self.backoff.note_primary_since(now, following.leads_from);
        }
        // If this replica takes over, the other backup will want from it what it now wants from the primary.
        local.compact(local.floor_for(following.floor, local.config.limits.log_for_catch_up));

        let mut stored = following.matched.min(local.disk.stored(local.log().last().index));
        // A backlog thus slows a program down to the pace of its backups' disks, even if it never waits for them.
        if local.backlogged || local.lacks_files {
            stored = stored.min(following.acknowledged);
        }
        following.ack_due |= following.unapplied.take_answer(local.consensus.committed());
        if (following.ack_due || stored > following.acknowledged) && local.is_vote_saved() {
            let ack = Ack {
                term: following.term,
                round: following.round,
                received: following.matched,
                stored,
                committed: following.matched.min(local.consensus.committed()),
                gap: following.gap.take(),
                image: local.image_state(),
                backs_off: now < self.backoff.until()
                    || local.load != Load::Done
                    || local.lacks_files
                    || local.resigning
                    || local.is_recalled(now),
                cannot_save: local.cannot_save,
                suspended: local.suspended,
            };
            (following.ack_due, following.acknowledged) = (false, stored);
            local.send(following.leader, Body::Ack(ack));
        }
        let Following { matched, acknowledged, unapplied, .. } = following;
        let (owes_ack, matched) = (acknowledged < matched, local.log().last().index.min(*matched));
        if local.is_whole()
            && let Some(end) = unapplied.take_due(now, local, matched, owes_ack)
        {
            local.consensus.commit_to(end);
            local.settle(false);
            self.stirred |= unapplied.has_answer(end);
        }
    }

    /// A gateway turns to the backups when the primary doesn't answer it. If the primary doesn't answer
    /// them either, its process is stuck.
    pub(crate) fn relay_to_primary(&mut self, now: Moment, gateway: GatewayId, message: Inbound) {
        let trusted = self.trusted(now).is_some();
        let Some(following) = self.part.following_mut().filter(|_| trusted) else { return };
        if message.body == InboundBody::Ask {
            following.doubt(now);
        }
        self.local.send_to_node(following.leader.node, Body::FromGateway { gateway, message });
    }

    pub(crate) fn on_dismiss(&mut self, term: Term, generation: u64, index: u64) {
        let local = &mut self.local;
        let wanted_since = local.desired.as_ref().is_some_and(|desired| {
            desired.generation >= generation && desired.members.contains(&local.config.node)
        });
        // A later membership from an earlier term was never committed, and now can't be.
        let own_index = local.log().membership_index();
        let is_void = own_index > local.consensus.committed() && local.log().term(own_index) < Some(term);
        let seated_since = local.is_voter() && own_index >= index && !is_void;
        if !wanted_since && !seated_since && self.part.primary().is_none() {
            local.actions.push_back(Action::Retire);
        }
    }
}
