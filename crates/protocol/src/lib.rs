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

mod access;
pub mod codec;
mod coding;
mod consensus;
mod digest;
mod duration;
mod governance;
mod network;
mod numbers;
mod payment;
mod peers;
mod proof;
mod signing;
mod time;
mod version;

pub use access::bound_pass::BoundPass;
pub use access::pass::{Pass, PassError, Scope};
pub use coding::{Coding, Duty, Keep, KeptPieces, PIECE_COUNT, PIECES_NEEDED, PieceSet};
pub use consensus::batch::{Batch, BatchDigest, BatchError, BatchHeader, Certificate, Excused};
pub use consensus::block::{
    Block, BlockBody, BlockDigest, BlockHeader, BlockRef, Bundled, Commit, CommitCertificate,
    CommitError, CommitVote, QuorumCertificate, Rank, Vote,
};
pub use consensus::bundle::{Bundle, BundleCertificate, BundleDigest};
pub use consensus::statements::{LinkSigner, Row, Sheet, SheetRow, Statements, StorageStatement};
pub use digest::Digest;
pub use duration::{DurationError, parse_duration};
pub use governance::{
    Amendment, Applicant, Approval, Approved, Change, Document, Ed25519Signature, GoWithout,
    Governance, GovernanceEntry, GovernanceError, KeyChange, KeyProof, NextQuorum,
    PendingAmendment, PendingKeyChange, Ready,
};
pub use network::added_parameters::{AddedParameter, UnknownParameter};
pub use network::committee::Committee;
pub use network::configuration::Configuration;
pub use network::genesis::{CurrencyRules, Genesis, GenesisError, LinkKey, Member, NetworkId};
pub use network::opening_balances::{OpeningBalance, OpeningBalances, OpeningBalancesError};
pub use network::parameters::{CAP_BYTES_PER_TRANSFER, Parameters};
pub use numbers::{CutNumber, Epoch, Height, Position, Round, ValidatorIndex};
pub use payment::action::{Action, Leg, Setting, Signatory};
pub use payment::address::{AddressError, PublicKey, WalletId};
pub use payment::amount;
pub use payment::book::{BookClaim, BookEntry, BookStatus, Head};
pub use payment::hold::{HoldTerms, Secret};
pub use payment::order::Order;
pub use payment::outcome::{Outcome, Rejection};
pub use payment::policy::{DailyLimit, Policy};
pub use payment::transfer::{Reference, Transfer, TransferError, TransferId, TransferOrder};
pub use payment::wallet::{Currency, CurrencyError, WalletKey};
pub use peers::bans::Bans;
pub use peers::peer_picker::PeerPicker;
pub use peers::rate_limiter::{RateLimiter, Time};
pub use peers::routing::{Lane, Recipients};
pub use proof::anchor::{Anchor, ProvenResults};
pub use proof::attestation::{
    Balance, Confirmed, DebitCount, EpochShare, Expired, FreezeStatus, HoldStatus,
    LatestGovernance, LatestHeight, Settings, Supply,
};
pub use proof::cut::{CertifiedSeal, Cut, CutMeter, CutRanges, Seal, SealVote};
pub use proof::handover::{CertifiedHandover, Epochs, Handover, HandoverError};
pub use proof::inclusions::check_inclusions;
pub use proof::merkle::{MerklePath, MerkleTree};
pub use proof::mountain_range::{Peaks, RangeNode};
pub use proof::receipt::{
    Basis, BlockResults, CertifiedResults, Inclusion, LogEntry, Receipt, ReceiptError, ResultsVote,
};
pub use proof::sealed_cut::SealedCut;
pub use proof::survey::{AccountSummary, SurveyStatus, WalletSummary};
pub use signing::{
    Certified, Claim, Kind, ProductionVerifier, Share, Signature, SignatureError, Signed, Signer,
    SignerSet, Statement, Tally, Threshold, ValidatorKey, ValidatorPublicKey, Verified, Verifier,
    verify_key_proofs,
};
pub use time::{Now, Timestamp, Uptime};
pub use version::{FIRST_VERSION, NEWEST_VERSION, Rules};
