//! One answer to Prometheus, made from what a daemon knows when it is asked.

use std::fmt;
use std::time::{Duration, SystemTime};

use axum::http::header;
use axum::response::{IntoResponse, Response};
use model::Timings;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use wire::Credentials;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub type Labels<K = &'static str> = Vec<(K, String)>;

#[derive(Debug)]
pub enum Value {
    Counter(u64),
    /// A counter of time.
    Seconds(Duration),
    Gauge(u64),
    Share(f64),
    /// A gauge of time.
    Span(Duration),
    Histogram(Timings),
}

#[derive(Debug)]
struct Metric {
    name: &'static str,
    help: &'static str,
    series: Vec<(Labels<String>, Value)>,
}

#[derive(Debug)]
pub struct Scrape(Vec<Metric>);

impl Scrape {
    /// Begins with what every daemon has.
    pub(super) fn new(credentials: &Credentials, rejected: u64) -> Self {
        let mut scrape = Self(Vec::new());
        let release = vec![("release", env!("CARGO_PKG_VERSION").to_owned())];
        scrape.add("build", "The release that the daemon is from.", [(release, Value::Gauge(1))]);
        let expiry = credentials.expiry().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let expiry = Value::Gauge(expiry.as_secs());
        scrape.add_one("certificate_expiry_timestamp_seconds", "When its certificate runs out.", expiry);
        scrape.add_one("rejections", "Connections and datagrams turned away.", Value::Counter(rejected));
        scrape
    }

    pub(super) fn add<K: Into<String>>(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Labels<K>, Value)>,
    ) {
        let owned = |(key, value): (K, String)| (key.into(), value);
        let series =
            series.into_iter().map(|(labels, value)| (labels.into_iter().map(owned).collect(), value));
        self.0.push(Metric { name, help, series: series.collect() });
    }

    pub(super) fn add_one(&mut self, name: &'static str, help: &'static str, value: Value) {
        self.add(name, help, [(<Labels>::new(), value)]);
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Metric { name, help, series } in &self.0 {
            let kind = match series.first() {
                Some((_, Value::Counter(_) | Value::Seconds(_))) => MetricType::Counter,
                Some((_, Value::Gauge(_) | Value::Share(_) | Value::Span(_))) => MetricType::Gauge,
                Some((_, Value::Histogram(_))) => MetricType::Histogram,
                None => continue,
            };
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for (labels, value) in series {
                let mut one = family.encode_family(labels)?;
                match value {
                    Value::Counter(count) => one.encode_counter::<NoLabelSet, _, u64>(count, None)?,
                    Value::Seconds(time) => {
                        one.encode_counter::<NoLabelSet, _, u64>(&time.as_secs_f64(), None)?
                    }
                    Value::Gauge(level) => one.encode_gauge(level)?,
                    Value::Share(share) => one.encode_gauge(share)?,
                    Value::Span(time) => one.encode_gauge(&time.as_secs_f64())?,
                    Value::Histogram(timings) => {
                        let (sum, buckets) = (timings.total.as_secs_f64(), Vec::from_iter(timings.buckets()));
                        one.encode_histogram::<NoLabelSet>(sum, timings.count, &buckets, None)?;
                    }
                }
            }
        }
        Ok(())
    }
}

impl IntoResponse for Scrape {
    fn into_response(self) -> Response {
        let (mut registry, mut body) = (Registry::with_prefix("understudy"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut body, &registry).expect("a string takes any text");
        ([(header::CONTENT_TYPE, CONTENT_TYPE)], body).into_response()
    }
}
