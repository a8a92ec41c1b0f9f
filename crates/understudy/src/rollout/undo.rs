//! What becomes of services once a rollout has failed.
//!
//! An undo is a restart. Unless the operator asks for more, it is made only where no client can miss what is lost.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use control::api::{Change, Course};
use control::client::StopTroubles;
use control::fleet::{Fleet, Service, SpecDigest};
use futures::{StreamExt, stream};
use image::listing;
use model::{FileRule, Overrides, ProgramState, ServiceSpec};

use super::trial::Failure;
use super::{CALLS_AT_ONCE, Rollout, Step, Taken};
use crate::reloads;
use crate::update::make_update;

impl Rollout<'_> {
    /// Undoes those that may be, and says of each what happened. With `quotes_output`, the first has its program's last lines.
    pub(super) async fn settle(
        &self,
        fleet: &Fleet,
        failed: &[&Taken<'_>],
        quotes_output: bool,
    ) -> Vec<String> {
        let settle = async |(place, taken): (usize, &&Taken)| {
            let (step @ Step { service, .. }, failure) = (taken.step, taken.failure.as_ref()?);
            let output = match quotes_output && place == 0 && (step.starts_program() || step.reloads()) {
                true => self.cluster.last_words(fleet, service, 0).await,
                false => String::new(),
            };
            let name = service.name;
            let outcome = match failure {
                Failure::Unseen(_) => format!("See `understudy status {name}`."),
                _ if step.is_recorded() && service.history.previous_spec.is_none() => {
                    format!("See `understudy logs {name}`.")
                }
                // Its last update may be months old, and have nothing to do with this.
                _ if step.is_recorded() => return Some(explain_casualty(step, failure)),
                _ if !self.fleet.may_be_running(service) => "It was not running before either.".to_owned(),
                Failure::Unwell(_) | Failure::Late(_)
                    if !self.pace.undo_on_failure && self.has_memory_to_lose(fleet, step).await =>
                {
                    format!(
                        "It has had clients since, and is left running. To go back, which loses its memory: \
                     `understudy update {name} --undo --allow-restart`."
                    )
                }
                _ => match self.undo(taken).await {
                    Ok(StopTroubles(troubles)) if !troubles.is_empty() => {
                        format!("Its update is undone, but {}.", troubles.join(", and "))
                    }
                    Ok(_)
                        if !(step.starts_program() || step.reloads())
                            && matches!(fleet.health(service).program(), ProgramState::Exited(_)) =>
                    {
                        format!("Its update is undone. To run it again: `understudy start {name}`.")
                    }
                    Ok(_) => "Its update is undone.".to_owned(),
                    Err(error) => format!(
                        "Its update could not be undone: {error:#}\nTo go back: `understudy update {name} --undo --allow-restart`."
                    ),
                },
            };
            Some(format!("{}{name} {failure}. {outcome}{}{output}", step.place, advice(step, failure)))
        };
        let outcomes: Vec<_> =
            stream::iter(failed.iter().enumerate()).map(settle).buffered(CALLS_AT_ONCE).collect().await;
        outcomes.into_iter().flatten().collect()
    }

    async fn has_memory_to_lose(&self, fleet: &Fleet, step: &Step<'_>) -> bool {
        step.starts_program()
            && self.cluster.primarys_details(fleet, step.service).await.is_none_or(|it| !it.is_silent)
    }

    /// Whether the program has come back by itself, and may have answered a client since.
    async fn serves_again(&self, fleet: &Fleet, service: &Service) -> bool {
        matches!(fleet.health(service).program(), ProgramState::Running { restarts: 1.. })
            && self.cluster.primarys_details(fleet, service).await.is_none_or(|it| !it.is_silent)
    }

    /// Undoes the updates that have not failed, if that is asked for. Gives how many remain, and a last sentence.
    pub(super) async fn undo_sound(
        &self,
        sound: &[Taken<'_>],
        complaints: &mut Vec<String>,
    ) -> (usize, String) {
        let chosen = sound.iter().filter(|it| self.pace.undo_on_failure && !it.step.is_recorded());
        let mut outcomes =
            stream::iter(chosen).map(async |it| (it.step, self.undo(it).await)).buffered(CALLS_AT_ONCE);
        let mut undone = 0;
        while let Some((Step { place, service, .. }, outcome)) = outcomes.next().await {
            match outcome {
                Ok(StopTroubles(troubles)) => {
                    undone += 1;
                    complaints.extend(troubles.iter().map(|it| format!("{place}{it}")));
                }
                Err(error) => {
                    complaints.push(format!("{place}{} could not be undone: {error:#}", service.name))
                }
            }
        }
        let remark =
            (undone > 0).then(|| format!("\nUpdates that had not failed, and are undone too: {undone}"));
        (sound.len() - undone, remark.unwrap_or_default())
    }

    async fn undo(&self, &Taken { step, revision, ref failure, .. }: &Taken<'_>) -> Result<StopTroubles> {
        let survey = self.cluster.survey_with_record(step.service.name).await?;
        let (fleet, service) = (&survey.fleet, survey.service(step.service.name)?);
        ensure!(
            (service.id, service.intent.revision) == (step.service.id, revision),
            "another command has changed it"
        );
        if let Some(listing) = step.old.program.listing {
            self.cluster.fetch_blob(fleet, service, listing, self.blobs).await?;
        }
        // The program may have written anything since, so nothing is overwritten.
        let mut spec = ServiceSpec { overrides: Overrides::default(), ..step.old.clone() };
        if step.old.program.files() != step.new.program.files() {
            spec.take_paths_of(step.new);
            // A program that has ended over its new files would stay so, or may be too young to handle the signal.
            if step.reloads()
                && matches!(failure, Some(Failure::Ended(_) | Failure::Finished(_)))
                && !self.serves_again(fleet, service).await
            {
                reloads::force_restart(step.new, &mut spec);
            }
            spec.overrides = Overrides::new(Vec::new(), &spec.named_paths);
            spec.overrides.release = step.new.program.secrets.iter().map(|it| it.path.clone()).collect();
            let saved = spec.file_rules();
            if let Some(path) = step.new.overrides.overwrite.iter().find(|it| saved.keeps(it)) {
                bail!("{path} was overwritten, and its --keep would leave it so");
            }
            let written =
                self.cluster.written_in_the_way(fleet, service, (step.new, &spec), self.blobs).await?;
            // The old program never had these, so it can run with them left in place.
            let added = self.freely_added(step)?;
            spec.overrides.keep.extend(written.into_iter().filter(|path| added.contains(path)));
        }
        let probation = step.probation_after_undo(SpecDigest::of(&spec), !spec.same_program(step.new));
        let change = Change::Update {
            spec: Box::new(spec),
            reserve: step.service.reserve,
            probation,
            course: Course::Undo,
        };
        make_update(self.cluster, fleet, service, change, self.grace, self.blobs).await
    }

    /// The paths that an update has added without `--overwrite`, and so not among the old program's data. It leaves out
    /// those in a `--release` folder, which may hold their tables: only the operator may keep a written file there.
    fn freely_added(&self, Step { old, new, .. }: &Step) -> Result<BTreeSet<String>> {
        let paths = |spec: &ServiceSpec| -> Result<BTreeSet<String>> {
            Ok(listing::unstow(&spec.program, self.blobs)?.copies.iter().map(|it| it.path.clone()).collect())
        };
        let mut added = &paths(new)? - &paths(old)?;
        let rules = new.file_rules();
        added.retain(|path| rules.of(path).is_none_or(|it| it == FileRule::Release(path)));
        Ok(added)
    }
}

/// For a service that an earlier command has updated.
pub(super) fn explain_casualty(step @ Step { place, service, .. }: &Step, failure: &Failure) -> String {
    let name = service.name;
    let undo = service
        .history
        .previous_spec
        .as_ref()
        .filter(|_| !service.history.is_undone)
        .map(|_| format!(", or `understudy update {name} --undo --allow-restart`"));
    format!(
        "{place}{name} has failed since its update (it {failure}), so no other is restarted: mend its line, or \
         restart or stop it{}.{}",
        undo.unwrap_or_default(),
        advice(step, failure)
    )
}

fn advice(step: &Step, failure: &Failure) -> &'static str {
    match (failure, step.new.health_in_force().check) {
        (Failure::Late(_), Some(_)) => " If it is only slow, raise --health-start-period.",
        (Failure::Late(_), None) => {
            " If it is only slow, raise --healthy-within. If its ports were meant to change, give it --health tcp:PORT."
        }
        (Failure::Finished(_), _) => " If it is meant to finish, give it --job.",
        _ => "",
    }
}
