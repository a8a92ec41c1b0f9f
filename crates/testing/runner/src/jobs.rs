//! What there is to run: each test with a cluster by itself, and every other executable as a whole.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use runner::{Disk, Needs};
use serde_json::Value;

/// The executable whose tests each get a process, and cores, of their own.
const CLUSTER: &str = "understudy/cluster";
/// Its tests that run the release build, or an earlier release.
const OF_OTHER_BUILDS: [&str; 4] = [
    "shipped::",
    "operating::releases::",
    "old_bytes::mixed_releases::",
    "operating::secrets::the_specs_of_0_3_",
];
const EXECUTABLE: Needs = Needs { disk: Disk::Shared, ..Needs::CLUSTER };
/// For a job that has not been timed. It is long, so that such a job isn't left for the end.
const UNKNOWN_SECONDS: f64 = 30.0;

#[derive(Clone)]
pub struct Job {
    pub name: String,
    pub needs: Needs,
    /// How long it is expected to take.
    pub seconds: f64,
    pub executable: PathBuf,
    pub arguments: Vec<String>,
    /// Its package's.
    pub folder: PathBuf,
}

impl Job {
    /// A test that judges a wait insists on more cores than this has.
    pub fn is_untimed(&self) -> bool {
        self.needs.cores < Needs::TIMED.cores && self.needs.disk == Disk::Memory
    }

    /// Whether it needs what the other builds make, or the disk that they write to.
    pub fn follows_the_builds(&self) -> bool {
        self.needs.disk == Disk::Whole || OF_OTHER_BUILDS.iter().any(|module| self.name.starts_with(module))
    }
}

/// `built` holds Cargo's messages, in JSON. With any `filters`, a test must have one in its name or its
/// executable's.
pub fn find(built: &Path, filters: &[String]) -> Result<Vec<Job>> {
    let is_wanted = |name: &str| filters.is_empty() || filters.iter().any(|filter| name.contains(filter));
    let messages = fs::read_to_string(built).with_context(|| format!("can't read {}", built.display()))?;
    let mut jobs = Vec::new();
    for whole in messages.lines().filter_map(|line| executable_in(&serde_json::from_str(line).ok()?)) {
        let (tests, others): (Vec<_>, _) =
            tests_of(&whole)?.into_iter().partition(|test| is_wanted(test) || is_wanted(&whole.name));
        if whole.name == CLUSTER {
            jobs.extend(tests.into_iter().map(|name| {
                let arguments = vec!["--nocapture".into(), "--exact".into(), name.clone()];
                Job { name, arguments, needs: Needs::CLUSTER, ..whole.clone() }
            }));
        } else if !tests.is_empty() {
            let skips = others.iter().map(|other| format!("--skip={other}"));
            jobs.push(Job { arguments: skips.chain(["--exact".into()]).collect(), ..whole });
        }
    }
    ensure!(!jobs.is_empty(), "no test has any of {filters:?} in its name");
    Ok(jobs)
}

fn executable_in(message: &Value) -> Option<Job> {
    let executable = message["executable"].as_str().filter(|_| message["profile"]["test"] == true)?;
    let folder = Path::new(message["manifest_path"].as_str()?).parent()?;
    let target = &message["target"];
    let part = if target["kind"][0] == "lib" { "lib" } else { target["name"].as_str()? };
    Some(Job {
        name: format!("{}/{part}", folder.file_name()?.display()),
        needs: EXECUTABLE,
        seconds: UNKNOWN_SECONDS,
        executable: executable.into(),
        arguments: Vec::new(),
        folder: folder.into(),
    })
}

fn tests_of(job: &Job) -> Result<Vec<String>> {
    let mut list = Command::new(&job.executable);
    let output = list.args(["--list", "--format=terse"]).current_dir(&job.folder).output()?;
    ensure!(output.status.success(), "can't list {}: {}", job.name, String::from_utf8_lossy(&output.stderr));
    let listed = String::from_utf8(output.stdout)?;
    Ok(listed.lines().filter_map(|line| line.strip_suffix(": test")).map(String::from).collect())
}
