//! The calls that place a hold, and end it.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use serde::Deserialize;
use tidewater_client::{Hold, hold_life};
use tidewater_protocol::{Action, Currency, Digest, HoldTerms, Secret, TransferId, WalletId};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Problem;
use super::key::Key;
use super::payments::{NewPayment, answer, parse_amount, parse_wallet};
use crate::payer::Extras;
use crate::{Payer, Payment};

pub(super) fn routes() -> OpenApiRouter<Arc<Payer>> {
    OpenApiRouter::new()
        .routes(routes!(place_hold))
        .routes(routes!(settle_hold))
        .routes(routes!(release_hold))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewHold {
    payment: NewPayment,
    /// For how long it can be settled, such as "4h". At most "30d".
    expires_in: String,
    /// The address or the BIC of the wallet that settles or releases it. By default, the one that pays.
    #[schema(nullable = false)]
    resolver: Option<String>,
    /// The SHA-256 of a secret of 32 bytes that a settlement must show, in hexadecimal.
    #[schema(value_type = Option<String>, nullable = false)]
    lock: Option<Digest>,
}

/// Reserve money for a payee. The answer's `id` names the hold.
#[utoipa::path(
    post, path = "/v1/holds", tag = "holds", params(Key), request_body = NewHold,
    responses(
        (status = OK, description = "It is applied or rejected", body = Payment),
        (status = "default", description = "As for a payment", body = Problem),
    ),
)]
async fn place_hold(
    State(payer): State<Arc<Payer>>,
    headers: HeaderMap,
    body: Result<Json<NewHold>, JsonRejection>,
) -> Result<Json<Payment>, Problem> {
    let Json(NewHold { payment, expires_in, resolver, lock }) = body?;
    let life = tidewater_protocol::parse_duration(&expires_in)
        .ok()
        .filter(|it| !it.is_zero() && *it <= HoldTerms::MAX_LIFE);
    let life = life.ok_or_else(|| {
        Problem::invalid("`expires_in` must be a time such as 4h, of at most 30d")
    })?;
    let expiry = hold_life::expiry(payer.client.now_for_holds().await, life);
    let mut extras = Extras { life: Some(life), ..Extras::default() };
    let resolver = resolver.map(|it| parse_wallet(&payer, &it, &mut extras)).transpose()?;
    let (instruction, extras) = payment
        .instruction(&payer, Key::of(&headers)?, extras, |legs| {
            let resolver = resolver.unwrap_or(legs[0].from);
            Action::Hold { terms: HoldTerms { legs, resolver, expiry, lock }.into() }
        })
        .await?;
    answer(payer.start_with(instruction, extras, Instant::now()).await.await)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Settlement {
    /// What the first leg in `currency` pays, if not all. Other legs settle the same share, and the rest goes back.
    #[schema(nullable = false)]
    amount: Option<String>,
    /// You may leave it out if the hold has only one.
    #[schema(value_type = Option<String>, nullable = false)]
    currency: Option<Currency>,
    /// The secret of the hold's lock, in hexadecimal.
    #[schema(value_type = Option<String>, nullable = false)]
    secret: Option<Secret>,
}

/// Pay out a hold, as its resolver. It takes another key than the one that placed it.
#[utoipa::path(
    post, path = "/v1/holds/{id}/settle", tag = "holds", request_body = Settlement,
    params(("id" = String, Path, description = "The hold's id"), Key),
    responses(
        (status = OK, description = "It is applied or rejected", body = Payment),
        (status = "default", description = "As for a payment. 404: there is no such hold", body = Problem),
    ),
)]
async fn settle_hold(
    State(payer): State<Arc<Payer>>,
    id: Result<Path<TransferId>, PathRejection>,
    headers: HeaderMap,
    body: Result<Json<Settlement>, JsonRejection>,
) -> Result<Json<Payment>, Problem> {
    let (key, Json(Settlement { amount, currency, secret })) = (Key::of(&headers)?, body?);
    let hold = payer.client.find_hold(id?.0).await?;
    let amounts = match amount {
        Some(text) => part(&payer, &hold.terms, currency, &text).await?,
        None => hold.terms.whole(),
    };
    let action =
        Action::Settle { terms: hold.terms.clone().into(), hold: hold.id(), amounts, secret };
    end(&payer, Some(hold.terms.resolver), key, &hold, action).await
}

/// The amounts by which the first leg in this currency pays exactly so much.
async fn part(
    payer: &Payer,
    terms: &HoldTerms,
    currency: Option<Currency>,
    text: &str,
) -> Result<Vec<u64>, Problem> {
    let (legs, first) = (&terms.legs, terms.legs[0]);
    let only = legs.iter().all(|it| it.currency == first.currency).then_some(first.currency);
    let index = legs.iter().position(|it| Some(it.currency) == currency.or(only));
    let index =
        index.ok_or(Problem::invalid("give the amount's `currency`, which must be a leg's"))?;
    let amount = parse_amount(payer, legs[index].currency, text).await?;
    let least = (u128::from(amount) * u128::from(first.amount)).div_ceil(legs[index].amount.into());
    let least = u64::try_from(least).unwrap_or(u64::MAX);
    // The ledger counts the share by the first leg. It refuses more than is held.
    if amount > legs[index].amount || terms.part(least)[index] == amount {
        return Ok(terms.part(least));
    }
    let rules = payer.client.currency(legs[index].currency).await?;
    let [below, above] = [least - 1, least].map(|it| rules.format_amount(terms.part(it)[index]));
    Err(Problem::invalid(format!(
        "no share of the hold comes to {text}; the nearest are {below} and {above}"
    )))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Release {
    /// The wallet that signs. By default the resolver, or else the connector's only wallet.
    #[schema(value_type = Option<String>, nullable = false)]
    from: Option<WalletId>,
}

/// Give all of a hold back: as its resolver, or as anyone after its expiry. It takes a key of its own.
#[utoipa::path(
    post, path = "/v1/holds/{id}/release", tag = "holds", request_body = Release,
    params(("id" = String, Path, description = "The hold's id"), Key),
    responses(
        (status = OK, description = "It is applied or rejected", body = Payment),
        (status = "default", description = "As for a payment. 404: there is no such hold", body = Problem),
    ),
)]
async fn release_hold(
    State(payer): State<Arc<Payer>>,
    id: Result<Path<TransferId>, PathRejection>,
    headers: HeaderMap,
    body: Result<Json<Release>, JsonRejection>,
) -> Result<Json<Payment>, Problem> {
    let (key, Json(Release { from })) = (Key::of(&headers)?, body?);
    let hold = payer.client.find_hold(id?.0).await?;
    let signer = from.or(payer.wallet(Some(hold.terms.resolver)).ok());
    let action = Action::Release { terms: hold.terms.clone().into(), hold: hold.id() };
    end(&payer, signer, key, &hold, action).await
}

/// The hold's memo goes along, since it tells the payee whom the money is for.
async fn end(
    payer: &Arc<Payer>,
    signer: Option<WalletId>,
    key: Key,
    hold: &Hold,
    action: Action,
) -> Result<Json<Payment>, Problem> {
    let wallet = payer.wallet(signer).map_err(Problem::invalid)?;
    let memo = hold.record.transfer.memo().into();
    let (instruction, extras) = key.instruction(wallet, action, memo, Extras::default());
    answer(payer.start_with(instruction, extras, Instant::now()).await.await)
}
