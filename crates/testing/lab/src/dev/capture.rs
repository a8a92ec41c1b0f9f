//! Packet captures, taken where packets enter the switch: so they go on when a gateway is restarted.

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStderr, Command, Stdio};

use anyhow::{Context, Result, ensure};
use control::home::DEFAULT_SERVICE_NETWORK;
use rustix::process::{Pid, Signal, kill_process};

use super::{Lab, Target};

const HEADERS: u32 = 96;
const WHOLE_PACKETS: u32 = 2048;

/// A running `tcpdump`. It ends with the cluster at the latest.
pub struct Capture {
    tcpdump: Child,
    remarks: Lines<BufReader<ChildStderr>>,
}

impl Lab {
    /// Records every packet that a gateway lets out to a client.
    pub fn capture_output(&self, file: &Path) -> Result<Capture> {
        self.capture(file, WHOLE_PACKETS, &format!("src net {DEFAULT_SERVICE_NETWORK}"))
    }

    /// Records the headers of what clients send, and of the tunnels on the gateways' other side.
    pub fn capture_surroundings(&self, file: &Path) -> Result<Capture> {
        let gateways =
            self.layout().resolve(Target::Gateways)?.into_iter().map(|it| self.layout().address(it));
        let tunnels: String = gateways.map(|gateway| format!(" or (udp and host {gateway})")).collect();
        self.capture(file, HEADERS, &format!("dst net {DEFAULT_SERVICE_NETWORK}{tunnels}"))
    }

    fn capture(&self, file: &Path, length: u32, filter: &str) -> Result<Capture> {
        let mut command = Command::new("tcpdump");
        command.args(["-Z", "root", "-i", "any", "-B", "65536", "-s", &length.to_string(), "-w"]).arg(file);
        command.arg(format!("inbound and ({filter})")).stdin(Stdio::null()).stderr(Stdio::piped());
        let mut tcpdump =
            self.switch()?.0.within(|| command.spawn().context("can't run tcpdump: install it"))?;
        self.adopt(tcpdump.id())?;
        let mut remarks = BufReader::new(tcpdump.stderr.take().expect("it is piped")).lines();
        let mut said = Vec::new();
        while said.last().is_none_or(|line: &String| !line.contains("listening on")) {
            said.push(remarks.next().with_context(|| format!("tcpdump failed: {}", said.join("; ")))??);
        }
        Ok(Capture { tcpdump, remarks })
    }
}

impl Capture {
    /// Closes the file, and returns how many packets were missed for lack of time.
    pub fn finish(mut self) -> Result<u64> {
        kill_process(Pid::from_child(&self.tcpdump), Signal::INT)?;
        let missed =
            |line: String| line.strip_suffix(" dropped by kernel")?.split(' ').next()?.parse::<u64>().ok();
        let missed = self.remarks.map_while(Result::ok).filter_map(missed).sum();
        ensure!(self.tcpdump.wait()?.success(), "tcpdump failed: is the disk full?");
        Ok(missed)
    }
}
