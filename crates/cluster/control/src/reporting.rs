//! What a node or gateway tells etcd about records: which ones it holds that etcd lacks, and which it has saved.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anyhow::Result;
use records::{Claim, Digest, Listing, Machine, Record};
use serde::Serialize;
use tokio::sync::watch;
use wire::{Credentials, Identity};

use crate::compat::v1::{Stored, Unlisted, nameless};
use crate::store::{Change, LARGEST_REPORTS, Session, keys};

pub(crate) fn machine_of(holder: Identity) -> Option<Machine> {
    holder.node().map(Machine::Node).or(holder.gateway().map(Machine::Gateway))
}

/// Follows the roster and the tombstones.
pub fn apply(change: &Change, listing: &mut Listing) -> Result<()> {
    if let Some(id) = change.name(keys::ROSTER.0) {
        match change.value()? {
            Some(Stored::Claim(claim)) => listing.claims.insert(id, claim),
            Some(Stored::Earlier(address)) => listing.claims.insert(id, nameless(id, address)),
            None => listing.claims.remove(&id),
        };
    }
    change.apply(keys::REMOVED.0, &mut listing.removed)
}

/// If the change is to a machine's list of the claims that etcd lacks. Nonsense counts as none.
pub(crate) fn remembered_in(change: &Change) -> Option<(Machine, Vec<Claim>)> {
    let gateway = change.name(keys::UNLISTED.0).map(Machine::Gateway);
    let from = gateway.or(change.name(keys::REMEMBERED.0).map(Machine::Node))?;
    let claims: Vec<Stored<Unlisted>> = change.value().ok().flatten().unwrap_or_default();
    Some((from, claims.into_iter().map(Claim::from).collect()))
}

/// Whether a control daemon has signed all of it.
pub fn is_signed(judge: &Credentials, record: &Record) -> bool {
    wire::covers_whole_record(record.placement.signature.as_ref())
        && judge.can_trace_as(record.id, (record.name, record.address), &record.placement)
}

/// Says what etcd lacks. Whole records are large, and every gateway reads them, so only some are `offered`.
pub async fn tell(
    session: &Session,
    from: Machine,
    mut claims: Vec<Claim>,
    offered: Vec<Record>,
) -> Result<()> {
    claims.sort_by_key(|it| !it.is_in_force());
    write_list(session, &keys::remembered(from), claims).await?;
    write_list(session, &keys::OFFERED.key(from), offered).await
}

async fn write_list(session: &Session, key: &str, all: Vec<impl Serialize>) -> Result<()> {
    if !all.is_empty() || session.revision_of(key).await? != 0 {
        session.register(key, &fit(all)).await?;
    }
    Ok(())
}

/// As many as one value holds.
fn fit<T: Serialize>(all: Vec<T>) -> Vec<T> {
    let mut size = 1;
    let fits = |item: &T| {
        size += serde_json::to_vec(item).expect("it is plain data").len() + 1;
        size <= LARGEST_REPORTS
    };
    all.into_iter().take_while(fits).collect()
}

/// Keeps saying which records are saved, and says it again at each roll call, since an earlier answer may have come out
/// of a backup. A gateway's answer also shows that it is there, and has [told](tell) what etcd lacks.
pub async fn acknowledge(
    session: &Session,
    from: Machine,
    mut saved: watch::Receiver<BTreeSet<Digest>>,
) -> Result<Infallible> {
    let (mut roll_calls, mut told) = (session.watch(keys::ECHO).await?, None);
    roll_calls.next().await?;
    loop {
        let digests = saved.borrow_and_update().clone();
        if told.as_ref() != Some(&digests) {
            session
                .transact(Vec::new(), vec![session.put_while_alive(&keys::SAVED.key(from), &digests)])
                .await?;
        }
        let must_answer = matches!(from, Machine::Gateway(_)) || !digests.is_empty();
        told = Some(digests);
        tokio::select! {
            changed = saved.changed() => changed?,
            call = roll_calls.next() => call.map(|_| drop(told.take_if(|_| must_answer)))?,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use wire::ServiceId;

    use super::*;

    #[test]
    fn a_long_list_is_cut_to_what_etcd_takes() {
        let fitting = fit(vec![nameless(ServiceId(u64::MAX), Ipv4Addr::BROADCAST); 60_000]);
        assert!(fitting.len() >= 10_000 && serde_json::to_vec(&fitting).unwrap().len() <= LARGEST_REPORTS);
    }
}
