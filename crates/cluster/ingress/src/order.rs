//! The order in which a replay goes in, so that as little of it as can be is stale.

use std::collections::BTreeMap;

use wire::packet::Headers;

use crate::Entry;
use crate::horizon::{Horizon, TICK, TOGETHER, drift};
use crate::time::{LONG_AGO, Nanos};

/// A packet `is_abandoned` if its client has hung up, and so can't be asked about it.
pub(crate) fn sort<C>(entries: &mut [Entry<C>], horizon: &Horizon, is_abandoned: impl Fn(&Headers) -> bool) {
    go_by_dates(entries, horizon, is_abandoned);
    keep_each_gateways_order(entries);
    keep_each_connections_order(entries);
    entries.sort_by_key(|it| it.turn);
}

/// How well it is known when a packet has reached its gateway.
#[derive(Clone, Copy, PartialEq)]
enum Dating {
    Sure,
    /// Its gateway's path has just grown, or a standstill has stretched the only round trip by which that clock is known.
    Wide,
    /// Its gateway has stood still with it.
    InDoubt,
}

impl Dating {
    fn of<C>(entry: &Entry<C>, horizon: &Horizon) -> Self {
        let (came, latest) = entry.dates(horizon);
        match entry.journey() {
            Some(journey) if journey.is_in_doubt() => Self::InDoubt,
            _ if latest - came < TOGETHER * 3 / 2 => Self::Sure,
            _ => Self::Wide,
        }
    }
}

/// Of two requests, the one with the earlier middle goes first. If that makes the other stale, so would the reverse.
///
/// A request with wider dates makes stale all that may be much older. So it goes after the better dated ones whose
/// clients can't be asked.
fn go_by_dates<C>(entries: &mut [Entry<C>], horizon: &Horizon, is_abandoned: impl Fn(&Headers) -> bool) {
    // Each with the date by which it will be judged, and its turn.
    let mut last_requests = Vec::<(Nanos, Nanos)>::new();
    for dating in [Dating::Sure, Dating::Wide, Dating::InDoubt] {
        let mut further = Vec::new();
        for entry in entries.iter_mut().filter(|it| Dating::of(it, horizon) == dating) {
            let (came, latest) = entry.dates(horizon);
            let is_repeat = entry.journey().is_some_and(|it| it.is_repeat);
            let is_abandoned = entry.headers().is_some_and(&is_abandoned);
            entry.turn = if dating == Dating::Sure {
                came.midpoint(latest)
            } else if is_repeat && !is_abandoned {
                latest
            } else {
                // Another copy of it goes along, and may be dated a tick later.
                let at_risk = last_requests.partition_point(|(its, _)| *its + TOGETHER < latest + TICK);
                let last = last_requests[..at_risk].last().map_or(LONG_AGO, |(_, turn)| *turn);
                // That leaves room for its gateway's earlier packets.
                (last + TICK).max(came).min(latest)
            };
            if is_abandoned && entry.is_request() {
                further.push((came - entry.journey().map_or(0, drift), entry.turn));
            }
        }
        last_requests.extend(further);
        last_requests.sort_unstable();
        // Whatever follows one of them must follow the older ones too.
        for index in 1..last_requests.len() {
            last_requests[index].1 = last_requests[index].1.max(last_requests[index - 1].1);
        }
    }
}

/// That order is all that vouches for the backlog of a gateway that has stood still.
fn keep_each_gateways_order<C>(entries: &mut [Entry<C>]) {
    let place = |(index, entry): (usize, &Entry<C>)| {
        let journey = entry.journey().filter(|_| entry.headers().is_some_and(Headers::matters))?;
        Some((journey.postmark?.session, journey.place?, index))
    };
    let mut places = Vec::from_iter(entries.iter().enumerate().filter_map(place));
    places.sort_unstable();
    for pair in places.windows(2).rev().filter(|pair| pair[0].0 == pair[1].0) {
        let (earlier, later) = (pair[0].2, pair[1].2);
        entries[earlier].turn = entries[earlier].turn.min(entries[later].turn - 1);
    }
}

/// TCP puts a connection's bytes in order. An ACK goes ahead of those that follow it, and a reset only ahead of a SYN.
fn keep_each_connections_order<C>(entries: &mut [Entry<C>]) {
    let mut later = BTreeMap::<_, (Nanos, Nanos)>::new();
    for entry in entries.iter_mut().rev() {
        let Some(headers) = entry.headers().copied() else { continue };
        let (any, syn) = later.entry(headers.inbound_flow()).or_insert((-LONG_AGO, -LONG_AGO));
        entry.turn = match headers.tcp {
            // An older SYN is a late copy of its own connection's, and must not draw it ahead of that one's bytes.
            Some(segment) if segment.reset && *syn < entry.turn - TICK => -LONG_AGO,
            Some(segment) if segment.reset => *syn,
            _ if !headers.matters() => *any,
            _ => entry.turn,
        };
        *any = entry.turn.min(*any);
        *syn = if headers.tcp.is_some_and(|it| it.opens()) { entry.turn } else { *syn };
    }
}
