//! The proof that a voting key is needed no more. An erasure cannot be undone, so no mistake of a
//! validator must be enough for one.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    CertifiedHandover, Claim, Configuration, Epoch, LinkKey, Member, NetworkId, ProductionVerifier,
    Statement, Verifier,
};

/// A handover, and the committee that signed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    /// The configuration of the epoch that has ended.
    pub ended: Configuration,
    /// What ended it.
    pub handover: CertifiedHandover,
}

impl Retirement {
    /// The link keys that a quorum of their own committee has left out of the next one.
    pub(crate) fn keys(&self, network: NetworkId) -> Vec<LinkKey> {
        let (next, is_certified) =
            (&self.handover.statement.configuration.validators, self.is_certified(network));
        let is_retired =
            |it: &&Member| is_certified && next.iter().all(|kept| kept.link_key != it.link_key);
        self.ended.validators.iter().filter(is_retired).map(|it| it.link_key).collect()
    }

    fn is_certified(&self, network: NetworkId) -> bool {
        let CertifiedHandover { statement, signers, signature } = &self.handover;
        let message = statement.message(network, Epoch(statement.epoch.0.saturating_sub(1)));
        let claim = Claim { signers: signers.clone(), message, signature: *signature };
        // The network has checked their proofs of possession, which differ for later keys.
        let verifier =
            ProductionVerifier::new(&[]).and_then(|it| it.for_members(&self.ended.validators));
        verifier.is_ok_and(|it| it.verify(&[claim])) && signers.len() >= self.ended.quorum()
    }
}
