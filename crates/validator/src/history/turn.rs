//! Taking turns at maintenance (C10).
//!
//! A validator whose operator wants to stop it first ceases to vouch for its copy of the history.
//! Only then does it ask the others whether they vouch for theirs. So of any validators that have a
//! turn together, the last to ask has heard from a whole quorum that includes none of them.

use std::time::Duration;

use tidewater_protocol::{NextQuorum, Recipients, SignerSet, Uptime, ValidatorIndex};

use super::HistoryMessage;
use crate::Action;

/// How long the operator has to stop the validator, after being told that it is its turn.
pub const TIME_TO_STOP: Duration = Duration::from_secs(60);
/// For how long one quorum's answers let the operator be told so.
const OFFER_TIME: Duration = Duration::from_secs(30);
/// An attempt lasts from half of this to all of it, by chance, so that of two that block each other
/// one ends first.
pub const LONGEST_ATTEMPT: Duration = Duration::from_secs(2);
/// Among rivals, the last one left must ask again before its own attempt ends too.
const ASKING_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
struct Attempt {
    /// Answers repeat it, so that none from before the attempt counts.
    began_at: Uptime,
    ends_at: Uptime,
    ask_at: Uptime,
    staying: SignerSet,
    /// Those, and the peers that may stay once their reviews or their own attempts have ended.
    willing: SignerSet,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Turn {
    attempt: Option<Attempt>,
    /// When the first attempt began, if all since have only had to wait for reviews.
    waiting_since: Option<Uptime>,
    /// Until when the operator is told that it may stop this validator, and who stays meanwhile.
    offer: Option<(Uptime, SignerSet)>,
    /// What a pending amendment needed when the operator last asked.
    next: NextQuorum,
    held_until: Option<Uptime>,
    /// Whether a peer has asked during this turn. It is then not renewed, so that a monitor which
    /// polls one validator cannot keep the others' operators waiting for ever.
    is_contested: bool,
}

impl Turn {
    /// What is left after a crash: no offer, but an operator who may have been told.
    pub fn held_until(end: Option<Uptime>) -> Self {
        Self { held_until: end, ..Self::default() }
    }

    /// The answers of one epoch offer nothing in the next. But an operator may have been told already.
    pub fn end_epoch(&mut self) {
        (self.attempt, self.waiting_since, self.offer) = (None, None, None);
    }

    pub fn is_offered(&self) -> bool {
        self.offer.is_some()
    }

    /// The members on whose word the turn is offered.
    pub fn staying(&self) -> Option<SignerSet> {
        self.offer.as_ref().map(|(_, staying)| staying.clone())
    }

    pub fn awaits_reviews(&self) -> bool {
        self.waiting_since.is_some()
    }

    /// Whether its operator may stop this validator at any moment.
    pub fn is_held(&self) -> bool {
        self.held_until.is_some()
    }

    /// Whether it may tell a peer that it stays.
    pub fn is_staying(&self) -> bool {
        self.attempt.is_none() && !self.is_held()
    }

    /// Makes the turn depend on the next committee too. An offer that falls short of that ends.
    pub fn require(&mut self, next: NextQuorum) {
        self.offer.take_if(|(_, staying)| !next.is_met_by(staying));
        self.next = next;
    }

    pub fn on_wanted(&mut self, now: Uptime) {
        if self.attempt.is_none() && !self.is_offered() && !self.is_contested {
            let least = LONGEST_ATTEMPT / 2;
            let ends_at = now + least + least * (now.0 % 1_000) as u32 / 1_000;
            let (staying, willing) = Default::default();
            self.attempt = Some(Attempt { began_at: now, ends_at, ask_at: now, staying, willing });
        }
    }

    pub fn on_wanted_by_peer(&mut self) {
        self.is_contested = self.is_held();
    }

    pub fn on_staying(&mut self, peer: ValidatorIndex, asked_at: Uptime) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.began_at == asked_at) {
            attempt.staying.insert(peer);
            attempt.willing.insert(peer);
        }
    }

    pub fn on_reviewing(&mut self, peer: ValidatorIndex, asked_at: Uptime) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.began_at == asked_at) {
            attempt.willing.insert(peer);
        }
    }

    pub fn advance(&mut self, now: Uptime, quorum: usize, actions: &mut Vec<Action>) {
        let suffice = |peers: &SignerSet| peers.len() >= quorum && self.next.is_met_by(peers);
        self.offer.take_if(|(end, _)| *end <= now);
        self.held_until.take_if(|end| *end <= now);
        self.is_contested &= self.is_held();
        if let Some(attempt) = self.attempt.as_ref().filter(|it| suffice(&it.willing)) {
            self.waiting_since.get_or_insert(attempt.began_at);
        }
        if let Some(ended) = self.attempt.take_if(|attempt| attempt.ends_at <= now) {
            self.waiting_since.take_if(|_| !suffice(&ended.willing));
        }
        if let Some(won) = self.attempt.take_if(|attempt| suffice(&attempt.staying)) {
            self.waiting_since = None;
            self.offer = Some((now + OFFER_TIME, won.staying));
            self.held_until = Some(now + OFFER_TIME + TIME_TO_STOP);
        }
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.ask_at <= now) {
            attempt.ask_at = now + ASKING_INTERVAL;
            let first = self.waiting_since.unwrap_or(attempt.began_at);
            let question = HistoryMessage::TurnWanted { attempt: attempt.began_at, first };
            actions.push(Action::send(Recipients::All, question));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        let attempt = self.attempt.as_ref().map(|it| it.ask_at.min(it.ends_at));
        let times = [attempt, self.offer.as_ref().map(|(end, _)| *end), self.held_until];
        times.into_iter().flatten().min().unwrap_or(Uptime::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START_UPTIME;

    use super::*;

    fn hear(turn: &mut Turn, peers: [u16; 3], asked_at: Uptime, now: Uptime) {
        peers.into_iter().for_each(|peer| turn.on_staying(ValidatorIndex(peer), asked_at));
        turn.advance(now, 3, &mut Vec::new());
    }

    #[test]
    fn w15_attempts_share_their_reviews_only_while_those_are_all_that_they_wait_for() {
        let (mut turn, mut now) = (Turn::default(), START_UPTIME);
        let mut has_new_reviews = |reviewing: u16| {
            let mut actions = Vec::new();
            now = now + LONGEST_ATTEMPT;
            turn.advance(now, 3, &mut Vec::new());
            turn.on_wanted(now);
            turn.advance(now, 3, &mut actions);
            (1..=reviewing).for_each(|peer| turn.on_reviewing(ValidatorIndex(peer), now));
            let fresh = HistoryMessage::TurnWanted { attempt: now, first: now }.into();
            matches!(&actions[0], Action::Send { message, .. } if *message == fresh)
        };
        assert_eq!([3, 3, 2, 3].map(&mut has_new_reviews), [true, false, false, true]);
    }

    #[test]
    fn c10_a_turn_takes_a_quorums_answers_to_this_very_attempt() {
        let mut turn = Turn::default();
        turn.on_wanted(START_UPTIME);
        assert!(!turn.is_staying(), "it must not vouch for itself while it asks");
        hear(&mut turn, [1, 2, 2], START_UPTIME, START_UPTIME);
        hear(&mut turn, [3, 3, 3], START_UPTIME - ASKING_INTERVAL, START_UPTIME);
        assert!(!turn.is_offered());
        let later = START_UPTIME + LONGEST_ATTEMPT;
        hear(&mut turn, [1, 2, 3], START_UPTIME, later);
        assert!(turn.is_staying() && !turn.is_offered());

        turn.on_wanted(later);
        hear(&mut turn, [1, 2, 3], later, later);
        assert!(turn.is_offered() && !turn.is_staying());
    }

    #[test]
    fn c10_a_turn_outlasts_its_offer_and_a_handover_and_then_ends() {
        let mut turn = Turn::default();
        turn.on_wanted(START_UPTIME);
        hear(&mut turn, [1, 2, 3], START_UPTIME, START_UPTIME);
        let mut carried_over = turn.clone();
        carried_over.end_epoch();
        for mut turn in [carried_over, turn] {
            turn.advance(START_UPTIME + OFFER_TIME, 3, &mut Vec::new());
            assert!(!turn.is_offered() && !turn.is_staying());
            assert_eq!(turn.next_wake(), START_UPTIME + OFFER_TIME + TIME_TO_STOP);
            turn.advance(turn.next_wake(), 3, &mut Vec::new());
            assert!(turn.is_staying());
        }
    }

    #[test]
    fn c10_a_turn_is_renewed_for_as_long_as_no_peer_asks_for_one() {
        let (mut turn, mut now) = (Turn::default(), START_UPTIME);
        let mut ask_after = |turn: &mut Turn, pause| {
            now = now + pause;
            turn.advance(now, 3, &mut Vec::new());
            turn.on_wanted(now);
            hear(turn, [1, 2, 3], now, now);
            turn.is_offered()
        };
        assert!((0..9).all(|_| ask_after(&mut turn, OFFER_TIME)));
        turn.on_wanted_by_peer();
        assert!(!ask_after(&mut turn, OFFER_TIME) && !turn.is_staying());
        assert!(ask_after(&mut turn, TIME_TO_STOP), "then it asks as any other does");
    }
}
