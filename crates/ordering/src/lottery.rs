//! Choosing a proposer when the leader has failed (L5).
//!
//! Everyone proposes. A BLS signature is unique, so nobody can choose a ticket,
//! and nobody can foresee another's. Crashed and silent validators draw none.
//!
//! Luck has no limit, though, and a few liars can win many rounds in a row. So in a
//! small committee the first place goes round instead, and they win f at most.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshSerialize;
use tidewater_protocol::{
    Block, BlockRef, Committee, Digest, Kind, Round, Signature, SignerSet, Statement, Threshold,
    ValidatorIndex,
};

use crate::Proposal;

/// Taking turns is better than luck while all the faulty can waste a round each within P6's limit.
const MOST_FAULTY_FOR_TURNS: usize = 3;

/// What a validator signs to draw its lot for a recovery round. Like every
/// statement it names the network, which is fixed only after all keys are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Ticket(pub Round);

impl Statement for Ticket {
    const KIND: Kind = Kind::Ticket;
    const THRESHOLD: Threshold = Threshold::OneHonest;
}

impl Ticket {
    /// The lot that a signature draws. The lowest wins.
    pub fn lot(signature: &Signature) -> Digest {
        Digest::of("ticket", signature)
    }
}

/// One recovery round's candidates, at most one from each validator, ranked but unchecked.
#[derive(Debug)]
pub(crate) struct Lottery {
    /// Those who go before all others in this round, whatever their lots, best first.
    turns: Vec<ValidatorIndex>,
    entered: SignerSet,
    candidates: BTreeMap<(usize, Digest, ValidatorIndex), Proposal>,
}

impl Lottery {
    pub fn new(committee: &Committee, round: Round) -> Self {
        let mut turns = Vec::new();
        if committee.max_faulty() <= MOST_FAULTY_FOR_TURNS {
            // Shuffled, since neighbours in genesis are likely to fail together.
            turns.extend(committee.members());
            turns.sort_by_cached_key(|member| Digest::of("turn", &(committee.network(), member)));
            turns.rotate_left((round.0 % committee.size() as u64) as usize);
        }
        Self { turns, entered: SignerSet::default(), candidates: BTreeMap::new() }
    }

    /// Takes a proposer's first candidate.
    pub fn enter(&mut self, ticket: &Signature, proposal: Proposal) {
        let proposer = proposal.block.header().proposer;
        if self.entered.insert(proposer) {
            let turn = self.turns.iter().take_while(|&&ahead| ahead != proposer).count();
            self.candidates.insert((turn, Ticket::lot(ticket), proposer), proposal);
        }
    }

    pub fn entered(&self) -> &SignerSet {
        &self.entered
    }

    pub fn block(&self, wanted: &BlockRef) -> Option<&Arc<Block>> {
        let mut blocks = self.candidates.values().map(|candidate| &candidate.block);
        blocks.find(|block| block.digest() == wanted.digest)
    }

    /// The candidates that are left, best first.
    pub fn ranked(&self) -> impl Iterator<Item = &Proposal> {
        self.candidates.values()
    }

    /// Takes out a candidate that has had its chance.
    pub fn withdraw(&mut self, proposer: ValidatorIndex) {
        self.candidates.retain(|&(.., candidate), _| candidate != proposer);
    }
}
