//! The `GET` calls about a wallet's book.

use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use tidewater_protocol::{Height, Position, WalletId};
use tidewater_rpc::{BookEntriesQuery, BookQuery, Origin, RecordsQuery};
use utoipa::IntoParams;

use super::json;
use super::reads::{InPath, InQuery, Reply, SettingsOptions, page_of};
use crate::error::CallError;
use crate::service::Service;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct Owner {
    /// An address, which begins with `tw1`.
    #[param(value_type = String)]
    wallet: WalletId,
}

/// Read the head of a wallet's book, and how many entries it has.
///
/// A book that is not open yet is shown as it would open.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/book", tag = "wallets", params(Owner, SettingsOptions),
    responses((status = OK, description = "The head, the count and their height", body = json::Book)),
)]
pub(super) async fn book(
    Extension(service): Extension<Service>,
    owner: InPath<Owner>,
    options: InQuery<SettingsOptions>,
) -> Reply<json::Book> {
    let (wallet, SettingsOptions { height, signed }) = (owner?.wallet, options?.0);
    let answer = service.book(BookQuery { wallet, height: height.map(Height), signed }).await?;
    Ok(Json(json::Book { status: answer.status, share: answer.share }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct EntriesOptions {
    /// How many entries you have already. Left out, none.
    from: Option<u64>,
    /// One more than the number of the newest entry that you want. The first has the number 0.
    end: u64,
    /// For the first page: `end` is the book's count at this height.
    height: Option<u64>,
    /// For a later page: the position in the entry numbered `end`, the oldest that you have.
    position: Option<u64>,
    /// At most 32,768, which is also the default.
    limit: Option<usize>,
}

/// Read a page of a wallet's book.
///
/// Pages go from the book's end towards its beginning. Give either `height` or `position`.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/book/entries", tag = "wallets", params(Owner, EntriesOptions),
    responses((status = OK, description = "The last entries before `end`", body = json::BookPage)),
)]
pub(super) async fn entries(
    Extension(service): Extension<Service>,
    owner: InPath<Owner>,
    options: InQuery<EntriesOptions>,
) -> Result<Response, CallError> {
    let (wallet, EntriesOptions { from, end, height, position, limit }) =
        (owner?.wallet, options?.0);
    let origin = match (height, position) {
        (Some(height), None) => Origin::Height(Height(height)),
        (None, Some(position)) => Origin::Position(Position(position)),
        _ => return Err(CallError::Malformed("give either `height` or `position`".into())),
    };
    let (from, limit) = (from.unwrap_or(0), limit.unwrap_or(0));
    let page = service.book_entries(BookEntriesQuery { wallet, from, end, origin, limit }).await?;
    let size_bytes = size_of_val(&page.entries[..]);
    service.write_held(size_bytes, move || Json(json::BookPage::from(page)).into_response()).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RecordsOptions {
    /// 1 to 1,024, with commas between them. The URL always has room for 256.
    positions: String,
    /// Whether each record comes with its receipt.
    proofs: Option<bool>,
}

/// Read transfers that a wallet has signed, by their positions.
#[utoipa::path(
    get, path = "/v1/wallets/{wallet}/records", tag = "wallets", params(Owner, RecordsOptions),
    responses((status = OK, description = "The first few that were asked for", body = json::Page)),
)]
pub(super) async fn records(
    Extension(service): Extension<Service>,
    owner: InPath<Owner>,
    options: InQuery<RecordsOptions>,
) -> Result<Response, CallError> {
    let (wallet, RecordsOptions { positions, proofs }) = (owner?.wallet, options?.0);
    let positions = positions.split(',').map(|it| it.parse().map(Position));
    let positions = positions.collect::<Result<_, _>>().map_err(|_| {
        CallError::Malformed("`positions` must be numbers with commas between them".into())
    })?;
    let query = RecordsQuery { wallet, positions, proofs: proofs.unwrap_or(false) };
    page_of(&service, service.records(query).await?, None).await
}
