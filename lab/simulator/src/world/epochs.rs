//! What a run with handovers needs on top of any other.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_checker::Promise;

use super::{Load, World};

/// Readiness lapses 5 s after the last commit, and a clock that is set back may add as much.
const STALE_LIMIT: Duration = Duration::from_secs(12);

impl World<'_> {
    pub(super) fn tend_epochs(&mut self, load: &mut Load) {
        let (around, hosts, well) = (&mut self.around, &mut self.hosts, &load.stability.majority);
        let are_faults_over = load.injector.pending_count == 0;
        for entry in load.injector.operators.patrol(well, are_faults_over, hosts, around) {
            if let Some(home) = well.choose(&mut around.random) {
                load.clients.submit_entry(entry, home.validator, hosts, around);
            }
        }
        let (now, scenario) = (around.now(), around.scenario);
        load.busy_at = if load.is_busy() { now } else { load.busy_at };
        if scenario.is_open_ended()
            && now.since(load.origin).as_secs_f64() >= scenario.workload.seconds
            && now.since(load.busy_at).as_secs_f64() >= scenario.aftermath_s()
        {
            load.clients.stop();
        }
        self.retire_leavers();
        self.check_stragglers(load);
    }

    /// Switches leavers off at the earliest moment that the operator's guide allows.
    fn retire_leavers(&mut self) {
        let watch = &self.around.watch;
        let settled = watch.roster(watch.settled()).clone();
        let past = watch.rosters_from(Default::default()).take(watch.settled().0 as usize);
        let mut leavers: Vec<_> = past.flat_map(|roster| roster.numbers.to_vec()).collect();
        leavers.retain(|&it| !settled.has_member(it) && !self.around.scenario.leavers_linger);
        for host in self.hosts.iter_mut().filter(|host| leavers.contains(&host.id.validator)) {
            host.retire(&mut self.around);
        }
    }

    /// A validator that is stuck in an ended epoch must not call itself up to date.
    fn check_stragglers(&mut self, load: &mut Load) {
        let (now, settled) = (self.around.now(), self.around.watch.settled());
        for host in &self.hosts {
            if !host.awake().is_some_and(|it| it.epoch() < settled && it.readiness.is_caught_up()) {
                load.stale_since.remove(&host.id);
            } else if now.since(*load.stale_since.entry(host.id).or_insert(now)) > STALE_LIMIT {
                let detail = "calls itself up to date in an epoch that has ended";
                self.around.watch.accuse(host.id.validator, Promise::Recovery, detail);
            }
        }
    }

    /// For the report. A run without handovers or widenings has none of these.
    pub(super) fn handover_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let (meter, handovers) = (&self.around.meter, u64::from(self.around.watch.newest.0));
        let counts = [
            ("handovers", handovers),
            ("runs with handovers", handovers.min(1)),
            ("changes given up", meter.changes_given_up),
        ];
        counts.into_iter().chain(meter.counts.clone()).filter(|&(_, count)| count > 0)
    }
}
