//! Giving up on a round, alone and as a quorum.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Certified, Claim, Committee, Kind, Rank, Round, SignatureError, Signed, SignerSet, Statement,
    Tally, Threshold, Verified, codec,
};

/// "I will sign no more votes or commit votes up to this round" (S3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The round given up.
    pub round: Round,
    /// The rank of the signer's highest quorum certificate.
    pub highest: Rank,
}

impl Statement for Timeout {
    const KIND: Kind = Kind::Timeout;
    const THRESHOLD: Threshold = Threshold::Quorum;
}

/// A quorum's timeouts for one round: a TC.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    /// The round given up.
    pub round: Round,
    /// The timeouts, summed for each rank reported. No group need be a quorum by itself.
    #[borsh(deserialize_with = "codec::read_list")]
    pub groups: Vec<Certified<Timeout>>,
}

impl TimeoutCertificate {
    /// Makes a TC of the good ones among `timeouts`, if they are a quorum. The senders of the
    /// others join `liars`. Both happen in one go, or each liar in turn could spoil a second try.
    pub(crate) fn assemble(
        round: Round,
        timeouts: &[Signed<Timeout>],
        committee: &Committee,
        liars: &mut SignerSet,
    ) -> Option<Verified<Self>> {
        let mut tallies = BTreeMap::new();
        for &Signed { statement, share } in timeouts {
            tallies.entry(statement).or_insert_with(|| Tally::new(statement)).add(share);
        }
        let groups = tallies.values_mut().filter_map(|tally| tally.true_sum(committee, liars));
        let tc = Self { round, groups: groups.collect() };
        tc.check_signers(committee).is_ok().then(|| Verified::assume(tc))
    }

    /// The highest rank that any signer reported. No block of this round or an
    /// earlier one that ranks higher can ever be committed by its own commit votes.
    pub fn highest(&self) -> Rank {
        self.groups.iter().map(|group| group.statement.highest).max().unwrap_or_default()
    }

    /// Checks that a quorum of distinct validators gave up on this very round.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, SignatureError> {
        self.check_signers(committee)?;
        let claim = |group: &Certified<Timeout>| Claim {
            signers: group.signers.clone(),
            message: committee.message(&group.statement),
            signature: group.signature,
        };
        let claims: Vec<_> = self.groups.iter().map(claim).collect();
        if !committee.verifier().verify(&claims) {
            return Err(SignatureError::Invalid);
        }
        Ok(Verified::assume(self))
    }

    fn check_signers(&self, committee: &Committee) -> Result<(), SignatureError> {
        let mut signers = SignerSet::default();
        for group in &self.groups {
            let is_sound = group.statement.round == self.round
                && !group.signers.is_empty()
                && group.signers.iter().all(|signer| signers.insert(signer));
            if !is_sound {
                return Err(SignatureError::Invalid);
            }
        }
        let (signers, required) = (signers.len(), committee.quorum());
        if signers < required {
            return Err(SignatureError::TooFewSigners { signers, required });
        }
        Ok(())
    }
}
