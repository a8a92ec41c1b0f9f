//! IP fragments, joined and made.

use smoltcp::wire::Ipv4Packet;
use state::{Fragment, Moment};

use crate::Stack;
use crate::packet::{IP_HEADER, Malformed};

const LONGEST_BODY: usize = u16::MAX as usize - IP_HEADER;

#[derive(Default)]
pub(crate) struct Fragments {
    partial: state::Fragments,
    split: u16,
}

impl Fragments {
    /// Takes a fragment, and returns the packet's body if that was the last one missing.
    pub fn join(&mut self, now: Moment, ip: &Ipv4Packet<&[u8]>) -> Result<Option<Vec<u8>>, Malformed> {
        let (name, offset) = ((ip.src_addr(), ip.next_header().into(), ip.ident()), ip.frag_offset().into());
        let fragment = Fragment { name, offset, is_last: !ip.more_frags(), bytes: ip.payload() };
        Ok(self.partial.join(now, fragment, LONGEST_BODY).or(Err(Malformed))?.map(|it| it.body))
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
