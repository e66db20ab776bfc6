//! Handovers made by hand, for those who only verify them.

use tidewater_protocol::{
    BlockDigest, BlockResults, Certified, CertifiedHandover, Committee, Digest, Handover, Height,
    Position, Share, Statement, ValidatorIndex,
};

use crate::{START, TestNetwork};

impl TestNetwork {
    /// The share of the validator that has this index in any epoch's committee.
    pub fn share_in(&self, committee: &Committee, index: u16, statement: &impl Statement) -> Share {
        let (member, generation) =
            self.identify(&committee.configuration().validators[usize::from(index)]);
        self.signer_for(member, generation, ValidatorIndex(index)).share(committee, statement)
    }

    /// `statement`, signed by the validators that have these indices in any epoch's committee.
    pub fn signed_in<S: Statement>(
        &self,
        committee: &Committee,
        statement: S,
        indices: impl IntoIterator<Item = u16>,
    ) -> Certified<S> {
        let shares = indices.into_iter().map(|index| self.share_in(committee, index, &statement));
        let (signers, signatures): (Vec<_>, Vec<_>) =
            shares.map(|share| (share.signer, share.signature)).unzip();
        let signature = committee.verifier().aggregate(&signatures).expect("somebody signs");
        Certified { statement, signers: signers.into_iter().collect(), signature }
    }

    /// `statement`, signed by just enough of any epoch's committee.
    pub fn certify_in<S: Statement>(&self, committee: &Committee, statement: S) -> Certified<S> {
        let required = committee.required(statement.threshold());
        self.signed_in(committee, statement, 0..required as u16)
    }

    /// Ends the epoch of `committee` after a made-up block at `height`, and seats the members with
    /// these numbers. `change` sees the handover before it is signed.
    pub fn hand_over(
        &self,
        committee: &Committee,
        height: u64,
        members: &[u16],
        change: impl FnOnce(&mut Handover),
    ) -> CertifiedHandover {
        let mut configuration = committee.configuration().clone();
        configuration.validators = members.iter().map(|&it| self.applicant(it, 0).member).collect();
        let last = BlockResults {
            height: Height(height),
            block: BlockDigest([height as u8; 32]),
            timestamp: START,
            date: None,
            first_position: Position(height),
            entry_count: 1,
            root: Digest::default(),
        };
        let results_root = committee.configuration().rules().seals.then(|| last.leaf());
        let mut handover =
            Handover { epoch: committee.epoch().next(), last, configuration, results_root };
        change(&mut handover);
        self.certify_in(committee, handover)
    }
}
