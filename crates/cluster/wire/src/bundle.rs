//! Several packets in one message, so that its stamp, lease and seal are made and judged once for all.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::traffic::MTU;

const LENGTH: usize = size_of::<u16>();

/// Each is a length and bytes. Together they are no longer than one packet may be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle(#[serde(with = "serde_bytes")] Vec<u8>);

impl Bundle {
    pub(crate) fn of(first: &[u8], second: &[u8]) -> Option<Self> {
        (first.len() + second.len() + 2 * LENGTH <= MTU.into()).then(|| {
            let mut bundle = Self(Vec::with_capacity(MTU.into()));
            bundle.add(first);
            bundle.add(second);
            bundle
        })
    }

    /// Returns whether there was room.
    pub(crate) fn add(&mut self, packet: &[u8]) -> bool {
        let has_room = self.0.len() + LENGTH + packet.len() <= MTU.into();
        if has_room {
            self.0.extend((packet.len() as u16).to_le_bytes());
            self.0.extend_from_slice(packet);
        }
        has_room
    }

    /// A last one that is cut short is left out.
    pub fn packets(&self) -> impl Iterator<Item = &[u8]> {
        crate::tunnel::unpack(&self.0).flatten()
    }

    /// They share its memory.
    pub fn for_each(self, mut take: impl FnMut(Bytes)) {
        let all = Bytes::from(self.0);
        crate::tunnel::unpack(&all).flatten().for_each(|packet| take(all.slice_ref(packet)));
    }
}
