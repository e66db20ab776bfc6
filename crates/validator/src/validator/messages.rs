//! Which part hears of each message, and who may send which.

use tidewater_dissemination as dissemination;
use tidewater_protocol::{Uptime, ValidatorIndex};

use super::Validator;
use crate::{
    Action, CatchUpMessage, HandoverMessage, HistoryMessage, Message, ReadIndexMessage,
    ResultsMessage, SealMessage,
};

impl Validator {
    /// Anyone who is connected may ask for things. Only members' answers are heard, and only a
    /// member hears what members say to agree (H6).
    pub(super) fn on_message(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        message: Message,
        actions: &mut Vec<Action>,
    ) {
        match message {
            Message::CatchUp(CatchUpMessage::Request(from)) => {
                self.chain_server.on_request(peer, from, actions);
            }
            Message::CatchUp(CatchUpMessage::AncestorsRequest(heights)) => {
                self.chain_server.on_ancestors_request(peer, heights, actions);
            }
            Message::Results(ResultsMessage::Request(heights)) if heights.is_empty() => {
                self.frontier.on_question(now, peer, actions);
            }
            Message::Results(ResultsMessage::Request(heights)) => {
                self.results_server.on_request(peer, &heights, actions);
            }
            Message::History(HistoryMessage::Request(request)) => {
                self.history_server.on_request(peer, request, actions);
            }
            Message::Seal(SealMessage::Request(cuts)) => self.seals.on_request(peer, cuts, actions),
            Message::Uplink(message) => self.uplink.on_message(now, peer, message, actions),
            // The timekeeper or the node has had it.
            Message::Clocks(_) | Message::Loss(_) | Message::Notice(_) => {}
            Message::History(HistoryMessage::PartWanted(part)) => {
                self.history_server.on_part_wanted(now, peer, part, actions);
            }
            Message::History(HistoryMessage::SlicesWanted(request)) => {
                self.slices.on_wanted(now, peer, request, &self.history_server.allowance, actions);
            }
            message if self.committee.contains(peer) => {
                self.on_members(now, peer, message, actions)
            }
            message => self.on_guests(now, peer, message),
        }
    }

    fn on_guests(&mut self, now: Uptime, guest: ValidatorIndex, message: Message) {
        let out = &mut self.from_dissemination;
        match message {
            Message::ReadIndex(ReadIndexMessage::Request(poll)) => {
                self.read_index.on_question(guest, poll);
            }
            Message::Dissemination(dissemination::Message::Fetch(headers)) => {
                self.dissemination.on_guest_fetch(self.now, guest, &headers, out);
            }
            Message::Handover(HandoverMessage::Declaration(it)) if self.ordering.is_some() => {
                let accepted = self.declarations.accept(now, guest, it);
                self.dissemination.enqueue(self.now, Vec::from_iter(accepted), out);
            }
            _ => {}
        }
    }

    fn on_history(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        message: HistoryMessage,
        actions: &mut Vec<Action>,
    ) {
        match message {
            HistoryMessage::Reply(reply) => self.joiner.on_reply(now, peer, reply, actions),
            HistoryMessage::Part(part, excerpt) => {
                self.parts.on_answer(now, peer, (part, excerpt), actions);
            }
            HistoryMessage::Slices(request, slices) => {
                self.slices.on_answer(peer, (request, slices), actions);
            }
            HistoryMessage::Whole(is_whole) => self.wholeness.on_claim(now, peer, is_whole),
            HistoryMessage::TurnWanted { attempt, first } => {
                // With a link down, we may take part only thanks to the asker's votes.
                let mut voters = self.votes.voters(now);
                voters.insert(self.me);
                voters.remove(peer);
                let can_take_part =
                    self.hindrance().is_none() && voters.len() >= self.committee.quorum();
                self.wholeness.on_turn_wanted(now, peer, (attempt, first), can_take_part, actions);
            }
            // C11: a peer may not know that its votes fail.
            HistoryMessage::Staying(_) | HistoryMessage::Reviewing(_)
                if !self.votes.voters(now).contains(peer) => {}
            HistoryMessage::Staying(attempt) => self.wholeness.turn.on_staying(peer, attempt),
            HistoryMessage::Reviewing(attempt) => self.wholeness.turn.on_reviewing(peer, attempt),
            HistoryMessage::Request(_)
            | HistoryMessage::PartWanted(_)
            | HistoryMessage::SlicesWanted(_) => {}
        }
    }

    fn on_members(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        message: Message,
        actions: &mut Vec<Action>,
    ) {
        use dissemination::Message::{Decline, HandOff, Served};
        use tidewater_ordering::Message::{CommitVote, Vote};
        if matches!(message, Message::Ordering(Vote(_) | CommitVote(_))) {
            self.votes.on_vote(now, peer);
        }
        if let Message::Ordering(CommitVote(vote)) = &message {
            self.prefix.on_vote(now, peer, vote, actions);
        }
        match message {
            Message::Dissemination(HandOff(parcel)) if self.is_stopping => {
                actions.push(Action::send_to(peer, Message::Dissemination(Decline(parcel.number))));
            }
            Message::Dissemination(it)
                if self.ordering.is_some() || matches!(it, Served { .. }) =>
            {
                self.dissemination.on_message(self.now, peer, it, &mut self.from_dissemination);
            }
            // With no room for more commits we act as if cut off, and catch up later.
            Message::Ordering(message) if self.has_room() => {
                self.dissemination.on_heard(now, peer);
                self.order(|ordering, now, out| ordering.on_message(now, peer, message, out));
            }
            Message::CatchUp(CatchUpMessage::Reply(commits)) => {
                self.catch_up.on_reply(now, peer, commits, self.committed_height(), actions);
            }
            Message::CatchUp(CatchUpMessage::Ancestors(blocks)) => {
                let committed = self.chain.committed().height;
                let blocks = self.ancestors.on_reply(now, peer, blocks, committed);
                self.on_ended_blocks(&blocks, actions);
            }
            Message::Results(ResultsMessage::Shares(shares)) => {
                self.results.on_shares(now, peer, shares, actions);
            }
            Message::Results(ResultsMessage::Progress(progress)) => {
                self.frontier.on_answer(now, peer, progress);
            }
            Message::Results(ResultsMessage::Certificates(certificates)) => {
                self.results.on_certificates(peer, certificates, actions);
            }
            Message::Seal(SealMessage::Share(share)) => self.seals.on_share(peer, *share, actions),
            Message::Seal(SealMessage::Sealed(seal)) => self.seals.on_sealed(peer, *seal, actions),
            Message::History(message) => self.on_history(now, peer, message, actions),
            Message::ReadIndex(ReadIndexMessage::Request(poll)) => {
                self.read_index.on_question(peer, poll)
            }
            Message::ReadIndex(ReadIndexMessage::Reply(poll, height)) => {
                self.read_index.on_reply(peer, poll, height);
                self.on_witness(peer, poll, height);
            }
            Message::Handover(HandoverMessage::Share(share)) => self.handover.on_share(peer, share),
            Message::Handover(HandoverMessage::Statement(bytes)) => self.on_statement(peer, &bytes),
            _ => {}
        }
    }
}
