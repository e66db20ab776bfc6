//! Wallet ids and public keys, and the checksummed text in which people and JSON see them.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const PREFIX: Hrp = Hrp::parse_unchecked("tw");
const ADDRESS_CHARACTERS: usize = 61;

/// A wallet's name: its first Ed25519 public key. The name stays when the key is replaced.
/// As text it is an *address*: bech32m with the prefix `tw`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct WalletId(pub [u8; 32]);

/// An Ed25519 public key that signs for a wallet. It is written as an address too.
pub type PublicKey = WalletId;

/// Why some text is not an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// It has another prefix or length.
    #[error("an address begins with tw1 and has {ADDRESS_CHARACTERS} characters")]
    Shape,
    /// A character is wrong, or upper and lower case are mixed.
    #[error("the address is mistyped: its checksum does not match")]
    Checksum,
}

impl FromStr for WalletId {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let lower_case = text.to_ascii_lowercase();
        if text.len() != ADDRESS_CHARACTERS || !lower_case.starts_with("tw1") {
            return Err(AddressError::Shape);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| AddressError::Checksum)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        // Writing it again rules out padding bits that are not zero.
        let wallet = Self::try_from(&bytes[..]).ok().filter(|it| it.to_string() == lower_case);
        wallet.ok_or(AddressError::Checksum)
    }
}

impl From<WalletId> for String {
    fn from(wallet: WalletId) -> Self {
        bech32::encode::<Bech32m>(PREFIX, &wallet.0).expect("32 bytes are within the limit")
    }
}

impl TryFrom<String> for WalletId {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl TryFrom<&[u8]> for WalletId {
    type Error = std::array::TryFromSliceError;

    fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
        bytes.try_into().map(Self)
    }
}

impl fmt::Display for WalletId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&String::from(*self))
    }
}

impl fmt::Debug for WalletId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.12}..")
    }
}
