//! The Rust SDK: sign a transfer, get it into the log, and know what became of it.
//!
//! Any f validators may be dead, silent or lying. The [`Client`] fails over
//! past them, sends only the same signed bytes again, so that nothing is paid
//! twice, and reports an outcome only once it has verified the proof. It
//! follows the handovers from genesis to the newest committee by itself.
//!
//! ```no_run
//! use tidewater_client::{Client, ClientConfig, Network};
//! use tidewater_protocol::{Currency, Genesis, WalletId, WalletKey};
//!
//! # async fn pay(key: WalletKey, payee: WalletId) -> Result<(), Box<dyn std::error::Error>> {
//! let genesis = Genesis::from_json(&std::fs::read_to_string("genesis.json")?)?;
//! let client = Client::new(Network::new(&genesis)?, ClientConfig::of(&genesis))?;
//!
//! let transfer = key.sign(&client.order(payee, Currency::USD, 25_00).await)?;
//! // Save the transfer here. After a crash, submit the saved one again.
//! let receipt = client.submit(transfer).await?;
//! println!("{:?} at position {}", receipt.entry().outcome, receipt.entry().position);
//! # Ok(()) }
//! ```
//!
//! An [`Outbox`] needs no such saving: it pays each reference once. [`Client::draft`] makes a payment of several legs, and
//! [`Client::pipeline`] carries many transfers at once. [`Client::hold`] reserves money,
//! [`with_keys`] chooses the approvers, a [`Signer`] keeps a key in an HSM, and a [`Proof`] is for
//! a regulator.

mod book;
mod client;
mod config;
pub mod dispatch;
mod durable;
mod error;
mod keys;
mod outbox;
mod reads;
mod submit;
mod transport;
mod trust;

pub use book::{Book, KeyFilter, Search};
pub use client::Client;
pub use config::{ClientConfig, Endpoint};
pub use durable::sync_name;
pub use error::{ConfigError, Failure, ReadError, SubmitError};
pub use keys::queue::SignerQueue;
pub use keys::signer::{SignError, Signer};
pub use outbox::{
    Derived, EarlierOrder, Final, Meaning, Outbox, OutboxAnswer, OutboxError, Question, Scope,
    Stored, Used,
};
pub use reads::log_access::SPONSORED_TOKEN_PREFIX;
pub use reads::statement::{AccountStatement, StatementLine, harmless_cell};
pub use reads::{
    Bookmark, Checkpoint, Findings, Follower, NotInLog, Resolution, StatementEvidence, Stretch,
    Survey, WalletFollower, WalletsFollower,
};
pub use submit::full_id::FullId;
pub use submit::hold_life;
pub use submit::holds::Hold;
pub use submit::orders::{unsigned, with_keys, with_reference};
pub use submit::pipeline::{Completion, Completions, Counters, Route, Submission, Submitter};
pub use submit::sent_ids;
pub use tidewater_rpc::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, LogQuery, LogRecord, Lookup, NodeStatus, Pages,
    PagesQuery, Reason, Refusal, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery,
    SurveyAnswer, SurveyQuery, Surveyed,
};
pub use transport::validator::Validator;
pub use trust::network::{Network, Trust};
pub use trust::proof::{Proof, ProofError, Proven};
pub use trust::refresh::MAX_AGE as MAX_HANDOVER_DELAY;
pub use trust::saved_handovers::{Forgery, SavedHandovers};
