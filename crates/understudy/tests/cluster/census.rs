//! How many replicas held each epoch, by the traces that every one of them keeps of itself.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use lab::dev::Lab;
use node::trace::{Event, Line};
use wire::ServiceName;

/// One replica process.
#[derive(Default)]
struct Holder {
    /// When it first had a whole image.
    since: Option<u64>,
    last_index: u64,
}

#[derive(Default)]
struct Service {
    holders: Vec<Holder>,
    /// When each epoch was cut, and its index.
    epochs: Vec<(u64, u64)>,
}

/// In the traces' unit.
pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

/// How many of the epochs cut in `period` had each number of copies. A replica counts only if it had a
/// whole image when the epoch was cut and then got that epoch too, so catching up later hides no gap.
pub fn epochs_by_copies(lab: &Lab, period: Range<u64>) -> BTreeMap<usize, usize> {
    let mut counts = BTreeMap::new();
    for Service { holders, epochs } in read_traces(lab).into_values() {
        for (cut, index) in epochs.into_iter().filter(|(cut, _)| period.contains(cut)) {
            let holds = |it: &&Holder| it.since.is_some_and(|since| since <= cut) && it.last_index >= index;
            *counts.entry(holders.iter().filter(holds).count()).or_default() += 1;
        }
    }
    counts
}

/// The whole lines of a trace that may still grow.
pub fn read_trace(path: &Path) -> Vec<Line> {
    let text = fs::read_to_string(path).unwrap();
    let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn read_traces(lab: &Lab) -> BTreeMap<ServiceName, Service> {
    let mut services = BTreeMap::<ServiceName, Service>::new();
    for file in fs::read_dir(lab.traces()).unwrap() {
        let mut name = None;
        for Line { micros, event } in read_trace(&file.unwrap().path()) {
            if let Event::Started { service, .. } = event {
                services.entry(*name.insert(service)).or_default().holders.push(Holder::default());
            }
            let Service { holders, epochs } = services.get_mut(&name.unwrap()).unwrap();
            let holder = holders.last_mut().unwrap();
            holder.last_index = match event {
                Event::Cut { index, .. } => {
                    epochs.push((micros, index));
                    index
                }
                Event::Copied { index, .. } => index,
                // An entry is of no use without those before it.
                Event::Received { index, .. } if holder.since.is_some() || index == 1 => {
                    index.max(holder.last_index)
                }
                _ => continue,
            };
            holder.since.get_or_insert(micros);
        }
    }
    services
}
