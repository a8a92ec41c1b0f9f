//! The interfaces and the tables of the network. No traffic is counted, since that would change a record with each packet.

use tcp::{Family, Protocol};

use super::catalog::Item::{Computed, Listed, OfInterface, Text};
use super::catalog::Table;
use super::memory::figures;
use crate::call::Call;
use crate::net::listing;

pub(super) const FILES: Table = &[
    ("/proc/net/arp", Text("IP address       HW type     Flags       HW address            Mask     Device")),
    ("/proc/net/dev", Computed(|cx| listing::devices(cx.kernel))),
    ("/proc/net/{dev_mcast,igmp6}", Text("")),
    ("/proc/net/if_inet6", Computed(|cx| listing::v6_addresses(cx.kernel))),
    ("/proc/net/igmp", Text("Idx\tDevice    : Count Querier\tGroup    Users Timer\tReporter")),
    ("/proc/net/ipv6_route", Computed(|_| route_to_ipv6_loopback())),
    ("/proc/net/netstat", Computed(|_| extended_statistics())),
    ("/proc/net/packet", Text("sk       RefCnt Type Proto  Iface R Rmem   User   Inode")),
    ("/proc/net/{icmp,icmp6,raw,raw6,udplite,udplite6}", Text(listing::HEADING_OF_SOCKETS)),
    ("/proc/net/route", Computed(|cx| listing::routes(cx.kernel))),
    ("/proc/net/snmp", Computed(|cx| listing::statistics(cx.kernel))),
    (
        "/proc/net/snmp6",
        Computed(|_| figures(IPV6_COUNTERS, &[], |name, count| format!("{name:<32}\t{count}\n"))),
    ),
    ("/proc/net/sockstat", Computed(socket_counts)),
    ("/proc/net/sockstat6", Computed(socket_counts_of_ipv6)),
    ("/proc/net/softnet_stat", Computed(|cx| (0..cx.host.machine().cpus).map(packets_of_cpu).collect())),
    ("/proc/net/tcp", Listed(|cx, out| listing::sockets(cx.kernel, out, Protocol::Tcp, Family::V4))),
    ("/proc/net/tcp6", Listed(|cx, out| listing::sockets(cx.kernel, out, Protocol::Tcp, Family::V6))),
    ("/proc/net/udp", Listed(|cx, out| listing::sockets(cx.kernel, out, Protocol::Udp, Family::V4))),
    ("/proc/net/udp6", Listed(|cx, out| listing::sockets(cx.kernel, out, Protocol::Udp, Family::V6))),
    ("/proc/net/unix", Listed(|cx, out| listing::unix_sockets(cx.kernel, out))),
    ("/proc/sys/net/ipv4/tcp_available_congestion_control", Text("reno")),
    ("/sys/class/net/{eth0,lo}/addr_len", Text("6")),
    (
        "/sys/class/net/{eth0,lo}/address",
        OfInterface(|it| model::MacAddress(it.hardware_address).to_string()),
    ),
    (
        "/sys/class/net/{eth0,lo}/{addr_assign_type,carrier_changes,dev_port,dormant,link_mode,netdev_group}",
        Text("0"),
    ),
    ("/sys/class/net/{eth0,lo}/carrier", Text("1")),
    ("/sys/class/net/{eth0,lo}/dev_id", Text("0x0")),
    ("/sys/class/net/{eth0,lo}/flags", OfInterface(|it| format!("{:#x}", it.flags as u16))),
    ("/sys/class/net/{eth0,lo}/ifalias", Text("")),
    ("/sys/class/net/{eth0,lo}/{ifindex,iflink}", OfInterface(|it| it.index.to_string())),
    ("/sys/class/net/{eth0,lo}/mtu", OfInterface(|it| it.mtu.to_string())),
    ("/sys/class/net/{eth0,lo}/operstate", Text("up")),
    ("/sys/class/net/{eth0,lo}/queues/{rx-0/rps_cpus,tx-0/xps_cpus}", Text("0")),
    ("/sys/class/net/{eth0,lo}/statistics/{collisions,multicast}", Text("0")),
    (
        "/sys/class/net/{eth0,lo}/statistics/{rx,tx}_{bytes,compressed,dropped,errors,fifo_errors,packets}",
        Text("0"),
    ),
    ("/sys/class/net/{eth0,lo}/statistics/rx_{crc,frame,length,missed,over}_errors", Text("0")),
    ("/sys/class/net/{eth0,lo}/statistics/tx_{aborted,carrier,heartbeat,window}_errors", Text("0")),
    ("/sys/class/net/{eth0,lo}/tx_queue_len", Text("0")),
    ("/sys/class/net/{eth0,lo}/type", OfInterface(|it| it.hardware_type.to_string())),
    (
        "/sys/class/net/{eth0,lo}/uevent",
        OfInterface(|it| format!("INTERFACE={}\nIFINDEX={}", it.name, it.index)),
    ),
    ("/sys/class/net/eth0/broadcast", Text("ff:ff:ff:ff:ff:ff")),
    ("/sys/class/net/eth0/duplex", Text("full")),
    ("/sys/class/net/eth0/speed", Text("10000")),
    ("/sys/class/net/lo/broadcast", Text("00:00:00:00:00:00")),
];

const IPV6_COUNTERS: &str = "Ip6InReceives Ip6InHdrErrors Ip6InNoRoutes Ip6InDiscards Ip6InDelivers Ip6OutRequests \
    Ip6OutDiscards Ip6OutNoRoutes Ip6InOctets Ip6OutOctets Icmp6InMsgs Icmp6InErrors Icmp6OutMsgs Icmp6OutErrors \
    Udp6InDatagrams Udp6NoPorts Udp6InErrors Udp6OutDatagrams Udp6RcvbufErrors Udp6SndbufErrors";

fn route_to_ipv6_loopback() -> String {
    format!(
        "{:032x} 80 {none:032} 00 {none:032} {none:08} {none:08} {none:08} 80200001       lo\n",
        1,
        none = 0
    )
}

fn packets_of_cpu(cpu: u32) -> String {
    format!("{}{cpu:08x}\n", "00000000 ".repeat(12))
}

fn extended_statistics() -> String {
    const OF_TCP: &str = "SyncookiesSent SyncookiesRecv SyncookiesFailed EmbryonicRsts PruneCalled TW TWRecycled \
        DelayedACKs ListenOverflows ListenDrops TCPTimeouts TCPAbortOnData TCPAbortOnClose TCPAbortOnTimeout TCPSynRetrans";
    const OF_IP: &str =
        "InNoRoutes InTruncatedPkts InMcastPkts OutMcastPkts InBcastPkts OutBcastPkts InOctets OutOctets";
    let table = |(title, names): (&str, &str)| {
        format!("{title}: {names}\n{title}:{}\n", " 0".repeat(names.split_whitespace().count()))
    };
    [("TcpExt", OF_TCP), ("IpExt", OF_IP)].map(table).concat()
}

/// Of TCP and of UDP.
fn sockets_in_use(cx: &Call, family: Family) -> [usize; 2] {
    [Protocol::Tcp, Protocol::Udp].map(|protocol| listing::inet_sockets(cx.kernel, protocol, family).count())
}

fn socket_counts(cx: &mut Call) -> String {
    let ([tcp, udp], [tcp6, _]) = (sockets_in_use(cx, Family::V4), sockets_in_use(cx, Family::V6));
    let all = cx
        .kernel
        .files
        .open
        .values()
        .filter(|file| matches!(file.body, crate::file::Body::Socket(_)))
        .count();
    format!(
        "sockets: used {all}\nTCP: inuse {tcp} orphan 0 tw 0 alloc {} mem 0\nUDP: inuse {udp} mem 0\n\
         UDPLITE: inuse 0\nRAW: inuse 0\nFRAG: inuse 0 memory 0\n",
        tcp + tcp6
    )
}

fn socket_counts_of_ipv6(cx: &mut Call) -> String {
    let [tcp, udp] = sockets_in_use(cx, Family::V6);
    format!(
        "TCP6: inuse {tcp}\nUDP6: inuse {udp}\nUDPLITE6: inuse 0\nRAW6: inuse 0\nFRAG6: inuse 0 memory 0\n"
    )
}
