//! The names of history's files.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Cut, CutNumber, Digest};
use tidewater_storage::Error;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum FileKind {
    /// The history of one cut.
    Chunk,
    /// A full part of the table of cuts.
    Sheet,
    /// A part of the checkpoints from its cut on.
    State,
}

/// Names a file, and is all that it takes to check any part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FileId {
    /// What it holds.
    pub kind: FileKind,
    /// The last cut that it covers.
    pub number: CutNumber,
    /// The root of the hashes of its pages.
    pub hash: Digest,
    /// Its length, with those hashes.
    pub size_bytes: u64,
}

impl FileKind {
    fn word(self) -> &'static str {
        match self {
            Self::Chunk => "chunk",
            Self::Sheet => "sheet",
            Self::State => "state",
        }
    }
}

impl FileId {
    /// The chunk of `cut`.
    pub fn chunk(cut: &Cut) -> Self {
        let (hash, size_bytes) = (cut.chunk, cut.chunk_size_bytes);
        Self { kind: FileKind::Chunk, number: cut.number, hash, size_bytes }
    }

    /// Its name in the data folder. Names of one kind sort by their cut.
    pub fn name(&self) -> String {
        format!("{}-{:012}-{}", self.kind.word(), self.number.0, self.hash)
    }

    /// The reverse of [`Self::name`]. A name does not tell the size, which is left at zero.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let mut parts = name.splitn(3, '-');
        let word = parts.next()?;
        let kind = [FileKind::Chunk, FileKind::Sheet, FileKind::State]
            .into_iter()
            .find(|it| it.word() == word)?;
        let number = CutNumber(parts.next()?.parse().ok()?);
        Some(Self { kind, number, hash: parts.next()?.parse().ok()?, size_bytes: 0 })
    }

    pub(crate) fn damaged_at(&self, offset: u64) -> Error {
        Error::damaged(&self.name(), offset)
    }
}
