//! The one byte encoding, [Borsh](https://borsh.io), used on the wire, on disk
//! and under signatures. Every value has exactly one encoding.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

/// The most that is allocated for a byte string before any of it has been read.
const FIRST_PIECE_BYTES: usize = 1_024;
/// After that, so many times what has been read. Honest payloads are then hardly copied twice.
const GROWTH: usize = 16;
/// The same first step for a list, which then doubles.
const FIRST_ITEMS: usize = 32;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(#[from] io::Error);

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

/// Reads a byte string, at a cost that follows the bytes that are there. Whatever a peer or a client
/// can send is read this way: Borsh itself zeroes up to 1 MiB for a length that is only claimed.
pub fn read_bytes(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (size_bytes, mut bytes) = (u32::deserialize_reader(reader)? as usize, Vec::new());
    while bytes.len() < size_bytes {
        let read_bytes = bytes.len();
        let end = size_bytes.min(FIRST_PIECE_BYTES.max(read_bytes * GROWTH));
        bytes.reserve_exact(end - read_bytes);
        bytes.resize(end, 0);
        reader.read_exact(&mut bytes[read_bytes..])?;
    }
    Ok(bytes)
}

/// Reads a list that takes no more room than its items. Whatever list a peer can send is read this
/// way: Borsh itself may leave half of it empty.
pub fn read_list<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    read_items(u32::deserialize_reader(reader)? as usize, || T::deserialize_reader(reader))
}

/// Like [`read_list`], for items whose number has been read.
pub(crate) fn read_items<T>(
    count: usize,
    mut read: impl FnMut() -> io::Result<T>,
) -> io::Result<Vec<T>> {
    let mut list = Vec::new();
    while list.len() < count {
        let item = read()?;
        if list.len() == list.capacity() {
            list.reserve_exact(list.len().max(FIRST_ITEMS).min(count - list.len()));
        }
        list.push(item);
    }
    Ok(list)
}

/// Keeps what is read through it, and fails beyond `most_bytes`.
pub(crate) struct Copying<'a, R> {
    pub reader: &'a mut R,
    pub copy: Vec<u8>,
    pub most_bytes: usize,
}

impl<R: Read> Read for Copying<'_, R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.read_exact(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn read_exact(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        if bytes.len() > self.most_bytes - self.copy.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.reader.read_exact(bytes)?;
        self.copy.extend_from_slice(bytes);
        Ok(())
    }
}

/// Like [`read_bytes`], for text.
pub fn read_text(reader: &mut impl Read) -> io::Result<String> {
    String::from_utf8(read_bytes(reader)?).map_err(invalid)
}

/// Lets a hand-written decoder reject bytes for a reason of its own.
pub fn invalid(reason: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

/// Refuses bytes that mean a value whose encoding is another.
pub(crate) fn second_encoding() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "not the value's own encoding")
}

/// Reads a value that may have `marker` and an addition in front of it. That is how version 2 adds
/// to a format of version 1, in which no valid value begins with the marker.
pub(crate) fn read_with_addition<R: Read, A, T: BorshDeserialize, const SIZE: usize>(
    reader: &mut R,
    marker: [u8; SIZE],
    read_addition: impl FnOnce(&mut R) -> io::Result<A>,
) -> io::Result<(Option<A>, T)> {
    let start = <[u8; SIZE]>::deserialize_reader(reader)?;
    if start == marker {
        Ok((Some(read_addition(reader)?), T::deserialize_reader(reader)?))
    } else {
        Ok((None, T::deserialize_reader(&mut start.chain(reader))?))
    }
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
