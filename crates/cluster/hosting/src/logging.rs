//! The log of a daemon or a replica process.

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;

/// Logs to standard error. `UNDERSTUDY_LOG` filters all but the audit log, and `UNDERSTUDY_LOG_FORMAT=json` makes each line an object.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env("UNDERSTUDY_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let filter = filter.add_directive("audit=info".parse().expect("it is a directive"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let _already_started = match std::env::var("UNDERSTUDY_LOG_FORMAT").as_deref() {
        Ok("json") => logs.json().try_init(),
        _ => logs.with_ansi(std::io::stderr().is_terminal()).try_init(),
    };
}
