//! The shares of each executed block, until they make a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Basis, BlockDigest, BlockRef, BlockResults, CertifiedResults, Committee, Height, PeerPicker,
    Recipients, ResultsVote, Share, Signature, Signed, SignerSet, Uptime, ValidatorIndex, Verified,
};

use super::old_blocks::SigningQueue;
use super::race::Race;
use super::shares::Shares;
use super::{
    Asker, CheckedResults, MAX_HEIGHTS, Places, ResultsAnswer, ResultsCheck, ResultsMessage,
};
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

/// Readers' requests for old blocks' signatures gather for this long, so that one request names
/// many.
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
    signing: SigningQueue,
    places: Places,
    pub race: Race,
    picker: PeerPicker,
    next_request: Uptime,
}

impl Collector {
    pub fn new(committee: Arc<Committee>, me: ValidatorIndex, executed: Height) -> Self {
        Self {
            picker: PeerPicker::new(committee.size(), me),
            race: Race::new(&committee),
            signing: SigningQueue::new(me, committee.epoch()),
            places: Places::default(),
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
        if !executed.is_certified {
            if let Some(own) = held.filter(|it| it.statement.results == results) {
                shares.add(own);
                broadcast(vec![own], actions);
            }
            let unsigned = self.gather(now, results, shares, actions);
            ask_signer(unsigned, actions);
        }
    }

    /// Has the last blocks of the epoch before signed by this committee (H8).
    pub fn take_over(&mut self, now: Uptime, blocks: &[BlockResults], actions: &mut Vec<Action>) {
        let gather = |&results| self.gather(now, results, Shares::default(), actions);
        let unsigned = blocks.iter().flat_map(gather).collect();
        ask_signer(unsigned, actions);
    }

    /// Seeks a block's certificate, if clients may be waiting for it, and returns what we must sign.
    fn gather(
        &mut self,
        now: Uptime,
        results: BlockResults,
        shares: Shares,
        actions: &mut Vec<Action>,
    ) -> Vec<ResultsVote> {
        let mut unsigned = Vec::new();
        if results.entry_count == 0 || !is_awaited(&results, &self.committee) {
            return unsigned;
        }
        // Our share on the weaker basis is owed even now: a peer may be one short of a quorum. For
        // an ended epoch's block, nobody has sent a share of that kind with a commit vote.
        let bases = &BASES[usize::from(self.is_of_ended_epoch(results.height))..];
        for vote in bases.iter().map(|&basis| results.vote(basis, self.committee.epoch())) {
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

    fn is_of_ended_epoch(&self, height: Height) -> bool {
        height <= self.committee.root().height
    }

    /// Our share for a final block that we executed, whose certificate we then seek too. If it is not
    /// signed yet, it is sent later.
    pub fn sign(
        &mut self,
        now: Uptime,
        results: BlockResults,
        actions: &mut Vec<Action>,
    ) -> Option<Signed<ResultsVote>> {
        if self.is_of_ended_epoch(results.height) {
            self.seek_again(now, Asker::default(), results, actions);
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

    /// Only so many blocks are sought at once. A reader who finds no room asks again.
    pub fn seek_again(
        &mut self,
        now: Uptime,
        asker: Asker,
        results: BlockResults,
        actions: &mut Vec<Action>,
    ) {
        // A reader can learn of a handover before we do.
        if self.uncertified.contains_key(&results.height) || !self.is_of_ended_epoch(results.height)
        {
            return;
        }
        let Some(displaced) = self.places.take(asker, results) else { return };
        if let Some(height) = displaced {
            self.uncertified.remove(&height);
        }
        // No share for an old block is on its way, so there is nothing to wait for.
        self.seek(now + GATHERING, results, Shares::default());
        if self.is_member() {
            let is_wanted = |it: &BlockResults| self.uncertified.contains_key(&it.height);
            self.signing.push_own(results, is_wanted, actions);
        }
    }

    /// Adds our shares for `uncertified` to an answer. If that takes a job, the job returns it.
    pub fn complete(
        &mut self,
        now: Uptime,
        mut answer: ResultsAnswer,
        mut uncertified: Vec<BlockResults>,
        actions: &mut Vec<Action>,
    ) -> Option<ResultsAnswer> {
        uncertified.retain(|results| results.entry_count > 0 && self.is_member());
        let (old, recent): (Vec<_>, _) =
            uncertified.into_iter().partition(|it| self.is_of_ended_epoch(it.height));
        answer.shares.extend(recent.into_iter().filter_map(|it| self.sign(now, it, actions)));
        if old.is_empty() {
            return Some(answer);
        }
        self.signing.push(answer, old, actions);
        None
    }

    /// Takes what a signing job has made, and returns it if it is for a peer.
    pub fn on_old_signed(
        &mut self,
        mut answer: ResultsAnswer,
        votes: Vec<ResultsVote>,
        signatures: Vec<Signature>,
        actions: &mut Vec<Action>,
    ) -> Option<ResultsAnswer> {
        self.signing.on_done(actions);
        answer.shares.extend(self.own_shares(votes, signatures));
        if answer.peer != self.me {
            return Some(answer);
        }
        answer.shares.into_iter().for_each(|own| self.on_share(own, actions));
        None
    }

    fn seek(&mut self, overdue_at: Uptime, results: BlockResults, shares: Shares) {
        if self.uncertified.len() == MAX_UNCERTIFIED
            && let Some((oldest, _)) = self.uncertified.pop_first()
        {
            self.places.release(oldest);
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
            let height = share.statement.height;
            let unexecuted = self.upcoming.get(&height).filter(|it| it.tentative.is_none());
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
            let vote = block.results.vote(basis, self.committee.epoch());
            block.shares.full_tally(vote, &self.liars, &self.committee)
        };
        if !block.is_being_checked
            && let Some(tally) = BASES.into_iter().find_map(full)
        {
            block.is_being_checked = true;
            actions.push(Action::Run(Job::Results(
                if is_awaited(&block.results, &self.committee) {
                    ResultsCheck::Shares(tally)
                } else {
                    ResultsCheck::OldShares(self.me, tally)
                },
            )));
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
        self.places.release(height);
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
        // For an old block probably nobody has a certificate, and f+1 must each be asked to sign.
        let peers = if overdue.last().is_some_and(|&oldest| self.is_of_ended_epoch(oldest)) {
            Recipients::All
        } else {
            Recipients::Some(self.picker.next_attempt(now, |_| true))
        };
        actions.push(Action::send(peers, ResultsMessage::Request(overdue)));
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_request
    }
}

/// Whether clients that submitted its transfers may still be waiting for a block's receipts.
fn is_awaited(results: &BlockResults, committee: &Committee) -> bool {
    results.timestamp + STILL_AWAITED >= committee.root_timestamp()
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
