//! A BIRD of our own, which ends with this process.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use rustix::thread::{CapabilitySet, configure_capability_in_ambient_set};
use tempfile::TempDir;

use crate::tools;

/// One that takes longer is ended, since its BFD may go on vouching for routes that it should have withdrawn.
const PATIENCE: Duration = Duration::from_secs(2);
const GLANCE: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const SETTINGS_FILE: &str = "bird.conf";
const SOCKET_FILE: &str = "bird.ctl";

struct Process(Child);

pub(super) struct Bird {
    process: Process,
    console: BufReader<UnixStream>,
    folder: TempDir,
    settings: String,
    next_look: Instant,
    sessions: Vec<String>,
    /// The routers with which BGP is up, and those with which BFD is.
    pub with_bgp: BTreeSet<Ipv4Addr>,
    pub with_bfd: BTreeSet<Ipv4Addr>,
}

impl Bird {
    pub fn start(settings: &str) -> Result<Self> {
        let folder = files::temporary_folder()?;
        let (file, socket) = (folder.path().join(SETTINGS_FILE), folder.path().join(SOCKET_FILE));
        fs::write(&file, settings)?;
        let mut command = tools::command("bird");
        command.arg("-f").arg("-c").arg(file).arg("-s").arg(&socket).stdin(Stdio::null());
        let prepare = || {
            // That is only for the rule on BFD's ports, and BIRD faces the network.
            configure_capability_in_ambient_set(CapabilitySet::NET_ADMIN, false)?;
            Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
        };
        // SAFETY: it makes two system calls, and allocates nothing.
        unsafe { command.pre_exec(prepare) };
        let mut process = Process(command.spawn().map_err(crate::tools::not_run("bird", "bird2"))?);
        let console = loop {
            process.check()?;
            match UnixStream::connect(&socket) {
                Ok(console) => break console,
                Err(_) => std::thread::sleep(GLANCE),
            }
        };
        let (console, next_look, sessions) = (BufReader::new(console), Instant::now(), Vec::new());
        let (settings, (with_bgp, with_bfd)) = (settings.to_owned(), Default::default());
        let mut bird = Self { process, console, folder, settings, next_look, sessions, with_bgp, with_bfd };
        bird.read_reply()?;
        bird.console.get_ref().set_read_timeout(Some(PATIENCE))?;
        Ok(bird)
    }

    /// Its sessions go on.
    pub fn configure(&mut self, settings: &str) -> Result<()> {
        if self.settings == settings {
            return Ok(());
        }
        settings.clone_into(&mut self.settings);
        fs::write(self.folder.path().join(SETTINGS_FILE), settings)?;
        self.order("configure").map(drop)
    }

    /// Fails if it has ended or hangs, and logs what has become of its sessions. Says whether `with_bfd` has changed.
    pub fn check(&mut self) -> Result<bool> {
        self.process.check()?;
        if Instant::now() < self.next_look {
            return Ok(false);
        }
        self.next_look = Instant::now() + LOOK_EVERY;
        let states = Vec::from_iter(self.order("show protocols")?.iter().filter_map(|line| session_in(line)));
        self.with_bgp = states.iter().filter(|(_, state)| state == "up").map(|(peer, _)| *peer).collect();
        let sessions =
            Vec::from_iter(states.iter().map(|(peer, state)| format!("the session with {peer} is {state}")));
        sessions.iter().filter(|it| !self.sessions.contains(it)).for_each(|news| tracing::info!("{news}"));
        self.sessions = sessions;
        let with_bfd =
            self.order("show bfd sessions")?.iter().filter_map(|line| peer_with_bfd(line)).collect();
        Ok(std::mem::replace(&mut self.with_bfd, with_bfd) != self.with_bfd)
    }

    fn order(&mut self, order: &str) -> Result<Vec<String>> {
        writeln!(self.console.get_mut(), "{order}").context("bird has ended")?;
        self.read_reply()
    }

    /// Its last line has a code and a space. Codes from 8000 are errors.
    fn read_reply(&mut self) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        loop {
            let mut line = String::new();
            ensure!(self.console.read_line(&mut line).context("bird does not answer")? > 0, "bird has ended");
            match line.split_once(' ').and_then(|(code, text)| Some((code.parse::<u16>().ok()?, text))) {
                Some((8000.., text)) => bail!("bird refuses: {}", text.trim()),
                Some(_) => return Ok(lines),
                None => lines.push(line),
            }
        }
    }
}

/// A line has a name, a protocol, a table, a state, a time, the state of BGP, and perhaps the last error.
fn session_in(line: &str) -> Option<(Ipv4Addr, String)> {
    let words = Vec::from_iter(line.split_once("peer_")?.1.split_whitespace());
    let state = match (*words.get(5)?, &words[6..]) {
        ("Established", _) => "up".to_owned(),
        (_, []) => "down".to_owned(),
        (_, cause) => format!("down: {}", cause.join(" ")),
    };
    Some((words[0].replace('_', ".").parse().ok()?, state))
}

/// A line has an address, an interface and a state, and then times.
fn peer_with_bfd(line: &str) -> Option<Ipv4Addr> {
    let mut words = line.split_whitespace();
    let peer = words.next()?.parse().ok()?;
    (words.nth(1)? == "Up").then_some(peer)
}

impl Process {
    fn check(&mut self) -> Result<()> {
        self.0
            .try_wait()?
            .map_or(Ok(()), |status| bail!("bird has ended, with {status}: its own words are above"))
    }
}

impl Drop for Process {
    /// Given the time, it tells its peers.
    fn drop(&mut self) {
        let deadline = Instant::now() + PATIENCE;
        if self.check().is_ok() && kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            while self.check().is_ok() && Instant::now() < deadline {
                std::thread::sleep(GLANCE);
            }
        }
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
