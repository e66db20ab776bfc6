//! The record: the one frame in which the logs, the index and the snapshots are all written.
//!
//! A header's checksum is keyed by the folder's salt, the file's name and the record's offset.
//! So a record is valid only where it was written, and a client who fills a memo with
//! look-alike records cannot have them believed when a scan searches on past damage.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_protocol::codec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
    Execution = 6,
    IdPage = 7,
    /// Only in the index: a second way to a batch, in the order of expiry.
    BatchByExpiry = 8,
    Vote = 9,
    IndexPage = 10,
    SnapshotChunk = 11,
    SnapshotContents = 12,
}

/// What a record is found by. Numbers in a name are big-endian, so names sort as they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Key {
    pub kind: Kind,
    pub name: [u8; 32],
}

impl Key {
    pub fn numbered(kind: Kind, number: u64) -> Self {
        Self::numbered_with(kind, number, &[])
    }

    /// A key whose name is `number` and then as much of `rest` as fits.
    pub fn numbered_with(kind: Kind, number: u64, rest: &[u8]) -> Self {
        let mut name = [0; 32];
        let bytes = number.to_be_bytes().into_iter().chain(rest.iter().copied());
        name.iter_mut().zip(bytes).for_each(|(slot, byte)| *slot = byte);
        Self { kind, name }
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
    /// A number that a scan needs without decoding the body. Its meaning goes with the kind.
    pub tag: u64,
    pub body_checksum: u64,
}

impl Header {
    /// From the start of this record to the start of the next.
    pub fn stride_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.body_bytes) + u64::from(self.padding_bytes)
    }
}

/// The key of the checksums in one file.
#[derive(Clone, Copy, Debug)]
pub struct Seal(u64);

impl Seal {
    pub fn new(salt: u64, file: &str) -> Self {
        Self(xxh3_64_with_seed(file.as_bytes(), salt))
    }

    pub fn body_checksum(self, body: &[u8]) -> u64 {
        xxh3_64_with_seed(body, self.0)
    }

    fn header_checksum(self, fields: &[u8], offset: u64) -> [u8; 8] {
        xxh3_64_with_seed(fields, self.0 ^ offset).to_le_bytes()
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
        if fields[0] == 0 || checksum != self.header_checksum(fields, offset) {
            return None;
        }
        Header::try_from_slice(fields).ok()
    }

    /// The body that follows `header` at the start of `bytes`, if it is whole and unchanged.
    pub fn checked_body<'a>(self, header: &Header, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let body = bytes.get(HEADER_BYTES..)?.get(..header.body_bytes as usize)?;
        (self.body_checksum(body) == header.body_checksum).then_some(body)
    }
}

/// A record on its way to a file, or just read from one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub key: Key,
    pub tag: u64,
    pub body: Vec<u8>,
    /// More of the body, shared and not copied. A record that was read has it all in `body`.
    pub bulk: Bytes,
}

impl Record {
    pub fn new(key: Key, body: Vec<u8>) -> Self {
        Self { key, tag: 0, body, bulk: Bytes::new() }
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
        Some(Self { tag: header.tag, ..Self::new(header.key, bytes) })
    }
}

/// Where a record lies in its file: header and body, without padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: u64,
    pub size_bytes: u32,
}

impl Extent {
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
