//! Clients' packets and operators' commands, on their way through the [`ingress`] queue to the program.

use std::collections::BTreeSet;
use std::time::Duration;

use ingress::{Activity, Event, Judged, Progress};
use model::Counters;
use replica::{Action, Input, Replica};
use state::Moment;
use wire::GatewayId;
use wire::packet::Headers;

use crate::{Order, Primary, Sandbox};

/// How often the program's CPU time is read during a step.
pub(crate) const RUN_TIME_EVERY: Duration = Duration::from_millis(5);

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
        let progress = self.progress(now);
        self.ingress.note_progress(now, progress);
        if self.ingress.awaits_replay() && replica.has_passed_fence(now) {
            self.ingress.note_fence_passed(now);
        }
        self.ingress.note_given_up(|gateway| replica.has_given_up(gateway));
        let mut has_asked = false;
        while let Some(event) = self.ingress.poll(now) {
            match event {
                Event::Packet(input) => self.deliver(now, input),
                Event::Command(command) => self.carry_out(command),
                Event::Ask { gateway, body } => {
                    replica.handle(now, Input::Tell { gateway, body });
                    has_asked = true;
                }
            }
        }
        has_asked
    }

    fn progress(&mut self, now: Moment) -> Progress {
        let open = self.sandbox.open();
        let activity = match () {
            () if self.has_input || open.is_busy || open.is_behind => Activity::Serving,
            () if !open.reading.is_awake => Activity::Asleep,
            () => Activity::Computing,
        };
        let mut ran = Duration::ZERO;
        // Most steps are over sooner, and so cost no reading.
        if let Some((began, looked)) = self.ingress.awaits_program().filter(|_| activity != Activity::Asleep)
        {
            if began + RUN_TIME_EVERY <= now && !self.is_paused {
                self.run_time.watch(now, || self.sandbox.poll_run_time());
            }
            ran = self.run_time.count(Duration::ZERO, now - looked);
        }
        let unread = open.reading.received.saturating_sub(open.reading.read);
        Progress { activity, is_paused: self.is_paused, unread, ran }
    }

    /// Follows each turn.
    pub(crate) fn tell_of_delayed_input(&mut self) {
        let is_delayed = self.ingress.has_input() && self.sandbox.has_program();
        if std::mem::replace(&mut self.has_told_of_delay, is_delayed) != is_delayed {
            self.sandbox.tell(Order::InputDelayed(is_delayed));
        }
    }

    pub(crate) fn deliver(&mut self, now: Moment, mut input: Judged) {
        self.hear(input.packet(), input.journey().realm);
        let headers = input.headers();
        if self.sandbox.times_requests() && headers.is_some_and(|it| it.tcp.is_none_or(|it| it.has_data())) {
            input.set_timed(self.waits.pick(now, input.journey()));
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
        self.sandbox.deliver(now, input);
        self.has_input |= self.sandbox.has_program();
    }
}
