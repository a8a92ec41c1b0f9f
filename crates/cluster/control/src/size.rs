//! Numbers of bytes as operators write them, alike in a flag and in a file. Units are powers of 1024.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Reads a size such as `512M` or `1.5GiB`.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text);
    bytes.ok().filter(|bytes| *bytes > 0).ok_or("write a size such as 512M or 4G")
}

/// For a setting, which may also be a bare number.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(setting: D) -> Result<Option<u64>, D::Error> {
    let text = match toml::Value::deserialize(setting)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    parse_size(&text).map(Some).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::home::MachineConfig;

    #[test]
    fn sizes_are_read_as_docker_writes_them() {
        assert_eq!(
            ["4096", "64k", "512MB", "1.5GiB"].map(parse_size),
            [4096, 64 << 10, 512 << 20, 3 << 29].map(Ok)
        );
        assert!(
            ["", "0", "-1G", "G", "1X", "inf", "99999999999T"].map(parse_size).iter().all(Result::is_err)
        );
    }

    #[test]
    fn a_setting_means_what_its_flag_does() {
        let settings = "listen = '192.0.2.1:1'\nmemory = '4G'\nrebuild_rate = 1000";
        let machine: MachineConfig = toml::from_str(settings).unwrap();
        assert_eq!((machine.memory, machine.rebuild_rate), (parse_size("4G").ok(), Some(1000)));
    }
}
