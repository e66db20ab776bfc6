//! The `slow-cpu` fault: a process that stops a validator for a part of its time.
//!
//! It sends SIGSTOP and SIGCONT in turn, which needs no privileges, and takes the same share however
//! many cores the validator has. It is a process of its own, so that a fault without an end also
//! lasts through `check`. It finds a restarted validator, and never wakes one that is meant to be frozen.

use std::fs::File;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;
use tidewater_scenario::{Fault, FaultKind};

use crate::strike::{Effects, POLL_INTERVAL};
use crate::{Layout, Strike, clock, process};

/// On a full machine this process wakes late too. It makes up for so much of that at most.
const MOST_MADE_UP_S: f64 = 0.1;
const PUBLISH_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps the throttles of these validators from waking them, until the files are dropped.
pub(crate) fn hold(layout: &Layout, validators: &[u16]) -> Result<Vec<File>> {
    let lock = |&validator: &u16| {
        let file = File::create(layout.home(validator.into()).join("throttle.lock"))?;
        file.lock()?;
        Ok(file)
    };
    validators.iter().map(lock).collect()
}

/// Carries out the published `slow-cpu` strikes on one validator. It returns only with an error.
pub fn run(layout: &Layout, validator: u16) -> Result<()> {
    let home = layout.home(validator.into());
    let in_force = |kind| -> Result<Vec<Strike>> {
        let mut strikes = Strike::published(layout)?;
        strikes.retain(|it| it.kind() == kind && it.hits(validator) && it.is_on(clock::now_us()));
        Ok(strikes)
    };
    let (mut effects, mut published_at) = (Effects::default(), Instant::now());
    // The running time that the validator is still owed, or has had too much of.
    let mut owed_s = 0.0;
    let mut woken_at: Option<Instant> = None;
    loop {
        let running_since = woken_at.take();
        if published_at.elapsed() >= PUBLISH_INTERVAL {
            effects.publish(layout)?;
            published_at = Instant::now();
        }
        let mut strikes = in_force(FaultKind::SlowCpu)?;
        strikes.retain(|it| !it.from_outside);
        if strikes.is_empty() || !process::signal(&home, Signal::STOP) {
            sleep(POLL_INTERVAL);
            continue;
        }
        let began_at = Instant::now();
        let ran = running_since.map_or(Duration::ZERO, |since| began_at - since);
        sleep(Fault::CPU_STOP);
        let was_stopped = process::is_stopped(&home);
        let held = hold(layout, &[validator])?;
        if !in_force(FaultKind::Pause)?.is_empty() {
            continue;
        }
        // The validator may take this process's core at once, so the time is read first.
        let stopped = began_at.elapsed();
        woken_at = Some(began_at + stopped);
        process::signal(&home, Signal::CONT);
        drop(held);

        let share = strikes.iter().fold(0.0, |share, it| it.fault.cpu_share_lost(share));
        owed_s = (owed_s - ran.as_secs_f64()).max(-MOST_MADE_UP_S);
        owed_s += stopped.as_secs_f64().min(MOST_MADE_UP_S) * (1.0 - share) / share;
        for strike in strikes {
            effects.add(strike.index, "stopped_us", clock::micros(stopped));
            effects.add(strike.index, "throttled_us", clock::micros(ran + stopped));
            effects.add(strike.index, "stops_seen", was_stopped.into());
        }
        sleep(Duration::from_secs_f64(owed_s.max(0.0)));
    }
}
