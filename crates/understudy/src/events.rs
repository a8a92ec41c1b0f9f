//! `understudy events`

use std::time::{Duration, SystemTime};

use anyhow::Result;
use control::events::Event;
use control::home::Home;
use control::time::Time;

use crate::operator::with_view;

const POLL: Duration = Duration::from_millis(250);

/// Show what has happened: failovers, handovers, moves, and changes of state
#[derive(clap::Args)]
#[command(after_help = "\
The latest 20,000 are kept, also through restarts. The control daemons' logs have them all.

Examples:
  understudy events --since 1h
  understudy events -f kv n3")]
pub struct Arguments {
    /// Only those of these services, nodes and other daemons
    #[arg(value_name = "NAME")]
    subjects: Vec<String>,
    /// Keep printing them as they come
    #[arg(long, short)]
    follow: bool,
    /// Only those that are at most this old
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Print an object on each line
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { subjects, follow, since, json }: Arguments) -> Result<()> {
    let mut after = since.and_then(|age| SystemTime::now().checked_sub(age)).map_or(Time(0), Time::from);
    with_view(home, async |cluster| {
        loop {
            for event in cluster.events(after).await? {
                after = event.time;
                if subjects.is_empty() || subjects.contains(&event.subject) {
                    let line = if json { serde_json::to_string(&event)? } else { describe(&event) };
                    crate::output::show(format!("{}\n", line.trim_end()))?;
                }
            }
            if !follow {
                return Ok(());
            }
            tokio::time::sleep(POLL).await;
        }
    })
}

fn describe(Event { time, kind, subject, detail }: &Event) -> String {
    format!("{time}   {subject:12} {:11} {detail}", kind.to_string())
}
