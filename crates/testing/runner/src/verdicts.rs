//! What a test executable has printed, read for its verdicts and their evidence.

use std::process::ExitStatus;

use runner::LONGEST_WAIT;

#[derive(Default)]
pub struct Verdicts {
    pub passed: usize,
    pub skipped: usize,
    pub failures: Vec<Failure>,
    pub longest_wait_ms: u64,
    /// What tests of known bugs have said.
    pub marks: Vec<String>,
}

pub struct Failure {
    pub test: String,
    pub message: String,
    pub seeds: Vec<String>,
}

impl Verdicts {
    pub fn read(job: &str, printed: &str, status: ExitStatus) -> Self {
        let (before, counts) = printed.rsplit_once("\ntest result: ").unwrap_or((printed, ""));
        let count = |what| counts.split_once(what)?.0.rsplit(' ').next()?.parse().ok();
        let listed = before.rsplit_once("\nfailures:\n").filter(|_| count(" failed") > Some(0));
        let names = listed.iter().flat_map(|it| it.1.lines()).filter_map(|line| line.strip_prefix("    "));
        let mut failures = Vec::from_iter(names.map(|test| Failure::of(test, section_of(test, before))));
        if failures.is_empty() && !(status.success() && count(" failed") == Some(0)) {
            let failure = Failure::of(job, printed);
            let message = format!("it ended with no verdict ({status})\n{}", failure.message);
            failures.push(Failure { message, ..failure });
        }
        let waits = printed.split(LONGEST_WAIT).skip(1).filter_map(|it| it.split(' ').next()?.parse().ok());
        let is_mark =
            |line: &&str| line.starts_with("EXPECTED FAILURE") || line.starts_with("UNEXPECTED PASS");
        Self {
            passed: count(" passed").unwrap_or(0),
            skipped: count(" ignored").unwrap_or(0),
            failures,
            longest_wait_ms: waits.max().unwrap_or(0),
            marks: printed.lines().filter(is_mark).map(String::from).collect(),
        }
    }
}

/// A test that has run alone has no heading.
fn section_of<'a>(test: &str, printed: &'a str) -> &'a str {
    let headed = printed.split_once(&format!("\n---- {test} ")).and_then(|it| it.1.split_once('\n'));
    let rest = headed.map_or(printed, |it| it.1);
    let end = ["\n---- ", "\nfailures:\n"].iter().filter_map(|next| rest.find(next)).min();
    &rest[..end.unwrap_or(rest.len())]
}

impl Failure {
    fn of(test: &str, printed: &str) -> Self {
        const LAST_LINES: usize = 10;
        let is_noise = |line: &str| line.is_empty() || line.starts_with("note: ") || line.ends_with("... ok");
        let mut is_backtrace = false;
        let lines = Vec::from_iter(printed.lines().filter(|line| {
            is_backtrace =
                line.eq_ignore_ascii_case("stack backtrace:") || is_backtrace && line.starts_with(' ');
            !is_backtrace && !is_noise(line)
        }));
        let panic = lines.iter().position(|line| line.contains("panicked"));
        let from = &lines[panic.unwrap_or(lines.len().saturating_sub(LAST_LINES))..];
        // A cluster's logs follow, each under such a heading.
        let message = from.iter().take_while(|line| !line.starts_with("--- ")).map(|line| line.trim());
        let seeds = printed.split_whitespace().filter(|word| word.starts_with("UNDERSTUDY_SEED="));
        Self {
            test: test.into(),
            message: Vec::from_iter(message).join("\n"),
            seeds: seeds.map(String::from).collect(),
        }
    }
}
