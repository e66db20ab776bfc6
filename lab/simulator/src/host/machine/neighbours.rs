//! Other virtual machines on the same hardware, which take cores away for a moment.

use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::Timestamp;
use tidewater_scenario::{Fault, FaultKind};

use super::cpu::{Cpu, STEP_US};
use crate::surroundings::Surroundings;

/// The share of a host's time that they take is drawn anew for each spell. It is now and then
/// several times the mean.
const MEAN_SHARE: f64 = 0.1;
const MOST_SHARE: f64 = 0.5;
const SPELL: Duration = Duration::from_secs(2);
/// How long they keep a core.
const STEPS: u32 = 8;
const SLOW_CPU_STEPS: u32 = (Fault::CPU_STOP.as_micros() as u64 / STEP_US) as u32;

pub struct Neighbours {
    /// What `slow-cpu` faults take. It includes the usual share.
    pub fault_share: f64,
    least_share: f64,
    share: f64,
    spell_ends_at: Timestamp,
}

impl Neighbours {
    pub fn new(is_crowded: bool, fault_share: f64) -> Self {
        let least_share = if is_crowded { MOST_SHARE / 2.0 } else { 0.0 };
        Self { fault_share, least_share, share: 0.0, spell_ends_at: Timestamp(0) }
    }

    /// To be called before each step.
    pub fn take_cores<T>(&mut self, cpu: &mut Cpu<T>, world: &mut Surroundings<'_>) {
        if self.spell_ends_at <= world.now() {
            self.spell_ends_at = world.now() + SPELL.mul_f64(world.random.random_range(0.5..1.5));
            let exponential = -(1.0 - world.random.random::<f64>()).ln();
            self.share = (self.least_share + MEAN_SHARE * exponential).min(MOST_SHARE);
        }
        let is_faulty = self.fault_share > self.share;
        let (share, steps) =
            if is_faulty { (self.fault_share, SLOW_CPU_STEPS) } else { (self.share, STEPS) };
        for core in 0..cpu.core_count() {
            if world.random.random_bool(share / f64::from(steps)) {
                cpu.steal(core, steps);
                let stolen_ms = u64::from(is_faulty) * Fault::CPU_STOP.as_millis() as u64;
                world.meter.effect(FaultKind::SlowCpu, "ms of a core taken", stolen_ms);
            }
        }
    }
}
