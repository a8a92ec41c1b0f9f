//! A plot of latency against load.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::{COLOURS, FONT, greatest};
use crate::load::Latency;

const SIZE: (u32, u32) = (1000, 420);
/// The scale.
pub const LATENCIES_MS: Range<f64> = 0.03..1000.0;

pub struct Line {
    pub name: String,
    /// At so many requests a second.
    pub points: Vec<(f64, Latency)>,
}

pub fn draw(file: &Path, title: &str, lines: &[Line]) -> Result<()> {
    let page = SVGBackend::new(file, SIZE).into_drawing_area();
    page.fill(&WHITE)?;
    let panels = page.titled(title, (FONT, 22))?.split_evenly((1, 2));
    chart(&panels[0], "p50, ms", lines, |latency| latency.p50_ms)?;
    chart(&panels[1], "p99, ms", lines, |latency| latency.p99_ms)?;
    page.present().with_context(|| format!("can't write {}", file.display()))
}

fn chart(
    area: &DrawingArea<SVGBackend, Shift>,
    unit: &str,
    lines: &[Line],
    value: fn(Latency) -> f64,
) -> Result<()> {
    let mut rates: Vec<_> = lines.iter().flat_map(|line| &line.points).map(|(rate, _)| *rate).collect();
    rates.sort_by(f64::total_cmp);
    rates.dedup();
    let span = rates[0] / 1.2..greatest(rates.iter().copied()) * 1.2;
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(55)
        .build_cartesian_2d(span.log_scale().with_key_points(rates), LATENCIES_MS.log_scale())?;
    let plain = |number: &f64| ((number * 100.0).round() / 100.0).to_string();
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).x_label_formatter(&plain).y_label_formatter(&plain);
    mesh.x_desc("requests a second").y_desc(unit).draw()?;

    for (line, colour) in lines.iter().zip(COLOURS) {
        let points = line.points.iter().map(|&(rate, latency)| (rate, value(latency)));
        chart
            .draw_series(LineSeries::new(points, colour.filled().stroke_width(2)).point_size(3))?
            .label(&line.name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 15, y)], colour.stroke_width(2)));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8)).draw()?)
}
