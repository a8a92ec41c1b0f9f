//! One job's process, from its start to its outcome.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Instant;

use anyhow::{Context, Result};
use runner::{GRANT_VARIABLE, Grant, NEEDS_MORE, NEEDS_MORE_STATUS, Needs, Share, confine};

use crate::host::Times;
use crate::jobs::Job;
use crate::verdicts::Verdicts;

/// A job that has its cores is taken to hang after this long.
const MOST_SECONDS: f64 = 15.0 * 60.0;

pub struct Running {
    job: Job,
    pub share: Share,
    process: Child,
    log: PathBuf,
    began: (Instant, Times),
}

pub struct Outcome {
    pub job: Job,
    pub verdicts: Verdicts,
    pub log: PathBuf,
    pub seconds: f64,
    pub cores: usize,
    pub times: Times,
}

pub enum End {
    Judged(Outcome),
    /// It was given less than it has turned out to need, and has judged nothing.
    PutOff(Job),
}

impl Running {
    pub fn start(job: Job, share: Share, machine: Needs, logs: &Path) -> Result<Self> {
        let log = logs.join(job.name.replace("::", "-").replace('/', "-") + ".log");
        let output = File::create(&log)?;
        let mut command = Command::new(&job.executable);
        command.args(&job.arguments).current_dir(&job.folder).env("UNDERSTUDY_KEEP_LOGS", logs);
        command.env(GRANT_VARIABLE, serde_json::to_string(&Grant { given: share.given, machine })?);
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let spawn = || {
            confine(&share.cores);
            command.spawn()
        };
        let process = std::thread::scope(|scope| scope.spawn(spawn).join().expect("it doesn't panic"));
        let process = process.with_context(|| format!("can't start {}", job.name))?;
        Ok(Self { began: (Instant::now(), Times::of(&share.cores)), job, share, process, log })
    }

    fn seconds(&self) -> f64 {
        self.began.0.elapsed().as_secs_f64()
    }

    pub fn seconds_left(&self) -> f64 {
        self.job.seconds - self.seconds()
    }

    pub fn status(&mut self) -> Result<Option<ExitStatus>> {
        if self.seconds() > MOST_SECONDS * self.job.needs.cores as f64 / self.share.cores.len() as f64 {
            self.process.kill()?;
        }
        Ok(self.process.try_wait()?)
    }

    pub fn end(self, status: ExitStatus) -> Result<End> {
        let (seconds, times) = (self.seconds(), Times::of(&self.share.cores).since(self.began.1));
        let Self { job, share, log, .. } = self;
        let printed = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
        let asked = printed.lines().find_map(|it| serde_json::from_str(it.strip_prefix(NEEDS_MORE)?).ok());
        let needs = asked.map_or(job.needs, |asked| job.needs.or(asked));
        if status.code() == Some(NEEDS_MORE_STATUS) && needs != job.needs {
            return Ok(End::PutOff(Job { needs, ..job }));
        }
        let verdicts = Verdicts::read(&job.name, &printed, status);
        Ok(End::Judged(Outcome { job, verdicts, log, seconds, cores: share.cores.len(), times }))
    }
}
