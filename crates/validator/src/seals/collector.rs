//! The shares of the newest cuts, until they make a certificate.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    CertifiedSeal, Committee, CutNumber, Digest, Height, Recipients, Seal, SealVote, Share,
    Signature, Signed, SignerSet, Tally, Uptime, ValidatorIndex, Verified,
};

use super::{CheckedSeal, SealCheck, SealMessage};
use crate::evidence::contradicts_seal;
use crate::{Action, Event, Evidence, Job, Unsigned, Write};

/// How many of the newest unsealed cuts are remembered, and how many shares of each member. As many
/// older ones stay too, evenly spread, for a member that the quorum needs and that lags further.
const WINDOW_CUTS: usize = 64;
/// More unsealed cuts than members that keep up ever have.
const OVERDUE_CUTS: usize = 3;
/// How long to wait for shares before asking for them, and between two requests.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Collector {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    /// This committee's newest seal of a cut that we have synced.
    sealed: Option<Verified<CertifiedSeal>>,
    /// Its seal of a cut that we have yet to make.
    ahead: Option<Verified<CertifiedSeal>>,
    /// The cuts that we have synced since `sealed`.
    unsealed: BTreeMap<CutNumber, Seal>,
    /// The newest cut that has had its first turn to be signed.
    offered: Option<CutNumber>,
    /// Unchecked, and ours among them.
    shares: BTreeMap<ValidatorIndex, BTreeMap<CutNumber, Signed<SealVote>>>,
    liars: SignerSet,
    is_checking: bool,
    request_at: Uptime,
}

impl Collector {
    /// A seal of an earlier committee counts for nothing: joiners and clients would not believe it.
    pub fn new(
        committee: Arc<Committee>,
        me: ValidatorIndex,
        stored: Option<Verified<CertifiedSeal>>,
    ) -> Self {
        Self {
            sealed: stored.filter(|it| it.statement.epoch == committee.epoch()),
            committee,
            me,
            ahead: None,
            unsealed: BTreeMap::new(),
            offered: None,
            shares: BTreeMap::new(),
            liars: SignerSet::default(),
            is_checking: false,
            request_at: Uptime::NEVER,
        }
    }

    pub fn sealed_height(&self) -> Height {
        self.sealed.as_ref().map_or(Height(0), |it| it.statement.seal.height)
    }

    /// The height and the checkpoint of a sealed cut that we have yet to make.
    pub fn checkpoint_ahead(&self) -> Option<(Height, Digest)> {
        self.ahead.as_ref().map(|it| (it.statement.seal.height, it.statement.seal.checkpoint))
    }

    /// Whether seals wait for some member's execution, so that the write log cannot be trimmed.
    pub fn is_overdue(&self) -> bool {
        self.unsealed.len() >= OVERDUE_CUTS
    }

    fn first_unsealed(&self) -> CutNumber {
        self.sealed.as_ref().map_or(CutNumber(0), |it| it.statement.seal.cut.next())
    }

    /// The cut with this seal is synced.
    pub fn on_cut(&mut self, now: Uptime, seal: Seal, actions: &mut Vec<Action>) {
        if seal.cut < self.first_unsealed() {
            // After a restart, a sealed cut may be made again.
            let sealed = self.sealed.as_ref().map(|it| it.statement.seal);
            let differs = sealed.is_some_and(|it| it.cut == seal.cut && it != seal);
            return actions.extend(differs.then_some(Action::Forked(seal.height)));
        }
        insert_in_window(&mut self.unsealed, seal.cut, seal);
        self.request_at = self.request_at.min(now + REQUEST_INTERVAL);
        if let Some(reached) = self.ahead.take_if(|it| it.statement.seal.cut <= seal.cut) {
            self.on_certified(reached, actions);
        }
        self.check_if_full(seal.cut, actions);
    }

    /// Z2: signs the cuts that end at or below `signable`. Z3: asks for what is overdue.
    pub fn advance(&mut self, now: Uptime, signable: Height, actions: &mut Vec<Action>) {
        let Some(&newest) = self.unsealed.keys().next_back() else { return };
        let is_overdue = self.request_at <= now;
        if is_overdue || self.offered < Some(newest) {
            self.sign(signable, is_overdue, actions);
        }
        if is_overdue {
            self.request_at = now + REQUEST_INTERVAL;
            let request = SealMessage::Request(self.first_unsealed()..=newest);
            actions.push(Action::send(Recipients::All, request));
        }
    }

    fn sign(&mut self, signable: Height, is_overdue: bool, actions: &mut Vec<Action>) {
        let (me, heights) = (self.me, self.committee.root().height..=signable);
        let is_due = |seal: &&Seal| {
            self.committee.contains(me)
                && heights.contains(&seal.height)
                && (is_overdue || self.offered < Some(seal.cut))
                && self.share_of(me, seal.cut).is_none()
        };
        for seal in Vec::from_iter(self.unsealed.values().filter(is_due).copied()) {
            self.offered = self.offered.max(Some(seal.cut));
            actions.push(Action::Sign(Unsigned::Seal(seal.vote(self.committee.epoch()))));
        }
    }

    pub fn on_signed(
        &mut self,
        statement: SealVote,
        signature: Signature,
        actions: &mut Vec<Action>,
    ) {
        let own = Signed { statement, share: Share { signer: self.me, signature } };
        actions.push(Action::send(Recipients::All, SealMessage::Share(own.into())));
        self.on_share(own.share.signer, own, actions);
    }

    fn share_of(&self, signer: ValidatorIndex, cut: CutNumber) -> Option<Signed<SealVote>> {
        self.shares.get(&signer)?.get(&cut).copied()
    }

    /// Answers from memory, so that a request costs neither a read nor a signature.
    pub fn on_request(
        &self,
        peer: ValidatorIndex,
        cuts: RangeInclusive<CutNumber>,
        actions: &mut Vec<Action>,
    ) {
        let sealed = self.sealed.as_deref().filter(|it| it.statement.seal.cut >= *cuts.start());
        let sealed = sealed.map(|it| SealMessage::Sealed(it.clone().into()));
        let share = self.share_of(self.me, *cuts.end());
        let answers = sealed.into_iter().chain(share.map(|it| SealMessage::Share(it.into())));
        actions.extend(answers.map(|answer| Action::send_to(peer, answer)));
    }

    pub fn on_share(
        &mut self,
        peer: ValidatorIndex,
        signed: Signed<SealVote>,
        actions: &mut Vec<Action>,
    ) {
        let cut = signed.statement.seal.cut;
        if signed.share.signer != peer || self.liars.contains(peer) {
            return;
        }
        if cut >= self.first_unsealed() {
            insert_in_window(self.shares.entry(peer).or_default(), cut, signed);
            self.check_if_full(cut, actions);
        } else if let Some(certified) = self.sealed.as_deref()
            && contradicts_seal(&signed.statement, certified)
        {
            self.liars.insert(peer);
            if signed.check(&self.committee).is_ok() {
                let evidence = Evidence::WrongSeal { signed, certified: certified.clone() };
                actions.push(Action::Report(Event::Evidence(Box::new(evidence))));
            }
        }
    }

    fn check_if_full(&mut self, cut: CutNumber, actions: &mut Vec<Action>) {
        let Some(seal) = self.unsealed.get(&cut).filter(|_| !self.is_checking) else { return };
        let mut tally = Tally::new(seal.vote(self.committee.epoch()));
        for signed in self.shares.values().filter_map(|shares| shares.get(&cut)) {
            if signed.statement == *tally.statement() && !self.liars.contains(signed.share.signer) {
                tally.add(signed.share);
            }
        }
        if tally.is_full(&self.committee) {
            self.check(SealCheck::Shares(tally), actions);
        }
    }

    fn check(&mut self, check: SealCheck, actions: &mut Vec<Action>) {
        self.is_checking = true;
        actions.push(Action::Run(Job::Seal(Box::new(check))));
    }

    /// A seal that lies ahead is kept until we reach it. If newer ones replaced it, a validator that
    /// stays behind would never reach any.
    pub fn on_sealed(
        &mut self,
        peer: ValidatorIndex,
        certified: CertifiedSeal,
        actions: &mut Vec<Action>,
    ) {
        let cut = certified.statement.seal.cut;
        let is_wanted =
            self.unsealed.contains_key(&cut) || (self.ahead.is_none() && self.lies_ahead(cut));
        if is_wanted && !self.is_checking && !self.liars.contains(peer) {
            self.check(SealCheck::Certificate(peer, certified), actions);
        }
    }

    fn lies_ahead(&self, cut: CutNumber) -> bool {
        cut >= self.unsealed.keys().next_back().map_or(self.first_unsealed(), |it| it.next())
    }

    pub fn on_checked(&mut self, checked: CheckedSeal, actions: &mut Vec<Action>) {
        self.is_checking = false;
        self.liars.extend(checked.liars.iter());
        checked.certified.into_iter().for_each(|it| self.on_certified(it, actions));
        for cut in Vec::from_iter(self.unsealed.keys().rev().copied()) {
            self.check_if_full(cut, actions);
        }
    }

    fn on_certified(&mut self, certified: Verified<CertifiedSeal>, actions: &mut Vec<Action>) {
        let seal = certified.statement.seal;
        match self.unsealed.get(&seal.cut) {
            Some(own) if *own == seal => self.keep(certified, actions),
            Some(own) => actions.push(Action::Forked(own.height)), // Z4
            None if self.lies_ahead(seal.cut) => self.ahead = Some(certified),
            None => {}
        }
    }

    fn keep(&mut self, certified: Verified<CertifiedSeal>, actions: &mut Vec<Action>) {
        let cut = certified.statement.seal.cut;
        self.sealed = Some(certified.clone());
        self.unsealed.retain(|&it, _| it > cut);
        if self.unsealed.is_empty() {
            self.request_at = Uptime::NEVER;
        }
        let covered = self.shares.values_mut().flat_map(|it| it.extract_if(..=cut, |_, _| true));
        for (_, signed) in Vec::from_iter(covered) {
            self.on_share(signed.share.signer, signed, actions);
        }
        actions.push(Action::Write(Write::Seal(certified)));
    }

    pub fn next_wake(&self) -> Uptime {
        self.request_at
    }
}

/// Of the older cuts, those stay whose numbers are the roundest, so that all members keep the same.
fn insert_in_window<T>(window: &mut BTreeMap<CutNumber, T>, cut: CutNumber, value: T) {
    window.insert(cut, value);
    if window.len() > 2 * WINDOW_CUTS {
        let older = window.keys().rev().skip(WINDOW_CUTS).copied();
        let least_round = older.min_by_key(|cut| cut.0.trailing_zeros());
        window.remove(&least_round.expect("the window is full"));
    }
}
