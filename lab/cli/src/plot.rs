//! `tidewater-lab plot`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use tidewater_bench::{Report, files, plot};

/// Draw a picture of reports, as SVG
#[derive(Args)]
pub struct Plot {
    /// What to draw
    picture: Picture,
    /// What `bench --json` or `merge --json` wrote
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// The SVG file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Picture {
    /// Latency against load, with a point for each report
    Latency,
    /// One run second by second, with its faults
    Timeline,
    /// Where a transfer's time and a validator's CPU went in one run
    Breakdown,
}

impl Plot {
    pub fn run(self) -> Result<()> {
        let reports = self.reports.iter().map(|path| files::read_json(path));
        match (self.picture, &reports.collect::<Result<Vec<Report>>>()?[..]) {
            (Picture::Latency, reports) => plot::latency(reports, &self.out),
            (Picture::Timeline, [report]) => plot::timeline(report, &self.out),
            (Picture::Breakdown, [report]) => plot::breakdown(report, &self.out),
            _ => bail!("this picture shows one report"),
        }
    }
}
