//! The order of a turn, for every host. A backup takes the same turn, and has only its gateways' messages to pass on.
//!
//! Carrying out the replica's actions may promote or demote, so each step looks for the primary anew.

use anyhow::Result;
use budget::Plan;
use replica::{Holding, Input, Status};
use state::Moment;

use crate::health::Surroundings;
use crate::{Host, Order, Parts, Primary, Received, Sandbox};

/// Does all that is due, after the host has given the replica whatever its peers and its disk had to say. Returns how
/// the replica then stands.
pub fn turn(host: &mut impl Host, now: Moment) -> Result<Status> {
    host.parts().primary.into_iter().for_each(|it| it.note_waking(now));
    relaunch_if_due(host)?;
    // The replay goes before a stop too, or the program would never see what clients had sent.
    let awaited_replay = awaits_replay(host);
    if !awaited_replay {
        serve_operators(host, now)?;
    }
    // The cut comes first, so that output does not wait for the answers to newer input.
    cut_if_due(host, now)?;
    take_input(host)?;
    let_input_in(host)?;
    if awaited_replay && !awaits_replay(host) {
        serve_operators(host, now)?;
    }
    host.tend(now)?;
    review(host, now)
}

fn awaits_replay(host: &mut impl Host) -> bool {
    host.parts().primary.is_some_and(|it| it.ingress.awaits_replay())
}

/// For a program that could never start, and that an operator has mended or wants tried again.
fn relaunch_if_due(host: &mut impl Host) -> Result<()> {
    let Some(term) = host.parts().primary.filter(|it| it.is_ready_for_launch()).map(|it| it.term) else {
        return Ok(());
    };
    host.relaunch(term)?;
    host.act()
}

fn serve_operators(host: &mut impl Host, now: Moment) -> Result<()> {
    let news = match host.parts().primary.and_then(|it| it.takes_revisions_after()) {
        Some(latest) => host.revision_after(now, latest)?,
        None => None,
    };
    match (host.parts().primary, news) {
        (Some(primary), Some(revision)) => primary.intend(now, revision)?,
        (Some(primary), None) => primary.advance_stop(now)?,
        (None, _) => {}
    }
    while let Some((question, outcome)) = host.parts().primary.and_then(Primary::next_answer) {
        host.answer(question, outcome)?;
    }
    Ok(())
}

/// What the budget says to do now, on a primary.
fn plan(host: &mut impl Host) -> Option<Plan> {
    host.parts().primary?;
    let (path, now) = (host.path(), host.now());
    let Parts { primary, replica, .. } = host.parts();
    Some(primary?.plan(now, replica, path))
}

fn cut_if_due(host: &mut impl Host, now: Moment) -> Result<()> {
    let is_due = plan(host).is_some_and(|plan| plan.cuts);
    let Parts { primary: Some(primary), replica, .. } = host.parts() else { return Ok(()) };
    let Some(index) = replica.next_epoch().filter(|_| is_due && primary.sandbox.prepare_cut()) else {
        return Ok(());
    };
    let began = host.now();
    let Parts { primary: Some(primary), replica, counters, .. } = host.parts() else { return Ok(()) };
    let (term, epoch) = (primary.term, primary.cut(began, index, counters)?);
    // Input that still waits is not in this epoch, so the gateways must keep it.
    match primary.ingress.datagrams_let_in() {
        Some(postmarks) => replica.note_waiting_datagrams(postmarks),
        None => primary.receipts.note_cut(now, index),
    }
    host.propose(now, term, index, epoch)
}

/// Hands the replica all that the gateways have sent, unless that is to gather for longer.
fn take_input(host: &mut impl Host) -> Result<()> {
    if plan(host).is_some_and(|plan| !plan.takes_input) {
        return Ok(());
    }
    let Received { messages, has_more } = host.receive();
    // Leases are measured from when a message is handled, so the clock is read after it has arrived.
    let arrived = host.now();
    let Parts { mut primary, replica, .. } = host.parts();
    for (from, message) in messages {
        if let Some(primary) = primary.as_mut().filter(|_| message.body.has_packets()) {
            primary.receipts.note_packet(from, message.stamp);
        }
        replica.handle(arrived, Input::Gateway { from, message });
    }
    if let Some(primary) = primary {
        primary.has_input_left = has_more;
        if !has_more {
            primary.waits.note_drained(arrived);
        }
        primary.budget.note_intake(arrived);
    }
    host.act()?;
    host.parts().primary.into_iter().for_each(|it| it.ingress.note_unread(has_more));
    Ok(())
}

fn let_input_in(host: &mut impl Host) -> Result<()> {
    if host.parts().primary.is_none_or(|it| it.ingress.is_idle()) {
        return Ok(());
    }
    let now = host.now();
    let Parts { primary, replica, .. } = host.parts();
    if primary.is_some_and(|it| it.let_input_in(now, replica)) { host.act() } else { Ok(()) }
}

/// Tells the queue, the program, the budget and the health monitor how the replica stands after this turn.
fn review(host: &mut impl Host, now: Moment) -> Result<Status> {
    let searches = host.searches();
    let Parts { primary, replica, holds, counters } = host.parts();
    let status = replica.status();
    let is_holding = !matches!(status.holding, None | Some(Holding::CatchingUp));
    holds.note(now, is_holding);
    let Some(primary) = primary else { return Ok(status) };
    primary.ingress.note_holding(now, is_holding);
    let lacks_gateways = replica.lacks_gateways(now);
    primary.sandbox.tell(Order::CutOff(is_holding || lacks_gateways));
    primary.tell_of_delayed_input();
    if is_holding {
        primary.budget.note_outage();
    }
    primary.review_farewell(lacks_gateways, replica);
    let around = Surroundings { is_holding, packets_in: counters.packets_in, searches };
    let calls_gateways = primary.review_health(now, around, || replica.turnout());
    primary.check_invariants();
    if calls_gateways {
        replica.call_gateways();
        host.act()?;
        host.flush();
    }
    Ok(status)
}
