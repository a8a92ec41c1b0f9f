//! A UDP datagram that is put together by several calls, with `MSG_MORE` or under `UDP_CORK`.

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Weight;

use super::transport::OptionName;
use super::{Envelope, Flags, Name, OpenSocket};
use crate::call::{Call, Outcome, require};
use crate::file::Buffer;

pub(super) const SOL_UDP: u32 = 17;
pub(super) const UDP_CORK: OptionName = (SOL_UDP, 1);
pub(super) const LONGEST_DATAGRAM: usize = 65_507;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Corked {
    /// As the first call gave it.
    to: Name,
    bytes: Vec<u8>,
}

impl Weight for Corked {
    fn weight(&self) -> usize {
        self.bytes.len()
    }
}

impl OpenSocket {
    /// Whether what is sent now is only a part of a datagram.
    pub(super) fn is_corked(self, cx: &Call, flags: Flags) -> bool {
        self.expects_more(cx, flags) || cx.kernel.net.corked.contains_key(&self.file)
    }

    /// As on Linux, an error loses the whole datagram.
    pub(super) fn send_part(self, cx: &mut Call, buffer: &mut Buffer, to: Name, flags: Flags) -> Outcome {
        let mut corked = cx.kernel.net.corked.remove(&self.file).unwrap_or(Corked { to, bytes: Vec::new() });
        let (before, len) = (corked.bytes.len(), buffer.remaining());
        require(before + len <= LONGEST_DATAGRAM, Errno::EMSGSIZE)?;
        require(!corked.to.is_empty() || self.socket.peer_name(cx.kernel).is_ok(), Errno::EDESTADDRREQ)?;
        cx.require_memory(Errno::ENOBUFS)?;
        corked.bytes.resize(before + len, 0);
        require(buffer.take(&mut cx.guest(), &mut corked.bytes[before..])? == len, Errno::EFAULT)?;
        cx.kernel.net.corked.insert(self.file, corked);
        self.send_if_complete(cx, flags)?;
        Ok(len as u64)
    }

    pub(super) fn send_if_complete(self, cx: &mut Call, flags: Flags) -> Outcome<()> {
        if !self.expects_more(cx, flags)
            && let Some(Corked { to, bytes }) = cx.kernel.net.corked.remove(&self.file)
        {
            self.socket.send(
                cx,
                &mut Buffer::kernel(bytes),
                &Envelope { name: to, ..Envelope::default() },
            )?;
        }
        Ok(())
    }

    fn expects_more(self, cx: &Call, flags: Flags) -> bool {
        flags.contains(Flags::MORE)
            || cx.kernel.net.settings.get(&self.file).is_some_and(|it| it.is_on(UDP_CORK))
    }
}
