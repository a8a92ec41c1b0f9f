//! `NETLINK_ROUTE` sockets, which describe interfaces, addresses and routes. Only a MAC address can be changed.
//! Those of `NETLINK_SOCK_DIAG` give [lists of sockets](diagnostics) in the same way.

use std::net::Ipv4Addr;

use abi::Errno;
use linux_raw_sys::net::{AF_INET, AF_INET6, AF_NETLINK, AF_UNSPEC, SO_PROTOCOL, SOL_SOCKET};
use linux_raw_sys::netlink::*;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::diagnostics;
use super::inbox::Inbox;
use super::interfaces::{self, Interface};
use super::options::DEFAULT_BUFFER;
use super::transport::{Envelope, Flags, Kind, Name, OptionName, Received, Transport};
use crate::Kernel;
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, Ready};
use crate::wait::Channel;

const ALIGNMENT: usize = 4;
const OPERATIONAL: u8 = 6;
/// So many of a list's messages fit the smallest buffer that programs read into, which is a page.
const MESSAGES_AT_ONCE: usize = 16;

abi::user_struct! {
    /// `struct sockaddr_nl`.
    struct Address {
        family: u16,
        padding: u16,
        port: u32,
        groups: u32,
    }

    /// `struct nlmsghdr`.
    struct Header {
        len: u32,
        kind: u16,
        flags: u16,
        sequence: u32,
        port: u32,
    }

    /// `struct ifinfomsg`.
    struct LinkMessage {
        family: u16,
        hardware_type: u16,
        index: u32,
        flags: u32,
        changed: u32,
    }

    /// `struct ifaddrmsg`.
    struct AddressMessage {
        family: u8,
        prefix_length: u8,
        flags: u8,
        scope: u8,
        index: u32,
    }

    /// `struct rtmsg`.
    struct RouteMessage {
        family: u8,
        selectors: [u8; 3],
        table: u8,
        origin: u8,
        scope: u8,
        kind: u8,
        flags: u32,
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Netlink {
    inbox: Inbox,
    kind: Kind,
}

fn name(port: u32) -> Name {
    Address { family: AF_NETLINK as u16, port, ..Address::default() }.as_bytes().into()
}

fn port_of(name: &[u8]) -> Result<u32, Errno> {
    let (address, _) = Address::read_from_prefix(name).map_err(|_| Errno::EINVAL)?;
    require(u32::from(address.family) == AF_NETLINK, Errno::EINVAL)?;
    Ok(address.port)
}

pub(super) fn with_attributes(message: impl IntoBytes + Immutable, attributes: &[(u16, &[u8])]) -> Vec<u8> {
    let mut bytes = message.as_bytes().to_vec();
    for &(kind, value) in attributes {
        bytes.extend([(size_of::<[u16; 2]>() + value.len()) as u16, kind].as_bytes());
        bytes.extend(value);
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    }
    bytes
}

fn terminated(name: &str) -> Vec<u8> {
    [name.as_bytes(), &[0]].concat()
}

fn describe_link(it: Interface) -> Vec<u8> {
    let Interface { hardware_type, index, flags, .. } = it;
    let attributes = [
        (IFLA_IFNAME as u16, &terminated(it.name)[..]),
        (IFLA_MTU as u16, it.mtu.as_bytes()),
        (IFLA_OPERSTATE as u16, &[OPERATIONAL]),
        (IFLA_ADDRESS as u16, &it.hardware_address),
    ];
    with_attributes(LinkMessage { hardware_type, index, flags, ..LinkMessage::default() }, &attributes)
}

fn describe_address(it: Interface, family: u32, address: &[u8], prefix_length: u8) -> Vec<u8> {
    let scope = match family {
        _ if it.is_loopback() => rt_scope_t::RT_SCOPE_HOST,
        AF_INET6 => rt_scope_t::RT_SCOPE_LINK,
        _ => rt_scope_t::RT_SCOPE_UNIVERSE,
    } as u8;
    let message = AddressMessage {
        family: family as u8,
        prefix_length,
        flags: IFA_F_PERMANENT as u8,
        scope,
        index: it.index,
    };
    let label = terminated(it.name);
    let attributes = [(IFA_ADDRESS as u16, address), (IFA_LOCAL as u16, address), (IFA_LABEL as u16, &label)];
    with_attributes(message, if family == AF_INET { &attributes } else { &attributes[..1] })
}

/// Without a destination, it is the default route.
fn describe_route(it: Interface, to: Option<Ipv4Addr>) -> Vec<u8> {
    let message = RouteMessage {
        family: AF_INET as u8,
        selectors: [to.map_or(0, |_| 32), 0, 0],
        table: rt_class_t::RT_TABLE_MAIN as u8,
        origin: RTPROT_BOOT as u8,
        scope: rt_scope_t::RT_SCOPE_LINK as u8,
        kind: RTN_UNICAST as u8,
        ..RouteMessage::default()
    };
    let (interface, source) = (rtattr_type_t::RTA_OIF as u16, rtattr_type_t::RTA_PREFSRC as u16);
    let (own, to) = (it.address.octets(), to.map(|to| to.octets()));
    let mut attributes = vec![(interface, it.index.as_bytes()), (source, &own)];
    attributes.extend(to.as_ref().map(|to| (rtattr_type_t::RTA_DST as u16, &to[..])));
    with_attributes(message, &attributes)
}

/// The type and the bodies of the messages that answer a request for a list.
fn list(kernel: &Kernel, request: u16, family: u32) -> Option<(u16, Vec<Vec<u8>>)> {
    let all = |wanted| interfaces::all(kernel).filter(move |_| family == wanted || family == AF_UNSPEC);
    if request == RTM_GETLINK as u16 {
        Some((RTM_NEWLINK as u16, interfaces::all(kernel).map(describe_link).collect()))
    } else if request == RTM_GETADDR as u16 {
        let v4 = all(AF_INET).map(|it| describe_address(it, AF_INET, &it.address.octets(), it.prefix_length));
        let v6 = all(AF_INET6)
            .map(|it| describe_address(it, AF_INET6, &it.v6_address().0.octets(), it.v6_address().1));
        Some((RTM_NEWADDR as u16, v4.chain(v6).collect()))
    } else if request == RTM_GETROUTE as u16 {
        Some((
            RTM_NEWROUTE as u16,
            all(AF_INET).filter(|it| !it.is_loopback()).map(|it| describe_route(it, None)).collect(),
        ))
    } else {
        None
    }
}

fn attribute(mut attributes: &[u8], wanted: u16) -> Option<&[u8]> {
    loop {
        let ([length, kind], _) = <[u16; 2]>::read_from_prefix(attributes).ok()?;
        let value = attributes.get(size_of::<[u16; 2]>()..length.into())?;
        if kind == wanted {
            return Some(value);
        }
        attributes = attributes.get(usize::from(length).next_multiple_of(ALIGNMENT)..)?;
    }
}

fn describe_route_to(kernel: &Kernel, request: &[u8]) -> Result<Vec<u8>, Errno> {
    let (asked, attributes) = RouteMessage::read_from_prefix(request).map_err(|_| Errno::EINVAL)?;
    require(u32::from(asked.family) == AF_INET, Errno::ENETUNREACH)?;
    let to = attribute(attributes, rtattr_type_t::RTA_DST as u16).and_then(<[u8]>::first_chunk);
    let to = Ipv4Addr::from(to.copied().unwrap_or([0; 4]));
    let interface = interfaces::all(kernel).find(|it| it.is_loopback() == to.is_loopback());
    Ok(describe_route(interface.ok_or(Errno::ENETUNREACH)?, Some(to)))
}

/// Carries out a request that is not for a list. Gives the type and the body of its answer, if it has one.
fn serve(cx: &mut Call, kind: u16, request: &[u8]) -> Result<Option<(u16, Vec<u8>)>, Errno> {
    if kind == RTM_GETROUTE as u16 {
        return Ok(Some((RTM_NEWROUTE as u16, describe_route_to(cx.kernel, request)?)));
    }
    if [RTM_GETLINK, RTM_NEWLINK, RTM_SETLINK].iter().any(|&it| kind == it as u16) {
        let (asked, attributes) = LinkMessage::read_from_prefix(request).map_err(|_| Errno::EINVAL)?;
        let name = attribute(attributes, IFLA_IFNAME as u16);
        let interface = match asked.index {
            0 => interfaces::named(cx.kernel, name.unwrap_or_default()),
            index => interfaces::numbered(cx.kernel, index as i32),
        }?;
        if kind == RTM_GETLINK as u16 {
            return Ok(Some((RTM_NEWLINK as u16, describe_link(interface))));
        }
        let address = attribute(attributes, IFLA_ADDRESS as u16);
        let room_for = |value: &[u8]| size_of::<[u16; 2]>() + value.len().next_multiple_of(ALIGNMENT);
        let understood: usize =
            address.into_iter().chain(name.filter(|_| asked.index == 0)).map(room_for).sum();
        if attributes.len() <= understood && (asked.flags ^ interface.flags) & asked.changed == 0 {
            address.map(|address| interfaces::change_hardware_address(cx, interface, address)).transpose()?;
            return Ok(None);
        }
    }
    cx.kernel.tasks.note_unsupported(format!("netlink request {kind}"));
    Err(Errno::EOPNOTSUPP)
}

impl Netlink {
    pub fn create(kernel: &mut Kernel, kind: Kind, protocol: u32) -> Result<Netlink, Errno> {
        require(matches!(kind, Kind::Raw | Kind::Datagram), Errno::ESOCKTNOSUPPORT)?;
        require(matches!(protocol, NETLINK_ROUTE | NETLINK_SOCK_DIAG), Errno::EPROTONOSUPPORT)?;
        let inbox = Inbox(kernel.fresh_id());
        if protocol == NETLINK_SOCK_DIAG {
            kernel.net.diagnosing.insert(inbox.0, ());
        }
        Ok(Netlink { inbox, kind })
    }

    fn diagnoses(&self, kernel: &Kernel) -> bool {
        kernel.net.diagnosing.contains_key(&self.inbox.0)
    }

    fn port(&self, kernel: &Kernel) -> u32 {
        kernel.net.netlink_ports.get(&self.inbox.0).copied().unwrap_or(self.inbox.0 as u32)
    }

    fn answer(&self, cx: &mut Call, request: Header, body: &[u8]) -> Result<(), Errno> {
        let (port, family) = (self.port(cx.kernel), body.first().copied().unwrap_or_default().into());
        let frame = |kind, flags: u32, body: &[u8]| {
            let len = (size_of::<Header>() + body.len()) as u32;
            [Header { len, kind, flags: flags as u16, sequence: request.sequence, port }.as_bytes(), body]
                .concat()
        };
        let has = |flags: u32| u32::from(request.flags) & flags != 0;
        let listed = match request.kind {
            kind if !self.diagnoses(cx.kernel) => {
                Ok(list(cx.kernel, kind, family).filter(|_| has(NLM_F_DUMP)))
            }
            kind @ diagnostics::BY_FAMILY if has(NLM_F_DUMP) => {
                diagnostics::list(cx, body).map(|it| Some((kind, it)))
            }
            _ => Err(Errno::EOPNOTSUPP),
        };
        if let Ok(Some((kind, bodies))) = listed {
            let done = frame(NLMSG_DONE as u16, NLM_F_MULTI, 0i32.as_bytes());
            let messages =
                Vec::from_iter(bodies.iter().map(|body| frame(kind, NLM_F_MULTI, body)).chain([done]));
            self.require_room(cx.kernel)?;
            return messages.chunks(MESSAGES_AT_ONCE).try_for_each(|some| self.queue(cx, &some.concat()));
        }
        let outcome = listed.and_then(|_| serve(cx, request.kind, body));
        if let Ok(Some((kind, body))) = &outcome {
            self.deliver(cx, &frame(*kind, 0, body))?;
        }
        let error = outcome.err().map_or(0, |errno| -i32::from(errno.0));
        if error != 0 || has(NLM_F_ACK) {
            self.deliver(
                cx,
                &frame(NLMSG_ERROR as u16, 0, &[error.as_bytes(), request.as_bytes()].concat()),
            )?;
        }
        Ok(())
    }

    /// Queues a message from the kernel.
    pub fn deliver(&self, cx: &mut Call, message: &[u8]) -> Result<(), Errno> {
        self.require_room(cx.kernel).and_then(|()| self.queue(cx, message))
    }

    fn require_room(&self, kernel: &Kernel) -> Result<(), Errno> {
        require(self.inbox.load(kernel) < DEFAULT_BUFFER as usize, Errno::ENOBUFS)
    }

    fn queue(&self, cx: &mut Call, message: &[u8]) -> Result<(), Errno> {
        self.inbox.push(cx, message, Envelope { name: name(0), ..Envelope::default() }, false)?;
        cx.kernel.notify(self.changes(), Ready::READ);
        Ok(())
    }
}

impl Transport for Netlink {
    fn kind(&self) -> Kind {
        self.kind
    }

    fn family_and_protocol(&self) -> (u32, u32) {
        (AF_NETLINK, NETLINK_ROUTE)
    }

    fn option(&self, cx: &mut Call, option: OptionName) -> Option<Vec<u8>> {
        let differs = option == (SOL_SOCKET, SO_PROTOCOL) && self.diagnoses(cx.kernel);
        differs.then(|| NETLINK_SOCK_DIAG.as_bytes().to_vec())
    }

    fn changes(&self) -> Channel {
        Channel::Object(self.inbox.0)
    }

    fn readiness(&self, kernel: &Kernel) -> Ready {
        if self.inbox.is_empty(kernel) { Ready::WRITE } else { Ready::READ | Ready::WRITE }
    }

    fn bind(&self, cx: &mut Call, name: &[u8]) -> Result<(), Errno> {
        if let port @ 1.. = port_of(name)? {
            cx.kernel.net.netlink_ports.insert(self.inbox.0, port);
        }
        Ok(())
    }

    fn connect(&self, _: &mut Call, name: &[u8], _: bool) -> Outcome<()> {
        Ok(require(port_of(name)? == 0, Errno::EPERM)?)
    }

    fn local_name(&self, kernel: &Kernel) -> Name {
        name(self.port(kernel))
    }

    fn peer_name(&self, _: &Kernel) -> Result<Name, Errno> {
        Ok(name(0))
    }

    fn send(&self, cx: &mut Call, buffer: &mut Buffer, envelope: &Envelope) -> Outcome<usize> {
        require(envelope.name.is_empty() || port_of(&envelope.name)? == 0, Errno::ECONNREFUSED)?;
        require(buffer.remaining() < DEFAULT_BUFFER as usize, Errno::EMSGSIZE)?;
        let mut bytes = vec![0; buffer.remaining()];
        require(buffer.take(&mut cx.guest(), &mut bytes)? == bytes.len(), Errno::EFAULT)?;
        let mut rest = &bytes[..];
        while let Ok((request, _)) = Header::read_from_prefix(rest)
            && let Some(body) = rest.get(size_of::<Header>()..request.len as usize)
        {
            self.answer(cx, request, body)?;
            rest = rest.get((request.len as usize).next_multiple_of(ALIGNMENT)..).unwrap_or_default();
        }
        Ok(bytes.len())
    }

    fn receive(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        if self.inbox.is_empty(cx.kernel) {
            return self.wait_for(Ready::READ).block();
        }
        Ok(self.inbox.read_message(cx, buffer, flags.contains(Flags::PEEK))?)
    }

    fn queued(&self, kernel: &Kernel) -> (usize, usize) {
        (self.inbox.next_length(kernel), 0)
    }

    fn close(&self, cx: &mut Call) {
        cx.kernel.net.netlink_ports.remove(&self.inbox.0);
        Inbox::clear_all(cx, [self.inbox]);
    }
}
