//! The order of batches, and the proofs that it is agreed and final.

use std::hash::{Hash, Hasher};
use std::io::Read as _;
use std::sync::{Arc, LazyLock, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::{self, Copying, byte_string};
use crate::consensus::statements::Outline;
use crate::time::dated;
use crate::{
    BatchHeader, Bundle, BundleCertificate, Certificate, Certified, Committee, Digest, Height,
    Kind, Lane, Round, SignatureError, SignerSet, Statement, Statements, Threshold, Timestamp,
    ValidatorIndex, Verified,
};

byte_string! {
    /// A block's name: the hash of its encoding.
    BlockDigest, 32
}

/// Names a block and ranks it: by round, then by height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockRef {
    /// The round in which it was proposed.
    pub round: Round,
    /// Its distance from genesis.
    pub height: Height,
    /// Its name.
    pub digest: BlockDigest,
}

/// Orders blocks: by round, then by height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Rank {
    /// The round in which the block was proposed.
    pub round: Round,
    /// Its distance from genesis.
    pub height: Height,
}

impl BlockRef {
    /// Its rank. An epoch's root has the lowest at any height, the same as holding no certificate.
    pub fn rank(&self) -> Rank {
        match self.round {
            Round(0) => Rank::default(),
            round => Rank { round, height: self.height },
        }
    }
}

/// A block's place in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockHeader {
    /// The round in which it was proposed.
    pub round: Round,
    /// Its parent's height plus one.
    pub height: Height,
    /// The block that it extends.
    pub parent: BlockDigest,
    /// The time at which its transfers execute. Later than its parent's.
    pub timestamp: Timestamp,
    /// The block's date, if the ledger's time was ahead of the clocks.
    pub date: Option<Timestamp>,
    /// Who proposed it.
    pub proposer: ValidatorIndex,
    /// If this block closes its round, who leads the next.
    pub successor: Option<ValidatorIndex>,
    /// The number of the last lottery for a leader on its chain. Closing a round leaves it as it is.
    pub draw: u64,
}

impl BlockHeader {
    /// The bit of a draw that marks a loss block (S14). Its descendants inherit it, and each QC shows
    /// it. No lottery's number reaches it.
    pub const LOSS_BIT: u64 = 1 << 63;

    /// Whether this is a loss block, or descends from one in its epoch.
    pub fn marks_loss(&self) -> bool {
        self.draw & Self::LOSS_BIT != 0
    }
}

dated!(BlockHeader, [round, height, parent], [proposer, successor, draw]);

/// What a block orders, with the proofs that it is stored. They need no other block to be checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockBody {
    /// At most one of each author.
    #[borsh(deserialize_with = "codec::read_list")]
    pub bundles: Vec<Bundled>,
    /// The batches that need no bundle.
    pub statements: Statements,
}

/// A bundle in a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bundled {
    /// Its certificate.
    pub certificate: BundleCertificate,
    /// A bit for each of its batches: whether the block orders that one.
    pub ordered: u8,
}

impl Bundled {
    /// The batches that the block orders.
    pub fn batches(&self) -> impl Iterator<Item = &BatchHeader> {
        let batches = (0..u8::BITS).zip(&self.certificate.statement.batches);
        batches.filter(|(place, _)| self.ordered >> place & 1 == 1).map(|(_, header)| header)
    }
}

/// Begins a body, where a block without one has its number of certificates.
const BODY_MARKER: [u8; 4] = [u8::MAX; 4];

/// Batches in the order in which they execute. Its digest covers their proofs too, so a validator
/// that catches up can store them without checking them again.
#[derive(Clone, Debug)]
pub struct Block {
    header: BlockHeader,
    batches: Box<[BatchHeader]>,
    proofs: Option<Box<Proofs>>,
    digest: BlockDigest,
}

#[derive(Clone, Debug)]
enum Proofs {
    /// Only before version 3.
    Certificates(Box<[Certificate]>),
    /// It is decoded when it is needed, since a liar can make that take far more memory and time.
    Body { bytes: Box<[u8]>, surcharge_bytes: u32, decoded: OnceLock<Box<BlockBody>> },
}

static EMPTY_BODY: LazyLock<BlockBody> = LazyLock::new(BlockBody::default);

impl Block {
    /// What it counts as towards a link's rate: its bytes, or more if it is dense with sheets and
    /// rows. Those take several times longer to read than other bytes.
    pub fn rated_bytes(&self) -> usize {
        let parts_bytes = match self.proofs.as_deref() {
            Some(Proofs::Body { surcharge_bytes, .. }) => *surcharge_bytes as usize / 2,
            _ => 0,
        };
        codec::encoded_size(self).max(parts_bytes)
    }

    /// A block as versions 1 and 2 made them, with a certificate for each batch. An empty block is
    /// the same in every version.
    pub fn new(header: BlockHeader, certificates: Vec<Certificate>) -> Self {
        let digest = BlockDigest(Digest::of("block", &(&header, &certificates)).0);
        let batches: Box<[_]> = certificates.iter().map(|it| it.statement).collect();
        let proofs =
            (!batches.is_empty()).then(|| Proofs::Certificates(certificates.into()).into());
        Self { header, batches, proofs, digest }
    }

    /// A block whose batches execute in the order of their dates, whichever proof they have.
    pub fn with_body(header: BlockHeader, body: BlockBody) -> Self {
        if body == *EMPTY_BODY {
            return Self::new(header, Vec::new());
        }
        let stated = body.statements.sheets.iter().flat_map(|sheet| &sheet.ordered);
        let (mut bytes, surcharge_bytes) = (Vec::new(), body.statements.surcharge_bytes());
        codec::encode_into(&body, &mut bytes);
        Self::with_encoded_body(header, bytes, &body.bundles, stated, surcharge_bytes as u32)
    }

    fn with_encoded_body<'a>(
        header: BlockHeader,
        bytes: Vec<u8>,
        bundles: &'a [Bundled],
        stated: impl IntoIterator<Item = &'a BatchHeader>,
        surcharge_bytes: u32,
    ) -> Self {
        let bundled = bundles.iter().flat_map(Bundled::batches);
        let mut batches: Box<[_]> = bundled.chain(stated).copied().collect();
        batches.sort_by_key(|header| header.not_before);
        let proofs =
            Proofs::Body { bytes: bytes.into(), surcharge_bytes, decoded: OnceLock::new() };
        let proofs = Some(proofs.into());
        let block = Self { header, batches, proofs, digest: BlockDigest([0; 32]) };
        Self { digest: BlockDigest(Digest::of("block", &block).0), ..block }
    }

    /// Its place in the chain.
    pub fn header(&self) -> &BlockHeader {
        &self.header
    }

    /// The batches that it orders, in the order in which they execute.
    pub fn batches(&self) -> &[BatchHeader] {
        &self.batches
    }

    /// Who has vouched for the batch at this place in [`Self::batches`].
    pub fn holders(&self, index: usize) -> SignerSet {
        if let Some(certificate) = self.certificates().get(index) {
            return certificate.signers.clone();
        }
        let (body, batch) = (self.body(), &self.batches[index]);
        let stated = body.statements.sheets.iter().find_map(|sheet| {
            Some(sheet.holders(sheet.ordered.iter().position(|it| it == batch)?))
        });
        let bundled = || body.bundles.iter().find(|it| it.batches().any(|it| it == batch));
        stated.or_else(|| Some(bundled()?.certificate.signers.clone())).unwrap_or_default()
    }

    /// The proofs of a block from before version 3.
    pub fn certificates(&self) -> &[Certificate] {
        match self.proofs.as_deref() {
            Some(Proofs::Certificates(certificates)) => certificates,
            _ => &[],
        }
    }

    /// The proofs of any later block.
    pub fn body(&self) -> &BlockBody {
        let Some(Proofs::Body { bytes, decoded, .. }) = self.proofs.as_deref() else {
            return &EMPTY_BODY;
        };
        decoded.get_or_init(|| codec::decode(bytes).expect("it was written or outlined here"))
    }

    fn encoded_body(&self) -> Option<&[u8]> {
        if let Proofs::Body { bytes, .. } = self.proofs.as_deref()? { Some(bytes) } else { None }
    }

    /// About the memory that it takes, in units of 256 bytes.
    pub fn weight(&self) -> usize {
        let body_bytes = match self.proofs.as_deref() {
            Some(Proofs::Body { bytes, surcharge_bytes, .. }) => {
                bytes.len() + *surcharge_bytes as usize
            }
            _ => 0,
        };
        1 + self.batches.len() + body_bytes / 128
    }

    /// Whether it keeps to the limits on a block's size.
    pub fn fits(&self, committee: &Committee) -> bool {
        let Some(mut bytes) = self.encoded_body() else {
            return self.batches.len() <= committee.parameters().block_capacity(committee.size());
        };
        let is_short = |it: &Bundled| it.certificate.statement.batches.len() <= Bundle::MAX_BATCHES;
        codec::read_list(&mut bytes)
            .is_ok_and(|bundles| bundles.len() <= committee.size() && bundles.iter().all(is_short))
            && Statements::fit_as_encoded(bytes, committee)
    }

    /// Checks that a quorum has vouched for each of its batches (P2).
    pub fn check_proofs(&self, committee: &Committee) -> Result<(), SignatureError> {
        let BlockBody { bundles, statements } = self.body();
        Certificate::check_all(self.certificates(), committee)?;
        BundleCertificate::check_all(bundles.iter().map(|it| &it.certificate), committee)?;
        statements.check(committee)
    }

    /// Its name.
    pub fn digest(&self) -> BlockDigest {
        self.digest
    }

    /// Its distance from genesis.
    pub fn height(&self) -> Height {
        self.header.height
    }

    /// The time at which its transfers execute.
    pub fn timestamp(&self) -> Timestamp {
        self.header.timestamp
    }

    /// When it was made, by the validators' clocks.
    pub fn date(&self) -> Timestamp {
        self.header.date()
    }

    /// Its name and rank.
    pub fn reference(&self) -> BlockRef {
        BlockRef { round: self.header.round, height: self.header.height, digest: self.digest }
    }

    /// Whether it directly extends `parent`.
    pub fn is_child_of(&self, parent: &BlockRef) -> bool {
        self.header.parent == parent.digest && self.header.height == parent.height.next()
    }

    /// What a validator signs to vote for it.
    pub fn vote(&self) -> Vote {
        Vote {
            block: self.reference(),
            timestamp: self.header.timestamp,
            date: self.header.date,
            next_proposer: self.header.successor.unwrap_or(self.header.proposer),
            closes_round: self.header.successor.is_some(),
            draw: self.header.draw,
        }
    }
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Block {}

impl Hash for Block {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl BorshSerialize for Block {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.header, writer)?;
        match self.encoded_body() {
            Some(body) => writer.write_all(&BODY_MARKER).and_then(|()| writer.write_all(body)),
            None => BorshSerialize::serialize(self.certificates(), writer),
        }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let header = BlockHeader::deserialize_reader(reader)?;
        let start = <[u8; 4]>::deserialize_reader(reader)?;
        if start != BODY_MARKER {
            return Ok(Self::new(header, codec::read_list(&mut start.chain(reader))?));
        }
        // Every block was once a proposal.
        let reader = &mut Copying {
            reader,
            copy: Vec::new(),
            most_bytes: Lane::Control.max_message_bytes(),
        };
        let bundles: Vec<Bundled> = codec::read_list(reader)?;
        let outline = Outline::deserialize_reader(reader)?;
        // A block that proves nothing is written as an empty one.
        if bundles.is_empty() && outline.signatures.is_empty() {
            return Err(codec::second_encoding());
        }
        let (bytes, surcharge_bytes) =
            (std::mem::take(&mut reader.copy), outline.surcharge_bytes() as u32);
        Ok(Self::with_encoded_body(header, bytes, &bundles, &outline.ordered, surcharge_bytes))
    }
}

/// "This block is valid, safe to vote for, and synced to my disk."
///
/// It repeats what a child must know of its parent, so that a quorum
/// certificate says what may come next even to someone who lacks the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct Vote {
    /// The block voted for.
    pub block: BlockRef,
    /// Its timestamp.
    pub timestamp: Timestamp,
    /// The block's date, if the ledger's time was ahead of the clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<Timestamp>,
    /// Who proposes its child, unless the round times out.
    pub next_proposer: ValidatorIndex,
    /// Whether its child belongs to the next round.
    pub closes_round: bool,
    /// Its [draw](BlockHeader::draw).
    pub draw: u64,
}

dated!(Vote, [block], [next_proposer, closes_round, draw]);

impl Vote {
    /// Stands for the epoch's root, which is certified without any signature.
    pub fn root(committee: &Committee) -> Self {
        // L5: a leader can try any number of last blocks, and force a handover every few minutes.
        // So an epoch's draws follow from nothing but the day on which it begins.
        let draw = (committee.root_timestamp().0 / Timestamp::DAY) << u32::BITS;
        Self {
            block: committee.root(),
            timestamp: committee.root_timestamp(),
            date: committee.root_date,
            next_proposer: ValidatorIndex(0),
            closes_round: true,
            draw,
        }
    }

    /// See [`BlockHeader::marks_loss`].
    pub fn marks_loss(&self) -> bool {
        self.draw & BlockHeader::LOSS_BIT != 0
    }

    /// The round of the block's child, unless that round times out.
    pub fn next_round(&self) -> Round {
        self.block.round + u64::from(self.closes_round)
    }

    /// The draw of a child that opens `round` after a timeout: one more for each round since.
    pub fn draw_in(&self, round: Round) -> u64 {
        self.draw.saturating_add(round.0.saturating_sub(self.block.round.0))
    }
}

impl Statement for Vote {
    const KIND: Kind = Kind::Vote;
    const THRESHOLD: Threshold = Threshold::Quorum;
}

/// "I have synced a quorum certificate for this block, and have not given up on its round."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitVote(pub BlockRef);

impl Statement for CommitVote {
    const KIND: Kind = Kind::CommitVote;
    const THRESHOLD: Threshold = Threshold::Quorum;
}

/// A quorum's votes for one block: a QC.
pub type QuorumCertificate = Certified<Vote>;

/// A quorum's commit votes for one block, which make it and its ancestors final.
pub type CommitCertificate = Certified<CommitVote>;

/// Consecutive blocks, and the proof that the last of them is final.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// Oldest first.
    #[borsh(deserialize_with = "codec::read_list")]
    pub blocks: Vec<Arc<Block>>,
    /// For the last block.
    pub proof: CommitCertificate,
}

/// Why a [`Commit`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The blocks do not lead, parent to child, to the one that the proof names.
    #[error("the blocks do not form a chain to the proven block")]
    BrokenChain,
    /// The proof is not a quorum's.
    #[error(transparent)]
    Proof(#[from] SignatureError),
}

impl Commit {
    /// The newest block.
    pub fn tip(&self) -> BlockRef {
        self.proof.statement.0
    }

    /// Checks that every block is final.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, CommitError> {
        let linked = self.blocks.windows(2).all(|pair| pair[1].is_child_of(&pair[0].reference()));
        if !linked || self.blocks.last().map(|block| block.reference()) != Some(self.tip()) {
            return Err(CommitError::BrokenChain);
        }
        self.proof.check(committee)?;
        Ok(Verified::assume(self))
    }
}
