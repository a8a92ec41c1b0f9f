//! A UDP datagram that is put together by several calls, with `MSG_MORE` or under `UDP_CORK`.

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Weight;

use super::transport::OptionName;
use super::{Flags, Name, Network, OpenSocket};
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, FileId};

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

impl Network {
    pub(super) fn take_corked(&mut self, file: FileId) -> Option<(Corked, tcp::Header)> {
        let corked = self.corked.remove(&file)?;
        Some((corked, self.corked_headers.remove(&file).unwrap_or_default()))
    }
}

impl OpenSocket {
    /// Whether what is sent now is only a part of a datagram.
    pub(super) fn is_corked(self, cx: &Call, flags: Flags) -> bool {
        self.expects_more(cx, flags) || cx.kernel.net.corked.contains_key(&self.file)
    }

    /// As on Linux, the first part decides the address and the header, and an error loses the whole datagram.
    pub(super) fn send_part(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        to: Name,
        header: tcp::Header,
        flags: Flags,
    ) -> Outcome {
        let first = (Corked { to, bytes: Vec::new() }, header);
        let (mut corked, header) = cx.kernel.net.take_corked(self.file).unwrap_or(first);
        let (before, len) = (corked.bytes.len(), buffer.remaining());
        require(before + len <= LONGEST_DATAGRAM, Errno::EMSGSIZE)?;
        require(!corked.to.is_empty() || self.socket.peer_name(cx.kernel).is_ok(), Errno::EDESTADDRREQ)?;
        cx.require_memory(Errno::ENOBUFS)?;
        corked.bytes.resize(before + len, 0);
        require(buffer.take(&mut cx.guest(), &mut corked.bytes[before..])? == len, Errno::EFAULT)?;
        cx.kernel.net.corked.insert(self.file, corked);
        if header != tcp::Header::default() && cx.is_upgraded() {
            cx.kernel.net.corked_headers.insert(self.file, header);
        }
        self.send_if_complete(cx, flags)?;
        Ok(len as u64)
    }

    pub(super) fn send_if_complete(self, cx: &mut Call, flags: Flags) -> Outcome<()> {
        if !self.expects_more(cx, flags)
            && let Some(udp) = self.as_udp()
            && let Some((Corked { to, bytes }, header)) = cx.kernel.net.take_corked(self.file)
        {
            udp.send_datagram(cx, &mut Buffer::kernel(bytes), &to, header)?;
        }
        Ok(())
    }

    fn expects_more(self, cx: &Call, flags: Flags) -> bool {
        flags.contains(Flags::MORE)
            || cx.kernel.net.settings.get(&self.file).is_some_and(|it| it.is_on(UDP_CORK))
    }
}
