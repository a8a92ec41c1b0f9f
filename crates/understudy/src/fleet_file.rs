//! The file that `understudy apply` reads: a line for each service, with what would follow `understudy run`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Parser;
use clap::error::ErrorKind;

use crate::program::only_after_dashes;
use crate::references::Reference;
use crate::run::ServiceOptions;
use crate::text_file::place;
use crate::variables::without_values;

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true, mut_arg("command", only_after_dashes))]
pub struct Line {
    /// Those that the service has, or had before its last update: see [`crate::files_id`].
    #[arg(long, value_name = "ID", conflicts_with_all = ["image", "copy"])]
    pub files: Option<String>,
    /// A variable whose value the service has, or had before its last update.
    #[arg(long, value_name = "KEY[=ID]")]
    pub env_ref: Vec<Reference>,
    #[command(flatten)]
    pub service: ServiceOptions,
}

/// Each service, with the file and line at which it begins.
pub fn parse(lines: &[String], file: &Path) -> Result<Vec<(String, Line)>> {
    let (mut services, mut lines_by_name) = (Vec::new(), BTreeMap::new());
    let mut unfinished = None;
    for (index, line) in lines.iter().enumerate() {
        let (first, mut text) = unfinished.take().unwrap_or((index, String::new()));
        text += line;
        if let Some(start) = continued(&text) {
            unfinished = Some((first, start.to_owned()));
            continue;
        }
        let place = place(file, first);
        let Some(line) = parse_line(&text).with_context(|| place.clone())? else { continue };
        let name = line.service.name;
        if let Some(earlier) = lines_by_name.insert(name, first + 1) {
            bail!("{place}: {name} is on line {earlier} too: give one of them another name");
        }
        services.push((place, line));
    }
    ensure!(unfinished.is_none(), "{}: no line follows its backslash", place(file, lines.len() - 1));
    Ok(services)
}

/// What comes before a last backslash, unless that is escaped, in a comment, or in single quotes.
fn continued(text: &str) -> Option<&str> {
    let text = text.trim_end();
    let start = text.strip_suffix('\\').filter(|_| shlex::split(text).is_none())?;
    shlex::split(start).or_else(|| shlex::split(&format!("{start}\""))).map(|_| start)
}

/// A shell's quotation would go on over several lines, and so would one that was left open by mistake. So words
/// with line breaks are written as an array of JSON.
pub fn line_of(words: &[String]) -> Result<String> {
    if words.iter().any(|word| word.contains(char::is_control)) {
        return Ok(serde_json::to_string(words)?);
    }
    let is_plain = |word: &str| {
        !word.is_empty() && word.chars().all(|it| it.is_alphanumeric() || "-_./:=,@+".contains(it))
    };
    let quoted =
        words.iter().map(|word| if is_plain(word) { Ok(word.into()) } else { shlex::try_quote(word) });
    Ok(quoted.collect::<Result<Vec<_>, _>>()?.join(" "))
}

fn parse_line(line: &str) -> Result<Option<Line>> {
    let words: Vec<String> = match line.trim_start().starts_with('[') {
        true => serde_json::from_str(line)
            .ok()
            .context("a line that begins with [ must be a JSON array of words")?,
        false => shlex::split(line).context("a quotation is not closed")?,
    };
    (!words.is_empty()).then(|| parse_words(words)).transpose()
}

pub fn parse_words(words: Vec<String>) -> Result<Line> {
    Line::try_parse_from(&words).map_err(|error| {
        let message = without_values(&error, &words);
        let gist = message.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
        let advice = match error.kind() {
            ErrorKind::UnknownArgument => "quote a value that has spaces, and put the command after --",
            _ => "see `understudy apply --help`",
        };
        anyhow!("{} ({advice})", gist.split_ascii_whitespace().collect::<Vec<_>>().join(" "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::ProgramOptions;
    use crate::text_file::lines_of;

    fn programs(bytes: impl AsRef<[u8]>) -> Result<Vec<ProgramOptions>, String> {
        let file = Path::new("fleet");
        let services = lines_of(bytes.as_ref(), file).and_then(|lines| parse(&lines, file));
        Ok(services
            .map_err(|error| format!("{error:#}"))?
            .into_iter()
            .map(|(_, it)| it.service.program)
            .collect())
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let clean = "# One \\\na -e 'S=Nörth Yard' -- sleep 1\n\nb -- echo \"x y\" \\\\\nc -- true\n";
        let expected = programs(clean).unwrap();
        assert_eq!(expected.len(), 3);
        let continued = clean.replace(" -- ", " \\ \n\t-- ").replace("x y", "x \\\ny");
        let marked = format!("\u{feff}{clean}");
        let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let ends = ["\n", "\r\n", "\r"].map(|end| continued.replace('\n', end).into_bytes());
        for bytes in ends.into_iter().chain([marked.into_bytes(), wide]) {
            assert_eq!(programs(&bytes).as_ref(), Ok(&expected), "{}", bytes.escape_ascii());
        }
    }

    #[test]
    fn any_words_are_written_on_one_line_that_reads_the_same() {
        for word in ["", "a b", "it's \"$HOME\" \\", "#", "two\nlines\r", "\x1b[0m", "Nörth\u{a0}", "[", "!^"]
        {
            let words = ["a", "--", "echo", word].map(String::from);
            let line = line_of(&words).unwrap();
            assert_eq!(
                programs(&line),
                Ok(vec![parse_words(words.into()).unwrap().service.program]),
                "{line}"
            );
        }
    }

    #[test]
    fn a_refusal_does_not_repeat_the_value_of_a_stray_variable() {
        for line in
            ["a -e A=1 B=sesame -- true", "B=sesame", "a -e =sesame -- true", "a --env==sesame -- true"]
        {
            let error = programs(line).unwrap_err();
            assert!(error.contains("=...") && !error.contains("sesame"), "{error}");
        }
        for line in ["a -e A:sesame -- true", "a -e=sesame -- true", "a -e'=sesame' -- true"] {
            let error = programs(line).unwrap_err();
            assert!(error.contains("KEY=VALUE") && !error.contains("sesame"), "{error}");
        }
    }

    #[test]
    fn a_slip_is_refused_with_its_line_and_its_cause() {
        for (line, cause) in [
            (&b"b -e SITE=North Yard -- true"[..], "'Yard'"),
            (b"b --disk 20 G -- true", "'G'"),
            (b"b --disk 20 -- true", "give a unit"),
            (b"b --reserve 512 -- true", "give a unit"),
            ("b \u{2013}memory 8G -- true".as_bytes(), "memory'"),
            (b"b true", "after --"),
            (b"b -- echo 'open", "not closed"),
            (b"b -- true \\", "backslash"),
            (b"b -e S=N\xf6rth -- true", "UTF-8"),
            (b"a -- true", "line 1 too"),
        ] {
            let error = programs([b"a \\\n -- true\n", line].concat()).unwrap_err();
            assert!(error.starts_with("fleet, line 3: ") && error.contains(cause), "{error}");
        }
    }
}
