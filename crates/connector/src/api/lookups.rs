//! The calls that tell what became of the connector's own payments.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_protocol::WalletId;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Problem, parse_reference};
use crate::payer::MAX_SOUGHT;
use crate::{Payer, Payment};

/// The most references in a call.
const MAX_REFERENCES: usize = 10_000;

pub(super) fn routes() -> OpenApiRouter<Arc<Payer>> {
    OpenApiRouter::new().routes(routes!(find_payment)).routes(routes!(find_payments))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Wanted {
    /// The reference or UETR under which it was paid.
    reference: String,
    /// The wallet that has paid it. Only a connector with `--keys-per-wallet` needs this.
    #[param(value_type = Option<String>)]
    from: Option<WalletId>,
}

/// Find one of your own payments. For those of others, search the movements.
#[utoipa::path(
    get, path = "/v1/payments", tag = "payments", params(Wanted),
    responses(
        (status = OK, description = "What has become of it so far", body = Payment),
        (status = "default", description = "404: there is no such payment yet", body = Problem),
    ),
)]
async fn find_payment(
    State(payer): State<Arc<Payer>>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Result<Json<Payment>, Problem> {
    let Query(Wanted { reference, from }) = wanted?;
    let wallet = payer.keeper(from).map_err(Problem::invalid)?;
    let unused = "no payment has this reference so far; for a final no, cancel it";
    let found = payer.find(wallet, parse_reference(&reference)?, Instant::now()).await?;
    found.map(Json).ok_or(Problem::new(StatusCode::NOT_FOUND, unused))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct References {
    /// Up to 10,000.
    references: Vec<String>,
    /// The wallet that has paid them. Only a connector with `--keys-per-wallet` needs this.
    #[schema(value_type = Option<String>, nullable = false)]
    from: Option<WalletId>,
}

#[derive(Serialize, ToSchema)]
struct Finding {
    reference: String,
    /// Left out, no payment has this reference so far. For a final no, cancel it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    payment: Option<Payment>,
}

/// Find many of your own payments.
#[utoipa::path(
    post, path = "/v1/payments/lookup", tag = "payments", request_body = References,
    responses(
        (status = OK, description = "What has become of each so far, in their order", body = Vec<Finding>),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn find_payments(
    State(payer): State<Arc<Payer>>,
    body: Result<Json<References>, JsonRejection>,
) -> Result<Json<Vec<Finding>>, Problem> {
    let (Json(References { references, from }), moment) = (body?, Instant::now());
    if references.len() > MAX_REFERENCES {
        return Err(Problem::invalid("give at most 10,000 references"));
    }
    let wallet = payer.keeper(from).map_err(Problem::invalid)?;
    let key = |(index, text): (usize, &String)| {
        parse_reference(text)
            .map_err(|it| Problem::invalid(format!("item {index}: {}", it.message)))
    };
    let keys = references.iter().enumerate().map(key).collect::<Result<Vec<_>, _>>()?;
    let found = stream::iter(keys).map(|key| payer.find(wallet, key, moment));
    let found: Vec<_> = found.buffered(MAX_SOUGHT).try_collect().await?;
    Ok(Json(
        references
            .into_iter()
            .zip(found)
            .map(|(reference, payment)| Finding { reference, payment })
            .collect(),
    ))
}
