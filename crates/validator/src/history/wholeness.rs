//! Whether this validator holds the whole history, and which peers say that they do (C7).
//!
//! A validator that joins from a checkpoint is ready long before it holds the blocks below that
//! checkpoint. Until it does, it is no copy of them, and operators must not count it as one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Recipients, SignerSet, Uptime, ValidatorIndex};

use super::reviews::Reviews;
use super::{HistoryMessage, Turn};
use crate::Action;

/// Messages can be lost, so a validator repeats its state this often.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// A peer's claim lapses if it is not repeated. One lost announcement does not end it.
const CLAIM_LIFETIME: Duration = Duration::from_secs(12);

/// Who holds the whole history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryStatus {
    /// Whether this validator has caught up, and holds every block and batch since genesis.
    pub is_whole: bool,
    /// How many old blocks it must still fetch, or check after damage.
    pub refill_blocks: u64,
    /// The peers that have lately said that their history is whole. Up to f of them may lie.
    pub whole_peers: SignerSet,
    /// The members that stay, while the operator may be told that it is this validator's turn (C10).
    pub staying: Option<SignerSet>,
    /// Whether its operator may stop it at any moment.
    pub has_turn: bool,
    /// Whether its turn only waits for peers to review their copies (W15).
    pub awaits_reviews: bool,
}

impl HistoryStatus {
    /// How many members are whole, this validator included.
    pub fn whole_members(&self) -> usize {
        self.whole_peers.len() + usize::from(self.is_whole)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Wholeness {
    /// `None` until the disk has been heard from.
    refill_blocks: Option<u64>,
    is_whole: bool,
    pub turn: Turn,
    reviews: Reviews,
    /// What the peers were last told.
    announced: bool,
    next_announcement: Uptime,
    /// When each peer's claim lapses.
    claims: BTreeMap<ValidatorIndex, Uptime>,
}

impl Wholeness {
    pub fn new(refill_blocks: Option<u64>, turn: Turn) -> Self {
        Self { refill_blocks, turn, ..Self::default() }
    }

    pub fn refill_blocks(&self) -> Option<u64> {
        self.refill_blocks
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn on_refill(&mut self, blocks_left: u64) {
        self.refill_blocks = Some(blocks_left);
    }

    pub fn on_claim(&mut self, now: Uptime, peer: ValidatorIndex, is_whole: bool) {
        if is_whole {
            self.claims.insert(peer, now + CLAIM_LIFETIME);
        } else {
            self.claims.remove(&peer);
        }
    }

    /// The peer may remember what we said before our disk was wiped.
    pub fn on_connected(&self, peer: ValidatorIndex, actions: &mut Vec<Action>) {
        actions.push(Action::send_to(peer, HistoryMessage::Whole(self.announced)));
    }

    pub fn on_reviewed(&mut self, now: Uptime, ticket: u64) {
        self.reviews.on_reviewed(now, ticket);
    }

    /// C10: a peer's operator wants to stop it. Silence means no.
    pub fn on_turn_wanted(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        (attempt, first): (Uptime, Uptime),
        can_take_part: bool,
        actions: &mut Vec<Action>,
    ) {
        self.turn.on_wanted_by_peer();
        if self.is_whole && can_take_part && !self.turn.is_held() {
            // A rival says "not yet". After a no, the next attempt would need new reviews from all.
            let stays = self.reviews.is_fresh(now, peer, first, actions) && self.turn.is_staying();
            let answer = if stays { HistoryMessage::Staying } else { HistoryMessage::Reviewing };
            actions.push(Action::send_to(peer, answer(attempt)));
        }
    }

    /// Judges anew, and tells the peers of a change or when it is time to repeat.
    pub fn review(&mut self, now: Uptime, is_caught_up: bool, actions: &mut Vec<Action>) {
        self.is_whole = is_caught_up && self.refill_blocks == Some(0);
        if self.is_whole != self.announced || self.next_announcement <= now {
            (self.announced, self.next_announcement) = (self.is_whole, now + ANNOUNCEMENT_INTERVAL);
            self.claims.retain(|_, lapses_at| now < *lapses_at);
            actions.push(Action::send(Recipients::All, HistoryMessage::Whole(self.is_whole)));
        }
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_announcement.min(self.turn.next_wake())
    }

    pub fn status(&self) -> HistoryStatus {
        HistoryStatus {
            is_whole: self.is_whole(),
            refill_blocks: self.refill_blocks.unwrap_or(0),
            whole_peers: self.claims.keys().copied().collect(),
            staying: self.turn.staying(),
            has_turn: self.turn.is_held(),
            awaits_reviews: self.turn.awaits_reviews(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, Message};

    #[test]
    fn history_is_whole_only_once_caught_up_with_nothing_left_to_refill() {
        let cases = [(None, true, false), (Some(1), true, false), (Some(0), false, false)];
        for (refill_blocks, is_caught_up, expected) in [(Some(0), true, true)].iter().chain(&cases)
        {
            let mut wholeness = Wholeness { refill_blocks: *refill_blocks, ..Default::default() };
            wholeness.review(Uptime(0), *is_caught_up, &mut Vec::new());
            assert_eq!(wholeness.is_whole(), *expected, "{refill_blocks:?} {is_caught_up}");
        }
    }

    /// Each operator waits two seconds for its answer, and then asks again.
    #[test]
    fn c10_exactly_one_of_four_rivals_gets_the_turn_although_a_review_takes_a_minute() {
        let mut members = [(); 4].map(|()| Wholeness::new(Some(0), Turn::default()));
        let (mut tickets, mut reviews) = ([None; 4], [None; 4]);
        let mut sent: [Vec<Action>; 4] = Default::default();
        let turns = (1..20_000u64).map(|step| {
            let now = Uptime(step * 10_000 + step * step % 997);
            let arriving = std::mem::take(&mut sent);
            for (index, member) in members.iter_mut().enumerate() {
                let (me, out) = (ValidatorIndex(index as u16), &mut sent[index]);
                if step % 200 == 1 {
                    member.turn.on_wanted(Uptime(now.0 + index as u64 * 257));
                }
                for (peer, actions) in (0..).map(ValidatorIndex).zip(&arriving) {
                    for action in actions {
                        match *action {
                            Action::Report(Event::ReviewWanted(it)) if peer == me => {
                                tickets[index] = Some(it);
                            }
                            Action::Send { ref to, message: Message::History(ref message) }
                                if peer != me
                                    && [Recipients::All, Recipients::One(me)].contains(to) =>
                            {
                                hear(member, now, peer, message, out);
                            }
                            _ => {}
                        }
                    }
                }
                let begin = || Some((tickets[index].take()?, now + Duration::from_secs(60)));
                reviews[index] = reviews[index].or_else(begin);
                if let Some((ticket, _)) = reviews[index].take_if(|(_, end)| *end <= now) {
                    member.on_reviewed(now, ticket);
                }
                member.review(now, true, out);
                member.turn.advance(now, 3, out);
            }
            members.iter().filter(|it| it.turn.is_offered()).count()
        });
        assert_eq!(turns.skip_while(|&count| count == 0).take(2_000).max(), Some(1));
    }

    fn hear(
        member: &mut Wholeness,
        now: Uptime,
        peer: ValidatorIndex,
        message: &HistoryMessage,
        actions: &mut Vec<Action>,
    ) {
        match *message {
            HistoryMessage::TurnWanted { attempt, first } => {
                member.on_turn_wanted(now, peer, (attempt, first), true, actions);
            }
            HistoryMessage::Staying(attempt) => member.turn.on_staying(peer, attempt),
            HistoryMessage::Reviewing(attempt) => member.turn.on_reviewing(peer, attempt),
            _ => {}
        }
    }

    #[test]
    fn a_peer_counts_until_it_withdraws_its_claim_or_stops_repeating_it() {
        let (mut wholeness, start) = (Wholeness::default(), Uptime(0));
        let [steady, silent, wiped] = [1, 2, 3].map(ValidatorIndex);
        [steady, silent, wiped].into_iter().for_each(|peer| wholeness.on_claim(start, peer, true));
        wholeness.on_claim(start, wiped, false);
        assert_eq!(wholeness.status().whole_peers, [steady, silent].into_iter().collect());

        wholeness.on_claim(start + ANNOUNCEMENT_INTERVAL, steady, true);
        wholeness.review(start + CLAIM_LIFETIME, true, &mut Vec::new());
        assert_eq!(wholeness.status().whole_peers, [steady].into_iter().collect());
    }
}
