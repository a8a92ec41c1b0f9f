//! Sizes and rates as operators write them, alike in a flag and in a file. Units of bytes are powers of 1024.
//!
//! Each has a floor that no number reaches whose unit was forgotten.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

const MEBIBYTE: u64 = 1 << 20;
/// Less holds no replica.
const LEAST_OF_A_NODE: u64 = 64 * MEBIBYTE;
/// In bytes a second.
pub const LEAST_RATE: u64 = MEBIBYTE;
/// A number beyond this was meant as bits.
const MOST_MEGABITS: u64 = 10_000_000;

/// Reads a size such as `512M` or `1.5 GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    size_of_at_least(text, MEBIBYTE)
}

pub fn parse_node_memory(text: &str) -> Result<u64, String> {
    size_of_at_least(text, LEAST_OF_A_NODE)
}

fn size_of_at_least(text: &str, least: u64) -> Result<u64, String> {
    match bytes(text).ok_or("write a size such as 512M or 4G")? {
        size if size >= least => Ok(size),
        size => Err(format!(
            "that is {size} bytes, and the least is {}M: give a unit, as in 512M or 4G",
            least >> 20
        )),
    }
}

/// Reads bytes a second from `150M`, `150 MB/s` or `1 Gbit/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let rate = bits_a_second(text).map(|bits| bits / 8).or_else(|| bytes(without_time(text).unwrap_or(text)));
    match rate.ok_or("write a rate such as 150 MB/s or 1 Gbit/s")? {
        rate @ LEAST_RATE.. => Ok(rate),
        rate => Err(format!(
            "that is {rate} bytes a second, and the least is 1 MB/s: give a unit, as in \"150 MB/s\""
        )),
    }
}

/// Reads a link's megabits a second from `1000`, `10G` or `10 Gbit/s`.
pub fn parse_megabits(text: &str) -> Result<u32, String> {
    let bits = match text.trim() {
        bare if bare.ends_with(|it: char| it.is_ascii_digit()) => bits_a_second(&format!("{bare}Mbit")),
        text => bits_a_second(text).or_else(|| bits_a_second(&format!("{text}bit"))),
    };
    match bits.map(|bits| bits / 1_000_000) {
        Some(megabits @ 1..=MOST_MEGABITS) => Ok(megabits as u32),
        _ => Err("give at least 1 megabit a second, as in 1000 or \"10 Gbit/s\"".to_owned()),
    }
}

fn bytes(text: &str) -> Option<u64> {
    parse_size::Config::new().with_binary().parse_size(text.trim()).ok()
}

/// As networks count them, in powers of 1000. `Mb/s` is bits, but `mb/s` is taken for bytes, as `mb` is.
fn bits_a_second(text: &str) -> Option<u64> {
    let (text, amount) = (text.trim(), without_time(text));
    let spelt_out = amount.unwrap_or(text).to_lowercase();
    let short = amount.and_then(|it| it.strip_suffix('b'));
    let short = short.filter(|it| it.ends_with(char::is_uppercase) || text.ends_with("bps"));
    let number = spelt_out.trim_end_matches('s').strip_suffix("bit").or(short)?;
    parse_size::Config::new().with_byte_suffix(parse_size::ByteSuffix::Deny).parse_size(number).ok()
}

fn without_time(rate: &str) -> Option<&str> {
    ["/s", "/sec", "ps"].iter().find_map(|suffix| rate.trim().strip_suffix(suffix))
}

/// A setting may also be a bare number.
fn setting<'de, D: Deserializer<'de>, T>(
    from: D,
    parse: fn(&str) -> Result<T, String>,
) -> Result<Option<T>, D::Error> {
    let text = match toml::Value::deserialize(from)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    parse(&text).map(Some).map_err(D::Error::custom)
}

pub(crate) fn node_memory<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    setting(from, parse_node_memory)
}

pub(crate) fn rate<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    setting(from, parse_rate)
}

pub(crate) fn megabits<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u32>, D::Error> {
    setting(from, parse_megabits)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::home::MachineConfig;

    #[test]
    fn sizes_are_read_as_docker_writes_them() {
        assert_eq!(
            ["4194304", "2048k", "512MB", "1.5GiB", "20 G"].map(parse_size),
            [4 << 20, 2 << 20, 512 << 20, 3 << 29, 20 << 30].map(Ok)
        );
        for text in ["", "0", "20", "64k", "-1G", "G", "1X", "1,5G", "inf", "99999999999T"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn rates_are_read_in_bytes_or_in_bits() {
        for text in ["150M", "150 MB/s", "150MiB/s", "150 mb/s", "150MBps"] {
            assert_eq!(parse_rate(text), Ok(150 << 20), "{text}");
        }
        for text in ["1 Gbit/s", "1Gbit", "1000 Mb/s", "1 Gbps", "1gbps", "1000 MBit/s"] {
            assert_eq!((parse_rate(text), parse_megabits(text)), (Ok(125_000_000), Ok(1000)), "{text}");
        }
        assert_eq!(["1000", "2.5G"].map(parse_megabits), [Ok(1000), Ok(2500)]);
        assert!(["0", "10 GB/s", "10000000000"].map(parse_megabits).iter().all(Result::is_err));
    }

    #[test]
    fn a_setting_means_what_its_flag_does_and_one_without_its_unit_is_refused_with_its_line() {
        let read = |line: &str| toml::from_str::<MachineConfig>(&format!("listen = '192.0.2.1:1'\n{line}"));
        let machine = read("memory = '4G'\nrebuild_rate = 2_000_000\nlink_mbit = 100").unwrap();
        assert_eq!(
            (machine.memory, machine.rebuild_rate, machine.link_mbit),
            (Some(4 << 30), Some(2_000_000), Some(100))
        );
        for line in ["rebuild_rate = 150", "memory = 48", "link_mbit = 0"] {
            let error = read(line).unwrap_err().to_string();
            assert!(error.contains("line 2") && error.contains("least"), "{error}");
        }
    }
}
