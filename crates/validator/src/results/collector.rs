//! The shares of each executed block, until they make a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Basis, BlockDigest, BlockRef, BlockResults, CertifiedResults, Committee, Height, PeerPicker,
    Recipients, ResultsVote, Share, Signature, Signed, SignerSet, Uptime, ValidatorIndex, Verified,
};

use super::race::Race;
use super::shares::Shares;
use super::{CheckedResults, MAX_HEIGHTS, ResultsCheck, ResultsMessage};
use crate::evidence::contradicts;
use crate::{Action, Event, Evidence, Executed, Job, Unsigned, Write};

/// In the order in which a validator can sign on them.
const BASES: [Basis; 2] = [Basis::CommitVoted, Basis::Committed];
/// How far ahead of our own execution peers' shares are kept.
const LOOKAHEAD_BLOCKS: u64 = 256;
/// How long a certificate is kept at hand, so that a false share which comes late still becomes
/// evidence.
const RECENT_BLOCKS: usize = 64;
/// The most blocks whose signatures are sought. The oldest are given up, until a client asks for
/// one of their receipts.
const MAX_UNCERTIFIED: usize = 16_384;
/// How long to wait for shares before asking for them (R3). That is longer than honest shares take
/// to arrive, even with a third of them absent.
const SHARES_TIMEOUT: Duration = Duration::from_millis(400);

/// A request also names the blocks that will be overdue this soon.
const GATHERING: Duration = Duration::from_millis(20);
/// Clients may still wait for blocks that are this close to the end of their epoch.
const STILL_AWAITED: Duration = Duration::from_secs(3);

/// A height whose final block we have not executed yet.
#[derive(Debug, Default)]
struct Upcoming {
    /// The results of the block that we executed there ahead of its commit.
    tentative: Option<BlockResults>,
    /// The block that we voted to commit there.
    commit_voted: Option<BlockDigest>,
    /// Our share for a tentative block. It is signed ahead, to leave with that vote, and never before.
    held: Option<Signed<ResultsVote>>,
    shares: Shares,
}

#[derive(Debug)]
struct Uncertified {
    results: BlockResults,
    shares: Shares,
    is_being_checked: bool,
    overdue_at: Uptime,
}

pub(crate) struct Collector {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    executed: Height,
    upcoming: BTreeMap<Height, Upcoming>,
    uncertified: BTreeMap<Height, Uncertified>,
    recent: BTreeMap<Height, CertifiedResults>,
    liars: SignerSet,
    /// The blocks up to here lie under a handover or a seal, and need no signatures (H8).
    anchored: Height,
    /// The last blocks of the epoch before. Their paths are known once its very last is executed.
    handed_over: Vec<BlockResults>,
    pub race: Race,
    picker: PeerPicker,
    next_request: Uptime,
}

impl Collector {
    pub fn new(committee: Arc<Committee>, me: ValidatorIndex, executed: Height) -> Self {
        Self {
            picker: PeerPicker::new(committee.size(), me),
            race: Race::new(&committee, executed),
            anchored: committee.root().height,
            handed_over: Vec::new(),
            committee,
            me,
            executed,
            upcoming: BTreeMap::new(),
            uncertified: BTreeMap::new(),
            recent: BTreeMap::new(),
            liars: SignerSet::default(),
            next_request: Uptime::NEVER,
        }
    }

    pub fn uncertified_blocks(&self) -> usize {
        self.uncertified.len()
    }

    /// Whether a block is overdue, and no later one has its certificate either. Liars cannot cause
    /// that, since f+1 honest members that keep up are enough.
    pub fn is_short_of_signers(&self, now: Uptime) -> bool {
        let certified = self.recent.keys().next_back().copied().unwrap_or_default();
        self.uncertified.range(certified..).next().is_some_and(|(_, it)| it.overdue_at <= now)
    }

    pub fn on_executed_tentatively(&mut self, results: BlockResults, actions: &mut Vec<Action>) {
        self.race.on_executed(results.height);
        self.prepare(results.height, actions, |it| it.tentative = Some(results));
        if results.entry_count > 0 {
            ask_signer(vec![results.vote(Basis::CommitVoted, self.committee.epoch())], actions);
        }
    }

    /// Our commit vote for `block` is synced, and is leaving now.
    pub fn on_commit_voted(&mut self, block: BlockRef, actions: &mut Vec<Action>) {
        self.prepare(block.height, actions, |it| it.commit_voted = Some(block.digest));
    }

    /// R1: our share leaves once the block that we have executed is the one that we have voted to commit.
    fn prepare(
        &mut self,
        height: Height,
        actions: &mut Vec<Action>,
        note: impl FnOnce(&mut Upcoming),
    ) {
        let Some(upcoming) = self.upcoming(height) else { return };
        note(upcoming);
        let is_due =
            |it: &mut Signed<ResultsVote>| upcoming.commit_voted == Some(it.statement.block);
        if let Some(own) = upcoming.held.take_if(is_due) {
            self.on_share(own, actions);
            broadcast(vec![own], actions);
        }
    }

    fn upcoming(&mut self, height: Height) -> Option<&mut Upcoming> {
        let kept = self.executed.next()..=self.executed + LOOKAHEAD_BLOCKS;
        kept.contains(&height).then(|| self.upcoming.entry(height).or_default())
    }

    pub fn on_executed(&mut self, now: Uptime, executed: &Executed, actions: &mut Vec<Action>) {
        let results = executed.results;
        self.executed = results.height;
        self.race.on_executed(results.height);
        let Upcoming { mut shares, held, .. } =
            self.upcoming.remove(&results.height).unwrap_or_default();
        if results.height <= self.committee.root().height {
            self.take_over(&[results], actions);
        } else if !executed.is_certified {
            if let Some(own) = held.filter(|it| it.statement.results == results) {
                shares.add(own);
                broadcast(vec![own], actions);
            }
            let unsigned = self.gather(now, results, shares, actions);
            ask_signer(unsigned, actions);
        }
    }

    /// Announces the last blocks of the epoch before, for which clients may still be waiting.
    pub fn take_over(&mut self, blocks: &[BlockResults], actions: &mut Vec<Action>) {
        let since = self.committee.root_timestamp() - STILL_AWAITED;
        self.handed_over
            .extend(blocks.iter().filter(|it| it.entry_count > 0 && it.timestamp >= since));
        if self.executed >= self.committee.root().height {
            let events = self.handed_over.drain(..).map(Event::ResultsAnchored);
            actions.extend(events.map(Action::Report));
        }
    }

    /// A quorum has sealed the cut that ends at this height.
    pub fn on_sealed(&mut self, height: Height) {
        self.anchored = self.anchored.max(height);
    }

    /// Seeks a block's certificate, and returns what we must sign.
    fn gather(
        &mut self,
        now: Uptime,
        results: BlockResults,
        shares: Shares,
        actions: &mut Vec<Action>,
    ) -> Vec<ResultsVote> {
        let mut unsigned = Vec::new();
        if results.entry_count == 0 {
            return unsigned;
        }
        // Our share on the weaker basis is owed even now: a peer may be one short of a quorum.
        for vote in BASES.map(|basis| results.vote(basis, self.committee.epoch())) {
            if self.is_member() && shares.get(self.me, vote).is_none() {
                unsigned.push(vote);
            }
            if shares.full_tally(vote, &self.liars, &self.committee).is_some() {
                break;
            }
        }
        self.seek(now + SHARES_TIMEOUT, results, shares);
        self.check_if_full(results.height, actions);
        unsigned
    }

    fn is_member(&self) -> bool {
        self.committee.contains(self.me)
    }

    /// Our share for a final block that we executed, whose certificate we then seek too. If it is not
    /// signed yet, it is sent later.
    pub fn sign(
        &mut self,
        now: Uptime,
        results: BlockResults,
        actions: &mut Vec<Action>,
    ) -> Option<Signed<ResultsVote>> {
        if results.height <= self.anchored || results.entry_count == 0 {
            return None;
        }
        if !self.uncertified.contains_key(&results.height) {
            self.seek(now + SHARES_TIMEOUT, results, Shares::default());
        }
        self.is_member().then_some(())?;
        let vote = results.vote(Basis::Committed, self.committee.epoch());
        let known = self.uncertified[&results.height].shares.get(self.me, vote);
        ask_signer(Vec::from_iter(known.is_none().then_some(vote)), actions);
        known
    }

    /// Sends those of our new shares that are for final blocks, and holds the others (R1).
    pub fn on_signed(
        &mut self,
        votes: Vec<ResultsVote>,
        signatures: Vec<Signature>,
        actions: &mut Vec<Action>,
    ) {
        let mut due = Vec::new();
        for own in self.own_shares(votes, signatures) {
            let (results, height) = (own.statement.results, own.statement.height);
            let executed = (self.uncertified.get(&height).map(|it| it.results))
                .or_else(|| self.recent.get(&height).map(|it| it.statement.results));
            if executed == Some(results) {
                self.on_share(own, actions);
                due.push(own);
            } else {
                self.prepare(height, actions, |it| it.held = Some(own));
            }
        }
        broadcast(due, actions);
    }

    fn own_shares(
        &self,
        votes: Vec<ResultsVote>,
        signatures: Vec<Signature>,
    ) -> Vec<Signed<ResultsVote>> {
        let shares = signatures.into_iter().map(|signature| Share { signer: self.me, signature });
        votes
            .into_iter()
            .zip(shares)
            .map(|(statement, share)| Signed { statement, share })
            .collect()
    }

    /// Has the newest blocks signed that the signer may have missed.
    pub fn on_signer_back(&self, actions: &mut Vec<Action>) {
        let newest = self.uncertified.values().rev().take(MAX_HEIGHTS);
        let votes = newest.map(|it| it.results.vote(Basis::Committed, self.committee.epoch()));
        ask_signer(votes.collect(), actions);
    }

    /// Our shares for blocks that a peer has asked about, as far as they are signed already.
    pub fn shares_for(
        &mut self,
        now: Uptime,
        mut blocks: Vec<BlockResults>,
        actions: &mut Vec<Action>,
    ) -> Vec<Signed<ResultsVote>> {
        blocks.retain(|_| self.is_member());
        blocks.into_iter().filter_map(|results| self.sign(now, results, actions)).collect()
    }

    fn seek(&mut self, overdue_at: Uptime, results: BlockResults, shares: Shares) {
        if self.uncertified.len() == MAX_UNCERTIFIED {
            self.uncertified.pop_first();
        }
        let block = Uncertified { results, shares, is_being_checked: false, overdue_at };
        self.uncertified.insert(results.height, block);
        self.next_request = self.next_request.min(overdue_at);
    }

    pub fn on_shares(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        shares: Vec<Signed<ResultsVote>>,
        actions: &mut Vec<Action>,
    ) {
        let own = shares.into_iter().take(MAX_HEIGHTS).filter(|it| it.share.signer == peer);
        for share in own {
            self.on_share(share, actions);
            self.race.on_share(now, peer, share.statement.height);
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
            let vote = block.results.vote(basis, self.committee.epoch());
            block.shares.full_tally(vote, &self.liars, &self.committee)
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

    pub fn on_checked(&mut self, now: Uptime, checked: CheckedResults, actions: &mut Vec<Action>) {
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
        if block.results.block != certified.statement.results.block {
            return actions.push(Action::Forked(height));
        }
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
    pub fn tick(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        if now < self.next_request {
            return;
        }
        let sealed = self.uncertified.extract_if(..=self.anchored, |_, it| it.overdue_at <= now);
        actions.extend(sealed.map(|(_, it)| Action::Report(Event::ResultsAnchored(it.results))));
        let overdue: Vec<Height> = (self.uncertified.iter().rev())
            .filter(|(_, block)| block.overdue_at <= now + GATHERING && !block.is_being_checked)
            .map(|(&height, _)| height)
            .take(MAX_HEIGHTS)
            .collect();
        self.next_request =
            if self.uncertified.is_empty() { Uptime::NEVER } else { now + SHARES_TIMEOUT };
        if overdue.is_empty() {
            return self.picker.narrow();
        }
        let peers = Recipients::Some(self.picker.next_attempt(now, |_| true));
        actions.push(Action::send(peers, ResultsMessage::Request(overdue)));
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_request
    }
}

fn ask_signer(votes: Vec<ResultsVote>, actions: &mut Vec<Action>) {
    if !votes.is_empty() {
        actions.push(Action::Sign(Unsigned::Results(votes)));
    }
}

fn broadcast(shares: Vec<Signed<ResultsVote>>, actions: &mut Vec<Action>) {
    if !shares.is_empty() {
        actions.push(Action::send(Recipients::All, ResultsMessage::Shares(shares)));
    }
}
