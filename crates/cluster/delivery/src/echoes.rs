//! Resets that may be another machine's, while the machines behind the other gateways are asked.
//!
//! A machine may answer through any gateway. But its reset echoes the number that it was shown, so each gateway's
//! probe gets a number of its own. The echo then tells which gateway reaches a machine without that connection.

use state::Moment;
use wire::Recent;
use wire::packet::{Flow, TcpSeqNumber};

use crate::LinkId;
use crate::routes::LATEST_RESET;
use crate::turns::Kept;

const MAX_RESETS: usize = 4096;
/// Far enough behind the true ACK that no recent segment is likely to have had it, and near enough for a NAT.
const BEHIND: usize = 30_011;

struct Doubted {
    reset: Kept,
    start: TcpSeqNumber,
    asked: Vec<LinkId>,
}

#[derive(Default)]
pub(crate) struct Echoes(Recent<Flow, Doubted, MAX_RESETS>);

/// What the probe through `link` acknowledges, for a reset that has the number `start`.
pub(crate) fn mark(start: TcpSeqNumber, link: LinkId) -> TcpSeqNumber {
    start - (BEHIND + link.0)
}

impl Echoes {
    pub fn expect(&mut self, flow: Flow, reset: Kept, start: TcpSeqNumber, asked: Vec<LinkId>) {
        self.0.remove(&flow);
        self.0.entry(flow, || Doubted { reset, start, asked });
    }

    /// The gateway whose probe has drawn the reset with the number `echo`, and the reset that it was asked about.
    pub fn find(&self, now: Moment, flow: Flow, echo: TcpSeqNumber) -> Option<(LinkId, &Kept)> {
        let doubted = self.0.get(&flow).filter(|it| now < it.reset.since + LATEST_RESET)?;
        let link = doubted.asked.iter().find(|it| mark(doubted.start, **it) == echo)?;
        Some((*link, &doubted.reset))
    }
}
