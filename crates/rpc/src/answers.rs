//! The questions that a client can ask, and their answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Balance, Block, CertifiedResults, CommitCertificate, Currency, Digest, Epoch, EpochShare,
    Height, HoldStatus, NetworkId, Outcome, Position, Receipt, Reference, Round, SealedCut,
    Settings, Timestamp, Transfer, TransferId, ValidatorIndex, WalletId,
};

use crate::Refusal;

/// A validator's one answer to a submitted transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Answer {
    /// It is in the log, applied or rejected.
    Settled(Receipt),
    /// It was not taken.
    Refused(Subject, Refusal),
    /// The validator no longer waits for it, and knows that nobody had its receipt when it came (C9).
    Pending(TransferId),
    /// The validator no longer waits for it, and cannot tell. It may have taken it. On a stream
    /// this travels as the reason [`Behind`](crate::Reason::Behind).
    Behind(TransferId),
}

impl Answer {
    /// A refusal of the transfer `id`.
    pub fn refused(id: TransferId, refusal: impl Into<Refusal>) -> Self {
        Self::Refused(Subject::Id(id), refusal.into())
    }

    /// What it answers.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Settled(receipt) => Subject::Id(receipt.entry().id),
            Self::Refused(subject, _) => *subject,
            Self::Pending(id) | Self::Behind(id) => Subject::Id(*id),
        }
    }
}

/// What an answer is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// A transfer.
    Id(TransferId),
    /// Bytes that are no transfer, named by how many submissions came before.
    Index(u64),
}

/// One line of the log, with the transfer's own bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    /// The transfer as its sender signed it.
    pub transfer: Transfer,
    /// Where in the log.
    pub position: Position,
    /// What it did.
    pub outcome: Outcome,
    /// The block that holds it.
    pub height: Height,
    /// That block's timestamp.
    pub timestamp: Timestamp,
    /// The block's date, if the ledger's time was ahead of the clocks.
    pub date: Option<Timestamp>,
    /// The proof of all the above, if it was asked for.
    pub receipt: Option<Receipt>,
    /// The transfer that placed the hold which this one has ended. No validator sends it: clients add it.
    pub hold: Option<Transfer>,
}

impl LogRecord {
    /// The reference that its payers chose. That of a settlement or a release is its hold's, so it is
    /// not known without [`Self::hold`].
    pub fn reference(&self) -> Option<Reference> {
        match self.transfer.resolves() {
            true => self.hold.as_ref().map(Transfer::reference),
            false => Some(self.transfer.reference()),
        }
    }

    /// The same for people, with the text that travels beside a long reference.
    pub fn reference_text(&self) -> Option<String> {
        let named = if self.transfer.resolves() { self.hold.as_ref()? } else { &self.transfer };
        Some(named.reference_text())
    }

    /// The resolver's own name for the order by which it has ended a hold, unless that is the hold's.
    pub fn resolver_reference(&self) -> Option<Reference> {
        let own = Some(self.transfer.reference()).filter(|&it| Some(it) != self.reference())?;
        (self.transfer.action().ok()?.terms()?.resolver == self.transfer.sender()).then_some(own)
    }

    /// When it took effect, by the validators' clocks.
    pub fn date(&self) -> Timestamp {
        self.date.unwrap_or(self.timestamp)
    }

    /// The record that `receipt` proves.
    pub fn proven(transfer: Transfer, receipt: Receipt) -> Self {
        let (entry, results) = (receipt.entry(), &receipt.results.statement);
        Self {
            transfer,
            position: entry.position,
            outcome: entry.outcome,
            height: results.height,
            timestamp: results.timestamp,
            date: results.date,
            receipt: Some(receipt),
            hold: None,
        }
    }
}

/// What one validator knows of a transfer. There is no "not found".
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Lookup {
    /// It is in the log.
    Settled(Transfer, Receipt),
    /// The validator's signature on [`tidewater_protocol::Expired`].
    Expired(EpochShare),
    /// It is not in the log yet, and may still enter it.
    Pending,
    /// The validator cannot tell.
    Behind,
}

/// Asks for a wallet's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BalanceQuery {
    /// Whose.
    pub wallet: WalletId,
    /// In what.
    pub currency: Currency,
    /// A height, or `None` for the latest.
    pub height: Option<Height>,
    /// For a height that is not recent: the account's first transfer after that height.
    pub next: Option<Position>,
    /// Whether the validator is to sign its answer.
    pub signed: bool,
    /// With `signed` and without a height: it signs this and its height, in place of the balance.
    pub challenge: Option<Digest>,
    /// Asks for a [`tidewater_protocol::DebitCount`] instead. `next` is then the first debit.
    pub debits: bool,
    /// Asks for a [`tidewater_protocol::Supply`] instead. The wallet must be the currency's issuer.
    pub supply: bool,
    /// Asks for a [`tidewater_protocol::FreezeStatus`] instead.
    pub freeze: bool,
    /// In place of a height: the first block from which on none is dated before this time.
    pub until: Option<Timestamp>,
}

impl BalanceQuery {
    /// The latest balance, unsigned.
    pub fn latest(wallet: WalletId, currency: Currency) -> Self {
        Self {
            wallet,
            currency,
            height: None,
            next: None,
            until: None,
            signed: false,
            challenge: None,
            debits: false,
            supply: false,
            freeze: false,
        }
    }
}

/// One validator's word on a balance. A wallet that does not exist holds zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BalanceAnswer {
    /// The balance and its height.
    pub balance: Balance,
    /// The account's latest transfer at that height, where its statement begins. It is not signed.
    pub cursor: Option<Position>,
    /// The validator's signature on the balance or on the challenge, if that was asked for.
    pub share: Option<EpochShare>,
}

/// Asks for a wallet's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SettingsQuery {
    /// Whose.
    pub wallet: WalletId,
    /// Which of its accounts to report the reserves and the freeze of.
    pub currency: Currency,
    /// A recent height, or `None` for the latest.
    pub height: Option<Height>,
    /// Whether the validator is to sign its answer.
    pub signed: bool,
}

/// One validator's word on a wallet's settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingsAnswer {
    /// The settings and their height.
    pub settings: Settings,
    /// The validator's signature on them, if that was asked for.
    pub share: Option<EpochShare>,
}

/// Asks whether a hold is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldQuery {
    /// The order that placed it.
    pub id: TransferId,
    /// A recent height, or `None` for the latest.
    pub height: Option<Height>,
    /// Whether the validator is to sign its answer.
    pub signed: bool,
}

/// One validator's word on a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldAnswer {
    /// Whether it is open, and at which height.
    pub status: HoldStatus,
    /// The validator's signature on that, if it was asked for.
    pub share: Option<EpochShare>,
}

/// Asks for consecutive lines of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogQuery {
    /// The first.
    pub from: Position,
    /// The most that are wanted.
    pub limit: usize,
    /// Whether each is to come with its receipt.
    pub proofs: bool,
}

/// Asks for a wallet's applied transfers, in and out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementQuery {
    /// Whose.
    pub wallet: WalletId,
    /// In what.
    pub currency: Currency,
    /// The previous page's [`StatementPage::next_cursor`], or `None` for the newest.
    pub cursor: Option<Position>,
    /// Without a cursor: begins a few records after this block, and not at the newest.
    pub near: Option<Height>,
    /// The most that are wanted.
    pub limit: usize,
    /// Whether each is to come with its receipt.
    pub proofs: bool,
    /// Leaves out the records before this time.
    pub since: Option<Timestamp>,
    /// Leaves out the records at this time and after it. They still count towards the limit.
    pub until: Option<Timestamp>,
    /// Lists only the transfers that have a leg from the account.
    pub debits: bool,
}

impl StatementQuery {
    /// The newest `limit` records, without proofs.
    pub fn newest(wallet: WalletId, currency: Currency, limit: usize) -> Self {
        Self {
            wallet,
            currency,
            cursor: None,
            near: None,
            limit,
            proofs: false,
            since: None,
            until: None,
            debits: false,
        }
    }
}

/// A page of a wallet's statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StatementPage {
    /// Newest first.
    pub records: Vec<LogRecord>,
    /// Where the next page starts, unless this is the last.
    pub next_cursor: Option<Position>,
}

/// Committed blocks, as an auditor needs them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockPage {
    /// Consecutive blocks.
    pub blocks: Vec<Arc<Block>>,
    /// Proof that the last is final. Without one, the blocks' hashes lead to the end of their sealed
    /// cut, or to their epoch's handover.
    pub proof: Option<CommitCertificate>,
    /// The cut that they lie in, if it is sealed.
    pub sealed: Option<SealedCut>,
    /// For those of the blocks whose results the validator has signatures on.
    pub results: Vec<CertifiedResults>,
}

/// How far a validator has come, in its own words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The network that it serves.
    pub network: NetworkId,
    /// The epoch that it is in.
    pub epoch: Epoch,
    /// The hash of the handover that began that epoch. Epoch 0 has none.
    pub handover: Option<Digest>,
    /// Its index in that epoch. One that is not a member gives an index outside the committee.
    pub validator: ValidatorIndex,
    /// Whether it takes transfers, rather than answering "behind".
    pub caught_up: bool,
    /// The round that it is in.
    pub round: Round,
    /// The last block that it knows to be final.
    pub committed_height: Height,
    /// The last block that it has executed.
    pub executed_height: Height,
    /// That block's timestamp.
    pub executed_timestamp: Timestamp,
    /// How many entries the log has after that block.
    pub log_length: Position,
    /// How many peers it can reach.
    pub connected_peers: u32,
    /// The leader, then those most likely to follow it.
    pub leaders: Vec<ValidatorIndex>,
    /// Whether it has caught up and holds every block since genesis.
    pub history_whole: bool,
    /// How many old blocks it must still fetch or check.
    pub refill_blocks: u64,
    /// How many members say that their history is whole, itself included.
    pub whole_members: u32,
    /// Its release, and after a slash the newest protocol version of that. Empty if it does not say.
    #[serde(default)]
    pub release: String,
    /// For each member, the percentage of the last 100 blocks for which its vote came here in time.
    /// A member that has only just connected is missing.
    #[serde(default)]
    pub votes_in_time: BTreeMap<ValidatorIndex, u8>,
}

impl NodeStatus {
    /// A member is slow if a smaller percentage of its votes than this come in time.
    pub const SLOW_BELOW: u8 = 50;
}
