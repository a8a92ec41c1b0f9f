//! A program's environment, as `--env` and `--env-file` give it.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::text_file::{place, read_lines};

pub fn parse_variable(text: &str) -> Result<String, &'static str> {
    match text.split_once('=') {
        Some((key, _)) if !key.is_empty() => Ok(text.into()),
        _ => Err("write it as KEY=VALUE"),
    }
}

/// As Docker reads one: a value is all that follows the first `=`, quotes included.
pub fn read_variables(file: &Path) -> Result<Vec<String>> {
    let mut variables = Vec::new();
    for (index, line) in read_lines(file)?.iter().map(|line| line.trim_start()).enumerate() {
        if !line.is_empty() && !line.starts_with('#') {
            let is_pair = line
                .split_once('=')
                .is_some_and(|(key, _)| !key.is_empty() && !key.contains(char::is_whitespace));
            ensure!(is_pair, "{}: write it as KEY=VALUE, with no space in the key", place(file, index));
            if line.contains(" #") || line.split_once('=').is_some_and(|(_, it)| it.starts_with(['"', '\'']))
            {
                eprintln!(
                    "warning: {}: its quotes or its # are taken as a part of the value",
                    place(file, index)
                );
            }
            if line.ends_with(char::is_whitespace) {
                eprintln!(
                    "warning: {}: the space at its end is taken as a part of the value",
                    place(file, index)
                );
            }
            variables.push(line.to_owned());
        }
    }
    Ok(variables)
}
