//! The JSON API for the bank's own systems.

use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, Reference, WalletId};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Store;
use crate::movement::Page;
use crate::store::Filter;

/// The most movements in a page.
const MAX_PAGE_MOVEMENTS: u16 = 1000;

#[derive(OpenApi)]
#[openapi(info(title = "Tidewater connector"), security(("token" = [])))]
struct Header;

pub(crate) fn routes(store: Store, token: &str) -> Router {
    let (calls, document) = declared();
    let guard =
        from_fn_with_state(Digest::sha256(format!("Bearer {token}").as_bytes()), authenticate);
    calls.layer(guard).route("/v1/openapi.json", routing::get(Json(document))).with_state(store)
}

fn declared() -> (Router<Store>, utoipa::openapi::OpenApi) {
    let (router, mut document) = OpenApiRouter::with_openapi(Header::openapi())
        .routes(routes!(watch))
        .routes(routes!(movements))
        .routes(routes!(status))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    (router, document)
}

/// Tokens are compared by their hashes, so timing tells nothing about them.
async fn authenticate(State(wanted): State<Digest>, request: Request, next: Next) -> Response {
    if request
        .headers()
        .get(AUTHORIZATION)
        .is_some_and(|it| Digest::sha256(it.as_bytes()) == wanted)
    {
        return next.run(request).await;
    }
    let advice = "send the connector's token as `authorization: Bearer TOKEN`";
    Problem::new(StatusCode::UNAUTHORIZED, advice).into_response()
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
    let Json(Wallets { wallets }) = body.map_err(|it| Problem::new(it.status(), it.body_text()))?;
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
    let Query(Search { after, wallet, reference }) =
        search.map_err(|it| Problem::new(it.status(), it.body_text()))?;
    let fault =
        "the reference is empty, has a space at an end, or has a character that is not allowed";
    let parse = |text: String| {
        Reference::from_text(&text).ok_or(Problem::new(StatusCode::BAD_REQUEST, fault))
    };
    let filter =
        Filter { after: after.unwrap_or(0), wallet, reference: reference.map(parse).transpose()? };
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

/// Why a call failed.
#[derive(Serialize, ToSchema)]
struct Problem {
    #[serde(skip)]
    status: StatusCode,
    message: String,
}

impl Problem {
    fn new(status: StatusCode, message: impl Into<String>) -> Self {
        Self { status, message: message.into() }
    }
}

impl From<sqlx::Error> for Problem {
    fn from(error: sqlx::Error) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, format!("the database has failed: {error}"))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, Json(self)).into_response()
    }
}
