//! Batches theft, spoils its shares, makes up proofs, and sends whatever garbage still decodes.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use tidewater_dissemination::Message::{Push, Shares};
use tidewater_ordering::Message::{Certificates, CommitVote, SyncInfo, Timeout, Vote};
use tidewater_ordering::{self as ordering, TimeoutCertificate};
use tidewater_protocol::{
    self as protocol, Block, BlockHeader, Certified, Commit, Currency, Excused, Rank, Signature,
    Statement, Transfer, TransferOrder, ValidatorIndex, codec,
};
use tidewater_scenario::FaultKind::Forge as KIND;
use tidewater_validator::{CatchUpMessage, Machine, Message, ResultsMessage};

use super::swap_data::rewrite_chain;
use super::{Heed, Outgoing, Tactic};
use crate::attacker::Attacker;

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
    fn hear(
        &mut self,
        attacker: &mut Attacker,
        from: ValidatorIndex,
        message: &mut Message,
    ) -> Heed {
        match &*message {
            Message::Dissemination(Push(batch)) if !attacker.colludes_with(from) => {
                self.transfer = batch.transfers().next();
            }
            Message::Ordering(ordering::Message::Proposal(proposal)) => {
                self.block = Some(proposal.block.clone());
            }
            _ => {}
        }
        Heed::Pass
    }

    fn say(&mut self, attacker: &mut Attacker, outgoing: &mut Outgoing) {
        if self.strikes <= DISCREET_STRIKES {
            return;
        }
        if attacker.random.random_ratio(1, 6)
            && let Some(garbage) = garble(attacker, &outgoing.message)
        {
            attacker.send(outgoing.to.clone(), garbage);
            attacker.count(KIND, "garbled messages");
        }
        let signature = match &mut outgoing.message {
            Message::CatchUp(CatchUpMessage::Reply(commits)) => {
                return rewrite_chain(attacker, commits, KIND);
            }
            Message::Dissemination(Shares(shares)) => shares.first_mut().map(|s| &mut s.signature),
            Message::Ordering(Vote(vote)) => Some(&mut vote.share.signature),
            Message::Ordering(CommitVote(vote)) => Some(&mut vote.share.signature),
            Message::Ordering(Timeout { timeout, .. }) => Some(&mut timeout.share.signature),
            Message::Results(ResultsMessage::Shares(shares)) => {
                shares.first_mut().map(|signed| &mut signed.share.signature)
            }
            _ => None,
        };
        if let Some(signature) = signature.filter(|_| attacker.random.random_ratio(1, 3)) {
            *signature = wrong_signature(attacker);
            attacker.count(KIND, "bad shares");
        }
    }

    fn strike(&mut self, attacker: &mut Attacker, _: &dyn Machine) -> Option<Duration> {
        self.strikes += 1;
        let is_brazen = self.strikes > DISCREET_STRIKES;
        if let Some(seen) = &self.transfer {
            let batch = attacker.seal([&theft(attacker, seen)]).excusing(dupes(attacker));
            let certificate = counterfeit(attacker, *batch.header());
            attacker.publish(batch);
            if is_brazen {
                attacker
                    .send(attacker.everyone(), Message::Ordering(Certificates(vec![certificate])));
            }
            attacker.count(KIND, "badly signed batches");
        }
        if is_brazen && let Some(parent) = &self.block {
            let lie = false_proof(attacker, parent);
            attacker.send(attacker.everyone(), lie);
            attacker.count(KIND, "false proofs");
        }
        Some(INTERVAL)
    }
}

/// Mostly all the honest, who then sign the theft unseen. Now and then one has to look.
fn dupes(attacker: &mut Attacker) -> Excused {
    let members = attacker.committee().members();
    let witness = ValidatorIndex(attacker.random.random_range(0..4 * members.len() as u16));
    let me = attacker.me();
    Excused::all_but(members.filter(|&it| it == me || it == witness || attacker.colludes_with(it)))
}

/// A larger payment from the same wallet, under the signature of the one that was seen.
fn theft(attacker: &Attacker, seen: &Transfer) -> Transfer {
    let leg = seen.legs().next();
    let order = TransferOrder {
        network: seen.network(),
        payee: leg.map_or(seen.sender(), |leg| leg.to),
        currency: leg.map_or(Currency::USD, |leg| leg.currency),
        amount: leg.map_or(0, |leg| leg.amount).saturating_add(1 + attacker.now.0 % 1000),
        reference: seen.reference(),
        deadline: seen.deadline(),
        memo: Vec::new(),
    };
    let signed_bytes = order.signed_bytes(seen.sender()).expect("there is no memo");
    Transfer::assemble(signed_bytes, &seen.signature()).expect("the layout is sound")
}

/// Either no signature at all, or a real one on something else, which only a pairing exposes.
fn wrong_signature(attacker: &mut Attacker) -> Signature {
    let mut signature = attacker.kit.signer.sign_message(b"something else");
    if attacker.random.random() {
        attacker.random.fill(&mut signature.0[..]);
    }
    signature
}

/// Our own signature, passed off as a quorum's or honestly labelled and too few.
fn counterfeit<S: Statement>(attacker: &mut Attacker, statement: S) -> Certified<S> {
    let signed = attacker.sign(statement);
    let named = if attacker.random.random() { attacker.committee().quorum() } else { 0 };
    let signers = attacker.committee().members().take(named).chain([attacker.me()]).collect();
    Certified { statement: signed.statement, signers, signature: signed.share.signature }
}

/// Claims that a block which nobody has seen is certified or final, or that its round timed out.
fn false_proof(attacker: &mut Attacker, parent: &Block) -> Message {
    let round = parent.header().round + attacker.random.random_range(0..3) * 500;
    let header = BlockHeader {
        round,
        height: parent.height().next(),
        parent: parent.digest(),
        timestamp: attacker.now,
        proposer: attacker.me(),
        successor: Some(attacker.me()),
        draw: parent.header().draw,
    };
    let block = Arc::new(Block::new(header, Vec::new()));
    let proof = counterfeit(attacker, protocol::CommitVote(block.reference()));
    let mut sync_info = ordering::SyncInfo::default();
    match attacker.random.random_range(0..4) {
        0 => sync_info.certified = Some(counterfeit(attacker, block.vote())),
        1 => sync_info.committed = Some(proof),
        2 => {
            // One signer, counted once for each rank that it reports.
            let report = |height| {
                let highest = Rank { height: protocol::Height(height), ..Rank::default() };
                let signed = attacker.sign(ordering::Timeout { round, highest });
                let (signers, signature) =
                    ([attacker.me()].into_iter().collect(), signed.share.signature);
                Certified { statement: signed.statement, signers, signature }
            };
            let groups = (0..attacker.committee().quorum() as u64).map(report).collect();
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
fn garble(attacker: &mut Attacker, message: &Message) -> Option<Message> {
    let mut bytes = codec::encode(message);
    let start = attacker.random.random_range(0..bytes.len().min(256));
    let length = 1 << attacker.random.random_range(0..4);
    let filler = [0x00, 0xff, 0xff, attacker.random.random()][attacker.random.random_range(0..4)];
    bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = filler);
    codec::decode(&bytes).ok().filter(|garbled| garbled != message)
}
