//! The interfaces that a program sees, `lo` and `eth0`, and the ioctls of netdevice(7) that describe them.

use std::net::{Ipv4Addr, Ipv6Addr};

use abi::{Errno, GuestAddr};
use linux_raw_sys::ioctl::*;
use linux_raw_sys::net::net_device_flags::{
    IFF_BROADCAST, IFF_LOOPBACK, IFF_LOWER_UP, IFF_MULTICAST, IFF_RUNNING, IFF_UP,
};
use model::MacAddress;
use zerocopy::IntoBytes;

use super::inet_address::v4_name;
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::task::CapabilitySet;

const UP: u32 = IFF_UP as u32 | IFF_RUNNING as u32 | IFF_LOWER_UP as u32;
/// `ARPHRD_ETHER` and `ARPHRD_LOOPBACK`.
const ETHERNET: u16 = 1;
const LOOPBACK: u16 = 772;
pub(super) const OUTSIDE: u32 = 2;
const SIOCETHTOOL: u32 = 0x8946;

#[derive(Clone, Copy)]
pub(crate) struct Interface {
    pub index: u32,
    pub name: &'static str,
    /// `IFF_*` bits.
    pub flags: u32,
    pub hardware_type: u16,
    pub hardware_address: [u8; 6],
    pub address: Ipv4Addr,
    pub prefix_length: u8,
    pub mtu: u32,
}

impl Interface {
    pub fn is_loopback(&self) -> bool {
        self.hardware_type == LOOPBACK
    }

    pub fn link(&self) -> tcp::Link {
        tcp::Link::of(self.address.into())
    }

    /// With its prefix's length.
    pub fn v6_address(&self) -> (Ipv6Addr, u8) {
        if self.is_loopback() { (Ipv6Addr::LOCALHOST, 128) } else { (tcp::LINK_LOCAL, 64) }
    }

    fn netmask(&self) -> Ipv4Addr {
        (u32::MAX << (32 - self.prefix_length)).into()
    }
}

pub(crate) fn all(kernel: &Kernel) -> impl Iterator<Item = Interface> + use<> {
    let loopback = Interface {
        index: 1,
        name: "lo",
        flags: UP | IFF_LOOPBACK as u32,
        hardware_type: LOOPBACK,
        hardware_address: [0; 6],
        address: Ipv4Addr::LOCALHOST,
        prefix_length: 8,
        mtu: 65536,
    };
    let address = kernel.net.stack.address();
    let [a, b, c, d] = address.octets();
    let outside = Interface {
        index: OUTSIDE,
        name: "eth0",
        flags: UP | IFF_BROADCAST as u32 | IFF_MULTICAST as u32,
        hardware_type: ETHERNET,
        hardware_address: kernel
            .net
            .hardware_addresses
            .get(&OUTSIDE)
            .copied()
            .unwrap_or([0x02, 0, a, b, c, d]),
        address,
        prefix_length: 32,
        mtu: kernel.net.stack.mtu().into(),
    };
    [loopback].into_iter().chain((!address.is_loopback() && !address.is_unspecified()).then_some(outside))
}

/// The name ends at its first zero, if it has one.
pub(crate) fn named(kernel: &Kernel, name: &[u8]) -> Result<Interface, Errno> {
    all(kernel)
        .find(|it| name.split(|&byte| byte == 0).next() == Some(it.name.as_bytes()))
        .ok_or(Errno::ENODEV)
}

pub(super) fn numbered(kernel: &Kernel, index: i32) -> Result<Interface, Errno> {
    all(kernel).find(|it| it.index as i32 == index).ok_or(Errno::ENODEV)
}

/// Of `eth0`. With none, it is made from the service's address.
pub(crate) fn set_hardware_address(kernel: &mut Kernel, address: Option<MacAddress>) {
    match address {
        Some(address) => kernel.net.hardware_addresses.insert(OUTSIDE, address.0),
        None => kernel.net.hardware_addresses.remove(&OUTSIDE),
    };
}

/// The same, at the program's request.
pub(super) fn change_hardware_address(
    cx: &mut Call,
    interface: Interface,
    bytes: &[u8],
) -> Result<(), Errno> {
    require(cx.credentials().has(CapabilitySet::NET_ADMIN), Errno::EPERM)?;
    require(!interface.is_loopback(), Errno::EOPNOTSUPP)?;
    let address = MacAddress(*bytes.first_chunk().ok_or(Errno::EINVAL)?);
    require(address.is_assignable(), Errno::EADDRNOTAVAIL)?;
    set_hardware_address(cx.kernel, Some(address));
    Ok(())
}

abi::user_struct! {
    /// `struct ifreq`.
    struct Request {
        name: [u8; 16],
        value: [u8; 16],
        /// Only `struct ifmap` reaches here.
        rest: u64,
    }

    /// `struct ifconf`.
    struct Listing {
        len: i32,
        padding: u32,
        requests: GuestAddr,
    }
}

abi::on_i386! {
    Request { same(name, value) };
    Listing { same(len), word(requests) };
}

impl Request {
    fn answer(interface: &Interface, value: &[u8]) -> Request {
        let mut answer = Request::default();
        answer.name[..interface.name.len()].copy_from_slice(interface.name.as_bytes());
        answer.value[..value.len()].copy_from_slice(value);
        answer
    }
}

pub(super) fn ioctl(cx: &mut Call, request: u32, argument: GuestAddr) -> Outcome {
    let value: fn(&Interface) -> Vec<u8> = match request {
        SIOCGIFCONF => return list(cx, argument),
        SIOCSIFHWADDR | SIOCETHTOOL => return act_on_card(cx, request, argument),
        SIOCGIFNAME | SIOCGIFINDEX => |it| it.index.as_bytes().to_vec(),
        SIOCGIFFLAGS => |it| (it.flags as u16).as_bytes().to_vec(),
        SIOCGIFMTU => |it| it.mtu.as_bytes().to_vec(),
        SIOCGIFMETRIC | SIOCGIFTXQLEN | SIOCGIFMAP => |_| Vec::new(),
        SIOCGIFADDR | SIOCGIFDSTADDR => |it| v4_name(it.address, 0).to_vec(),
        SIOCGIFNETMASK => |it| v4_name(it.netmask(), 0).to_vec(),
        SIOCGIFBRDADDR => |_| v4_name(Ipv4Addr::UNSPECIFIED, 0).to_vec(),
        SIOCGIFHWADDR => |it| [it.hardware_type.as_bytes(), &it.hardware_address].concat(),
        _ if request >> 8 & 0xff == SIOCGIFNAME >> 8 => return fail(cx.refuse_ioctl(request)),
        _ => return fail(Errno::ENOTTY),
    };
    let asked: Request = cx.read(argument.cast())?;
    let interface = match request {
        SIOCGIFNAME => numbered(cx.kernel, super::options::integer(&asked.value)?),
        _ => named(cx.kernel, &asked.name),
    }?;
    cx.write(argument.cast(), &Request::answer(&interface, &value(&interface)))?;
    Ok(0)
}

fn act_on_card(cx: &mut Call, request: u32, argument: GuestAddr) -> Outcome {
    const IS_LINK_UP: u32 = 0xa;
    let Request { name, value, .. } = cx.read(argument.cast())?;
    let (interface, command) =
        (named(cx.kernel, &name)?, cx.dialect.decode::<GuestAddr>(&value).unwrap_or_default());
    if request == SIOCSIFHWADDR {
        change_hardware_address(cx, interface, &value[size_of_val(&ETHERNET)..])?;
    } else {
        // Any card may refuse the rest.
        require(cx.read(command.cast::<u32>())? == IS_LINK_UP, Errno::EOPNOTSUPP)?;
        cx.write(command.cast(), &[IS_LINK_UP, 1])?;
    }
    Ok(0)
}

/// With no buffer, it only says how long the list is.
fn list(cx: &mut Call, argument: GuestAddr) -> Outcome {
    let listing: Listing = cx.read(argument.cast())?;
    let mut answers: Vec<_> =
        all(cx.kernel).map(|it| cx.dialect.encode(Request::answer(&it, &v4_name(it.address, 0)))).collect();
    if !listing.requests.is_null() {
        answers.truncate(listing.len.max(0) as usize / cx.dialect.size_of::<Request>());
        cx.write_bytes(listing.requests, &answers.concat())?;
    }
    cx.write(argument.cast(), &(answers.concat().len() as i32))?;
    Ok(0)
}
