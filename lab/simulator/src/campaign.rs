//! Many seeds at once, one on each core.

use std::cell::Cell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};

use rayon::prelude::*;
use tidewater_checker::{Promise, Violation};

use crate::{Run, Summary};

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Calls `run` for every seed, on rayon's threads, and `on_finished` with each outcome.
///
/// A panic counts as a violation if the build unwinds. If it aborts, the seed is printed first.
pub fn run_seeds(
    seeds: Range<u64>,
    run: impl Fn(u64) -> Run + Sync,
    on_finished: impl Fn(&Run) + Sync,
) -> Summary {
    name_seeds_in_panics();
    let summary = Mutex::new(Summary::default());
    // A bridge hands seeds out one by one, so that a slow one holds up no others behind it.
    seeds.par_bridge().for_each(|seed| {
        SEED.set(Some(seed));
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| run(seed))).unwrap_or_else(|cause| {
            let text = cause.downcast_ref::<String>().map(String::as_str);
            let text = text.or(cause.downcast_ref::<&str>().copied()).unwrap_or_default();
            let violations = vec![Violation::new(Promise::Recovery, format!("panicked: {text}"))];
            Run { seed, violations, ..Run::default() }
        });
        SEED.set(None);
        on_finished(&outcome);
        summary.lock().expect("adding up does not panic").add(&outcome);
    });
    summary.into_inner().expect("adding up does not panic")
}

fn name_seeds_in_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            SEED.get().inspect(|seed| eprintln!("seed {seed} panicked"));
            usual(panic);
        }));
    });
}
