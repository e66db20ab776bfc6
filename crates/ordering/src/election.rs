//! Choosing a leader when a round has timed out (L5).
//!
//! Everyone proposes a candidate block with a ticket, and the ticket with the lowest hash, its
//! *lot*, wins. A BLS signature is unique, so nobody can choose a ticket, and nobody can foresee
//! another's. Crashed and silent validators draw none. Liars can foresee their own, so draws are
//! numbered by failed rounds and not by all rounds: a leader could close rounds until a draw came
//! that another liar would win.
//!
//! Only a key from genesis is older than the draws. Any later one could be chosen to win them, so
//! its lot comes from its seat: anyone can foresee that, but nobody can try many.
//!
//! A small committee is also split into f+1 groups that have priority in turn. One group has no
//! faulty member, so there liars cannot win more than f elections in a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Block, BlockBody, BlockHeader, BlockRef, Digest, Recipients, Signature, SignerSet,
    ValidatorIndex, Verified, Vote,
};

use crate::blocks::{BlockStore, Chain, Gap};
use crate::dating::earliest_child_of;
use crate::job::Task;
use crate::outbox::Outbox;
use crate::pool::Pool;
use crate::ticket::Ticket;
use crate::view::View;
use crate::votes::VoteCollector;
use crate::{Action, Message, Proposal, Unsigned};

/// About this many candidates, those with the lowest lots, carry certificates. With f validators
/// down, about one election in 40,000 has no such candidate, which costs one more election.
const FULL_CANDIDATES: usize = 16;

/// Where a candidate stands. The least is the best.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    is_out_of_turn: bool,
    lot: Digest,
    proposer: ValidatorIndex,
}

/// How far this validator has come with its own candidate.
#[derive(Clone, Copy, Debug)]
enum Candidacy {
    Open,
    WithSigner,
    Drawn(Ticket, Signature),
    Over,
}

/// One round's candidates, at most one from each validator.
#[derive(Debug)]
pub(crate) struct Election {
    entered: SignerSet,
    candidacy: Candidacy,
    /// Best first, and unchecked.
    candidates: BTreeMap<Standing, Proposal>,
    is_checking: bool,
    /// Whether this validator has sent everyone the TC.
    is_announced: bool,
    /// The best one whose signatures are true, until its parent is here.
    favourite: Option<Verified<Proposal>>,
}

impl Election {
    /// An election in which `barred` may not stand.
    pub fn new(barred: Option<ValidatorIndex>) -> Self {
        Self {
            entered: barred.into_iter().collect(),
            candidacy: Candidacy::Open,
            candidates: BTreeMap::new(),
            is_checking: false,
            is_announced: false,
            favourite: None,
        }
    }

    /// Takes a proposer's first candidate, unless it breaks V5.
    pub fn enter(&mut self, ticket: &Signature, proposal: Proposal, view: &View) {
        let BlockHeader { proposer, draw, .. } = *proposal.block.header();
        if self.entered.insert(proposer) && !view.is_back_dated(&proposal.block) {
            let is_out_of_turn = !Ticket(draw).favours(proposer, &view.committee);
            let lot = Ticket(draw).lot_of(proposer, ticket, &view.committee);
            let standing = Standing { is_out_of_turn, lot, proposer };
            self.candidates.insert(standing, proposal);
        }
    }

    /// A candidate that won without this validator's vote need not be fetched.
    pub fn block(&self, wanted: &BlockRef) -> Option<&Arc<Block>> {
        let mut blocks = self.candidates.values().map(|candidate| &candidate.block);
        blocks.find(|block| block.digest() == wanted.digest)
    }

    /// L7: gets hold of any candidate that f+1 have voted for. Liars could make its QC in private,
    /// and show that only when voters have no time left to fetch the next candidates' parent.
    pub fn keep_backed(&self, votes: &VoteCollector, blocks: &mut BlockStore, view: &View) {
        for (backed, voters) in votes.backed_in_round(view) {
            match self.block(&backed) {
                Some(candidate) => blocks.insert(candidate),
                None => blocks.want((backed.height, backed.digest), voters, view),
            }
        }
    }

    /// Proposes this validator's candidate, once. One that lacks blocks could not go on to lead.
    pub fn stand(&mut self, blocks: &mut BlockStore, pool: &Pool, view: &View, out: &mut Outbox) {
        let parent = view.safety.certified();
        let is_free = matches!(self.candidacy, Candidacy::Open | Candidacy::Drawn(..));
        if !is_free || self.entered.contains(view.me) || blocks.follow(parent.block, view).is_err()
        {
            return;
        }
        let is_after_loss = view.is_loss_block_due(&parent);
        let Some(parent) = view.parent_of_candidate(parent, blocks.chain()) else { return };
        let (draw, timestamp, date) = if is_after_loss {
            let Some((timestamp, date)) = view.times_after_loss(&parent) else { return };
            (view.draw_after_loss(&parent), timestamp, date)
        } else {
            // It is never dated ahead, or a validator with a slow clock would pass it over.
            let timestamp = view.clocks.ledger.max(earliest_child_of(&parent));
            (parent.draw_in(view.round), timestamp, view.dating(&parent).choose(timestamp))
        };
        let ticket = match std::mem::replace(&mut self.candidacy, Candidacy::WithSigner) {
            Candidacy::Drawn(drawn, signature) if drawn == Ticket(draw) => signature,
            _ => return out.push(Action::Sign(Unsigned::Ticket(view.round, Ticket(draw)))),
        };
        let mut body = BlockBody::default();
        let lot = Ticket(draw).lot_of(view.me, &ticket, &view.committee);
        if is_likely_to_win(lot, view.committee.size()) && view.may_order() && !is_after_loss {
            body.bundles = pool.bundles.select(timestamp, blocks.chain());
        }
        let header = BlockHeader {
            round: view.round,
            height: parent.block.height.next(),
            parent: parent.block.digest,
            timestamp,
            date,
            proposer: view.me,
            successor: None,
            draw,
        };
        let block = Arc::new(Block::with_body(header, body));
        out.push(Action::Sign(Unsigned::Proposal(block, view.sync_info().clone(), Some(ticket))));
    }

    pub fn on_ticket(&mut self, ticket: Ticket, signature: Signature) {
        self.candidacy = Candidacy::Drawn(ticket, signature);
    }

    /// The signer is away, so this validator does not stand.
    pub fn on_unsigned(&mut self) {
        self.candidacy = Candidacy::Over;
    }

    /// Takes our own candidate, which has been sent to all.
    pub fn enter_own(&mut self, ticket: &Signature, candidate: Proposal, view: &View) {
        (self.candidacy, self.is_announced) = (Candidacy::Over, true);
        self.enter(ticket, candidate, view);
    }

    /// Shows the TC, unless our candidate has. Liars may have completed it for us alone, and if
    /// the others began much later, we would complain before their votes came.
    pub fn announce(&mut self, view: &View, out: &mut Outbox) {
        let will_stand = matches!(self.candidacy, Candidacy::WithSigner);
        if !will_stand && !std::mem::replace(&mut self.is_announced, true) {
            out.send(Recipients::All, Message::SyncInfo(view.sync_info().clone()));
        }
    }

    /// Once the window has closed, verifies candidates until one is sound. Mostly that is the first.
    /// But every liar can forge a ticket that ranks first, and one job goes through all of those.
    pub fn check(
        &mut self,
        votes: &VoteCollector,
        pool: &Pool,
        chain: &Chain,
        view: &View,
        out: &mut Outbox,
    ) {
        if self.is_checking || self.favourite.is_some() || !self.is_closed(votes, view, out) {
            return;
        }
        let with_unknown_certificates = |candidate: &Proposal| {
            (candidate.clone(), pool.bundles.unknown_among(&candidate.block.body().bundles))
        };
        let carried = self.carried(votes, view);
        let is_other = |it: &&Proposal| carried.is_none_or(|carried| !std::ptr::eq(*it, carried));
        let best_first: Vec<_> =
            (carried.into_iter().chain(self.candidates.values().filter(is_other)))
                .filter(|candidate| is_in_place(candidate, chain, view))
                .take(view.committee.one_honest())
                .map(with_unknown_certificates)
                .collect();
        if !best_first.is_empty() {
            self.is_checking = true;
            out.run(Task::Candidates { round: view.round, best_first });
        }
    }

    /// The window closes early once everyone has entered, or half have voted for one candidate. A
    /// slow validator has a long window, and a bare quorum would be waiting for it.
    fn is_closed(&self, votes: &VoteCollector, view: &View, out: &mut Outbox) -> bool {
        self.entered.len() == view.committee.size()
            || self.carried(votes, view).is_some()
            || view.window_closes_at().is_some_and(|at| out.is_due(at))
    }

    /// The candidate that half have voted for. One of those is honest and has had its whole window,
    /// so a better one came too late for it, as a slow validator's own does.
    fn carried(&self, votes: &VoteCollector, view: &View) -> Option<&Proposal> {
        let mut backed = votes.backed_in_round(view);
        let (block, _) = backed.find(|(_, voters)| 2 * voters.len() >= view.committee.size())?;
        self.candidates.values().find(|candidate| candidate.block.digest() == block.digest)
    }

    pub fn on_checked(&mut self, favourite: Option<Verified<Proposal>>) {
        (self.is_checking, self.favourite) = (false, favourite);
    }

    /// The candidate to vote for and its parent, once V3 can be checked. If it breaks that, the next has its turn.
    pub fn take_favourite(
        &mut self,
        blocks: &mut BlockStore,
        view: &View,
    ) -> Option<(Verified<Proposal>, Vote)> {
        let Proposal { block, sync_info, .. } = &**self.favourite.as_ref()?;
        let certified = sync_info.certified_vote(&view.committee);
        let base = view.parent_of_candidate(certified, blocks.chain());
        let parent = base.unwrap_or(certified).block;
        let is_valid = (*block.body() == BlockBody::default() && !blocks.may_meet_undone)
            || match blocks.follow(parent, view) {
                Ok(()) => blocks.chain().admits(block),
                Err(Gap::Missing(_)) => return None,
                Err(Gap::OnAnotherBranch) => false,
            };
        self.candidates.retain(|it, _| it.proposer != block.header().proposer);
        let is_high_enough = parent.rank() >= view.sync_info().committed_rank(); // L9
        self.favourite.take().filter(|_| is_valid && is_high_enough).zip(base)
    }
}

/// Whether a lot can expect to be among the first [`FULL_CANDIDATES`] of a committee of `size`.
fn is_likely_to_win(lot: Digest, size: usize) -> bool {
    let [high, low, ..] = lot.0;
    usize::from(u16::from_be_bytes([high, low])) * size < FULL_CANDIDATES << u16::BITS
}

/// V1 and V2 for a candidate. The earliest date that it could have is never too far ahead: a quorum
/// has accepted the parent's, which a lying leader may have put beyond the reach of a slow clock.
fn is_in_place(Proposal { block, sync_info, .. }: &Proposal, chain: &Chain, view: &View) -> bool {
    let certified = sync_info.certified_vote(&view.committee);
    let Some(parent) = view.parent_of_candidate(certified, chain) else { return false };
    let is_valid = if view.is_loss_block_due(&parent) {
        view.admits_after_loss(block, &parent)
    } else {
        block.header().draw == parent.draw_in(view.round)
            && block.timestamp() > parent.timestamp
            && view.accepts_times_of(block, &parent)
            && (view.earliest_vote_for(block) <= view.now
                || block.timestamp() == earliest_child_of(&parent))
    };
    is_valid
        && block.is_child_of(&parent.block)
        && block.header().successor.is_none()
        && !view.suspects.banned().contains(block.header().proposer)
}
