//! Watches for a lack of CPU, and tells the client API how much it can still have.
//!
//! Reads give way to checks of signatures, which have the lowest priority of all that a payment
//! needs, and so are the first to be late. Refusals also give way to the API's other work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewater_api::SpareCpu;

use super::Stop;
use crate::parts::Parts;

/// Checks are late if each core has had one to do ever since the look before. The API is late if it
/// has not got to a task that it was given then.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A shortage lasts this many looks after work was last late, since it is the limit that lets the
/// work catch up.
const LOOKS_REMEMBERED: u32 = 20;
/// A share is this part of the CPU time that the process has lately had.
const SHARE: f64 = 0.25;
/// It is this many cores even if the process has had none.
const MIN_SHARE_CORES: f64 = 0.02;
/// Each look moves the average of that CPU time this far.
const SMOOTHING: f64 = 0.1;

/// The main loop of the thread that looks.
pub(crate) fn look_out(parts: &Parts, spare: &SpareCpu, checkers: usize) -> Result<(), Stop> {
    let (workers, probe, mut usual_cores) = (&parts.mailboxes.workers, Arc::new(()), 0.0);
    let [mut of_checks, mut of_api] = <[Shortage; 2]>::default();
    loop {
        let (started, cpu_before) = (Instant::now(), process_cpu_time());
        if Arc::strong_count(&probe) == 1 {
            let probe = probe.clone();
            parts.queries.spawn(async move { drop(probe) });
        }
        parts.mailboxes.rest(LOOK_INTERVAL)?;
        let cores = (process_cpu_time() - cpu_before).div_duration_f64(started.elapsed());
        usual_cores += SMOOTHING * (cores - usual_cores);
        let share = Some((SHARE * usual_cores).max(MIN_SHARE_CORES));
        let are_checks_short = of_checks.lasts(workers.have_filled(checkers));
        let is_api_short = of_api.lasts(Arc::strong_count(&probe) > 1);
        spare.reads.limit_to(share.filter(|_| are_checks_short));
        spare.refusals.limit_to(share.filter(|_| are_checks_short || is_api_short));
    }
}

fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

#[derive(Default)]
struct Shortage {
    looks_left: u32,
}

impl Shortage {
    fn lasts(&mut self, is_late: bool) -> bool {
        self.looks_left =
            if is_late { LOOKS_REMEMBERED } else { self.looks_left.saturating_sub(1) };
        self.looks_left > 0
    }
}
