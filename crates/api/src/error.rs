//! The ways in which a whole call fails, and how each transport says so.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use tidewater_protocol::Currency;
use tidewater_rpc::{MAX_TRANSFERS_PER_REQUEST, Malformed};
use tonic::Code;

use crate::access::ROOM_WAIT;
use crate::oversized::{MAX_HEADER_BYTES, MAX_URL_BYTES};
use crate::permission::Denial;
use crate::{Unavailable, json};

const UNAVAILABLE_WAIT: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error("{0}")]
    Malformed(String),
    #[error(
        "the request is too large; send at most {MAX_TRANSFERS_PER_REQUEST} transfers and 1 MiB"
    )]
    TooLarge,
    #[error(
        "this network does not carry {0}; `tidewater governance status` lists those that it does"
    )]
    UnknownCurrency(Currency),
    #[error("this call does not take that method; the allow header lists those that it does")]
    WrongMethod,
    #[error("the URL is too long; it may have {MAX_URL_BYTES} bytes")]
    UrlTooLong,
    #[error("the request's head is too large; its headers may have {MAX_HEADER_BYTES} bytes")]
    HeadersTooLarge,
    #[error("there is no such call; /v1/openapi.json lists them all")]
    UnknownCall,
    #[error("this validator does not know the bearer token; correct it, or send none")]
    UnknownCredential,
    #[error(transparent)]
    Forbidden(#[from] Denial),
    #[error("this client is over its limit; slow down, or ask the operator for a credential")]
    OverLimit(Duration),
    #[error("this validator has no room for more transfers; send them again, here or to another")]
    Busy(Duration),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

impl CallError {
    /// The client has all the calls open that it may, or its unread requests and untaken answers fill
    /// the memory that it may tie up.
    pub const HOLDS_TOO_MUCH: Self = Self::OverLimit(ROOM_WAIT);

    fn codes(&self) -> (&'static str, StatusCode, Code) {
        let unavailable = |name| (name, StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable);
        match self {
            Self::Malformed(_)
            | Self::Unavailable(
                Unavailable::BadCursor | Unavailable::NotInBook | Unavailable::NotSigned,
            ) => ("malformed", StatusCode::BAD_REQUEST, Code::InvalidArgument),
            Self::TooLarge => ("too_large", StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidArgument),
            Self::UnknownCurrency(_) => {
                ("unknown_currency", StatusCode::BAD_REQUEST, Code::InvalidArgument)
            }
            Self::WrongMethod => {
                ("wrong_method", StatusCode::METHOD_NOT_ALLOWED, Code::Unimplemented)
            }
            Self::UrlTooLong => ("url_too_long", StatusCode::URI_TOO_LONG, Code::InvalidArgument),
            Self::HeadersTooLarge => (
                "headers_too_large",
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
                Code::InvalidArgument,
            ),
            Self::UnknownCall => ("unknown_call", StatusCode::NOT_FOUND, Code::Unimplemented),
            Self::UnknownCredential => {
                ("unknown_credential", StatusCode::UNAUTHORIZED, Code::Unauthenticated)
            }
            Self::Forbidden(_) => ("forbidden", StatusCode::FORBIDDEN, Code::PermissionDenied),
            Self::OverLimit(_) => {
                ("over_limit", StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted)
            }
            Self::Unavailable(Unavailable::HeightTooOld) => {
                ("height_too_old", StatusCode::GONE, Code::OutOfRange)
            }
            Self::Unavailable(Unavailable::Behind) => unavailable("behind"),
            Self::Busy(_) | Self::Unavailable(Unavailable::Busy) => unavailable("busy"),
            Self::Unavailable(Unavailable::Storage(_)) => unavailable("storage"),
        }
    }

    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::OverLimit(wait) | Self::Busy(wait) => Some(*wait),
            Self::Unavailable(Unavailable::Behind | Unavailable::Busy) => Some(UNAVAILABLE_WAIT),
            _ => None,
        }
    }

    pub fn to_json(&self) -> json::Problem {
        json::Problem {
            reason: self.codes().0.to_owned(),
            message: self.to_string(),
            retry_after_ms: self.retry_after().map(|wait| wait.as_millis() as u64),
        }
    }
}

impl From<Malformed> for CallError {
    fn from(error: Malformed) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<CallError> for tonic::Status {
    fn from(error: CallError) -> Self {
        let (reason, _, code) = error.codes();
        let mut status = Self::new(code, error.to_string());
        let metadata = status.metadata_mut();
        metadata.insert("tidewater-reason", tonic::metadata::MetadataValue::from_static(reason));
        if let Some(wait) = error.retry_after() {
            metadata.insert("grpc-retry-pushback-ms", (wait.as_millis() as u64).into());
        }
        status
    }
}

impl IntoResponse for CallError {
    fn into_response(self) -> Response {
        let mut response = (self.codes().1, Json(self.to_json())).into_response();
        if let Some(wait) = self.retry_after() {
            response.headers_mut().insert(RETRY_AFTER, (wait.as_secs() + 1).into());
        }
        response
    }
}
