//! What the log knows of coded history: the deal, the declarations, and how far a quorum has come.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::deal::deal;
use super::duty::Step;
use super::{Duty, PieceSet};
use crate::{
    AddedParameter, Configuration, Digest, Governance, GovernanceError, LinkKey, Member, Timestamp,
};

/// After a step, the next waits for this share of the age. Slow members catch up meanwhile, so that
/// a move finds a quorum with all its pieces (X5).
const STEPS_IN_AN_AGE: u32 = 8;
/// It waits no longer than this, so that steps outrun the fastest traffic.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// "I have synced these pieces of every one of the first cuts, and have read them back."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeptPieces {
    /// Which pieces.
    pub pieces: PieceSet,
    /// Of how many cuts.
    pub cut_count: u64,
    /// Over all pieces of those cuts that are not coded yet. It shows whether members code alike.
    pub digest: Digest,
}

impl KeptPieces {
    /// `roots` are those of the cuts from [`Duty::coded`] up to `cut_count`. Each is a hash over all
    /// pieces of one chunk.
    pub fn new(pieces: PieceSet, cut_count: u64, roots: &[Digest]) -> Self {
        Self { pieces, cut_count, digest: Digest::of("pieces", &roots) }
    }
}

/// The state of coded history, from the epoch on whose configuration first names an age.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Coding {
    deal: Vec<PieceSet>,
    coded: u64,
    /// When that last rose.
    agreed_at: Timestamp,
    /// Each validator's latest declaration, if it covers all coded cuts.
    pub(crate) kept: BTreeMap<LinkKey, KeptPieces>,
}

impl Coding {
    /// The pieces of each member, by its index. It may have others too, from earlier deals.
    pub fn deal(&self) -> &[PieceSet] {
        &self.deal
    }

    /// How many cuts are coded, from the first on.
    pub fn coded(&self) -> u64 {
        self.coded
    }

    /// Leaves of each declaration only what it says of the coded cuts.
    pub(crate) fn forget_step(&mut self) {
        self.kept.values_mut().for_each(|it| *it = KeptPieces::new(it.pieces, self.coded, &[]));
    }

    /// The deal of `next`, if it follows a committee of `members`.
    fn next_deal(&self, members: &[Member], next: &[Member]) -> Vec<PieceSet> {
        let dealt = members.iter().map(|it| it.link_key).zip(self.deal.iter().copied());
        let dealt: BTreeMap<_, _> = dealt.collect();
        let former = next.iter().map(|it| dealt.get(&it.link_key).copied().unwrap_or_default());
        deal(&former.collect::<Vec<_>>())
    }

    /// As it is once `next` has replaced a committee of `members`.
    pub(crate) fn after(
        former: Option<Self>,
        members: &[Member],
        next: &Configuration,
    ) -> Option<Self> {
        let mut coding = next.codes_history().then(|| former.unwrap_or_default())?;
        coding.deal = coding.next_deal(members, &next.validators);
        Some(coding)
    }
}

impl Configuration {
    /// Whether it names an age at which history is coded.
    pub fn codes_history(&self) -> bool {
        self.parameters.added.contains_key(&AddedParameter::CodeAfterMs)
    }
}

impl Governance {
    /// `None` unless the members have voted to code their history.
    pub fn coding(&self) -> Option<&Coding> {
        self.coding.as_ref()
    }

    /// What the validator with these keys must keep, and what it may delete. This must be the state
    /// after a final block, and `now` that block's time.
    pub fn duty(&self, link_keys: &[LinkKey], now: Timestamp) -> Duty {
        let Some(coding) = &self.coding else { return Duty::default() };
        let is_own = |(member, _): &(&Member, _)| link_keys.contains(&member.link_key);
        let moving = self.pending_key_changes().map(|it| (&it.member, self.dealt_to(&it.member)));
        let own = self.dealt().chain(self.dealt_next()).chain(moving).filter(is_own);
        let pieces = own.fold(PieceSet::default(), |all, (_, pieces)| all | pieces);

        let age_ms = self.configuration().parameters.get(AddedParameter::CodeAfterMs);
        let age = Duration::from_millis(age_ms);
        let opens_at = coding.agreed_at + (age / STEPS_IN_AN_AGE).min(LONGEST_PAUSE);
        let is_open = opens_at <= now && self.pending_amendment().is_none();
        let step = is_open.then(|| Step { first_by: now - age, others_by: opens_at - age });
        Duty { pieces, coded: coding.coded, step }
    }

    /// The members, each with its pieces.
    fn dealt(&self) -> impl Iterator<Item = (&Member, PieceSet)> {
        let deal = self.coding.iter().flat_map(|it| &it.deal);
        self.configuration().validators.iter().zip(deal.copied())
    }

    /// The same for the committee that the pending amendment leads to.
    fn dealt_next(&self) -> impl Iterator<Item = (&Member, PieceSet)> {
        self.coding.iter().zip(self.pending_amendment()).flat_map(|(coding, pending)| {
            let next = &pending.next.validators;
            next.iter().zip(coding.next_deal(&self.configuration().validators, next))
        })
    }

    /// The pieces of the member with this entry's governance key.
    fn dealt_to(&self, entry: &Member) -> PieceSet {
        let own = self.dealt().find(|(it, _)| it.governance_key == entry.governance_key);
        own.map(|(_, pieces)| pieces).unwrap_or_default()
    }

    /// Whether the validator of this entry, which may be pending, has declared its member's pieces
    /// of all coded cuts.
    pub(crate) fn has_pieces(&self, entry: &Member) -> bool {
        self.keeps(entry, self.dealt_to(entry))
    }

    /// The members that have yet to declare their pieces of all coded cuts.
    pub fn lacking_pieces(&self) -> impl Iterator<Item = &Member> {
        self.dealt().filter(|&(it, pieces)| !self.keeps(it, pieces)).map(|(it, _)| it)
    }

    /// The same for the next committee and its deal, if an amendment is pending (X5).
    pub fn lacking_next_pieces(&self) -> impl Iterator<Item = &Member> {
        self.dealt_next().filter(|&(it, pieces)| !self.keeps(it, pieces)).map(|(it, _)| it)
    }

    fn keeps(&self, entry: &Member, pieces: PieceSet) -> bool {
        let Some(coding) = self.coding.as_ref().filter(|it| it.coded > 0) else { return true };
        coding.kept.get(&entry.link_key).is_some_and(|it| it.pieces.covers(pieces))
    }

    /// Whether the log would learn anything from this declaration.
    pub fn is_news(&self, link_key: LinkKey, kept: KeptPieces) -> bool {
        self.check_kept(link_key, kept).is_ok()
    }

    /// What the log remembers of a declaration, if that is news (X3). One that falls short of the
    /// coded cuts takes the former back, so a member that has lost pieces is not counted on.
    pub(crate) fn check_kept(
        &self,
        link_key: LinkKey,
        kept: KeptPieces,
    ) -> Result<Option<KeptPieces>, GovernanceError> {
        let coding = self.coding.as_ref().ok_or(GovernanceError::NotAwaited)?;
        if !self.may_declare(link_key) {
            return Err(GovernanceError::NotAMember(link_key.into()));
        }
        // Newcomers could not catch up with a count that keeps rising.
        let is_step = kept.cut_count > coding.coded && self.pending_amendment().is_none();
        let known = if is_step { kept } else { KeptPieces::new(kept.pieces, coding.coded, &[]) };
        let known = (kept.cut_count >= coding.coded).then_some(known);
        let is_news = known.as_ref() != coding.kept.get(&link_key);
        is_news.then_some(known).ok_or(GovernanceError::NotAwaited)
    }

    fn may_declare(&self, link_key: LinkKey) -> bool {
        let mut entries = self.configuration().validators.iter().chain(self.invited());
        entries.any(|it| it.link_key == link_key)
    }

    /// X3: records what [`Self::check_kept`] has returned, and takes the step if a quorum agrees.
    pub(crate) fn record_kept(&mut self, key: LinkKey, kept: Option<KeptPieces>, now: Timestamp) {
        let dealt: Vec<_> = self.dealt().map(|(it, pieces)| (it.link_key, pieces)).collect();
        let quorum = self.configuration().quorum();
        let coding = self.coding.as_mut().expect("it was checked");
        let Some(kept) = kept else {
            coding.kept.remove(&key);
            return;
        };
        coding.kept.insert(key, kept);
        let is_alike = |it: &KeptPieces| (it.cut_count, it.digest) == (kept.cut_count, kept.digest);
        let agrees = |(key, pieces): &&(LinkKey, PieceSet)| {
            coding.kept.get(key).is_some_and(|it| is_alike(it) && it.pieces.covers(*pieces))
        };
        if kept.cut_count > coding.coded && dealt.iter().filter(agrees).count() >= quorum {
            (coding.coded, coding.agreed_at) = (kept.cut_count, now);
            coding.kept.retain(|_, it| is_alike(it));
            coding.forget_step();
        }
    }

    /// Forgets the declarations of keys that are neither in force nor invited.
    pub(crate) fn forget_strangers_pieces(&mut self) {
        if let Some(mut coding) = self.coding.take() {
            coding.kept.retain(|&key, _| self.may_declare(key));
            self.coding = Some(coding);
        }
    }
}
