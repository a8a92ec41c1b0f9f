//! Nodes that are unlike the machine that they run on, as a real fleet's are unlike one another.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Oddity {
    /// CPU features that it offers to no service.
    pub hidden_cpu_features: Vec<String>,
    /// Files that it sees in place of the machine's: first the stand-in, then the path that it covers.
    pub replaced_files: Vec<(PathBuf, PathBuf)>,
    /// A folder whose system files it has in place of the machine's. It then keeps their copies on its own disk.
    #[serde(default)]
    pub system_root: Option<PathBuf>,
}

impl Oddity {
    /// `program node`, on such a machine.
    pub(super) fn node_command(&self, program: &Path) -> Command {
        const COVER: &str =
            r#"while [ "$1" != -- ]; do mount --bind "$1" "$2"; shift 2; done; shift; exec "$@""#;
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", COVER, "sh"]);
        command.args(self.replaced_files.iter().flat_map(|(stand_in, covered)| [stand_in, covered]));
        command.arg("--").arg(program).arg("node");
        command.args(self.hidden_cpu_features.iter().flat_map(|name| ["--hide-cpu-features", name]));
        command.args(self.system_root.iter().flat_map(|root| ["--system-root".as_ref(), root.as_os_str()]));
        command
    }
}
