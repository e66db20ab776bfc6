//! The steps that follow every input, in the order in which one can enable the next.

use std::sync::Arc;

use tidewater_protocol::{Block, Recipients, ValidatorIndex};

use super::{Ordering, contenders};
use crate::election::Election;
use crate::job::Task;
use crate::leader_watch::Findings;
use crate::proposer::Proposer;
use crate::timing::{MAX_UNPROVEN, RESEND};
use crate::{Action, Message, Proposal, SyncInfo, VotingRecord};

impl Ordering {
    /// Takes every step that is possible now, and works out when the next will be.
    pub(super) fn advance(&mut self) {
        self.out.clear_alarms();
        self.ping();
        self.sync_inbox.check(&self.votes, &self.view, &mut self.out);
        self.enter_round();
        self.place_proposals();
        self.blocks.commit(&self.view, &mut self.out);
        self.elect();
        self.vote();
        self.pool.advance(self.blocks.chain(), &self.view, &mut self.out);
        self.lead();
        self.view.leave_known_at().into_iter().for_each(|at| _ = self.out.is_due(at));
        self.probe();
        self.watch_leader();
        self.timeouts.check(&self.view, &mut self.out);
        self.blocks.fetch(&self.view, &mut self.out);
    }

    /// Pings, and ends the handshake once a quorum has answered (S6), or after a loss all (S11).
    fn ping(&mut self) {
        let view = &mut self.view;
        let is_waiting = self.handshake.is_some() || view.safety.has_forgotten();
        let interval = if is_waiting { RESEND } else { view.peers.interval() };
        let has_pinged = view.peers.ping(view.clocks, interval, &mut self.out);
        let is_informed = self.roll_call.is_over(view);
        let ended = self.handshake.take_if(|it| is_informed && it.is_complete(view));
        let has_woken = ended.is_some();
        if has_pinged || has_woken || !view.timing.is_quorum_in_reach() {
            view.timing.on_measured(view.peers.measure(view.now).map(|it| it.usual));
        }
        match ended {
            Some(handshake) if handshake.is_needless(view) => view.safety.go_on(),
            Some(_) => view.safety.wake(),
            None => {}
        }
        if has_woken {
            view.note_shown_blocks(self.blocks.chain());
        }
        let is_fenced = view.safety.fence().is_some_and(|fence| view.round <= fence);
        if (has_pinged || has_woken) && is_fenced && view.safety.has_forgotten() {
            self.out.send(Recipients::All, Message::Abstention(view.round));
        }
        if has_pinged && self.votes.reopen_final(&self.view) {
            self.vote_for_final();
        }
    }

    /// L9: nobody can extend the last final block until it has a QC again.
    fn vote_for_final(&mut self) {
        let (chain, view) = (self.blocks.chain(), &mut self.view);
        let last = chain.committed();
        if last.rank() == view.sync_info().committed_rank()
            && let Some(block) = chain.get((last.height, last.digest))
            && let Some(record) = view.safety.vote_for_final(block, view.now)
        {
            self.out.push(Action::Persist(record));
        }
    }

    /// L1: brings the round and its leader into line with the certificates.
    fn enter_round(&mut self) {
        let (sync_info, was_electing) = (self.view.sync_info(), self.view.is_electing());
        let (round, has_failed) = (sync_info.round(), sync_info.timed_out.is_some());
        let leader = (!has_failed).then(|| self.view.safety.certified().next_proposer);
        let old_round = std::mem::replace(&mut self.view.round, round);
        let old_leader = std::mem::replace(&mut self.view.leader, leader);
        if round != old_round {
            self.start_round();
            if !has_failed && leader != old_leader {
                self.succession.on_lead_passed(&self.view);
            }
        }
        // A round may be both closed and timed out. Then the timeout counts, whichever came first.
        if has_failed && self.election.is_none() {
            let was_watching = self.view.safety.fence().is_some_and(|fence| old_round > fence);
            self.failed_rounds += u64::from(was_watching);
            let blamed = old_leader.filter(|_| was_watching && round == old_round.next());
            self.start_election(blamed, was_electing);
        }
    }

    fn start_round(&mut self) {
        (self.election, self.view.election_began_at) = (None, None);
        let view = &self.view;
        self.proposer = Proposer::new(view.now);
        self.watch.on_new_round(view);
        self.pool.bundles.on_new_round(view);
        self.slots.on_new_round(&mut self.blocks, view);
        self.blocks.on_new_round();
        self.timeouts.on_new_round(view.round);
        self.votes.forget_settled(view);
    }

    fn start_election(&mut self, blamed: Option<ValidatorIndex>, was_electing: bool) {
        let view = &mut self.view;
        let last_committed = view.sync_info().committed_rank().round;
        view.timing.set_rounds_without_commit(view.round.0.saturating_sub(last_committed.0));
        view.election_began_at = Some(view.now);
        self.succession.on_election(blamed, was_electing, view.now);
        let draw = view.safety.certified().draw_in(view.round);
        self.pool.bundles.on_election(draw);
        self.watch.on_election(draw, view);
        // L5: the leader that has failed sits out this one election. Validators can differ on who
        // that is, and a longer bar would split every vote for as long as it lasted.
        let barred = blamed.filter(|_| view.committee.max_faulty() > 0);
        self.election = Some(Election::new(barred));
    }

    fn place_proposals(&mut self) {
        for proposal in self.proposals.take_all() {
            if let Some(early) = self.place(proposal) {
                self.proposals.push(early);
            }
        }
    }

    /// Puts a proposal where it belongs, or returns it if that cannot be told yet.
    fn place(&mut self, proposal: Proposal) -> Option<Proposal> {
        let (view, rank) = (&self.view, proposal.block.reference().rank());
        let certified = view.sync_info().certified_rank();
        if rank <= certified {
            self.blocks.on_late_block(&proposal.block, view);
        } else if rank.round != view.round {
            return (rank.round > view.round).then_some(proposal);
        } else if let Some(ticket) = proposal.ticket {
            let Some(election) = &mut self.election else { return Some(proposal) };
            election.enter(&ticket, proposal, view);
        } else if view.leader.is_none() || rank.height > view.certified_height() + MAX_UNPROVEN {
            return Some(proposal);
        } else {
            self.slots.on_proposal(&proposal, &mut self.blocks, view);
        }
        None
    }

    /// L5: stands as a candidate, and votes for the best one.
    fn elect(&mut self) {
        let (view, out) = (&self.view, &mut self.out);
        let Some(election) = self.election.as_mut().filter(|_| view.leader.is_none()) else {
            return;
        };
        if view.vote_in_round().is_some() || !view.takes_part() {
            return election.keep_backed(&self.votes, &mut self.blocks, view);
        }
        election.stand(&mut self.blocks, &self.pool, view, out);
        election.announce(view, out);
        if let Some((candidate, parent)) = election.take_favourite(&mut self.blocks, view)
            && let Some(record) =
                self.view.safety.vote_for_candidate(&candidate, parent, self.view.now)
        {
            return self.on_voted_unslotted(&candidate.block, record);
        }
        election.check(&self.votes, &self.pool, self.blocks.chain(), &self.view, out);
    }

    /// Votes for the leader's blocks, one after another, without waiting for their QCs.
    fn vote(&mut self) {
        self.slots.take_backed(&self.votes, &mut self.blocks, &self.view);
        self.slots.check(&self.pool, &self.view, &mut self.out);
        while self.blocks.follow(self.view.tip().block, &self.view).is_ok()
            && !self.view.is_loss_block_due(&self.view.tip())
        {
            match self.slots.next_to_vote_for(self.blocks.chain(), &self.view, &mut self.out) {
                Ok(Some(block)) => match self.view.safety.vote(&block, self.view.now) {
                    Some(record) => self.on_voted(&block, record),
                    None => return,
                },
                Ok(None) => return,
                Err(leader) => {
                    self.suspect(leader);
                    return self.vote();
                }
            }
        }
    }

    fn lead(&mut self) {
        if !self.has_followed() || self.view.is_loss_block_due(&self.view.tip()) {
            return;
        }
        if self.timeouts.has_anyone_given_up() {
            self.proposer.ask_for_closing();
        }
        let view = &self.view;
        let contenders = || contenders(&self.blocks, &self.votes, &self.timeouts, view);
        let successor = || self.succession.successor(contenders, view);
        let (pool, chain) = (&mut self.pool, self.blocks.chain());
        if let Some(block) = self.proposer.next_block(pool, chain, successor, view, &mut self.out)
            && let Some(record) = self.view.safety.vote(&block, self.view.now)
        {
            self.proposer.propose(block.clone(), &self.view, &mut self.out);
            self.pool.collector.on_proposed();
            self.pool.stater.on_proposal(&block, &self.view);
            self.on_voted_unslotted(&block, record);
            let followed = self.blocks.follow(block.reference(), &self.view);
            followed.expect("the block is a child of the tip");
        }
    }

    /// Whether the branch ends at the tip.
    fn has_followed(&self) -> bool {
        self.blocks.chain().tip() == self.view.tip().block
    }

    fn on_voted(&mut self, block: &Arc<Block>, record: VotingRecord) {
        self.out.push(Action::Persist(record));
        self.out.push(Action::Voted(block.clone()));
        self.watch.on_voted(block, &self.view);
        self.pool.stater.on_progress(block.reference().rank());
        self.blocks.on_voted(block, &self.view, &mut self.out);
    }

    /// For a candidate or a block of our own, all of whose proofs have been verified here.
    fn on_voted_unslotted(&mut self, block: &Arc<Block>, record: VotingRecord) {
        self.blocks.insert(block);
        self.on_voted(block, record);
        self.out.push(Action::Named(block.clone()));
        self.out.push(Action::Seen(block.clone()));
    }

    /// With the leader silent there is nothing to check, and so nothing to show that the machine
    /// is no longer slow. Verifying our own certificates again does, and so does one more sync.
    fn probe(&mut self) {
        if !self.out.has_running_jobs() && self.out.is_due(self.view.timing.probe_at()) {
            self.out.run(Task::Probe(SyncInfo::clone(self.view.sync_info())));
        }
        if !self.view.safety.is_syncing() && self.out.is_due(self.view.timing.sync_probe_at()) {
            let record = self.view.safety.probe(self.view.now);
            record.into_iter().for_each(|record| self.out.push(Action::Persist(record)));
        }
    }

    fn watch_leader(&mut self) {
        if self.view.safety.fence().is_none() {
            return;
        }
        if self.watch.has_timed_out() {
            if self.watch.is_resend_due(&self.view, &mut self.out) {
                self.watch.on_timed_out(&self.view, &mut self.out);
                self.send_timeout();
                let is_signed = self.timeouts.has_given_up(self.view.me, self.view.round);
                if !is_signed && !self.view.safety.is_syncing() {
                    self.time_out();
                }
            }
            return;
        }
        let findings = Findings {
            chain: self.blocks.chain(),
            votes: &self.votes,
            timeouts: &self.timeouts,
            is_lagging: self.blocks.is_lagging(&self.view),
            has_followed: self.has_followed(),
            has_seen_invalid_block: self.slots.has_invalid_backed_block(),
            is_clock_behind: self.slots.is_clock_behind(&self.votes, &self.view),
        };
        let is_over = self.watch.review(findings, &mut self.pool, &self.view, &mut self.out);
        if is_over || self.view.safety.sits_out(self.view.round) {
            self.time_out();
        }
    }

    fn time_out(&mut self) {
        if let Some(record) = self.view.safety.time_out(self.view.now) {
            self.out.push(Action::Persist(record));
            self.watch.on_timed_out(&self.view, &mut self.out);
        }
    }

    pub(super) fn send_timeout(&mut self) {
        if let Some(timeout) = self.timeouts.own_message(&self.view) {
            let own = self.pool.bundles.own(&self.view);
            own.for_each(|message| self.out.send(Recipients::All, message));
            self.out.send(Recipients::All, timeout);
        }
    }

    pub(super) fn suspect(&mut self, liar: ValidatorIndex) {
        self.view.suspects.ban(liar, self.view.now);
        self.pool.collector.forget(liar);
        self.pool.bundles.forget(liar);
        self.sync_inbox.forget(liar);
        self.timeouts.forget(liar);
        self.proposals.forget(liar);
    }
}
