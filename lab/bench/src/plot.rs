//! Pictures of reports, as SVG.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::Report;
use crate::report::Second;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// A line with its name. It breaks off where a value is absent.
type Line = (String, Vec<(f64, Option<f64>)>);

const FONT: &str = "sans-serif";
const FAULT_COLOUR: RGBColor = RGBColor(204, 51, 17);

/// Told apart with any kind of colour vision.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(213, 94, 0),
];

/// The stages of a transfer's way, in the order in which it passes them.
const STAGES: [&str; 8] =
    ["door", "queue", "certify", "order", "commit", "fetch", "execute", "sign"];

/// Latency against load: a point for each report, and a pair of lines for each committee size.
pub fn latency(reports: &[Report], file: &Path) -> Result<()> {
    let mut sorted: Vec<&Report> = reports.iter().collect();
    sorted.sort_by(|a, b| a.workload.rate_per_s.total_cmp(&b.workload.rate_per_s));
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    for report in sorted {
        for (rank, ms) in [("p50", report.latency_ms.p50), ("p99", report.latency_ms.p99)] {
            lines.entry((report.validators, rank)).or_default().push((report.acked_per_s, ms));
        }
    }
    let named = |((size, rank), points)| (format!("{rank}, {size} validators"), points);
    let lines: Vec<Line> = lines.into_iter().map(named).collect();
    draw(file, 440, |area| {
        let most = reports.iter().map(|report| report.acked_per_s).fold(1.0, f64::max);
        let axes = ["transfers acked a second", "ms"];
        let mut chart = frame(area, "Time to a verified receipt", axes, most * 1.05, &lines)?;
        draw_lines(&mut chart, &lines, 3)
    })
}

/// Rate, latency and memory second by second, with the faults shaded.
pub fn timeline(report: &Report, file: &Path) -> Result<()> {
    let line = |name: &str, value: fn(&Second) -> Option<f64>| -> Line {
        let point = |row: &Second| (row.second as f64 + 0.5, value(row));
        (name.into(), report.timeline.iter().map(point).collect())
    };
    let rates = vec![
        line("offered", |row| Some(row.offered as f64)),
        line("acked", |row| Some(row.acked as f64)),
    ];
    let latencies = vec![line("p50", |row| row.p50_ms), line("p99", |row| row.p99_ms)];
    let memory = vec![line("largest honest validator", |row| Some(row.rss_mb.into()))];
    let panels = [
        (format!("Transfers, {} validators", report.validators), "a second", rates),
        ("Time to a verified receipt, by send time".into(), "ms", latencies),
        ("Resident memory".into(), "MB", memory),
    ];
    let end_s = report.timeline.len().max(1) as f64;
    draw(file, 760, |area| {
        for (area, (title, unit, lines)) in area.split_evenly((3, 1)).iter().zip(&panels) {
            let mut chart = frame(area, title, ["seconds", unit], end_s, lines)?;
            let top = chart.y_range().end;
            for (row, one) in (0..).zip(&report.faults) {
                let from = one.fault.at_s.min(end_s);
                let to = one.fault.end().map_or(end_s, |end| end.as_secs_f64().min(end_s));
                let shade =
                    Rectangle::new([(from, 0.0), (to, top)], FAULT_COLOUR.mix(0.08).filled());
                let label = format!(" {} × {}", one.victims.len(), one.fault.kind);
                let style = (FONT, 14).into_font().color(&FAULT_COLOUR);
                chart.draw_series([shade])?;
                chart.draw_series([Text::new(
                    label,
                    (from, top * (0.98 - 0.08 * f64::from(row))),
                    style,
                )])?;
            }
            draw_lines(&mut chart, lines, 0)?;
        }
        Ok(())
    })
}

/// Where a transfer's time goes, and where a validator's CPU goes.
pub fn breakdown(report: &Report, file: &Path) -> Result<()> {
    let mut stages: Vec<_> = report.costs.stage_mean_ms.iter().collect();
    stages.sort_by_key(|(name, _)| STAGES.iter().position(|stage| stage == name));
    let mut threads: Vec<_> = report.costs.thread_cpu_us_per_transfer.iter().collect();
    threads.sort_by(|a, b| b.1.total_cmp(a.1));
    draw(file, 380, |area| {
        let (left, right) = area.split_horizontally(area.dim_in_pixel().0 / 2);
        bars(&left, "A transfer's time, by stage", "mean ms", &stages)?;
        bars(&right, "A validator's CPU, by thread", "µs a transfer", &threads)
    })
}

fn draw(file: &Path, height: u32, paint: impl FnOnce(&Area) -> Result<()>) -> Result<()> {
    let area = SVGBackend::new(file, (880, height)).into_drawing_area();
    area.fill(&WHITE)?;
    paint(&area)?;
    Ok(area.present()?)
}

fn frame<'a, 'b>(
    area: &'a Area<'b>,
    title: &str,
    [x_name, y_name]: [&str; 2],
    x_end: f64,
    lines: &[Line],
) -> Result<Chart<'a, 'b>> {
    let values = lines.iter().flat_map(|(_, points)| points).filter_map(|point| point.1);
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 19))
        .margin(10)
        .margin_right(30)
        .x_label_area_size(40)
        .y_label_area_size(76)
        .build_cartesian_2d(0.0..x_end, 0.0..values.fold(1.0, f64::max) * 1.35)?;
    let whole = |value: &f64| indicatif::HumanCount(value.round() as u64).to_string();
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(BLACK.mix(0.08)).label_style((FONT, 14)).y_labels(6);
    mesh.x_label_formatter(&whole)
        .y_label_formatter(&whole)
        .x_desc(x_name)
        .y_desc(y_name)
        .draw()?;
    Ok(chart)
}

fn draw_lines<'a, 'b: 'a>(chart: &mut Chart<'a, 'b>, lines: &[Line], dot_size: u32) -> Result<()> {
    for ((name, points), colour) in lines.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.filled().stroke_width(2);
        for (index, part) in points.split(|point| point.1.is_none()).enumerate() {
            let part = part.iter().filter_map(|&(x, y)| Some((x, y?)));
            let series = chart.draw_series(LineSeries::new(part, style).point_size(dot_size))?;
            if index == 0 {
                series
                    .label(name)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
            }
        }
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8));
    Ok(legend.label_font((FONT, 14)).draw()?)
}

fn bars(area: &Area, title: &str, unit: &str, values: &[(&String, &f64)]) -> Result<()> {
    let most = values.iter().map(|(_, value)| **value).fold(f64::MIN_POSITIVE, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 19))
        .margin(14)
        .x_label_area_size(40)
        .build_cartesian_2d(0.0..most * 1.6, values.len().max(1) as f64..0.0)?;
    let mut mesh = chart.configure_mesh();
    mesh.disable_mesh().label_style((FONT, 14)).x_labels(5).x_desc(unit).draw()?;
    for (row, &(name, &value)) in (0..).map(f64::from).zip(values) {
        let bar = Rectangle::new([(0.0, row + 0.15), (value, row + 0.85)], COLOURS[0].filled());
        let label = format!("{name}  {value:.1}");
        chart.draw_series([bar])?;
        chart.draw_series([Text::new(label, (value + most * 0.02, row + 0.35), (FONT, 14))])?;
    }
    Ok(())
}
