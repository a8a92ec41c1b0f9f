//! `understudy secret`

mod files;
mod setting;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Scope, Service, SpecDigest};
use control::home::Home;
use control::secret::{LARGEST, parse_name};
use control::time::Time;
use model::{ServiceName, ServiceSpec};
use serde::Serialize;

pub use self::files::{SecretOption, Secrets, Version, Wanted, parse_option};
use crate::operator::{cell, print_json, print_table, with_cluster};
use crate::overrides::OverrideOptions;
use crate::rollout::Pace;

/// Keep keys and passwords for services, which get them as files with --secret
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  understudy secret set tls-key key.pem
  understudy run web --secret tls-key:/etc/nginx/key.pem --reload HUP -- nginx")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Bring one to the services that use it, in batches and with no restart, and then store it
    Set(Setting),
    /// Delete one that no service uses
    Rm {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// List them, and never their contents
    Ls {
        /// Print an array of objects
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct Setting {
    #[arg(value_parser = parse_name)]
    name: String,
    /// The file with its contents, or - for standard input
    #[arg(default_value = "-")]
    file: PathBuf,
    #[command(flatten)]
    overrides: OverrideOptions,
    #[command(flatten)]
    pace: Pace,
}

#[derive(Default, Serialize)]
struct Listed {
    name: String,
    /// None if etcd has lost it.
    set: Option<Time>,
    services: Vec<ServiceName>,
    /// Those of them that have another version than etcd.
    differing: Vec<ServiceName>,
}

pub fn main(home: &Home, Arguments { command }: Arguments) -> Result<()> {
    match command {
        Command::Set(setting) => {
            let contents = read(&setting.file)?;
            with_cluster(home, async |cluster| setting.set(cluster, contents).await)
        }
        Command::Rm { name } => with_cluster(home, async |cluster| {
            let all = list(cluster).await?;
            let found = all.iter().find(|it| it.name == name);
            let found = found
                .with_context(|| format!("there is no secret {name}: `understudy secret ls` lists them"))?;
            if let [first, rest @ ..] = &found.services[..] {
                let others =
                    if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
                bail!(
                    "{name} is used by {first}{others}: take it away first, with `understudy update --secret none`"
                );
            }
            cluster.remove_secret(&name).await.map(|()| say!("{name} is removed"))
        }),
        Command::Ls { json } => with_cluster(home, async |cluster| {
            let all = list(cluster).await?;
            let row = |Listed { name, set, services, differing }| {
                let note = match (set, differing.len()) {
                    (None, _) => "only its services have it: set it again".to_owned(),
                    (_, 0) => String::new(),
                    (_, count) => format!("{count} with another version: `secret set` gives all the same"),
                };
                [name, cell(set), services.len().to_string(), note]
            };
            if json {
                print_json(&all)
            } else {
                print_table(["NAME", "SET", "SERVICES", "NOTES"], all.into_iter().map(row))
            }
        }),
    }
}

/// An error doesn't repeat the file's name, which may be the secret itself, typed in the wrong place.
fn read(file: &Path) -> Result<Vec<u8>> {
    let from: Box<dyn Read> = if file == Path::new("-") {
        ensure!(!io::stdin().is_terminal(), "name the file that has the secret, or pipe it in");
        Box::new(io::stdin())
    } else {
        Box::new(File::open(file).context("can't open the secret's file, which follows its name")?)
    };
    let mut contents = Vec::new();
    from.take(LARGEST as u64 + 1).read_to_end(&mut contents).context("can't read the secret")?;
    ensure!(
        contents.len() <= LARGEST,
        "a secret has at most {} KiB: bring a larger file with --copy",
        LARGEST >> 10
    );
    ensure!(
        !contents.is_empty(),
        "nothing is changed, since that secret is empty: has what makes it failed?"
    );
    Ok(contents)
}

async fn services_and_specs(cluster: &Cluster) -> Result<(Fleet, BTreeMap<SpecDigest, ServiceSpec>)> {
    let fleet = cluster.fleet(Scope::All).await?;
    fleet.require_all()?;
    let specs = cluster.specs(fleet.services.values()).await?;
    Ok((fleet, specs))
}

fn by_name(fleet: &Fleet) -> Vec<&Service> {
    let mut services = Vec::from_iter(fleet.services.values());
    services.sort_by_key(|it| it.name);
    services
}

async fn list(cluster: &Cluster) -> Result<Vec<Listed>> {
    let (stored, (fleet, specs)) = (cluster.secrets().await?, services_and_specs(cluster).await?);
    let mut all = BTreeMap::from_iter(stored.keys().map(|name| (name, Listed::default())));
    for service in by_name(&fleet) {
        for secret in &specs[&service.spec].program.secrets {
            let Listed { services, differing, .. } = all.entry(&secret.name).or_default();
            services.push(service.name);
            differing.extend((stored.get(&secret.name) != Some(&secret.version)).then_some(service.name));
            [services, differing].into_iter().for_each(Vec::dedup);
        }
    }
    let listed = |(name, it): (&String, _)| Listed {
        name: name.clone(),
        set: stored.get(name).map(|it| Time(it.time)),
        ..it
    };
    Ok(all.into_iter().map(listed).collect())
}
