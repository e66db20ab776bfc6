//! The `GET` calls.

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::TryStreamExt;
use serde::Deserialize;
use tidewater_protocol::{Currency, Digest, Height, Position, Timestamp, TransferId, WalletId};
use tidewater_rpc::{
    BalanceQuery, HoldQuery, LogQuery, LogRecord, NodeStatus, SettingsQuery, StatementQuery,
};
use tokio::time::Instant;
use tokio_stream::StreamExt;
use utoipa::IntoParams;

use super::submit::Answers;
use super::{json, schema};
use crate::error::CallError;
use crate::service::Service;

pub(super) type Reply<T> = Result<Json<T>, CallError>;
pub(super) type InPath<T> = Result<Path<T>, PathRejection>;
pub(super) type InQuery<T> = Result<Query<T>, QueryRejection>;

/// Look a transfer up by its id.
///
/// There is no "not found": a transfer that is not in the log is `pending`
/// until its deadline and `expired` after it.
#[utoipa::path(
    get, path = "/v1/transfers/{id}", tag = "transfers",
    params(("id" = String, Path, description = "32 bytes")),
    responses((status = OK, description = "Where it stands", body = json::Answer)),
)]
pub(super) async fn transfer(
    Extension(service): Extension<Service>,
    id: InPath<TransferId>,
) -> Reply<json::Answer> {
    let Path(id) = id?;
    Ok(Json(json::Answer::of_lookup(id, service.transfer(id).await?)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Ids {
    /// 1 to 100, with commas between them.
    ids: String,
}

/// Look many transfers up by their ids.
#[utoipa::path(
    get, path = "/v1/lookups", tag = "transfers", params(Ids),
    responses((status = OK, description = "Where each stands", body = Answers)),
)]
pub(super) async fn transfers(
    Extension(service): Extension<Service>,
    query: InQuery<Ids>,
) -> Result<Response, CallError> {
    let ids: Result<Vec<TransferId>, _> = query?.ids.split(',').map(str::parse).collect();
    let ids =
        ids.map_err(|_| CallError::Malformed("`ids` must be ids with commas between them".into()))?;
    let lookups = service.transfers(ids.clone()).await?;
    let answers = ids.into_iter().zip(lookups).map(|(id, it)| json::Answer::of_lookup(id, it));
    service.write(move || Json(Answers { answers: answers.collect() }).into_response()).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct Account {
    /// An address, which begins with `tw1`.
    #[param(value_type = String)]
    wallet: WalletId,
    /// ISO 4217.
    #[param(value_type = String)]
    currency: Currency,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BalanceOptions {
    /// Left out, the latest.
    height: Option<u64>,
    /// With a height of any age: the position of the account's first transfer after that height.
    next: Option<u64>,
    /// In place of a height: the first block from which on none is dated before this time. A
    /// validator that cannot tell says that the height is too old.
    until: Option<u64>,
    /// Whether to sign the answer. f+1 equal answers confirm it.
    signed: bool,
    /// 32 random bytes in hexadecimal, with `signed` and without a height. The share is then on
    /// these and the answer's height, in place of the balance.
    #[param(value_type = Option<String>)]
    challenge: Option<Digest>,
    /// Count only the transfers that have a leg from the account. `next` is then the first of those.
    /// The answer's amount is 0, it has no cursor, and its share is on a debit count.
    debits: bool,
    /// For the currency's issuer, at a recent height: the amount is all that is in circulation, and
    /// the share is on a supply.
    supply: bool,
    /// At a recent height, also with the issuer's pass: the amount is 1 if the account is frozen, the
    /// count is of its freezes and thaws, and the share is on a freeze status.
    freeze: bool,
}

/// Read a wallet's balance.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/{currency}/balance", tag = "wallets",
    params(Account, BalanceOptions),
    responses((status = OK, description = "The balance and its height", body = json::Balance)),
)]
pub(super) async fn balance(
    Extension(service): Extension<Service>,
    account: InPath<Account>,
    options: InQuery<BalanceOptions>,
) -> Reply<json::Balance> {
    let (
        Account { wallet, currency },
        BalanceOptions { height, next, until, signed, challenge, debits, supply, freeze },
    ) = (account?.0, options?.0);
    let query = BalanceQuery {
        until: until.map(Timestamp),
        wallet,
        currency,
        height: height.map(Height),
        next: next.map(Position),
        signed,
        challenge,
        debits,
        supply,
        freeze,
    };
    Ok(Json(service.balance(query).await?.into()))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SettingsOptions {
    /// A recent height. Left out, the latest.
    pub height: Option<u64>,
    /// Whether to sign the answer. f+1 equal answers confirm it.
    pub signed: bool,
}

/// Read a wallet's keys, policy and consent, and its account's reserves, held total and freeze.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/{currency}/settings", tag = "wallets",
    params(Account, SettingsOptions),
    responses((status = OK, description = "The settings and their height", body = json::Settings)),
)]
pub(super) async fn settings(
    Extension(service): Extension<Service>,
    account: InPath<Account>,
    options: InQuery<SettingsOptions>,
) -> Reply<json::Settings> {
    let (Account { wallet, currency }, SettingsOptions { height, signed }) =
        (account?.0, options?.0);
    let query = SettingsQuery { wallet, currency, height: height.map(Height), signed };
    Ok(Json(service.settings(query).await?.into()))
}

/// Read whether a hold is open. The transfer with the same id has its terms.
#[utoipa::path(
    get, path = "/v1/holds/{id}", tag = "transfers",
    params(("id" = String, Path, description = "Of the order that placed it"), SettingsOptions),
    responses((status = OK, description = "Whether it is open, and at which height", body = json::Hold)),
)]
pub(super) async fn hold(
    Extension(service): Extension<Service>,
    id: InPath<TransferId>,
    options: InQuery<SettingsOptions>,
) -> Reply<json::Hold> {
    let (Path(id), SettingsOptions { height, signed }) = (id?, options?.0);
    let answer = service.hold(HoldQuery { id, height: height.map(Height), signed }).await?;
    Ok(Json(json::Hold { status: answer.status, share: answer.share }))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementOptions {
    /// Leaves out the records before this time.
    since: Option<u64>,
    /// Leaves out the records at this time and after it. They still count towards `limit`.
    until: Option<u64>,
    /// The `next` of the previous page. Left out, the newest.
    cursor: Option<u64>,
    /// Without a cursor: begin a few records after the block at this height, and not at the newest.
    near: Option<u64>,
    /// 100 by default. At most 1,024, or 200 with `debits`.
    limit: usize,
    /// Whether each record comes with its receipt.
    proofs: bool,
    /// List only the transfers that have a leg from the account.
    debits: bool,
}

/// Read a wallet's applied transfers, in and out, newest first.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/{currency}/statement", tag = "wallets",
    params(Account, StatementOptions),
    responses((status = OK, description = "One page", body = json::Page)),
)]
pub(super) async fn statement(
    Extension(service): Extension<Service>,
    account: InPath<Account>,
    options: InQuery<StatementOptions>,
) -> Result<Response, CallError> {
    let Account { wallet, currency } = account?.0;
    let StatementOptions { since, until, cursor, near, limit, proofs, debits } = options?.0;
    let (cursor, since, until) = (cursor.map(Position), since.map(Timestamp), until.map(Timestamp));
    let near = near.map(Height);
    let query =
        StatementQuery { wallet, currency, cursor, near, limit, proofs, since, until, debits };
    let page = service.statement(query).await?;
    page_of(&service, page.records, page.next_cursor).await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LogOptions {
    /// The first position.
    from: u64,
    /// 100 by default, and at most 1,024.
    limit: usize,
    /// Whether each record comes with its receipt.
    proofs: bool,
}

/// Read the log by position.
#[utoipa::path(
    get, path = "/v1/log", tag = "log", params(LogOptions),
    responses((status = OK, description = "One page, empty at the log's end", body = json::Page)),
)]
pub(super) async fn log(
    Extension(service): Extension<Service>,
    options: InQuery<LogOptions>,
) -> Result<Response, CallError> {
    let LogOptions { from, limit, proofs } = options?.0;
    let records = service.log(LogQuery { from: Position(from), limit, proofs }).await?;
    let next = Position(from) + records.len() as u64;
    page_of(&service, records, Some(next)).await
}

pub(super) async fn page_of(
    service: &Service,
    records: Vec<LogRecord>,
    next: Option<Position>,
) -> Result<Response, CallError> {
    let write = move |records| Json(json::Page::new(records, next)).into_response();
    service.write_records(records, write).await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct FollowOptions {
    /// The first position.
    from: u64,
    /// Whether each record comes with its receipt.
    proofs: bool,
}

/// Follow the log from a position, without end.
///
/// If the connection breaks, ask any validator for the next position.
#[utoipa::path(
    get, path = "/v1/log/stream", tag = "log", params(FollowOptions),
    responses(
        (
            status = OK, description = "One record a line",
            body = json::Record, content_type = "application/x-ndjson",
        ),
    ),
)]
pub(super) async fn follow(
    Extension(service): Extension<Service>,
    options: InQuery<FollowOptions>,
) -> Result<Response, CallError> {
    let FollowOptions { from, proofs } = options?.0;
    let pages = service.clone().follow(Position(from), proofs).await?;
    let pages = pages.and_then(move |page| {
        let service = service.clone();
        async move { service.write_records(page, lines).await }
    });
    // JSON allows a space before a value, so a reader of lines needs to know nothing of this.
    let beats = tokio::time::interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
    let text = pages.timeout_repeating(beats).map(|page| page.unwrap_or_else(|_| Ok(vec![b' '])));
    let head = [("content-type", "application/x-ndjson"), ("x-accel-buffering", "no")];
    Ok((head, Body::from_stream(text)).into_response())
}

/// A proxy cuts a stream that is silent for a minute, and only a write notices a client that is gone.
const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);

fn lines(page: Vec<LogRecord>) -> Vec<u8> {
    let mut text = Vec::new();
    for record in page {
        serde_json::to_writer(&mut text, &json::Record::from(record)).expect("it is plain data");
        text.push(b'\n');
    }
    text
}

/// Read how far this validator has come.
#[utoipa::path(
    get, path = "/v1/status", tag = "validator",
    responses((status = OK, description = "Its status", body = schema::NodeStatus)),
)]
pub(super) async fn status(Extension(service): Extension<Service>) -> Reply<NodeStatus> {
    Ok(Json(service.status()?))
}

/// Read the configuration in force, and the changes that are pending.
///
/// This is one validator's word. Believe what f+1 of them say alike.
#[utoipa::path(
    get, path = "/v1/governance", tag = "validator",
    responses((status = OK, description = "As in docs/governance.md", body = Object)),
)]
pub(super) async fn governance(
    Extension(service): Extension<Service>,
) -> Result<Response, CallError> {
    let governance = service.governance().await?;
    service.write(move || Json(&*governance).into_response()).await
}

/// Read the genesis file.
///
/// Everything is verified against it, so compare its hash with one from a
/// source that you trust before you use it.
#[utoipa::path(
    get, path = "/v1/genesis", tag = "validator",
    responses((status = OK, description = "The file, as in docs/spec/formats.md", body = Object)),
)]
pub(super) async fn genesis(Extension(service): Extension<Service>) -> Result<Response, CallError> {
    service.genesis(|genesis| Json(genesis).into_response()).await
}
