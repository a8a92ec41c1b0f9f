//! The log of a daemon or a replica process.

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;

/// Filters all but the audit log.
// `debug` and `trace` tell of more than events, and lift the limit on a replica's lines. They are off because
// a replica could then fill the log; their cost was not measured. Turn them on while you follow a fault. See
// journal/bugs/shared-log.md.
const FILTER: &str = "UNDERSTUDY_LOG";

pub struct LogStyle {
    /// Each line is an object.
    pub is_json: bool,
    /// The operator has asked for more than events.
    pub is_detailed: bool,
}

impl LogStyle {
    pub fn chosen() -> Self {
        Self {
            is_json: std::env::var("UNDERSTUDY_LOG_FORMAT").is_ok_and(|format| format == "json"),
            is_detailed: std::env::var(FILTER).is_ok_and(|it| it.contains("debug") || it.contains("trace")),
        }
    }
}

/// Logs to standard error.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env(FILTER).unwrap_or_else(|_| EnvFilter::new("info"));
    let filter = filter.add_directive("audit=info".parse().expect("it is a directive"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // A failed write would be reported on standard error too, by a call that panics if it fails.
    let logs = logs.log_internal_errors(false);
    let _already_started = match LogStyle::chosen().is_json {
        true => logs.json().try_init(),
        false => logs.with_ansi(std::io::stderr().is_terminal()).try_init(),
    };
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::process::{Command, Stdio};

    #[test]
    fn a_log_that_takes_no_line_ends_no_process() {
        const IS_CHILD: &str = "LOGS_TO_A_FULL_DISK";
        if std::env::var_os(IS_CHILD).is_some() {
            super::start_logging();
            return tracing::error!("a line");
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["a_log_that_takes_no_line", "--nocapture"]).env(IS_CHILD, "").stdout(Stdio::null());
        assert!(child.stderr(File::create("/dev/full").unwrap()).status().unwrap().success());
    }
}
