//! A cluster on one machine, with faults, workloads and checkers.

pub mod bench;
pub mod campaign;
pub mod dev;
pub mod load;
mod parallel;

/// The longest that any connection may stall, whatever fails.
pub const PROMISED_STALL: std::time::Duration = std::time::Duration::from_secs(3);

/// One of the executables that are built beside this one.
fn executable(name: &str) -> anyhow::Result<std::path::PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    anyhow::ensure!(path.exists(), "there is no {}: `make build` makes it", path.display());
    Ok(path)
}
