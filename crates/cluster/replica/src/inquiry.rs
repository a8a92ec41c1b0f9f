//! Asking the gateways how far the service had come, before anything is written that would hide it.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::traffic::{Outbound, OutboundBody};
use wire::witness::{Candidacy, Purpose, Question, Record};
use wire::{GatewayId, Term};

use crate::Action;
use crate::local::Local;
use crate::membership::Membership;

/// How long a gateway that may be dead is waited for, by those who can do without it.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_INTERVAL: Duration = Duration::from_millis(50);
const LAST_INTERVAL: Duration = Duration::from_millis(400);
const ANSWER_LASTS: Duration = Duration::from_millis(1500);

/// One question, repeated for as long as the answers matter.
pub(crate) struct Inquiry {
    question: Question,
    /// Whether all the witnesses that are needed have complete records.
    is_ripe: bool,
    since: Moment,
    next_try: Moment,
    answers: BTreeMap<GatewayId, (Moment, Record)>,
}

impl Inquiry {
    pub fn new(now: Moment, local: &mut Local, purpose: Purpose) -> Self {
        local.last_question = local.last_question.wrapping_add(1);
        let question = Question { number: local.last_question, purpose, wants_vouching: false };
        Self { question, is_ripe: false, since: now, next_try: now, answers: BTreeMap::new() }
    }

    /// The word of `witnesses` would let a rally go on. Only once nothing else is lacking do they read etcd for that.
    pub fn advance(&mut self, now: Moment, local: &mut Local, witnesses: &[GatewayId]) {
        let is_ripe = !witnesses.is_empty() && self.lacking(witnesses, |it| it.is_complete).is_empty();
        let was_ripe = std::mem::replace(&mut self.is_ripe, is_ripe);
        // While this replica was held up, it asked nothing and read nothing. That time counts against no gateway.
        let late = now - self.next_try;
        let answered = self.answers.values_mut().map(|(at, _)| at);
        answered.chain([&mut self.since]).for_each(|at| *at = *at + late);
        self.answers.retain(|_, (at, _)| now < *at + ANSWER_LASTS);
        if now >= self.next_try || (is_ripe && !was_ripe) {
            self.next_try = now + ((now - self.since) / 4).clamp(FIRST_INTERVAL, LAST_INTERVAL);
            for to in known_gateways(local) {
                let question =
                    Question { wants_vouching: is_ripe && witnesses.contains(&to), ..self.question };
                let message =
                    Outbound::plain(local.config.service, Term::default(), OutboundBody::Question(question));
                local.actions.push_back(Action::ToGateway { to, message });
            }
        }
        local.wake_at(self.next_try);
        local.is_due(now, self.since + PATIENCE);
    }

    pub fn has_asked(&self, question: u64) -> bool {
        question == self.question.number
    }

    pub fn on_answer(&mut self, now: Moment, local: &mut Local, gateway: GatewayId, mut record: Record) {
        // A rally outbids the one that a gateway has backed, so a forged one could use up all terms.
        let Candidacy { term, candidate, .. } = record.backs;
        if local
            .sure_secret()
            .is_some_and(|it| it.candidacy(local.config.service, term, candidate) != record.backs)
        {
            record.backs = Candidacy::default();
        }
        if local.hear_record(gateway, record) {
            self.answers.insert(gateway, (now, record));
        }
    }

    /// Whether every gateway has answered, or has had its time.
    pub fn is_done(&self, now: Moment, local: &Local) -> bool {
        now >= self.since + PATIENCE || self.has_all_answers(local)
    }

    pub fn has_answer(&self, gateway: &GatewayId) -> bool {
        self.answers.contains_key(gateway)
    }

    pub fn has_all_answers(&self, local: &Local) -> bool {
        known_gateways(local).iter().all(|it| self.has_answer(it))
    }

    /// An empty set vouches for nothing.
    pub fn is_vouched(&self, witnesses: &[GatewayId]) -> bool {
        !witnesses.is_empty() && self.awaited(witnesses).is_empty()
    }

    /// Those of `witnesses` that have yet to vouch. One that only waits for etcd is named when no other is.
    pub fn awaited(&self, witnesses: &[GatewayId]) -> Vec<GatewayId> {
        let backs = |record: &Record| match self.question.purpose {
            Purpose::Rally { candidacy, .. } => record.backs == candidacy,
            Purpose::Look => true,
        };
        let incomplete = self.lacking(witnesses, |it| it.is_complete);
        if incomplete.is_empty() {
            self.lacking(witnesses, |it| it.is_listed && backs(it))
        } else {
            incomplete
        }
    }

    fn lacking(&self, witnesses: &[GatewayId], will_do: impl Fn(&Record) -> bool) -> Vec<GatewayId> {
        let has_answered = |it: &GatewayId| self.answers.get(it).is_some_and(|(_, record)| will_do(record));
        witnesses.iter().copied().filter(|it| !has_answered(it)).collect()
    }

    pub fn backed(&self) -> impl Iterator<Item = Candidacy> {
        self.answers.values().map(|(_, record)| record.backs)
    }
}

/// Any of them may know better, enrolled or not.
fn known_gateways(local: &Local) -> Vec<GatewayId> {
    let mut gateways = local.gateways.clone();
    gateways.extend(local.consensus.possible_memberships().flat_map(Membership::all_gateways));
    gateways.sort();
    gateways.dedup();
    gateways
}
