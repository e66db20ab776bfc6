//! What the API needs of a validator.

use std::sync::Arc;

use async_trait::async_trait;
use tidewater_protocol::{
    Batch, BatchDigest, Committee, EpochShare, Epochs, Genesis, Governance, Height,
    LatestGovernance, Position, Signatory, Timestamp, Transfer, TransferId, Uptime, WalletId,
};
use tidewater_rpc::{
    BalanceAnswer, BalanceQuery, BlockPage, BookAnswer, BookEntriesQuery, BookPage, BookQuery,
    HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup, NodeStatus, RecordsQuery, Refusal,
    SettingsAnswer, SettingsQuery, StatementPage, StatementQuery, SurveyAnswer, SurveyQuery,
};

use crate::{Answers, Caller};

/// Stands for one credential or one stranger, so that they can take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    pub(crate) fn new(hash: u64, is_stranger: bool) -> Self {
        Self(hash << 1 | u64::from(is_stranger))
    }

    /// Whether it has no credential.
    pub fn is_stranger(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Why a validator cannot answer a read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// It has not come that far, or lacks that part of history.
    #[error("this validator is behind; ask again shortly, or ask another")]
    Behind,
    /// It has too many reads waiting.
    #[error("this validator is busy; ask again shortly, or ask another")]
    Busy,
    /// The height is not recent.
    #[error("that height is no longer recent; ask for a later one, or give a balance's `next`")]
    HeightTooOld,
    /// The cursor or `next` does not come from this account's statement.
    #[error("the position is not the right one in this account's statement; read that again")]
    BadCursor,
    /// The page's `end` does not go with its height or position, in this book.
    #[error("this book has no such entries at that height or position; confirm its head again")]
    NotInBook,
    /// The wallet is not among the signers of the transfer at that position.
    #[error("the wallet has not signed the transfer at that position")]
    NotSigned,
    /// Its disk or its archive let it down.
    #[error("this validator cannot read its data ({0}); ask another")]
    Storage(String),
}

/// A validator, as its clients see it.
///
/// Every method is called on the async runtime and must not block it. The
/// futures are dropped when their client goes away. Whatever may block goes
/// through [`Caller::read`].
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// The network's founding document.
    fn genesis(&self) -> &Genesis;

    /// What is in force and what is pending, after the last block that it has executed.
    fn governance(&self) -> Arc<Governance>;

    /// Signs what [`Self::governance`] gave, after it had confirmed that it was current.
    async fn sign_governance(
        &self,
        caller: &Caller,
        latest: LatestGovernance,
    ) -> Result<EpochShare, Unavailable>;

    /// The time on its own clock, which never goes back.
    fn now(&self) -> Uptime;

    /// The date of the last block that it has executed.
    fn date(&self) -> Timestamp;

    /// Resolves once it has executed all that had been acked, anywhere, by that time of its own.
    async fn confirm_current(&self, as_of: Uptime) -> Result<(), Unavailable>;

    /// Those of `ids` that it can tell from memory are not in its log.
    async fn unlogged(
        &self,
        caller: &Caller,
        ids: Vec<TransferId>,
    ) -> Result<Vec<TransferId>, Unavailable>;

    /// The members of the newest epoch that it knows.
    fn committee(&self) -> Arc<Committee>;

    /// Whether each is its wallet's signing key or recovery key. It says no only if it is current.
    async fn are_present_keys(
        &self,
        caller: &Caller,
        signers: Arc<[Signatory]>,
    ) -> Result<bool, Unavailable>;

    /// Fails if the other members may have gone on without it. Its handovers may then be void (H11).
    async fn confirm_handovers(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    /// Every handover that it has synced.
    fn epochs(&self) -> Epochs;

    /// Takes transfers, with their ids, whose layout is sound and that are otherwise unchecked.
    /// Each must get exactly one [`Answers::send`], now or later, even if it
    /// is a repeat of another.
    fn submit(&self, client: ClientId, transfers: Vec<(TransferId, Transfer)>, answers: Answers);

    /// What the client's `count` transfers are to hear, if there is no room for any. This is asked
    /// before a request is decoded, so it must be cheap, and an HTTP request counts as one.
    fn refusal(&self, client: ClientId, count: usize) -> Option<Refusal>;

    /// What became of a transfer.
    async fn transfer(&self, caller: &Caller, id: TransferId) -> Result<Lookup, Unavailable>;

    /// A wallet's balance.
    async fn balance(
        &self,
        caller: &Caller,
        query: BalanceQuery,
    ) -> Result<BalanceAnswer, Unavailable>;

    /// A wallet's settings.
    async fn settings(
        &self,
        caller: &Caller,
        query: SettingsQuery,
    ) -> Result<SettingsAnswer, Unavailable>;

    /// Whether a hold is open.
    async fn hold(&self, caller: &Caller, query: HoldQuery) -> Result<HoldAnswer, Unavailable>;

    /// Consecutive records from `query.from`. There may be fewer than asked
    /// for, but none only at the end of the log.
    async fn log(&self, caller: &Caller, query: LogQuery) -> Result<Vec<LogRecord>, Unavailable>;

    /// Resolves once the log has an entry at `position`, and gives its length.
    async fn wait_for_position(&self, position: Position) -> Position;

    /// A page of a wallet's statement. The API applies `since` and `until` itself.
    async fn statement(
        &self,
        caller: &Caller,
        query: StatementQuery,
    ) -> Result<StatementPage, Unavailable>;

    /// The head of a wallet's book.
    async fn book(&self, caller: &Caller, query: BookQuery) -> Result<BookAnswer, Unavailable>;

    /// The ends of these wallets' books and statements.
    async fn survey(
        &self,
        caller: &Caller,
        wallets: Arc<[WalletId]>,
        query: SurveyQuery,
    ) -> Result<SurveyAnswer, Unavailable>;

    /// A page of a book. The query's range is not empty, and its limit is not 0.
    async fn book_entries(
        &self,
        caller: &Caller,
        query: BookEntriesQuery,
    ) -> Result<BookPage, Unavailable>;

    /// The first few of these records, in order: at least one.
    async fn records(
        &self,
        caller: &Caller,
        query: RecordsQuery,
    ) -> Result<Vec<LogRecord>, Unavailable>;

    /// Committed blocks from `from` on: at least one.
    async fn blocks(&self, caller: &Caller, from: Height) -> Result<BlockPage, Unavailable>;

    /// The first few of these batches, in order: at least one.
    async fn batches(
        &self,
        caller: &Caller,
        digests: Vec<BatchDigest>,
    ) -> Result<Vec<Batch>, Unavailable>;

    /// How far the validator has come.
    fn status(&self) -> NodeStatus;
}
