//! A picture of one record: the faults on top, and under them each service's worst latency in each second.

use std::ops::Range;

use super::Verdict;
use super::record::{Micros, SECOND, seconds};
use crate::load::ServiceReport;

const LEFT: f64 = 150.0;
const PIXELS_A_SECOND: f64 = 14.0;
const LANE: f64 = 15.0;
const CHART: f64 = 80.0;
/// Roughly, for keeping labels apart.
const LETTER: f64 = 5.6;
/// The latencies at the bottom and the top of a chart, in milliseconds, on a logarithmic scale.
const SCALE: Range<f64> = 1.0..20_000.0;

struct Picture {
    span: Range<Micros>,
    shapes: Vec<String>,
    /// Where the next row goes.
    bottom: f64,
    right: f64,
}

pub fn draw(verdict: &Verdict) -> String {
    let mut picture = Picture { span: verdict.span.clone(), shapes: Vec::new(), bottom: 24.0, right: 0.0 };
    picture.right = picture.x(verdict.span.end);
    for second in (0..=(verdict.span.end - verdict.span.start) / SECOND).step_by(10) {
        picture.text(picture.x(verdict.span.start + second * SECOND), 12.0, &format!("{second} s"));
    }
    picture.faults(verdict);
    for (name, load) in &verdict.loads {
        picture.service(name.as_str(), load, verdict);
    }
    let key = "Blue: the worst latency in each second. Grey: not servable. Red: a broken promise.";
    picture.text(LEFT, picture.bottom + LANE, key);
    let (width, height, shapes) =
        (picture.right + 10.0, picture.bottom + 2.0 * LANE, picture.shapes.join("\n"));
    format!(
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="{width:.0}" height="{height:.0}" font-family="sans-serif" font-size="10">
<rect width="100%" height="100%" fill="white"/>
{shapes}
</svg>
"#
    )
}

impl Picture {
    fn faults(&mut self, verdict: &Verdict) {
        self.text(4.0, self.bottom + 10.0, "faults");
        let mut lane_ends: Vec<f64> = Vec::new();
        for strike in &verdict.run.strikes {
            let (label, left) = (strike.fault.to_string(), self.x(strike.micros.start));
            let right = self.x(strike.micros.end).max(left + LETTER * label.chars().count() as f64);
            let lane = lane_ends.iter().position(|end| *end < left).unwrap_or(lane_ends.len());
            lane_ends.resize(lane_ends.len().max(lane + 1), 0.0);
            (lane_ends[lane], self.right) = (right, self.right.max(right));
            let top = self.bottom + LANE * lane as f64;
            self.bar(&strike.micros, top, LANE - 2.0, "#fdc980");
            self.text(left + 2.0, top + 10.0, &label);
        }
        self.bottom += LANE * (lane_ends.len() + 1) as f64;
    }

    fn service(&mut self, name: &str, load: &ServiceReport, verdict: &Verdict) {
        let top = self.bottom;
        let height =
            |ms: f64| CHART * (ms.clamp(SCALE.start, SCALE.end) / SCALE.start).log(SCALE.end / SCALE.start);
        self.text(4.0, top + CHART / 2.0, name);
        for (_, outage) in verdict.outages.iter().filter(|(service, _)| service.as_str() == name) {
            self.bar(outage, top, CHART, "#e2e2e2");
        }
        for second in &load.timeline {
            let (start, height) = (second.unix_second * SECOND, height(second.max_ms));
            self.bar(&(start..start + SECOND * 9 / 10), top + CHART - height, height, "#4a80b8");
        }
        for (ms, label) in [(1.0, "1 ms"), (100.0, "0.1 s"), (3000.0, "3 s")] {
            self.bar(&self.span.clone(), top + CHART - height(ms), 0.5, "#666");
            self.text(LEFT - 28.0, top + CHART - height(ms) + 3.0, label);
        }
        for finding in verdict.findings.iter().filter(|finding| finding.subject == name) {
            self.bar(&(finding.micros..finding.micros), top, CHART, "#d62728");
            self.text(self.x(finding.micros) + 4.0, top + 8.0, &finding.promise.to_string());
        }
        self.bottom += CHART + LANE;
    }

    fn x(&self, moment: Micros) -> f64 {
        LEFT + PIXELS_A_SECOND * seconds(moment.clamp(self.span.start, self.span.end) - self.span.start)
    }

    fn bar(&mut self, span: &Range<Micros>, y: f64, height: f64, colour: &str) {
        let (x, width) = (self.x(span.start), (self.x(span.end) - self.x(span.start)).max(2.0));
        self.shapes.push(format!(
            r#"<rect x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height:.1}" fill="{colour}"/>"#
        ));
    }

    fn text(&mut self, x: f64, y: f64, text: &str) {
        self.shapes.push(format!(r#"<text x="{x:.1}" y="{y:.1}">{text}</text>"#));
    }
}
