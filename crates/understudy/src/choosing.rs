//! Which backups `restore` takes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, Particulars};
use control::fleet::{Fleet, Scope};
use control::home::ClusterId;
use control::time::Time;
use vault::Vault;
use wire::ServiceName;

use crate::lineage::{self, Listed};

pub type Chosen = BTreeMap<ServiceName, Listed>;

/// What the operator has asked for.
pub struct Choice<'a> {
    pub vault: &'a Vault,
    pub folder: &'a Path,
    pub at: Option<Time>,
    /// The only cluster whose backups count.
    pub of: Option<ClusterId>,
    pub is_all: bool,
    /// Whether the operator has come for another cluster's services.
    pub site_is_off: bool,
    /// The cluster that they are to be restored in.
    pub own: ClusterId,
}

impl Choice<'_> {
    pub async fn among(&self, names: Vec<ServiceName>, cluster: &Cluster) -> Result<Chosen> {
        let (vault, mut chosen) = (self.vault, Chosen::new());
        vault.require_latest(|name, cluster, time| {
            let is_asked_for = self.of.zip(cluster).is_none_or(|(of, cluster)| of.to_string() == cluster);
            (self.is_all || names.contains(&name)) && is_asked_for && self.is_early_enough(time.into())
        })?;
        let read = |name| Ok((name, lineage::readable(vault, name)?));
        let mut histories = names.into_iter().map(read).collect::<Result<_>>()?;
        let fleet = cluster.fleet(Scope::All).await?;
        recognize_own(cluster, &fleet, &mut histories).await?;
        for (name, history) in histories {
            let in_place = !self.site_is_off && fleet.service_named(name).is_some();
            let Some((time, latest)) = self.latest(name, &history, in_place)? else { continue };
            let removal = vault.removal_after(name, latest.id, time)?.map(Time::from);
            match removal.filter(|it| self.is_all && self.is_early_enough(*it)) {
                Some(removal) => {
                    tell!("note: {name} is left out unless you name it, since it was removed by {removal}")
                }
                None => _ = chosen.insert(name, (time, latest)),
            }
        }
        let folder = self.folder.display();
        ensure!(!chosen.is_empty(), "{folder} has no backup to restore: --list shows what it has");
        self.require_one_site(&chosen)?;
        self.settle_addresses(&mut chosen)?;
        Ok(chosen)
    }

    /// A site that shares the folder with a lost one still answers, and must not go back.
    fn require_one_site(&self, chosen: &Chosen) -> Result<()> {
        let clusters = BTreeSet::from_iter(chosen.values().filter_map(|(_, it)| it.cluster));
        // --site-is-off speaks of one site.
        let clusters = clusters.into_iter().filter(|it| self.is_all || *it != self.own);
        let labels = Vec::from_iter(clusters.map(|it| label(Some(it), Some(self.own))));
        ensure!(
            labels.len() <= 1,
            "nothing is restored, since {} has the services of the clusters {}: choose one with --cluster. --list shows all",
            self.folder.display(),
            labels.join(" and ")
        );
        Ok(())
    }

    fn is_early_enough(&self, time: Time) -> bool {
        self.at.is_none_or(|at| time <= at)
    }

    /// The last that is early enough, unless the history forks. `history` has those that can be read.
    fn latest(&self, name: ServiceName, history: &[Listed], in_place: bool) -> Result<Option<Listed>> {
        let (folder, mut times) = (self.folder.display(), self.vault.times(name)?);
        ensure!(!times.is_empty(), "{folder} has no backup of {name}: --all --list shows what it has");
        let find =
            |time: SystemTime| history.binary_search_by_key(&time, |it| it.0).ok().map(|it| &history[it]);
        // One that can't be read may be any cluster's.
        times.retain(|time| self.of.is_none() || find(*time).is_none_or(|(_, it)| it.cluster == self.of));
        let date = |time| Time::from(self.at.map_or(time, |_| self.vault.date_of(name, time)));
        let dated = times.iter().map(|time| (date(*time), *time));
        let early = Vec::from_iter(dated.filter(|(date, _)| self.is_early_enough(*date)));
        let Some(&(date, time)) = early.iter().max() else {
            let (which, why) = match times.first() {
                Some(first) => ("from that early", format!("its first is of {}", Time::from(*first))),
                None => ("by that cluster", "none names it".to_owned()),
            };
            ensure!(self.is_all, "{folder} has no backup of {name} {which}: {why}, as --list shows");
            tell!("note: {name} is left out, since {folder} has no backup of it {which}: {why}");
            return Ok(None);
        };
        let latest = match find(time) {
            Some(latest) => latest.clone(),
            None => (time, self.vault.about(name, time).with_context(|| unreadable(name, time.into()))?),
        };
        let early = Vec::from_iter(early.into_iter().filter_map(|(_, time)| find(time)));
        if let Some(rival) =
            lineage::rival(&early, &latest, self.own, in_place).filter(|_| self.at != Some(date))
        {
            bail!(
                "nothing is restored, since {name} has gone on in two places, and either may be a drill. Take {}, or {}. \
                 --list shows all",
                self.way_to(name, rival),
                self.way_to(name, &latest)
            );
        }
        Ok(Some(latest))
    }

    /// The option that chooses a backup.
    fn way_to(&self, name: ServiceName, (time, it): &Listed) -> String {
        let date = Time::from(self.vault.date_of(name, *time));
        match it.cluster {
            Some(id) if id == self.own => format!("this cluster's backup of {date} with --cluster {id}"),
            Some(id) => format!("another cluster's backup of {date} with --cluster {id}"),
            // With --all, that time would take other services back too.
            None => format!("a backup that names no cluster with `restore {name} --at {date}`"),
        }
    }

    /// Of one cluster's two services with one address, that of the earlier backup had been removed by the time of the later.
    fn settle_addresses(&self, chosen: &mut Chosen) -> Result<()> {
        let (mut by_date, mut holders) = (Vec::from_iter(chosen.clone()), BTreeMap::new());
        by_date.sort_by_cached_key(|(name, (time, _))| self.vault.date_of(*name, *time));
        for (name, (_, Particulars { address, .. })) in by_date.into_iter().rev() {
            let later = *holders.entry(address).or_insert(name);
            if later == name {
                continue;
            }
            ensure!(
                self.is_all,
                "nothing is restored, since {name} and {later} both have {address}: name only one"
            );
            tell!("note: {name} is left out, since {later} has its address, {address}, in a later backup");
            chosen.remove(&name);
        }
        Ok(())
    }
}

/// A backup that names no cluster is this one's if this one has its service, or has removed it.
async fn recognize_own(
    cluster: &Cluster,
    fleet: &Fleet,
    histories: &mut BTreeMap<ServiceName, Vec<Listed>>,
) -> Result<()> {
    let unknown = histories.values().flatten().filter(|(_, it)| it.cluster.is_none());
    let ids = Vec::from_iter(BTreeSet::from_iter(unknown.map(|(_, it)| it.id)));
    if ids.is_empty() {
        return Ok(());
    }
    let mut own = BTreeSet::from_iter(cluster.removed_among(&ids).await?);
    own.extend(fleet.services.keys());
    for history in histories.values_mut() {
        for (_, it) in history.iter_mut().filter(|(_, it)| own.contains(&it.id)) {
            it.cluster.get_or_insert(cluster.id());
        }
        lineage::infer_clusters(history);
    }
    Ok(())
}

/// A backup's cluster, as an operator of `own` is shown it.
pub fn label(cluster: Option<ClusterId>, own: Option<ClusterId>) -> String {
    match cluster {
        Some(id) if cluster == own => format!("{id} (this one)"),
        Some(id) => id.to_string(),
        None => "unknown".to_owned(),
    }
}

pub fn unreadable(name: ServiceName, time: Time) -> String {
    format!("can't read the backup of {name} of {time} (--at takes an earlier one)")
}
