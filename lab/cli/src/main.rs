//! `tidewater-lab`: puts Tidewater under load and faults, and checks its promises.

mod bench;
mod helpers;
mod options;
mod plot;
mod sim;
mod steps;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// The same allocator as in the shipped program, whose place the lab's validators take.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Puts Tidewater under load and faults, and checks its promises.
#[derive(Parser)]
#[command(version, after_help = AFTER_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

const AFTER_HELP: &str = "\
`prepare`, `start`, `load`, `check`, `merge` and `stop` are the steps of `bench`, for a run on many \
hosts. See lab/README.md.

Exit status: 0 if every promise held, 1 if one was broken, 2 if the run could not be made.";

#[derive(Subcommand)]
enum Command {
    Bench(bench::Bench),
    Sim(sim::Sim),
    Plot(plot::Plot),
    Prepare(steps::Prepare),
    Start(steps::Start),
    Load(steps::Load),
    Check(steps::Check),
    Merge(steps::Merge),
    Stop(steps::Stop),
    Leaders(steps::Leaders),
    #[command(hide = true)]
    Read(steps::Read),
    #[command(hide = true)]
    Validator(helpers::Validator),
    #[command(hide = true)]
    Relay(helpers::Relay),
    #[command(hide = true)]
    Throttle(helpers::Throttle),
}

/// How a command that ran to its end came out.
enum Verdict {
    Held,
    Broken,
}

fn main() -> ExitCode {
    match run(Arguments::parse().command) {
        Ok(Verdict::Held) => ExitCode::SUCCESS,
        Ok(Verdict::Broken) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(command: Command) -> Result<Verdict> {
    tidewater_bench::process::raise_open_file_limit()?;
    match command {
        Command::Bench(bench) => return block_on(bench.run()),
        Command::Sim(sim) => return sim.run(),
        Command::Check(check) => return block_on(check.run()),
        Command::Merge(merge) => return merge.run(),
        Command::Plot(plot) => plot.run()?,
        Command::Prepare(prepare) => prepare.run()?,
        Command::Start(start) => block_on(start.run())?,
        Command::Load(load) => block_on(load.run())?,
        Command::Stop(stop) => block_on(stop.run())?,
        Command::Leaders(leaders) => block_on(leaders.run())?,
        Command::Read(read) => block_on(read.run())?,
        Command::Validator(validator) => {
            tidewater_node::keep_freed_memory()?;
            validator.run()?;
        }
        Command::Relay(relay) => relay.run()?,
        Command::Throttle(throttle) => throttle.run()?,
    }
    Ok(Verdict::Held)
}

/// Runs a step with half of the cores at most: the validators need the others more.
fn block_on<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    // A relay or a generator that stalls for memory would be taken for a slow network.
    tidewater_node::allow_huge_pages(false);
    let threads = std::thread::available_parallelism()?.get().div_ceil(2).max(2);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.block_on(step);
    runtime.shutdown_background();
    outcome
}
