//! The calls that ask other firms, and the one by which those ask this one.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing};
use serde::Deserialize;
use tidewater_protocol::{Currency, Digest, WalletId};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Problem;
use super::payments::{check_size, parse_amount};
use crate::corridor::{
    Bic, Decision, Details, Directory, MAX_BYTES, Quote, SIGNATURE, Sealed, Subject, Unanswered,
};
use crate::{Failure, Payer};

pub(super) fn routes() -> OpenApiRouter<Arc<Payer>> {
    OpenApiRouter::new()
        .routes(routes!(get_directory))
        .routes(routes!(ask_for_quote))
        .routes(routes!(check_payee))
        .routes(routes!(gather_signatures))
}

/// It takes a firm's signature, and not the token.
pub(super) fn for_other_firms(payer: Arc<Payer>) -> Router {
    let route = routing::post(take_proposal).layer(DefaultBodyLimit::max(MAX_BYTES));
    Router::new().route("/v1/proposals", route).with_state(payer)
}

async fn take_proposal(
    State(payer): State<Arc<Payer>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Decision>, Problem> {
    let signature = headers.get(SIGNATURE).and_then(|it| it.to_str().ok()).unwrap_or_default();
    payer.decide(&body, signature).await.map(Json).map_err(|it| match it {
        Unanswered::Stranger(why) => Problem::new(StatusCode::FORBIDDEN, why),
        Unanswered::Invalid(why) => Problem::invalid(why),
        Unanswered::Unavailable(why) => {
            tracing::warn!(why, "cannot answer a proposal");
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "it cannot decide just now")
        }
    })
}

/// List the firms. It is empty without `--directory`.
#[utoipa::path(
    get, path = "/v1/directory", tag = "corridor",
    responses((status = OK, description = "The directory that is in use", body = Directory)),
)]
async fn get_directory(State(payer): State<Arc<Payer>>) -> Response {
    Json(&*payer.directory()).into_response()
}

async fn ask(
    payer: &Payer,
    from: Option<WalletId>,
    firm: &Bic,
    subject: Subject,
) -> Result<Decision, Problem> {
    let (own, directory) = (payer.wallet(from).map_err(Problem::invalid)?, payer.directory());
    let firm = directory.named(firm).map_err(Problem::invalid)?;
    let fault =
        || Problem::invalid(format!("that is your own firm, or {own} is not in the directory"));
    let circle = payer.circle(own, [firm.wallet].into_iter(), None).ok_or_else(fault)?;
    Ok(circle.ask(firm, subject).await?)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewQuote {
    /// The wallet that asks. You may leave it out if the connector has only one.
    #[schema(value_type = Option<String>, nullable = false)]
    from: Option<WalletId>,
    firm: Bic,
    /// What you would give it.
    amount: String,
    #[schema(value_type = String)]
    currency: Currency,
    /// The currency that it would give.
    #[schema(value_type = String)]
    wanted: Currency,
}

/// Ask a provider for its price. Only its signature on the payment binds it.
#[utoipa::path(
    post, path = "/v1/quotes", tag = "corridor", request_body = NewQuote,
    responses(
        (status = OK, description = "Its `amount`, or its `reason`", body = Decision),
        (status = "default", description = "503: the firm has not answered", body = Problem),
    ),
)]
async fn ask_for_quote(
    State(payer): State<Arc<Payer>>,
    body: Result<Json<NewQuote>, JsonRejection>,
) -> Result<Json<Decision>, Problem> {
    let Json(NewQuote { from, firm, amount, currency, wanted }) = body?;
    parse_amount(&payer, currency, &amount).await?;
    let rules = payer.client.currency(wanted).await?;
    let quote =
        ask(&payer, from, &firm, Subject::Quote(Quote { amount, currency, wanted })).await?;
    if quote.accept && quote.amount.as_ref().is_none_or(|it| rules.parse_amount(it).is_err()) {
        return Err(Failure::Silent(format!("{} has quoted no amount of {wanted}", firm.0)).into());
    }
    Ok(Json(quote))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PayeeCheck {
    /// The wallet that asks. You may leave it out if the connector has only one.
    #[schema(value_type = Option<String>, nullable = false)]
    from: Option<WalletId>,
    firm: Bic,
    /// The payee's name and account, under whatever names the scheme has agreed.
    #[schema(value_type = BTreeMap<String, String>)]
    details: Details,
}

/// Ask a bank whether it would take a payment for this payee. Nothing reaches the ledger.
#[utoipa::path(
    post, path = "/v1/payee-checks", tag = "corridor", request_body = PayeeCheck,
    responses(
        (status = OK, description = "Its answer", body = Decision),
        (status = "default", description = "503: the firm has not answered", body = Problem),
    ),
)]
async fn check_payee(
    State(payer): State<Arc<Payer>>,
    body: Result<Json<PayeeCheck>, JsonRejection>,
) -> Result<Json<Decision>, Problem> {
    let Json(PayeeCheck { from, firm, details }) = body?;
    ask(&payer, from, &firm, Subject::PayeeCheck(check_size(details)?)).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct OwnOrder {
    /// A payment or a hold, in hexadecimal. Its first signer pays the first leg, and claims a key.
    order: String,
    /// They need a `salt` of 32 bytes in hexadecimal, and their hash in the memo.
    #[schema(value_type = Option<BTreeMap<String, String>>, nullable = false)]
    details: Option<Details>,
    #[schema(value_type = Option<String>, nullable = false)]
    salt: Option<Digest>,
}

/// Get the other firms' signatures for an order that an SDK has drafted. You then sign and submit it yourself.
#[utoipa::path(
    post, path = "/v1/signatures", tag = "corridor", request_body = OwnOrder,
    responses(
        (status = OK, description = "The `order` with their signatures, or a firm's `reason`", body = Decision),
        (status = "default", description = "503: a firm has not answered", body = Problem),
    ),
)]
async fn gather_signatures(
    State(payer): State<Arc<Payer>>,
    body: Result<Json<OwnOrder>, JsonRejection>,
) -> Result<Json<Decision>, Problem> {
    let Json(OwnOrder { order, details, salt }) = body?;
    let order = Subject::parse_order(&order).map_err(Problem::invalid)?;
    let action = order.action().map_err(|it| Problem::invalid(it.to_string()))?;
    let sealed = match (details, salt) {
        (Some(details), Some(salt)) => Some(Sealed { details: check_size(details)?, salt }),
        (None, None) => None,
        _ => return Err(Problem::invalid("give both `details` and `salt`, or neither")),
    };
    let own = payer.wallet(Some(order.sender())).map_err(Problem::invalid)?;
    let began = std::time::Instant::now();
    let signed =
        match payer.parties((own, &action, order.memo()), sealed).map_err(Problem::invalid)? {
            (Some(circle), _) => {
                circle.gather(order, &mut payer.places(own, &action, began).await).await
            }
            (None, _) => Ok(order),
        };
    let signed = async {
        // Nobody else is asked for another of this connector's wallets, such as a branch that is paid.
        let mut order = signed?;
        let legs = action.terms().map_or_else(|| action.legs(), |it| it.legs.clone());
        let payees = legs.iter().map(|it| it.to).filter(|&to| legs.iter().all(|it| it.from != to));
        for keys in Vec::from_iter(payees.filter_map(|it| payer.wallets.get(&it).cloned())) {
            order = keys.cosign(order, began).await?;
        }
        Ok(order)
    };
    Ok(Json(match signed.await {
        Err(Failure::Refused(it)) => {
            Decision { reason: Some(it.code), refused_by: it.by, ..Decision::default() }
        }
        it => {
            Decision { accept: true, order: Some(hex::encode(it?.bytes())), ..Decision::default() }
        }
    }))
}
