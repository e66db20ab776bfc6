//! Whom an author excuses from checking its batch's client signatures (D8).
//!
//! Whatever it chooses is safe, because a certificate needs f+1 signers who
//! were not excused. The choice decides only how much work the committee does,
//! and whether the batch gets its certificate.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Committee, Excused, SignerSet, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::presence::Presence;

/// One more checker is named for each so many that are needed, so that a lost
/// packet or a slow disk at one of them holds nothing up.
const NEEDED_FOR_EACH_SPARE: usize = 5;

#[derive(Default)]
pub(crate) struct Checkers {
    /// It has everyone's certificates to make, and is spared the checking if others can do it.
    pub leader: Option<ValidatorIndex>,
    /// The first quorum to sign our last batch, which is likely to be up and near.
    prompt: Vec<ValidatorIndex>,
    prompt_until: Uptime,
    /// How much longer than a round trip each peer's last share took.
    lateness: BTreeMap<ValidatorIndex, Duration>,
    /// When each peer's last share came.
    signed_at: BTreeMap<ValidatorIndex, Uptime>,
    cautious_until: Uptime,
    /// Where the next choice begins, so that the work goes round.
    start: usize,
}

impl Checkers {
    pub fn signed(&mut self, now: Uptime, signer: ValidatorIndex, lateness: Duration) {
        self.lateness.insert(signer, lateness);
        self.signed_at.insert(signer, now);
    }

    /// How many of a batch's checkers have signed it, or any other of ours since `since`.
    pub fn count_working(&self, excused: Excused, signers: &SignerSet, since: Uptime) -> usize {
        let is_working = |&(&peer, &signed_at): &(&ValidatorIndex, &Uptime)| {
            !excused.contains(peer) && (signers.contains(peer) || since <= signed_at)
        };
        self.signed_at.iter().filter(is_working).count()
    }

    pub fn answered(&mut self, step: &Step, signers: &SignerSet) {
        self.prompt = signers.iter().filter(|&signer| signer != step.limits.me).collect();
        self.prompt_until = step.now + step.limits.timely_within();
    }

    /// A batch has a quorum of shares and too few from its checkers. It takes up our window at
    /// our peers until it expires, and until then we risk no more of them.
    pub fn failed(&mut self, step: &Step) {
        self.cautious_until = step.now + step.limits.batch_lifetime;
    }

    pub fn is_cautious(&self, now: Uptime) -> bool {
        now < self.cautious_until
    }

    pub fn choose(&mut self, step: &Step, committee: &Committee, presence: &Presence) -> Excused {
        self.start = self.start.wrapping_add(1);
        if step.now < self.prompt_until && !self.is_cautious(step.now) {
            self.all_but_a_few(step, committee)
        } else {
            self.no_more_than_any_quorum_can_spare(step, committee, presence)
        }
    }

    fn all_but_a_few(&self, step: &Step, committee: &Committee) -> Excused {
        let others = committee.max_faulty() + committee.one_honest() / NEEDED_FOR_EACH_SPARE;
        let is_spared = |peer| Some(peer) == self.leader && self.prompt.len() > others;
        let (slow, quick) = self.slow_and_quick(&self.prompt);
        let free = self.in_turn(&quick, step).chain(slow).filter(|&peer| !is_spared(peer));
        let named = free.take(others).chain([step.limits.me]);
        Excused::all_but(named)
    }

    /// Excusing a validator that is down saves nothing. With a third down, the others need it most.
    fn no_more_than_any_quorum_can_spare(
        &self,
        step: &Step,
        committee: &Committee,
        presence: &Presence,
    ) -> Excused {
        let spare = committee.quorum() - committee.one_honest();
        let places = committee.size().div_ceil(Excused::PLACES);
        let is_other = |peer: &ValidatorIndex| Some(*peer) != self.leader;
        let (live, absent): (Vec<_>, Vec<_>) = step
            .limits
            .peers()
            .filter(is_other)
            .partition(|&peer| presence.is_live(step.now, peer));
        let leader = self.leader.filter(|&leader| leader != step.limits.me);
        let (slow, quick) = self.slow_and_quick(&live);
        let others =
            slow.into_iter().chain(self.in_turn(&quick, step)).chain(self.in_turn(&absent, step));
        Excused::only(leader.into_iter().chain(others).take(spare / places))
    }

    /// A peer is slow if its last share was over twice as late as the median. With a third down,
    /// every certificate and every block waits for the slowest peer, so it is spared the work.
    fn slow_and_quick(
        &self,
        peers: &[ValidatorIndex],
    ) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let lateness = |peer: &ValidatorIndex| self.lateness.get(peer).copied().unwrap_or_default();
        let mut all: Vec<_> = peers.iter().map(lateness).collect();
        all.sort_unstable();
        let middle = all.get(all.len() / 2).copied().unwrap_or_default();
        peers.iter().partition(|peer| lateness(peer) > 2 * middle)
    }

    /// Neighbouring authors and consecutive batches begin far apart.
    fn in_turn<'a>(
        &self,
        validators: &'a [ValidatorIndex],
        step: &Step,
    ) -> impl Iterator<Item = ValidatorIndex> + use<'a> {
        const LARGE_PRIME: usize = 1_000_003;
        let turn = (self.start + step.limits.me.as_usize()).wrapping_mul(LARGE_PRIME);
        let (before, after) = validators.split_at(turn % validators.len().max(1));
        after.iter().chain(before).copied()
    }
}
