//! The file that says how long each job takes and what it is given. It decides nothing about which jobs run.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use runner::Needs;

use crate::jobs::Job;

const HEADING: &str = "\
# Seconds, cores, GiB of memory, disk and name of each job of `make test`. CONTRIBUTING.md explains them.
";

#[derive(Default)]
pub struct Timetable(BTreeMap<String, (f64, Needs)>);

impl Timetable {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
        let rows = (1..).zip(text.lines()).filter(|(_, it)| !it.starts_with('#') && !it.trim().is_empty());
        let advice = "give seconds, cores, GiB, a disk (memory, shared or whole) and a name";
        let read =
            |(number, line)| row(line).with_context(|| format!("{}:{number}: {advice}", path.display()));
        rows.map(read).collect::<Result<_>>().map(Self)
    }

    pub fn inform(&self, job: &mut Job) {
        if let Some(row) = self.0.get(&job.name) {
            (job.seconds, job.needs) = *row;
        }
    }

    pub fn keep_only(&mut self, jobs: &[Job]) {
        self.0.retain(|name, _| jobs.iter().any(|job| job.name == *name));
    }

    pub fn note(&mut self, job: &Job, seconds: f64) {
        self.0.insert(job.name.clone(), (seconds, job.needs));
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let rows = self.0.iter().map(|(name, (seconds, Needs { cores, memory_gib, disk }))| {
            let disk = format!("{disk:?}").to_lowercase();
            format!("{:3} {cores:2} {memory_gib:2} {disk:6} {name}\n", seconds.ceil())
        });
        Ok(fs::write(path, HEADING.to_owned() + &String::from_iter(rows))?)
    }
}

fn row(line: &str) -> Option<(String, (f64, Needs))> {
    let [seconds, cores, memory, disk, name] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (cores, disk) = (cores.parse().ok().filter(|it| *it > 0)?, serde_json::from_value(disk.into()).ok()?);
    Some((name.into(), (seconds.parse().ok()?, Needs { cores, memory_gib: memory.parse().ok()?, disk })))
}
