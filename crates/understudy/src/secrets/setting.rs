//! `understudy secret set`
//!
//! etcd gets a new version last, once every service that uses it has taken it. So one that is refused, that fails or that
//! is interrupted reaches no later service.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use control::api::Course;
use control::client::Cluster;
use control::fleet::{Fleet, Service, SpecDigest};
use control::secret::{NewSecret, Secret, version_after};
use image::{BlobStore, listing};
use model::{SecretVersion, ServiceSpec};

use super::files::version_held;
use super::{Secrets, Setting, Version, Wanted, by_name, services_and_specs};
use crate::lifecycle::Grace;
use crate::program::scratch_blobs;
use crate::reloads;
use crate::rollout::{Place, Rollout, Step, require_no_restart};
use crate::update::{keep_unchanged_files, lacks_its_files};

/// A service that uses the secret, with its spec and the version that it has.
type User<'a> = (&'a Service, &'a ServiceSpec, SecretVersion);

impl Setting {
    pub(super) async fn set(&self, cluster: &Cluster, contents: Vec<u8>) -> Result<()> {
        let (name, (blobs, _folder)) = (&self.name, scratch_blobs()?);
        let (fleet, specs) = services_and_specs(cluster).await?;
        let users = self.users(&fleet, &specs);
        let version = self.version_for(&contents, cluster, (&fleet, &users), &blobs).await?;
        let secret = Secret { version, contents: contents.clone() };
        let remark = format!(", and {name} is not set");
        let (mut updated, unchanged) = self.bring(secret, cluster, (&fleet, &users), &remark, &blobs).await?;
        cluster.set_secret(&NewSecret { name: name.clone(), version: Some(version), contents }).await?;
        say!("{name} is set");

        // A service that has begun meanwhile has got the last version.
        let ((fleet, specs), stored) = (services_and_specs(cluster).await?, cluster.secret(name).await?);
        if let Some(stored) = stored {
            let mut late = self.users(&fleet, &specs);
            late.retain(|(.., version)| *version != stored.version);
            updated += self.bring(stored, cluster, (&fleet, &late), "", &blobs).await?.0;
        }
        if updated + unchanged > 0 {
            say!("{updated} updated, {unchanged} unchanged");
        }
        Ok(())
    }

    fn users<'a>(&self, fleet: &'a Fleet, specs: &'a BTreeMap<SpecDigest, ServiceSpec>) -> Vec<User<'a>> {
        let user = |service: &'a Service| {
            let spec = &specs[&service.spec];
            Some((service, spec, spec.program.secrets.iter().find(|it| it.name == self.name)?.version))
        };
        by_name(fleet).into_iter().filter(|it| it.history.remove_by.is_none()).filter_map(user).collect()
    }

    /// The same contents keep their version, so that a repeat goes on with its rollout.
    async fn version_for(
        &self,
        contents: &[u8],
        cluster: &Cluster,
        (fleet, users): (&Fleet, &[User<'_>]),
        blobs: &BlobStore,
    ) -> Result<SecretVersion> {
        let stored = cluster.secret(&self.name).await?;
        if let Some(same) = stored.as_ref().filter(|it| it.contents == contents) {
            return Ok(same.version);
        }
        let stored = stored.map(|it| it.version);
        let later =
            users.iter().filter(|(service, _, version)| Some(*version) > stored && !service.is_pending());
        let Some(&(service, spec, latest)) = later.max_by_key(|(.., version)| *version) else {
            return Ok(version_after(stored));
        };
        if let Some(listing) = spec.program.listing {
            cluster.fetch_blob(fleet, service, listing, blobs).await?;
        }
        let held = version_held(&listing::unstow(&spec.program, blobs)?, &self.name, contents);
        Ok(held.unwrap_or_else(|| version_after(Some(latest))))
    }

    /// Gives how many are updated, and how many had it already. `remark` is for the message of a failure.
    async fn bring(
        &self,
        secret: Secret,
        cluster: &Cluster,
        (fleet, users): (&Fleet, &[User<'_>]),
        remark: &str,
        blobs: &BlobStore,
    ) -> Result<(usize, usize)> {
        let Self { name, overrides, pace, .. } = self;
        let (mut secrets, mut revised) = (Secrets::new(cluster, blobs), Vec::new());
        secrets.assume(name, secret);
        for &(service, old, _) in users {
            ensure!(
                !service.is_pending(),
                "{} uses {name}, and is still starting{remark}: try again",
                service.name
            );
            let (mut new, mut wanted) = (old.clone(), Wanted::all(&old.program.secrets, &[]));
            wanted.iter_mut().filter(|it| it.name == *name).for_each(|it| it.version = Version::Stored);
            secrets.lay(&wanted, Some((fleet, service, old)), &mut new).await?;
            keep_unchanged_files(cluster, fleet, service, old, &mut new, blobs).await?;
            overrides.paths.apply_to(&mut new.named_paths);
            overrides.apply_to(old, &mut new, lacks_its_files(fleet, service));
            reloads::spare_restart(old, &mut new, blobs)?;
            revised.push(new);
        }
        let steps = users.iter().zip(&revised);
        let steps = steps.map(|(&(service, old, _), new)| Step {
            place: Place(None),
            service,
            old,
            new,
            reserve: service.reserve,
        });
        let (unchanged, steps): (Vec<_>, Vec<_>) = steps.partition(|step| step.is_done(fleet));
        require_no_restart(fleet, &steps, "`understudy update` with --secret and ", blobs)?;
        let (steps, unchanged, grace, course) = (&steps, &unchanged, Grace { grace: None }, Course::Forward);
        let rollout = Rollout {
            cluster,
            fleet,
            steps,
            unchanged,
            pace: *pace,
            grace,
            allows_restart: false,
            course,
            blobs,
        };
        rollout.rehearse().await?;
        rollout.run(remark).await?;
        Ok((steps.len(), unchanged.len()))
    }
}
