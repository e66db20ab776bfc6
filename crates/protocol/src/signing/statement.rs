//! The things that validators sign.

use borsh::BorshSerialize;

use crate::{Committee, Epoch, NetworkId, SignatureError, SignerSet, codec};

/// Every kind of thing that a validator signs. The kind is part of the signed
/// bytes, and this one list keeps two kinds from sharing a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
#[borsh(use_discriminant = true)]
pub enum Kind {
    /// A batch is on the signer's disk.
    BatchStored = 1,
    /// A vote for a block.
    Vote = 2,
    /// A vote to commit a block.
    CommitVote = 3,
    /// Giving up on a round.
    Timeout = 4,
    /// A lot drawn for the right to propose in an election.
    Ticket = 5,
    /// A block's results.
    Results = 6,
    /// A transfer passed its deadline without entering the log.
    Expired = 7,
    /// A wallet's balance.
    Balance = 8,
    /// The ledger's whole state at some height.
    Snapshot = 9,
    /// A leader's or a candidate's block.
    Proposal = 10,
    /// The end of an epoch, and the configuration of the next.
    Handover = 11,
    /// The state after a cut, and all history and results up to it.
    Seal = 12,
    /// The batches of a bundle are on the signer's disk.
    BundleStored = 13,
    /// A wallet's keys and other settings.
    Settings = 16,
    /// The signer's latest height, in answer to a client's challenge.
    LatestHeight = 17,
    /// What is in force and pending, in answer to a client's challenge.
    LatestGovernance = 18,
    /// How many transfers have debited an account.
    DebitCount = 19,
    /// How much of a currency is in circulation.
    Supply = 20,
    /// Whether a hold is open.
    HoldStatus = 21,
    /// Whether an account is frozen.
    FreezeStatus = 22,
    /// The head of a wallet's book.
    BookStatus = 23,
    /// The books and accounts of many wallets.
    SurveyStatus = 24,
}

/// How many signers make a statement certain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threshold {
    /// f+1: enough for a fact that any honest validator would report alike.
    OneHonest,
    /// 2f+1: needed for a decision, since no two quorums can disagree.
    Quorum,
}

/// Something that validators sign.
pub trait Statement: BorshSerialize {
    /// Which kind it is.
    const KIND: Kind;
    /// How many signers certify it, unless [`Self::threshold`] says otherwise.
    const THRESHOLD: Threshold = Threshold::Quorum;
    /// Whether a signature names the signer's epoch (H3). If not, it always names epoch 0.
    const IS_BOUND_TO_EPOCH: bool = true;

    /// The bytes that are signed to make it in `epoch`.
    fn message(&self, network: NetworkId, epoch: Epoch) -> Vec<u8> {
        let epoch = if Self::IS_BOUND_TO_EPOCH { epoch } else { Epoch(0) };
        codec::encode(&(network, epoch, Self::KIND, self))
    }

    /// How many signers certify this one.
    fn threshold(&self) -> Threshold {
        Self::THRESHOLD
    }

    /// Whether these signers, who are enough in number, are also the right ones.
    fn is_vouched_for_by(&self, _signers: &SignerSet, _committee: &Committee) -> bool {
        true
    }

    /// Checks that these signers would certify it.
    fn check_signers(&self, set: &SignerSet, committee: &Committee) -> Result<(), SignatureError> {
        let (signers, required) = (set.len(), committee.required(self.threshold()));
        if signers < required {
            return Err(SignatureError::TooFewSigners { signers, required });
        }
        self.is_vouched_for_by(set, committee).then_some(()).ok_or(SignatureError::TooFewCheckers)
    }
}
