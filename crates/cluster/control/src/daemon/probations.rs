//! Keeping what rollouts have found. The commands do the watching.

use axum::Json;
use axum::extract::State;
use model::ServiceSpec;

use super::api::Api;
use crate::api::{Change, Judgement};
use crate::fleet::{Service, Verdict};
use crate::https::Failure;

/// A verdict on an earlier revision is dropped, and no pass takes back a failure.
pub async fn judge(State(api): State<Api>, Json(judgement): Json<Judgement>) -> Result<Json<()>, Failure> {
    let (Judgement { service, revision, verdict }, view) = (judgement, api.view().await?);
    let judged = view.change(None, |mirror, changes| {
        if let Some(mut service) = mirror.fleet.services.get(&service).cloned()
            && service.intent.revision == revision
            && service.probation().is_some_and(|it| ![verdict, Verdict::Failed].contains(&it.verdict))
        {
            mirror.fleet.require_latest(&service).map_err(Failure::refused)?;
            service.history.probation.iter_mut().for_each(|it| it.verdict = verdict);
            changes.put_service(&mirror.fleet, &service);
        }
        Ok(())
    });
    judged.await.map(Json)
}

/// `service` is what `change` has made of `before`, whose spec is `old`.
pub(super) fn follow(before: &Service, old: Option<&ServiceSpec>, change: &Change, service: &mut Service) {
    let current = service.history.probation.as_mut().filter(|it| it.spec == before.spec);
    match (change, current) {
        (Change::Update { probation: Some(new), .. }, _) => service.history.probation = Some(new.clone()),
        // A new label mends nothing, and nor does a path that is named, a grace, an archive or a standby.
        (Change::Update { spec, .. }, Some(current))
            if old.is_some_and(|old| {
                let (labels, named_paths) = (old.labels.clone(), old.named_paths.clone());
                *old == ServiceSpec {
                    labels,
                    named_paths,
                    reload_paths: old.reload_paths.clone(),
                    grace: old.grace,
                    archive: old.archive,
                    standby: old.standby,
                    ..(**spec).clone()
                }
            }) =>
        {
            current.spec = service.spec.clone();
        }
        (Change::Start | Change::Restart, Some(current)) if current.verdict != Verdict::Passed => {
            (current.verdict, current.restarts) = (Verdict::Open, 0);
        }
        _ => {}
    }
}
