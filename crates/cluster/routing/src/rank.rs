//! How good a way to the services a gateway is.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It is coarse, so that gateways which see the same trouble have the same rank, and go on sharing the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    pub is_leaving: bool,
    pub reach: Reach,
    /// Without the nodes that have begun to miss probes, or have only just come back.
    pub sure_reach: Reach,
    /// It has just started, stood still, starved or lacked a service.
    pub is_held_down: bool,
}

/// For how many services a gateway can exchange packets of full size with most of their nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    All,
    Most,
    Few,
    /// Or it has yet to try.
    #[default]
    NoNode,
}

/// Two machines that fail stop a few services of a large fleet at every gateway. Each would notice at its own moment,
/// and the last would meanwhile get all clients.
const NEGLIGIBLE_ONE_IN: usize = 50;

impl Reach {
    pub fn of(missed: usize, services: usize) -> Self {
        match missed {
            _ if missed * NEGLIGIBLE_ONE_IN <= services => Self::All,
            _ if missed * 2 < services => Self::Most,
            _ => Self::Few,
        }
    }
}

impl Rank {
    pub const BEST: Self =
        Self { is_leaving: false, reach: Reach::All, sure_reach: Reach::All, is_held_down: false };

    /// A gateway need give way only to one whose rank is better even so. The same nodes are found dead, and alive again,
    /// at another moment by each gateway, and connections that moved for that moment would gain nothing.
    pub(crate) fn at_worst(self) -> Self {
        Self { reach: self.reach.max(self.sure_reach), ..self }
    }

    /// The best is 0.
    pub fn number(self) -> u32 {
        const LEAVING: u32 = 2 * (Reach::NoNode as u32 + 1);
        if self.is_leaving { LEAVING } else { 2 * self.reach as u32 + u32::from(self.is_held_down) }
    }
}

impl fmt::Display for Rank {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self.reach {
            _ if self.is_leaving => "leaving",
            Reach::All if self.is_held_down => "held down",
            Reach::All => "fit",
            Reach::Most => "out of reach of some services",
            Reach::Few => "out of reach of most services",
            Reach::NoNode => "out of touch",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_stopped_services_lower_no_gateway_of_a_large_fleet() {
        let reaches = [(0, 0), (3, 2400), (1, 8), (1, 1), (2100, 2400)].map(|(it, all)| Reach::of(it, all));
        assert_eq!(reaches, [Reach::All, Reach::All, Reach::Most, Reach::Few, Reach::Few]);
    }
}
