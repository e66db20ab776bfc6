//! How one committee names the next, so that trust in genesis carries over to every epoch.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockResults, Certified, Committee, Configuration, Digest, Epoch, GenesisError, Height, Kind,
    Receipt, ReceiptError, ResultsVote, SignatureError, Statement, Timestamp, TransferId, Verified,
    codec,
};

/// "I have synced this block. It is the last of my epoch, and this comes next."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The epoch that begins. The committee of the one before signs.
    pub epoch: Epoch,
    /// The last block of the epoch that ends, and its results.
    pub last: BlockResults,
    /// The configuration of the epoch that begins.
    pub configuration: Configuration,
    /// The [root over the results](crate::Seal::results_root) of all blocks up to `last`. A committee
    /// of version 1 signed none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub results_root: Option<Digest>,
}

/// Announces a results root. No handover begins epoch 0.
const ROOT_MARKER: [u8; 4] = [0; 4];

impl BorshSerialize for Handover {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(root) = self.results_root {
            BorshSerialize::serialize(&(ROOT_MARKER, root), writer)?;
        }
        BorshSerialize::serialize(&(self.epoch, self.last, &self.configuration), writer)
    }
}

impl BorshDeserialize for Handover {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (results_root, (epoch, last, configuration)) =
            codec::read_with_addition(reader, ROOT_MARKER, Digest::deserialize_reader)?;
        Ok(Self { epoch, last, configuration, results_root })
    }
}

impl Statement for Handover {
    const KIND: Kind = Kind::Handover;
}

/// A handover, signed by a quorum of the committee that it ends.
pub type CertifiedHandover = Certified<Handover>;

/// Why a handover is not believed.
#[derive(Debug, thiserror::Error)]
pub enum HandoverError {
    /// It is not the next one.
    #[error("the handover begins epoch {found}, but the next epoch is {expected}")]
    WrongEpoch {
        /// The epoch that it begins.
        found: Epoch,
        /// The epoch after the newest that is known.
        expected: Epoch,
    },
    /// A quorum of the committee before it did not sign it.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// It names keys that cannot be used.
    #[error(transparent)]
    Configuration(#[from] GenesisError),
    /// It lacks a results root, or has one that its signers' version does not know.
    #[error("the handover's results root does not fit the version of the epoch that it ends")]
    WrongVersion,
    /// Another valid handover begins the same epoch.
    #[error("two valid handovers begin epoch {0}, so one of them is forged")]
    Rival(Epoch),
}

/// Every epoch from a trusted one to the newest that is known. Each handover has been verified.
#[derive(Clone, Debug)]
pub struct Epochs {
    first: Arc<Committee>,
    handovers: Vec<Arc<CertifiedHandover>>,
    hashes: Vec<Digest>,
    newest: Arc<Committee>,
}

impl Epochs {
    /// Starts from the committee of genesis, or from a later one that is trusted.
    pub fn new(first: Arc<Committee>) -> Self {
        Self { newest: first.clone(), first, handovers: Vec::new(), hashes: Vec::new() }
    }

    /// The committee that it starts from.
    pub fn first(&self) -> &Arc<Committee> {
        &self.first
    }

    /// Takes handovers that were verified before they were stored. It builds only the newest
    /// committee, so that a start takes no longer after a thousand epochs.
    pub fn assume(first: Arc<Committee>, handovers: Vec<CertifiedHandover>) -> Self {
        let epoch = handovers.last().map_or(first.epoch(), |it| it.statement.epoch);
        let mut epochs = Self::new(first);
        handovers.into_iter().for_each(|it| epochs.push(it));
        let newest = epochs.committee(epoch).expect("it was verified before it was stored");
        Self { newest, ..epochs }
    }

    /// Verifies the next handover, and moves on to the epoch that it begins.
    pub fn extend(&mut self, handover: CertifiedHandover) -> Result<(), HandoverError> {
        let (found, expected) = (handover.statement.epoch, self.newest.epoch().next());
        if found != expected {
            return Err(HandoverError::WrongEpoch { found, expected });
        }
        if handover.statement.results_root.is_some() != self.newest.configuration().rules().seals {
            return Err(HandoverError::WrongVersion);
        }
        handover.check(&self.newest)?;
        self.newest = Arc::new(self.newest.after(&handover.statement)?);
        self.push(handover);
        Ok(())
    }

    fn push(&mut self, handover: CertifiedHandover) {
        let previous = self.hashes.last().copied().unwrap_or_default();
        let hashed = ("tidewater handover", self.first.network(), previous, &handover.statement);
        self.hashes.push(Digest::sha256(&codec::encode(&hashed)));
        self.handovers.push(Arc::new(handover));
    }

    /// The committee of the newest epoch. Only its answers are to be believed.
    pub fn newest(&self) -> &Arc<Committee> {
        &self.newest
    }

    /// The handovers that begin the epochs after `epoch`, oldest first.
    pub fn handovers_after(&self, epoch: Epoch) -> &[Arc<CertifiedHandover>] {
        &self.handovers[self.handovers.partition_point(|it| it.statement.epoch <= epoch)..]
    }

    /// Each handover's hash, oldest first: what people compare, so as to start from that handover
    /// instead of from genesis.
    ///
    /// It covers the hash before it. The signatures do not, so retired keys could otherwise put
    /// epochs of their own making in front of a true handover.
    pub fn hashes(&self) -> impl Iterator<Item = Digest> {
        self.hashes.iter().copied()
    }

    /// The [hash](Self::hashes) of the handover that begins `epoch`.
    pub fn hash_of(&self, epoch: Epoch) -> Option<Digest> {
        let place = self.handovers.binary_search_by_key(&epoch, |it| it.statement.epoch);
        place.ok().map(|place| self.hashes[place])
    }

    /// Whether one of the handovers has this [hash](Self::hashes).
    pub fn includes(&self, hash: Digest) -> bool {
        self.hashes.contains(&hash)
    }

    /// The epoch that the handover with this [hash](Self::hashes) begins. That of genesis names epoch 0.
    pub fn epoch_of(&self, hash: Digest) -> Option<Epoch> {
        let place = self.hashes.iter().position(|&it| it == hash);
        let begun = place.map(|place| self.handovers[place].statement.epoch);
        begun.or((hash == self.first.genesis_hash()).then_some(Epoch(0)))
    }

    /// The committee of any known epoch. For a past one this takes milliseconds, so keep it.
    pub fn committee(&self, epoch: Epoch) -> Option<Arc<Committee>> {
        if let Some(kept) = [&self.newest, &self.first].into_iter().find(|it| it.epoch() == epoch) {
            return Some(kept.clone());
        }
        let place = self.handovers.iter().position(|it| it.statement.epoch == epoch)?;
        let before =
            self.handovers[..place].last().map(|it| &it.statement.configuration.parameters);
        let former = before.unwrap_or(self.first.parameters());
        self.first.later(&self.handovers[place].statement, former).ok().map(Arc::new)
    }

    /// Checks a receipt that was saved in any known epoch. Once that epoch has ended, it must lie
    /// under a handover's root, or it [needs renewal](ReceiptError::NeedsRenewal).
    ///
    /// Handovers of version 1 have no root. Until a later one has, their epochs' signatures count.
    pub fn verify_saved(
        &self,
        id: TransferId,
        receipt: Receipt,
    ) -> Result<Verified<Receipt>, ReceiptError> {
        let ResultsVote { results, epoch, .. } = receipt.results.statement;
        let committee = self.witnesses_of(id, epoch)?;
        let is_too_late = self.end_of(epoch).is_some_and(|end| results.timestamp > end);
        if self.epoch_at(results.height) > epoch || is_too_late {
            return Err(ReceiptError::EndedEpoch(epoch));
        }
        let receipt = receipt.verify(id, &committee)?;
        if !receipt.results.is_under_handover() {
            self.check_signatures_count(epoch)?;
        }
        Ok(receipt)
    }

    /// Fails if a handover's results root covers `epoch`. Its signatures then prove nothing.
    pub fn check_signatures_count(&self, epoch: Epoch) -> Result<(), ReceiptError> {
        let root = self.handovers_after(epoch).last().and_then(|it| it.statement.results_root);
        root.map_or(Ok(()), |_| Err(ReceiptError::NeedsRenewal(epoch)))
    }

    /// The committee of `epoch`, unless the deadline in `id` shows that the transfer was made after
    /// that epoch had ended. So retired keys can prove nothing about later transfers.
    pub fn witnesses_of(
        &self,
        id: TransferId,
        epoch: Epoch,
    ) -> Result<Arc<Committee>, ReceiptError> {
        let committee = self.committee(epoch).ok_or(ReceiptError::UnknownEpoch(epoch))?;
        let ahead = committee.parameters().max_deadline_ahead();
        match self.end_of(epoch) {
            Some(end) if id.deadline() > end + ahead => Err(ReceiptError::EndedEpoch(epoch)),
            _ => Ok(committee),
        }
    }

    fn end_of(&self, epoch: Epoch) -> Option<Timestamp> {
        self.handovers_after(epoch).first().map(|it| it.statement.last.timestamp)
    }

    /// The epoch of the block at `height`, as far as the known handovers tell.
    pub fn epoch_at(&self, height: Height) -> Epoch {
        self.handover_before(height).map_or(self.first.epoch(), |it| it.epoch)
    }

    /// The configuration of that epoch.
    pub fn configuration_at(&self, height: Height) -> &Configuration {
        self.handover_before(height).map_or(self.first.configuration(), |it| &it.configuration)
    }

    fn handover_before(&self, height: Height) -> Option<&Handover> {
        let handovers = self.handovers.iter().map(|it| &it.statement);
        handovers.take_while(|it| it.last.height < height).last()
    }
}
