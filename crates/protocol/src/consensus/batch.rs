//! Transfers in bulk, and the proof that enough validators hold them.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::{self, byte_string};
use crate::consensus::payload::Payload;
use crate::{
    Certified, Committee, Digest, Epoch, Kind, SignerSet, Statement, Threshold, Timestamp,
    Transfer, TransferError, TransferId, ValidatorIndex,
};

byte_string! {
    /// A batch's name: the hash of its header, which covers its payload, and then its expiry.
    /// The expiry tells a validator where in years of history to look for the batch.
    BatchDigest, 40
}

impl BatchDigest {
    /// Sorts before every other.
    pub const MIN: Self = Self([0; 40]);

    /// The batch's expiry.
    pub fn expiry(&self) -> Timestamp {
        Timestamp(u64::from_le_bytes(*self.0.last_chunk().expect("it ends with the expiry")))
    }
}

/// Proof that a quorum signed a batch's header, so that at least f+1 honest
/// validators hold the batch, and one has checked its client signatures.
pub type Certificate = Certified<BatchHeader>;

/// What a validator signs about a batch. The signature says: this batch is synced to my disk, where
/// it stays permanently if it is committed, and otherwise until I have committed a block later than
/// its expiry. Unless I am excused, I have checked that every transfer is signed by its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    /// The only epoch whose blocks may name it, and in which `author` means anything.
    pub epoch: Epoch,
    /// Who made the batch, and whose quota it uses.
    pub author: ValidatorIndex,
    /// The earliest timestamp of a block that may name it.
    pub not_before: Timestamp,
    /// The latest timestamp of a block that may name it.
    pub expiry: Timestamp,
    /// How many transfers the payload holds.
    pub transfer_count: u32,
    /// The sum of their [weights](Transfer::weight), which is what quotas count.
    pub weight: u32,
    /// The payload's size.
    pub size_bytes: u32,
    /// The payload's BLAKE3 hash.
    pub payload_digest: Digest,
    /// Who may sign without checking the senders' signatures.
    pub excused: Excused,
}

/// The validators that a batch's author excuses from checking its client signatures. The
/// default is nobody. Validator `i` is bit `i % 128`, so a header has one size in any committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Excused(u128);

impl Excused {
    /// In a larger committee than this, several validators share a bit.
    pub const PLACES: usize = u128::BITS as usize;

    /// Every validator.
    pub const ALL: Self = Self(u128::MAX);

    /// These validators, and any that share their bits.
    pub fn only(validators: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        Self(validators.into_iter().fold(0, |bits, validator| bits | Self::bit(validator)))
    }

    /// Everyone but these validators and any that share their bits.
    pub fn all_but(validators: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        Self(!Self::only(validators).0)
    }

    /// Whether the validator is excused.
    pub fn contains(self, validator: ValidatorIndex) -> bool {
        self.0 & Self::bit(validator) != 0
    }

    fn bit(validator: ValidatorIndex) -> u128 {
        1 << (validator.as_usize() % Self::PLACES)
    }
}

impl Statement for BatchHeader {
    const KIND: Kind = Kind::BatchStored;
    const THRESHOLD: Threshold = Threshold::Quorum;

    /// One of f+1 checkers is honest, so every transfer is well signed.
    fn is_vouched_for_by(&self, signers: &SignerSet, committee: &Committee) -> bool {
        let checkers = signers.iter().filter(|&signer| !self.excused.contains(signer));
        checkers.count() >= committee.one_honest()
    }
}

impl BatchHeader {
    /// The batch's name.
    pub fn digest(&self) -> BatchDigest {
        let mut name = BatchDigest::MIN;
        let (hash, expiry) = name.0.split_at_mut(size_of::<Digest>());
        hash.copy_from_slice(&Digest::of("batch", self).0);
        expiry.copy_from_slice(&self.expiry.0.to_le_bytes());
        name
    }

    /// Whether a block with this timestamp may name the batch.
    pub fn is_in_force_at(&self, timestamp: Timestamp) -> bool {
        (self.not_before..=self.expiry).contains(&timestamp)
    }

    /// Checks the header against the limits that genesis sets.
    pub fn check_limits(&self, committee: &Committee) -> Result<(), BatchError> {
        let parameters = committee.parameters();
        let latest_expiry = self.not_before + parameters.max_batch_lifetime();
        // It may weigh as much as a full batch of plain transfers. One entry alone may weigh more.
        let most_weight = parameters.max_batch_bytes / Transfer::MIN_BYTES as u32;
        let is_too_large = self.size_bytes > parameters.max_batch_bytes
            || (self.transfer_count > 1 && self.weight > most_weight);
        if self.epoch != committee.epoch() {
            Err(BatchError::OtherEpoch)
        } else if !committee.contains(self.author) {
            Err(BatchError::UnknownAuthor)
        } else if self.transfer_count == 0 || is_too_large {
            Err(BatchError::Size)
        } else if !(self.not_before..=latest_expiry).contains(&self.expiry) {
            Err(BatchError::Lifetime)
        } else {
            Ok(())
        }
    }
}

/// Why a batch must not be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// It was made for another epoch.
    #[error("the batch belongs to another epoch")]
    OtherEpoch,
    /// The author is not in the committee.
    #[error("the author is not a validator")]
    UnknownAuthor,
    /// It is empty or over the limit.
    #[error("the batch is empty or too large")]
    Size,
    /// It expires before it begins, or lives too long.
    #[error("the batch's lifetime is negative or too long")]
    Lifetime,
    /// The payload is not the one that the header describes.
    #[error("the payload does not match the header")]
    PayloadMismatch,
    /// A bundle names it twice, or is by another author.
    #[error("a bundle names a batch twice, or one of another author")]
    Misbundled,
    /// A transfer would have to be remembered for too long.
    #[error("a transfer's deadline is too far ahead")]
    DeadlineTooFar,
    /// A transfer is unacceptable in itself.
    #[error(transparent)]
    Transfer(#[from] TransferError),
}

/// A header and its payload: transfers, back to back.
///
/// Every way of making one, decoding included, checks that the payload is
/// well laid out and is the one that the header describes. Cloning shares it.
/// Only the weight of governance entries is left to [`Self::check_fields`]: they must be decoded
/// to be weighed, and by then their author has been charged.
#[derive(Clone)]
pub struct Batch {
    header: BatchHeader,
    digest: BatchDigest,
    payload: Arc<Payload>,
}

impl Batch {
    /// Hints add at most one part in so many to a payload, which the links' rates leave room for.
    const PAYLOAD_PER_HINT_BYTE: usize = 6;

    /// Packs transfers into a new batch, of epoch 0 unless [`Self::in_epoch`] follows.
    pub fn seal<'a>(
        author: ValidatorIndex,
        not_before: Timestamp,
        expiry: Timestamp,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Self {
        let parts: Vec<&[u8]> = transfers.into_iter().map(|transfer| &**transfer.bytes()).collect();
        let weight: usize = parts.iter().map(|part| Transfer::weigh(part)).sum();
        let payload = Bytes::from(parts.concat());
        let header = BatchHeader {
            epoch: Epoch(0),
            author,
            not_before,
            expiry,
            transfer_count: parts.len().try_into().expect("batches are small"),
            weight: weight.try_into().expect("batches are small"),
            size_bytes: payload.len().try_into().expect("batches are small"),
            payload_digest: Digest::blake3(&payload),
            excused: Excused::default(),
        };
        let payload = Payload::parse(payload, header.transfer_count, Bytes::new());
        Self { header, digest: header.digest(), payload: payload.expect("each is a transfer") }
    }

    /// Takes the [`Self::ids`] from a caller that has them already, and must be sure of them.
    pub fn named(self, ids: &[TransferId]) -> Self {
        debug_assert!(self.views().map(|transfer| transfer.id()).eq(ids.iter().copied()));
        self.payload.ids.get_or_init(|| ids.into());
        self
    }

    /// The same transfers in a batch, with another name, that excuses these validators.
    pub fn excusing(self, excused: Excused) -> Self {
        let header = BatchHeader { excused, ..self.header };
        Self { header, digest: header.digest(), payload: self.payload }
    }

    /// The same transfers in a batch, with another name, of this epoch.
    pub fn in_epoch(self, epoch: Epoch) -> Self {
        let header = BatchHeader { epoch, ..self.header };
        Self { header, digest: header.digest(), payload: self.payload }
    }

    /// Joins a header and a payload that came from a peer or a disk.
    pub fn from_parts(header: BatchHeader, payload: Bytes) -> Result<Self, BatchError> {
        Self::with_hints(header, payload, Bytes::new())
    }

    /// Reads a batch's encoding, and any [hints](Self::make_hints) after it, without a copy.
    pub fn read_in_place(bytes: &Bytes) -> Option<Self> {
        let mut rest = &bytes[..];
        let (header, size_bytes) = <(BatchHeader, u32)>::deserialize(&mut rest).ok()?;
        let (payload, hints) = rest.split_at_checked(size_bytes as usize)?;
        if hints.len() > payload.len() / Self::PAYLOAD_PER_HINT_BYTE {
            return None;
        }
        Self::with_hints(header, bytes.slice_ref(payload), bytes.slice_ref(hints)).ok()
    }

    fn with_hints(header: BatchHeader, bytes: Bytes, hints: Bytes) -> Result<Self, BatchError> {
        if bytes.len() != header.size_bytes as usize
            || Digest::blake3(&bytes) != header.payload_digest
        {
            return Err(BatchError::PayloadMismatch);
        }
        let payload = Payload::parse(bytes, header.transfer_count, hints)?;
        if payload.ends.len() != header.transfer_count as usize
            || payload.weight.is_some_and(|weight| weight != header.weight)
        {
            return Err(BatchError::PayloadMismatch);
        }
        Ok(Self { header, digest: header.digest(), payload })
    }

    /// What validators sign.
    pub fn header(&self) -> &BatchHeader {
        &self.header
    }

    /// The batch's name.
    pub fn digest(&self) -> BatchDigest {
        self.digest
    }

    /// The transfers' bytes.
    pub fn payload(&self) -> &Bytes {
        &self.payload.bytes
    }

    /// The memory that it keeps, beside a little that every batch does.
    pub fn held_bytes(&self) -> usize {
        self.payload.held_bytes()
    }

    /// The batch's encoding is this, and then its payload.
    pub fn encoding_before_payload(&self) -> Vec<u8> {
        codec::encode(&(&self.header, self.header.size_bytes))
    }

    /// The transfers, in order. Each keeps the whole payload in memory.
    pub fn transfers(&self) -> impl ExactSizeIterator<Item = Transfer> + use<> {
        let mut rest = self.payload().clone();
        (0..self.header.transfer_count)
            .map(move |_| Transfer::split_from(&mut rest).expect("checked when the batch was made"))
    }

    /// The transfers, borrowed, which is cheaper.
    pub fn views(&self) -> impl ExactSizeIterator<Item = Transfer<&[u8]>> + Clone {
        self.payload.views()
    }

    /// Brings it into this core's cache. One sweep takes far less time than a miss for
    /// each transfer, which is what a walk through another thread's batch costs.
    pub fn warm(&self) {
        const CACHE_LINE_BYTES: usize = 64;
        for bytes in [self.hints(), self.payload()] {
            let lines = bytes.as_chunks::<CACHE_LINE_BYTES>().0;
            std::hint::black_box(lines.iter().fold(0, |sum, line| sum ^ line[0]));
        }
    }

    /// Where in the payload each transfer ends.
    pub fn ends(&self) -> &[u32] {
        &self.payload.ends
    }

    /// The transfers' names. The first call, on any clone, hashes them.
    pub fn ids(&self) -> &[TransferId] {
        self.payload.ids()
    }

    /// Whether [`Self::ids`] costs nothing any more.
    pub fn has_ids(&self) -> bool {
        self.payload.ids.get().is_some()
    }

    /// Whether any of its transfers [governs](Transfer::governs).
    pub fn governs(&self) -> bool {
        self.payload.weight.is_none()
    }

    /// Works out what spares each checker two square roots a signature, for as many of the first
    /// signatures as there is room. Hints are no part of the batch, and false ones change no verdict.
    pub fn make_hints(&self) -> Vec<u8> {
        let room_bytes = self.payload().len() / Self::PAYLOAD_PER_HINT_BYTE;
        crate::signing::make_hints(&Vec::from_iter(self.views()), room_bytes)
    }

    pub(crate) fn hints(&self) -> &[u8] {
        &self.payload.hints
    }

    /// Checks everything but the senders' signatures.
    pub fn check_fields(&self, committee: &Committee) -> Result<(), BatchError> {
        self.header.check_limits(committee)?;
        self.warm();
        if self.governs()
            && self.views().map(|it| it.weight()).sum::<usize>() != self.header.weight as usize
        {
            return Err(BatchError::PayloadMismatch);
        }
        let latest_deadline = committee.latest_deadline(self.header.not_before);
        self.views().try_for_each(|transfer| {
            transfer.check_fields(committee)?;
            if transfer.deadline() > latest_deadline {
                return Err(BatchError::DeadlineTooFar);
            }
            Ok(())
        })
    }

    /// Checks the senders' signatures, all at once.
    pub fn check_signatures(&self, committee: &Committee) -> Result<(), BatchError> {
        if committee.verifier().verify_batches(&[self]) {
            Ok(())
        } else {
            Err(TransferError::BadSignature.into())
        }
    }
}

/// The name covers all the rest.
impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Batch {}

impl BorshSerialize for Batch {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (&self.header, &self.payload()[..]).serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let header = BatchHeader::deserialize_reader(reader)?;
        Self::from_parts(header, codec::read_bytes(reader)?.into()).map_err(codec::invalid)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BatchHeader { author, transfer_count, .. } = self.header;
        write!(formatter, "Batch({:?}, {transfer_count} transfers by {author})", self.digest)
    }
}
