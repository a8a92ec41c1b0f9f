//! `understudy token` and `join`

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use control::home::{Home, MachineConfig};
use control::tokens::Token;
use wire::Role;

use crate::issue::Holder;
use crate::operator::with_cluster;

/// Where the package's units look for their daemons' folders.
const DAEMONS_FOLDERS: &str = "/etc/understudy";

/// Print a token with which one new machine, or operator, can join
#[derive(clap::Args)]
#[command(after_help = "\
Run it where `understudy init` was run. A token works once, and until then is as secret as a key.

Examples:
  understudy token node n4 --address 192.0.2.7 --rack r1
  ssh 192.0.2.9 understudy join $(understudy token gateway g2 --address 192.0.2.9 --unique-clients)")]
pub struct TokenArguments {
    #[command(flatten)]
    holder: Holder,
    /// How long it can be used for
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    ttl: Duration,
}

/// Make this machine part of a cluster: fetch its folder, and start its daemon
#[derive(clap::Args)]
#[command(after_help = "\
A daemon's folder goes in /etc/understudy/ROLE, and its systemd unit is enabled. An operator's goes in UNDERSTUDY_HOME.

Example:
  understudy join node.n4.AwDAAAIB_DkAwAACAvw5AMAAAgP8OV...")]
pub struct JoinArguments {
    /// From `understudy token`, or - to read it from standard input
    token: String,
    /// Put the folder here, and start nothing
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub fn token(home: &Home, TokenArguments { holder, ttl }: TokenArguments) -> Result<()> {
    let (holder, machine) = holder.describe()?;
    let role = holder.role();
    ensure!(
        matches!(role, Role::Node | Role::Gateway | Role::Admin | Role::Viewer),
        "only a node, a gateway, an admin or a viewer joins with a token: use `understudy issue {role}`"
    );
    ensure!(
        role != Role::Gateway || !machine.as_ref().is_some_and(MachineConfig::lacks_realm),
        "a gateway that serves other machines must declare their realm: add {}. \
         If it serves only its own machine, give a bare --clients",
        crate::gateway::REALM_OPTIONS
    );
    ensure!(ttl.as_secs() <= 30 * 24 * 3600, "give a --ttl of 30 days at most");
    // It is kept, so that `renew` finds it.
    let issued = Home::new(home.issued_folder().join(format!("{role}-{}", holder.name())))?;
    home.issue(holder, machine.as_ref(), &issued)?;
    let expires = SystemTime::now() + ttl;
    let (token, invitation) = Token::seal(holder, &issued, ttl)?;
    with_cluster(home, async |cluster| cluster.invite(&token, &invitation).await)?;
    tell!(
        "Before {}, run `understudy join` on {holder}'s machine, with:",
        humantime::format_rfc3339_seconds(expires)
    );
    say!("{token}");
    Ok(())
}

/// A dash stands for standard input.
pub fn read_token(token: String) -> Result<Token> {
    if token == "-" { std::io::read_to_string(std::io::stdin())? } else { token }.trim().parse()
}

pub fn join(own: Result<Home>, JoinArguments { token, out }: JoinArguments) -> Result<()> {
    let token = read_token(token)?;
    let (holder, role) = (token.holder, token.holder.role());
    ensure!(role != Role::Site, "that token is for a standby: give it to `understudy site add NAME --token`");
    let has_unit = role.is_daemon() && out.is_none() && Path::new("/run/systemd/system").exists();
    let home = match out {
        Some(folder) => Home::new(folder)?,
        None if role.is_daemon() => Home::new(Path::new(DAEMONS_FOLDERS).join(role.as_str()))?,
        None => own?,
    };
    let folder = home.path().display();
    ensure!(
        !home.holds_a_cluster(),
        "{folder} is in use, or is not yours: remove it, or name another with --out"
    );
    // The token is not used up for a folder that can't be made.
    control::home::create_private_folder(home.path())?;
    control::block_on(token.redeem(&home))?;
    if has_unit {
        let unit = format!("understudy-{role}");
        let started =
            Command::new("systemctl").args(["enable", "--now", &unit]).status().is_ok_and(|it| it.success());
        started.then_some(()).with_context(|| {
            format!("{folder} is ready, but {unit} did not start: see `journalctl -u {unit}`")
        })?;
        say!("{holder} has joined, and {unit} is running");
    } else if role.is_daemon() {
        say!(
            "{holder} has joined. Start it with: understudy {role} --home {folder} --data /var/lib/understudy/{role}"
        );
    } else {
        say!("{holder} has joined. Set UNDERSTUDY_HOME to {folder}");
    }
    Ok(())
}
