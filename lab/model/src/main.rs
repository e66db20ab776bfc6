//! Runs the model check with bounds of one's choice.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tidewater_model::Bounds;

/// Checks Tidewater's voting rules in every state within the bounds.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// How many threads search. By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { bounds, threads } = Arguments::parse();
    let threads = threads.or_else(|| std::thread::available_parallelism().ok());
    let began = Instant::now();
    let report = bounds.check(threads.map_or(1, NonZero::get));
    println!(
        "{} states in {:.0?}; reached: {}",
        report.states,
        began.elapsed(),
        report.reached.join(", ")
    );
    for (property, steps) in &report.violations {
        println!("VIOLATED: {property}\n  {}", steps.join("\n  "));
    }
    if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
