//! IP fragments, joined and made. Those that wait are not saved: a datagram may be lost.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use smoltcp::wire::{IpProtocol, Ipv4Packet};
use state::Moment;

use crate::Stack;
use crate::packet::{IP_HEADER, Malformed};

const MAX_DATAGRAMS: usize = 64;
const MAX_PIECES: usize = 256;
const LIFETIME: Duration = Duration::from_secs(30);
const LONGEST_BODY: usize = u16::MAX as usize - IP_HEADER;

struct Partial {
    name: (Ipv4Addr, IpProtocol, u16),
    started: Moment,
    pieces: BTreeMap<usize, Vec<u8>>,
    length: Option<usize>,
}

impl Partial {
    fn is_whole(&self) -> bool {
        let end = self
            .pieces
            .iter()
            .try_fold(0, |end, (offset, piece)| (*offset == end).then(|| end + piece.len()));
        end.is_some() && end == self.length
    }
}

#[derive(Default)]
pub(crate) struct Fragments {
    /// Oldest first.
    partial: VecDeque<Partial>,
    split: u16,
}

impl Fragments {
    /// Takes a fragment, and returns the packet's body if that was the last one missing.
    pub fn join(&mut self, now: Moment, fragment: &Ipv4Packet<&[u8]>) -> Result<Option<Vec<u8>>, Malformed> {
        let (offset, piece) = (usize::from(fragment.frag_offset()), fragment.payload());
        if piece.is_empty() || offset + piece.len() > LONGEST_BODY {
            return Err(Malformed);
        }
        self.partial.retain(|partial| now - partial.started < LIFETIME);
        let name = (fragment.src_addr(), fragment.next_header(), fragment.ident());
        let index = self.partial.iter().position(|partial| partial.name == name).unwrap_or_else(|| {
            if self.partial.len() == MAX_DATAGRAMS {
                self.partial.pop_front();
            }
            self.partial.push_back(Partial { name, started: now, pieces: BTreeMap::new(), length: None });
            self.partial.len() - 1
        });

        let partial = &mut self.partial[index];
        partial.pieces.insert(offset, piece.to_vec());
        if !fragment.more_frags() {
            partial.length = Some(offset + piece.len());
        }
        if partial.pieces.len() > MAX_PIECES
            || partial.pieces.values().map(Vec::len).sum::<usize>() > LONGEST_BODY
        {
            self.partial.remove(index);
            return Err(Malformed);
        }
        let whole = if partial.is_whole() { self.partial.remove(index) } else { None };
        Ok(whole.map(|whole| whole.pieces.into_values().flatten().collect()))
    }
}

impl Stack {
    /// Queues a packet for the next cut, split if it is longer than its path's MTU. A router may split it further.
    pub(crate) fn send_in_fragments(&mut self, now: Moment, packet: Vec<u8>) {
        let mtu = usize::from(self.path_mtu(now, Ipv4Packet::new_unchecked(&packet).dst_addr().into()));
        if self.fragments.split == 0 {
            // Start elsewhere than the previous primary did, whose last fragments may still wait.
            self.fragments.split = self.unguessable(Default::default(), now) as u16;
        }
        self.fragments.split = self.fragments.split.wrapping_add(1);
        let (header, body) = packet.split_at(IP_HEADER);
        let step = if packet.len() <= mtu { mtu } else { (mtu - IP_HEADER) / 8 * 8 };
        for (index, piece) in body.chunks(step).enumerate() {
            let mut fragment = Ipv4Packet::new_unchecked([header, piece].concat());
            fragment.set_total_len((IP_HEADER + piece.len()) as u16);
            fragment.set_ident(self.fragments.split);
            fragment.set_dont_frag(false);
            fragment.set_more_frags((index + 1) * step < body.len());
            fragment.set_frag_offset((index * step) as u16);
            fragment.fill_checksum();
            self.outbox.push_packet(fragment.into_inner());
        }
    }
}
