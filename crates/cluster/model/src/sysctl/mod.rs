//! The kernel's settings, as `/proc/sys` has them.
//!
//! A [`Sysctl`] is a number that the kernel acts on. The other settings are [`inert`]: they can be set and read
//! back, so that an old machine's start scripts and `sysctl.conf` work, and they change nothing.

mod inert;

use std::ops::RangeInclusive;

struct Row {
    sysctl: Sysctl,
    name: &'static str,
    initial: u64,
    /// The values that take effect as they are.
    honoured: RangeInclusive<u64>,
    /// Those that may be set. One that is not honoured acts as the nearest that is.
    allowed: RangeInclusive<u64>,
}

macro_rules! sysctls {
    ($($variant:ident: $name:literal = $initial:expr, $honoured:expr $(, of $allowed:expr)?;)*) => {
        /// Saved state names these by their place, so a new one goes at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Sysctl {
            $($variant,)*
        }

        const ROWS: &[Row] = &[$(Row {
            sysctl: Sysctl::$variant,
            name: $name,
            initial: $initial,
            honoured: $honoured,
            allowed: sysctls!(@last $honoured $(, $allowed)?),
        },)*];
    };
    (@last $only:expr) => { $only };
    (@last $first:expr, $last:expr) => { $last };
}

const LARGEST_INT: u64 = i32::MAX as u64;
const ADDRESS_SPACE: u64 = 1 << 47;
/// Of a value as text.
pub const LONGEST_VALUE: usize = 256;

sysctls! {
    KeepAliveTime: "net.ipv4.tcp_keepalive_time" = 7200, 1..=32767, of 1..=LARGEST_INT;
    KeepAliveInterval: "net.ipv4.tcp_keepalive_intvl" = 75, 1..=32767, of 1..=LARGEST_INT;
    KeepAliveProbes: "net.ipv4.tcp_keepalive_probes" = 9, 1..=127, of 1..=255;
    LongestBacklog: "net.core.somaxconn" = 4096, 1..=65535, of 0..=LARGEST_INT;
    LargestReceiveBuffer: "net.core.rmem_max" = 4 << 20, 4608..=4 << 20, of 2304..=LARGEST_INT;
    LargestSendBuffer: "net.core.wmem_max" = 4 << 20, 4608..=4 << 20, of 4608..=LARGEST_INT;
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
    // jail must then allow that call of the host's. See journal/bugs/reloaded-selector.md.
    // A new kernel sets it to 0. The 1 here is for services that are older than the setting.
    LocalSegments: "kernel.modify_ldt" = 1, 0..=1;
    // Each start sets it to 0. The 1 is for a program that has run since release 0.3 or before: it has been told so,
    // and there is no record of what it has mapped with `MAP_NORESERVE`.
    Overcommit: "vm.overcommit_memory" = 1, 0..=1, of 0..=2;
    // Each start raises it, as today's distributions do.
    MostMappings: "vm.max_map_count" = 65530, 0..=LARGEST_INT;
    MostAsynchronousRequests: "fs.aio-max-nr" = 65536, 0..=u64::MAX;
    HighestDescriptorLimit: "fs.nr_open" = 1 << 20, 64..=LARGEST_INT - 63;
    LargestPipe: "fs.pipe-max-size" = 1 << 20, 4096..=16 << 20, of 4096..=1 << 31;
    MostQueuedEvents: "fs.inotify.max_queued_events" = 16384, 0..=LARGEST_INT;
    MostWatchers: "fs.inotify.max_user_instances" = 128, 0..=LARGEST_INT;
    MostWatches: "fs.inotify.max_user_watches" = 65536, 0..=LARGEST_INT;
    UsualPosixCapacity: "fs.mqueue.msg_default" = 10, 1..=65536;
    LargestPosixCapacity: "fs.mqueue.msg_max" = 10, 1..=65536;
    UsualPosixMessage: "fs.mqueue.msgsize_default" = 8192, 128..=16 << 20;
    LongestPosixMessage: "fs.mqueue.msgsize_max" = 8192, 128..=16 << 20;
    MostPosixQueues: "fs.mqueue.queues_max" = 256, 0..=LARGEST_INT;
    PidLimit: "kernel.pid_max" = 1 << 22, 301..=1 << 22;
    MostThreads: "kernel.threads-max" = 32768, 1..=32768, of 1..=(1 << 30) - 1;
    FirstLocalPort: "net.ipv4.ip_local_port_range" = 32768, 1..=65535;
    LastLocalPort: "net.ipv4.ip_local_port_range" = 60999, 1..=65535;
    FirstUnprivilegedPort: "net.ipv4.ip_unprivileged_port_start" = 0, 0..=65535;
    OnlyIpv6: "net.ipv6.bindv6only" = 0, 0..=1;
    // Unlike Linux's, it also overrides a socket's own wish, for a program that counts on an MTU of 1,500.
    // Each start sets it to 0. The 1 is for a program that has run since release 0.3, which split every datagram.
    SplitsEveryDatagram: "net.ipv4.ip_no_pmtu_disc" = 1, 0..=1, of 0..=3;
}

impl Sysctl {
    pub fn initial(self) -> u64 {
        ROWS[self as usize].initial
    }

    /// One name may stand for several numbers.
    pub fn named(name: &str) -> impl Iterator<Item = Sysctl> {
        ROWS.iter().filter(move |row| row.name == name).map(|row| row.sysctl)
    }
}

/// Of all settings, each once.
pub fn names() -> impl Iterator<Item = &'static str> {
    ROWS.chunk_by(|one, other| one.name == other.name).map(|rows| rows[0].name).chain(inert::names())
}

pub use inert::initial as inert_value;

/// What a pattern such as `conf.{all,lo}.forwarding` stands for.
pub fn expand(pattern: &str) -> Vec<String> {
    let group = pattern.split_once('{').and_then(|(head, rest)| Some((head, rest.split_once('}')?)));
    let Some((head, (choices, tail))) = group else { return vec![pattern.to_owned()] };
    choices.split(',').flat_map(|choice| expand(&format!("{head}{choice}{tail}"))).collect()
}

/// A value that has been checked for its name.
#[derive(Debug, PartialEq, Eq)]
pub struct Setting {
    /// As it reads back.
    pub text: String,
    /// What the kernel is to act on.
    pub numbers: Vec<(Sysctl, u64)>,
    /// Whether the kernel will act as it says.
    pub is_honoured: bool,
    /// Whether release 0.3 would refuse it.
    pub is_new: bool,
}

impl Setting {
    pub fn parse(name: &str, value: &str) -> Result<Setting, String> {
        if value.len() > LONGEST_VALUE {
            return Err(format!("a value has at most {LONGEST_VALUE} bytes"));
        }
        let rows = Vec::from_iter(ROWS.iter().filter(|row| row.name == name));
        if rows.is_empty() {
            return inert::parse(name, value);
        }
        if value.split_whitespace().count() != rows.len() {
            return Err(how_many(name, rows.len()));
        }
        let parse = |(row, word): (&&Row, &str)| {
            let (least, most) = (row.allowed.start(), row.allowed.end());
            let number =
                number_in(word).and_then(|it| u64::try_from(it).ok()).filter(|it| row.allowed.contains(it));
            number.ok_or_else(|| format!("{name} takes a number from {least} to {most}, not {word}"))
        };
        let asked: Vec<u64> =
            rows.iter().zip(value.split_whitespace()).map(parse).collect::<Result<_, _>>()?;
        if rows[0].sysctl == Sysctl::FirstLocalPort && !asked.is_sorted() {
            return Err(format!("{name} takes the lower port first"));
        }
        let numbers =
            Vec::from_iter(rows.iter().zip(&asked).map(|(row, &asked)| match (row.sysctl, asked) {
                // The heuristic is nearer to strict accounting than granting everything is.
                (Sysctl::Overcommit, 2) => (row.sysctl, 0),
                _ => (row.sysctl, asked.clamp(*row.honoured.start(), *row.honoured.end())),
            }));
        let is_honoured = numbers.iter().map(|(_, number)| number).eq(&asked);
        let text = Vec::from_iter(asked.iter().map(u64::to_string)).join("\t");
        Ok(Setting {
            text,
            is_honoured,
            is_new: !is_honoured || rows[0].sysctl > Sysctl::Overcommit,
            numbers,
        })
    }
}

fn how_many(name: &str, count: usize) -> String {
    format!("{name} takes {count} number{}", if count == 1 { "" } else { "s" })
}

/// In decimal, or in hexadecimal after `0x`.
fn number_in(word: &str) -> Option<i128> {
    word.strip_prefix("0x").map_or_else(|| word.parse(), |digits| i128::from_str_radix(digits, 16)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_setting_has_one_name_and_honours_the_value_that_it_begins_with() {
        assert_eq!(names().count(), std::collections::BTreeSet::from_iter(names()).len());
        for name in names() {
            let numbers = Vec::from_iter(Sysctl::named(name).map(|it| it.initial().to_string())).join("\t");
            let initial = inert_value(name).unwrap_or(numbers);
            let setting = Setting::parse(name, &initial).unwrap();
            assert_eq!((setting.text, setting.is_honoured), (initial, true), "{name}");
        }
    }

    #[test]
    fn a_value_beyond_what_is_honoured_reads_back_and_acts_as_the_nearest() {
        let setting = Setting::parse("net.core.rmem_max", " 0x1000000\r\n").unwrap();
        let numbers = vec![(Sysctl::LargestReceiveBuffer, 4 << 20)];
        assert_eq!(setting, Setting { text: "16777216".into(), numbers, is_honoured: false, is_new: true });
        assert!(!Setting::parse("net.core.rmem_max", "9000").unwrap().is_new);
    }

    #[test]
    fn a_bad_setting_is_refused_with_its_cause() {
        for (name, value, cause) in [
            ("vm.swappiness", "low", "takes 1 number"),
            ("net.ipv4.tcp_rmem", "1 2 3 4", "takes 3 numbers"),
            ("net.ipv4.ip_local_port_range", "9000 80", "the lower port first"),
            ("net.ipv4.swappiness", "1", "Did you mean vm.swappiness?"),
            ("kernel.hostname", "old", "--hostname"),
        ] {
            assert!(Setting::parse(name, value).unwrap_err().contains(cause), "{name}");
        }
    }
}
