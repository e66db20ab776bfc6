//! Batches forged transfers, sends false shares, makes up proofs, and sends whatever garbage still
//! decodes.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewater_dissemination::Message::{Push, Share};
use tidewater_ordering::Message::{Bundles, CommitVote, SyncInfo, Timeout, Vote};
use tidewater_ordering::{self as ordering, TimeoutCertificate};
use tidewater_protocol::{
    self as protocol, Block, BlockHeader, Certified, Commit, Currency, Excused, Rank, Signature,
    Statement, Transfer, TransferOrder, ValidatorIndex, codec,
};
use tidewater_scenario::FaultKind::Forge as KIND;
use tidewater_validator::{CatchUpMessage, Machine, Message, ResultsMessage};

use super::swap_data::rewrite_chain;
use super::{Heed, Outgoing, Tactic};
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(250);

/// A validator caught with a false signature is not listened to, so the thefts come first.
const DISCREET_STRIKES: u32 = 4;

#[derive(Default)]
pub struct Forge {
    strikes: u32,
    transfer: Option<Transfer>,
    block: Option<Arc<Block>>,
}

impl Tactic for Forge {
    fn hear(&mut self, liar: &mut Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        match &*message {
            Message::Dissemination(Push(batch)) if !liar.colludes_with(from) => {
                self.transfer = batch.transfers().next();
            }
            Message::Ordering(ordering::Message::Proposal(proposal)) => {
                self.block = Some(proposal.block.clone());
            }
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        if self.strikes <= DISCREET_STRIKES {
            return;
        }
        if liar.random.random_ratio(1, 6)
            && let Some(garbage) = garble(liar, &outgoing.message)
        {
            liar.send(outgoing.to.clone(), garbage);
            liar.count(KIND, "garbled messages");
        }
        let signature = match &mut outgoing.message {
            Message::CatchUp(CatchUpMessage::Reply(commits)) => {
                return rewrite_chain(liar, commits, KIND);
            }
            Message::Dissemination(Share(share)) => Some(&mut share.signature),
            Message::Ordering(Vote(vote)) => Some(&mut vote.share.signature),
            Message::Ordering(CommitVote(vote)) => Some(&mut vote.share.signature),
            Message::Ordering(Timeout { timeout, .. }) => Some(&mut timeout.share.signature),
            Message::Results(ResultsMessage::Shares(shares)) => {
                shares.first_mut().map(|signed| &mut signed.share.signature)
            }
            _ => None,
        };
        if let Some(signature) = signature.filter(|_| liar.random.random_ratio(1, 3)) {
            *signature = wrong_signature(liar);
            liar.count(KIND, "bad shares");
        }
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        self.strikes += 1;
        let is_brazen = self.strikes > DISCREET_STRIKES;
        if let Some(seen) = &self.transfer {
            let batch = liar.seal([&theft(liar, seen)]).excusing(dupes(liar));
            let certificate = counterfeit(liar, liar.bundle(vec![*batch.header()]));
            liar.publish(batch);
            if is_brazen {
                liar.send(liar.everyone(), Message::Ordering(Bundles(vec![certificate])));
            }
            liar.count(KIND, "badly signed batches");
        }
        if is_brazen && let Some(parent) = &self.block {
            let lie = false_proof(liar, parent);
            liar.send(liar.everyone(), lie);
            liar.count(KIND, "false proofs");
        }
        Some(INTERVAL)
    }
}

/// Mostly all the honest, who then sign the theft unseen. Now and then one has to look.
fn dupes(liar: &mut Liar) -> Excused {
    let members = liar.committee().members();
    let witness = ValidatorIndex(liar.random.random_range(0..4 * members.len() as u16));
    let me = liar.me();
    Excused::all_but(members.filter(|&it| it == me || it == witness || liar.colludes_with(it)))
}

/// A larger payment from the same wallet, under the signature of the one that was seen.
fn theft(liar: &Liar, seen: &Transfer) -> Transfer {
    let leg = seen.legs().next();
    let order = TransferOrder {
        network: seen.network(),
        payee: leg.map_or(seen.sender(), |leg| leg.to),
        currency: leg.map_or(Currency::USD, |leg| leg.currency),
        amount: leg.map_or(0, |leg| leg.amount).saturating_add(1 + liar.now.0 % 1000),
        reference: seen.reference(),
        deadline: seen.deadline(),
        memo: Vec::new(),
    };
    let signed_bytes = order.signed_bytes(seen.sender()).expect("there is no memo");
    Transfer::assemble(signed_bytes, &seen.signature()).expect("the layout is sound")
}

/// Either no signature at all, or a real one on something else, which only a pairing exposes.
fn wrong_signature(liar: &mut Liar) -> Signature {
    let mut signature = liar.kit.signer.sign_message(b"something else");
    if liar.random.random() {
        liar.random.fill(&mut signature.0[..]);
    }
    signature
}

/// Our own signature, passed off as a quorum's or honestly labelled and too few.
fn counterfeit<S: Statement>(liar: &mut Liar, statement: S) -> Certified<S> {
    let signed = liar.sign(statement);
    let named = if liar.random.random() { liar.committee().quorum() } else { 0 };
    let signers = liar.committee().members().take(named).chain([liar.me()]).collect();
    Certified { statement: signed.statement, signers, signature: signed.share.signature }
}

/// Claims that a block which nobody has seen is certified or final, or that its round timed out.
fn false_proof(liar: &mut Liar, parent: &Block) -> Message {
    let round = parent.header().round + liar.random.random_range(0..3) * 500;
    let header = BlockHeader {
        round,
        height: parent.height().next(),
        parent: parent.digest(),
        timestamp: liar.now,
        date: None,
        proposer: liar.me(),
        successor: Some(liar.me()),
        draw: parent.header().draw,
    };
    let block = Arc::new(Block::new(header, Vec::new()));
    let proof = counterfeit(liar, protocol::CommitVote(block.reference()));
    let mut sync_info = ordering::SyncInfo::default();
    match liar.random.random_range(0..4) {
        0 => sync_info.certified = Some(counterfeit(liar, block.vote())),
        1 => sync_info.committed = Some(proof),
        2 => {
            // One signer, counted once for each rank that it reports.
            let report = |height| {
                let highest = Rank { height: protocol::Height(height), ..Rank::default() };
                let signed = liar.sign(ordering::Timeout { round, highest });
                let (signers, signature) =
                    ([liar.me()].into_iter().collect(), signed.share.signature);
                Certified { statement: signed.statement, signers, signature }
            };
            let groups = (0..liar.committee().quorum() as u64).map(report).collect();
            sync_info.timed_out = Some(TimeoutCertificate { round, groups });
        }
        _ => {
            let commit = Commit { blocks: vec![block], proof };
            return Message::CatchUp(CatchUpMessage::Reply(vec![commit]));
        }
    }
    Message::Ordering(SyncInfo(Arc::new(sync_info)))
}

/// Overwrites a few bytes, preferring the extremes that make arithmetic overflow.
fn garble(liar: &mut Liar, message: &Message) -> Option<Message> {
    let mut bytes = codec::encode(message);
    let start = liar.random.random_range(0..bytes.len().min(256));
    let length = 1 << liar.random.random_range(0..4);
    let filler = [0x00, 0xff, 0xff, liar.random.random()][liar.random.random_range(0..4)];
    bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = filler);
    codec::decode(&bytes).ok().filter(|garbled| garbled != message)
}
