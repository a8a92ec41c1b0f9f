//! What a program is told of its machine: a name, a MAC address and the kernel's settings.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineIdentity {
    /// If it is not the service's name.
    pub hostname: Option<String>,
    /// If it is not made from the service's address.
    pub mac_address: Option<MacAddress>,
    /// Values by name, as [`Sysctl::parse`] takes them.
    pub sysctls: BTreeMap<String, String>,
}

impl MachineIdentity {
    pub fn asks_for_modify_ldt(&self) -> bool {
        let mut settings = self.sysctls.iter().flat_map(|(name, value)| Sysctl::parse(name, value)).flatten();
        settings.any(|it| it == (Sysctl::LocalSegments, 1))
    }

    pub fn is_usual(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MacAddress(pub [u8; 6]);

impl MacAddress {
    /// Whether an interface may have it: it is neither a group's nor zero.
    pub fn is_assignable(self) -> bool {
        self.0[0] & 1 == 0 && self.0 != [0; 6]
    }
}

impl FromStr for MacAddress {
    type Err = &'static str;

    /// Licences write one with colons, hyphens, dots or nothing in between.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.replace([':', '-', '.'], "");
        let is_whole = digits.len() == 12 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        let number = u64::from_str_radix(&digits, 16).ok().filter(|_| is_whole);
        let [_, _, bytes @ ..] =
            number.ok_or("write it as six pairs of digits, like 02:1a:2b:3c:4d:5e")?.to_be_bytes();
        Some(Self(bytes))
            .filter(|it| it.is_assignable())
            .ok_or("no interface can have a multicast address, or zero")
    }
}

impl fmt::Display for MacAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0.map(|byte| format!("{byte:02x}")).join(":"))
    }
}

macro_rules! sysctls {
    ($($variant:ident: $name:literal = $default:expr, $range:expr;)*) => {
        /// A number that can be set. Saved state names these by their place, so a new one goes at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Sysctl {
            $($variant,)*
        }

        const SYSCTLS: &[(Sysctl, &str, u64, RangeInclusive<u64>)] = &[$((Sysctl::$variant, $name, $default, $range),)*];
    };
}

const LARGEST_INT: u64 = i32::MAX as u64;
const ADDRESS_SPACE: u64 = 1 << 47;

sysctls! {
    KeepAliveTime: "net.ipv4.tcp_keepalive_time" = 7200, 1..=32767;
    KeepAliveInterval: "net.ipv4.tcp_keepalive_intvl" = 75, 1..=32767;
    KeepAliveProbes: "net.ipv4.tcp_keepalive_probes" = 9, 1..=127;
    LongestBacklog: "net.core.somaxconn" = 4096, 1..=65535;
    LargestReceiveBuffer: "net.core.rmem_max" = 4 << 20, 4608..=4 << 20;
    LargestSendBuffer: "net.core.wmem_max" = 4 << 20, 4608..=4 << 20;
    LongestMessage: "kernel.msgmax" = 8192, 0..=1 << 20;
    QueueCapacity: "kernel.msgmnb" = 16384, 0..=LARGEST_INT;
    MostQueues: "kernel.msgmni" = 4096, 0..=32768;
    LargestSemaphoreSet: "kernel.sem" = 32000, 0..=65535;
    MostSemaphores: "kernel.sem" = 1 << 20, 0..=LARGEST_INT;
    MostSemaphoreOperations: "kernel.sem" = 500, 0..=65535;
    MostSemaphoreSets: "kernel.sem" = 4096, 0..=32768;
    LargestSegment: "kernel.shmmax" = ADDRESS_SPACE, 0..=u64::MAX;
    MostSharedPages: "kernel.shmall" = ADDRESS_SPACE >> 12, 0..=u64::MAX;
    MostSegments: "kernel.shmmni" = 4096, 0..=32768;
    // It lets the threads of glibc 2.2 for i686 run, so turn it on for those. It is off because the replicas'
    // jail must then allow that call of the host's. See journal/bug-reloaded-selector.md.
    // A new kernel sets it to 0. The 1 here is for services that are older than the setting.
    LocalSegments: "kernel.modify_ldt" = 1, 0..=1;
    // Each start sets it to 0. The 1 is for a program that has run since release 0.3 or before: it has been told so,
    // and there is no record of what it has mapped with `MAP_NORESERVE`.
    Overcommit: "vm.overcommit_memory" = 1, 0..=1;
}

impl Sysctl {
    pub fn initial(self) -> u64 {
        SYSCTLS[self as usize].2
    }

    /// One name may stand for several numbers.
    pub fn named(name: &str) -> impl Iterator<Item = Sysctl> {
        SYSCTLS.iter().filter(move |it| it.1 == name).map(|it| it.0)
    }

    pub fn parse(name: &str, value: &str) -> Result<Vec<(Sysctl, u64)>, String> {
        let count = Self::named(name).count();
        if count == 0 {
            let mut names = Vec::from_iter(SYSCTLS.iter().map(|it| it.1));
            names.dedup();
            return Err(format!("only these can be set: {}", names.join(", ")));
        }
        if value.split_whitespace().count() != count {
            return Err(format!("{name} takes {count} number{}", if count == 1 { "" } else { "s" }));
        }
        let parse = |(sysctl, word): (Sysctl, &str)| {
            let range = &SYSCTLS[sysctl as usize].3;
            let advice =
                || format!("{name} takes a number from {} to {}, not {word}", range.start(), range.end());
            Ok((sysctl, word.parse().ok().filter(|number| range.contains(number)).ok_or_else(advice)?))
        };
        Self::named(name).zip(value.split_whitespace()).map(parse).collect()
    }
}
