//! `understudy secret`

mod files;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Scope, Service, SpecDigest};
use control::home::Home;
use control::secret::{LARGEST, NewSecret, parse_name};
use control::time::Time;
use model::{ServiceName, ServiceSpec};
use serde::Serialize;

pub use self::files::{SecretOption, Secrets, Version, Wanted, parse_option};
use crate::lifecycle::Grace;
use crate::operator::{cell, print_json, print_table, with_cluster};
use crate::overrides::OverrideOptions;
use crate::program::scratch_blobs;
use crate::reloads;
use crate::rollout::{Pace, Place, Rollout, Step, require_no_restart};
use crate::update::{keep_unchanged_files, lacks_its_files};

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
    /// Store one, and bring it to the services that use it: in batches, and with no restart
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
            let secret = NewSecret { name: setting.name.clone(), contents: read(&setting.file)? };
            with_cluster(home, async |cluster| set(cluster, &secret, &setting).await)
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
                    (_, count) => format!("{count} with another version: set it again"),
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

async fn set(
    cluster: &Cluster,
    secret: &NewSecret,
    Setting { name, overrides, pace, .. }: &Setting,
) -> Result<()> {
    let ((blobs, _folder), (fleet, specs)) = (scratch_blobs()?, services_and_specs(cluster).await?);
    let (fleet, blobs, mut users) = (&fleet, &blobs, by_name(&fleet));
    users.retain(|it| {
        it.history.remove_by.is_none() && specs[&it.spec].program.secrets.iter().any(|it| it.name == *name)
    });
    users.iter().try_for_each(|service| fleet.require_latest(service))?;
    cluster.set_secret(secret).await?;
    say!("{name} is set");
    if users.is_empty() {
        return Ok(());
    }
    let (mut secrets, mut revised) = (Secrets::new(cluster, blobs), Vec::new());
    for &service in &users {
        let old = &specs[&service.spec];
        let (mut new, mut wanted) = (old.clone(), Wanted::all(&old.program.secrets, &[]));
        wanted.iter_mut().filter(|it| it.name == *name).for_each(|it| it.version = Version::Stored);
        secrets.lay(&wanted, Some((fleet, service, old)), &mut new).await?;
        keep_unchanged_files(cluster, fleet, service, old, &mut new, blobs).await?;
        overrides.paths.apply_to(&mut new.named_paths);
        overrides.apply_to(old, &mut new, lacks_its_files(fleet, service));
        reloads::spare_restart(old, &mut new, blobs)?;
        revised.push(new);
    }
    let steps = users.iter().zip(&revised).map(|(service, new)| Step {
        place: Place(None),
        service,
        old: &specs[&service.spec],
        new,
        reserve: service.reserve,
    });
    let (unchanged, steps): (Vec<_>, Vec<_>) = steps.partition(|step| step.is_done(fleet));
    require_no_restart(fleet, &steps, "`understudy update` with --secret and ")?;
    let (steps, unchanged, grace) = (&steps, &unchanged, Grace { grace: None });
    let rollout =
        Rollout { cluster, fleet, steps, unchanged, pace: *pace, grace, allows_restart: false, blobs };
    rollout.rehearse().await?;
    rollout.run("").await?;
    say!("{} updated, {} unchanged", steps.len(), unchanged.len());
    Ok(())
}
