//! The frame of every record: a header of 64 bytes, the body, and padding.
//!
//! Checksums are keyed by the validator's secret, the folder's salt and the file's name, and cover
//! the record's offset. So whoever runs the archive cannot forge a record, or move one.

use borsh::BorshDeserialize;
use tidewater_protocol::{BatchDigest, Epoch, Height};
use twox_hash::XxHash3_64;

const HEADER_BYTES: usize = 64;
const LAST_KIND: u8 = 18;

/// The kinds of record in the log that cannot be computed again, or that replay is compared with.
#[derive(Clone, Copy)]
pub enum Kind {
    Batch = 1,
    Block = 3,
    CommitProof = 4,
    Results = 5,
    Execution = 6,
}

/// A kind, a big-endian number, and the rest of a name.
#[derive(Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub struct Key(pub [u8; 41]);

impl Key {
    fn new(kind: Kind, number: u64, rest: &[u8]) -> Self {
        let mut bytes = [kind as u8].into_iter().chain(number.to_be_bytes()).chain(rest.to_vec());
        Self(std::array::from_fn(|_| bytes.next().unwrap_or(0)))
    }

    pub fn at(kind: Kind, height: Height) -> Self {
        Self::new(kind, height.0, &[])
    }

    pub fn in_epoch(kind: Kind, height: Height, epoch: Epoch) -> Self {
        Self::new(kind, height.0, &epoch.0.to_be_bytes())
    }

    pub fn of_batch(digest: BatchDigest) -> Self {
        Self::new(Kind::Batch, digest.expiry().0, &digest.0)
    }

    pub fn is(&self, kind: Kind) -> bool {
        self.0[0] == kind as u8
    }

    pub fn is_needed(&self) -> bool {
        use Kind::{Batch, Block, CommitProof, Execution, Results};
        [Batch, Block, CommitProof, Results, Execution].into_iter().any(|kind| self.is(kind))
    }

    pub fn height(&self) -> Height {
        Height(u64::from_be_bytes(std::array::from_fn(|index| self.0[1 + index])))
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(u32::from_be_bytes(std::array::from_fn(|index| self.0[9 + index])))
    }
}

#[derive(BorshDeserialize)]
struct Header {
    key: Key,
    _follows_sync: bool,
    padding_bytes: u16,
    body_bytes: u32,
    body_checksum: [u8; 8],
}

/// A record whose header is sound.
pub struct Record<'a> {
    pub key: Key,
    pub offset: u64,
    /// Of the header and the body.
    pub size_bytes: u64,
    padding_bytes: u16,
    /// `None` if it is damaged, torn or released.
    pub body: Option<&'a [u8]>,
}

/// What the checksums and the objects' names of one data folder depend on.
#[derive(Clone, Copy)]
pub struct FolderKey {
    pub secret: [u8; 32],
    pub salt: u64,
}

impl FolderKey {
    pub fn of_file(&self, name: &str) -> FileKey {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        FileKey(hasher.update(&self.salt.to_le_bytes()).update(name.as_bytes()).finalize().into())
    }

    /// The folder's prefix in the archive.
    pub fn id(&self) -> String {
        hex::encode(self.of_file("id").checksum(&[]))
    }
}

/// The key of the checksums in one file.
#[derive(Clone, Copy)]
pub struct FileKey([u8; 32]);

impl FileKey {
    fn checksum(self, bytes: &[u8]) -> [u8; 8] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// The record that `bytes` starts with, if it was written at `offset` of this file.
    pub fn record(self, bytes: &[u8], offset: u64) -> Option<Record<'_>> {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (fields, checksum) = header.split_last_chunk()?;
        // A scan past damage tries every offset, so the cheap test comes first.
        if !(1..=LAST_KIND).contains(&fields[0])
            || *checksum != self.checksum(&[fields, &offset.to_le_bytes()].concat())
        {
            return None;
        }
        let Header { key, padding_bytes, body_bytes, body_checksum, .. } =
            Header::try_from_slice(fields).ok()?;
        let checksum = |body| match key.is(Kind::Batch) {
            true => XxHash3_64::oneshot(body).to_le_bytes(),
            false => self.checksum(body),
        };
        let body = rest.get(..body_bytes as usize).filter(|body| checksum(body) == body_checksum);
        let size_bytes = HEADER_BYTES as u64 + u64::from(body_bytes);
        Some(Record { key, offset, size_bytes, padding_bytes, body })
    }

    /// Every record in a file, and whether they leave no stretch that cannot be read.
    pub fn scan(self, file: &[u8]) -> (Vec<Record<'_>>, bool) {
        let (mut records, mut is_complete, mut offset) = (Vec::new(), true, 0);
        while offset < file.len() as u64 {
            match self.record(&file[offset as usize..], offset) {
                Some(record) => {
                    offset += record.size_bytes + u64::from(record.padding_bytes);
                    records.push(record);
                }
                None => (offset, is_complete) = (offset + 1, false),
            }
        }
        (records, is_complete)
    }

    /// The first intact body in a small file, which holds its record twice.
    pub fn either_copy(self, file: &[u8]) -> Option<&[u8]> {
        self.scan(file).0.into_iter().find_map(|record| record.body)
    }
}

#[cfg(test)]
impl super::OldFolder {
    /// Writes a commit of one block to a new segment, as the old program would have.
    pub(crate) fn add_commit(&self, commit: &tidewater_protocol::Commit, epoch: Epoch) {
        use tidewater_protocol::codec::encode;

        let name = format!("segment-{:010}", self.numbered("segment-").unwrap().pop().unwrap() + 1);
        let (key, mut file) = (self.key.of_file(&name), Vec::new());
        for (kind, body) in
            [(Kind::Block, encode(&commit.blocks[0])), (Kind::CommitProof, encode(&commit.proof))]
        {
            let place = Key::in_epoch(kind, commit.tip().height, epoch).0;
            let fields = encode(&(place, true, 0u16, body.len() as u32, key.checksum(&body)));
            let checksum =
                key.checksum(&[&fields[..], &(file.len() as u64).to_le_bytes()].concat());
            file.extend([&fields[..], &checksum, &body].concat());
        }
        std::fs::write(self.path.join(name), file).unwrap();
    }
}
