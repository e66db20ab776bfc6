//! Runs drawn seeds until one breaks a promise. `scripts/planted-bugs` builds this and not the
//! whole lab, because it has to build again for every bug.
//!
//!     cargo run --profile campaign --example first_violation -- SEEDS [handovers]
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
    let has_handovers = std::env::args().nth(2).is_some();
    let size = |seed: u64| SIZES[seed as usize % SIZES.len()];
    let stop_if_broken = |Run { seed, violations, .. }: &Run| {
        if let Some(violation) = violations.first() {
            let share = if has_handovers { 100 } else { 0 };
            println!(
                "--validators {} --seeds {seed} --handovers {share}: {violation}",
                size(*seed)
            );
            exit(1);
        }
    };
    let run = |seed| {
        let drawn = Scenario::drawn(size(seed), seed);
        simulate(&if has_handovers { drawn.with_handovers() } else { drawn }, None)
    };
    run_seeds(0..count, run, stop_if_broken);
    ExitCode::SUCCESS
}
