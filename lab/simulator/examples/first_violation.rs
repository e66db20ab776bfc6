//! Runs drawn seeds until one breaks a promise. `scripts/planted-bugs` builds this and not the
//! whole lab, because it has to build again for every bug.
//!
//!     cargo run --profile campaign --example first_violation -- SEEDS [handovers | coded | FAULT_FILE]
//!
//! A fault file is run with four validators, and with `--deeper-losses`.
//! Exits with 1 if a promise was broken, and with 0 if none was.

use std::process::{ExitCode, exit};

use tidewater_scenario::FaultPlan;
use tidewater_simulator::{Run, Scenario, run_seeds, simulate};

/// Seeds take these sizes in turn.
const SIZES: [usize; 4] = [4, 4, 5, 7];

fn main() -> ExitCode {
    let Some(Ok(count)) = std::env::args().nth(1).map(|text| text.parse()) else {
        eprintln!("give the number of seeds");
        return ExitCode::from(2);
    };
    let mode = std::env::args().nth(2);
    let file = mode.as_deref().filter(|&mode| !["handovers", "coded"].contains(&mode));
    let plan = file.map(|file| FaultPlan::load(file.as_ref(), 4).expect("it is a fault file"));
    let (has_handovers, is_coded) = (mode.is_some(), mode.as_deref() == Some("coded"));
    let size = |seed: u64| if file.is_some() { 4 } else { SIZES[seed as usize % SIZES.len()] };
    let stop_if_broken = |Run { seed, violations, .. }: &Run| {
        if let Some(violation) = violations.first() {
            let share = if has_handovers { 100 } else { 0 };
            let drawn =
                if is_coded { "--wide --coded".into() } else { format!("--handovers {share}") };
            let options = file.map_or(drawn, |file| format!("--faults {file} --deeper-losses"));
            println!("--validators {} --seeds {seed} {options}: {violation}", size(*seed));
            exit(1);
        }
    };
    let run = |seed| {
        if let Some(plan) = plan.clone() {
            return simulate(&Scenario::calm(4, seed).with_faults(plan).with_deeper_losses(), None);
        }
        if is_coded {
            return simulate(&Scenario::coded(size(seed), seed), None);
        }
        let drawn = Scenario::drawn(size(seed), seed);
        simulate(&if has_handovers { drawn.with_handovers() } else { drawn }, None)
    };
    run_seeds(0..count, run, stop_if_broken);
    ExitCode::SUCCESS
}
