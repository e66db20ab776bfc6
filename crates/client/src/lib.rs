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
mod connection;
mod detour;
pub mod dispatch;
mod dissent;
mod driver;
mod durable;
mod error;
mod finality;
mod full_id;
pub mod hold_life;
mod holds;
mod lane;
mod ledger_clock;
mod lifetime;
mod link;
mod lookups;
mod network;
mod orders;
mod outbox;
mod owed;
mod passes;
mod pipeline;
mod proof;
mod reads;
mod refresh;
mod roster;
mod saved_handovers;
pub mod sent_ids;
mod signer;
mod signer_command;
mod statement;
mod statement_stream;
mod validator;
mod waits;

pub use book::{Book, Search};
pub use client::Client;
pub use config::{ClientConfig, Endpoint};
pub use durable::sync_name;
pub use error::{ConfigError, Failure, ReadError, SubmitError};
pub use full_id::FullId;
pub use holds::Hold;
pub use network::{Network, Trust};
pub use orders::{unsigned, with_keys, with_reference};
pub use outbox::{EarlierOrder, Outbox, OutboxAnswer, OutboxError, Scope, Stored, Used};
pub use pipeline::{Completion, Completions, Counters, Route, Submission, Submitter};
pub use proof::{Proof, ProofError, Proven};
pub use reads::{
    Bookmark, Checkpoint, Findings, Follower, NotInLog, Resolution, StatementEvidence, Stretch,
    Survey, WalletFollower, WalletsFollower,
};
pub use refresh::MAX_AGE as MAX_HANDOVER_DELAY;
pub use saved_handovers::{Forgery, SavedHandovers};
pub use signer::{SignError, Signer};
pub use statement::{AccountStatement, StatementLine, harmless_cell};
pub use tidewater_rpc::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, LogQuery, LogRecord, Lookup, NodeStatus,
    Reason, Refusal, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery, SurveyAnswer,
    SurveyQuery, Surveyed,
};
pub use validator::Validator;
