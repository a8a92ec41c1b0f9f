//! Questions to Linux about its network. Only the attributes that are asked for are read, so new ones do no harm.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use netlink_packet_core::{
    DefaultNla, Emitable, NLM_F_DUMP, NLM_F_REQUEST, NLMSG_DONE, NLMSG_ERROR, NetlinkBuffer, NlasIterator,
};
use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};

const HEADER: usize = 16;

/// An answer: a fixed part like the question's, and attributes.
pub struct Message {
    pub head: Vec<u8>,
    attributes: Vec<u8>,
}

impl Message {
    pub fn number_at(&self, offset: usize) -> u32 {
        self.head[offset..].first_chunk().map_or(0, |bytes| u32::from_ne_bytes(*bytes))
    }

    /// Each kind after the first is of an attribute inside the one before.
    pub fn get(&self, path: &[u16]) -> Option<Vec<u8>> {
        path.iter().try_fold(self.attributes.clone(), |outer, kind| {
            let mut all = NlasIterator::new(&outer[..]).map_while(Result::ok);
            all.find(|it| it.kind() == *kind).map(|it| it.value().to_vec())
        })
    }

    pub fn array<const LENGTH: usize>(&self, path: &[u16]) -> Option<[u8; LENGTH]> {
        self.get(path)?.try_into().ok()
    }

    pub fn number(&self, path: &[u16]) -> Option<u32> {
        self.array(path).map(u32::from_ne_bytes)
    }

    pub fn text(&self, path: &[u16]) -> Option<String> {
        Some(String::from_utf8_lossy(&self.get(path)?).trim_end_matches('\0').to_owned())
    }
}

pub struct Netlink {
    socket: OwnedFd,
    sequence: u32,
    buffer: Vec<u8>,
}

impl Netlink {
    /// It hears of changes in the `groups`, which are numbered from 1.
    pub fn open(protocol: Option<Protocol>, groups: &[u32]) -> io::Result<Self> {
        let socket =
            net::socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, protocol)?;
        net::bind(&socket, &SocketAddrNetlink::new(0, groups.iter().map(|group| 1 << (group - 1)).sum()))?;
        Ok(Self { socket, sequence: 0, buffer: vec![0; 1 << 16] })
    }

    /// Whether it has heard of any since the last call.
    pub fn take_news(&mut self) -> bool {
        let mut read = || net::recv(&self.socket, &mut self.buffer[..], RecvFlags::DONTWAIT);
        (0..4096).take_while(|_| matches!(read(), Ok(_) | Err(Errno::NOBUFS))).count() > 0
    }

    pub fn list(&mut self, kind: u16, head: &[u8]) -> io::Result<Vec<Message>> {
        self.exchange(kind, NLM_F_DUMP, head, &[])
    }

    pub fn ask(&mut self, kind: u16, head: &[u8], attributes: &[(u16, [u8; 4])]) -> io::Result<Message> {
        let attributes =
            Vec::from_iter(attributes.iter().map(|(kind, it)| DefaultNla::new(*kind, it.to_vec())));
        self.exchange(kind, 0, head, &attributes)?.pop().ok_or(io::ErrorKind::InvalidData.into())
    }

    fn exchange(
        &mut self,
        kind: u16,
        flags: u16,
        head: &[u8],
        rest: &[DefaultNla],
    ) -> io::Result<Vec<Message>> {
        self.sequence = self.sequence.wrapping_add(1);
        let mut question = [&[0; HEADER], head, &vec![0; rest.buffer_len()]].concat();
        rest.emit(&mut question[HEADER + head.len()..]);
        let length = question.len() as u32;
        let mut header = NetlinkBuffer::new(&mut question);
        header.set_length(length);
        header.set_message_type(kind);
        header.set_flags(NLM_F_REQUEST | flags);
        header.set_sequence_number(self.sequence);
        net::send(&self.socket, &question, SendFlags::empty())?;

        let mut answers = Vec::new();
        while flags == NLM_F_DUMP || answers.is_empty() {
            // Linux answers within our own calls, so there is never anything to wait for.
            let (length, _) = net::recv(&self.socket, &mut self.buffer[..], RecvFlags::DONTWAIT)?;
            let mut unread = &self.buffer[..length];
            while let Ok(message) = NetlinkBuffer::new_checked(unread) {
                unread = unread.get((message.length() as usize).next_multiple_of(4)..).unwrap_or_default();
                let code = message.payload().first_chunk().map_or(0, |code| i32::from_ne_bytes(*code));
                match message.message_type() {
                    _ if message.sequence_number() != self.sequence => {}
                    NLMSG_DONE | NLMSG_ERROR if code < 0 => return Err(io::Error::from_raw_os_error(-code)),
                    NLMSG_DONE | NLMSG_ERROR => return Ok(answers),
                    _ => answers.extend(
                        (message.payload().split_at_checked(head.len()))
                            .map(|(head, rest)| Message { head: head.to_vec(), attributes: rest.to_vec() }),
                    ),
                }
            }
        }
        Ok(answers)
    }
}

impl AsFd for Netlink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
