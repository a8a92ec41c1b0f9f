//! The script that the Debian package runs before it is unpacked.

use std::fs;
use std::process::Command;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/debian/preinst");
const SETTINGS: &str = "etc/understudy/gateway/machine.toml";
const DROP_IN: &str = "etc/systemd/system/understudy-gateway.service.d/override.conf";

/// Runs it on a machine with only these files. An error has what it said.
fn run(action: &str, files: &[(&str, &str)]) -> Result<(), String> {
    let root = tempfile::tempdir().unwrap();
    for (path, text) in files {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    let output = Command::new("sh").args([SCRIPT, action]).env("DPKG_ROOT", root.path()).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn the_package_refuses_to_install_over_a_gateway_that_declares_no_realm() {
    let comment = (DROP_IN, "[Service]\n# ExecStart=/usr/bin/understudy gateway --local\n");
    for rest in
        ["", "clients = [\n  \"192.0.2.0/24\",\n]", "# realm = \"lab\"", "blocks = true # clients = []"]
    {
        let settings = format!("listen = \"192.0.2.4:7410\"\n{rest}\n");
        for action in ["install", "upgrade"] {
            let said = run(action, &[(SETTINGS, &settings), comment]).unwrap_err();
            assert!(said.contains(SETTINGS) && said.contains("unique_clients = true"), "{said}");
        }
        assert_eq!(run("abort-upgrade", &[(SETTINGS, &settings)]), Ok(()));
    }
}

#[test]
fn the_package_installs_where_a_gateway_would_start_or_there_is_none() {
    assert_eq!(run("install", &[]), Ok(()));
    let lines = ["realm = 'lab'", " unique_clients=true", "\"unique_clients\" = false", "clients = []"];
    for line in lines.into_iter().chain(["clients = [ # none\r\n\r\n]"]) {
        assert_eq!(run("upgrade", &[(SETTINGS, &format!("{line}\nlisten = '192.0.2.4:7410'"))]), Ok(()));
    }
    for option in ["--realm lab", "--realm=lab", "--unique-clients", "--local"] {
        let unit = format!("[Service]\nExecStart=\nExecStart=/usr/bin/understudy gateway \\\n  {option}\n");
        assert_eq!(run("upgrade", &[(SETTINGS, "listen = '192.0.2.4:7410'"), (DROP_IN, &unit)]), Ok(()));
    }
}
