//! A checkpoint is a list of files. Most of them it shares with the checkpoint before it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::Layout;
use tidewater_protocol::{
    BlockResults, Commit, CommitCertificate, Committee, Cut, CutNumber, Digest, Height, Timestamp,
    codec,
};

use crate::{FileId, Tail};

/// "I hold this checkpoint, and it is the state that the log leads to."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The height of its block.
    pub height: Height,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The hash of its [`Manifest`].
    pub manifest: Digest,
}

/// A checkpoint's table of contents, which is the same on every validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The results of its block.
    pub head: BlockResults,
    /// Only the replica knows what is in them.
    #[borsh(deserialize_with = "codec::read_list")]
    pub files: Vec<FileId>,
}

impl Manifest {
    /// The files that its own cut has written, newest first.
    ///
    /// Those of genesis were written and read back earlier, but have the first cut's number too. They
    /// may be gigabytes, so of that cut only the newest count.
    pub fn added_files(&self) -> impl Iterator<Item = FileId> {
        const MOST_FIRST_FILES: usize = 32;
        let newest = self.files.last().map(|file| file.number);
        let count = if newest == Some(CutNumber(0)) { MOST_FIRST_FILES } else { usize::MAX };
        self.files.iter().rev().copied().filter(move |file| Some(file.number) == newest).take(count)
    }

    /// The offer that vouches for exactly this.
    pub fn offer(&self) -> Offer {
        let BlockResults { height, timestamp, .. } = self.head;
        Offer { height, timestamp, manifest: Digest::of("checkpoint", self) }
    }
}

/// All of a checkpoint but its files.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Description {
    /// What it holds.
    pub manifest: Manifest,
    /// From its block up to any later one with a proof, for ordering to start from. An epoch that has
    /// ended needs none.
    pub anchor: Option<Commit>,
}

impl Description {
    /// Whether ordering could start from it, if `newest` is the newest committee.
    pub fn is_anchored(&self, newest: &Committee) -> bool {
        let head = &self.manifest.head;
        let is_proven = |anchor: &Commit| {
            anchor.blocks.first().is_some_and(|block| block.digest() == head.block)
                && anchor.clone().verify(newest).is_ok()
        };
        head.height <= newest.root().height || self.anchor.as_ref().is_some_and(is_proven)
    }

    /// Makes its anchor end with the block of `proof`, and says whether it went beyond that.
    pub fn end_anchor_at(&mut self, proof: &CommitCertificate) -> bool {
        let last = proof.statement.0;
        let passes = |it: &&mut Commit| {
            it.tip() != last && it.blocks.iter().any(|block| block.reference() == last)
        };
        let Some(anchor) = self.anchor.as_mut().filter(passes) else { return false };
        anchor.blocks.retain(|block| block.height() <= last.height);
        anchor.proof = proof.clone();
        true
    }
}

/// What a validator saves of a checkpoint, once all of its files are on the shelf.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// What peers are told.
    pub description: Description,
    /// The last block that this validator executed before it joined, until history has shown that
    /// the block is the network's (H10).
    pub own_past: Option<BlockResults>,
}

impl Checkpoint {
    /// The height of its block.
    pub fn height(&self) -> Height {
        self.description.manifest.head.height
    }

    /// The files that it consists of.
    pub fn files(&self) -> &[FileId] {
        &self.description.manifest.files
    }
}

/// The files that a checkpoint may hand on to the next.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Files {
    /// The ledger's.
    pub ledger: Layout<FileId>,
    /// Consecutive lists of blocks, each with the height of its last.
    pub blocks: Vec<(Height, FileId)>,
}

impl Files {
    /// Oldest first, within each of the two kinds.
    pub fn all(&self) -> impl Iterator<Item = FileId> {
        self.ledger.files().copied().chain(self.blocks.iter().map(|&(_, file)| file))
    }
}

/// The last file of a checkpoint, which says what the others are.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Root {
    /// The others.
    pub files: Files,
    /// The first of the blocks that belong to it.
    pub first_recent: Height,
    /// The table before its cut.
    pub tail: Tail,
    /// That cut, which lacks only this checkpoint's hash.
    pub cut: Cut,
}
