//! The shares of each executed block, until they make a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Basis, BlockDigest, BlockRef, BlockResults, CertifiedResults, Committee, Height, PeerPicker,
    Recipients, ResultsVote, Signed, Signer, SignerSet, Timestamp, ValidatorIndex, Verified,
};

use super::race::Race;
use super::shares::Shares;
use super::{CheckedResults, MAX_HEIGHTS, ResultsCheck, ResultsMessage};
use crate::evidence::contradicts;
use crate::{Action, Event, Evidence, Executed, Job, Write};

/// In the order in which a validator can sign on them.
const BASES: [Basis; 2] = [Basis::CommitVoted, Basis::Committed];
/// How far ahead of our own execution peers' shares are kept.
const LOOKAHEAD_BLOCKS: u64 = 256;
/// How long a certificate is kept at hand, to convict late liars with.
const RECENT_BLOCKS: usize = 64;
/// Beyond this the oldest are given up, until a client asks for one of their receipts.
const MAX_UNCERTIFIED: usize = 16_384;
/// Longer than honest shares take to arrive, even with a third of them absent.
const PATIENCE: Duration = Duration::from_millis(400);

/// A height whose final block we have not executed yet.
#[derive(Debug, Default)]
struct Upcoming {
    /// The results of the block that we executed there ahead of its commit.
    speculated: Option<BlockResults>,
    /// The block that we voted to commit there.
    commit_voted: Option<BlockDigest>,
    shares: Shares,
}

#[derive(Debug)]
struct Uncertified {
    results: BlockResults,
    shares: Shares,
    is_being_checked: bool,
    overdue_at: Timestamp,
}

pub(crate) struct Collector {
    committee: Arc<Committee>,
    signer: Arc<dyn Signer>,
    executed: Height,
    upcoming: BTreeMap<Height, Upcoming>,
    uncertified: BTreeMap<Height, Uncertified>,
    recent: BTreeMap<Height, CertifiedResults>,
    liars: SignerSet,
    pub race: Race,
    picker: PeerPicker,
    next_request: Timestamp,
}

impl Collector {
    pub fn new(committee: Arc<Committee>, signer: Arc<dyn Signer>, executed: Height) -> Self {
        Self {
            picker: PeerPicker::new(committee.size(), signer.index()),
            race: Race::new(&committee),
            committee,
            signer,
            executed,
            upcoming: BTreeMap::new(),
            uncertified: BTreeMap::new(),
            recent: BTreeMap::new(),
            liars: SignerSet::default(),
            next_request: Timestamp::NEVER,
        }
    }

    pub fn uncertified_blocks(&self) -> usize {
        self.uncertified.len()
    }

    pub fn on_speculated(&mut self, results: BlockResults, actions: &mut Vec<Action>) {
        self.race.on_executed(results.height);
        self.prepare(results.height, actions, |it| it.speculated = Some(results));
    }

    /// Our commit vote for `block` is synced, and is leaving now.
    pub fn on_commit_voted(&mut self, block: BlockRef, actions: &mut Vec<Action>) {
        self.prepare(block.height, actions, |it| it.commit_voted = Some(block.digest));
    }

    /// R1: signs once the block that we have executed is the one that we have voted to commit.
    fn prepare(
        &mut self,
        height: Height,
        actions: &mut Vec<Action>,
        note: impl FnOnce(&mut Upcoming),
    ) {
        let me = self.signer.index();
        let Some(upcoming) = self.upcoming(height) else { return };
        note(upcoming);
        let is_due =
            |it: &BlockResults| it.entry_count > 0 && upcoming.commit_voted == Some(it.block);
        if let Some(results) = upcoming.speculated.filter(is_due)
            && let vote = results.vote(Basis::CommitVoted)
            && upcoming.shares.get(me, vote).is_none()
        {
            let own = self.signer.sign(&self.committee, vote);
            self.on_share(own, actions);
            actions.push(Action::send(Recipients::All, ResultsMessage::Shares(vec![own])));
        }
    }

    fn upcoming(&mut self, height: Height) -> Option<&mut Upcoming> {
        let kept = self.executed.next()..=self.executed + LOOKAHEAD_BLOCKS;
        kept.contains(&height).then(|| self.upcoming.entry(height).or_default())
    }

    pub fn on_executed(&mut self, now: Timestamp, executed: Executed, actions: &mut Vec<Action>) {
        let Executed { results, is_certified } = executed;
        self.executed = results.height;
        self.race.on_executed(results.height);
        let mut shares = self.upcoming.remove(&results.height).unwrap_or_default().shares;
        if is_certified || results.entry_count == 0 {
            return;
        }
        // Our share on the weaker basis is owed even now: a peer may be one short of a quorum.
        let mut unsent = Vec::new();
        for vote in BASES.map(|basis| results.vote(basis)) {
            if shares.get(self.signer.index(), vote).is_none() {
                let own = self.signer.sign(&self.committee, vote);
                shares.add(own);
                unsent.push(own);
            }
            if shares.full_tally(vote, &self.liars, &self.committee).is_some() {
                break;
            }
        }
        if !unsent.is_empty() {
            actions.push(Action::send(Recipients::All, ResultsMessage::Shares(unsent)));
        }
        self.seek(now, results, shares);
        self.check_if_full(results.height, actions);
    }

    /// Our share for a final block that we executed, whose certificate we then seek too.
    pub fn sign(
        &mut self,
        now: Timestamp,
        results: BlockResults,
        actions: &mut Vec<Action>,
    ) -> Signed<ResultsVote> {
        if !self.uncertified.contains_key(&results.height) {
            self.seek(now, results, Shares::default());
        }
        let vote = results.vote(Basis::Committed);
        let known = self.uncertified[&results.height].shares.get(self.signer.index(), vote);
        let own = known.unwrap_or_else(|| self.signer.sign(&self.committee, vote));
        self.on_share(own, actions);
        own
    }

    fn seek(&mut self, now: Timestamp, results: BlockResults, shares: Shares) {
        if self.uncertified.len() == MAX_UNCERTIFIED {
            self.uncertified.pop_first();
        }
        let overdue_at = now + PATIENCE;
        let block = Uncertified { results, shares, is_being_checked: false, overdue_at };
        self.uncertified.insert(results.height, block);
        self.next_request = self.next_request.min(overdue_at);
    }

    pub fn on_shares(
        &mut self,
        now: Timestamp,
        peer: ValidatorIndex,
        shares: Vec<Signed<ResultsVote>>,
        actions: &mut Vec<Action>,
    ) {
        let own = shares.into_iter().take(MAX_HEIGHTS).filter(|it| it.share.signer == peer);
        for share in own {
            self.on_share(share, actions);
            let height = share.statement.height;
            let unexecuted = self.upcoming.get(&height).filter(|it| it.speculated.is_none());
            // More than half, so that liars alone cannot make us turn clients away.
            if unexecuted.is_some_and(|it| it.shares.signers().len() > self.committee.size() / 2) {
                self.race.on_most_executed(now, height);
            }
        }
    }

    fn on_share(&mut self, signed: Signed<ResultsVote>, actions: &mut Vec<Action>) {
        let (signer, height) = (signed.share.signer, signed.statement.height);
        if self.liars.contains(signer) {
            return;
        }
        if let Some(block) = self.uncertified.get_mut(&height) {
            block.shares.add(signed);
            self.check_if_full(height, actions);
        } else if let Some(upcoming) = self.upcoming(height) {
            upcoming.shares.add(signed);
        } else if let Some(certified) = self.recent.get(&height)
            && contradicts(&signed.statement, certified)
        {
            self.liars.insert(signer);
            if signed.check(&self.committee).is_ok() {
                let evidence = Evidence::WrongResults { signed, certified: certified.clone() };
                actions.push(Action::Report(Event::Evidence(Box::new(evidence))));
            }
        }
    }

    fn check_if_full(&mut self, height: Height, actions: &mut Vec<Action>) {
        let Some(block) = self.uncertified.get_mut(&height) else { return };
        let full = |basis| {
            block.shares.full_tally(block.results.vote(basis), &self.liars, &self.committee)
        };
        if !block.is_being_checked
            && let Some(tally) = BASES.into_iter().find_map(full)
        {
            block.is_being_checked = true;
            actions.push(Action::Run(Job::Results(ResultsCheck::Shares(tally))));
        }
    }

    pub fn on_certificates(
        &mut self,
        peer: ValidatorIndex,
        mut certificates: Vec<CertifiedResults>,
        actions: &mut Vec<Action>,
    ) {
        if self.liars.contains(peer) {
            return;
        }
        certificates.truncate(MAX_HEIGHTS);
        certificates.retain(|certificate| {
            let block = self.uncertified.get_mut(&certificate.statement.height);
            block.is_some_and(|block| !std::mem::replace(&mut block.is_being_checked, true))
        });
        if !certificates.is_empty() {
            actions.push(Action::Run(Job::Results(ResultsCheck::Certificates(peer, certificates))));
        }
    }

    pub fn on_checked(
        &mut self,
        now: Timestamp,
        checked: CheckedResults,
        actions: &mut Vec<Action>,
    ) {
        self.liars.extend(checked.liars.iter());
        if let Some(peer) = checked.source.filter(|_| !checked.certified.is_empty()) {
            self.picker.answered(now, peer);
            self.next_request = now;
        }
        checked.certified.into_iter().for_each(|certified| self.on_certified(certified, actions));
        for height in checked.heights {
            if let Some(block) = self.uncertified.get_mut(&height) {
                block.is_being_checked = false;
                self.check_if_full(height, actions);
            }
        }
    }

    fn on_certified(&mut self, certified: Verified<CertifiedResults>, actions: &mut Vec<Action>) {
        let height = certified.statement.height;
        let Some(block) = self.uncertified.remove(&height) else { return };
        assert_eq!(
            block.results, certified.statement.results,
            "this validator's ledger has diverged from an honest validator's"
        );
        self.recent.insert(height, (*certified).clone());
        block.shares.into_values().for_each(|share| self.on_share(share, actions));
        if self.recent.len() > RECENT_BLOCKS {
            self.recent.pop_first();
        }
        actions.push(Action::Report(Event::ResultsCertified(certified.clone())));
        actions.push(Action::Write(Write::Results(certified)));
    }

    /// Asks peers about the blocks that have waited too long, newest first,
    /// since those are the ones that clients are waiting for.
    pub fn tick(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        if now < self.next_request {
            return;
        }
        let overdue: Vec<Height> = (self.uncertified.iter().rev())
            .filter(|(_, block)| block.overdue_at <= now && !block.is_being_checked)
            .map(|(&height, _)| height)
            .take(MAX_HEIGHTS)
            .collect();
        self.next_request =
            if self.uncertified.is_empty() { Timestamp::NEVER } else { now + PATIENCE };
        if overdue.is_empty() {
            return self.picker.narrow();
        }
        let peers = Recipients::Some(self.picker.next_attempt(now, |_| true));
        actions.push(Action::send(peers, ResultsMessage::Request(overdue)));
    }

    pub fn next_wake(&self) -> Timestamp {
        self.next_request
    }
}
