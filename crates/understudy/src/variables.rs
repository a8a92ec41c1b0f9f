//! A program's environment, as `--env` and `--env-file` give it.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use clap::error::ContextKind;

use crate::text_file::{place, read_lines};

pub fn parse_variable(text: &str) -> Result<String, &'static str> {
    match text.split_once('=') {
        Some((key, _)) if !key.is_empty() => Ok(text.into()),
        _ => Err("write it as KEY=VALUE"),
    }
}

/// The refusal of `words`, without what may be a password: the value of a `KEY=VALUE` that is astray, and all that
/// `--env` could not read. Only a pair that another option has taken is left whole.
pub fn without_values(error: &clap::Error, words: &[String]) -> String {
    let context = |kind| error.get(kind).map(ToString::to_string).unwrap_or_default();
    let (message, option) = (error.to_string(), context(ContextKind::InvalidArg));
    if option.starts_with("--env <") {
        let value = context(ContextKind::InvalidValue);
        let shown = if value.starts_with('=') { "'=...'" } else { "'...'" };
        return message.replacen(&format!("value '{value}'"), &format!("value {shown}"), 1);
    }
    let is_of_another = option.starts_with("--") && !option.starts_with("--env");
    let pairs = words.iter().filter(|_| !is_of_another);
    let mut pairs = Vec::from_iter(pairs.filter_map(|pair| Some((pair, pair.split_once('=')?.0))));
    // One may be a part of another.
    pairs.sort_by_key(|(pair, _)| std::cmp::Reverse(pair.len()));
    pairs.into_iter().fold(message, |message, (pair, key)| message.replace(pair, &format!("{key}=...")))
}

/// A shell would take `KEY=VALUE` before a command for a variable. As a program's name, it would be in every report.
pub fn require_no_variable(program: &str) -> Result<()> {
    let is_name = |key: &&str| key.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    match program.split_once('=').map(|(key, _)| key).filter(is_name) {
        Some(key) => bail!(
            "the command begins with {key}=..., which is no program: give each variable an --env of its own"
        ),
        None => Ok(()),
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
                tell!(
                    "warning: {}: its quotes or its # are taken as a part of the value",
                    place(file, index)
                );
            }
            if line.ends_with(char::is_whitespace) {
                tell!(
                    "warning: {}: the space at its end is taken as a part of the value",
                    place(file, index)
                );
            }
            variables.push(line.to_owned());
        }
    }
    Ok(variables)
}
