//! The calls that watch wallets, and read their movements.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tidewater_protocol::WalletId;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Problem, parse_reference};
use crate::Store;
use crate::movement::Page;
use crate::store::Filter;

/// The most movements in a page.
const MAX_PAGE_MOVEMENTS: u16 = 1000;

pub(super) fn routes() -> OpenApiRouter<Store> {
    OpenApiRouter::new().routes(routes!(watch)).routes(routes!(movements)).routes(routes!(status))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Wallets {
    /// Addresses. A request has room for 30,000.
    #[schema(value_type = Vec<String>)]
    wallets: Vec<WalletId>,
}

#[derive(Serialize, ToSchema)]
struct Progress {
    /// The first position of the log that has not been filed.
    next_position: u64,
}

/// Watch wallets. Their movements are filed from the position in the answer on. It is safe to repeat.
#[utoipa::path(
    post, path = "/v1/watched", tag = "feed", request_body = Wallets,
    responses(
        (status = OK, description = "They are watched", body = Progress),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn watch(
    State(store): State<Store>,
    body: Result<Json<Wallets>, JsonRejection>,
) -> Result<Json<Progress>, Problem> {
    let Json(Wallets { wallets }) = body?;
    Ok(Json(Progress { next_position: store.watch(&wallets).await?.0 }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Search {
    /// The `next` of an earlier page.
    after: Option<i64>,
    /// Only this wallet's.
    #[param(value_type = Option<String>)]
    wallet: Option<WalletId>,
    /// Only those with this reference or UETR.
    reference: Option<String>,
}

/// Read up to 1,000 movements, oldest first.
#[utoipa::path(
    get, path = "/v1/movements", tag = "feed", params(Search),
    responses(
        (status = OK, description = "A page, which is empty at the end", body = Page),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn movements(
    State(store): State<Store>,
    search: Result<Query<Search>, QueryRejection>,
) -> Result<Json<Page>, Problem> {
    let Query(Search { after, wallet, reference }) = search?;
    let filter = Filter {
        after: after.unwrap_or(0),
        wallet,
        reference: reference.as_deref().map(parse_reference).transpose()?,
    };
    Ok(Json(store.page(filter, MAX_PAGE_MOVEMENTS).await?))
}

/// Read how far the feed has come.
#[utoipa::path(
    get, path = "/v1/status", tag = "feed",
    responses(
        (status = OK, description = "Its position", body = Progress),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn status(State(store): State<Store>) -> Result<Json<Progress>, Problem> {
    Ok(Json(Progress { next_position: store.cursor().await?.next_position.0 }))
}
