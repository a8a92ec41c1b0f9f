//! `understudy run`

use std::time::Duration;

use anyhow::{Context, Result};
use control::client::Launch;
use control::health::State;
use control::home::Home;
use control::size::parse_size;
use control::status::ServiceStatus;
use image::BlobStore;
use sandbox::Signal;
use wire::{Durability, ProgramSpec, RestartPolicy, ServiceName, ServiceSpec};

use crate::health_options::HealthArguments;
use crate::operator::{cell, with_cluster};
use crate::overrides::{PathOptions, add_paths, parse_absolute_or_none};
use crate::program::{Inputs, ProgramOptions, scratch_blobs};
use crate::publish::{self, Ports};
use crate::secrets::{self, SecretOption, Secrets, Version, Wanted};

/// Run a program as a service, and return once all of its replicas hold it
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  understudy run kv -- redis-server --protected-mode no
  understudy run web --copy ./site:/srv --workdir /srv -- python3 -m http.server 80")]
pub struct Arguments {
    /// Forward a port on 127.0.0.1 to the service, for trying things by hand; repeatable
    // Lets a client with no route reach the service; its cost was not measured. Off because the forwarder is
    // one unprotected process, open to all on this machine. Use it only for trials. See
    // journal/decisions/second-executable.md.
    #[arg(long, short, value_name = "[LOCAL_PORT:]PORT")]
    publish: Vec<Ports>,
    #[command(flatten)]
    service: ServiceOptions,
}

#[derive(clap::Args)]
pub struct ServiceOptions {
    pub name: ServiceName,
    /// Fix the length of an epoch, such as 25ms; without it, epochs adapt
    // Saves CPU and bandwidth: at 25 ms Redis took 0.70 cores and 1.9 MB/s, against 1.20 and 3.6. Off because
    // its p99 was then 28.6 ms, against 2.2. Set it where latency matters less, or to compare with the
    // baseline. See journal/decisions/epochs.md and journal/runs/earlier-figures.md.
    #[arg(long, value_name = "DURATION", value_parser = parse_epoch)]
    epoch: Option<Duration>,
    /// Where an epoch must be before its output is released: in two machines' `memory`, or on their `disk`
    // `memory` saves about 0.3 ms at p50, and 0.3 of a core. It is off because a power cut of two machines
    // can then cost answers and connections. Choose it on disks that others keep busy, if that loss is
    // bearable. See journal/decisions/default-durability.md.
    #[arg(long, default_value_t)]
    durability: Durability,
    /// The service's address, in the cluster's service network or an added one [default: the next that is free]
    #[arg(long, value_name = "IPV4")]
    pub address: Option<std::net::Ipv4Addr>,
    /// Give it its copies and reserve its address, but run nothing and take no route until `understudy start`
    #[arg(long)]
    staged: bool,
    /// How long its program has to end at each stop, restart, update and removal, before SIGKILL [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = crate::lifecycle::parse_duration)]
    grace: Option<Duration>,
    #[command(flatten)]
    pub policies: Policies,
    #[command(flatten)]
    pub paths: PathOptions,
    #[command(flatten)]
    pub program: ProgramOptions,
}

/// The options that `update` can change while the program runs.
#[derive(clap::Args)]
#[group(args = ["restart", "connect_to", "replicas", "reserve", "label", "job", "archive", "standby", "stop_cmd", "secret", "reload", "reload_path"])]
pub struct Policies {
    /// What to do when the program ends by itself: never, on-failure or always [default: never]
    // Brings back a program that has ended, with no operator; how soon was not measured. Off because the new
    // run has lost the memory and connections, which should not pass unnoticed. Turn it on for a program that
    // recovers from its files. See journal/decisions/defaults.md.
    #[arg(long, value_name = "POLICY")]
    restart: Option<RestartPolicy>,
    /// It is meant to finish: an exit with 0 fails no update or rollout. --job=false takes that back
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    job: Option<bool>,
    /// Let it connect only to these, such as 192.0.2.7:5432, 10.1.0.0/16, any:443 or none; repeatable
    /// [default: anywhere but to the cluster's own daemons]
    // Keeps a program that is taken over from the rest of the network; its cost was not measured. Off because
    // only the operator knows what the program calls. Set it whenever you do. See journal/decisions/egress.md.
    #[arg(long, value_name = "NETWORK[:PORT]", value_delimiter = ',')]
    connect_to: Vec<wire::Destination>,
    /// On how many machines to keep it: 3 survive the loss of any one, and 5 of any two [default: 3]
    // Five cost two more copies, and twice the primary's traffic. Choose them for the few services that must
    // outlast a second failure. See journal/decisions/five-replicas.md.
    #[arg(long, value_name = "3|5")]
    replicas: Option<model::Replicas>,
    /// Set this much memory aside for each replica; without it, placement goes by measured use
    // Keeps room for a program that has yet to grow; the gain was not measured. Off because room that is
    // never used is lost to other services. Set it for one that starts small and grows large. See
    // journal/decisions/defaults.md.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub reserve: Option<u64>,
    /// Have the archive keep this much of its history, such as 24h, for `restore --at`; or none [default: none]
    // Lets it go back to any moment, within 10 s. Off because it needs an archive with room for about 3 GB an hour at
    // peak. Turn it on for any service whose state is in its memory. See journal/decisions/archive.md.
    #[arg(long, value_name = "DURATION", value_parser = parse_archive)]
    archive: Option<Duration>,
    /// Have this other cluster keep a copy, at most 10 s old, for `takeover`; or none [default: none]
    // Lets it outlive its site. Off because it needs a second cluster, and 0.4 MB/s of the link to that at peak. Turn it
    // on once `site add` has been run at both. See journal/decisions/standby-site.md.
    #[arg(long, value_name = "SITE")]
    standby: Option<model::SiteName>,
    /// Run this line of shell at each stop, restart and update, before the stop signal; or none [default: none]
    #[arg(long, value_name = "COMMAND", value_parser = parse_stop_command)]
    stop_cmd: Option<String>,
    /// Give it a secret as a file, which `understudy secret set` renews with no restart; repeatable. `none` takes away
    /// the earlier ones
    #[arg(long, value_name = "NAME:PATH", value_parser = secrets::parse_option)]
    pub secret: Vec<SecretOption>,
    /// Send it this signal when a secret, or a file under --reload-path, has changed; or none [default: none]
    #[arg(long, value_name = "SIGNAL", value_parser = parse_reload)]
    reload: Option<u8>,
    /// The program reads this file, or those in this folder, again while it runs, so a new copy takes no restart. Never
    /// name code or data. Saved, and repeatable. `none` forgets the earlier ones
    #[arg(long, value_name = "PATH", value_parser = parse_absolute_or_none)]
    reload_path: Vec<String>,
    /// Give it a label, by which -l picks it out; repeatable. KEY= takes one away
    #[arg(long, value_name = "KEY=VALUE", value_parser = model::Labels::parse_pair)]
    label: Vec<(String, String)>,
    #[command(flatten)]
    health: HealthArguments,
}

impl Policies {
    pub fn apply_to(&self, spec: &mut ServiceSpec) -> Result<()> {
        spec.restart = self.restart.unwrap_or(spec.restart);
        spec.is_job = self.job.unwrap_or(spec.is_job);
        spec.replicas = self.replicas.unwrap_or(spec.replicas);
        spec.archive = self.archive.or(spec.archive).filter(|it| !it.is_zero());
        spec.standby = self.standby.or(spec.standby).filter(|it| it.as_str() != "none");
        spec.stop_command = self.stop_cmd.clone().or(spec.stop_command.take()).filter(|it| it != "none");
        spec.reload = self.reload.or(spec.reload).filter(|it| *it != 0);
        let (named, most) = (self.connect_to.len(), wire::Destination::MOST);
        anyhow::ensure!(
            named <= most,
            "--connect-to names {named} destinations, and a service has at most {most}: join them into networks, such as 10.1.0.0/16"
        );
        add_paths(&self.reload_path, &mut spec.reload_paths);
        if !self.connect_to.is_empty() {
            spec.connect_to.clone_from(&self.connect_to);
        }
        self.health.apply_to(spec);
        spec.labels.set(&self.label).map_err(anyhow::Error::msg)
    }
}

impl ServiceOptions {
    /// Puts the program's files in `blobs`, and the list of them too.
    pub fn to_spec(&self, inputs: &mut Inputs, blobs: &BlobStore) -> Result<ServiceSpec> {
        self.spec_around(self.program.to_stowed_spec(inputs, blobs)?)
    }

    pub fn spec_around(&self, program: ProgramSpec) -> Result<ServiceSpec> {
        let mut spec = ServiceSpec {
            program,
            epoch: self.epoch,
            durability: self.durability,
            grace: self.grace,
            ..ServiceSpec::default()
        };
        self.policies.apply_to(&mut spec)?;
        self.paths.apply_to(&mut spec.named_paths);
        (spec.millicores, spec.program.is_staged) = (self.program.millicores, self.staged);
        Ok(spec)
    }

    /// A spec lacks them until the cluster has been asked. Only `secret set` gives a service another version of one that
    /// it has, so that none comes back which was undone.
    pub fn secrets(&self, own: &[model::SecretFile]) -> Vec<Wanted> {
        let mut wanted = Wanted::all(&[], &self.policies.secret);
        wanted
            .iter_mut()
            .filter(|it| own.iter().any(|own| own.name == it.name))
            .for_each(|it| it.version = Version::Own);
        wanted
    }

    pub fn to_launch<'a>(&self, spec: &'a ServiceSpec) -> Launch<'a> {
        Launch { name: self.name, spec, reserve: self.policies.reserve.unwrap_or(0), address: self.address }
    }
}

pub fn main(home: &Home, Arguments { publish, service }: Arguments) -> Result<()> {
    let listeners = publish.iter().map(Ports::listen).collect::<Result<Vec<_>>>()?;
    let (blobs, _folder) = scratch_blobs()?;
    let mut spec = service.to_spec(&mut Inputs::default(), &blobs)?;
    let status = with_cluster(home, async |cluster| {
        Secrets::new(cluster, &blobs).lay(&service.secrets(&[]), None, &mut spec).await?;
        let (launch, mut outcome) = (service.to_launch(&spec), None);
        cluster.launch(&[launch], &blobs, |(_, status)| outcome = Some(status)).await?;
        outcome.context("nothing was started")?
    })?;

    let (name, address) = (status.name, status.address);
    status
        .archive_trouble
        .iter()
        .chain(&status.standby_trouble)
        .for_each(|trouble| tell!("warning: {trouble}"));
    if status.state == State::Exited {
        say!("{name} has already finished: `understudy logs {name}` shows its output");
        return Ok(());
    }
    say_if_staged(&status);
    if !status.staged {
        say!(
            "{name} is protected at {address}: primary {}, backups {}",
            cell(status.primary),
            cell(status.backups)
        );
    }
    publish
        .iter()
        .zip(listeners)
        .try_for_each(|(ports, listener)| publish::spawn(home, name, *ports, listener))
}

/// Its state alone would suggest that it serves.
pub fn say_if_staged(&ServiceStatus { name, address, staged, .. }: &ServiceStatus) {
    if staged {
        say!(
            "{name} is staged, and takes `cp` and `exec`. `understudy start {name}` takes {address}, and runs it"
        );
    }
}

/// Zero stands for none.
fn parse_reload(text: &str) -> Result<u8, &'static str> {
    let signal = text.parse::<Signal>().ok().filter(|it| ![Signal::SIGKILL, Signal::SIGSTOP].contains(it));
    let number = if text == "none" { Some(0) } else { signal.map(|it| it.number() as u8) };
    number.ok_or("give a signal that the program handles, such as HUP, or none")
}

fn parse_stop_command(text: &str) -> Result<String, String> {
    match !text.trim().is_empty() && text.len() <= model::Check::LONGEST {
        true => Ok(text.to_owned()),
        false => Err(format!("give a command of up to {} bytes, or none", model::Check::LONGEST)),
    }
}

/// Zero stands for none.
fn parse_archive(text: &str) -> Result<Duration, &'static str> {
    let sensible = Duration::from_secs(60)..=Duration::from_secs(366 * 24 * 3600);
    let length = if matches!(text, "none" | "0") {
        Some(Duration::ZERO)
    } else {
        humantime::parse_duration(text).ok()
    };
    length
        .filter(|it| it.is_zero() || sensible.contains(it))
        .ok_or("give a duration from 1m to 366d, such as 24h, or none")
}

fn parse_epoch(text: &str) -> Result<Duration, &'static str> {
    let sensible = Duration::from_micros(100)..=Duration::from_secs(10);
    let epoch = humantime::parse_duration(text).ok().filter(|epoch| sensible.contains(epoch));
    epoch.ok_or("give a duration from 100us to 10s, such as 25ms")
}
