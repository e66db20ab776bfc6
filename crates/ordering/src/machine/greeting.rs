//! Pings, and the handshake that a validator makes of their answers after every start (S6).
//!
//! A validator cannot tell that its disk is old or has been replaced. So it
//! always asks, and always answers, even before it has been answered itself.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Rank, Recipients, Round, Timestamp, ValidatorIndex};

use super::Ordering;
use crate::{Message, Pong};

const HANDSHAKE_RETRY: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub(super) struct Greeting {
    started_at: Timestamp,
    ping_at: Timestamp,
    /// How far each peer first said that it had come.
    answers: BTreeMap<ValidatorIndex, (Round, Rank)>,
    /// This validator's round trip to a quorum, at best.
    pub reach: Option<Duration>,
    /// That of the middle validator.
    pub median_reach: Option<Duration>,
    /// The least by which its other work trailed the chain between the last two pings.
    strain: Duration,
    /// The same since the last ping.
    least_strain: Option<Duration>,
    /// Whether it has voted for a block with certificates since the last ping.
    pub has_ordered: bool,
}

impl Greeting {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            ping_at: now,
            answers: BTreeMap::new(),
            reach: None,
            median_reach: None,
            strain: Duration::ZERO,
            least_strain: None,
            has_ordered: false,
        }
    }

    pub fn note_strain(&mut self, lag: Duration) {
        self.least_strain = Some(self.least_strain.map_or(lag, |least| least.min(lag)));
    }
}

impl Ordering {
    pub(super) fn ping(&mut self) {
        if self.is_due(self.greeting.ping_at) {
            self.measure_reach();
            self.timing.on_ping_sent();
            self.greeting.strain = self.greeting.least_strain.take().unwrap_or_default();
            self.send(Recipients::All, Message::Ping(self.now));
            self.greeting.ping_at = self.wake_after(self.ping_interval());
            self.greeting.has_ordered = false;
        }
    }

    /// Pings cost as much as a slow trickle of blocks, and are spaced alike while all is well.
    pub(super) fn ping_interval(&self) -> Duration {
        let is_busy = self.greeting.has_ordered && !self.timing.pace().is_thrifty();
        if self.safety.fence().is_none() {
            HANDSHAKE_RETRY
        } else if is_busy || self.is_recovering() {
            self.survey.interval()
        } else {
            self.survey.interval().max(self.timing.idle_interval())
        }
    }

    fn measure_reach(&mut self) {
        let reach = self.survey.reach(self.now);
        self.greeting.reach = reach.map(|reach| reach.best);
        self.greeting.median_reach = self.survey.median_reach(self.now);
        self.measure_pace();
        self.timing.set_spare_voters(self.survey.has_spare_voters(self.now));
        self.timing.set_reach(reach.map(|reach| reach.usual));
    }

    fn measure_pace(&mut self) {
        self.timing.set_median_pace(self.survey.median_pace(self.timing.own_pace(), self.now));
    }

    /// This validator's round trip to a quorum and its strain, if it could lead right now.
    pub(super) fn reach_as_leader(&self) -> Option<Duration> {
        let is_in_step = self.rejoined_at().is_some() && !self.is_lagging();
        // A machine that is shorter of CPU than most would be slow to make certificates.
        let shortage = self.timing.own_pace().factor() / self.timing.pace().factor();
        let reach = self.greeting.reach?.mul_f64(shortage) + self.greeting.strain;
        (is_in_step && self.safety.takes_part_in(self.turn.round)).then_some(reach)
    }

    pub(super) fn on_ping(&mut self, from: ValidatorIndex, pinged_at: Timestamp) {
        let reach_us = self.reach_as_leader().and_then(|reach| reach.as_micros().try_into().ok());
        let pace_percent = (self.timing.own_pace().factor() * 100.0) as u16;
        let standing = self.safety.standing().clone();
        let asks_for_closing = self.has_anyone_given_up();
        let pong = Pong { pinged_at, standing, reach_us, pace_percent, asks_for_closing };
        self.send(Recipients::One(from), Message::Pong(pong));
    }

    pub(super) fn on_pong(&mut self, from: ValidatorIndex, pong: Pong) {
        // An answer to an earlier life's ping may predate what that life went on to sign.
        if !(self.greeting.started_at..=self.now).contains(&pong.pinged_at) {
            return;
        }
        self.survey.record(from, &pong, self.now);
        // A committee that has run short of CPU should not wait for the next ping to slow down.
        if self.timing.is_faster_than(pong.pace()) {
            self.measure_pace();
        }
        self.turn.is_closing_asked |=
            pong.asks_for_closing && pong.standing.round() == self.turn.round;
        if self.safety.fence().is_none() {
            let claim = (pong.standing.round(), pong.standing.certified_rank());
            self.greeting.answers.entry(from).or_insert(claim);
        }
        self.on_standing(from, pong.standing);
    }

    /// An answer counts once this validator holds proof of all that it claimed.
    pub(super) fn finish_handshake(&mut self) {
        if self.safety.fence().is_some() {
            return;
        }
        let ours = self.safety.standing();
        let is_proven =
            |claim: &&(Round, Rank)| claim.0 <= ours.round() && claim.1 <= ours.certified_rank();
        if 1 + self.greeting.answers.values().filter(is_proven).count() >= self.committee.quorum() {
            self.greeting.answers.clear();
            self.measure_reach();
            self.safety.wake();
        }
    }

    /// Sends again all that a broken link may have lost and that still matters.
    pub(super) fn greet(&mut self, peer: ValidatorIndex) {
        let standing = Message::Standing(self.safety.standing().clone());
        let mut messages = vec![Message::Ping(self.now), standing];
        messages.extend(self.last_proposal().map(Message::Proposal));
        messages.extend(self.open_ballots());
        for message in messages {
            self.send(Recipients::One(peer), message);
        }
        self.send_timeout(Recipients::One(peer));
        if self.collector == Some(peer) {
            self.pool.pass_again();
        }
    }
}
