//! How long things may take.
//!
//! Waits stretch with what this validator measures for itself: its round trip to
//! a quorum, its signature checks and its syncs. An overloaded network so gives
//! its leader more time, while a leader that drags on purpose earns none.

use std::time::Duration;

use tidewater_protocol::{Committee, Pace, Timestamp};

use crate::Config;
use crate::lag::Lag;

/// No wait grows beyond this many times its configured length. Waits are worked out afresh at
/// every step, so one that was long for a starved machine shrinks as the machine recovers.
const MAX_STRETCH: u32 = 12;
/// Each further failed round adds half a wait, this many times, so that P6 holds after any outage.
const MAX_BACKOFF: u32 = 8;
/// Liars can spoil some rounds in a row, so only a longer run suggests that waits are too short.
/// Those that failed while the network was unstable count too, and longer waits help the liars.
const ROUNDS_BEFORE_BACKOFF: u32 = 12;
/// A stall is over when the round trip to a quorum has fallen to this part of its worst, and by
/// more than the noise of a local network.
const RELIEF_FACTOR: u32 = 2;
const LEAST_RELIEF: Duration = Duration::from_millis(200);
/// Those messages are most of what an idle validator does.
const IDLE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(20);
/// An idle network must still replace a dead leader before its validators feel cut off (C5).
const MAX_IDLE_STRETCH: u32 = 2;
/// In a smaller committee, votes to everyone are hardly more messages than votes to the leader.
const LEAST_SIZE_FOR_ENTRUSTING: u32 = 7;
/// More blocks than this in the time that one takes to be certified would gain next to nothing.
const BLOCKS_PER_STEP: u32 = 6;
/// With no voters to spare, a block is as slow as the slowest of them, whoever leads. Deposing the
/// leader cures nothing then, and the backlog that it leaves makes the next one late too.
const PATIENCE_WITHOUT_SPARES: u32 = 3;
/// The same goes when two leaders fail within this many pings, as they do in a congested network.
const UNREST_PINGS: u32 = 10;

#[derive(Debug)]
pub(crate) struct Timing {
    config: Config,
    committee_size: u32,
    block_interval: Duration,
    /// What this machine asks for, and what the middle validator does.
    own_pace: Pace,
    median_pace: Option<Pace>,
    has_spare_voters: bool,
    /// Rises with each leader that fails, and falls with each ping.
    unrest: u32,
    reach: Duration,
    /// The longest reach since rounds began to fail.
    worst_reach: Duration,
    job_lag: Lag,
    sync_lag: Lag,
    rounds_without_commit: u32,
}

impl Timing {
    pub fn new(config: Config, committee: &Committee) -> Self {
        Self {
            config,
            committee_size: committee.size() as u32,
            block_interval: committee.parameters().block_interval(),
            own_pace: Pace::FULL,
            median_pace: None,
            has_spare_voters: true,
            unrest: 0,
            reach: Duration::ZERO,
            worst_reach: Duration::ZERO,
            job_lag: Lag::default(),
            sync_lag: Lag::default(),
            rounds_without_commit: 0,
        }
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn set_pace(&mut self, pace: Pace) {
        self.own_pace = pace;
    }

    pub fn own_pace(&self) -> Pace {
        self.own_pace
    }

    pub fn set_median_pace(&mut self, median_pace: Option<Pace>) {
        self.median_pace = median_pace;
    }

    /// Whether the middle validator is known to keep a faster pace than this.
    pub fn is_faster_than(&self, pace: Pace) -> bool {
        self.median_pace.is_some_and(|median_pace| median_pace < pace)
    }

    pub fn set_spare_voters(&mut self, has_spare_voters: bool) {
        self.has_spare_voters = has_spare_voters;
    }

    pub fn on_ping_sent(&mut self) {
        self.unrest = self.unrest.saturating_sub(1);
    }

    /// Batches and blocks cost the whole committee, so one slow machine gains nothing by making
    /// fewer. The pace slows only as far as most validators ask.
    pub fn pace(&self) -> Pace {
        let median_pace = self.median_pace.unwrap_or(Pace::SLOWEST);
        Pace::stretched_by(self.own_pace.factor().min(median_pace.factor()))
    }

    /// Whether CPU is short, and two more hops are little beside the wait for a block (L8).
    pub fn is_entrusting_worthwhile(&self) -> bool {
        self.may_others_entrust()
            && self.own_pace.is_thrifty()
            && self.reach < self.block_interval()
    }

    /// Whether anyone's votes may be going to the leader alone, whatever our own pace is.
    pub fn may_others_entrust(&self) -> bool {
        self.committee_size >= LEAST_SIZE_FOR_ENTRUSTING
            && self.median_pace.is_some_and(Pace::is_thrifty)
    }

    /// Takes the round trip to a quorum, or `None` if no quorum answers.
    ///
    /// A validator that waits out a round runs no jobs, so only its pings can tell it that a
    /// stall has ended, and that the lags which it measured during the stall are void.
    pub fn set_reach(&mut self, measured: Option<Duration>) {
        if self.rounds_without_commit > 0 {
            self.worst_reach = self.worst_reach.max(measured.unwrap_or(Duration::MAX));
        }
        let Some(reach) = measured else { return };
        self.reach = reach;
        if reach * RELIEF_FACTOR + LEAST_RELIEF < self.worst_reach {
            (self.job_lag, self.sync_lag, self.worst_reach) = Default::default();
        }
    }

    pub fn on_job_done(&mut self, issued_at: Timestamp, now: Timestamp) {
        self.job_lag.note(issued_at, now);
    }

    /// From when a job must be run only to be timed, if old jobs are stretching the waits.
    pub fn probe_at(&self) -> Timestamp {
        let is_stretching = self.job_lag.average() * 4 > self.config.patience;
        if is_stretching { self.job_lag.stale_at() } else { Timestamp::NEVER }
    }

    /// One quick sync shows that a stall is over. A recovery round has only one sync to learn
    /// from, and a validator that waits longer than the others' rounds last never votes in any.
    pub fn on_sync_done(&mut self, signed_at: Timestamp, now: Timestamp) {
        self.sync_lag.note(signed_at, now);
        self.sync_lag.cap_by(now.since(signed_at));
    }

    /// The count comes from proofs and not from memory, so that a validator that has just
    /// restarted waits as long as the others. Alone with shorter waits, it would spoil each round.
    pub fn on_round_failed(&mut self, rounds_since_commit: u64) {
        self.rounds_without_commit = rounds_since_commit.try_into().unwrap_or(u32::MAX);
    }

    /// A leader was deposed although it had got blocks committed.
    pub fn on_leader_deposed(&mut self) {
        self.unrest = (self.unrest + UNREST_PINGS).min(3 * UNREST_PINGS);
    }

    pub fn on_commit(&mut self) {
        (self.rounds_without_commit, self.worst_reach) = Default::default();
    }

    /// About how long it takes to get something checked, synced and signed by a quorum.
    pub fn step(&self) -> Duration {
        self.reach + self.job_lag.average() * 2 + self.sync_lag.average()
    }

    /// The least time between a leader's blocks. A leader is spared the checking of batches, and
    /// may have CPU to spare when nobody else has, so it follows the middle validator. But liars can
    /// show each of us another middle, so that alone must never use up a follower's patience.
    pub fn block_interval(&self) -> Duration {
        let by_size = self.block_interval;
        let for_others = self.median_pace.unwrap_or(Pace::FULL).stretch(by_size);
        (self.pace().stretch(by_size))
            .max(for_others.min(self.config.patience / 3))
            .max(self.step() / BLOCKS_PER_STEP)
    }

    /// The time between blocks when there is nothing to order.
    pub fn idle_interval(&self) -> Duration {
        let least = self.config.idle_interval;
        (IDLE_INTERVAL_PER_VALIDATOR * self.committee_size).clamp(least, least * MAX_IDLE_STRETCH)
    }

    /// How long a leader has to propose a certificate, and then again to get it committed.
    pub fn patience(&self) -> Duration {
        self.stretch(self.config.patience, (self.step() + self.block_interval()) * 2)
    }

    /// The same, for a leader that is at work but may be held up by its voters.
    pub fn patience_with_voters(&self) -> Duration {
        let slow = if self.has_spare_voters && self.unrest <= UNREST_PINGS {
            1
        } else {
            PATIENCE_WITHOUT_SPARES
        };
        self.patience().max(self.config.patience * slow)
    }

    /// The most that a leader gets once it no longer answers pings. Our own slowness, which may
    /// be the memory of a pause, does not explain that.
    pub fn patience_with_the_gone(&self) -> Duration {
        self.config.patience * PATIENCE_WITHOUT_SPARES
    }

    /// How long a winning candidate has to be certified, and then again to become final.
    /// While nobody dissents, a bare quorum may only be waiting for its slowest member.
    pub fn election_step(&self, is_unanimous: bool) -> Duration {
        let usual = self.patience() * 3 / 5;
        if is_unanimous { usual.max(self.config.patience * PATIENCE_WITHOUT_SPARES) } else { usual }
    }

    /// How long candidates are collected.
    pub fn recovery_window(&self) -> Duration {
        self.stretch(self.config.recovery_window, self.step())
    }

    fn stretch(&self, least: Duration, measured: Duration) -> Duration {
        let backoff = self.rounds_without_commit.saturating_sub(ROUNDS_BEFORE_BACKOFF);
        let wait = least.max(measured);
        (wait + wait / 2 * backoff.min(MAX_BACKOFF)).min(least * MAX_STRETCH)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn one_slow_machine_does_not_slow_the_pace() {
        let mut timing = Timing::new(Config::default(), &TestNetwork::new(100).committee);
        timing.set_pace(Pace::stretched_by(6.0));
        assert_eq!(timing.block_interval(), Duration::from_millis(300), "nobody has answered yet");
        timing.set_median_pace(Some(Pace::stretched_by(2.0)));
        assert_eq!(timing.block_interval(), Duration::from_millis(100));
    }

    #[test]
    fn l2_a_leader_with_cpu_to_spare_keeps_the_pace_of_the_others() {
        let mut timing = Timing::new(Config::default(), &TestNetwork::new(100).committee);
        timing.set_median_pace(Some(Pace::stretched_by(4.0)));
        assert_eq!(timing.block_interval(), Duration::from_millis(200));
        timing.set_median_pace(Some(Pace::SLOWEST));
        assert_eq!(timing.block_interval(), Config::default().patience / 3);
    }

    #[test]
    fn l4_a_leader_gets_more_time_without_spare_voters_and_after_two_failures() {
        let mut timing = Timing::new(Config::default(), &TestNetwork::new(100).committee);
        let (usual, longer) = (timing.patience(), timing.patience() * 3);
        timing.set_spare_voters(false);
        assert_eq!(timing.patience_with_voters(), longer);
        timing.set_spare_voters(true);
        timing.on_leader_deposed();
        assert_eq!(timing.patience_with_voters(), usual);
        timing.on_leader_deposed();
        assert_eq!(timing.patience_with_voters(), longer);
        (0..UNREST_PINGS).for_each(|_| timing.on_ping_sent());
        assert_eq!(timing.patience_with_voters(), usual);
    }

    #[test]
    fn the_waits_are_back_to_normal_as_soon_as_the_disk_is() {
        let config = Config::default();
        let mut timing = Timing::new(config, &TestNetwork::new(4).committee);
        let after = |seconds| START + Duration::from_secs(seconds);
        (0..20).for_each(|sync| timing.on_sync_done(after(3 * sync), after(3 * sync + 3)));
        assert!(timing.recovery_window() > config.recovery_window * 3);
        timing.on_sync_done(after(60), after(60) + Duration::from_millis(5));
        assert_eq!(timing.recovery_window(), config.recovery_window);
    }
}
