//! What a program is told of its machine: a name, a MAC address and the kernel's settings.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Setting, Sysctl};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineIdentity {
    /// If it is not the service's name.
    pub hostname: Option<String>,
    /// If it is not made from the service's address.
    pub mac_address: Option<MacAddress>,
    /// Values by name, as [`Setting::parse`] takes them.
    pub sysctls: BTreeMap<String, String>,
}

impl MachineIdentity {
    pub fn asks_for_modify_ldt(&self) -> bool {
        self.settings().any(|it| it.numbers.contains(&(Sysctl::LocalSegments, 1)))
    }

    fn settings(&self) -> impl Iterator<Item = Setting> {
        self.sysctls.iter().flat_map(|(name, value)| Setting::parse(name, value))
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
