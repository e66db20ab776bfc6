//! Choosing a proposer when the leader has failed (L5).
//!
//! Everyone proposes. A BLS signature is unique, so nobody can choose a ticket,
//! and nobody can foresee another's. Crashed and silent validators draw none.
//! Liars can foresee their own, so draws are numbered by failed rounds and not by
//! all rounds: a leader could close rounds until its friends' luck was due.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshSerialize;
use tidewater_protocol::{
    Block, BlockRef, Digest, Kind, Signature, SignerSet, Statement, Threshold, ValidatorIndex,
};

use crate::Proposal;

/// What a validator signs to draw its lot: the number of the draw. Like every
/// statement it names the network, which is fixed only after all keys are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Ticket(pub u64);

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
#[derive(Debug, Default)]
pub(crate) struct Lottery {
    entered: SignerSet,
    candidates: BTreeMap<(Digest, ValidatorIndex), Proposal>,
}

impl Lottery {
    /// Takes a proposer's first candidate.
    pub fn enter(&mut self, ticket: &Signature, proposal: Proposal) {
        let proposer = proposal.block.header().proposer;
        if self.entered.insert(proposer) {
            self.candidates.insert((Ticket::lot(ticket), proposer), proposal);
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
        self.candidates.retain(|&(_, candidate), _| candidate != proposer);
    }
}
