//! What the replicas of one service say in their traces, arranged for the questions that the checks ask.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use node::ReplicaRole;
use node::trace::{Event, Line};
use wire::{Durability, ServiceName, Term};

use crate::campaign::Record;
use crate::campaign::record::Micros;
use crate::dev::Machine;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EpochId {
    pub term: Term,
    pub index: u64,
}

/// An epoch that holds a certain packet.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub epoch: EpochId,
    pub primary: Machine,
    pub cut: Micros,
    /// The last index, up to this one, that had to be on disk.
    pub must_be_saved: Option<u64>,
}

/// One primary's term.
#[derive(Clone, Debug)]
pub struct Reign {
    pub machine: Machine,
    pub began: Micros,
    /// Whether it stepped down within its own term, as it does only to hand over.
    pub abdicated: bool,
    /// Whenever they changed, the machines that it counted as voters.
    pub voters: Vec<(Micros, BTreeSet<Machine>)>,
}

#[derive(Debug)]
pub struct Grant {
    pub at: Micros,
    pub primary: Machine,
    pub gateway: Machine,
    pub session: u64,
}

/// What one machine says of its own replica.
#[derive(Debug, Default)]
pub struct Witness {
    /// When each of its processes started.
    pub starts: Vec<Micros>,
    /// When it said that it had a vote.
    pub votes: Vec<Micros>,
    received: HashMap<EpochId, Micros>,
    copied: Progress,
    saved: Progress,
}

/// For each term, ever greater indexes, and when each was first reached.
#[derive(Debug, Default)]
struct Progress(BTreeMap<Term, Vec<(u64, Micros)>>);

impl Progress {
    fn note(&mut self, term: Term, index: u64, micros: Micros) {
        let steps = self.0.entry(term).or_default();
        if steps.last().is_none_or(|(last, _)| index > *last) {
            steps.push((index, micros));
        }
    }

    fn reached(&self, epoch: EpochId) -> Option<Micros> {
        let steps = self.0.get(&epoch.term)?;
        steps.get(steps.partition_point(|(index, _)| *index < epoch.index)).map(|(_, micros)| *micros)
    }
}

impl Witness {
    /// When it first had the epoch in memory.
    pub fn held(&self, epoch: EpochId) -> Option<Micros> {
        self.received.get(&epoch).copied().into_iter().chain(self.copied.reached(epoch)).min()
    }

    pub fn saved(&self, epoch: EpochId) -> Option<Micros> {
        self.saved.reached(epoch)
    }
}

#[derive(Debug, Default)]
pub struct Testimony {
    pub durability: Durability,
    pub witnesses: BTreeMap<Machine, Witness>,
    pub reigns: BTreeMap<Term, Reign>,
    /// By the packet's hash. Two epochs may hold equal packets.
    pub origins: HashMap<u64, Vec<Origin>>,
    /// For each term, its packets' hashes as they were released.
    pub releases: BTreeMap<Term, Vec<(Micros, u64)>>,
    /// Each primary's first lease for each run of a gateway.
    pub grants: Vec<Grant>,
    /// Processes that ended themselves, and why.
    pub failures: Vec<(Machine, Micros, String)>,
    last_synced: Option<EpochId>,
}

pub fn read_all(record: &Record) -> Result<BTreeMap<ServiceName, Testimony>> {
    let mut all = BTreeMap::new();
    for path in record.files(Record::TRACES)? {
        read_trace(&path, &mut all).with_context(|| format!("can't read {}", path.display()))?;
    }
    Ok(all)
}

fn read_trace(path: &Path, all: &mut BTreeMap<ServiceName, Testimony>) -> Result<()> {
    let mut speaker = None;
    for text in BufReader::new(File::open(path)?).split(b'\n') {
        // A process that is killed may leave half a line, and the next one's first line follows it.
        let text = String::from_utf8_lossy(&text?).into_owned();
        let whole = &text[text.rfind(r#"{"micros""#).unwrap_or(0)..];
        let line: Line = match serde_json::from_str(whole) {
            Err(error) if error.is_eof() => continue,
            line => line?,
        };
        if let Event::Started { service, node, .. } = line.event {
            speaker = Some((service, Machine::of(node)?));
        }
        let (service, machine) = speaker.context("it doesn't begin with a start")?;
        all.entry(service).or_default().hear(machine, line)?;
    }
    Ok(())
}

impl Testimony {
    /// Each machine's lines must come in order.
    pub fn hear(&mut self, machine: Machine, Line { micros, event }: Line) -> Result<()> {
        let witness = self.witnesses.entry(machine).or_default();
        match event {
            Event::Started { durability, .. } => {
                self.durability = durability;
                witness.starts.push(micros);
            }
            Event::Failed { error } => self.failures.push((machine, micros, error)),
            Event::Reported(report) => {
                witness.votes.extend(
                    matches!(report.role, ReplicaRole::Backup | ReplicaRole::Primary).then_some(micros),
                );
                if report.role == ReplicaRole::Primary {
                    let reign = Reign { machine, began: micros, abdicated: false, voters: Vec::new() };
                    let voters = report.members.iter().filter(|member| member.voter);
                    let voters = voters.map(|member| Machine::of(member.node)).collect::<Result<_>>()?;
                    self.reigns.entry(report.term).or_insert(reign).voters.push((micros, voters));
                } else if let Some(reign) =
                    self.reigns.get_mut(&report.term).filter(|it| it.machine == machine)
                {
                    reign.abdicated |= witness.starts.last().is_some_and(|start| *start < reign.began);
                }
            }
            Event::Cut { term, index, synced, packets } => {
                let epoch = EpochId { term, index };
                if synced || self.durability == Durability::Disk {
                    self.last_synced = Some(epoch);
                }
                let must_be_saved = self.last_synced.filter(|last| last.term == term).map(|last| last.index);
                let origin = Origin { epoch, primary: machine, cut: micros, must_be_saved };
                packets.into_iter().for_each(|packet| self.origins.entry(packet).or_default().push(origin));
            }
            Event::Received { term, index } => {
                witness.received.entry(EpochId { term, index }).or_insert(micros);
            }
            Event::Copied { term, index } => witness.copied.note(term, index, micros),
            Event::Saved { term, index } => witness.saved.note(term, index, micros),
            Event::Granted { gateway, session } => self.grants.push(Grant {
                at: micros,
                primary: machine,
                gateway: gateway.as_str().parse()?,
                session,
            }),
            Event::Released { term, packet } => self.releases.entry(term).or_default().push((micros, packet)),
            Event::NeedsBaseFiles { .. } => {}
        }
        Ok(())
    }
}
