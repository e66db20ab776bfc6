//! The one byte encoding, [Borsh](https://borsh.io), used on the wire, on disk
//! and under signatures. Every value has exactly one encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(#[from] std::io::Error);

/// Encodes a value.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(encoded_size(value));
    encode_into(value, &mut bytes);
    bytes
}

/// Appends a value's encoding to `bytes`.
pub fn encode_into(value: &(impl BorshSerialize + ?Sized), bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to memory cannot fail");
}

/// The length of a value's encoding, found without building it.
pub fn encoded_size(value: &(impl BorshSerialize + ?Sized)) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Lets a hand-written decoder reject bytes for a reason of its own.
pub fn invalid(reason: impl std::error::Error + Send + Sync + 'static) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, reason)
}

/// Declares a fixed-length byte string that people and JSON see as hexadecimal.
macro_rules! byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(#[serde(with = "hex::serde")] pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let (head, tail) = (&self.0[..3], &self.0[$length - 3..]);
                write!(formatter, "{}..{}", hex::encode(head), hex::encode(tail))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        impl TryFrom<&[u8]> for $name {
            type Error = std::array::TryFromSliceError;

            fn try_from(bytes: &[u8]) -> Result<Self, Self::Error> {
                bytes.try_into().map(Self)
            }
        }
    };
}
pub(crate) use byte_string;
