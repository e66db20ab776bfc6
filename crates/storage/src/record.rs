//! The record: the one frame in which the logs and the small files are all written.
//!
//! A record's checksums are keyed by the validator's secret, the folder's salt and the file's
//! name, and cover the record's offset. So a record is valid only where it was written. A client
//! who fills a memo with look-alike records cannot forge one.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_protocol::{Epoch, Height, codec};
use twox_hash::XxHash3_64;

/// The length of a record's header, its own checksum included.
pub const HEADER_BYTES: usize = 64;
const CHECKED_HEADER_BYTES: usize = HEADER_BYTES - 8;

/// What a record holds, or what an index entry points to. Zero is left out, so that a sector
/// that was never written cannot pass for a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Kind {
    Batch = 1,
    Release = 2,
    Block = 3,
    CommitProof = 4,
    Results = 5,
    RepairNotes = 8,
    Vote = 9,
    Handover = 17,
    Seal = 18,
    Checkpoint = 19,
    Contents = 20,
}

impl Kind {
    const LAST: u8 = Self::Contents as u8;
}

/// What a record is found by.
///
/// Every name in the log starts with a number that rises with time: a height or an
/// expiry. It is big-endian, so names sort as their numbers do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Key {
    pub kind: Kind,
    pub name: [u8; 40],
}

impl Key {
    pub fn numbered(kind: Kind, number: u64) -> Self {
        Self::numbered_with(kind, number, &[])
    }

    /// A key whose name is `number` and then as much of `rest` as fits.
    pub fn numbered_with(kind: Kind, number: u64, rest: &[u8]) -> Self {
        let mut name = [0; 40];
        let bytes = number.to_be_bytes().into_iter().chain(rest.iter().copied());
        name.iter_mut().zip(bytes).for_each(|(slot, byte)| *slot = byte);
        Self { kind, name }
    }

    /// A key for something that each epoch may have its own of, at one height.
    pub fn in_epoch(kind: Kind, height: Height, epoch: Epoch) -> Self {
        Self::numbered_with(kind, height.0, &epoch.0.to_be_bytes())
    }

    /// The greatest key of its kind.
    pub fn last_of(kind: Kind) -> Self {
        Self { kind, name: [u8::MAX; 40] }
    }

    /// The epoch of a key that was made by [`Self::in_epoch`].
    pub fn epoch(&self) -> Epoch {
        Epoch(u32::from_be_bytes(std::array::from_fn(|index| self.name[8 + index])))
    }

    pub fn number(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.name[index]))
    }
}

/// What precedes every body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub key: Key,
    /// Whether everything before this record had been synced when it was written.
    pub follows_sync: bool,
    /// Zeros after the body, up to the alignment that the disk asked for.
    pub padding_bytes: u16,
    pub body_bytes: u32,
    pub body_checksum: u64,
}

impl Header {
    /// For a record without padding, which claims nothing about syncs.
    pub fn of(seal: Seal, key: Key, body: &[u8]) -> Self {
        Self {
            key,
            follows_sync: false,
            padding_bytes: 0,
            body_bytes: body.len().try_into().expect("a record is under 4 GiB"),
            body_checksum: seal.body_checksum(key.kind, body),
        }
    }

    /// From the start of this record to the start of the next.
    pub fn stride_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.body_bytes) + u64::from(self.padding_bytes)
    }
}

/// What the checksums of one data folder depend on.
#[derive(Clone, Copy)]
pub struct FolderKey {
    /// Secret, and the same for every data folder of one validator.
    pub secret: [u8; 32],
    /// Different for every data folder.
    pub salt: u64,
}

impl FolderKey {
    pub fn seal(&self, file: &str) -> Seal {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        Seal(hasher.update(&self.salt.to_le_bytes()).update(file.as_bytes()).finalize().into())
    }
}

/// The key of the checksums in one file.
#[derive(Clone, Copy)]
pub struct Seal([u8; 32]);

impl Seal {
    fn keyed_hash(self, bytes: &[u8]) -> [u8; 8] {
        let hash = blake3::keyed_hash(&self.0, bytes);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// Nearly all bytes are batches, so these get a fast checksum that stops only
    /// accidents. A batch is also checked against its digest.
    pub fn body_checksum(self, kind: Kind, body: &[u8]) -> u64 {
        match kind {
            Kind::Batch => XxHash3_64::oneshot(body),
            _ => u64::from_le_bytes(self.keyed_hash(body)),
        }
    }

    fn header_checksum(self, fields: &[u8], offset: u64) -> [u8; 8] {
        let mut input = [0; HEADER_BYTES];
        input[..CHECKED_HEADER_BYTES].copy_from_slice(fields);
        input[CHECKED_HEADER_BYTES..].copy_from_slice(&offset.to_le_bytes());
        self.keyed_hash(&input)
    }

    pub fn encode_header(self, header: &Header, offset: u64) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let (fields, checksum) = bytes.split_at_mut(CHECKED_HEADER_BYTES);
        header.serialize(&mut &mut *fields).expect("a header's fields have a fixed length");
        checksum.copy_from_slice(&self.header_checksum(fields, offset));
        bytes
    }

    /// The header at the start of `bytes`, if it was written at `offset` of this file.
    pub fn decode_header(self, bytes: &[u8], offset: u64) -> Option<Header> {
        let (fields, checksum) = bytes.get(..HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        // A scan past damage tries every offset, so the cheap test comes first.
        if !(1..=Kind::LAST).contains(&fields[0])
            || checksum != self.header_checksum(fields, offset)
        {
            return None;
        }
        Header::try_from_slice(fields).ok()
    }

    /// The body that follows `header` at the start of `bytes`, if it is whole and unchanged.
    pub fn checked_body<'a>(self, header: &Header, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let body = bytes.get(HEADER_BYTES..)?.get(..header.body_bytes as usize)?;
        (self.body_checksum(header.key.kind, body) == header.body_checksum).then_some(body)
    }
}

/// A record on its way to a file, or just read from one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub key: Key,
    pub body: Vec<u8>,
    /// More of the body, shared and not copied. A record that was read has it all in `body`.
    pub bulk: Bytes,
}

impl Record {
    pub fn new(key: Key, body: Vec<u8>) -> Self {
        Self { key, body, bulk: Bytes::new() }
    }

    pub fn encoding(key: Key, value: &impl BorshSerialize) -> Self {
        Self::new(key, codec::encode(value))
    }

    /// Its size in a file, without padding.
    pub fn size_bytes(&self) -> usize {
        HEADER_BYTES + self.body.len() + self.bulk.len()
    }

    /// The record that `bytes` holds from its start, if it was written at `offset`.
    pub fn decode(seal: Seal, offset: u64, mut bytes: Vec<u8>) -> Option<Self> {
        let header = seal.decode_header(&bytes, offset)?;
        let body_bytes = seal.checked_body(&header, &bytes)?.len();
        bytes.drain(..HEADER_BYTES);
        bytes.truncate(body_bytes);
        Some(Self::new(header.key, bytes))
    }
}

/// Where a record lies in its file: header and body, without padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: u64,
    pub size_bytes: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.size_bytes)
    }

    pub fn of(header: &Header, offset: u64) -> Self {
        Self { offset, size_bytes: header.body_bytes.saturating_add(HEADER_BYTES as u32) }
    }
}

/// Where a record lies in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub segment: u64,
    pub extent: Extent,
}
