//! Control messages: the descriptors and credentials that travel beside data. See cmsg(3).

use abi::{Dialect, Errno};
use linux_raw_sys::net::*;
use zerocopy::{FromBytes, IntoBytes};

use super::datagrams::UDP_SEGMENT;
use super::transport::{Envelope, Flags, OptionName, PeerCredentials, Received};
use super::{OpenSocket, interfaces, packet_reports};
use crate::call::{Call, require};
use crate::file::{Descriptor, Fd};
use crate::task::{CapabilitySet, Pid};

/// `SCM_MAX_FD`.
const MAX_FILES: usize = 253;

abi::user_struct! {
    /// `struct cmsghdr`.
    struct Header {
        len: usize,
        level: u32,
        kind: u32,
    }
}

abi::on_i386! {
    Header { word(len), same(level, kind) };
}

/// What a sender's control messages say besides the envelope.
#[derive(Default)]
pub(crate) struct Requests {
    /// The descriptors of the envelope's files.
    pub passed: Vec<Fd>,
    /// The length of the UDP datagrams that the message is to be cut into, unless it is zero.
    pub segment: Option<u16>,
    pub header: tcp::Header,
}

/// Adds what a sender's control messages say to an envelope. It takes no references to the files.
pub(crate) fn parse(cx: &Call, mut bytes: &[u8], envelope: &mut Envelope) -> Result<Requests, Errno> {
    let mut requests = Requests::default();
    while let Some(header) = cx.dialect.decode::<Header>(bytes) {
        let data = bytes.get(cx.dialect.size_of::<Header>()..header.len).ok_or(Errno::EINVAL)?;
        match (header.level, header.kind) {
            (SOL_SOCKET, SCM_RIGHTS) => {
                let (fds, _) = data.as_chunks();
                require(envelope.files.len() + fds.len() <= MAX_FILES, Errno::EINVAL)?;
                for fd in fds.iter().map(|&fd| Fd(i32::from_le_bytes(fd))) {
                    envelope.files.push(cx.file_id(fd)?);
                    requests.passed.push(fd);
                }
            }
            (SOL_SOCKET, SCM_CREDENTIALS) => envelope.credentials = Some(claimed_credentials(cx, data)?),
            (SOL_SOCKET, _) => return Err(Errno::EINVAL),
            UDP_SEGMENT => requests.segment = Some(u16::read_from_bytes(data).map_err(|_| Errno::EINVAL)?),
            (SOL_IP, IP_PKTINFO) => {
                let [index, from, _] = <[[u8; 4]; 3]>::read_from_bytes(data).map_err(|_| Errno::EINVAL)?;
                require_interface(cx, index)?;
                requests.header.from = Some(from.into());
            }
            (SOL_IPV6, IPV6_PKTINFO | IPV6_2292PKTINFO) => {
                let (from, rest) = data.split_first_chunk::<16>().ok_or(Errno::EINVAL)?;
                require_interface(cx, *rest.first_chunk().ok_or(Errno::EINVAL)?)?;
                requests.header.from = Some((*from).into());
            }
            (SOL_IP, IP_TTL) => {
                requests.header.v4.hop_limit = Some(byte_in(data)?.filter(|&it| it > 0).ok_or(Errno::EINVAL)?)
            }
            (SOL_IP, IP_TOS) => requests.header.v4.class = byte_in(data)?,
            (SOL_IPV6, IPV6_HOPLIMIT | IPV6_2292HOPLIMIT) => requests.header.v6.hop_limit = byte_in(data)?,
            (SOL_IPV6, IPV6_TCLASS) => requests.header.v6.class = byte_in(data)?,
            _ => {}
        }
        bytes = bytes.get(header.len.next_multiple_of(cx.dialect.word_size())..).unwrap_or_default();
    }
    Ok(requests)
}

/// Zero stands for any.
fn require_interface(cx: &Call, index: [u8; 4]) -> Result<(), Errno> {
    let index = u32::from_le_bytes(index);
    require(index == 0 || interfaces::all(cx.kernel).any(|it| it.index == index), Errno::ENODEV)
}

/// A byte, or an integer that fits in one, or -1 for the socket's own.
fn byte_in(data: &[u8]) -> Result<Option<u8>, Errno> {
    let value = if let [byte] = data { (*byte).into() } else { super::options::integer(data)? };
    (value != -1).then(|| value.try_into().map_err(|_| Errno::EINVAL)).transpose()
}

fn claimed_credentials(cx: &Call, data: &[u8]) -> Result<PeerCredentials, Errno> {
    let claim = PeerCredentials::read_from_bytes(data).map_err(|_| Errno::EINVAL)?;
    let own = cx.credentials();
    let is_true = claim.pid == cx.pid.0 && own.user.includes(claim.uid) && own.group.includes(claim.gid);
    require(is_true || own.has(CapabilitySet::SYS_ADMIN), Errno::EPERM)?;
    require(cx.kernel.tasks.processes.contains_key(&Pid(claim.pid)), Errno::ESRCH)?;
    Ok(claim)
}

/// The control messages for a receiver, as far as they fit.
pub(crate) struct Delivery {
    pub bytes: Vec<u8>,
    pub truncated: bool,
    room: usize,
    dialect: Dialect,
}

impl Delivery {
    /// Gives descriptors to those of the envelope's files that fit, and gives up its references.
    pub fn new(cx: &mut Call, open: OpenSocket, received: Received, room: usize, flags: Flags) -> Delivery {
        let Received { envelope, arrival, queued_at, complaint, .. } = received;
        let mut delivery = Delivery { bytes: Vec::new(), truncated: false, room, dialect: cx.dialect };
        let times = packet_reports::times(cx, open, queued_at.or(arrival.map(|it| it.at)));
        for (name, data) in
            [times, packet_reports::for_datagram(cx, open, arrival)].into_iter().flatten().flatten()
        {
            delivery.add(name, &data);
        }
        if let Some((name, data)) = complaint.map(|it| packet_reports::for_complaint(&it)) {
            delivery.add(name, &data);
        }
        if let Some(credentials) = envelope.credentials {
            delivery.add((SOL_SOCKET, SCM_CREDENTIALS), credentials.as_bytes());
        }
        let fitting = delivery.room.saturating_sub(cx.dialect.size_of::<Header>()) / size_of::<i32>();
        let close_on_exec = flags.contains(Flags::CLOSE_ON_EXEC);
        let install =
            |&file| cx.add_descriptor(Fd(0), Descriptor { file, close_on_exec }).ok().map(|fd| fd.0);
        let fds: Vec<i32> = envelope.files.iter().take(fitting).map_while(install).collect();
        if !fds.is_empty() {
            delivery.add((SOL_SOCKET, SCM_RIGHTS), fds.as_bytes());
        }
        delivery.truncated |= fds.len() < envelope.files.len();
        cx.release_files(envelope.files);
        delivery
    }

    fn add(&mut self, (level, kind): OptionName, data: &[u8]) {
        let (header, alignment) = (self.dialect.size_of::<Header>(), self.dialect.word_size());
        let whole = header + data.len();
        self.truncated |= self.room < whole;
        if self.room >= header {
            let (start, taken) = (self.bytes.len(), whole.next_multiple_of(alignment).min(self.room));
            self.bytes.extend(self.dialect.encode(Header { len: whole.min(self.room), level, kind }));
            self.bytes.extend(data);
            self.bytes.resize(start + taken, 0);
            self.room -= taken;
        }
    }
}
