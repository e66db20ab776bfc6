//! A signed order to move money.
//!
//! A transfer stays in the bytes that its sender signed, from the door to the
//! disk, and its fields are read from them in place:
//!
//! ```text
//! offset  0       2        18      50     82        85      93         109       117        119
//!         | tag   | network | sender | payee | currency | amount | reference | deadline | memo size | memo | signature
//! ```
//!
//! The signature is plain Ed25519 over everything before it, judged by ZIP-215.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::{self, byte_string};
use crate::{Committee, Currency, Digest, NetworkId, Timestamp, WalletId};

/// The length of the format letter and network id together, then that letter.
/// Read this way the signed bytes begin with a length-prefixed namespace,
/// which is the only shape that the batch verifier accepts.
const TAG: [u8; 2] = [17, b'T'];
const NETWORK_AT: usize = 2;
const SENDER_AT: usize = 18;
const PAYEE_AT: usize = 50;
const CURRENCY_AT: usize = 82;
const AMOUNT_AT: usize = 85;
const REFERENCE_AT: usize = 93;
const DEADLINE_AT: usize = 109;
const MEMO_SIZE_AT: usize = 117;
const MEMO_AT: usize = 119;
const SIGNATURE_BYTES: usize = 64;

byte_string! {
    /// Chosen by the sender to tell its transfers apart. An ISO 20022 UETR fits.
    Reference, 16
}

byte_string! {
    /// A transfer's name: its deadline, big-endian so that ids sort by time,
    /// then 24 bytes of the SHA-256 of its signed bytes. The signature is left
    /// out, so signing the same order twice gives one transfer.
    TransferId, 32
}

impl TransferId {
    /// The last moment at which the transfer can take effect.
    pub fn deadline(&self) -> Timestamp {
        Timestamp(u64::from_be_bytes(field(&self.0, 0)))
    }

    /// The part that is a hash.
    pub fn hash(&self) -> [u8; 24] {
        field(&self.0, 8)
    }
}

/// Why some bytes are not a transfer that this network can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    /// The bytes do not have a transfer's layout.
    #[error("not a transfer: {0}")]
    Malformed(&'static str),
    /// The memo is over the limit.
    #[error("the memo is longer than {} bytes", Transfer::MAX_MEMO_BYTES)]
    MemoTooLong,
    /// It was signed for another network.
    #[error("signed for another network; take the network id from this network's genesis")]
    WrongNetwork,
    /// Genesis names no issuer for the currency.
    #[error("this network does not carry {0}")]
    UnknownCurrency(Currency),
    /// It would move nothing.
    #[error("the amount is zero")]
    ZeroAmount,
    /// Anyone could spend from the sender's or the payee's wallet.
    #[error("the sender or payee is a small-order key, which cannot be a wallet")]
    WeakKey,
    /// The sender did not sign these bytes.
    #[error("the signature is not the sender's")]
    BadSignature,
}

/// A transfer before it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferOrder {
    /// The only network on which it is valid.
    pub network: NetworkId,
    /// Who is paid.
    pub payee: WalletId,
    /// In what.
    pub currency: Currency,
    /// How much, in the currency's minor units.
    pub amount: u64,
    /// What tells it from an otherwise equal transfer.
    pub reference: Reference,
    /// The latest block timestamp at which it can take effect.
    pub deadline: Timestamp,
    /// Carried and stored, never read.
    pub memo: Vec<u8>,
}

impl TransferOrder {
    /// The bytes for `sender` to sign, with any Ed25519 signer.
    pub fn signed_bytes(&self, sender: WalletId) -> Result<Vec<u8>, TransferError> {
        let memo_size = u16::try_from(self.memo.len())
            .ok()
            .filter(|&size| usize::from(size) <= Transfer::MAX_MEMO_BYTES)
            .ok_or(TransferError::MemoTooLong)?;
        let mut bytes = Vec::with_capacity(Transfer::MIN_BYTES + self.memo.len());
        codec::encode_into(&(TAG, self.network, sender, self.payee, self.currency), &mut bytes);
        codec::encode_into(&(self.amount, self.reference, self.deadline, memo_size), &mut bytes);
        bytes.extend_from_slice(&self.memo);
        Ok(bytes)
    }
}

/// A transfer with a sound layout. Cloning shares the bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Transfer(Bytes);

impl Transfer {
    /// The longest memo.
    pub const MAX_MEMO_BYTES: usize = 4096;
    /// The size of a transfer without a memo.
    pub const MIN_BYTES: usize = MEMO_AT + SIGNATURE_BYTES;
    /// The size of a transfer with the longest memo.
    pub const MAX_BYTES: usize = Self::MIN_BYTES + Self::MAX_MEMO_BYTES;

    /// Reads a transfer that fills `bytes` exactly.
    pub fn parse(bytes: Bytes) -> Result<Self, TransferError> {
        if Self::measure(&bytes)? == bytes.len() {
            Ok(Self(bytes))
        } else {
            Err(TransferError::Malformed("bytes follow the signature"))
        }
    }

    /// Joins [`TransferOrder::signed_bytes`] and the signature made over them.
    pub fn assemble(mut signed_bytes: Vec<u8>, signature: &[u8]) -> Result<Self, TransferError> {
        signed_bytes.extend_from_slice(signature);
        Self::parse(signed_bytes.into())
    }

    /// Takes the first transfer off the front of `bytes`.
    pub(crate) fn split_from(bytes: &mut Bytes) -> Result<Self, TransferError> {
        Ok(Self(bytes.split_to(Self::measure(bytes)?)))
    }

    /// Checks the layout of the transfer that `bytes` begins with, and gives its size.
    pub(crate) fn measure(bytes: &[u8]) -> Result<usize, TransferError> {
        if bytes.len() < Self::MIN_BYTES {
            return Err(TransferError::Malformed("too short"));
        }
        if !bytes.starts_with(&TAG) {
            return Err(TransferError::Malformed("unknown format tag"));
        }
        if Currency::new(field(bytes, CURRENCY_AT)).is_err() {
            return Err(TransferError::Malformed("the currency is not three capital letters"));
        }
        let size = Self::MIN_BYTES + usize::from(u16::from_le_bytes(field(bytes, MEMO_SIZE_AT)));
        if size > Self::MAX_BYTES {
            return Err(TransferError::MemoTooLong);
        }
        if size > bytes.len() {
            return Err(TransferError::Malformed("shorter than its memo size says"));
        }
        Ok(size)
    }

    /// Splits signed bytes into the namespace and message that, joined again
    /// by the signature library, are those same bytes.
    pub(crate) fn split_namespace(signed_bytes: &[u8]) -> (&[u8], &[u8]) {
        signed_bytes[1..].split_at(usize::from(TAG[0]))
    }

    /// Checks all that needs neither a signature, nor a clock, nor the ledger.
    pub fn check_fields(&self, committee: &Committee) -> Result<(), TransferError> {
        if self.network() != committee.network() {
            Err(TransferError::WrongNetwork)
        } else if committee.currency(self.currency()).is_none() {
            Err(TransferError::UnknownCurrency(self.currency()))
        } else if self.amount() == 0 {
            Err(TransferError::ZeroAmount)
        } else if self.sender().is_weak() || self.payee().is_weak() {
            Err(TransferError::WeakKey)
        } else {
            Ok(())
        }
    }

    /// The transfer's name. Each call hashes the transfer.
    pub fn id(&self) -> TransferId {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&self.deadline().0.to_be_bytes());
        id[8..].copy_from_slice(&Digest::sha256(self.signed_bytes()).0[..24]);
        TransferId(id)
    }

    /// The only network on which it is valid.
    pub fn network(&self) -> NetworkId {
        NetworkId(field(&self.0, NETWORK_AT))
    }

    /// Who pays.
    pub fn sender(&self) -> WalletId {
        WalletId(field(&self.0, SENDER_AT))
    }

    /// Who is paid.
    pub fn payee(&self) -> WalletId {
        WalletId(field(&self.0, PAYEE_AT))
    }

    /// In what.
    pub fn currency(&self) -> Currency {
        Currency::new(field(&self.0, CURRENCY_AT)).expect("checked with the layout")
    }

    /// How much, in the currency's minor units.
    pub fn amount(&self) -> u64 {
        u64::from_le_bytes(field(&self.0, AMOUNT_AT))
    }

    /// What tells it from an otherwise equal transfer.
    pub fn reference(&self) -> Reference {
        Reference(field(&self.0, REFERENCE_AT))
    }

    /// The latest block timestamp at which it can take effect.
    pub fn deadline(&self) -> Timestamp {
        Timestamp(u64::from_le_bytes(field(&self.0, DEADLINE_AT)))
    }

    /// The sender's free text.
    pub fn memo(&self) -> &[u8] {
        &self.signed_bytes()[MEMO_AT..]
    }

    /// Everything but the signature.
    pub fn signed_bytes(&self) -> &[u8] {
        &self.0[..self.0.len() - SIGNATURE_BYTES]
    }

    /// The sender's Ed25519 signature.
    pub fn signature(&self) -> [u8; SIGNATURE_BYTES] {
        field(&self.0, self.0.len() - SIGNATURE_BYTES)
    }

    /// The whole transfer.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

fn field<const SIZE: usize>(bytes: &[u8], offset: usize) -> [u8; SIZE] {
    *bytes[offset..].first_chunk().expect("the length was checked first")
}

impl BorshSerialize for Transfer {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::parse(Vec::deserialize_reader(reader)?.into()).map_err(codec::invalid)
    }
}

impl fmt::Debug for Transfer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Transfer({:?})", self.id())
    }
}
