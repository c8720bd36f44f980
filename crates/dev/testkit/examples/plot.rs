//! Draws a report's seek latency distribution and the load on each tab as SVG files.
//!
//! Usage: `cargo run --example plot REPORT.json OUTPUT_DIRECTORY`.

use std::{env, error::Error, fs, path::Path};

use plotters::prelude::*;
use serde_json::Value;

const COLORS: [RGBColor; 3] = [RGBColor(31, 95, 160), RGBColor(200, 80, 40), RGBColor(60, 140, 90)];

/// A name, and pairs of quantile and value.
type Series = (String, Vec<(f64, f64)>);

fn draw_quantiles(
    path: &Path,
    caption: &str,
    value_label: &str,
    series: Vec<Series>,
) -> Result<(), Box<dyn Error>> {
    let values = series.iter().flat_map(|(_, points)| points).map(|(_, value)| *value);
    let max_value = values.fold(1.0, f64::max);
    let area = SVGBackend::new(path, (640, 360)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(caption, ("sans-serif", 18))
        .margin(14)
        .x_label_area_size(40)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..max_value * 1.05, 0.0..100.0)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_desc(value_label)
        .y_desc("percent at or below")
        .draw()?;
    for ((name, points), color) in series.into_iter().zip(COLORS.into_iter().cycle()) {
        let line = points.into_iter().map(|(quantile, value)| (value, 100.0 * quantile));
        chart
            .draw_series(LineSeries::new(line, color.stroke_width(2)))?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], color.stroke_width(2)));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}

/// Leaves out infinite values, which the report has as null.
fn read_quantiles(points: &Value) -> Vec<(f64, f64)> {
    let points = points.as_array().into_iter().flatten();
    points.filter_map(|point| Some((point[0].as_f64()?, point[1].as_f64()?))).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, report_path, output_directory] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: plot REPORT.json OUTPUT_DIRECTORY".into());
    };
    let report: Value = serde_json::from_str(&fs::read_to_string(report_path)?)?;
    let name = report["name"].as_str().ok_or("the report has no name")?;
    let get_path = |suffix: &str| Path::new(output_directory).join(format!("{name}-{suffix}.svg"));

    let loads =
        report["loads"].as_array().into_iter().flatten().filter(|load| load["seek"].is_object());
    let latencies = loads.map(|load| {
        (
            load["kind"].as_str().unwrap_or("load").to_owned(),
            read_quantiles(&load["seek"]["distribution_ms"]),
        )
    });
    draw_quantiles(
        &get_path("latency"),
        &format!("Seek latency, {name}.toml"),
        "milliseconds",
        latencies.collect(),
    )?;
    let tab_load = ("tabs".to_owned(), read_quantiles(&report["tab"]["sent_mb_distribution"]));
    draw_quantiles(
        &get_path("tab-load"),
        &format!("Bytes sent per tab, {name}.toml"),
        "megabytes in the run",
        vec![tab_load],
    )
}
