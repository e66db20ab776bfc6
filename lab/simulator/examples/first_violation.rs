//! Runs drawn seeds until one breaks a promise. `scripts/planted-bugs` builds this and not the
//! whole lab, because it has to build again for every bug.
//!
//!     cargo run --profile campaign --example first_violation -- SEEDS
//!
//! Exits with 1 if a promise was broken, and with 0 if none was.

use std::process::{ExitCode, exit};

use tidewater_simulator::{Run, Scenario, run_seeds, simulate};

/// Seeds take these sizes in turn.
const SIZES: [usize; 4] = [4, 4, 5, 7];

fn main() -> ExitCode {
    let Some(Ok(count)) = std::env::args().nth(1).map(|text| text.parse()) else {
        eprintln!("give the number of seeds");
        return ExitCode::from(2);
    };
    let size = |seed: u64| SIZES[seed as usize % SIZES.len()];
    let stop_if_broken = |Run { seed, violations, .. }: &Run| {
        if let Some(violation) = violations.first() {
            println!("--validators {} --seeds {seed}: {violation}", size(*seed));
            exit(1);
        }
    };
    run_seeds(0..count, |seed| simulate(&Scenario::drawn(size(seed), seed), None), stop_if_broken);
    ExitCode::SUCCESS
}
