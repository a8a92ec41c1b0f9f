//! The one way to mark a test as expected to fail.
//!
//! Such a test runs whole, and asserts as any other does, so a panic still fails it. Only its verdict on the
//! bug itself is handed here: `Err`, with what was seen, while the bug shows. A bug's name is that of its
//! file, `journal/bug-NAME.md`, and the README's known issues must link to that, or the fault model if it is beyond a fix.

use std::io::{self, Write};
use std::path::Path;
use std::thread;

const README: &str = include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../README.md"));
const LIMITS: &str = include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/fault-model.md"));

/// For a bug that shows in every run. If it doesn't, the test fails, so that its mark is taken off.
#[track_caller]
pub fn shows(bug: &str, verdict: Result<(), String>) {
    report(bug, &verdict);
    assert!(verdict.is_err(), "{bug} no longer shows: assert that here, and take it off the README");
}

/// For a bug that depends on timing, so that a run without it proves nothing.
#[track_caller]
pub fn may_show(bug: &str, verdict: Result<(), String>) {
    report(bug, &verdict);
}

#[track_caller]
fn report(bug: &str, verdict: &Result<(), String>) {
    let section = README.split("\n## ").find(|section| section.starts_with("Known issues"));
    let link = format!("journal/bug-{bug}.md)");
    assert!(
        section.into_iter().chain([LIMITS]).any(|it| it.contains(&link)),
        "the README's known issues have no link {link}"
    );
    let journal = format!("{}/../../../journal/bug-{bug}.md", env!("CARGO_MANIFEST_DIR"));
    assert!(Path::new(&journal).exists(), "there is no journal/bug-{bug}.md");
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
    fn a_bug_that_the_readme_does_not_list_excuses_nothing() {
        super::may_show("unheard-of", Err("it failed".into()));
    }
}
