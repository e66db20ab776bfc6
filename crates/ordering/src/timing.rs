//! How long things may take.
//!
//! Waits stretch with what this validator measures for itself: its round trip to
//! a quorum, its signature checks and its syncs. An overloaded network so gives
//! its leader more time, while a leader that drags on purpose earns none. They have no
//! upper limit, and are worked out afresh at every step, so they shrink as soon as the machine recovers.
//!
//! What it cannot measure is left to the backoff, which must not outlast an outage either.

use std::time::Duration;

use tidewater_protocol::{Committee, Uptime};

use crate::Config;
use crate::lag::Lag;
use crate::ticket::takes_turns;

/// How many blocks a leader may propose beyond its highest QC.
pub(crate) const MAX_UNCERTIFIED: u64 = 16;
/// How far it may run ahead of its commits.
pub(crate) const MAX_UNPROVEN: u64 = 2 * MAX_UNCERTIFIED;
/// How often a timeout, or a ping of the handshake, is sent again. It never backs off, so that a
/// healed network moves on at once, however long it was cut.
pub(crate) const RESEND: Duration = Duration::from_millis(400);
/// A leader stays this long at least, so that noisy measurements cannot keep the lead moving.
pub(crate) const SHORTEST_STAY: Duration = Duration::from_secs(2);
/// Of the elections that fail in a row, every one of this many is *patient*. Liars can spoil a few,
/// and can make any number fail during an outage. If all were patient from then on, two or three
/// that liars won after the outage would break P6. In a small committee it is every (f+2)th, since
/// liars cannot win that many in a row.
const ROUNDS_PER_PATIENT_ELECTION: u32 = 8;
/// The most time that a candidate may need to reach everyone, for each member of the committee.
const LONGEST_WINDOW_PER_VALIDATOR: Duration = Duration::from_millis(50);
/// A leader may be late by a block interval, but by no more than this.
const LONGEST_GRACE: Duration = Duration::from_millis(500);
/// Or by this for each member, if that is more. A new leader gets certificates from all at once.
const LONGEST_GRACE_PER_VALIDATOR: Duration = Duration::from_millis(10);
/// Empty blocks are most of what an idle validator does, and cost more in a larger committee.
const IDLE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(20);
/// The most by which the idle interval is multiplied. An idle network must still replace a dead
/// leader before its validators count themselves as behind (C5).
const MAX_IDLE_STRETCH: u32 = 2;
/// The most blocks in the time that one takes to be certified. More would gain very little.
pub(crate) const BLOCKS_PER_STEP: u32 = 6;
/// The long timeout is this many times the configured one, the longest the long one, and a patient
/// window the usual one.
const LONG_TIMEOUT_FACTOR: u32 = 3;

#[derive(Debug)]
pub(crate) struct Timing {
    config: Config,
    /// What is added to the time between blocks, so that the quorum keeps up (D2).
    pub pace: Duration,
    least_window: Duration,
    rounds_per_patient_election: u32,
    least_block_interval: Duration,
    least_grace: Duration,
    idle_interval: Duration,
    quorum_round_trip: Duration,
    /// Whether a quorum answers pings soon enough for its round trip to be measured.
    is_quorum_in_reach: bool,
    job_lag: Lag,
    sync_lag: Lag,
    rounds_without_commit: u32,
}

impl Timing {
    pub fn new(config: Config, committee: &Committee) -> Self {
        let idle_interval = (IDLE_INTERVAL_PER_VALIDATOR * committee.size() as u32)
            .clamp(config.idle_interval, config.idle_interval * MAX_IDLE_STRETCH);
        let (parameters, size) = (committee.parameters(), committee.size());
        // A candidate holds about one certificate of each author, and pings do not show how long it
        // takes to send that to everyone. But any machine that can lead does so in two ticks.
        let sending_time =
            (parameters.block_interval() * 2).min(LONGEST_WINDOW_PER_VALIDATOR * size as u32);
        let rounds_per_patient_election = if takes_turns(committee) {
            committee.one_honest() as u32 + 1
        } else {
            ROUNDS_PER_PATIENT_ELECTION
        };
        let longest_grace = LONGEST_GRACE.max(LONGEST_GRACE_PER_VALIDATOR * size as u32);
        Self {
            config,
            pace: Duration::ZERO,
            least_window: config.election_window.max(sending_time),
            rounds_per_patient_election,
            least_block_interval: parameters.block_interval(),
            least_grace: parameters.block_interval().min(longest_grace),
            idle_interval,
            quorum_round_trip: Duration::ZERO,
            is_quorum_in_reach: true,
            job_lag: Lag::default(),
            sync_lag: Lag::default(),
            rounds_without_commit: 0,
        }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    pub fn is_quorum_in_reach(&self) -> bool {
        self.is_quorum_in_reach
    }

    /// Takes the round trip to a quorum, which there is none of unless a quorum answers in time.
    pub fn on_measured(&mut self, quorum_round_trip: Option<Duration>) {
        self.is_quorum_in_reach = quorum_round_trip.is_some();
        self.quorum_round_trip = quorum_round_trip.unwrap_or(self.quorum_round_trip);
    }

    pub fn on_job_done(&mut self, issued_at: Uptime, now: Uptime) {
        self.job_lag.note(issued_at, now);
    }

    /// From when a job must be run only to be timed, if old jobs are stretching the waits.
    pub fn probe_at(&self) -> Uptime {
        let is_stretching = self.job_lag.average() * 4 > self.config.leader_timeout;
        if is_stretching { self.job_lag.stale_at() } else { Uptime::NEVER }
    }

    /// The same for a sync.
    pub fn sync_probe_at(&self) -> Uptime {
        let is_stretching = self.sync_lag.average() > self.config.leader_timeout;
        if is_stretching { self.sync_lag.stale_at() } else { Uptime::NEVER }
    }

    /// One quick sync shows that a stall is over. An election has only one sync to learn
    /// from, and a validator that waits longer than the others' rounds last never votes in any.
    pub fn on_sync_done(&mut self, signed_at: Uptime, now: Uptime) {
        self.sync_lag.note(signed_at, now);
        self.sync_lag.cap_by(now.since(signed_at));
    }

    /// The count comes from proofs and not from memory, so that a validator that has just
    /// restarted waits as long as the others. Alone with shorter waits, it would spoil each round.
    pub fn set_rounds_without_commit(&mut self, count: u64) {
        self.rounds_without_commit = count.try_into().unwrap_or(u32::MAX);
    }

    /// About how long it takes to get something checked, synced and signed by a quorum.
    pub fn step(&self) -> Duration {
        self.quorum_round_trip + self.time_for_checks() + self.sync_lag.average()
    }

    /// The part of a step that signature checks take.
    pub fn time_for_checks(&self) -> Duration {
        self.job_lag.average() * 2
    }

    /// The least time between a leader's blocks.
    pub fn block_interval(&self) -> Duration {
        self.least_block_interval.max(self.step() / BLOCKS_PER_STEP)
    }

    /// The time between blocks when there is nothing to order.
    pub fn idle_interval(&self) -> Duration {
        self.idle_interval
    }

    /// How long a leader has to propose a certificate, and then again to get it committed.
    pub fn leader_timeout(&self) -> Duration {
        let grace = self.least_grace.max(self.step() / BLOCKS_PER_STEP);
        self.timeout_with(self.block_interval() + grace)
    }

    /// The same for a candidate, which waits for no block interval.
    pub fn election_timeout(&self) -> Duration {
        self.timeout_with(self.step() / BLOCKS_PER_STEP * 2)
    }

    fn timeout_with(&self, pause: Duration) -> Duration {
        self.back_off(self.config.leader_timeout.max(self.step() * 2 + pause))
    }

    /// How long a slow voter is waited for. It does not stretch with our own slowness.
    pub fn long_timeout(&self) -> Duration {
        self.config.leader_timeout * LONG_TIMEOUT_FACTOR
    }

    /// How long slow voters are waited for if nothing else is amiss (L13).
    pub fn longest_timeout(&self) -> Duration {
        (self.long_timeout() * LONG_TIMEOUT_FACTOR).max(self.leader_timeout())
    }

    /// How long candidates are collected.
    pub fn election_window(&self) -> Duration {
        let least = self.least_window;
        let patient = least * if self.is_patient() { LONG_TIMEOUT_FACTOR } else { 1 };
        self.back_off(least.max(self.step())).max(patient)
    }

    /// Whether this election waits for slow candidates and voters, whatever anyone says of it.
    pub fn is_patient(&self) -> bool {
        let count = self.rounds_without_commit;
        count > 0 && count.is_multiple_of(self.rounds_per_patient_election)
    }

    /// If rounds go on failing while no quorum answers pings in time, messages do arrive, but take
    /// too long to measure. Then each round adds half a wait, until a quorum answers.
    fn back_off(&self, wait: Duration) -> Duration {
        let rounds = if self.is_quorum_in_reach { 0 } else { self.rounds_without_commit };
        wait + wait / 2 * rounds.saturating_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START_UPTIME, TestNetwork};

    use super::*;

    #[test]
    fn the_waits_are_back_to_normal_as_soon_as_the_disk_is() {
        let config = Config::default();
        let mut timing = Timing::new(config, &TestNetwork::new(4).committee);
        let after = |seconds| START_UPTIME + Duration::from_secs(seconds);
        (0..20).for_each(|sync| timing.on_sync_done(after(3 * sync), after(3 * sync + 3)));
        assert!(timing.election_window() > config.election_window * 3);
        timing.on_sync_done(after(60), after(60) + Duration::from_millis(5));
        assert_eq!(timing.election_window(), config.election_window);
    }
}
