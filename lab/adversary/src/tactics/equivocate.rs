//! Shows each half of the honest validators a chain of its own, and votes for both.
//!
//! Two copies with one key seldom disagree by chance, since a copy that has just started sits out
//! its round. So each copy also forks its own proposals on purpose. Every colluder votes, and
//! votes to commit, whatever block it sees: if two quorums could ever form, they will.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_ordering::{self as ordering, Proposal, SyncInfo};
use tidewater_protocol::{Block, BlockDigest, CommitVote, QuorumCertificate, ValidatorIndex};
use tidewater_scenario::FaultKind::Equivocate as KIND;
use tidewater_validator::Message;

use super::{Heed, Outgoing, Tactic, bid_for_lead};
use crate::Half;
use crate::liar::Liar;

const REMEMBERED: usize = 32;

#[derive(Default)]
pub struct Equivocate {
    /// Recent blocks of ours, newest first, each with the sibling that the other half got.
    siblings: VecDeque<(BlockDigest, BlockDigest)>,
    /// Recent quorum certificates, newest first, to fork from below the honest validators' lock.
    certified: VecDeque<QuorumCertificate>,
    audience_of_originals: Option<Half>,
}

impl Tactic for Equivocate {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        if let Message::Ordering(ordering::Message::Proposal(proposal)) = message {
            self.remember(&proposal.sync_info);
            if liar.colludes_with(from) {
                // A fork comes just before its original, and tells who was shown which.
                if let Some(audience) = audience_of_fork(&proposal.block) {
                    self.audience_of_originals = Some(other(audience));
                    endorse(liar, &proposal.block, audience);
                    return Heed::Swallow;
                }
                endorse(liar, &proposal.block, self.audience_of_originals.unwrap_or(Half::First));
            }
        }
        let is_strange = liar.kit.half.is_some_and(|own| liar.half(other(own)).contains(&from));
        if is_strange { Heed::Swallow } else { Heed::Pass }
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        bid_for_lead(liar, liar.me(), &mut outgoing.message);
        let own = liar.kit.half.unwrap_or(Half::First);
        if let Message::Ordering(ordering::Message::Proposal(proposal)) = &outgoing.message {
            self.remember(&proposal.sync_info);
            let fork = self.fork(liar, proposal, other(own));
            let (block, sibling) = (proposal.block.clone(), fork.block.clone());
            let mut to = liar.everyone();
            to.retain(|peer| !liar.half(own).contains(peer));
            liar.send(to, Message::Ordering(ordering::Message::Proposal(fork)));
            liar.count(KIND, "proposals forked");
            endorse(liar, &sibling, other(own));
            endorse(liar, &block, own);
        } else if liar.kit.half.is_none() {
            return;
        }
        outgoing.to.retain(|peer| !liar.half(other(own)).contains(peer));
        liar.count(KIND, "messages for one half");
    }
}

impl Equivocate {
    fn remember(&mut self, sync_info: &SyncInfo) {
        if let Some(qc) =
            sync_info.certified.as_ref().filter(|&qc| self.certified.front() != Some(qc))
        {
            self.certified.truncate(REMEMBERED);
            self.certified.push_front(qc.clone());
        }
    }

    /// A rival to `proposal`. In every other recovery round it would undo certified blocks.
    fn fork(&mut self, liar: &Liar, proposal: &Proposal, audience: Half) -> Proposal {
        let (mut header, mut sync_info) = (*proposal.block.header(), proposal.sync_info.clone());
        header.timestamp.0 = header.timestamp.0 / 1000 * 1000 + mark(audience);
        if let Some(&(_, sibling)) = self.siblings.iter().find(|(own, _)| *own == header.parent)
            && sync_info
                .certified
                .as_ref()
                .is_none_or(|qc| qc.statement.block.digest != header.parent)
        {
            header.parent = sibling;
        }
        if proposal.ticket.is_some()
            && liar.agreed_choice(header.round.0, 2) == 0
            && let Some(old) = self.certified.get(1)
        {
            let parent = old.statement.block;
            (header.parent, header.height) = (parent.digest, parent.height.next());
            let timed_out = sync_info.timed_out.clone();
            sync_info =
                Arc::new(SyncInfo { certified: Some(old.clone()), timed_out, committed: None });
        }
        // The same batches less one: a fork that changes who gets paid. It has the same statements.
        let mut body = proposal.block.body().clone();
        match body.statements.sheets.iter_mut().find(|sheet| !sheet.ordered.is_empty()) {
            Some(sheet) => sheet
                .others
                .splice(..0, sheet.ordered.pop().map(|it| it.digest().hash()))
                .for_each(drop),
            None => _ = body.bundles.pop(),
        }
        let block = Block::with_body(header, body);
        self.siblings.truncate(REMEMBERED);
        self.siblings.push_front((proposal.block.digest(), block.digest()));
        Proposal { sync_info, ..liar.swap_block(proposal, block) }
    }
}

fn other(half: Half) -> Half {
    if half == Half::First { Half::Second } else { Half::First }
}

/// The microseconds with which a fork's timestamp ends.
fn mark(audience: Half) -> u64 {
    if audience == Half::First { 998 } else { 999 }
}

fn audience_of_fork(block: &Block) -> Option<Half> {
    [Half::First, Half::Second].into_iter().find(|&half| block.timestamp().0 % 1000 == mark(half))
}

/// Votes, and votes to commit, towards the half that was shown this block.
fn endorse(liar: &mut Liar, block: &Block, audience: Half) {
    let vote = ordering::Message::Vote(liar.sign(block.vote()));
    let commit_vote = ordering::Message::CommitVote(liar.sign(CommitVote(block.reference())));
    for message in [vote, commit_vote] {
        liar.send(liar.half(audience).to_vec(), Message::Ordering(message));
    }
    liar.count(KIND, "blocks endorsed unchecked");
}
