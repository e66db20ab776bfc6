//! Members that have fallen behind, or are short of CPU just now, while every quorum needs them.
//!
//! The faults are the files in `faults/targets`. Each run counts from the end of its warm-up.

use super::figures::{Figure, all_acked};
use super::starved::{target, with_file};
use super::targets::{at_most, carried, measured};
use crate::{Run, Scenario};

/// With chunks, cuts and the archive, such a disk has room for about 60,000 transfers a second.
const THIN_DISK_BYTES_PER_S: f64 = 200e6;

fn lasting(mut scenario: Scenario, warm_up_s: f64, seconds: f64, file: &str) -> Scenario {
    (scenario.workload.warm_up_s, scenario.workload.seconds) = (warm_up_s, seconds);
    with_file(scenario, file)
}

pub fn swamped(scenario: Scenario) -> Scenario {
    lasting(scenario, 25.0, 48.0, target!("swamped"))
}

pub fn lagged(scenario: Scenario) -> Scenario {
    lasting(scenario, 27.0, 50.0, target!("lagged")).with_thin_disks(THIN_DISK_BYTES_PER_S)
}

pub fn mild(scenario: Scenario) -> Scenario {
    lasting(scenario, 11.0, 38.0, target!("mild"))
}

pub fn moving(scenario: Scenario) -> Scenario {
    lasting(scenario, 11.0, 38.0, target!("moving"))
}

pub fn rolling(mut scenario: Scenario) -> Scenario {
    scenario.hardware.has_costly_starts = true;
    lasting(scenario, 5.0, 44.0, target!("rolling"))
}

pub fn returns(scenario: Scenario) -> Scenario {
    lasting(scenario, 20.0, 42.0, target!("returns"))
}

/// All of the load, and no wait that a payment scheme would call too long.
pub fn no_collapse(scenario: &Scenario, run: &Run) -> Vec<Figure> {
    let p99_s = run.wait_s(0.99, run.sent_in(measured(scenario)));
    let mut figures = vec![at_most("p99_s", p99_s, 5.0), carried(run, measured(scenario))];
    figures.extend(all_acked(scenario, run));
    figures
}
