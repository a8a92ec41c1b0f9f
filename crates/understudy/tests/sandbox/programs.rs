//! Building the C programs in `tests/`, and running commands that must not hang.

use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::hangs::HangGuard;

/// Only a hang goes this long without progress.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests").join(name)
}

pub fn files_in(name: &str, extension: &str) -> Vec<PathBuf> {
    let paths = folder(name).read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|ends| ends == extension)).collect();
    files.sort();
    files
}

pub fn compile(source: &Path) -> PathBuf {
    compile_as(source, "", &[])
}

/// It is static, which spares a test that restores at every call two dozen restores.
pub fn compile_for_i386(source: &Path) -> PathBuf {
    compile_as(source, "32", &["-m32", "-msse2", "-static", "-D_FILE_OFFSET_BITS=64"])
}

/// Gives the executable, which is built again only if it is older than the source or a header.
pub fn compile_as(source: &Path, suffix: &str, options: &[&str]) -> PathBuf {
    let built = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let executable = built.join(format!("{}{suffix}", source.file_stem().unwrap().display()));
    let modified =
        |path: &Path| path.metadata().and_then(|about| about.modified()).unwrap_or(SystemTime::UNIX_EPOCH);
    let inputs = files_in("syscalls", "h").into_iter().chain(files_in("sandbox", "h")).chain([source.into()]);
    if inputs.map(|input| modified(&input)).any(|changed| changed >= modified(&executable)) {
        let scratch = tempfile::tempdir_in(built).unwrap();
        let fresh = scratch.path().join("program");
        let mut cc = Command::new("cc");
        cc.args(["-O1", "-g", "-pthread", "-I"])
            .arg(folder("syscalls"))
            .args(options)
            .arg(source)
            .arg("-o")
            .arg(&fresh)
            .arg("-lm");
        Running::start(&mut cc).finish().expect_success();
        std::fs::rename(fresh, &executable).unwrap();
    }
    executable
}

/// The cases of a program that is written with `check.h`.
pub fn cases_of(executable: &Path) -> Vec<String> {
    let listed = Running::start(Command::new(executable).arg("--list")).finish();
    listed.expect_success().lines().map(String::from).collect()
}

pub fn sandbox(options: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_understudy"));
    command.arg("sandbox").args(options).stdin(Stdio::null());
    command
}

/// Runs an executable from this machine, copied into `/opt`.
pub fn sandbox_with(options: &[&str], executable: &Path) -> Command {
    let inside = format!("/opt/{}", executable.file_name().unwrap().display());
    let mut command = sandbox(options);
    command.arg("--copy").arg(format!("{}:{inside}", executable.display())).args(["--", &inside]);
    command
}

/// A command in a process group of its own, which is killed when this is dropped.
pub struct Running {
    pub child: Child,
    stdout: File,
    stderr: File,
    /// Its `TMPDIR`, since a killed command can't clean up.
    _scratch: tempfile::TempDir,
}

pub struct Finished {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let scratch = tempfile::tempdir().unwrap();
        command.stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap());
        let child = command.env("TMPDIR", scratch.path()).process_group(0).spawn();
        let child = child.unwrap_or_else(|error| panic!("can't run {command:?}: {error}"));
        Self { child, stdout, stderr, _scratch: scratch }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Waits until `attempt` gives something. The command must stay alive meanwhile.
    pub fn wait_for<T>(&mut self, what: &str, mut attempt: impl FnMut(&Self) -> Option<T>) -> T {
        let found = within_patience(|| match attempt(self) {
            None if self.child.try_wait().unwrap().is_none() => None,
            found => Some(found),
        });
        found
            .flatten()
            .unwrap_or_else(|| panic!("no sign of {what}\n{}{}", self.stdout(), text_of(&self.stderr)))
    }

    pub fn stdout(&self) -> String {
        text_of(&self.stdout)
    }

    pub fn finish(mut self) -> Finished {
        let status = within_patience(|| self.child.try_wait().unwrap());
        let (stdout, stderr) = (self.stdout(), text_of(&self.stderr));
        Finished {
            status: status.unwrap_or_else(|| panic!("it never ended\n{stdout}{stderr}")),
            stdout,
            stderr,
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.child.try_wait().is_ok_and(|status| status.is_none()) {
            let _ = kill_process_group(self.pid(), Signal::KILL);
            let _ = self.child.wait();
        }
    }
}

impl Finished {
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert!(self.status.success(), "{}\n{}{}", self.status, self.stdout, self.stderr);
        self.stdout
    }
}

pub fn within_patience<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let mut guard = HangGuard::new();
    loop {
        match attempt() {
            None if guard.check().inspect_err(|hang| eprintln!("{hang:?}")).is_ok() => {
                std::thread::sleep(Duration::from_millis(2))
            }
            outcome => return outcome,
        }
    }
}

/// Reads through a description of its own, so as not to move the writer's offset.
fn text_of(file: &File) -> String {
    let mut file = File::open(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).unwrap();
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}
