//! Sending on a UDP socket: one datagram, a part of one, or with `UDP_SEGMENT` several.

use abi::Errno;

use super::control::Requests;
use super::cork::{LONGEST_DATAGRAM, SOL_UDP};
use super::transport::OptionName;
use super::{Envelope, Flags, Inet, OpenSocket, Socket};
use crate::call::{Call, Outcome, require};
use crate::file::Buffer;

pub(super) const UDP_SEGMENT: OptionName = (SOL_UDP, 103);
/// `UDP_MAX_SEGMENTS`.
const MAX_SEGMENTS: usize = 128;

impl OpenSocket {
    pub(super) fn as_udp(self) -> Option<Inet> {
        match self.socket {
            Socket::Inet(inet) if inet.protocol == tcp::Protocol::Udp => Some(inet),
            _ => None,
        }
    }

    /// As `send`, with what the call's control messages ask for.
    pub fn send_as(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        envelope: Envelope,
        flags: Flags,
        requests: &Requests,
    ) -> Outcome {
        let Some(udp) = self.as_udp() else { return self.send(cx, buffer, envelope, flags) };
        require(!flags.intersects(Flags::FAST_OPEN | Flags::OUT_OF_BAND), Errno::EOPNOTSUPP)?;
        let usual = || cx.kernel.net.settings.get(&self.file)?.number(UDP_SEGMENT);
        let segment = requests.segment.map(i32::from).or_else(usual).unwrap_or(0) as usize;
        let (len, is_corked) = (buffer.remaining(), self.is_corked(cx, flags));
        if segment == 0 || len <= segment {
            return match is_corked {
                true => self.send_part(cx, buffer, envelope.name, requests.header, flags),
                false => Ok(udp.send_datagram(cx, buffer, &envelope.name, requests.header)? as u64),
            };
        }
        require(len <= LONGEST_DATAGRAM, Errno::EMSGSIZE)?;
        require(len <= segment * MAX_SEGMENTS && !is_corked, Errno::EINVAL)?;
        let mut bytes = vec![0; len];
        require(buffer.take(&mut cx.guest(), &mut bytes)? == len, Errno::EFAULT)?;
        for (index, datagram) in bytes.chunks(segment).enumerate() {
            // Once one has gone, an error is the next call's to report, and the rest are lost.
            if index > 0 && cx.kernel.net.stack.has_error(udp.id) {
                break;
            }
            udp.send_datagram(cx, &mut Buffer::kernel(datagram.to_vec()), &envelope.name, requests.header)?;
        }
        Ok(len as u64)
    }
}
