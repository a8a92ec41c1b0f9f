//! The options that say how a program's health is checked, which `run` and `update` share.

use std::time::Duration;

use model::{Check, HealthOptions, OnUnhealthy, ServiceSpec};

use crate::lifecycle::parse_duration;

#[derive(clap::Args)]
#[command(next_help_heading = "Health")]
pub struct HealthArguments {
    /// Check it with tcp:PORT[,send=TEXT,expect=TEXT] or http:PORT/PATH. `none` checks nothing, and `default` goes back
    /// to the image's HEALTHCHECK, or to watching that it listens and reads
    // Notices a wrong answer, and a hang while no client is there. Off because only the operator knows a request
    // that does no harm. Set it whenever you do. See journal/decisions/health.md.
    #[arg(long, value_name = "CHECK", value_parser = parse_check)]
    health: Option<Choice>,
    /// Check it with a shell command, which runs beside the program and must exit with 0
    #[arg(long, value_name = "COMMAND", conflicts_with = "health", value_parser = parse_command)]
    health_cmd: Option<Choice>,
    /// From one check to the next [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    health_interval: Option<Duration>,
    /// A check that takes longer has failed [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    health_timeout: Option<Duration>,
    /// How many checks in a row must fail [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1000))]
    health_retries: Option<u32>,
    /// How long a program has to pass its first check, before failures count [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    health_start_period: Option<Duration>,
    /// What to do when it is unhealthy: report, or restart, which loses its memory [default: report]
    // Brings back a hung program with no operator. Off because a restart destroys what was only in memory, and the
    // evidence. Turn it on for a program that recovers from its files. See journal/decisions/health.md.
    #[arg(long, value_name = "ACTION")]
    on_unhealthy: Option<OnUnhealthy>,
}

/// Nothing stands for the default.
#[derive(Clone)]
struct Choice(Option<Check>);

impl HealthArguments {
    /// Changes what these options name, and nothing else.
    pub fn apply_to(&self, spec: &mut ServiceSpec) {
        let named = HealthOptions {
            check: None,
            interval: self.health_interval,
            timeout: self.health_timeout,
            retries: self.health_retries,
            start_period: self.health_start_period,
        };
        spec.health = named.or(&spec.health);
        if let Some(Choice(check)) = self.health.as_ref().or(self.health_cmd.as_ref()) {
            spec.health.check.clone_from(check);
        }
        spec.on_unhealthy = self.on_unhealthy.unwrap_or(spec.on_unhealthy);
    }
}

fn parse_check(text: &str) -> Result<Choice, String> {
    (text != "default").then(|| text.parse()).transpose().map(Choice)
}

fn parse_command(text: &str) -> Result<Choice, String> {
    match !text.trim().is_empty() && text.len() <= Check::LONGEST {
        true => Ok(Choice(Some(Check::Shell(text.to_owned())))),
        false => Err(format!("give a command of up to {} bytes, or `--health none`", Check::LONGEST)),
    }
}

fn parse_period(text: &str) -> Result<Duration, &'static str> {
    parse_duration(text)
        .ok()
        .filter(|it| *it >= HealthOptions::SHORTEST)
        .ok_or("give a duration from 100ms to a day, such as 5s")
}
