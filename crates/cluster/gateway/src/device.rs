//! The TUN device that clients' packets are routed to.

use std::process::Command;

use anyhow::{Context, ensure};
use ipnet::Ipv4Net;
use tun_rs::{DeviceBuilder, SyncDevice};
use wire::traffic::MTU;

/// Room for the packets that arrive while the gateway is off its core.
const QUEUE_LENGTH: u32 = 16_384;

/// The device and its route outlive the process. While the gateway restarts, clients' packets are then
/// dropped, and neither refused nor sent along the default route.
pub(crate) fn open(name: &str, services: Ipv4Net) -> anyhow::Result<SyncDevice> {
    let device =
        DeviceBuilder::new().name(name).mtu(MTU).tx_queue_len(QUEUE_LENGTH).build_sync().with_context(
            || format!("can't make the device {name}: a gateway needs CAP_NET_ADMIN and /dev/net/tun"),
        )?;
    device.persist()?;
    device.set_nonblocking(true)?;
    let routed = Command::new("ip")
        .args(["route", "replace", &services.trunc().to_string(), "dev", name])
        .output()
        .context("can't run `ip`: install iproute2")?;
    ensure!(
        routed.status.success(),
        "can't route {services} to {name}: {}",
        String::from_utf8_lossy(&routed.stderr).trim()
    );
    Ok(device)
}
