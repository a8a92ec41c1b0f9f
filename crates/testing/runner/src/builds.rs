//! The lints and builds that go on beside the first tests.

use std::fs;
use std::path::PathBuf;

use runner::{Disk, Needs, set_of};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// If there are any: a file with a line for the id of their shell, and at last one for their exit status.
pub struct OtherBuilds(pub Option<PathBuf>);

impl OtherBuilds {
    /// What they keep beside timed tests. By then only their last, long steps are left.
    pub const NEEDS: Needs = Needs { cores: 4, memory_gib: 8, disk: Disk::Shared };

    pub fn have_begun(&self) -> bool {
        self.line(0).is_some()
    }

    /// `None` while they go on.
    pub fn have_succeeded(&self) -> Option<bool> {
        if self.0.is_none() { Some(true) } else { Some(self.line(1)? == 0) }
    }

    /// Moves all of their threads to these cores.
    pub fn confine(&self, cores: &[usize]) {
        // One that had not been moved yet may have started another meanwhile.
        while self.have_succeeded().is_none() && self.line(0).is_some_and(|it| move_tree(it, &set_of(cores)))
        {
        }
    }

    fn line(&self, index: usize) -> Option<i32> {
        let text = fs::read_to_string(self.0.as_ref()?).ok()?;
        text.split_inclusive('\n').nth(index)?.strip_suffix('\n')?.parse().ok()
    }
}

/// Says whether any thread of a process or its descendants was moved.
fn move_tree(process: i32, cores: &CpuSet) -> bool {
    let mut has_moved = false;
    for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        let Some(id) = thread.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?)) else {
            continue;
        };
        let before = sched_getaffinity(Some(id));
        has_moved |= sched_setaffinity(Some(id), cores).is_ok() && sched_getaffinity(Some(id)) != before;
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child in children.split_whitespace().flat_map(str::parse) {
            has_moved |= move_tree(child, cores);
        }
    }
    has_moved
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use runner::Room;

    use super::*;

    #[test]
    fn a_compiler_that_already_runs_is_confined_too() {
        let script = "sh -c 'echo $$; read -r _'; true";
        let mut shell = Command::new("sh")
            .args(["-c", script])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let compiler = BufReader::new(shell.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let (file, room) = (tempfile::NamedTempFile::new().unwrap(), Room::of_this_machine());
        fs::write(&file, format!("{}\n", shell.id())).unwrap();
        let one_core = &room.free_cores()[..1];
        OtherBuilds(Some(file.path().into())).confine(one_core);
        assert_eq!(sched_getaffinity(Pid::from_raw(compiler.parse().unwrap())), Ok(set_of(one_core)));
        shell.wait().unwrap();
    }
}
