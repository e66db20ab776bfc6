//! Who holds money, and in what.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography_curve25519::signing::SigningKey;
use serde::{Deserialize, Serialize};

use crate::{Head, Transfer, TransferError, TransferOrder, WalletId, codec};

impl WalletId {
    /// An id that no account can have. Its balance is public, and shows the ledger's height and time.
    pub const NOBODY: Self = Self([0; 32]);

    /// Whether this is a point of small order, for which anyone can sign.
    #[inline]
    pub fn is_weak(&self) -> bool {
        let is_spelled = |y: &[u8; 32]| y[4..31] == self.0[4..31] && y[31] == self.0[31] & 0x7f;
        // The first word tells nearly every key apart.
        SMALL_ORDER_Y.iter().any(|y| y[..4] == self.0[..4] && is_spelled(y))
    }
}

/// The y coordinates of the eight points of small order, and the two
/// non-canonical spellings that ZIP-215 accepts as well.
const SMALL_ORDER_Y: [[u8; 32]; 7] = [
    spell(0x00, 0x00, 0x00), // 0
    spell(0x01, 0x00, 0x00), // 1
    spell(0xec, 0xff, 0x7f), // p - 1
    spell(0xed, 0xff, 0x7f), // p, which is 0
    spell(0xee, 0xff, 0x7f), // p + 1, which is 1
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn spell(first: u8, middle: u8, last: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    (bytes[0], bytes[31]) = (first, last);
    bytes
}

/// A wallet's secret key.
#[derive(Clone, derive_more::Debug)]
#[debug("WalletKey({:?})", self.id())]
pub struct WalletKey(SigningKey);

impl WalletKey {
    /// The key for an RFC 8032 secret seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::decode(Copying(seed)).expect("any 32 bytes are a seed"))
    }

    /// The public key, which is also the id of the wallet whose first key this is.
    pub fn id(&self) -> WalletId {
        WalletId::try_from(self.0.verifying_key().as_ref()).expect("a public key has 32 bytes")
    }

    /// Signs an order to pay from this wallet.
    pub fn sign(&self, order: &TransferOrder) -> Result<Transfer, TransferError> {
        self.complete(order.signed_bytes(self.id())?)
    }

    /// The same, but it claims its reference in this wallet's book. See [`TransferOrder::claiming_bytes`].
    pub fn sign_claiming(
        &self,
        order: &TransferOrder,
        head: Head,
        text: &[u8],
    ) -> Result<Transfer, TransferError> {
        self.complete(order.claiming_bytes(self.id(), head, text)?)
    }

    fn complete(&self, signed_bytes: Vec<u8>) -> Result<Transfer, TransferError> {
        let signature = self.signature(&signed_bytes);
        Transfer::assemble(signed_bytes, &signature)
    }

    /// Adds this key's signature to a partly signed [`Order`](crate::Order).
    pub fn cosign(&self, transfer: &Transfer) -> Result<Transfer, TransferError> {
        transfer.with_signature(self.id(), &self.signature(transfer.signed_bytes()))
    }

    /// Signs bytes that begin with a tag and a network id, as those of transfers and documents do.
    pub fn signature(&self, signed_bytes: &[u8]) -> [u8; 64] {
        let (namespace, message) = Transfer::split_namespace(signed_bytes);
        self.0.sign(namespace, message).as_ref().try_into().expect("a signature has 64 bytes")
    }
}

/// An ISO 4217 currency code: three capital letters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Debug)]
#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[debug("{self}")]
pub struct Currency([u8; 3]);

/// Something that is not a currency code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a currency is three capital letters, such as USD")]
pub struct CurrencyError;

impl Currency {
    /// The United States dollar, which examples and test networks use.
    pub const USD: Self = Self(*b"USD");
    /// The Mexican peso, which they use as a second currency.
    pub const MXN: Self = Self(*b"MXN");

    /// The currency with this code.
    pub fn new(code: [u8; 3]) -> Result<Self, CurrencyError> {
        code.iter().all(u8::is_ascii_uppercase).then_some(Self(code)).ok_or(CurrencyError)
    }

    /// The code's three ASCII letters.
    pub fn code(self) -> [u8; 3] {
        self.0
    }
}

impl BorshDeserialize for Currency {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::new(BorshDeserialize::deserialize_reader(reader)?).map_err(codec::invalid)
    }
}

impl FromStr for Currency {
    type Err = CurrencyError;

    fn from_str(text: &str) -> Result<Self, CurrencyError> {
        Self::new(text.as_bytes().try_into().map_err(|_| CurrencyError)?)
    }
}

impl TryFrom<String> for Currency {
    type Error = CurrencyError;

    fn try_from(text: String) -> Result<Self, CurrencyError> {
        text.parse()
    }
}

impl From<Currency> for String {
    fn from(currency: Currency) -> Self {
        currency.0.into_iter().map(char::from).collect()
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&String::from(*self))
    }
}
