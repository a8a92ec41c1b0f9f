//! Which releases can work together.

use std::fmt;

use serde::{Deserialize, Serialize};
use state::{Format, StateVersion};
use wire::Protocol;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    pub release: String,
    /// The newest that it speaks.
    pub protocol: u32,
    pub oldest_state: StateVersion,
    pub newest_state: StateVersion,
}

impl Versions {
    pub fn of_this_build() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            protocol: Protocol::newest().version,
            oldest_state: Format::oldest().version,
            newest_state: Format::newest().version,
        }
    }

    pub fn reads(&self, state: StateVersion) -> bool {
        (self.oldest_state..=self.newest_state).contains(&state)
    }

    /// Whether it has all of [`model::ServiceSpec`]'s fields.
    pub fn knows_all_options(&self) -> bool {
        self.protocol >= 8
    }

    /// Whether its control daemons let a node read of its own drain and maintenance.
    pub fn tells_of_leave(&self) -> bool {
        self.protocol >= 7
    }

    /// Whether its nodes say what a recovery's copy runs.
    pub fn tells_spec_in_force(&self) -> bool {
        self.protocol >= 8
    }

    /// Whether a node sends a point's base files in one stream, signs of life before a digest, and each point's claimed files.
    pub fn streams_points(&self) -> bool {
        self.protocol >= 8
    }

    pub fn works_with(&self, other: &Self) -> bool {
        Protocol::is_shared(self.protocol, other.protocol)
            && (self.reads(other.newest_state) || other.reads(self.newest_state))
    }

    /// What to do about a release that this one doesn't work with.
    pub fn way_to(&self, other: &Self) -> &'static str {
        match self.protocol.min(other.protocol) {
            ..=3 => {
                "no later release speaks protocol 3, so stop all daemons, install the new one everywhere, and start them"
            }
            _ => "upgrade one release at a time",
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { release, protocol, oldest_state, newest_state } = self;
        write!(out, "{release} (protocol {protocol}, state {oldest_state}")?;
        if oldest_state == newest_state { write!(out, ")") } else { write!(out, "-{newest_state})") }
    }
}
