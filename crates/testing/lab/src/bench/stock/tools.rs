//! The usual load tool for each stock server: `redis-benchmark`, `wrk`, `sysbench`, `memcaslap` and `pgbench`.
//! Any error that one reports fails the run.

use std::net::Ipv4Addr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::servers::Server;
use crate::bench::program::succeed;

/// A rate that no Redis falls far below.
const FIRST_PACE: f64 = 5000.0;
/// `pgbench` connects its clients one by one. That counts towards its time, though not against its rate.
const TO_CONNECT: Duration = Duration::from_millis(60);

pub struct Tool {
    pub server: Server,
    pub address: Ipv4Addr,
    pub connections: u16,
    pub threads: usize,
}

impl Tool {
    pub fn prepare(&self) -> Result<()> {
        match self.server {
            Server::Mariadb => self.sysbench("prepare").map(drop),
            Server::Postgres => self.pgbench("--initialize").map(drop),
            _ => Ok(()),
        }
    }

    /// Returns the rate that it reached.
    pub fn warm_up(&self, duration: Duration) -> Result<f64> {
        let (start, mut pace) = (Instant::now(), FIRST_PACE);
        while let Some(left) = duration.checked_sub(start.elapsed()) {
            pace = self.run(left, pace)?;
        }
        Ok(pace)
    }

    /// Returns requests a second. `redis-benchmark` is given a count and not a time, so it needs a `pace`.
    pub fn run(&self, duration: Duration, pace: f64) -> Result<f64> {
        let (Self { address, connections, threads, .. }, seconds) = (self, duration.as_secs().max(1));
        match self.server {
            Server::Redis => {
                let each = (pace * seconds as f64 / 2.0) as u64;
                let load =
                    format!("-t set,get -d 256 -r 100000 -n {each} -c {connections} --threads {threads}");
                let report = run(&format!("redis-benchmark -h {address} --csv {load}"))?;
                Ok(2.0
                    / (1.0 / number_after(&report, r#""SET",""#)?
                        + 1.0 / number_after(&report, r#""GET",""#)?))
            }
            Server::Nginx | Server::Tomcat => {
                let page = format!("http://{address}:{}/index.html", self.server.port());
                let report =
                    run(&format!("wrk -t{threads} -c{connections} -d{seconds} --timeout 60 {page}"))?;
                ensure!(!report.contains("Socket errors") && !report.contains("Non-2xx"), "{report}");
                number_after(&report, "Requests/sec:")
            }
            Server::Memcached => {
                // It wants as many for each thread.
                let threads = (1..=*threads).rfind(|it| usize::from(*connections) % it == 0).unwrap_or(1);
                let load = format!("-T {threads} -c {connections} -t {seconds}s -X 256 --verify=1");
                let report = run(&format!("memcaslap -s {address}:{} {load}", self.server.port()))?;
                ensure!(
                    number_after(&report, "verify_failed:")? == 0.0 && !report.contains("ERROR"),
                    "{report}"
                );
                number_after(&report, "TPS:")
            }
            Server::Postgres => {
                let seconds = seconds + (TO_CONNECT * u32::from(*connections)).as_secs();
                let load = format!("--select-only --no-vacuum -c {connections} -j {threads} -T {seconds}");
                number_after(&self.pgbench(&load)?, "tps =")
            }
            Server::Mariadb => {
                let report = self.sysbench(&format!("--threads={connections} --time={seconds} run"))?;
                Ok(number_after(&report, "queries:  ")? / number_after(&report, "total time:")?)
            }
        }
    }

    fn pgbench(&self, words: &str) -> Result<String> {
        run(&format!("pgbench -U postgres -h {} {words} postgres", self.address))
    }

    fn sysbench(&self, words: &str) -> Result<String> {
        let table = "--mysql-user=root --mysql-db=test --table-size=100000 --mysql-ignore-errors=0";
        run(&format!("sysbench oltp_point_select --mysql-host={} {table} {words}", self.address))
    }
}

pub fn run(line: &str) -> Result<String> {
    let mut words = line.split(' ');
    succeed(Command::new(words.next().expect("there is always one")).args(words))
}

fn number_after(report: &str, label: &str) -> Result<f64> {
    let rest = report.split_once(label).map_or("", |(_, rest)| rest.trim_start());
    let digits = rest.split(|letter: char| !letter.is_ascii_digit() && letter != '.').next();
    digits.and_then(|digits| digits.parse().ok()).with_context(|| format!("there is no {label} in {report}"))
}
