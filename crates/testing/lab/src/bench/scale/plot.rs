//! Three charts over one time axis, with the start of each phase marked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::events::Phase;
use super::observer::Sample;
use crate::bench::{COLOURS, FONT, greatest};
use crate::load::Report;

const SIZE: (u32, u32) = (1100, 800);
const LATENCIES_MS: Range<f64> = 0.1..5000.0;

/// A name, and values at seconds since 1970.
type Line = (&'static str, Vec<(f64, f64)>);

pub fn draw(file: &Path, title: &str, phases: &[Phase], samples: &[Sample], report: &Report) -> Result<()> {
    let page = SVGBackend::new(file, SIZE).into_drawing_area();
    page.fill(&WHITE)?;
    let panels = page.titled(title, (FONT, 22))?.split_evenly((3, 1));
    let from_zero = |line: &Line| 0.0..greatest(line.1.iter().map(|(_, value)| *value)).max(1.0) * 1.15;

    let unprotected = samples.iter().map(|sample| (sample.unix_seconds, sample.unprotected as f64));
    let unprotected = ("not protected", unprotected.collect());
    let rate = |pair: &[Sample]| {
        let bytes = (pair[1].copied_bytes - pair[0].copied_bytes) as f64;
        (pair[1].unix_seconds, bytes / 1e6 / (pair[1].unix_seconds - pair[0].unix_seconds))
    };
    let rebuilds = ("rebuild traffic", samples.windows(2).map(rate).collect());

    chart(&panels[0], "slowest answer, ms", LATENCIES_MS.log_scale(), &latencies(report), phases)?;
    chart(&panels[1], "services", from_zero(&unprotected), &[unprotected], phases)?;
    chart(&panels[2], "MB/s", from_zero(&rebuilds), &[rebuilds], phases)?;
    page.present().with_context(|| format!("can't write {}", file.display()))
}

/// Ranks the services by their slowest answer in each second.
fn latencies(report: &Report) -> [Line; 3] {
    let mut seconds = BTreeMap::<u64, Vec<f64>>::new();
    for second in report.services.iter().flat_map(|service| &service.timeline) {
        seconds.entry(second.unix_second).or_default().push(second.max_ms);
    }
    seconds.values_mut().for_each(|slowest| slowest.sort_by(f64::total_cmp));
    [("median service", 50), ("99th percentile", 99), ("worst service", 100)].map(|(name, percent)| {
        let point = |(second, slowest): (&u64, &Vec<f64>)| {
            (*second as f64 + 0.5, slowest[(slowest.len() - 1) * percent / 100])
        };
        (name, seconds.iter().map(point).collect())
    })
}

fn chart<Y>(
    area: &DrawingArea<SVGBackend, Shift>,
    unit: &str,
    y: Y,
    lines: &[Line],
    phases: &[Phase],
) -> Result<()>
where
    Y: AsRangedCoord<Value = f64>,
    Y::CoordDescType: ValueFormatter<f64>,
{
    let (first, last) = phases.first().zip(phases.last()).context("nothing happened")?;
    let span = 0.0..last.end - first.start + 2.0;
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .x_label_area_size(35)
        .y_label_area_size(60)
        .build_cartesian_2d(span.clone(), y)?;
    chart.configure_mesh().max_light_lines(0).x_desc("seconds").y_desc(unit).draw()?;

    let Range { start: bottom, end: top } = chart.y_range();
    for phase in phases {
        let x = phase.start - first.start;
        chart.draw_series([PathElement::new([(x, bottom), (x, top)], BLACK)])?;
        chart.draw_series([EmptyElement::at((x, top)) + Text::new(phase.name, (4, 2), (FONT, 15))])?;
    }
    for ((name, points), colour) in lines.iter().zip(COLOURS) {
        let points = points.iter().map(|(time, value)| (time - first.start, *value));
        chart
            .draw_series(LineSeries::new(points.filter(|(x, _)| span.contains(x)), colour.stroke_width(2)))?
            .label(*name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 15, y)], colour.stroke_width(2)));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::MiddleLeft).background_style(WHITE.mix(0.8)).draw()?)
}
