//! What a validator asks of its disk and its ledger, and what it hears back.
//!
//! Writes are carried out in order, and so are voting records and executions,
//! but the three streams and the reads are independent of one another.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_history::pieces::{Slice, SliceRequest};
use tidewater_history::{Excerpt, Part};
use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Block, BlockDigest, BlockResults, CertifiedHandover,
    CertifiedResults, CertifiedSeal, Commit, CommitCertificate, Digest, Epoch, Handover, Height,
    Seal, SignerSet, Timestamp, ValidatorIndex, Verified,
};

use crate::{Carryover, Contact, Description, HistoryReply, HistoryRequest};

/// Something to sync to the voting log before a signature may leave.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VotingRecord {
    /// Outside this epoch it means nothing.
    pub epoch: Epoch,
    /// Rises with each record. Confirming one confirms all before it.
    pub sequence: u64,
    /// Unless it is the newest, the record may go once a commit at this height is synced.
    pub keep_until: Height,
    /// Meaningful only to ordering.
    pub body: Vec<u8>,
}

/// Something for the main log. Writing a thing again is harmless, and repairs it.
#[derive(Clone, Debug)]
pub enum Write {
    /// A batch to keep until it is released.
    Batch(Batch),
    /// Final blocks. Their batches are kept permanently.
    Commit(Verified<Commit>),
    /// Consecutive blocks of ended epochs, oldest first, which a handover proves.
    Blocks(Vec<Arc<Block>>),
    /// The verified handovers that follow the newest on the disk. Nothing is written after them
    /// until the next validator starts.
    Handovers(Vec<Arc<CertifiedHandover>>),
    /// The signatures that a block's receipts need.
    Results(Verified<CertifiedResults>),
    /// A newer seal than the last, of a cut that is synced here. It is not answered.
    Seal(Verified<CertifiedSeal>),
    /// Batches that expired without being committed.
    Release(Vec<BatchDigest>),
    /// The peers' checkpoint to fetch from now on, if any. It is not answered, but
    /// [`Input::Restartable`](crate::Input::Restartable) follows once all of it is on the disk.
    Join(Option<Box<Description>>),
}

/// How a group of [`Write`]s ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// False if the disk is full, and then none of them may be relied on.
    pub synced: bool,
    /// The batches in the group.
    pub batches: Vec<BatchDigest>,
    /// The commits and runs of blocks in the group, each by the height of its newest block.
    pub commits: Vec<Height>,
    /// Whether this answers a [`Write::Handovers`]. That answer comes after all others.
    pub has_handovers: bool,
}

/// Something to read back. Each is answered by exactly one [`Loaded`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// A stored batch, to send again or to check.
    StoredBatch(BatchDigest),
    /// Our own log from this height on, if the start was not given [all of it](Restored::is_partial).
    OwnLog(Height),
    /// Batches that a peer is fetching.
    Batches {
        /// Who asked.
        peer: ValidatorIndex,
        /// Which, most wanted first.
        digests: Vec<BatchDigest>,
        /// Where to stop, once at least one has been read.
        budget_bytes: usize,
    },
    /// Consecutive commits for a peer that is catching up.
    Chain {
        /// Who asked.
        peer: ValidatorIndex,
        /// The first commit is the one that holds the block at this height.
        from: Height,
        /// Where to stop, once at least one has been read.
        budget_bytes: usize,
    },
    /// Blocks of ended epochs, from the highest down, for a peer that is catching up.
    Ancestors {
        /// Who asked.
        peer: ValidatorIndex,
        /// Which.
        heights: RangeInclusive<Height>,
        /// Where to stop, once at least one has been read.
        budget_bytes: usize,
    },
    /// Blocks' results, for a peer that lacks their signatures.
    Results {
        /// Who asked.
        peer: ValidatorIndex,
        /// Which.
        heights: Vec<Height>,
    },
    /// Checkpoints, for a peer that is joining.
    History {
        /// Who asked.
        peer: ValidatorIndex,
        /// For what.
        request: HistoryRequest,
    },
    /// A part of a file, for a peer.
    Part {
        /// Who asked.
        peer: ValidatorIndex,
        /// Which.
        part: Part,
    },
    /// A part that a peer has sent. It is checked, and given to whoever wanted it.
    Delivered {
        /// Who sent it.
        peer: ValidatorIndex,
        /// Which.
        part: Part,
        /// What came.
        excerpt: Excerpt,
    },
    /// Rows of pieces, for a peer or for this validator's own readers.
    Slices {
        /// Who asked.
        peer: ValidatorIndex,
        /// For what.
        request: SliceRequest,
    },
    /// Rows of pieces that have come. They are checked, and decoded once there are enough.
    Gathered {
        /// Who sent them.
        peer: ValidatorIndex,
        /// What was asked for.
        request: SliceRequest,
        /// What came.
        slices: Vec<Slice>,
    },
}

/// The answer to a [`Read`], without whatever was absent or damaged.
#[derive(Clone, Debug)]
pub enum Loaded {
    /// Answers [`Read::StoredBatch`].
    StoredBatch(BatchDigest, Option<Batch>),
    /// Answers [`Read::OwnLog`], unless the disk cannot read that just now.
    OwnLog(Option<Box<OwnLog>>),
    /// Answers [`Read::Batches`].
    Batches {
        /// Who asked.
        peer: ValidatorIndex,
        /// What they asked for.
        digests: Vec<BatchDigest>,
        /// What was found, within the budget.
        batches: Vec<Batch>,
    },
    /// Answers [`Read::Chain`].
    Chain {
        /// Who asked.
        peer: ValidatorIndex,
        /// What was found, up to the first gap.
        commits: Vec<Commit>,
    },
    /// Answers [`Read::Ancestors`].
    Ancestors {
        /// Who asked.
        peer: ValidatorIndex,
        /// What was found, newest first, down to the first gap.
        blocks: Vec<Arc<Block>>,
    },
    /// Answers [`Read::Results`].
    Results {
        /// Who asked.
        peer: ValidatorIndex,
        /// Those for which this epoch's signatures are stored.
        certified: Vec<CertifiedResults>,
        /// Those that were executed here but have no signatures yet.
        uncertified: Vec<BlockResults>,
    },
    /// Answers [`Read::History`].
    History {
        /// Who asked.
        peer: ValidatorIndex,
        /// What was found.
        reply: Option<HistoryReply>,
    },
    /// Answers [`Read::Part`].
    Part {
        /// Who asked.
        peer: ValidatorIndex,
        /// Which.
        part: Part,
        /// What was found.
        excerpt: Option<Excerpt>,
    },
    /// Answers [`Read::Delivered`].
    Delivered {
        /// Who sent it.
        peer: ValidatorIndex,
        /// Which.
        part: Part,
        /// Whether it matches its hash.
        is_sound: bool,
    },
    /// Answers [`Read::Slices`].
    Slices {
        /// Who asked.
        peer: ValidatorIndex,
        /// For what.
        request: SliceRequest,
        /// What was found.
        slices: Vec<Slice>,
    },
    /// Answers [`Read::Gathered`].
    Gathered,
}

/// A stretch of this validator's own log.
#[derive(Clone, Debug, Default)]
pub struct OwnLog {
    /// Consecutive final blocks. There are none at the log's end, or at a gap.
    pub blocks: Vec<Arc<Block>>,
    /// For the last of them, unless their epoch has ended.
    pub proof: Option<CommitCertificate>,
    /// Those of their batches that are stored.
    pub batches: Vec<BatchDigest>,
}

/// A block for the executor.
#[derive(Clone, Debug)]
pub enum Assignment {
    /// It is committed.
    Final(Arc<Block>),
    /// It is not committed yet. Nothing of it may be stored or shown to a reader.
    Tentative(Arc<Block>),
    /// It is committed, and was given as tentative before, so its work is probably done.
    Confirm(Arc<Block>),
}

impl Assignment {
    /// The block.
    pub fn block(&self) -> &Arc<Block> {
        let (Self::Final(block) | Self::Tentative(block) | Self::Confirm(block)) = self;
        block
    }
}

/// What came of an [`Assignment`].
///
/// The executor ignores any committed block but the one after the last that it executed, and
/// any block beyond the last of its epoch.
/// It may be given a block before that block's commit has been written.
#[derive(Clone, Debug)]
pub enum Execution {
    /// It was executed.
    Done(Executed),
    /// A tentative block has these results. It has none if its parent or a batch was not at hand.
    Tentative(Option<BlockResults>),
    /// It must be given again: after its lost batches are back or, if none is
    /// lost, after a pause, because the disk is full or cannot answer.
    Blocked {
        /// Which block.
        height: Height,
        /// Which batches.
        lost: Vec<BatchHeader>,
    },
}

/// An executed block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    /// What came of it.
    pub results: BlockResults,
    /// Whether their signatures are already stored, from before a restart.
    pub is_certified: bool,
    /// For each batch, its author and the part of its bytes whose transfers took no effect.
    pub junk_bytes: Vec<(ValidatorIndex, u32)>,
    /// Its transfers that got no place in the log.
    pub skipped: Skipped,
    /// Whether a change of the committee or the rules waits for members' declarations.
    pub awaits_declarations: bool,
    /// What comes next, if it is the last block of its epoch.
    pub handover: Option<Box<Handover>>,
}

/// Counts of transfers that were ordered in vain (E2, E3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skipped {
    /// Those that were in the log already, or could not be read.
    pub repeats: u32,
    /// Those that were past their deadline.
    pub expired: u32,
}

/// Something that a reader needed and did not find intact. Peers can supply it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Missing {
    /// A part of a file. This is said again for as long as it is wanted.
    Part(Part),
    /// Rows of a member's pieces. This is said once for each request.
    Slices(ValidatorIndex, SliceRequest),
    /// A committed batch.
    Batch(BatchHeader),
    /// The commit that holds the block at this height.
    Commit(Height),
    /// This epoch's signatures on an executed block's results.
    Signatures(BlockResults),
}

/// What a validator finds on its disk when it starts. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Restored {
    /// The bodies of this epoch's voting records that are still kept, oldest first.
    pub voting_records: Vec<Vec<u8>>,
    /// What is known of its signer. The driver fills this in.
    pub signer: Contact,
    /// Each handover's hash, oldest first. The driver fills this in too.
    pub handover_hashes: Vec<Digest>,
    /// The peers that must all show what they hold, if it has accepted a loss in this epoch (S11).
    pub roll_call: SignerSet,
    /// Whether it has.
    pub has_accepted_loss: bool,
    /// That acceptance, if it awaits its loss block (S14).
    pub acceptance: Option<tidewater_ordering::Acceptance>,
    /// The height up to which the ledger has executed.
    pub executed_height: Height,
    /// The timestamp of the block at that height.
    pub executed_timestamp: Timestamp,
    /// What comes next, if that block is the last of its epoch.
    pub handover: Option<Box<Handover>>,
    /// The last block of each ended epoch, as the handovers name it.
    pub last_blocks: Vec<(Height, BlockDigest)>,
    /// The last block of the early epochs, or 0. Releases have made different checkpoints of such
    /// blocks, so none is taken from peers to be executed. The validator joins past them (E14).
    pub early_end: Height,
    /// The consecutive blocks of ended epochs that follow the executed one.
    pub ended: Vec<Arc<Block>>,
    /// Consecutive commits up to the newest, if that is of this epoch. They reach back to the
    /// epoch's root, or to a block at least a batch lifetime older than `executed_timestamp`.
    pub commits: Vec<Verified<Commit>>,
    /// If the log goes far beyond those: its last blocks, which reach back for a batch lifetime. The disk
    /// holds all in between.
    pub newest: Option<Verified<Commit>>,
    /// The stored batches that no block up to `executed_height` names, unless `carryover` has them.
    /// With `newest`, only those that `commits` or `ended` name, and those that no block does.
    pub unexecuted_batches: Vec<BatchHeader>,
    /// Whether the disk may hold more blocks or batches than these: there were too many, or the
    /// archive was out of reach.
    pub is_partial: bool,
    /// The blocks that were executed just before this epoch was entered. Clients may still be
    /// waiting for their receipts.
    pub just_executed: Vec<BlockResults>,
    /// The seal of the newest cut that is synced.
    pub newest_cut: Option<Seal>,
    /// The newest seal that is stored, by whichever committee.
    pub sealed: Option<Verified<CertifiedSeal>>,
    /// What the validator of the epoch before has left, if it ran in this process.
    pub carryover: Carryover,
    /// Whether this is its first start from a checkpoint that it has fetched from peers.
    pub has_just_joined: bool,
}

impl Restored {
    /// The blocks of [`Self::ended`] and of [`Self::commits`], oldest first.
    pub fn blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.ended.iter().chain(self.commits.iter().flat_map(|commit| &commit.blocks))
    }
}
