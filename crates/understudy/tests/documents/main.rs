//! The manual and the journal: their links, and the pages that are generated.

mod links;

use std::fs;
use std::path::Path;
use std::process::Command;

const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn every_relative_link_and_anchor_resolves() {
    let broken = links::broken_in(Path::new(TOP));
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

#[test]
fn a_missing_file_or_heading_is_a_broken_link() {
    let top = tempfile::tempdir().unwrap();
    let good = "[a](b.md) [b](b.md#the-rm-command-1) [c](#top) [d](https://example.org) `[e](code.md)`";
    let bad = "[f](c.md) [g](b.md#top) [h](#the-rm-command) ![i](..)";
    fs::write(top.path().join("a.md"), format!("# Top\n{good} {bad}")).unwrap();
    fs::write(top.path().join("b.md"), "# The `rm` command?\n## The rm command").unwrap();
    assert_eq!(
        links::broken_in(top.path()),
        ["a.md: c.md", "a.md: b.md#top", "a.md: #the-rm-command", "a.md: .."]
    );
}

#[test]
fn every_page_that_the_code_names_exists() {
    let mut missing = Vec::new();
    for file in
        ["crates", "deploy", "scripts"].iter().flat_map(|name| links::files_in(&Path::new(TOP).join(name)))
    {
        let Ok(text) = fs::read_to_string(&file) else { continue };
        for word in text.split(|letter: char| !letter.is_alphanumeric() && !"/.-_".contains(letter)) {
            let word = word.trim_end_matches('.');
            let is_page = word.ends_with(".md") && !word.ends_with("/NAME.md");
            let start = word.find("docs/").or(word.find("journal/")).filter(|_| is_page);
            if start.is_some_and(|start| !Path::new(TOP).join(&word[start..]).exists()) {
                missing.push(format!("{}: {word}", file.display()));
            }
        }
    }
    assert!(missing.is_empty(), "these pages don't exist:\n{}", missing.join("\n"));
}

#[test]
fn the_journals_indexes_are_current() {
    let output = Command::new(format!("{TOP}/scripts/journal-index")).arg("--check").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
