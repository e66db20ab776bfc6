//! Withholds its batches, and answers every request promptly with something else.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedMutRandom;
use tidewater_dissemination::Message::Served;
use tidewater_ordering::Message::Blocks;
use tidewater_protocol::{Batch, BatchHeader, Block, Commit};
use tidewater_scenario::FaultKind::{self, SwapData as KIND};
use tidewater_validator::{
    CatchUpMessage, HistoryMessage, HistoryReply, Message, ResultsMessage, SealMessage,
};

use super::withhold::hoard;
use super::{Outgoing, Tactic};
use crate::liar::Liar;

pub struct SwapData;

impl Tactic for SwapData {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        hoard(liar, outgoing, KIND);
        if outgoing.to.iter().all(|&peer| liar.colludes_with(peer)) {
            return;
        }
        match &mut outgoing.message {
            Message::Dissemination(Served { batches, .. }) => {
                for batch in batches {
                    *batch = look_alike(batch);
                    liar.count(KIND, "batches swapped");
                }
            }
            Message::Ordering(Blocks(blocks)) => swap_one(liar, blocks, KIND),
            Message::CatchUp(CatchUpMessage::Reply(commits)) => rewrite_chain(liar, commits, KIND),
            Message::Results(ResultsMessage::Certificates(certificates)) => {
                for certificate in certificates {
                    certificate.statement.results.root.0[0] ^= 1;
                    liar.count(KIND, "results swapped");
                }
            }
            Message::Seal(SealMessage::Sealed(certified)) => {
                certified.statement.seal.history_root.0[0] ^= 1;
                liar.count(KIND, "seals swapped");
            }
            Message::History(HistoryMessage::Part(_, Some(excerpt))) => {
                excerpt.0.choose_mut(&mut liar.random).into_iter().for_each(|byte| *byte ^= 1);
                liar.count(KIND, "history swapped");
            }
            Message::History(HistoryMessage::Slices(_, slices)) => {
                for slice in slices {
                    slice.pages.choose_mut(&mut liar.random).into_iter().for_each(|it| *it ^= 1);
                    liar.count(KIND, "pieces swapped");
                }
            }
            Message::History(HistoryMessage::Reply(reply)) => rewrite_history(liar, reply),
            _ => {}
        }
    }
}

/// Decodes and is well signed, with the same author and lifetime, but is not what was certified.
fn look_alike(batch: &Batch) -> Batch {
    let BatchHeader { author, not_before, expiry, .. } = *batch.header();
    let mut transfers: Vec<_> = batch.transfers().collect();
    match &transfers[..] {
        [only] => transfers.push(only.clone()),
        _ => transfers.reverse(),
    }
    Batch::seal(author, not_before, expiry, &transfers).in_epoch(batch.header().epoch)
}

/// Mostly swaps a commit's tip, and then all fits together but the signature on its proof.
pub(super) fn rewrite_chain(liar: &mut Liar, commits: &mut [Commit], kind: FaultKind) {
    if let Some(Commit { blocks, proof }) = commits.choose_mut(&mut liar.random) {
        let first = if liar.random.random_ratio(3, 4) { blocks.len().saturating_sub(1) } else { 0 };
        swap_one(liar, &mut blocks[first..], kind);
        proof.statement.0 = blocks.last().map_or(proof.statement.0, |tip| tip.reference());
    }
}

/// Makes one block skip its batches.
fn swap_one(liar: &mut Liar, blocks: &mut [Arc<Block>], kind: FaultKind) {
    if !blocks.is_empty() {
        let block = &mut blocks[liar.random.random_range(0..blocks.len())];
        let mut header = *block.header();
        header.timestamp.0 += u64::from(*block.body() == Default::default());
        *block = Arc::new(Block::new(header, Vec::new()));
        liar.count(kind, "blocks swapped");
    }
}

/// Vouches for a newer checkpoint that does not exist, and for true ones, whose files it then swaps.
fn rewrite_history(liar: &mut Liar, reply: &mut HistoryReply) {
    let bytes = match reply {
        HistoryReply::Offers(offers) => {
            if let Some(mut invented) = offers.first().copied() {
                invented.height = invented.height.next();
                offers.pop_if(|_| liar.random.random());
                offers.insert(0, invented);
            }
            None
        }
        HistoryReply::Description(description) => {
            description.manifest.files.choose_mut(&mut liar.random).map(|file| &mut file.hash.0)
        }
    };
    if let Some(byte) = bytes.and_then(|bytes| bytes.choose_mut(&mut liar.random)) {
        *byte ^= 1;
        liar.count(KIND, "history swapped");
    }
}
