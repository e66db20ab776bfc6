//! Whom an author excuses from checking its batch's client signatures (D8).
//!
//! Whatever it chooses is safe, because a certificate needs f+1 signers who
//! were not excused. The choice decides only how much work the committee does,
//! and whether the batch gets its certificate.

use tidewater_protocol::{BatchHeader, Committee, Excused, SignerSet, Uptime, ValidatorIndex};

use crate::action::Step;
use crate::presence::Presence;

/// One more checker is named for each so many that are needed, so that a lost
/// packet or a slow disk at one of them holds nothing up.
const NEEDED_FOR_EACH_SPARE: usize = 5;

#[derive(Default)]
pub(crate) struct Checkers {
    /// It has everyone's statements to verify, and is spared the checking if others can do it.
    pub leader: Option<ValidatorIndex>,
    /// The order in which statements on our batches reach the leader, by the signers' own account.
    pub ranking: Vec<ValidatorIndex>,
    /// The quickest of those on whose word our last batch was ordered.
    prompt: Vec<ValidatorIndex>,
    prompt_until: Uptime,
    cautious_until: Uptime,
    /// Where the next choice begins, so that the work goes round.
    start: usize,
}

impl Checkers {
    /// Any signer may have been excused, so having signed does not show that it checks quickly. And
    /// any may lie about its delay, so its rank does not show that it signs. It takes both.
    pub fn answered(&mut self, step: &Step, committee: &Committee, signers: &SignerSet) {
        let mut prompt = signers.clone();
        prompt.remove(step.limits.me);
        let quick_count =
            committee.quorum().min(self.ranking.len().saturating_sub(slowest_count(committee)));
        for &slow in self.ranking.iter().skip(quick_count).rev() {
            // One more than is named, so that the leader can be spared.
            if prompt.len() > named_peers(committee) + 1 {
                prompt.remove(slow);
            }
        }
        self.prompt = prompt.iter().collect();
        self.prompt_until = step.now + step.limits.timely_within();
    }

    /// Checkers have fallen silent. Liars can do that whenever they are named, so for a while we
    /// rely on none.
    pub fn failed(&mut self, step: &Step) {
        self.cautious_until = step.now + step.limits.batch_lifetime;
    }

    /// Stops relying on a few, if a late batch needs checkers that have fallen silent altogether. One
    /// that is merely busy still votes, so an overload brings no more checks.
    pub fn review(
        &mut self,
        step: &Step,
        committee: &Committee,
        silent: &SignerSet,
        late: &BatchHeader,
    ) {
        let can_check = |&it: &ValidatorIndex| !late.excused.contains(it) && !silent.contains(it);
        if committee.members().filter(can_check).count() < committee.one_honest() {
            self.failed(step);
        }
    }

    /// Whether a bundle of these batches must name more checkers, so that any quorum holds enough.
    pub fn are_too_few(&self, now: Uptime, committee: &Committee, batches: &[BatchHeader]) -> bool {
        let excuses_many = |header: &BatchHeader| {
            let excused = committee.members().filter(|&member| header.excused.contains(member));
            excused.count() > committee.quorum() - committee.one_honest()
        };
        self.is_cautious(now) && batches.iter().any(excuses_many)
    }

    fn is_cautious(&self, now: Uptime) -> bool {
        now < self.cautious_until
    }

    pub fn choose(&mut self, step: &Step, committee: &Committee, presence: &Presence) -> Excused {
        self.start = self.start.wrapping_add(1);
        let silent = presence.silent();
        self.prompt.retain(|&peer| !silent.contains(peer));
        let are_enough = self.prompt.len() >= named_peers(committee);
        if are_enough && step.now < self.prompt_until && !self.is_cautious(step.now) {
            self.all_but_a_few(step, committee)
        } else {
            self.no_more_than_any_quorum_can_spare(step, committee, presence)
        }
    }

    fn all_but_a_few(&self, step: &Step, committee: &Committee) -> Excused {
        let others = named_peers(committee);
        let is_spared = |peer| Some(peer) == self.leader && self.prompt.len() > others;
        let free = self.in_turn(&self.prompt, step).filter(|&peer| !is_spared(peer));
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
        let (mut live, absent): (Vec<_>, Vec<_>) = step
            .limits
            .peers()
            .filter(is_other)
            .partition(|&peer| presence.is_live(step.now, peer));
        let leader = self.leader.filter(|&leader| leader != step.limits.me);
        let slowest = self.ranking.iter().rev().copied().filter(|peer| live.contains(peer));
        // Excusing the slowest saves nothing either, unless the quorum needs them.
        let count = if is_bare_quorum(1 + leader.iter().len() + live.len(), committee) {
            slowest_count(committee)
        } else {
            0
        };
        let slowest: Vec<_> = slowest.take(count).collect();
        live.retain(|peer| !slowest.contains(peer));
        let others = self.in_turn(&live, step).chain(self.in_turn(&absent, step));
        Excused::only(leader.into_iter().chain(slowest).chain(others).take(spare / places))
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

/// Whether so few members are left that a quorum needs some of the very slowest.
pub(crate) fn is_bare_quorum(live_count: usize, committee: &Committee) -> bool {
    live_count < committee.quorum() + slowest_count(committee)
}

/// With a bare quorum every batch waits for the very slowest, so this many of them check none.
fn slowest_count(committee: &Committee) -> usize {
    (committee.one_honest() / NEEDED_FOR_EACH_SPARE).max(1)
}

/// How many checkers an author names beside itself.
fn named_peers(committee: &Committee) -> usize {
    committee.max_faulty() + committee.one_honest() / NEEDED_FOR_EACH_SPARE
}
