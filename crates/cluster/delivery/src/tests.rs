//! One router, whose gateways all lie behind a queue of seconds.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use state::Moment;
use wire::packet::Headers;
use wire::traffic::{Admitted, Inbound, InboundBody, OutboundBody, Scope, Source, Stamp};
use wire::{GatewayId, ServiceId, Term};

use super::*;

const GATEWAYS: usize = 12;
const CLIENTS: u8 = 64;
const SEGMENTS: u32 = 16;
const QUEUE: Duration = Duration::from_secs(3);

#[derive(Clone)]
struct Plain(Bytes, Headers);

impl Packet for Plain {
    fn bytes(&self) -> &Bytes {
        &self.0
    }

    fn headers(&self) -> &Headers {
        &self.1
    }

    fn ping(&self) -> Option<Self> {
        None
    }
}

/// With one byte.
fn segment(from: [u8; 4], to: [u8; 4], sequence: u32) -> Plain {
    let ip = [0x45, 0, 0, 41, 0, 0, 0, 0, 64, 6, 0, 0];
    let rest = [0, 0, 0, 0, 0x50, 0x10, 0, 0, 0, 0, 0, 0, b'x'];
    let bytes = Bytes::from([&ip[..], &from, &to, &[0, 80, 0, 80], &sequence.to_be_bytes(), &rest].concat());
    Plain(bytes.clone(), Headers::of(&bytes).unwrap())
}

#[test]
fn copies_die_out_though_every_gateway_answers_too_late() {
    let names = Vec::from_iter((0..GATEWAYS).map(|it| format!("g{it}").parse::<GatewayId>().unwrap()));
    let (mut router, mut admitted) = (Router::new(Moment(0)), [Admitted::default(); GATEWAYS]);
    names.iter().for_each(|name| _ = router.link(*name));
    let say = |router: &mut Router<_>, now: Moment, gateway, admitted, body| {
        let (stamp, source) = (
            Stamp { session: 1, nanos: now.0, lease_millis: 300 },
            Source::new(Duration::ZERO, Scope::Shared),
        );
        let message = Inbound { service: ServiceId(1), term: Term(1), stamp, admitted, source, body };
        router.on_gateway(now, LinkId(gateway), None, true, message);
    };
    let (mut queue, mut given, mut sent, mut last_word) =
        (VecDeque::<(Moment, usize, _)>::new(), 0, 0, Moment(0));
    for millis in (0..60_000).step_by(10) {
        let now = Moment(0) + Duration::from_millis(millis);
        // A window for each client, and then its first segment at TCP's timeouts.
        let count = if millis == 0 { SEGMENTS } else { u32::from(millis <= 8000 && millis % 1000 == 0) };
        for (client, service) in (0..CLIENTS).map(|it| ([10, 1, 0, it], [10, 200, 0, 1])) {
            if millis == 0 {
                say(&mut router, now, 0, admitted[0], InboundBody::Packet(segment(client, service, 0).0));
            }
            (0..count).for_each(|sequence| router.send(now, segment(service, client, sequence)));
            given += count;
        }
        while let Some((_, gateway, event)) = queue.pop_front_if(|(due, ..)| *due <= now) {
            let claimed = match event {
                OutboundBody::Packet { serial, .. } => {
                    Admitted::insert(&mut admitted[gateway], serial);
                    continue;
                }
                OutboundBody::Locate(all) => {
                    all.into_iter().filter(|it| it.position.is_none() || gateway == 0).collect()
                }
                _ => Vec::new(),
            };
            say(&mut router, now, gateway, admitted[gateway], InboundBody::Claim(claimed));
        }
        router.watch(now, std::iter::empty());
        router.search(now, &names, &[], std::iter::empty());
        while let Some(event) = router.poll() {
            last_word = now;
            match event {
                Event::Send { link, serial, packet: Plain(packet, _), .. } => {
                    sent += 1;
                    queue.push_back((now + QUEUE, link.0, OutboundBody::Packet { serial, packet }));
                }
                Event::Tell { gateways, body, .. } => {
                    queue.extend(gateways.iter().map(|it| (now + QUEUE, router.link(*it).0, body.clone())))
                }
                Event::Deliver(..) => {}
            }
        }
    }
    let lasted = last_word - Moment(0);
    println!("{given} segments were sent {sent} times, in {lasted:?}");
    assert!((given..=8 * given).contains(&sent) && lasted < Duration::from_secs(30));
}
