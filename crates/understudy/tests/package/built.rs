//! The package of this build.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

pub const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

pub fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn package_in(folder: &Path) -> PathBuf {
    let mut script = Command::new(format!("{TOP}/scripts/package"));
    // Compressing the executables would take longer than all the rest.
    script.env("DPKG_DEB_COMPRESSOR_LEVEL", "0");
    output_of(script.arg(env!("CARGO_BIN_EXE_understudy")).arg(folder));
    folder.join(format!("understudy_{VERSION}_amd64.deb"))
}

/// A folder that stands for the root of a machine with the package.
pub fn unpacked() -> TempDir {
    let root = tempfile::tempdir().unwrap();
    fs::set_permissions(&root, Permissions::from_mode(0o755)).unwrap();
    output_of(Command::new("dpkg-deb").arg("--extract").arg(package_in(root.path())).arg(root.path()));
    root
}
