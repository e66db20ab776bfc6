//! Says again, in a new epoch, what was said in the one before.
//!
//! Links drop the frames of an ended epoch, so the liar wraps them anew. It also pushes its old
//! batches, which were committed: a validator that took one would erase it when it expired. And
//! as leader it proposes statements and bundles of the old committee.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_dissemination::Message::Push;
use tidewater_ordering::Message::{
    Blocks, Bundles, CommitVote, Proposal, Statement, SyncInfo, Vote,
};
use tidewater_protocol::{Block, ValidatorIndex};
use tidewater_scenario::FaultKind::ReplayOldEpoch as KIND;
use tidewater_validator::{Machine, Message};

use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(100);
const MESSAGES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct ReplayOldEpoch {
    /// The last that was heard and said before this epoch.
    old: Option<Vec<Message>>,
}

impl Tactic for ReplayOldEpoch {
    fn hear(&mut self, liar: &mut Liar, _: ValidatorIndex, message: &mut Message) -> Heed {
        keep_proofs(liar, message);
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        keep_proofs(liar, &outgoing.message);
        if let Message::Dissemination(Push(_))
        | Message::Results(_)
        | Message::Handover(_)
        | Message::ReadIndex(_)
        | Message::Ordering(Vote(_) | CommitVote(_) | Statement { .. }) = &outgoing.message
        {
            liar.plot.keep(liar.committee().epoch(), outgoing.message.clone());
        }
        let stale = self.old.iter().flatten().find_map(|old| match old {
            Message::Ordering(Blocks(blocks)) => blocks.first(),
            _ => None,
        });
        if let (Message::Ordering(Proposal(proposal)), Some(stale)) = (&mut outgoing.message, stale)
        {
            let block = Block::with_body(*proposal.block.header(), stale.body().clone());
            *proposal = liar.swap_block(proposal, block);
            liar.count(KIND, "old certificates proposed");
        }
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let epoch = liar.committee().epoch();
        let old = self.old.get_or_insert_with(|| liar.plot.kept_before(epoch));
        for message in old.sample(&mut liar.random, MESSAGES_AT_ONCE) {
            liar.send(liar.everyone(), message.clone());
            liar.count(KIND, "messages of an ended epoch");
        }
        (!old.is_empty()).then_some(INTERVAL)
    }
}

/// Of what others say, it keeps only what anyone may pass on. A vote under another's name would get
/// it banned before its old proofs were looked at.
fn keep_proofs(liar: &Liar, message: &Message) {
    let Message::Ordering(Proposal(proposal)) = message else { return };
    let keep = |proofs| liar.plot.keep(liar.committee().epoch(), Message::Ordering(proofs));
    keep(SyncInfo(proposal.sync_info.clone()));
    if !proposal.block.batches().is_empty() {
        keep(Blocks(vec![proposal.block.clone()]));
    }
    if let bundles @ [_, ..] = &proposal.block.body().bundles[..] {
        keep(Bundles(bundles.iter().map(|it| it.certificate.clone()).collect()));
    }
}
