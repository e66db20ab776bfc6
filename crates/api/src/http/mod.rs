//! The HTTP/JSON transport. Its OpenAPI document is made from the same
//! declarations as its routes.

mod answer_sheet;
mod books;
mod handovers;
pub mod json;
mod reads;
mod schema;
mod submit;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::CONTENT_TYPE;
use axum::{Router, routing};
use bytes::Bytes;
use tidewater_protocol::Pass;
use utoipa::openapi::security::{ApiKey, ApiKeyValue, Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::submit::MAX_BODY_BYTES;
use crate::error::CallError;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Tidewater",
        description = "A validator's client API. Any validator may lie: trust an answer only as \
                       far as its signatures go. Wallets and keys are bech32m addresses, other \
                       bytes are hexadecimal, amounts are strings of minor units, and times are \
                       microseconds since the Unix epoch.",
    ),
    security((), ("credential" = []), ("pass" = [])),
)]
struct Header;

fn declared() -> (Router, utoipa::openapi::OpenApi) {
    let (router, mut document) =
        OpenApiRouter::with_openapi(<Header as utoipa::OpenApi>::openapi())
            .routes(routes!(submit::submit))
            .routes(routes!(reads::transfer))
            .routes(routes!(reads::transfers))
            .routes(routes!(reads::balance))
            .routes(routes!(reads::settings))
            .routes(routes!(reads::hold))
            .routes(routes!(reads::statement))
            .routes(routes!(books::book))
            .routes(routes!(books::entries))
            .routes(routes!(books::records))
            .routes(routes!(reads::log))
            .routes(routes!(reads::follow))
            .routes(routes!(reads::status))
            .routes(routes!(reads::governance))
            .routes(routes!(reads::genesis))
            .routes(routes!(handovers::handovers))
            .split_for_parts();
    let problem = Content::new(Some(Ref::from_schema_name("Problem")));
    let failure = ResponseBuilder::new().description("The call failed");
    let failure = failure.content("application/json", problem).build();
    for read in document.paths.paths.values_mut().flat_map(|path| &mut path.get) {
        read.responses.responses.insert("default".into(), failure.clone().into());
    }
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let pass = SecurityScheme::ApiKey(ApiKey::Header(ApiKeyValue::new(Pass::HEADER)));
    let components = document.components.get_or_insert_default();
    components.add_security_schemes_from_iter([("credential", bearer), ("pass", pass)]);
    (router, document)
}

/// The OpenAPI document, as JSON.
fn openapi() -> String {
    declared().1.to_pretty_json().expect("the document is plain data") + "\n"
}

pub(crate) fn routes() -> Router {
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi()));
    declared()
        .0
        .route("/v1/openapi.json", routing::get(document))
        .method_not_allowed_fallback(async || CallError::WrongMethod)
        .fallback(async || CallError::UnknownCall)
}

impl From<PathRejection> for CallError {
    fn from(rejection: PathRejection) -> Self {
        Self::Malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for CallError {
    fn from(rejection: QueryRejection) -> Self {
        Self::Malformed(rejection.body_text())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_published_document_is_the_one_that_is_served() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            std::fs::write(path, super::openapi()).unwrap();
        }
        let parse = |text: &str| serde_json::from_str::<serde_json::Value>(text).unwrap();
        let published = parse(&std::fs::read_to_string(path).unwrap());
        assert!(published == parse(&super::openapi()), "rerun with UPDATE_VECTORS=1 to publish it");
    }
}
