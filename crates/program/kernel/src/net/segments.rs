//! Several UDP datagrams that are sent by one call, with `UDP_SEGMENT`.

use abi::Errno;

use super::cork::{LONGEST_DATAGRAM, SOL_UDP};
use super::transport::OptionName;
use super::{Envelope, Flags, OpenSocket, Socket};
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, Ready};

pub(super) const UDP_SEGMENT: OptionName = (SOL_UDP, 103);
/// `UDP_MAX_SEGMENTS`.
const MAX_SEGMENTS: usize = 128;

impl OpenSocket {
    /// As `send`. On a UDP socket, each `segment` bytes are a datagram, unless that is zero.
    pub fn send_segments(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        envelope: Envelope,
        flags: Flags,
        segment: usize,
    ) -> Outcome {
        let (len, is_udp) = (
            buffer.remaining(),
            matches!(self.socket, Socket::Inet(it) if it.protocol == tcp::Protocol::Udp),
        );
        if !is_udp || segment == 0 || len <= segment {
            return self.send(cx, buffer, envelope, flags);
        }
        require(len <= LONGEST_DATAGRAM, Errno::EMSGSIZE)?;
        require(len <= segment * MAX_SEGMENTS && !self.is_corked(cx, flags), Errno::EINVAL)?;
        let mut bytes = vec![0; len];
        require(buffer.take(&mut cx.guest(), &mut bytes)? == len, Errno::EFAULT)?;
        for (index, datagram) in bytes.chunks(segment).enumerate() {
            // Once one has gone, an error is the next call's to report, and the rest are lost.
            if index > 0 && (*self.socket).readiness(cx.kernel).contains(Ready::ERROR) {
                break;
            }
            self.send(cx, &mut Buffer::kernel(datagram.to_vec()), envelope.clone(), flags)?;
        }
        Ok(len as u64)
    }
}
