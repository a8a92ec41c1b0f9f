//! Watches the machine that a round runs on, so that a reader can tell its stalls from the system's.
//! The checker excuses nothing by this.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::record::{Micros, SECOND, now};

const PROBE_EVERY: Duration = Duration::from_millis(100);
const HICCUP: Micros = SECOND / 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    /// The highest load average, for each core.
    pub load: f64,
    /// When a nap and one small synced write took more than half a second.
    pub hiccups: Vec<Range<Micros>>,
}

pub struct Watch {
    running: mpsc::Sender<()>,
    thread: JoinHandle<Result<Host>>,
}

impl Watch {
    /// `folder` is on the disk that the nodes use.
    pub fn start(folder: &Path) -> Result<Self> {
        let (file, (running, stop)) = (File::create(folder.join("probe"))?, mpsc::channel());
        let cores = thread::available_parallelism()?.get() as f64;
        let thread = thread::spawn(move || {
            let (mut host, mut last) = (Host::default(), now());
            while stop.recv_timeout(PROBE_EVERY) == Err(RecvTimeoutError::Timeout) {
                file.write_all_at(&last.to_le_bytes(), 0)?;
                file.sync_data()?;
                let probe = std::mem::replace(&mut last, now())..last;
                host.hiccups.extend((probe.end > probe.start + HICCUP).then_some(probe));
                let load: f64 =
                    fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or("").parse()?;
                host.load = host.load.max(load / cores);
            }
            Ok(host)
        });
        Ok(Self { running, thread })
    }

    pub fn finish(self) -> Result<Host> {
        drop(self.running);
        self.thread.join().expect("the watch doesn't panic")
    }
}
