//! Each mistake gets one message, with its cause and the next step. No cluster runs here.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use wire::{Authority, Identity, Role};

use crate::harness::UNDERSTUDY;

const NOBODY: u32 = 65_534;

/// The folders of a cluster whose daemons were never started.
struct Papers(TempDir);

impl Papers {
    fn new() -> Self {
        let papers = Self(TempDir::new().unwrap());
        papers.ok("init --etcd 127.0.0.1:1 --control 127.0.0.1:1");
        papers.ok("issue node n1 --address 192.0.2.1 --rack r1");
        papers
    }

    fn path(&self, inside: &str) -> PathBuf {
        self.0.path().join(inside)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(UNDERSTUDY);
        command.args(arguments.split(' ')).current_dir(&self.0);
        command.env("UNDERSTUDY_HOME", self.0.path()).env("RUST_BACKTRACE", "1");
        command
    }

    #[track_caller]
    fn ok(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

#[track_caller]
fn assert_explains(mut command: Command, cause: &str, next_step: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let message = String::from_utf8(stderr).unwrap();
    let beginnings =
        message.lines().filter(|line| line.starts_with("understudy: ") || line.starts_with("error: "));
    assert!(matches!(status.code(), Some(1 | 2)) && beginnings.count() == 1, "{status}: {message}");
    assert!(message.contains(cause) && message.contains(next_step), "{message}");
    assert!(!message.contains("backtrace") && !message.contains("panicked"), "{message}");
}

#[test]
fn init_makes_every_folder_though_nobody_reads_what_it_prints() {
    let (papers, (_, unread)) = (Papers(TempDir::new().unwrap()), std::io::pipe().unwrap());
    assert!(papers.command("init --etcd 127.0.0.1:1").stdout(unread).status().unwrap().success());
    assert!(papers.path("issued/control-c1/machine.toml").exists());
}

#[test]
fn a_wrong_flag_key_or_address_is_named() {
    let papers = Papers::new();
    assert_explains(papers.command("status --jsno"), "'--jsno'", "'--json'");
    assert_explains(papers.command("issue gateway g1 --address 10.0.0"), "'10.0.0'", "give an IP address");
    assert_explains(papers.command("node --home issued/node-n1"), "192.0.2.1", "this machine's address");
    assert_explains(papers.command("doctor --home issued/node-n1"), "not ready", "mend the settings");
    assert_explains(papers.command("node"), "belongs to admin", "understudy issue node");
    fs::write(papers.path("issued/node-n1/machine.toml"), "listen = '127.0.0.1:1'\nrakc = 'r1'").unwrap();
    assert_explains(papers.command("node --home issued/node-n1"), "unknown field `rakc`", "`rack`");
}

#[test]
fn a_gateway_for_other_machines_is_refused_until_it_declares_their_realm() {
    let papers = Papers::new();
    let cause = "must declare their realm";
    assert_explains(papers.command("token gateway g1 --address 192.0.2.4"), cause, "--unique-clients");
    assert!(!papers.path("issued/gateway-g1").exists());
    assert!(papers.command("issue gateway g1 --address 192.0.2.4").output().unwrap().status.success());
    for options in ["", "--clients 198.51.100.0/24"] {
        let gateway = papers.command(format!("gateway --home issued/gateway-g1 {options}").trim());
        assert_explains(gateway, cause, "gateway-g1/machine.toml");
    }
    assert!(!papers.path("issued/gateway-g1/data").exists());
}

#[test]
fn a_cluster_that_is_missing_or_out_of_reach_is_explained() {
    let papers = Papers::new();
    assert_explains(papers.command("status --home elsewhere"), "no cluster in", "understudy dev up");
    assert_explains(papers.command("status"), "127.0.0.1:1", "Check that a control daemon");
}

#[test]
fn missing_privileges_are_explained() {
    let papers = Papers::new();
    // The build folder may be out of other users' reach.
    let public = TempDir::new().unwrap();
    fs::set_permissions(&public, fs::Permissions::from_mode(0o777)).unwrap();
    let executables = ["", "-replica", "-lab"].map(|suffix| format!("{UNDERSTUDY}{suffix}"));
    assert!(Command::new("cp").args(executables).arg(public.path()).status().unwrap().success());
    let as_nobody = |arguments: &str, home: PathBuf| {
        let mut command = Command::new(public.path().join("understudy"));
        command.args(arguments.split(' ')).env("UNDERSTUDY_HOME", home).uid(NOBODY).gid(NOBODY);
        command.env("TMPDIR", public.path());
        command
    };
    assert_explains(as_nobody("dev up", public.path().join("home")), "network namespaces", "sudo");
    assert!(as_nobody("sandbox -- true", public.path().join("home")).status().unwrap().success());
    let findings = as_nobody("doctor", public.path().join("home")).output().unwrap();
    let said = String::from_utf8_lossy(&findings.stdout);
    assert!(!findings.status.success() && said.contains("FAILED jail             only root can"), "{said}");
    assert_explains(as_nobody("status", papers.path("")), "Permission denied", "as its owner");
}

#[test]
fn an_expired_certificate_is_explained_and_can_be_renewed() {
    let papers = Papers::new();
    let (holder, day) = (Identity::new(Role::Admin, "admin").unwrap(), Duration::from_secs(24 * 60 * 60));
    let issue_until =
        |expiry| Authority::open(&papers.path("authority")).unwrap().issue_until(holder, &[], expiry);
    issue_until(SystemTime::now() + 3 * day / 2).unwrap().save(&papers.path("credentials")).unwrap();
    assert!(papers.ok("doctor").contains("warn   certificate      valid for 1 more days"));
    let findings: Vec<serde_json::Value> = serde_json::from_str(&papers.ok("doctor --json")).unwrap();
    assert_eq!(findings.iter().find(|it| it["check"] == "certificate").unwrap()["verdict"], "warn");

    issue_until(SystemTime::now() + Duration::from_secs(2))
        .unwrap()
        .save(&papers.path("credentials"))
        .unwrap();
    let load = || wire::Credentials::load(&papers.path("credentials")).is_err();
    crate::harness::await_value(load, |has_expired| *has_expired);
    assert_explains(papers.command("status"), "expired", "understudy renew");

    let node_key = || fs::read(papers.path("issued/node-n1/credentials/key.pem")).unwrap();
    let before = node_key();
    papers.ok("renew");
    assert_ne!(node_key(), before);
    assert!(papers.ok("doctor").contains("ok     certificate"));

    let stranger = Papers::new();
    let foreign = papers.command(&format!("renew {}", stranger.0.path().display()));
    assert_explains(foreign, "can't renew", "not issued by this cluster's authority");
}

#[test]
fn bash_completes_commands() {
    let script = Papers::new().ok("completions bash")
        + &format!(
            "PATH=$(dirname '{}') COMP_WORDS=(understudy undr) COMP_CWORD=1 COMP_TYPE=9; ",
            crate::harness::UNDERSTUDY
        )
        + "_clap_complete_understudy understudy undr understudy; echo $COMPREPLY";
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, script).unwrap();
    assert_eq!(Command::new("bash").arg(file.path()).output().unwrap().stdout, b"undrain\n");
}
