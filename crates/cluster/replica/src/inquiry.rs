//! Asking the gateways how far the service had come, before anything is written that would hide it.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::traffic::{Outbound, OutboundBody};
use wire::witness::{Candidacy, Purpose, Question, Record};
use wire::{GatewayId, Term};

use crate::Action;
use crate::local::Local;

/// How long a gateway that may be dead is waited for, by those who can do without it.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_INTERVAL: Duration = Duration::from_millis(50);
const LAST_INTERVAL: Duration = Duration::from_millis(400);
const ANSWER_LASTS: Duration = Duration::from_millis(1500);
/// To vouch, a gateway must keep reading etcd. For so long it is asked to in any case, which saves a rally the wait.
const IN_ADVANCE: Duration = Duration::from_secs(10);

/// One question, repeated for as long as the answers matter.
pub(crate) struct Inquiry {
    question: Question,
    since: Moment,
    next_try: Moment,
    answers: BTreeMap<GatewayId, (Moment, Record)>,
}

impl Inquiry {
    pub fn new(now: Moment, local: &mut Local, purpose: Purpose) -> Self {
        local.last_question = local.last_question.wrapping_add(1);
        let question = Question { number: local.last_question, purpose, wants_vouching: false };
        Self { question, since: now, next_try: now, answers: BTreeMap::new() }
    }

    /// `has_majority` is whether enough disks are there for the gateways' word to be of use.
    pub fn advance(&mut self, now: Moment, local: &mut Local, has_majority: bool) {
        let is_of_use = now < self.since + IN_ADVANCE || has_majority && self.has_all_answers(local);
        self.question.wants_vouching = is_of_use && has_witnesses(local);
        // While this replica was held up, it asked nothing and read nothing. That time counts against no gateway.
        let late = now - self.next_try;
        let answered = self.answers.values_mut().map(|(at, _)| at);
        answered.chain([&mut self.since]).for_each(|at| *at = *at + late);
        self.answers.retain(|_, (at, _)| now < *at + ANSWER_LASTS);
        if now >= self.next_try {
            self.next_try = now + ((now - self.since) / 4).clamp(FIRST_INTERVAL, LAST_INTERVAL);
            let (service, body) = (local.config.service, OutboundBody::Question(self.question));
            let message = Outbound::plain(service, Term::default(), body);
            for to in known_gateways(local) {
                local.actions.push_back(Action::ToGateway { to, message: message.clone() });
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

    pub fn has_all_answers(&self, local: &Local) -> bool {
        known_gateways(local).iter().all(|it| self.answers.contains_key(it))
    }

    /// Whether all that was ever let out or witnessed is in these answers.
    pub fn is_complete(&self, local: &Local) -> bool {
        let backs = |record: &Record| match self.question.purpose {
            Purpose::Rally { candidacy, .. } => record.backs == candidacy,
            _ => true,
        };
        let vouches = |gateway: &GatewayId| {
            self.answers.get(gateway).is_some_and(|(_, it)| it.is_complete && backs(it))
        };
        // One that only the node lists may have taken over from all that an old disk knows of.
        has_witnesses(local) && known_gateways(local).iter().all(vouches)
    }

    pub fn backed(&self) -> impl Iterator<Item = Candidacy> {
        self.answers.values().map(|(_, record)| record.backs)
    }
}

fn has_witnesses(local: &Local) -> bool {
    local.consensus.possible_memberships().all(|it| !it.gateways.is_empty())
}

fn known_gateways(local: &Local) -> Vec<GatewayId> {
    let mut gateways = local.gateways.clone();
    gateways.extend(local.consensus.possible_memberships().flat_map(|it| &it.gateways));
    gateways.sort();
    gateways.dedup();
    gateways
}
