//! The one way to choose which peer to ask for something that many peers have (C4).

use std::time::Duration;

use crate::{SignerSet, Uptime, ValidatorIndex};

/// Long, because each further try of a silent peer costs a whole timeout.
const FIRST_BACKOFF: Duration = Duration::from_secs(30);
const MAX_DOUBLINGS: u32 = 4;

/// Draws peers at random, so that validators who lack the same thing ask different peers.
///
/// A peer that fails goes last for a backoff, which doubles if it fails again. No peer is ever
/// ruled out. The draws follow from the asker's index alone, so a simulated run can be replayed.
#[derive(Clone, Debug)]
pub struct PeerPicker {
    me: ValidatorIndex,
    backoffs: Vec<Backoff>,
    draws: u64,
    /// Those asked in the last attempt, if none of them has answered.
    awaited: SignerSet,
}

#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    doublings: u32,
    until: Uptime,
}

impl PeerPicker {
    /// Each failed attempt at a small object asks this many times as many peers as the last.
    pub const WIDENING: usize = 3;

    /// The time for a round trip between continents and a full answer.
    pub const TIMEOUT: Duration = Duration::from_millis(700);

    /// A picker for validator `me`, which it never picks.
    pub fn new(committee_size: usize, me: ValidatorIndex) -> Self {
        let backoffs = vec![Backoff::default(); committee_size];
        Self { me, backoffs, draws: 0, awaited: SignerSet::default() }
    }

    /// One peer, for a large object. Among the peers that are not backing off, it draws one of
    /// those with the lowest `rank`. A peer without a rank is left out.
    pub fn pick<Rank: Ord>(
        &mut self,
        now: Uptime,
        rank: impl Fn(ValidatorIndex) -> Option<Rank>,
    ) -> Option<ValidatorIndex> {
        self.draws += 1;
        let peers = (0..self.backoffs.len() as u16).map(ValidatorIndex).filter(|&it| it != self.me);
        let key = |peer| Some((self.is_backing_off(now, peer), rank(peer)?, self.lot(peer), peer));
        peers.filter_map(key).min().map(|(.., peer)| peer)
    }

    /// The peers to ask next for a small object, likely holders first. If nobody has answered the
    /// last attempt, its peers have failed and three times as many are asked. So no run of silent
    /// peers can hold the asker up for long.
    pub fn next_attempt(
        &mut self,
        now: Uptime,
        is_likely: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let silent = std::mem::take(&mut self.awaited);
        silent.iter().for_each(|peer| self.failed(now, peer));
        let mut chosen = SignerSet::default();
        for _ in 0..(silent.len() * Self::WIDENING).clamp(1, self.backoffs.len()) {
            let rank = |peer| (!chosen.contains(peer)).then(|| !is_likely(peer));
            chosen.extend(self.pick(now, rank));
        }
        self.awaited = chosen;
        self.awaited.iter().collect()
    }

    /// Ends the attempts at a small object, and blames nobody: the next one asks a single peer.
    pub fn narrow(&mut self) {
        self.awaited = SignerSet::default();
    }

    /// Notes that a peer supplied what we lacked. That does not end a backoff, or a liar could
    /// stay in favour by answering just too late.
    pub fn answered(&mut self, now: Uptime, peer: ValidatorIndex) {
        self.narrow();
        if !self.is_backing_off(now, peer) {
            self.backoffs[peer.as_usize()] = Backoff::default();
        }
    }

    /// Notes that a peer stayed silent, or said no. One outage fails many requests, and counts once.
    pub fn failed(&mut self, now: Uptime, peer: ValidatorIndex) {
        let Backoff { doublings, until } = &mut self.backoffs[peer.as_usize()];
        if *until <= now {
            *until = now + FIRST_BACKOFF * (1 << *doublings);
            *doublings = (*doublings + 1).min(MAX_DOUBLINGS);
        }
        // Fewer than a third are faulty. If half have failed, some of those are honest.
        if 2 * self.backoffs.iter().filter(|it| now < it.until).count() >= self.backoffs.len() {
            self.backoffs.fill(Backoff::default());
        }
    }

    fn is_backing_off(&self, now: Uptime, peer: ValidatorIndex) -> bool {
        now < self.backoffs[peer.as_usize()].until
    }

    /// Mixes as SplitMix64 does. It spreads load, and need not resist an attacker.
    fn lot(&self, peer: ValidatorIndex) -> u64 {
        let seed = self.draws << 32 | u64::from(self.me.0) << 16 | u64::from(peer.0);
        let mixed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: ValidatorIndex = ValidatorIndex(0);
    const START: Uptime = Uptime(1);

    fn picked(picker: &mut PeerPicker, seconds: u64) -> Vec<u16> {
        let now = START + Duration::from_secs(seconds);
        let peers: SignerSet = (0..200).flat_map(|_| picker.pick(now, |_| Some(()))).collect();
        peers.iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn c4_four_failed_attempts_reach_more_peers_than_can_be_faulty() {
        let mut picker = PeerPicker::new(100, ME);
        let asked: SignerSet = (0..4).flat_map(|_| picker.next_attempt(START, |_| true)).collect();
        assert_eq!(asked.len(), 1 + 3 + 9 + 27);
        assert!(!asked.contains(ME));

        picker.answered(START, asked.last().unwrap());
        assert_eq!(picker.next_attempt(START, |_| true).len(), 1);
    }

    #[test]
    fn c4_a_backoff_doubles_and_a_late_answer_does_not_end_it() {
        let (mut picker, liar) = (PeerPicker::new(4, ME), ValidatorIndex(2));
        picker.failed(START, liar);
        picker.answered(START, liar);
        assert_eq!(picked(&mut picker, 29), [1, 3]);
        assert_eq!(picked(&mut picker, 30), [1, 2, 3]);
        picker.failed(START + FIRST_BACKOFF, liar);
        assert_eq!(picked(&mut picker, 89), [1, 3]);
        assert_eq!(picker.pick(START, |peer| (peer == liar).then_some(())), Some(liar));
    }

    #[test]
    fn c4_when_most_peers_fail_all_are_forgiven() {
        let mut picker = PeerPicker::new(7, ME);
        (1..=3).for_each(|peer| picker.failed(START, ValidatorIndex(peer)));
        assert_eq!(picked(&mut picker, 0), [4, 5, 6]);
        picker.failed(START, ValidatorIndex(4));
        assert_eq!(picked(&mut picker, 0), [1, 2, 3, 4, 5, 6]);
    }

    /// The other two may be unable to serve a newcomer faster than the log grows.
    #[test]
    fn c4_two_of_four_members_are_not_both_avoided() {
        let mut picker = PeerPicker::new(4, ValidatorIndex(4));
        (1..=2).for_each(|peer| picker.failed(START, ValidatorIndex(peer)));
        assert_eq!(picked(&mut picker, 0), [0, 1, 2, 3]);
    }
}
