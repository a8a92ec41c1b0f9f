//! The one way to mark a test as expected to fail.
//!
//! Such a test runs whole, and asserts as any other does, so a panic still fails it. Only its verdict on the
//! bug itself is handed here: `Err`, with what was seen, while the bug shows. A bug's name is that of its
//! file, `journal/bugs/NAME.md`, and `docs/reference/known-issues.md` must link to that, or the fault model if it is
//! beyond a fix.

use std::io::{self, Write};
use std::path::Path;
use std::{fs, thread};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// For a bug that shows in every run. If it doesn't, the test fails, so that its mark is taken off.
#[track_caller]
pub fn shows(bug: &str, verdict: Result<(), String>) {
    report(bug, &verdict);
    assert!(verdict.is_err(), "{bug} no longer shows: assert that here, and take it off the known issues");
}

/// For a bug that depends on timing, so that a run without it proves nothing.
#[track_caller]
pub fn may_show(bug: &str, verdict: Result<(), String>) {
    report(bug, &verdict);
}

#[track_caller]
fn report(bug: &str, verdict: &Result<(), String>) {
    let (root, journal) = (Path::new(ROOT), format!("journal/bugs/{bug}.md"));
    let links_it = |page| fs::read_to_string(root.join(page)).unwrap().contains(&format!("{journal})"));
    assert!(
        links_it("docs/reference/known-issues.md") || links_it("docs/reference/fault-model.md"),
        "the known issues have no link to {journal}"
    );
    assert!(root.join(&journal).exists(), "there is no {journal}");
    let test = thread::current().name().unwrap_or_default().to_owned();
    let line = match verdict {
        Err(seen) => format!("\nEXPECTED FAILURE of {test}, for {bug}: {seen}\n"),
        Ok(()) => format!("\nUNEXPECTED PASS of {test}: {bug} did not show\n"),
    };
    // What `eprintln!` prints is shown only for tests that fail.
    io::stderr().write_all(line.as_bytes()).unwrap();
}

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic(expected = "known issues have no link")]
    fn a_bug_that_is_not_listed_excuses_nothing() {
        super::may_show("unheard-of", Err("it failed".into()));
    }
}
