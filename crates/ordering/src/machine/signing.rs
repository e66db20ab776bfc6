//! What ordering hears from the signer.

use std::sync::Arc;

use tidewater_protocol::{Block, Height, Now, Recipients, Share, Signature, Signed};

use super::Ordering;
use crate::handshake::Handshake;
use crate::{Action, Message, Past, Pledge, Proposal, Unsigned};

impl Ordering {
    /// Takes the answer to an [`Action::Sign`]. It has no signature if the signer refuses or is away.
    pub fn on_signed(
        &mut self,
        now: Now,
        unsigned: Unsigned,
        signature: Option<Signature>,
        actions: &mut Vec<Action>,
    ) {
        self.begin(now);
        match (unsigned, signature) {
            (Unsigned::Pledge(held), _) => {
                if self.view.safety.on_answered(&held) {
                    self.view.timing.on_sync_done(held.signed_at, now.uptime);
                    self.view.peers.note_signing_time(now.uptime.since(held.signed_at));
                }
                if let Some((pledge, signature)) = held.pledge.zip(signature) {
                    self.publish(pledge, Share { signer: self.view.me, signature });
                }
            }
            (Unsigned::Proposal(block, sync_info, ticket), Some(signature)) => {
                self.propose(Proposal { block, signature, sync_info, ticket });
            }
            (Unsigned::Ticket(round, ticket), Some(signature)) => {
                let election = self.election.iter_mut().filter(|_| round == self.view.round);
                election.for_each(|election| election.on_ticket(ticket, signature));
            }
            (_, None) => self.election.iter_mut().for_each(|election| election.on_unsigned()),
        }
        self.finish(actions);
    }

    /// Takes what the mark says now.
    pub fn on_past(&mut self, now: Now, past: Past, actions: &mut Vec<Action>) {
        let had_forgotten = self.view.safety.has_forgotten();
        self.view.safety.set_past(past);
        if had_forgotten || self.view.safety.has_forgotten() {
            self.tick(now, actions);
        }
    }

    /// S8: the mark has just been lost, so the handshake begins again.
    pub fn on_mark_lost(&mut self, now: Now) {
        self.view.safety.drop_fence();
        self.blocks.await_rejoining();
        self.view.peers.forget_pings(now.uptime);
        self.handshake = Some(Handshake::default());
    }

    /// Whether it keeps silent because it may know less than when it last signed (S7, S8).
    pub fn has_forgotten(&self) -> bool {
        self.view.safety.has_forgotten()
    }

    /// Whether it has accepted a loss, and waits for other members (S11).
    pub fn is_recovering(&self) -> bool {
        self.roll_call.awaited(&self.view).next().is_some()
    }

    /// The blocks after the last commit that it will go on from, if it has accepted a loss and has not
    /// begun to sign. It must then be told what is [held](Self::set_held).
    pub fn recovered_branch(&self) -> Option<impl Iterator<Item = &Arc<Block>>> {
        (self.handshake.is_some() && self.roll_call.calls_anybody())
            .then(|| self.blocks.chain().branch())
    }

    /// All committed blocks, and those of that branch, have their batches here up to `height` (S11).
    pub fn set_held(&mut self, height: Height) {
        self.roll_call.held = height;
    }

    /// Sends a signed pledge, and counts it like anyone else's.
    fn publish(&mut self, pledge: Pledge, share: Share) {
        let (view, out) = (&self.view, &mut self.out);
        match pledge {
            Pledge::Vote(statement, ..) => {
                let vote = Signed { statement, share };
                out.send(Recipients::All, Message::Vote(vote));
                self.votes.on_vote(vote, view, out);
            }
            Pledge::CommitVote(statement) => {
                let vote = Signed { statement, share };
                out.send(Recipients::All, Message::CommitVote(vote));
                self.votes.on_commit_vote(vote, view, out);
            }
            Pledge::Timeout(statement) => {
                self.timeouts.add(Signed { statement, share }, view.round);
                self.send_timeout();
            }
        }
    }

    fn propose(&mut self, proposal: Proposal) {
        if proposal.block.header().round != self.view.round {
            return;
        }
        self.out.send(Recipients::All, Message::Proposal(proposal.clone()));
        match (proposal.ticket, &mut self.election) {
            (Some(ticket), Some(election)) => election.enter_own(&ticket, proposal, &self.view),
            _ => self.proposer.on_proposed(proposal),
        }
    }
}
