//! What clients and validators say to each other: the questions and answers as
//! Rust types, their gRPC form in [`proto`], and the way between the two.
//!
//! Decoding checks shapes only. Signatures are for the client to check.

mod answers;
mod books;
mod codec;
mod convert;
mod refusal;
mod surveys;

pub use answers::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, HoldAnswer, HoldQuery, LogQuery, LogRecord,
    Lookup, NodeStatus, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery, Subject,
};
pub use books::{BookAnswer, BookEntriesQuery, BookPage, BookQuery, Origin, RecordsQuery};
pub use convert::{Malformed, Replies};
pub use refusal::{Reason, Refusal};
pub use surveys::{Pages, PagesQuery, SurveyAnswer, SurveyQuery, Surveyed};

/// The types generated from `proto/tidewater/v1/tidewater.proto`.
#[allow(missing_docs, clippy::all, clippy::too_many_lines)]
pub mod proto {
    tonic::include_proto!("tidewater.v1");

    /// What reflection serves.
    pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

/// The most transfers in one request.
pub const MAX_TRANSFERS_PER_REQUEST: usize = 1024;
/// The largest gRPC request.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The most records in a page of the log, and the most positions that one call can ask for.
pub const MAX_PAGE_RECORDS: usize = 1024;
/// The most in a page of debits. An account's debits may lie far apart, and no timer ends their page.
pub const MAX_DEBIT_RECORDS: usize = 200;
/// The most ids in one look-up. So many fit in a URL.
pub const MAX_LOOKED_UP_IDS: usize = 100;
/// The most wallets in one survey.
pub const MAX_SURVEYED_WALLETS: usize = 1024;
/// The most entries that one call can ask for. A book's opening entries may come on top.
pub const MAX_BOOK_PAGE_ENTRIES: usize = 1 << 15;
