//! `understudy update`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use control::api::{Change, Course, check_fixed_options};
use control::client::{Cluster, StopTroubles, Survey, USUAL_GRACE};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use futures::{StreamExt, stream};
use image::{BlobStore, listing};
use model::{ProgramSpec, ProgramState, ServiceName, ServiceSpec};

use crate::drain::REMIND_EVERY;
use crate::lifecycle::Grace;
use crate::operator::with_cluster;
use crate::overrides::{OverrideOptions, require_as_brought, require_pending_keeps};
use crate::program::{Inputs, ProgramOptions, only_after_dashes, scratch_blobs};
use crate::rollout::{CALLS_AT_ONCE, Pace, Place, Rollout, Step, require_no_restart};
use crate::run::Policies;
use crate::secrets::{Secrets, Wanted};
use crate::selector::Selector;
use crate::{reloads, system_files};

/// Change a service's limits, command, environment, image or copies; it keeps its address and its files
#[derive(clap::Args)]
#[command(mut_arg("command", only_after_dashes))]
#[command(after_help = "\
What is not named stays as it is. Limits change at once, and so do secrets and copies under --reload-path. Anything else restarts the program, which takes --allow-restart.
A new image or copy replaces the files that the old one brought. But once the program has written a file, only the
paths change that --release has named.
A --grace other than 0 is saved, but a shorter one only if nothing else changes. With -l, services are updated as by `apply`: a canary first, and then growing batches that must stay healthy.

Examples:
  understudy update kv --memory 8G
  understudy update db --allow-restart -- mariadbd --user=mysql --max-connections=500
  understudy update db --undo --allow-restart
  understudy update -l region=west --copy release2:/app --release /app --keep /app/data --allow-restart")]
pub struct Arguments {
    #[arg(required_unless_present = "selector", conflicts_with = "selector")]
    name: Option<ServiceName>,
    #[command(flatten)]
    selector: Selector,
    /// Go back to the options that it had before the last update
    #[arg(long, conflicts_with_all = ["selector", "unset", "refresh_system", "Policies", "HealthArguments", "ProgramOptions"])]
    undo: bool,
    /// Let it end a running program, which loses its memory and connections
    // Lets a new command, variable or file take effect. Off because nothing brings a program's memory back after a
    // slip. See journal/decisions/named-releases.md.
    #[arg(long)]
    allow_restart: bool,
    /// Give it the system files that its primary's machine has now, with their patches
    // Brings in patches and new packages. Off because it restarts the program on other libraries. Turn it on
    // after the nodes were patched. See journal/decisions/one-tree.md.
    #[arg(long)]
    refresh_system: bool,
    /// Take a variable out of the environment
    #[arg(long, value_name = "KEY")]
    unset: Vec<String>,
    #[command(flatten)]
    overrides: OverrideOptions,
    #[command(flatten)]
    grace: Grace,
    #[command(flatten)]
    policies: Policies,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    program: ProgramOptions,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let ((blobs, _folder), mut inputs) = (scratch_blobs()?, Inputs::default());
    let Arguments { name, grace, pace, .. } = arguments;
    // Before `with_cluster`, which may leave the registry's network.
    arguments.program.read_image(&mut inputs, &blobs)?;
    with_cluster(home, async |cluster| {
        let survey = match name {
            Some(name) => cluster.survey_with_record(name).await?,
            None => Survey { fleet: cluster.fleet(Scope::All).await?, control_plane_trouble: None },
        };
        let fleet = &survey.fleet;
        let services =
            name.map_or_else(|| arguments.selector.services(fleet), |name| Ok(vec![survey.service(name)?]))?;
        services.iter().try_for_each(|service| fleet.require_latest(service))?;
        let former = Vec::from_iter(arguments.selector.former(fleet));
        let (specs, mut revised) =
            (cluster.specs(services.iter().chain(&former).copied()).await?, Vec::new());
        let mut saved_grace = grace.grace.filter(|it| !it.is_zero() && !arguments.undo);
        if saved_grace.is_some() && !cluster.saves_all_options().await? {
            tell!(
                "--grace holds for this command only, since release 0.4 would not save it: finish the upgrade"
            );
            saved_grace = None;
        }
        let mut reviser = Reviser {
            arguments: &arguments,
            cluster,
            fleet,
            inputs,
            secrets: Secrets::new(cluster, &blobs),
            saved_grace,
            allows_restart: arguments.allow_restart,
            blobs: &blobs,
            began: Instant::now(),
        };
        for service in &services {
            revised.push(reviser.revise(service, &specs[&service.spec]).await?);
        }
        let steps = services.iter().zip(&revised).map(|(service, new)| {
            let reserve =
                if arguments.undo { service.history.previous_reserve } else { arguments.policies.reserve };
            Step {
                place: Place(None),
                service,
                old: &specs[&service.spec],
                new,
                reserve: reserve.unwrap_or(service.reserve),
            }
        });
        let (steps, allow_restart) = (Vec::from_iter(steps), reviser.allows_restart);
        if !allow_restart {
            require_no_restart(fleet, &steps, "", &blobs)?;
        }
        let course = if arguments.undo { Course::Undo } else { Course::Forward };
        if name.is_some() && !pace.is_given() {
            return update_one(cluster, fleet, (&steps[0], course), grace, &blobs).await;
        }
        let (mut unchanged, steps): (Vec<_>, Vec<_>) =
            steps.into_iter().partition(|step| step.is_done(fleet));
        unchanged.extend(former.iter().map(|service| {
            let spec = &specs[&service.spec];
            Step { place: Place(None), service, old: spec, new: spec, reserve: service.reserve }
        }));
        let (unchanged, steps) = (&unchanged, &steps);
        let rollout = Rollout {
            cluster,
            fleet,
            steps,
            unchanged,
            pace,
            grace,
            allows_restart: allow_restart,
            course,
            blobs: &blobs,
        };
        rollout.rehearse().await?;
        rollout.run("").await?;
        say!("{} updated, {} unchanged", steps.len(), unchanged.len());
        Ok(())
    })
}

async fn update_one(
    cluster: &Cluster,
    fleet: &Fleet,
    (step, course): (&Step<'_>, Course),
    grace: Grace,
    blobs: &BlobStore,
) -> Result<()> {
    let Step { service, old, new, reserve, .. } = *step;
    let is_told = step.reloads() && fleet.may_be_running(service);
    let outcome = match () {
        () if (new, reserve) == (old, service.reserve) => "has those options already",
        () if is_told && new.reload.is_some() => "is updated, and has been told to reload",
        () if new.same_program(old) => "is updated",
        () if service.is_staged() => "is updated, and still staged",
        () if service.intent.stopped => "is updated, and still stopped",
        () => "is updated and restarted",
    };
    // Even with nothing new, it finishes an update that was waiting for its files.
    let troubles =
        make_update(cluster, fleet, service, Change::update(new.clone(), reserve, course), grace, blobs)
            .await?;
    if (step.starts_program() || is_told) && !new.is_job {
        require_unfinished(cluster, service).await?;
    }
    say!("{} {outcome}", service.name);
    let kept = Vec::from_iter(new.file_rules().named.keep.intersection(&old.named_paths.keep).cloned());
    if new.program.files() != old.program.files() && !kept.is_empty() {
        tell!("an earlier --keep still holds for {}", kept.join(", "));
    }
    troubles.require_none()
}

/// For a service that has just been updated. Only a job may end with status 0.
async fn require_unfinished(cluster: &Cluster, before @ Service { name, .. }: &Service) -> Result<()> {
    let fleet = cluster.survey(Scope::Service(*name)).await?.fleet;
    let health = fleet.health(before);
    match health.program() {
        ProgramState::Exited(exit) if health.revision() == before.intent.revision + 1 => {
            bail!(
                "{name} {}, and so serves no more. To go back: `understudy update {name} --undo`. If it is meant to \
                 finish, give it --job.",
                exit.reason
            )
        }
        _ => Ok(()),
    }
}

struct Reviser<'a> {
    arguments: &'a Arguments,
    cluster: &'a Cluster,
    fleet: &'a Fleet,
    inputs: Inputs,
    secrets: Secrets<'a>,
    saved_grace: Option<Duration>,
    /// The undo of a reload may need no word for it.
    allows_restart: bool,
    blobs: &'a BlobStore,
    began: Instant,
}

impl Reviser<'_> {
    /// The spec that a service is to have in the place of `old`.
    async fn revise(
        &mut self,
        service @ Service { name, .. }: &Service,
        old: &ServiceSpec,
    ) -> Result<ServiceSpec> {
        let &mut Self { arguments, cluster, fleet, ref mut inputs, ref mut secrets, blobs, began, .. } = self;
        let Arguments { undo, refresh_system, unset, overrides, policies, program, .. } = arguments;
        let mut spec = match &service.history.previous_spec {
            _ if !undo => ServiceSpec { grace: self.saved_grace.or(old.grace), ..old.clone() },
            // The undo may have been interrupted before its files were sent, or those may have been refused.
            _ if service.history.is_undone
                && (is_unfinished(fleet, service) || lacks_its_files(fleet, service)) =>
            {
                old.clone()
            }
            _ if service.history.is_undone => bail!(
                "{name} is left as it is, since its last update has been undone already: `understudy spec {name}` shows \
                 what it has. To have that update after all, give it again"
            ),
            previous => {
                cluster
                    .spec(previous.as_ref().with_context(|| format!("{name} has never been updated"))?)
                    .await?
            }
        };
        spec.program = match with_files(cluster, fleet, service, &spec.program, blobs).await {
            Err(error) if is_unfinished(fleet, service) => bail!(
                "the last update of {name} is unfinished, and no node gives its files ({error:#}). If a recovery has \
                 lost them, give up that update with `understudy update {name} --undo --allow-restart`, or with `understudy apply`"
            ),
            program => program?,
        };
        (spec.millicores, spec.program.is_staged) =
            (program.millicores.or(spec.millicores), old.program.is_staged);
        program.apply_to(&mut spec.program, program.read_image(inputs, blobs)?, inputs, blobs)?;
        unset.iter().try_for_each(|key| unset_variable(*name, &mut spec.program, key))?;
        let doubtful = if *undo { Vec::new() } else { doubtful_changes(&old.program, &spec.program, unset) };
        ensure!(
            doubtful.is_empty(),
            "{name} is left as it is, since the new image would change {}, and an earlier release has not recorded \
             whether you had asked for those. Name each with the value that you want, or use `understudy apply`",
            doubtful.join(", ")
        );
        spec.program = listing::stow(spec.program, blobs)?;
        if !undo {
            let wanted = Wanted::all(&old.program.secrets, &policies.secret);
            secrets.lay(&wanted, Some((fleet, service, old)), &mut spec).await?;
        }
        policies.apply_to(&mut spec)?;
        if *refresh_system {
            ensure!(
                !spec.program.whole_base,
                "{name} sees no machine's system files: give it a newer --image"
            );
            system_files::refresh(cluster, fleet, service, &mut spec.program, began).await?;
        }
        keep_unchanged_files(cluster, fleet, service, old, &mut spec, blobs).await?;
        keep_unchanged_options(old, &mut spec);
        let has_new_files = spec.program.files() != old.program.files();
        if *undo && has_new_files {
            spec.take_paths_of(old);
        }
        overrides.paths.apply_to(&mut spec.named_paths);
        overrides.apply_to(old, &mut spec, lacks_its_files(fleet, service));
        reloads::spare_restart(old, &mut spec, blobs)?;
        if *undo
            && has_new_files
            && spec.same_program(old)
            && reloads::undo_takes_a_start(cluster, (fleet, service), &spec, self.allows_restart).await
        {
            reloads::force_restart(old, &mut spec);
            self.allows_restart = true;
        }
        // Beside another change a shorter grace only hurries that one. Saved, it would have later stops kill.
        let is_shorter = spec.grace.unwrap_or(USUAL_GRACE) < old.grace.unwrap_or(USUAL_GRACE);
        if !undo && is_shorter && (ServiceSpec { grace: old.grace, ..spec.clone() }) != *old {
            spec.grace = old.grace;
        }
        let is_settled = !(lacks_its_files(fleet, service) || is_unfinished(fleet, service));
        if !overrides.overwrite.is_empty() && !has_new_files && is_settled {
            require_as_brought(cluster, *name, &spec, &overrides.overwrite, blobs).await?;
            say!("{name} has got these files before, so no file is overwritten");
        }
        Ok(spec)
    }
}

/// What a new image changes in a spec that doesn't tell the operator's settings from equal ones of its image.
/// Those are the specs that don't name their image either.
fn doubtful_changes(old: &ProgramSpec, new: &ProgramSpec, unset: &[String]) -> Vec<String> {
    let (Some(before), Some(asked), None) = (&old.image, &new.image, &old.origins.image) else {
        return Vec::new();
    };
    let now = new.variables();
    let is_unasked = |(key, value): &(&str, &str)| match now.get(key) {
        Some(next) => next != value && asked.env.contains(&format!("{key}={next}")),
        None => !unset.iter().any(|it| it == key),
    };
    let variables = old.variables().into_iter().filter(is_unasked).map(|(key, _)| format!("--env {key}"));
    let [arguments, next_arguments] =
        [(old, before), (new, asked)].map(|(it, image)| it.command.get(image.entrypoint.len()..));
    let others = [
        ("--workdir", old.workdir != new.workdir && new.workdir == asked.workdir),
        ("--user", old.user != new.user && new.user == asked.user),
        ("the command", arguments != next_arguments && next_arguments == Some(&asked.arguments[..])),
    ];
    variables.chain(others.into_iter().filter(|it| it.1).map(|it| it.0.to_owned())).collect()
}

/// One that is not there is no error, since the command may be a repeat.
fn unset_variable(name: ServiceName, program: &mut ProgramSpec, key: &str) -> Result<()> {
    if program.env.extract_if(.., |pair| pair.split('=').next() == Some(key)).count() == 0 {
        match key.split_once(['=', ',', ' ']) {
            Some((first, _)) => bail!("--unset takes one variable's name each time, as in --unset {first}"),
            None => tell!("{name} has no variable {key} to unset"),
        }
    }
    Ok(())
}

/// Fetches side by side what [`keep_unchanged_files`] would fetch in turn, for each service with its old and new spec.
/// That reports what fails.
pub async fn fetch_listings(
    cluster: &Cluster,
    fleet: &Fleet,
    changes: impl Iterator<Item = (&Service, &ServiceSpec, &ServiceSpec)>,
    blobs: &BlobStore,
) {
    let holders = BTreeMap::from_iter(changes.filter_map(|(it, old, new)| {
        Some((old.program.listing.filter(|_| has_other_listing(old, new))?, it))
    }));
    let fetch = async |(listing, service)| drop(cluster.fetch_blob(fleet, service, listing, blobs).await);
    stream::iter(holders).for_each_concurrent(CALLS_AT_ONCE, fetch).await;
}

fn has_other_listing(old: &ServiceSpec, new: &ServiceSpec) -> bool {
    new.program.listing.is_some() && new.program.listing != old.program.listing
}

/// Gives `new` the old list of files if only their times differ. Another list would restart the program,
/// and change no file.
pub async fn keep_unchanged_files(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    old: &ServiceSpec,
    new: &mut ServiceSpec,
    blobs: &BlobStore,
) -> Result<()> {
    let Some(held) = old.program.listing.filter(|_| has_other_listing(old, new)) else {
        return Ok(());
    };
    let fetched = cluster.fetch_blob(fleet, service, held, blobs).await;
    // A recovery may have gone on from a copy that never got them.
    if fetched.is_err() && is_unfinished(fleet, service) {
        return Ok(());
    }
    fetched.with_context(|| format!("can't tell whether the files of {} have changed", service.name))?;
    if listing::have_same_files(&old.program, &new.program, blobs)? {
        new.program.listing = Some(held);
    }
    Ok(())
}

/// Keeps a spec from differing in the order of its variables, in a default that is spelt out, or in where the same
/// files came from.
pub fn keep_unchanged_options(old: &ServiceSpec, new: &mut ServiceSpec) {
    if new.program.variables() == old.program.variables() {
        new.program.env.clone_from(&old.program.env);
    }
    if new.program.workdir.as_deref().unwrap_or("/") == old.program.workdir.as_deref().unwrap_or("/") {
        new.program.workdir.clone_from(&old.program.workdir);
    }
    if new.program.listing == old.program.listing {
        new.program.origins.clone_from(&old.program.origins);
    }
}

/// Whether the files of its last update were refused after their rehearsal.
pub fn lacks_its_files(fleet: &Fleet, service: &Service) -> bool {
    let health = fleet.health(service);
    matches!(health.program(), ProgramState::Exited(exit) if exit.is_not_updated())
        || health.refused_files().is_some()
}

fn is_unfinished(fleet: &Fleet, service: &Service) -> bool {
    let health = fleet.health(service);
    health.is_serving() && health.revision() < service.intent.revision
}

pub async fn make_update(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    change: Change,
    Grace { grace }: Grace,
    blobs: &BlobStore,
) -> Result<StopTroubles> {
    let mut is_resized = false;
    if let Change::Update { spec, .. } = &change {
        let old = cluster.spec(&service.spec).await?;
        check_options(fleet, service, &old, spec)?;
        require_pending_keeps(cluster, fleet, service, (&old, spec)).await?;
        is_resized = spec.replicas != service.placement.members.replicas();
    }
    let troubles = cluster.change(fleet, service, change, grace, blobs).await?;
    if !is_resized {
        return Ok(troubles);
    }
    tell!("{} waits for its replicas. That goes on if this command ends", service.name);
    let mut reminded = Instant::now();
    let remind = |reason: &str| {
        if reminded.elapsed() >= REMIND_EVERY {
            tell!("{} waits for its replicas: {reason}", service.name);
            reminded = Instant::now();
        }
    };
    cluster.await_members(service, remind).await.map(|()| troubles)
}

/// Refuses what can be told to be wrong without asking a replica.
pub fn check_options(fleet: &Fleet, service: &Service, old: &ServiceSpec, spec: &ServiceSpec) -> Result<()> {
    let (health, name) = (fleet.health(service), service.name);
    if spec.program.memory < old.program.memory && spec.same_program(old) && !service.intent.stopped {
        ensure!(
            spec.program.memory >= health.memory(),
            "{name} uses {}, and so would be killed: give it more --memory, or stop it first",
            ByteSize(health.memory())
        );
        ensure!(
            health.is_serving() && health.memory() > 0 || matches!(health.program(), ProgramState::Exited(_)),
            "can't tell whether {name} fits in less memory while it is not serving: see `understudy status {name}`"
        );
    }
    check_fixed_options(fleet, service, old, spec).map_err(anyhow::Error::msg)
}

/// One of a service's programs with its list of files, and in `blobs` the files that name its users.
pub async fn with_files(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    program: &ProgramSpec,
    blobs: &BlobStore,
) -> Result<ProgramSpec> {
    if let Some(listing) = program.listing {
        cluster.fetch_blob(fleet, service, listing, blobs).await?;
    }
    let program = ProgramSpec { listing: None, ..listing::unstow(program, blobs)? };
    for blob in sandbox::base::account_files(&program) {
        cluster.fetch_blob(fleet, service, blob, blobs).await?;
    }
    Ok(program)
}

#[cfg(test)]
mod tests {
    use model::ImageDefaults;
    use sandbox::base::OciImage;

    use super::*;

    #[test]
    fn a_new_image_changes_no_setting_unasked_where_an_old_spec_may_have_named_it() {
        let with_image = |mut spec: ProgramSpec, folder: &str| {
            let (env, workdir) = (vec![format!("DATA={folder}"), "SAME=1".into()], Some(folder.into()));
            let defaults = ImageDefaults { env, workdir, ..Default::default() };
            OciImage { defaults, ..OciImage::default() }.lay_under(&mut spec);
            spec
        };
        let mut old = with_image(ProgramSpec::default(), "/1");
        let mut new = with_image(old.clone(), "/2");
        assert_eq!(doubtful_changes(&old, &new, &[]), ["--env DATA", "--workdir"]);
        new.image.as_mut().unwrap().yield_to(&[], &["DATA=/2".into()], None, None);
        assert_eq!(doubtful_changes(&old, &new, &[]), ["--workdir"]);
        old.origins.image = Some("named".into());
        assert!(doubtful_changes(&old, &new, &[]).is_empty());
    }
}
