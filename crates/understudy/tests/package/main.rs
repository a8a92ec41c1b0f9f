//! The Debian package, as `make deb` builds it.

mod built;
#[path = "../documents/links.rs"]
mod links;
mod preinst;

use std::fs;
use std::path::Path;
use std::process::Command;

use built::{TOP, VERSION, output_of};

/// The numbers in the changelog's headings, newest first.
fn releases() -> Vec<String> {
    let changelog = fs::read_to_string(format!("{TOP}/CHANGELOG.md")).unwrap();
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    headings.map(|heading| heading.split(' ').next().unwrap().to_owned()).collect()
}

/// What apt would do with `package` on a machine that has this version. It only simulates, in a database of its own.
fn plan_over(installed: &str, package: &Path) -> String {
    let state = tempfile::tempdir().unwrap();
    let path = |name: &str| state.path().join(name).display().to_string();
    let fields = |names: &[&str]| output_of(Command::new("dpkg-deb").arg("--field").arg(package).args(names));
    let library = |need: &str| {
        format!("Package: {}\nVersion: 99:0\nArchitecture: amd64\n", need.split_whitespace().next().unwrap())
    };
    // apt would replace a package that differs in any other field, whatever its version.
    let earlier = fields(&[]).replace(&format!("Version: {VERSION}"), &format!("Version: {installed}"));
    let entries = Vec::from_iter(fields(&["Depends"]).split(',').map(library).chain([earlier]));
    let status = entries.iter().map(|entry| format!("{entry}Status: install ok installed\n\n"));
    fs::write(path("status"), String::from_iter(status)).unwrap();
    fs::create_dir_all(path("lists/partial")).unwrap();
    let mut apt = Command::new("apt-get");
    for (setting, name) in [("State", ""), ("State::status", "status"), ("Cache", ""), ("Etc", "none")] {
        apt.arg(format!("--option=Dir::{setting}={}", path(name)));
    }
    output_of(apt.args(["--simulate", "install"]).arg(package))
}

#[test]
fn apt_installs_the_package_over_each_earlier_release() {
    let folder = tempfile::tempdir().unwrap();
    let package = built::package_in(folder.path());
    let installs_over = |version: &str| plan_over(version, &package).contains("\nInst understudy ");
    for earlier in &releases()[1..] {
        assert!(installs_over(earlier), "{earlier}");
    }
    assert!(!installs_over(VERSION));
}

#[test]
fn the_links_of_the_packaged_documents_lead_to_packaged_files() {
    let root = built::unpacked();
    let broken = links::broken_in(&root.path().join("usr/share/doc/understudy"));
    assert!(broken.is_empty(), "have scripts/package bring these:\n{}", broken.join("\n"));
}

#[test]
fn this_build_has_a_number_that_no_earlier_release_has() {
    let script = fs::read_to_string(format!("{TOP}/scripts/build-releases")).unwrap();
    let commits = script.lines().find(|line| line.starts_with("commits=")).unwrap();
    let releases = releases();
    assert_eq!(releases[0], VERSION, "begin the changelog with this version");
    assert_eq!(
        releases.len(),
        commits.split(' ').count() + 1,
        "give the changelog one heading for each release"
    );
    assert!(!releases[1..].contains(&releases[0]), "raise the version in Cargo.toml");
}
