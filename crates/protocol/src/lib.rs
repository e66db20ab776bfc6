//! Tidewater's vocabulary: what validators and clients say to each other, as
//! types, as bytes and as signatures.
//!
//! A [`Transfer`] travels in a [`Batch`]. A quorum's signatures on the batch's
//! header make a [`Certificate`]. A [`Block`] orders certificates, and a
//! [`Commit`] proves that it is final. Executing the block yields
//! [`BlockResults`], and a [`Receipt`] ties one transfer to those results.
//! [`Genesis`] names the [`Committee`] that all of it is checked against.
//!
//! Decoding never checks a signature. Checking does, and changes the type to
//! [`Verified`], so that unchecked bytes cannot reach code that trusts them.

mod action;
mod added_parameters;
mod address;
pub mod amount;
mod anchor;
mod attestation;
mod bans;
mod batch;
mod block;
mod book;
mod bound_pass;
mod bundle;
mod claim;
pub mod codec;
mod coding;
mod committee;
mod configuration;
mod cut;
mod digest;
mod early;
mod genesis;
mod governance;
mod handover;
mod hold;
mod inclusions;
mod kept;
mod merkle;
mod mountain_range;
mod numbers;
mod opening_balances;
mod order;
mod outcome;
mod parameters;
mod pass;
mod payload;
mod peer_picker;
mod policy;
mod rate_limiter;
mod receipt;
mod reference;
mod routing;
mod sealed_cut;
mod signing;
mod statements;
mod survey;
mod time;
mod transfer;
mod version;
mod wallet;

pub use action::{Action, Leg, Setting, Signatory};
pub use added_parameters::{AddedParameter, UnknownParameter};
pub use address::{AddressError, PublicKey, WalletId};
pub use anchor::{Anchor, ProvenResults};
pub use attestation::{
    Balance, Confirmed, DebitCount, EpochShare, Expired, FreezeStatus, HoldStatus,
    LatestGovernance, LatestHeight, Settings, Supply,
};
pub use bans::Bans;
pub use batch::{Batch, BatchDigest, BatchError, BatchHeader, Certificate, Excused};
pub use block::{
    Block, BlockBody, BlockDigest, BlockHeader, BlockRef, Bundled, Commit, CommitCertificate,
    CommitError, CommitVote, QuorumCertificate, Rank, Vote,
};
pub use book::{BookClaim, BookEntry, BookStatus, Head};
pub use bound_pass::BoundPass;
pub use bundle::{Bundle, BundleCertificate, BundleDigest};
pub use coding::{Coding, Duty, Keep, KeptPieces, PIECE_COUNT, PIECES_NEEDED, PieceSet};
pub use committee::Committee;
pub use configuration::Configuration;
pub use cut::{CertifiedSeal, Cut, CutMeter, CutRanges, Seal, SealVote};
pub use digest::Digest;
pub use genesis::{CurrencyRules, Genesis, GenesisError, LinkKey, Member, NetworkId};
pub use governance::{
    Amendment, Applicant, Approval, Approved, Change, Document, Ed25519Signature, GoWithout,
    Governance, GovernanceEntry, GovernanceError, KeyChange, KeyProof, NextQuorum,
    PendingAmendment, PendingKeyChange, Ready,
};
pub use handover::{CertifiedHandover, Epochs, Handover, HandoverError};
pub use hold::{HoldTerms, Secret};
pub use inclusions::check_inclusions;
pub use merkle::{MerklePath, MerkleTree};
pub use mountain_range::{Peaks, RangeNode};
pub use numbers::{CutNumber, Epoch, Height, Position, Round, ValidatorIndex};
pub use opening_balances::{OpeningBalance, OpeningBalances, OpeningBalancesError};
pub use order::Order;
pub use outcome::{Outcome, Rejection};
pub use parameters::{CAP_BYTES_PER_TRANSFER, Parameters};
pub use pass::{Pass, PassError, Scope};
pub use peer_picker::PeerPicker;
pub use policy::{DailyLimit, Policy};
pub use rate_limiter::{RateLimiter, Time};
pub use receipt::{
    Basis, BlockResults, CertifiedResults, Inclusion, LogEntry, Receipt, ReceiptError, ResultsVote,
};
pub use routing::{Lane, Recipients};
pub use sealed_cut::SealedCut;
pub use signing::{
    Certified, Claim, Kind, ProductionVerifier, Share, Signature, SignatureError, Signed, Signer,
    SignerSet, Statement, Tally, Threshold, ValidatorKey, ValidatorPublicKey, Verified, Verifier,
    verify_key_proofs,
};
pub use statements::{LinkSigner, Row, Sheet, SheetRow, Statements, StorageStatement};
pub use survey::{AccountSummary, SurveyStatus, WalletSummary};
pub use time::{Now, Timestamp, Uptime};
pub use transfer::{Reference, Transfer, TransferError, TransferId, TransferOrder};
pub use version::{FIRST_VERSION, NEWEST_VERSION, Rules};
pub use wallet::{Currency, CurrencyError, WalletKey};
