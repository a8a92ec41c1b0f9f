//! Passes the kernel's log and its panics on to the supervisor.

use std::fmt::{Debug, Write};

use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use crate::link;
use crate::protocol::Message;

pub(crate) fn report_panics() {
    std::panic::set_hook(Box::new(|panic| link::fail(&Message::Failed(&panic.to_string()))));
}

pub(crate) fn start(traces_calls: bool) {
    let most = if traces_calls { LevelFilter::TRACE } else { LevelFilter::WARN };
    tracing::subscriber::set_global_default(Forwarder(most)).expect("the kernel starts once");
}

struct Forwarder(LevelFilter);

impl Subscriber for Forwarder {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.level() <= &self.0
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(self.0)
    }

    fn event(&self, event: &Event) {
        let mut text = String::new();
        event.record(&mut |_: &Field, value: &dyn Debug| _ = write!(text, "{value:?}"));
        link::tell(&Message::Log { is_trace: *event.metadata().level() > Level::WARN, text: &text });
        link::flush();
    }

    // The kernel has no spans.
    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }
    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
