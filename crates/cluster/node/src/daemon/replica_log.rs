//! Passes what a replica writes on to the daemon's log, line by line and under its name.
//!
//! With the daemon's own descriptor, it could close or empty that log, or write lines in the daemon's name.

use std::io::{self, BufRead, BufReader, PipeWriter, Read, Write};
use std::thread;
use std::time::{Duration, Instant};

use hosting::LogStyle;
use model::bounds::printable;
use serde_json::{Map, Value, json};

use crate::allowance::Allowance;

const LONGEST_LINE: usize = 8 << 10;
/// A journal that is flooded drops the daemon's own lines too.
const LINES: Allowance = Allowance::new(2000, Duration::from_millis(50));

/// The pipe is read until every copy of its end is closed.
pub(super) fn open(name: &str) -> io::Result<PipeWriter> {
    let ((reader, writer), name) = (io::pipe()?, name.to_owned());
    let relay = move || relay(BufReader::new(reader), &name, &LogStyle::chosen(), io::stderr());
    thread::Builder::new().name("log".into()).spawn(relay).map(|_| writer)
}

fn relay(mut from: impl BufRead, name: &str, style: &LogStyle, mut into: impl Write) {
    let (mut allowance, mut dropped, mut line) = (LINES, 0u64, Vec::new());
    // A log that can't be written must hold up no replica.
    let mut write = |text: &str| _ = into.write_all((signed(text, name, style) + "\n").as_bytes());
    loop {
        line.clear();
        let has_ended =
            from.by_ref().take(LONGEST_LINE as u64).read_until(b'\n', &mut line).unwrap_or(0) == 0;
        if !has_ended && !style.is_detailed && allowance.take(Instant::now()).is_err() {
            dropped += 1;
            continue;
        } else if dropped > 0 {
            write(&format!("{} lines were dropped, since they came too fast", std::mem::take(&mut dropped)));
        }
        if has_ended {
            return;
        }
        write(String::from_utf8_lossy(&line).trim_end());
    }
}

/// Only the daemon writes to the audit log.
fn signed(line: &str, name: &str, style: &LogStyle) -> String {
    if !style.is_json {
        return format!("{} replica={name}", printable(line, LONGEST_LINE)).replace("audit:", "audit;");
    }
    let object = serde_json::from_str::<Map<_, _>>(line).ok();
    let object = object.filter(|it| it.get("target").is_none_or(|target| target != "audit"));
    let mut object = object.map_or_else(|| json!({"fields": {"message": line}}), Value::Object);
    object["replica"] = name.into();
    object.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relayed(said: &str, is_json: bool) -> String {
        let mut log = Vec::new();
        relay(said.as_bytes(), "mole", &LogStyle { is_json, is_detailed: false }, &mut log);
        String::from_utf8(log).unwrap()
    }

    #[test]
    fn a_replica_writes_no_line_in_the_daemons_name() {
        assert_eq!(
            relayed("\x1b[2J\r audit: asked\nb", false),
            " [2J  audit; asked replica=mole\nb replica=mole\n"
        );
        for said in [r#"{"target":"audit"}"#, r#"{"replica":"kv"}"#, "[", "1"] {
            let line: Value = serde_json::from_str(&relayed(said, true)).unwrap();
            assert!(line["replica"] == "mole" && line["target"] != "audit", "{line}");
        }
    }

    #[test]
    fn a_flood_of_lines_is_counted_and_not_kept() {
        let log = relayed(&"line\n".repeat(100_000), false);
        assert!(log.lines().count() < 50_000 && log.contains("lines were dropped"));
    }
}
