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

/// `words` are a command and its subcommands. The lab's are in another executable, so they are asked for as a user would.
fn help_of(words: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_understudy")).args(words).arg("--help").output().unwrap();
    assert!(
        output.status.success(),
        "`understudy {}`: {}",
        words.join(" "),
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

/// The options of one command line that its help lacks.
fn unknown_options(line: &str) -> Vec<&str> {
    let words = Vec::from_iter(line.split_whitespace().take_while(|word| !["--", "#", "|"].contains(word)));
    let words = words.strip_prefix(&["--home"]).map_or(&words[..], |rest| &rest[1..]);
    let mut help = help_of(&words[..1]);
    if help.contains("\nCommands:") {
        help = help_of(&words[..2]);
    }
    let known = Vec::from_iter(help.split([' ', '\n', '=', '[', ',']));
    let options =
        words.iter().filter(|word| word.starts_with("--")).filter_map(|word| word.split('=').next());
    options.filter(|option| !known.contains(option)).collect()
}

#[test]
fn the_manuals_examples_use_commands_and_options_that_exist() {
    assert_eq!(unknown_options("dev up --nodes=3 --node 3 # --bgb"), ["--node"]);
    let pages =
        links::files_in(&Path::new(TOP).join("docs")).into_iter().chain([Path::new(TOP).join("README.md")]);
    let mut examples = 0;
    for page in pages.filter(|page| page.extension().is_some_and(|ending| ending == "md")) {
        let text = fs::read_to_string(&page).unwrap().replace("\\\n", "").replace("    $ ", "    ");
        for line in text.lines().filter_map(|line| line.strip_prefix("    understudy ")) {
            assert_eq!(unknown_options(line), [""; 0], "{}: {line}", page.display());
            examples += 1;
        }
    }
    assert!(examples > 100, "only {examples} examples were found");
}

#[test]
fn the_list_of_commands_is_current() {
    let mut page = "# Commands\n\n`understudy COMMAND --help` and `man understudy-COMMAND` have each command's options and examples.\n\
        `make commands` writes this page from `understudy --help`.\n"
        .to_owned();
    let help = help_of(&[]);
    let groups = help.split("\n\n").filter_map(|group| group.split_once(":\n"));
    for (title, commands) in groups.take_while(|(title, _)| *title != "Options") {
        page += &format!("\n## {title}\n\n| Command | What it does |\n|---|---|\n");
        for (name, about) in commands.lines().filter_map(|line| line.trim().split_once(' ')) {
            page += &format!("| `{name}` | {} |\n", about.trim());
        }
    }
    let path = format!("{TOP}/docs/reference/commands.md");
    // Rewrites the page; there is nothing to measure. Off because the test would then pass a stale one.
    // `make commands` turns it on, after a command has changed. See journal/decisions/defaults.md.
    if std::env::var_os("UNDERSTUDY_UPDATE_DOCS").is_some() {
        return fs::write(path, page).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == page, "the commands have changed: run `make commands`");
}

#[test]
fn the_table_of_contents_has_every_page() {
    let docs = Path::new(TOP).join("docs");
    let contents = fs::read_to_string(docs.join("README.md")).unwrap();
    for file in links::files_in(&docs) {
        let page = file.strip_prefix(&docs).unwrap().display().to_string();
        let is_listed = page == "README.md" || contents.contains(&format!("]({page})"));
        assert!(is_listed || !page.ends_with(".md"), "add {page} to docs/README.md");
    }
}

#[test]
fn the_journals_indexes_are_current() {
    let output = Command::new(format!("{TOP}/scripts/journal-index")).arg("--check").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
