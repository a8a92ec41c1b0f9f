//! Every packet that left a gateway, against what the replicas held by then and who was the primary.
//!
//! The primary is believed only about which epoch a packet is from. That a second machine had the epoch
//! is that machine's word.

use std::collections::HashSet;

use node::trace::packet_hash;
use wire::Term;

use super::packets::Packet;
use super::testimony::{EpochId, Origin, Testimony};
use super::{Findings, PROMISED_STALL, Promise};
use crate::campaign::record::{Micros, seconds};

/// Returns how many of the packets that deposed primaries released last never got out.
pub fn check(packets: &[Packet], testimony: &Testimony, clock_error: Micros, findings: &mut Findings) -> u64 {
    let mut seen = HashSet::new();
    for packet in packets {
        let (hash, by) = (packet_hash(&packet.bytes), packet.micros + clock_error);
        seen.insert(hash);
        let origins = || testimony.origins.get(&hash).into_iter().flatten().filter(|origin| origin.cut <= by);
        let committed = origins().filter(|origin| shortfall(testimony, origin, by).is_none());
        let Some(term) = committed.map(|origin| origin.epoch.term).max() else {
            let why = origins().find_map(|origin| shortfall(testimony, origin, by));
            let (length, why) = (packet.bytes.len(), why.unwrap_or("no epoch holds it".into()));
            findings.add(
                Promise::OutputCommit,
                packet.micros,
                format!("{length} bytes got out, though {why}"),
            );
            continue;
        };
        if let Some(fenced) = succeeded(testimony, term).filter(|at| at + clock_error < packet.admitted_after)
        {
            let late = seconds(packet.admitted_after - fenced);
            let detail =
                format!("a packet of term {term} was admitted {late:.6} s after a later term's release");
            findings.add(Promise::OneReleaser, packet.micros, detail);
        }
    }

    let fenced = testimony.releases.iter().filter_map(|(term, releases)| {
        let end = succeeded(testimony, *term)?;
        Some(releases.iter().filter(|(at, hash)| at + PROMISED_STALL > end && !seen.contains(hash)).count())
    });
    fenced.sum::<usize>() as u64
}

/// What kept an epoch from being committed at a moment.
fn shortfall(testimony: &Testimony, origin: &Origin, by: Micros) -> Option<String> {
    let EpochId { term, index } = origin.epoch;
    let in_time = |moment: Option<Micros>| moment.is_some_and(|moment| moment <= by);
    let mut backups = testimony.witnesses.iter().filter(|(machine, _)| **machine != origin.primary);
    if !backups.any(|(_, backup)| in_time(backup.held(origin.epoch))) {
        return Some(format!("only {} had epoch {index} of term {term}", origin.primary));
    }
    let index = origin.must_be_saved?;
    let disks = testimony.witnesses.values().filter(|it| in_time(it.saved(EpochId { term, index }))).count();
    (disks < 2).then(|| format!("{disks} disks had epoch {index} of term {term}"))
}

/// When a later term first released output.
fn succeeded(testimony: &Testimony, term: Term) -> Option<Micros> {
    let later = testimony.releases.range(Term(term.0 + 1)..);
    later.filter_map(|(_, releases)| Some(releases.first()?.0)).min()
}
