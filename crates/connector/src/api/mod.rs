//! The JSON API for the bank's own systems.

mod balances;
mod corridor;
mod draining;
mod feed;
mod holds;
mod key;
mod lookups;
mod monitoring;
mod payments;

use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing};
use serde::Serialize;
use tidewater_client::ReadError;
use tidewater_protocol::{Digest, Reference, TransferId};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::draining::Gate;
pub(crate) use self::feed::FeedState;
use crate::calls::CallError;
use crate::{Failure, FeedError, Payer, Status};

#[derive(OpenApi)]
#[openapi(info(title = "Tidewater connector"), security(("token" = [])))]
struct Header;

pub(crate) fn routes(feed: FeedState, payer: Arc<Payer>, token: &str) -> Router {
    let (calls, mut document) = OpenApiRouter::with_openapi(Header::openapi())
        .merge(feed::routes().with_state(feed.clone()))
        .merge(lookups::routes().with_state(payer.clone()))
        .merge(balances::routes(payer.clone()))
        .merge(holds::routes().with_state(payer.clone()))
        .merge(corridor::routes().with_state(payer.clone()))
        .merge(payments::routes().with_state(payer.clone()))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let guard = from_fn_with_state(Digest::sha256(token.as_bytes()), authenticate);
    let routes = calls.layer(guard).route("/v1/openapi.json", routing::get(Json(document)));
    monitoring::watching(routes.merge(corridor::for_other_firms(payer)), feed)
}

/// Tokens are compared by their hashes, so timing tells nothing about them.
async fn authenticate(State(wanted): State<Digest>, request: Request, next: Next) -> Response {
    let header = request.headers().get(AUTHORIZATION).map(|it| it.as_bytes()).unwrap_or_default();
    if let Some((scheme, token)) = header.split_at_checked("bearer ".len())
        && scheme.eq_ignore_ascii_case(b"bearer ")
        && Digest::sha256(token) == wanted
    {
        return next.run(request).await;
    }
    let advice = "send the connector's token as `authorization: Bearer TOKEN`";
    Problem::new(StatusCode::UNAUTHORIZED, advice).into_response()
}

fn parse_reference(text: &str) -> Result<Reference, Problem> {
    if key::without_prefix(text).is_some() {
        let fault = format!("only the header takes {}; send the reference itself", key::ENCODED);
        return Err(Problem::new(StatusCode::BAD_REQUEST, fault));
    }
    let fault =
        "the reference is empty, has a space at an end, or has a character that is not allowed";
    Reference::from_text(text).ok_or_else(|| Problem::new(StatusCode::BAD_REQUEST, fault))
}

/// Why a call failed.
#[derive(Serialize, ToSchema)]
struct Problem {
    #[serde(skip)]
    code: StatusCode,
    message: String,
    /// Only if the key is used, and today's directory or secret cannot show whether by this very order:
    /// what has become of the first order.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    status: Option<Status>,
    /// That order's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    id: Option<TransferId>,
}

impl Problem {
    fn new(code: StatusCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), status: None, id: None }
    }

    fn invalid(message: impl Into<String>) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, message)
    }
}

macro_rules! from_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Problem {
            fn from(rejection: $rejection) -> Self {
                Self::new(rejection.status(), rejection.body_text())
            }
        }
    )*};
}

from_rejections!(JsonRejection, PathRejection, QueryRejection);

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::UnknownCurrency(_) => Self::invalid(error.to_string()),
            ReadError::NoHold(_) => Self::new(StatusCode::NOT_FOUND, error.to_string()),
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        }
    }
}

impl From<Failure> for Problem {
    fn from(error: Failure) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl From<FeedError> for Problem {
    fn from(error: FeedError) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl From<CallError> for Problem {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Database(error) => error.into(),
            CallError::NoKey
            | CallError::NoKeyForLine(_)
            | CallError::Refused(_)
            | CallError::Forbidden(..) => Self::invalid(error.to_string()),
            CallError::Open(_) | CallError::Unchecked(_) | CallError::Unsurveyed(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
            }
        }
    }
}

impl From<sqlx::Error> for Problem {
    fn from(error: sqlx::Error) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, format!("the database has failed: {error}"))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.code, Json(self)).into_response()
    }
}
