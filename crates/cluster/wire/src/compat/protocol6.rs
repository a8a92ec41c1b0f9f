//! Protocol 6, of release 0.3. It differs in the head of a gateway's message, which a backup may also pass on.
//!
//! It marks no repeats, so a packet that its gateway has had for 0.1 s counts as one. It tells no packet's place, and
//! a doubt only after a standstill.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use state::Journey;

use crate::protocol::{Topic, Translation};
use crate::traffic::{Admitted, Attempt, Scope, Source, Stamp, fixed};
use crate::witness::Position;
use crate::{GatewayId, Role, ServiceId, Term};

pub(crate) const TRANSLATION: Translation = Translation {
    read: |topic, message| translate(topic, message, Head::from_6),
    write: |topic, message| translate(topic, message, Head::into_6),
};

/// The variants `Header::Message` of `replica-process`, and `Body::FromGateway` of `replica`. The fixtures check them.
const REPLICAS_MESSAGE: u32 = 2;
const FROM_GATEWAY: u32 = 11;

/// The `lease_millis` of a choked gateway.
const CHOKED: u16 = u16::MAX - 1;
/// A history's lowest bit says that an earlier copy was delivered, and the rest are the milliseconds of the wait.
const ENDLESS_WAIT: u32 = u32::MAX >> 1;
/// With these two highest bits, only so many of the lowest are that, and the others are the steps of a doubt.
const DOUBTED: u32 = 0b10 << 30;
const WAIT_BITS: u32 = 19;
const DOUBT_STEP: Duration = Duration::from_millis(16);
/// Its gateways look at idle queues this often, so any packet may have come so much later than they say.
const LEAST_DOUBT: Duration = Duration::from_millis(50);
/// It stands for the whole wait.
const MOST_STEPS: u32 = (1 << 11) - 1;

#[derive(Serialize, Deserialize)]
struct Head6 {
    service: ServiceId,
    term: Term,
    stamp: Stamp,
    admitted: Admitted,
    #[serde(with = "postcard::fixint::le")]
    history: u32,
    scope: Scope,
}

/// All of an [`Inbound`](crate::traffic::Inbound) but its body.
#[derive(Serialize, Deserialize)]
struct Head {
    #[serde(with = "fixed::ServiceId")]
    service: ServiceId,
    #[serde(with = "fixed::Term")]
    term: Term,
    stamp: Stamp,
    admitted: Admitted,
    source: Source,
}

impl Head {
    fn from_6(Head6 { service, term, stamp, admitted, history, scope }: Head6) -> Self {
        let (wait, steps) = match history >> 30 == DOUBTED >> 30 {
            true => (history % (1 << WAIT_BITS), history >> WAIT_BITS & MOST_STEPS),
            false => (history, 0),
        };
        let waited =
            if wait >> 1 == ENDLESS_WAIT { Duration::MAX } else { Duration::from_millis((wait >> 1).into()) };
        let mut source = Source::new(waited, scope).roughly_dated();
        source.set_doubt(if steps == MOST_STEPS { waited } else { LEAST_DOUBT.max(DOUBT_STEP * steps) });
        source.is_choked = stamp.lease_millis == CHOKED;
        source.attempt = match history & 1 {
            1 => Attempt::AfterDelivery,
            _ if waited >= Journey::PROMPT_WITHIN => Attempt::Repeat,
            _ => Attempt::First,
        };
        Self { service, term, stamp, admitted, source }
    }

    fn into_6(self) -> Head6 {
        let Self { service, term, mut stamp, admitted, source } = self;
        let millis = u32::try_from(source.waited().as_millis()).ok().filter(|it| *it < DOUBTED >> 1);
        let mut history =
            millis.unwrap_or(ENDLESS_WAIT) << 1 | u32::from(source.attempt == Attempt::AfterDelivery);
        let steps = source.doubt().as_millis().div_ceil(DOUBT_STEP.as_millis()).min(MOST_STEPS.into()) as u32;
        if source.doubt() >= Journey::PROMPT_WITHIN && history >> WAIT_BITS == 0 {
            history |= DOUBTED | steps << WAIT_BITS;
        }
        if source.is_choked {
            stamp.lease_millis = CHOKED;
        }
        Head6 { service, term, stamp, admitted, history, scope: source.scope }
    }
}

fn translate<From: DeserializeOwned, To: Serialize>(
    topic: Topic,
    message: &[u8],
    convert: fn(From) -> To,
) -> Option<Vec<u8>> {
    let inbound = match topic {
        Topic::Tunnelled { from: Role::Gateway, to: Role::Node } => Some(message),
        Topic::Link(_) => passed_on(message),
        _ => None,
    };
    let Some(inbound) = inbound else { return Some(message.to_vec()) };
    let (head, body) = postcard::take_from_bytes(inbound).ok()?;
    let before = message[..message.len() - inbound.len()].to_vec();
    let mut translated = postcard::to_extend(&convert(head), before).ok()?;
    translated.extend_from_slice(body);
    Some(translated)
}

/// The rest of a frame between replicas, from where a gateway's message begins in it.
fn passed_on(frame: &[u8]) -> Option<&[u8]> {
    let (REPLICAS_MESSAGE, rest) = postcard::take_from_bytes(frame).ok()? else { return None };
    let ((_from, _to, _committed, FROM_GATEWAY), rest) =
        postcard::take_from_bytes::<(u64, Option<u64>, Position, u32)>(rest).ok()?
    else {
        return None;
    };
    Some(postcard::take_from_bytes::<GatewayId>(rest).ok()?.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::{Inbound, InboundBody};

    const MS: Duration = Duration::from_millis(1);
    const TUNNEL: Topic = Topic::Tunnelled { from: Role::Gateway, to: Role::Node };

    fn there_and_back(source: Source) -> Source {
        let body = InboundBody::Packet("bytes".into());
        let (sent, mut bytes) = (Inbound { source, body, ..Inbound::stranger(ServiceId(300)) }, Vec::new());
        sent.encode(&mut bytes);
        let back = (TRANSLATION.read)(TUNNEL, &(TRANSLATION.write)(TUNNEL, &bytes).unwrap()).unwrap();
        let back = Inbound::decode(&back).unwrap();
        assert_eq!((back.service, &back.body), (sent.service, &sent.body));
        assert!(back.source.is_roughly_dated() && back.source.place(back.stamp).is_none());
        back.source
    }

    #[test]
    fn a_wait_of_a_tenth_of_a_second_counts_as_a_repeat() {
        use Attempt::*;
        for (millis, sent, read) in [
            (99, First, First),
            (99, Repeat, First),
            (100, First, Repeat),
            (900, Repeat, Repeat),
            (5, AfterDelivery, AfterDelivery),
        ] {
            let mut source = Source::new(MS * millis, Scope::Private);
            source.attempt = sent;
            assert_eq!(there_and_back(source).attempt, read, "{millis}");
        }
    }

    #[test]
    fn a_doubt_and_a_choked_path_change_nothing_else_that_a_source_says() {
        let cases = [
            (0, 0, 0),
            (900, 0, 50),
            (900, 99, 50),
            (900, 500, 512),
            (900, 950, 900),
            (262_143, 40_000, 262_143),
        ];
        for (waited, doubt, told) in cases.into_iter().chain([(262_144, 500, 50), ((1 << 30) - 1, 500, 50)]) {
            for (attempt, is_choked) in [(Attempt::AfterDelivery, false), (Attempt::AfterDelivery, true)] {
                let mut source = Source::new(MS * waited, Scope::Named(7));
                (source.attempt, source.is_choked) = (attempt, is_choked);
                source.set_doubt(MS * doubt);
                let it = there_and_back(source);
                assert_eq!((it.waited(), it.doubt()), (MS * waited, MS * told));
                assert_eq!((it.attempt, it.is_choked, it.scope), (attempt, is_choked, source.scope));
            }
        }
        assert_eq!(there_and_back(Source::new(MS * (1 << 30), Scope::Private)).waited(), Duration::MAX);
    }
}
