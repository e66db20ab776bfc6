//! Who the validators are, and how many of them it takes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::{
    BlockDigest, BlockRef, Configuration, Currency, CurrencyRules, Digest, Epoch, Genesis,
    GenesisError, Handover, Height, NetworkId, Parameters, Round, Statement, Threshold, Timestamp,
    Transfer, TransferError, ValidatorIndex, ValidatorPublicKey, Verified, Verifier,
};

/// One epoch's checked configuration, in the form that the protocol uses.
#[derive(derive_more::Debug)]
#[debug("Committee({} on {network:?})", self.size())]
pub struct Committee {
    genesis_hash: Digest,
    network: NetworkId,
    /// The signing keys in genesis.
    founding_keys: Arc<BTreeSet<ValidatorPublicKey>>,
    epoch: Epoch,
    configuration: Configuration,
    root: BlockRef,
    root_timestamp: Timestamp,
    earlier_results: Option<Digest>,
    pub(crate) root_date: Option<Timestamp>,
    /// The limit on deadlines in the epoch before.
    former_deadline_ahead: Duration,
    verifier: Box<dyn Verifier>,
}

impl Committee {
    /// The largest committee.
    pub const MAX_SIZE: usize = 1_024;

    /// The committee of `genesis`, with signatures judged by `verifier`.
    /// Real networks use [`Genesis::committee`].
    pub fn new(genesis: &Genesis, verifier: Box<dyn Verifier>) -> Self {
        let genesis_hash = genesis.hash();
        Self {
            genesis_hash,
            network: genesis.network(),
            founding_keys: Arc::new(genesis.validators.iter().map(|it| it.public_key).collect()),
            epoch: Epoch(0),
            configuration: genesis.configuration(),
            root: BlockRef {
                round: Round(0),
                height: Height(0),
                digest: BlockDigest(genesis_hash.0),
            },
            root_timestamp: Timestamp(0),
            earlier_results: None,
            root_date: None,
            former_deadline_ahead: Duration::ZERO,
            verifier,
        }
    }

    /// The next committee, which `handover` names. The caller vouches for the
    /// handover; [`Epochs`](crate::Epochs) verifies one.
    pub fn after(&self, handover: &Handover) -> Result<Self, GenesisError> {
        self.later(handover, self.parameters())
    }

    /// The same for any later epoch, given the parameters of the one before that.
    pub(crate) fn later(
        &self,
        handover: &Handover,
        former: &Parameters,
    ) -> Result<Self, GenesisError> {
        let Handover { epoch, last, configuration, results_root } = handover.clone();
        Ok(Self {
            genesis_hash: self.genesis_hash,
            network: self.network,
            founding_keys: self.founding_keys.clone(),
            epoch,
            verifier: self.verifier.for_members(&configuration.validators)?,
            configuration,
            root: BlockRef { round: Round(0), height: last.height, digest: last.block },
            root_timestamp: last.timestamp,
            earlier_results: results_root,
            root_date: last.date,
            former_deadline_ahead: former.max_deadline_ahead(),
        })
    }

    /// The hash of the genesis that it came from.
    pub fn genesis_hash(&self) -> Digest {
        self.genesis_hash
    }

    /// The block that this epoch extends: genesis, or the last block of the epoch before. It is
    /// final without any proof, and counts as of round 0.
    pub fn root(&self) -> BlockRef {
        self.root
    }

    /// The timestamp of [`Self::root`]. That of genesis is zero.
    pub fn root_timestamp(&self) -> Timestamp {
        self.root_timestamp
    }

    /// The [results root](Handover::results_root) of the handover that began this epoch.
    pub fn earlier_results(&self) -> Option<Digest> {
        self.earlier_results
    }

    /// The members and the rules.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// The network that every signature names.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// The epoch that every validator signature names.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The limits.
    pub fn parameters(&self) -> &Parameters {
        &self.configuration.parameters
    }

    /// The furthest deadline that a transfer may have at `now`. A limit that an amendment has
    /// lowered is honoured for its own length once more, for the transfers under way (G14).
    pub fn latest_deadline(&self, now: Timestamp) -> Timestamp {
        let former = self.former_deadline_ahead;
        let honoured = now.min(self.root_timestamp + former) + former;
        honoured.max(now + self.parameters().max_deadline_ahead())
    }

    /// The rules of every currency that the network carries.
    pub fn currencies(&self) -> &[CurrencyRules] {
        &self.configuration.currencies
    }

    /// The rules of one currency, if the network carries it.
    pub fn currency(&self, currency: Currency) -> Option<&CurrencyRules> {
        self.currencies().iter().find(|rules| rules.currency == currency)
    }

    /// How many validators there are: n.
    pub fn size(&self) -> usize {
        self.configuration.validators.len()
    }

    /// Every validator.
    pub fn members(&self) -> impl ExactSizeIterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.size() as u16).map(ValidatorIndex)
    }

    /// Whether there is such a validator.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        validator.as_usize() < self.size()
    }

    /// Whether the validator's signing key is in genesis, and so is older than the network's id.
    pub fn has_founding_key(&self, validator: ValidatorIndex) -> bool {
        let member = self.configuration.validators.get(validator.as_usize());
        member.is_some_and(|it| self.founding_keys.contains(&it.public_key))
    }

    /// How many validators may crash or lie: f.
    pub fn max_faulty(&self) -> usize {
        self.configuration.max_faulty()
    }

    /// The fewest validators of which any two sets share an honest one. This
    /// is 2f+1 when n is 3f+1, and more than that for the sizes in between.
    pub fn quorum(&self) -> usize {
        self.configuration.quorum()
    }

    /// The fewest validators among which one is sure to be honest: f+1.
    pub fn one_honest(&self) -> usize {
        self.max_faulty() + 1
    }

    /// How many signers a threshold takes.
    pub fn required(&self, threshold: Threshold) -> usize {
        match threshold {
            Threshold::OneHonest => self.one_honest(),
            Threshold::Quorum => self.quorum(),
        }
    }

    /// The bytes that a validator signs to make `statement`. They name the
    /// network, the epoch and the kind, so a signature means only one thing.
    pub fn message<S: Statement>(&self, statement: &S) -> Vec<u8> {
        statement.message(self.network, self.epoch)
    }

    /// What judges signatures.
    pub fn verifier(&self) -> &dyn Verifier {
        &*self.verifier
    }

    /// Checks transfers' fields and signatures, and answers for each in turn.
    /// Signatures are checked together unless one is bad. That is slow, and so never goes without
    /// a [`TransferError::BadSignature`]: the signatures beside a faulty field are not looked at.
    pub fn verify_transfers(
        &self,
        transfers: Vec<Transfer>,
    ) -> Vec<Result<Verified<Transfer>, TransferError>> {
        let check = |transfer: Transfer| transfer.check_fields(self).map(|()| transfer);
        let checked: Vec<_> = transfers.into_iter().map(check).collect();
        let fit: Vec<_> = checked.iter().flatten().cloned().collect();
        let all_signed = self.verifier.verify_transfers(&fit);
        let verify = |checked: Result<Transfer, TransferError>| {
            let transfer = checked?;
            if all_signed || self.verifier.verify_transfers(std::slice::from_ref(&transfer)) {
                Ok(Verified::assume(transfer))
            } else {
                Err(TransferError::BadSignature)
            }
        };
        checked.into_iter().map(verify).collect()
    }

    /// Whether every signature on these transfers is true, whichever epoch's rules admitted them.
    pub fn are_signed(&self, transfers: &[Transfer]) -> bool {
        transfers.is_empty() || self.verifier.verify_transfers(transfers)
    }
}
