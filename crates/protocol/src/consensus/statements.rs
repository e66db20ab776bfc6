//! The quick way to a certificate: one Ed25519 signature from each validator, for all the batches
//! that it holds.
//!
//! A statement has a *row* for each author. What is signed is the hash of the rows' hashes, so a
//! block can *fold* any row to its hash. A lying author thus spoils no row but its own.

mod encoding;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec;
use crate::{
    BatchDigest, BatchHeader, Committee, Digest, Ed25519Signature, KeyProof, SignatureError,
    SignerSet, Statement, ValidatorIndex, WalletKey,
};

/// Like the tag of a transfer, with another letter, so that neither can pass for the other.
const TAG: [u8; 2] = [17, b'S'];

/// Holds a validator's link key, which signs its statements. They bind it to nothing that it must
/// remember, so they need not go to its signer.
pub trait LinkSigner: Send + Sync {
    /// Signs bytes that begin with a tag and a network id.
    fn sign_message(&self, message: &[u8]) -> Ed25519Signature;
}

impl LinkSigner for WalletKey {
    fn sign_message(&self, message: &[u8]) -> Ed25519Signature {
        Ed25519Signature(self.signature(message))
    }
}

impl BatchDigest {
    /// The hash of the header alone, by which statements name the batch.
    pub fn hash(&self) -> Digest {
        Digest(*self.0.first_chunk().expect("it begins with the hash"))
    }
}

/// Some batches of one author.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// Whose they are. It only sorts the rows, and is not signed.
    pub author: ValidatorIndex,
    /// Their [hashes](BatchDigest::hash), in ascending order.
    #[borsh(deserialize_with = "codec::read_list")]
    pub batches: Vec<Digest>,
}

impl Row {
    /// The most batches in a row: the backlog of a long outage, so that few round trips clear it.
    pub const MAX_BATCHES: usize = 32;

    /// The row of these batches, in any order.
    pub fn new(author: ValidatorIndex, batches: impl IntoIterator<Item = Digest>) -> Self {
        let mut batches = Vec::from_iter(batches);
        batches.sort_unstable();
        Self { author, batches }
    }

    /// What the row folds to.
    pub fn digest(&self) -> Digest {
        Digest::of("row", &self.batches)
    }
}

/// "I give the [promise](BatchHeader) for each of these batches."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StorageStatement {
    /// By author, in ascending order.
    #[borsh(deserialize_with = "codec::read_list")]
    pub rows: Vec<Row>,
    /// By the link key.
    pub signature: Ed25519Signature,
}

impl StorageStatement {
    /// Signs `rows`.
    pub fn new(rows: Vec<Row>, key: &dyn LinkSigner, committee: &Committee) -> Self {
        let digests: Vec<_> = rows.iter().map(Row::digest).collect();
        Self { rows, signature: key.sign_message(&message(&digests, committee)) }
    }

    /// Whether it has one row at most for each member, and each is in order and within its limit.
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        let is_sound = |row: &Row| {
            committee.contains(row.author)
                && (1..=Row::MAX_BATCHES).contains(&row.batches.len())
                && row.batches.is_sorted_by(|first, second| first < second)
        };
        self.rows.is_sorted_by(|first, second| first.author < second.author)
            && self.rows.iter().all(is_sound)
    }

    /// What must be true of a member's signature on rows that have these digests.
    pub fn proof(
        signer: ValidatorIndex,
        rows: &[Digest],
        signature: Ed25519Signature,
        committee: &Committee,
    ) -> Option<KeyProof> {
        let key = committee.configuration().validators.get(signer.as_usize())?.link_key;
        Some(KeyProof::Ed25519(key.into(), message(rows, committee).into(), signature))
    }
}

fn message(rows: &[Digest], committee: &Committee) -> Vec<u8> {
    codec::encode(&(TAG, committee.network(), committee.epoch(), Digest::of("rows", &rows)))
}

/// Many validators' statements, as a block holds them, and the batches that they certify.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Statements {
    /// Whose they are.
    pub signers: SignerSet,
    /// One for each of those, in ascending order of signer.
    pub signatures: Vec<Ed25519Signature>,
    /// One for each author that any of them has a row for, in the order of those rows.
    pub sheets: Vec<Sheet>,
}

/// What is known of [`Statements`] before anyone asks who has signed which row. Working that out
/// takes many times as long, and any peer can send us blocks.
#[derive(Default)]
pub(crate) struct Outline {
    pub signatures: Vec<Ed25519Signature>,
    /// Those of all sheets.
    pub ordered: Vec<BatchHeader>,
    sheet_count: usize,
    row_count: usize,
    /// In any one sheet.
    most_batches: usize,
    /// In the rows of any one sheet.
    most_signers: usize,
}

impl Outline {
    pub fn surcharge_bytes(&self) -> usize {
        (self.sheet_count + self.row_count) * Statements::BYTES_PER_PART
    }
}

/// All signers' rows for one author. Most are alike, so each batch and each row is written once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sheet {
    /// The batches that the block orders.
    pub ordered: Vec<BatchHeader>,
    /// The hashes of the other batches in the open rows.
    pub others: Vec<Digest>,
    /// Each different row, and who has signed it. No signer has two.
    pub rows: Vec<(SignerSet, SheetRow)>,
}

/// A [`Row`] in a [`Sheet`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SheetRow {
    /// A bit for each of the sheet's batches, the ordered ones first.
    Open(u64),
    /// Only its digest, which vouches for nothing.
    Folded(Digest),
}

impl Sheet {
    /// The most batches that a sheet names.
    pub const MAX_BATCHES: usize = u64::BITS as usize;

    /// Who has vouched for the batch at this place.
    pub fn holders(&self, place: usize) -> SignerSet {
        let mut holders = SignerSet::default();
        for (signers, row) in &self.rows {
            if matches!(row, SheetRow::Open(bits) if has_bit(*bits, place)) {
                holders.insert_all(signers);
            }
        }
        holders
    }

    fn row_digests(&self) -> impl Iterator<Item = (&SignerSet, Digest)> {
        let ordered = self.ordered.iter().map(|header| header.digest().hash());
        let table: Vec<_> = ordered.chain(self.others.iter().copied()).collect();
        self.rows.iter().map(move |(signers, row)| match row {
            SheetRow::Folded(digest) => (signers, *digest),
            SheetRow::Open(bits) => {
                let named = table.iter().enumerate().filter(|&(place, _)| has_bit(*bits, place));
                (signers, Row::new(ValidatorIndex(0), named.map(|(_, hash)| *hash)).digest())
            }
        })
    }
}

fn has_bit(bits: u64, place: usize) -> bool {
    place < Sheet::MAX_BATCHES && bits >> place & 1 == 1
}

impl Statements {
    /// The most [size](Self::size) in any committee.
    const MAX_BYTES: usize = 256 << 10;
    /// What a sheet or a row adds to the size, for the memory and the work that it takes.
    const BYTES_PER_PART: usize = 16;

    /// Their bytes in a block, and a little more for each sheet and row.
    pub fn size(&self) -> usize {
        codec::encoded_size(self) + self.surcharge_bytes()
    }

    pub(crate) fn surcharge_bytes(&self) -> usize {
        self.sheets.iter().map(|sheet| 1 + sheet.rows.len()).sum::<usize>() * Self::BYTES_PER_PART
    }

    /// The most [size](Self::size) that they may have. That leaves room for a quorum's statements
    /// even if f authors have given every signer other batches.
    pub fn max_bytes(committee: &Committee) -> usize {
        let size = committee.size();
        ((32 << 10) + size * (1_024 + 8 * size)).min(Self::MAX_BYTES)
    }

    /// Whether they keep to their limits, and so are quick to check.
    pub fn fit(&self, committee: &Committee) -> bool {
        Self::fit_as_encoded(&codec::encode(self), committee)
    }

    pub(crate) fn fit_as_encoded(bytes: &[u8], committee: &Committee) -> bool {
        codec::decode::<Outline>(bytes).is_ok_and(|outline| {
            outline.sheet_count.max(outline.most_signers) <= committee.size()
                && outline.most_batches <= Sheet::MAX_BATCHES
                && bytes.len() + outline.surcharge_bytes() <= Self::max_bytes(committee)
        })
    }

    /// Checks that a quorum, with f+1 of its checkers, has vouched for each ordered batch.
    /// Under ZIP-215 a signature has one verdict, whether it is checked alone or in a group.
    pub fn check(&self, committee: &Committee) -> Result<(), SignatureError> {
        let most_rows = self.sheets.len().min(committee.size());
        let room = |member| if self.signers.contains(member) { most_rows } else { 0 };
        let mut signed_rows = Vec::from_iter(committee.members().map(room).map(Vec::with_capacity));
        for sheet in &self.sheets {
            for (place, header) in sheet.ordered.iter().enumerate() {
                header.check_signers(&sheet.holders(place), committee)?;
            }
            for (signers, digest) in sheet.row_digests() {
                for signer in signers.iter() {
                    let rows = signed_rows.get_mut(signer.as_usize());
                    let rows = rows.filter(|_| self.signers.contains(signer));
                    rows.ok_or(SignatureError::Invalid)?.push(digest);
                }
            }
        }
        let proof = |(signer, &signature): (ValidatorIndex, _)| {
            let rows = signed_rows.get(signer.as_usize())?;
            StorageStatement::proof(signer, rows, signature, committee)
        };
        let proofs: Option<Vec<_>> = self.signers.iter().zip(&self.signatures).map(proof).collect();
        let is_true = self.signers.len() == self.signatures.len()
            && proofs.is_some_and(|proofs| committee.verifier().verify_key_proofs(&proofs));
        is_true.then_some(()).ok_or(SignatureError::Invalid)
    }
}
