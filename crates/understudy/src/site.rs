//! `understudy site`

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, Origin};
use control::fleet::{Fleet, Scope};
use control::home::{Home, replace_file};
use control::sites::{Followed, RENEWAL_FILE};
use control::time::Time;
use control::tokens::Token;
use model::SiteName;
use serde::Serialize;
use wire::Role;

use crate::operator::{cell, print_json, print_table, with_cluster, with_view};

const TOKENS_LIFE: Duration = Duration::from_secs(3600);

/// Add, remove or list the other clusters that keep copies of these services, or whose services this one keeps
#[derive(clap::Args)]
#[command(after_help = "\
Example, in which west becomes the standby of east:
  understudy site add west                  # at east, where `understudy init` was run. It prints a token
  understudy site add east --token -        # at west, with that token on standard input
  understudy update kv --standby west       # at east")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a token that makes another cluster a standby of this one; or with --token, become the standby of another.
    /// Do both again to renew the standby's certificate
    Add {
        /// What this cluster is to call the other
        site: SiteName,
        /// What `site add` has printed at the other site, or - to read it from standard input
        #[arg(long)]
        token: Option<String>,
        /// The archive that is to keep the copies, if this cluster has several
        #[arg(long, value_name = "NAME", requires = "token")]
        archive: Option<String>,
    },
    /// Revoke a standby for good, or stop being the standby of a site
    Rm {
        site: SiteName,
        /// Do so though services still count on it. Say so only if that site is off for good, or its key is stolen
        // Gets rid of a site that will never answer. Off because each side then forgets what the other has taken over.
        // Turn it on once the other is gone. See journal/decisions/standby-site.md.
        #[arg(long)]
        site_is_off: bool,
        /// Delete this cluster's copies of that site's services, though they could be taken over. They may be the last
        // Frees the archive of a site that is given up. Off because a lost site's services are then lost for good. Turn
        // it on once you have seen the list. See journal/bugs/site-rm-deletes-copies.md.
        #[arg(long, requires = "site_is_off")]
        delete_copies: bool,
    },
    /// List them, with how many services each has copies of
    Ls {
        /// Print an array of objects
        #[arg(long)]
        json: bool,
    },
}

/// Scripts depend on these fields.
#[derive(Serialize)]
struct Listed {
    name: SiteName,
    /// A `standby` keeps copies of this cluster's services, and this cluster keeps those of an `origin`.
    role: &'static str,
    services: usize,
    heard: Option<String>,
    trouble: Option<String>,
    /// These are an origin's.
    archive: Option<String>,
    taken: Option<usize>,
    expires: Option<String>,
}

pub fn main(home: &Home, Arguments { command }: Arguments) -> Result<()> {
    match command {
        Command::Add { site, token: None, .. } => with_cluster(home, async |it| invite(it, home, site).await),
        Command::Add { site, token: Some(token), archive } => {
            let token = crate::join::read_token(token)?;
            with_cluster(home, async |it| follow(it, site, &token, archive).await)
        }
        Command::Rm { site, site_is_off, delete_copies } => {
            with_cluster(home, async |it| remove(it, site, site_is_off, delete_copies).await)
        }
        Command::Ls { json } => with_view(home, async |it| list(it, json).await),
    }
}

async fn invite(cluster: &Cluster, home: &Home, site: SiteName) -> Result<()> {
    ensure!(site.as_str() != "none", "`--standby none` means no site: choose another name");
    let fleet = cluster.fleet(Scope::All).await?;
    // The key is left only in the invitation, which the token seals.
    let (token, invitation) = {
        let folder = files::temporary_folder_in(home.path())
            .context("run this as the owner of the cluster's folder")?;
        let issued = Home::new(folder.path())?;
        home.issue(site.into(), None, &issued)?;
        if fleet.sites.get(&site).is_some_and(|it| it.archive.is_some()) {
            replace_file(&issued.path().join(RENEWAL_FILE), b"")?;
        }
        Token::seal(site.into(), &issued, TOKENS_LIFE)?
    };
    cluster.add_standby(site).await?;
    cluster.invite(&token, &invitation).await?;
    tell!(
        "Within an hour, run `understudy site add NAME --token -` at {site}, with a name for this cluster, and this token. \
         It works once, and until then is as secret as a key:"
    );
    say!("{token}");
    Ok(())
}

async fn follow(cluster: &Cluster, site: SiteName, token: &Token, archive: Option<String>) -> Result<()> {
    ensure!(token.holder.role() == Role::Site, "that token is not from `understudy site add`");
    let fleet = cluster.fleet(Scope::All).await?;
    let (followed, mut failures) = cluster.followed(&fleet).await;
    let known = followed.into_iter().map(|(origin, _)| origin).find(|it| it.site == site);
    let origin = match (known, archive, &Vec::from_iter(fleet.archives.keys())[..]) {
        (Some(known), Some(archive), _) if known.archive.0.name() != archive => {
            bail!("the {} has the copies of {site}, and only one may", known.archive.0)
        }
        (Some(known), ..) => known,
        _ if !failures.is_empty() => return Err(failures.remove(0)),
        (None, Some(archive), _) => Origin::at(&fleet, site, &archive)?,
        (None, None, [only]) => Origin::at(&fleet, site, only)?,
        (None, None, []) => {
            bail!("this cluster has no archive to keep the copies: see `understudy issue archive`")
        }
        (None, None, all) => {
            bail!("name the archive that is to keep the copies, with --archive: {}", cell(all))
        }
    };
    cluster.follow(origin, token).await?;
    say!(
        "The {} keeps a copy of each service of {site} that has --standby {}.",
        origin.archive.0,
        token.holder.name()
    );
    Ok(())
}

/// A site may be both a standby and an origin. The wait for it then ends without touching its copies.
async fn remove(cluster: &Cluster, site: SiteName, is_off: bool, delete_copies: bool) -> Result<()> {
    let fleet = cluster.fleet(Scope::All).await?;
    let (followed, failures) = cluster.followed(&fleet).await;
    failures.iter().for_each(|failure| tell!("warning: {failure:#}"));
    let mut followed = followed.into_iter().find(|(it, _)| it.site == site);
    let bound =
        Vec::from_iter(fleet.services.values().filter(|it| it.bond() == Some(site)).map(|it| it.name));
    let is_standby = fleet.sites.contains_key(&site) || !bound.is_empty();
    ensure!(is_standby || followed.is_some(), "there is no site {site}: `understudy site ls` lists them");
    ensure!(
        is_off || bound.is_empty(),
        "{site} is the standby of {}: give those `--standby none` while it is in touch, or add --site-is-off",
        cell(bound)
    );
    if let Some(taken) = fleet.taken.get(&site).filter(|it| is_standby && !is_off && !it.is_empty()) {
        bail!(
            "{site} has taken over {}, which could then start here too. If it is off for good, add --site-is-off",
            cell(taken)
        );
    }
    if is_standby && !is_off {
        cluster.require_released_by(site).await?;
    }
    if let Some((origin, known)) = followed.as_ref().filter(|_| !delete_copies) {
        match objection(cluster, *origin, known, is_off && !is_standby).await? {
            Some(why) if !is_standby => bail!("nothing is deleted, since {why}"),
            Some(why) => {
                tell!("note: this cluster stays the standby of {site}, since {why}");
                followed = None;
            }
            None => {}
        }
    }
    if is_standby {
        crate::revoke::revoke(cluster, site.into()).await?;
    }
    if let Some((origin, _)) = followed {
        cluster.stop_following(origin).await?;
        say!("the copies of {site} are deleted");
    }
    Ok(())
}

/// What speaks against deleting all that an archive has of a site, with the words that overrule it.
async fn objection(
    cluster: &Cluster,
    origin: Origin,
    followed: &Followed,
    is_off: bool,
) -> Result<Option<String>> {
    let site = origin.site;
    let deletion = format!("`understudy site rm {site} --site-is-off --delete-copies` deletes");
    if followed.cluster.is_none() {
        let why = cell(followed.trouble.as_ref());
        return Ok(Some(format!(
            "the archive can't tell what it has of {site}: {why}. {deletion} that all the same"
        )));
    }
    let copies = cluster.standby_copies(origin).await?.into_iter().filter(|it| it.state.may_be_taken());
    let copies = Vec::from_iter(copies.map(|it| format!("\n  {}, as of {}", it.name, it.time)));
    Ok(if !copies.is_empty() {
        Some(format!(
            "it has {} copies that could be taken over, and that may be all that is left of those services:{}\n\
             `understudy takeover --all --from {site}` goes on from them, and {deletion} them for good",
            copies.len(),
            copies.concat()
        ))
    } else if !is_off && !followed.taken.is_empty() {
        Some(format!(
            "it has marked {} as taken: `takeover --undo` those, or if {site} is off for good, run `understudy site rm \
             {site} --site-is-off`",
            cell(&followed.taken)
        ))
    } else {
        None
    })
}

async fn list(cluster: &Cluster, json: bool) -> Result<()> {
    let fleet = cluster.fleet(Scope::All).await?;
    let (followed, failures) = cluster.followed(&fleet).await;
    failures.iter().for_each(|failure| tell!("warning: {failure:#}"));
    let origins = followed.into_iter().map(|(origin, it)| Listed {
        name: origin.site,
        role: "origin",
        services: it.copies,
        heard: it.heard.map(|time| time.to_string()),
        trouble: it.trouble,
        archive: Some(origin.archive.0.name().to_owned()),
        taken: Some(it.taken.len()),
        expires: it.expires.map(|time| time.to_string()),
    });
    let all = Vec::from_iter(standbys(&fleet).chain(origins));
    if json {
        return print_json(&all);
    }
    let row = |it: Listed| {
        let taken = it.taken.filter(|count| *count > 0).map(|count| format!("{count} taken over"));
        let expires = it.expires.map(|time| format!("its certificate is good until {time:.10}"));
        let notes = Vec::from_iter([it.trouble, taken, expires].into_iter().flatten());
        [it.name.to_string(), it.role.to_owned(), it.services.to_string(), cell(it.heard), notes.join("; ")]
    };
    print_table(["SITE", "ROLE", "SERVICES", "HEARD", "NOTES"], all.into_iter().map(row))
}

fn standbys(fleet: &Fleet) -> impl Iterator<Item = Listed> {
    let mut counts = BTreeMap::<SiteName, usize>::new();
    fleet
        .services
        .values()
        .filter_map(|it| it.standby)
        .for_each(|site| *counts.entry(site).or_default() += 1);
    fleet.sites.iter().map(move |(&name, site)| {
        let behind = site.behind().into_iter().flatten().map(|(_, services)| services.len()).sum::<usize>();
        let behind = (behind > 0).then(|| format!("{behind} behind: see `understudy status`"));
        Listed {
            name,
            role: "standby",
            services: counts.get(&name).copied().unwrap_or(0),
            heard: site.archive.as_ref().map(|it| it.heard.to_string()),
            trouble: site.trouble(name, None, Time::now()).or(behind),
            archive: None,
            taken: None,
            expires: None,
        }
    })
}
