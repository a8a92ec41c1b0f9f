//! What the frames on a link say, and what a replica is told of them.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hosting::channel::Incarnation;
use image::Region;
use model::{Clearance, Placement};
use serde::{Deserialize, Serialize};
use state::{ContentHash, Moment};
use wire::NodeId;
use wire::tls::Connection;

use crate::peers::copies::CopyRequest;
use crate::peers::far_copies::Step;
use crate::timekeeping::TimeOfDay;

/// Starts each frame. In `Message`, the rest of the frame is the payload.
#[derive(Debug, Serialize, Deserialize)]
pub enum Header {
    /// Over TLS, each way, to set up a link.
    Link(Greeting),
    /// Over TLS, which then carries one copy.
    Copy(CopyRequest),
    Message,
    /// Replicas pass placements on, so that all know each other's addresses even if only one was told.
    Placement(Placement),
    /// How much of its copy the sender has received, in percent.
    Copied(u8),
    /// As `Message`, but compressed.
    Packed,
    /// A later epoch will need this large base file.
    Stock(ContentHash),
    Stocked {
        blob: ContentHash,
        has_it: bool,
    },
    /// Whether the sender is now writing a checkpoint.
    Checkpointing(bool),
    /// From the primary, as long as it holds: the service is heavy, and its replicas give way to others.
    Heavy,
    /// To the primary: the sender's image differs from its checksum.
    Differs(Region),
    /// Of the copy with this number, which goes over the link itself.
    FarCopy(u64, Step),
    /// With a moment of the asker's, which the answer repeats.
    AskTime(Moment),
    Time(Moment, TimeOfDay),
    /// How many milliseconds the sender's disk now takes over a flush, or 0 if it isn't slow.
    SlowFlush(u16),
    /// As `Copy`, unless the source has promised more than this of its budget. Its first frame says how much, or none.
    /// Only since protocol 7.
    CopyUnlessBusy(CopyRequest, Duration),
    /// The sender's, whenever that changes. Only since protocol 7.
    Clearance(Clearance),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub incarnation: Incarnation,
    pub placement: Placement,
    /// Of the sender's socket for links.
    pub port: u16,
}

impl Header {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data serializes").into()
    }

    pub(super) fn split(frame: Bytes) -> Result<(Self, Bytes)> {
        let (header, rest) = postcard::take_from_bytes(&frame)?;
        Ok((header, frame.slice(frame.len() - rest.len()..)))
    }
}

pub(crate) enum Arrived {
    Message(NodeId, Bytes),
    Linked(NodeId),
    Placement(NodeId, Placement),
    Copied(NodeId, u8),
    Heavy,
    Clearance(Clearance),
    AskTime(NodeId, Moment),
    Time(NodeId, Moment, TimeOfDay),
    Differs(NodeId, Region),
    Stock(NodeId, ContentHash),
    Stocked(NodeId, ContentHash, bool),
    CopyRequest(CopyRequest, Option<Duration>, Box<Connection>),
    FarCopy(NodeId, u64, Step, Bytes),
}
