//! The ways in which a gateway drops out while its machine, and any routing daemon there, go on.

use anyhow::Result;
use rustix::process::Signal;

use super::namespace::Tool;
use super::{Action, Lab, Machine, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum GatewayFault {
    /// SIGTERM
    Stop,
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Freeze,
    /// Its machine loses the network
    Cut,
    /// It loses the nodes, and keeps its clients
    CutFromNodes,
    /// It loses the nodes' packets of over 1,000 bytes
    LargePackets,
}

impl Lab {
    pub fn strike_gateway(&self, gateway: Machine, fault: GatewayFault) -> Result<()> {
        match fault {
            GatewayFault::Stop => self.signal_gateway(gateway, Signal::TERM),
            GatewayFault::Kill => self.signal_gateway(gateway, Signal::KILL),
            GatewayFault::Freeze => self.signal_gateway(gateway, Signal::STOP),
            GatewayFault::Cut => self.fault(Action::Isolate, &[gateway.into()]),
            GatewayFault::CutFromNodes => self.partition(&[gateway.into()], &[Target::Nodes]),
            GatewayFault::LargePackets => self.network(gateway)?.run(
                Tool::Nft,
                "table ip large {\nchain input {\ntype filter hook input priority 0;\n\
                 udp dport 7410 meta length > 1000 drop\n}\n}",
            ),
        }
    }

    /// Cuts them off from all other machines, as if they shared a rack. They keep their clients.
    pub fn cut_off_together(&self, together: [Machine; 2]) -> Result<()> {
        let others = self.layout().machines().into_iter().filter(|it| !together.contains(it));
        self.partition(&together.map(Target::from), &Vec::from_iter(others.map(Target::from)))
    }

    pub fn mend_gateway(&self, gateway: Machine, fault: GatewayFault) -> Result<()> {
        match fault {
            GatewayFault::Stop | GatewayFault::Kill => self.fault(Action::Restart, &[gateway.into()]),
            GatewayFault::Freeze => self.signal_gateway(gateway, Signal::CONT),
            GatewayFault::Cut | GatewayFault::CutFromNodes => self.fault(Action::Heal, &[gateway.into()]),
            GatewayFault::LargePackets => self.network(gateway)?.run(Tool::Nft, "delete table ip large"),
        }
    }
}
