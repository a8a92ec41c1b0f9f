//! Clients' packets and operators' commands, on their way through the [`ingress`] queue to the program.

use std::collections::BTreeSet;

use ingress::{Activity, Event};
use model::Counters;
use replica::{Action, Input, Replica};
use state::{Journey, Moment};
use wire::GatewayId;
use wire::packet::Headers;

use crate::{Primary, Sandbox};

impl<S: Sandbox> Primary<S> {
    /// Those that are asked for a replay.
    pub fn set_gateways(&mut self, gateways: BTreeSet<GatewayId>) {
        self.ingress.set_gateways(gateways);
    }

    /// For the replica's actions that bring input: `Heard`, `Deliver`, `Resettled`, `Missed` and `Replayed`.
    pub fn queue_input(&mut self, now: Moment, action: Action, counters: &mut Counters) {
        match action {
            Action::Heard { gateway, postmark, made_after } => {
                self.ingress.note_message(now, gateway, postmark, made_after)
            }
            Action::Deliver(packet, journey) => {
                counters.packets_in += 1;
                self.ingress.push_packet(now, packet, journey);
            }
            Action::Resettled { writer, from, to } => self.ledger.writers.resettle(writer, from, to),
            Action::Missed(age) => self.ingress.note_missed(now, age),
            Action::Replayed(gateway, postmark, number) => {
                self.ingress.note_replayed(gateway, postmark, number)
            }
            _ => unreachable!("this action brings no input"),
        }
    }

    /// Gives the program the input that is due. Says whether the replica now has gateways to ask for a replay.
    pub(crate) fn let_input_in(&mut self, now: Moment, replica: &mut Replica) -> bool {
        if self.ingress.awaits_replay() {
            self.ingress.note_activity(now, self.activity());
            if replica.has_passed_fence(now) {
                self.ingress.note_fence_passed(now);
            }
        }
        self.ingress.note_given_up(|gateway| replica.has_given_up(gateway));
        let mut has_asked = false;
        while let Some(event) = self.ingress.poll(now) {
            match event {
                Event::Packet(packet, journey) => self.deliver(now, &packet, journey),
                Event::Command(command) => self.carry_out(command),
                Event::Ask { gateway, body } => {
                    replica.handle(now, Input::Tell { gateway, body });
                    has_asked = true;
                }
            }
        }
        has_asked
    }

    fn activity(&self) -> Activity {
        match () {
            () if self.has_input || self.sandbox.open().is_busy => Activity::Serving,
            () if !self.sandbox.is_asleep() => Activity::Computing,
            () => Activity::Asleep,
        }
    }

    pub(crate) fn deliver(&mut self, now: Moment, packet: &[u8], mut journey: Journey) {
        self.hear(packet, journey.realm);
        let headers = Headers::of(packet);
        if self.sandbox.times_requests() && headers.is_some_and(|it| it.tcp.is_none_or(|it| it.has_data())) {
            journey.timed = self.waits.pick(now, &journey);
        }
        match headers {
            Some(Headers { source, tcp: Some(segment), .. }) if segment.fin || segment.reset => {
                self.budget.note_closed(source)
            }
            Some(headers) if headers.matters() => {
                if headers.tcp.is_none() {
                    let (from, to) = (headers.source.port(), headers.destination.port());
                    self.ledger.changed |= self.ledger.health.ports().note_datagram(from, to);
                }
                self.follow_up.note_request(now);
                self.budget.note_request(now, headers.source)
            }
            _ => {}
        }
        self.sandbox.deliver(now, packet, journey);
        self.has_input |= self.sandbox.has_program();
    }
}
