//! Finds the links in Markdown files that lead nowhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// Every file beneath `folder`, but for hidden ones and build products.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name();
        if name == "target" || name.as_encoded_bytes().starts_with(b".") {
            continue;
        }
        if entry.file_type().unwrap().is_dir() {
            files.extend(files_in(&entry.path()));
        } else {
            files.push(entry.path());
        }
    }
    files
}

#[derive(Default)]
struct Page {
    anchors: BTreeSet<String>,
    links: Vec<String>,
}

impl Page {
    fn read(path: &Path) -> Page {
        let mut page = Page::default();
        let mut heading = String::new();
        for event in Parser::new_ext(&fs::read_to_string(path).unwrap(), Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::Text(text) | Event::Code(text) => heading.push_str(&text),
                Event::End(TagEnd::Heading(_)) => page.add_anchor(&heading),
                _ => {}
            }
        }
        page
    }

    /// Names it as GitHub does, which numbers a heading that is repeated.
    fn add_anchor(&mut self, heading: &str) {
        let mut name = heading.to_lowercase().replace(' ', "-");
        name.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
        let mut names = [name.clone()].into_iter().chain((1..).map(|repeat| format!("{name}-{repeat}")));
        self.anchors.insert(names.find(|name| !self.anchors.contains(name)).unwrap());
    }
}

/// Each relative link beneath `top` whose file or heading is not there, after the page that has it.
pub fn broken_in(top: &Path) -> Vec<String> {
    let top = top.canonicalize().unwrap();
    let markdown =
        files_in(&top).into_iter().filter(|path| path.extension().is_some_and(|ending| ending == "md"));
    let pages = BTreeMap::from_iter(markdown.map(|path| (path.clone(), Page::read(&path))));
    assert!(!pages.is_empty(), "{} has no Markdown", top.display());
    let resolves = |from: &Path, link: &str| {
        let (file, anchor) = link.split_once('#').map_or((link, None), |(file, anchor)| (file, Some(anchor)));
        let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
        target.canonicalize().is_ok_and(|target| {
            let has = |anchor| pages.get(&target).is_some_and(|page| page.anchors.contains(anchor));
            target.starts_with(&top) && anchor.is_none_or(has)
        })
    };
    let mut broken = Vec::new();
    for (path, page) in &pages {
        let dead = page.links.iter().filter(|link| !link.contains("://") && !resolves(path, link));
        broken.extend(dead.map(|link| format!("{}: {link}", path.strip_prefix(&top).unwrap().display())));
    }
    broken
}
