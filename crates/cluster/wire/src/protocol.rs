//! The versions of the protocol that this build speaks: its own, and the one before.
//!
//! Each connection and tunnel session uses the older of its two ends' versions. The newer end translates
//! at the transport, so the rest of the code knows only its own build's messages.

use crate::Role;
use crate::tls::Route;

/// Oldest first. The last is how the messages encode themselves, and so has no translation. Nor has one to which
/// the next only adds.
///
/// Builds that are two or more apart refuse each other by name, from either end.
const PROTOCOLS: &[Protocol] =
    &[Protocol { version: 7, translation: None }, Protocol { version: 8, translation: None }];

#[derive(Clone, Copy)]
pub struct Protocol {
    pub version: u32,
    pub(crate) translation: Option<Translation>,
}

/// Turns a peer's message into what this build's types expect, and back. `None` drops the message.
#[derive(Clone, Copy)]
pub(crate) struct Translation {
    pub read: fn(Topic, &[u8]) -> Option<Vec<u8>>,
    pub write: fn(Topic, &[u8]) -> Option<Vec<u8>>,
}

/// Where a message travels, which is what tells its type.
#[derive(Clone, Copy, Debug)]
pub enum Topic {
    /// Over TLS.
    Frame(Route),
    /// Over QUIC.
    Link(Route),
    Tunnelled {
        from: Role,
        to: Role,
    },
}

impl Protocol {
    /// Oldest first.
    pub fn known() -> &'static [Self] {
        #[cfg(feature = "rehearsal")]
        return rehearsed();
        #[cfg(not(feature = "rehearsal"))]
        PROTOCOLS
    }

    pub fn newest() -> Self {
        Self::known()[Self::known().len() - 1]
    }

    /// Whether two builds whose newest versions are these have one in common.
    pub fn is_shared(one: u32, other: u32) -> bool {
        one.abs_diff(other) <= 1
    }

    /// What to speak with a peer whose newest version is `theirs`.
    pub(crate) fn agreed_with(theirs: u32) -> Option<Self> {
        let own = Self::newest().version;
        let agreed = Self::known().iter().find(|protocol| protocol.version == own.min(theirs));
        agreed.copied().filter(|_| Self::is_shared(own, theirs))
    }

    /// A message of this version, as this build would encode it.
    pub fn read(self, topic: Topic, message: &[u8]) -> Option<Vec<u8>> {
        self.translation.map_or_else(|| Some(message.to_vec()), |it| (it.read)(topic, message))
    }

    /// A message of this build, as this version has it.
    pub fn write(self, topic: Topic, message: &[u8]) -> Option<Vec<u8>> {
        self.translation.map_or_else(|| Some(message.to_vec()), |it| (it.write)(topic, message))
    }
}

/// A test build can play a later release. Each scrambles its messages in a way of its own, so an earlier
/// one really can't read them.
#[cfg(feature = "rehearsal")]
fn rehearsed() -> &'static [Protocol] {
    const fn later<const AHEAD: u8>() -> Protocol {
        let scramble = |_, message: &[u8]| Some(message.iter().map(|byte| !byte ^ AHEAD).collect());
        let version = PROTOCOLS[PROTOCOLS.len() - 1].version + AHEAD as u32;
        Protocol { version, translation: Some(Translation { read: scramble, write: scramble }) }
    }
    static FUTURE: [Protocol; 3] = [PROTOCOLS[PROTOCOLS.len() - 1], later::<1>(), later::<2>()];
    state::rehearsed(PROTOCOLS, &FUTURE)
}
