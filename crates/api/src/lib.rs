//! A validator's client API: gRPC and HTTP/JSON on one port, over a [`Backend`].
//!
//! This crate decodes, authenticates and meters; the backend knows the ledger.
//! Whatever a client sends or fails to read, the memory that it ties up is
//! bounded by its [`Limits`], and the backend never waits for it.

mod access;
mod backend;
mod config;
mod connections;
mod copies;
mod error;
mod grpc;
mod grpc_tools;
mod http;
mod http2;
mod metered;
mod oversized;
mod permission;
mod plain;
mod server;
mod service;
mod session;
mod tls;

pub use access::Caller;
pub use async_trait::async_trait;
pub use backend::{Backend, ClientId, Unavailable};
pub use config::{ApiConfig, Credential, Limits, TlsFiles};
pub use http::json;
pub use permission::is_on_loopback;
pub use plain::PlainServer;
pub use server::{BindError, Server, listen};
pub use session::Answers;
pub use tidewater_rpc::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer, BookEntriesQuery, BookPage,
    BookQuery, HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup, NodeStatus, Origin, Reason,
    RecordsQuery, Refusal, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery,
    SurveyAnswer, SurveyQuery,
};
pub use tls::{Certificate, TlsError};
