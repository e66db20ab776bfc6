//! The question about many wallets, and its answer.

use tidewater_protocol::{
    BoundPass, Digest, EpochShare, Height, Position, SurveyStatus, WalletId, WalletSummary,
};

use crate::{BookEntriesQuery, BookPage, LogRecord, StatementQuery};

/// The wallets that a survey is about.
#[derive(Clone)]
pub enum Surveyed {
    /// Each needs its pass, unless the call's own pass or credential opens them all.
    Wallets(Vec<(WalletId, Option<BoundPass>)>),
    /// The name under which this validator has kept them. It is as secret as their passes.
    List(Digest),
}

/// What is wanted of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SurveyQuery {
    /// A recent height, or `None` for the latest.
    pub height: Option<Height>,
    /// Whether the validator is to sign its answer.
    pub signed: bool,
    /// Whether it is to give the summaries, and not only their digest.
    pub summaries: bool,
}

/// One validator's word on them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SurveyAnswer {
    /// The digest, and at which height.
    pub status: SurveyStatus,
    /// If they were asked for.
    pub summaries: Vec<WalletSummary>,
    /// The validator's signature on the status, if it was asked for.
    pub share: Option<EpochShare>,
}

/// A page of each of some statements and books of a survey's wallets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PagesQuery {
    /// Only their accounts, cursors and limits count.
    pub statements: Vec<StatementQuery>,
    /// Each with a limit.
    pub books: Vec<BookEntriesQuery>,
}

/// The first few of those pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pages {
    /// Those of all the statements, with their receipts: oldest first, and each once.
    pub records: Vec<LogRecord>,
    /// Where each statement goes on.
    pub next_cursors: Vec<Option<Position>>,
    /// One for each book.
    pub books: Vec<BookPage>,
}
