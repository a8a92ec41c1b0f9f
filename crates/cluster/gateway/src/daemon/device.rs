//! The TUN device that clients' packets are routed to.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::process::Command;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tun_rs::{DeviceBuilder, SyncDevice};
use wire::traffic::MTU;

use super::Config;
use super::offload::{self, Train};

/// Room for the packets that arrive while the gateway is off its core.
pub(super) const QUEUE_LENGTH: u32 = 16_384;

/// Linux's limit for one device.
const MOST_QUEUES: usize = 256;

/// Nothing slows a sender of datagrams, so a flood of those would crowd segments out of a queue that both shared.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Segments,
    Datagrams,
}

/// One thread's part of the device.
pub(super) struct Queue {
    device: SyncDevice,
    /// Without `CAP_BPF` there is none, and datagrams come with the segments.
    pub datagrams: Option<SyncDevice>,
    pub offloads: bool,
    buffer: Vec<u8>,
}

/// The device and its route outlive the process. While the gateway restarts, clients' packets are then
/// dropped, and neither refused nor sent along the default route.
pub(super) fn open(
    &Config { device: ref name, services, threads, offloads, .. }: &Config,
) -> anyhow::Result<Vec<Queue>> {
    let builder = DeviceBuilder::new().name(name).mtu(MTU).tx_queue_len(QUEUE_LENGTH).inherit_enable_state();
    let device = builder.multi_queue(true).offload(offloads).build_sync().with_context(|| {
        format!("can't make the device {name}: a gateway needs CAP_NET_ADMIN and /dev/net/tun")
    })?;
    device.persist()?;
    // The device's own rings are queue enough. Linux would add three for each of the 256 queues that it could
    // have, and clear those 100 MB without leaving its core, for so long that a node there would be suspected.
    if let Err(error) = iproute2("tc", &["qdisc", "replace", "dev", name, "root", "noqueue"]) {
        tracing::warn!("{name} keeps the usual queueing discipline, which wastes memory: {error:#}");
    }
    device.enabled(true)?;
    let threads = usize::from(threads.get());
    let is_steered = 2 * threads <= MOST_QUEUES
        && xdp::steer_tun(&device, threads)
            .inspect_err(|error| {
                tracing::warn!(
                    "Linux won't sort packets into queues, which is slower: allow CAP_BPF ({error})"
                )
            })
            .is_ok();
    let further = |count| (0..count).map(|_| device.try_clone()).collect::<io::Result<Vec<_>>>();
    let others = further(threads - 1)?;
    let mut for_datagrams = further(if is_steered { threads } else { 0 })?.into_iter();
    iproute2("ip", &["route", "replace", &services.trunc().to_string(), "dev", name])
        .with_context(|| format!("can't route {services} to {name}"))?;
    let queue = |device: SyncDevice| {
        let datagrams = for_datagrams.next();
        datagrams.iter().chain([&device]).try_for_each(|it| it.set_nonblocking(true))?;
        Ok(Queue { device, datagrams, offloads, buffer: vec![0; offload::NOTE + (1 << 16)] })
    };
    [device].into_iter().chain(others).map(queue).collect()
}

fn iproute2(tool: &str, arguments: &[&str]) -> anyhow::Result<()> {
    let output = Command::new(tool).args(arguments).output();
    let output = output.with_context(|| format!("can't run `{tool}`: install iproute2"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

impl Queue {
    /// Reads once. Returns how many packets that gave, which is none for what no client may send.
    pub fn read(&mut self, kind: Kind, mut deliver: impl FnMut(Bytes)) -> io::Result<usize> {
        let source = match kind {
            Kind::Segments => &self.device,
            Kind::Datagrams => self.datagrams.as_ref().ok_or(io::ErrorKind::WouldBlock)?,
        };
        let length = rustix::io::read(source, &mut self.buffer)?;
        let (read, mut count) = (&self.buffer[..length.min(self.buffer.len())], 0);
        let mut deliver = |packet: Bytes| {
            // The host's own IPv6 chatter is no client's mistake.
            if packet.first().is_some_and(|first| first >> 4 != 6) {
                count += 1;
                deliver(packet);
            }
        };
        if self.offloads {
            offload::split(read, deliver);
        } else {
            deliver(Bytes::copy_from_slice(read));
        }
        Ok(count)
    }

    /// What the host refuses is lost, as on any link.
    pub fn write(&mut self, train: &Train) {
        let _ = match train.packets() {
            [packet] if !self.offloads => rustix::io::write(&self.device, packet),
            [packet] => {
                // For one packet, a copy costs less than a write in pieces.
                let whole = &mut self.buffer[..offload::NOTE + packet.len()];
                whole[..offload::NOTE].fill(0);
                whole[offload::NOTE..].copy_from_slice(packet);
                rustix::io::write(&self.device, whole)
            }
            packets => {
                let head = train.head();
                let payloads = packets.iter().map(|packet| IoSlice::new(&packet[train.headers()..]));
                rustix::io::writev(
                    &self.device,
                    &Vec::from_iter([IoSlice::new(&head)].into_iter().chain(payloads)),
                )
            }
        };
    }
}

impl AsRawFd for Queue {
    fn as_raw_fd(&self) -> RawFd {
        self.device.as_raw_fd()
    }
}
