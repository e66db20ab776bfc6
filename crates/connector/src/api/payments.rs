//! The calls that pay, and that tell what became of a payment.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use futures_util::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_api::json;
use tidewater_client::{Answer, NotInLog, SavedHandovers};
use tidewater_protocol::{
    Action, AddressError, Currency, Leg, TransferError, TransferId, WalletId,
};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Problem;
use super::key::Key;
use crate::corridor::{Bic, Code, Details, MAX_BYTES, Sealed, Tags};
use crate::payee::words_for;
use crate::payer::Extras;
use crate::payment::CANCELLED;
use crate::{Instruction, Payee, Payer, Payment, Status};

/// Enough for 10,000 payments with memos of 500 bytes.
const MAX_BATCH_BYTES: usize = 8 << 20;

pub(super) fn routes() -> OpenApiRouter<Arc<Payer>> {
    OpenApiRouter::new()
        .routes(routes!(pay_batch))
        .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES))
        .routes(routes!(pay))
        .routes(routes!(cancel))
        .routes(routes!(get_receipt))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = PaymentRequest)]
pub(super) struct NewPayment {
    /// The wallet that pays. You may leave it out if the connector has only one.
    #[schema(value_type = Option<String>, nullable = false)]
    pub from: Option<WalletId>,
    /// The payee's address, which may carry a customer's number, or a BIC from the directory.
    pub to: String,
    /// A decimal, such as "25.00".
    pub amount: String,
    #[schema(value_type = String)]
    pub currency: Currency,
    /// Up to 7 further legs, such as a provider's. All apply, in order, or none.
    #[serde(default)]
    pub more_legs: Vec<NewLeg>,
    /// Every member can read it, and it is kept for ever.
    #[serde(default)]
    pub memo: String,
    /// Names, accounts and the like, in up to 32 KiB. Only the firms of the payment get them.
    #[schema(value_type = Option<BTreeMap<String, String>>, nullable = false)]
    pub details: Option<Details>,
    /// The `id` of a payment to you, of which this gives all or a part back to its sender.
    #[schema(value_type = Option<String>, nullable = false)]
    pub refund_of: Option<TransferId>,
    /// Why it is refunded.
    #[schema(nullable = false)]
    pub reason: Option<Code>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewLeg {
    /// One of the connector's wallets or a firm of the directory, by its address or its BIC.
    from: String,
    to: String,
    amount: String,
    #[schema(value_type = String)]
    currency: Currency,
}

impl NewPayment {
    pub async fn instruction(
        self,
        payer: &Payer,
        key: Key,
        mut extras: Extras,
        action: impl FnOnce(Vec<Leg>) -> Action,
    ) -> Result<(Instruction, Extras), Problem> {
        let Self { from, to, amount, currency, more_legs, memo, details, refund_of, reason } = self;
        let wallet = payer.wallet(from).map_err(Problem::invalid)?;
        if more_legs.len() >= Action::MAX_LEGS {
            return Err(Problem::invalid(TransferError::TooManyLegs.to_string()));
        } else if reason.is_some() && refund_of.is_none() {
            return Err(Problem::invalid("only a payment with `refund_of` has a `reason`"));
        }
        let (mut legs, mut payee) = (Vec::new(), None);
        let more = more_legs.into_iter().map(|it| (Some(it.from), it.to, it.amount, it.currency));
        for (from, to, amount, currency) in [(None, to, amount, currency)].into_iter().chain(more) {
            let from = from.map_or(Ok(wallet), |it| parse_wallet(payer, &it, &mut extras))?;
            let to = parse_payee(payer, &to, &mut extras)?;
            let amount = parse_amount(payer, currency, &amount).await?;
            legs.push(Leg { from, to: to.wallet, currency, amount });
            if to.has_customer() && payee.replace((to, legs.len() - 1)).is_some() {
                return Err(Problem::invalid("only one leg can name a customer"));
            }
        }
        if let Some(details) = details.map(check_size).transpose()? {
            extras.derived.memo = true;
            let exchange = payer.exchange.as_ref();
            let exchange = exchange.ok_or("`details` need a connector with --directory".into());
            match exchange.and_then(|it| it.seal(key.reference, details)) {
                Ok(sealed) => extras.sealed = Some(sealed),
                Err(why) => extras.fault = Some(why),
            }
        }
        if refund_of.is_none() && Tags::of(memo.as_bytes()).refund.is_some() {
            let why = "the memo has a word `refund:ID:CODE`, which only `refund_of` may put there";
            extras.fault = Some(why.into());
        }
        let refund = refund_of.map(|it| (it, reason.unwrap_or_default()));
        let tags = Tags { refund, details: extras.sealed.as_ref().map(Sealed::hash) };
        let place = Vec::from_iter(payee.iter().flat_map(|it| words_for(&legs, it.1)));
        let memo_with = |place: &[String]| {
            let words = place.iter().cloned().chain(tags.words());
            let words = Vec::from_iter(words.chain(Some(memo.clone()).filter(|it| !it.is_empty())));
            Vec::from(payee.iter().fold(words.join(" "), |text, it| it.0.memo(text)))
        };
        // An earlier release has written no leg's number.
        extras.earlier_memo = (place.len() > 1).then(|| memo_with(&place[..1]));
        let memo = memo_with(&place);
        Ok(key.instruction(wallet, action(legs), memo, extras))
    }
}

/// A BIC that is not listed is a fault only if the key is free, since it may have been listed before.
fn parse_payee(payer: &Payer, text: &str, extras: &mut Extras) -> Result<Payee, Problem> {
    match Bic::try_from(text.to_owned()) {
        Ok(bic) => {
            extras.derived.wallets = true;
            let wallet = payer.directory().named(&bic).map(|it| it.wallet);
            let wallet = wallet.map_err(|why| extras.fault = Some(why));
            Ok(Payee::of(wallet.unwrap_or(WalletId::NOBODY), &[]))
        }
        Err(why) if !text.to_ascii_lowercase().starts_with("tw1") => {
            Err(Problem::invalid(format!("{}, and {why}", AddressError::Shape)))
        }
        Err(_) => text.parse().map_err(Problem::invalid),
    }
}

pub(super) fn parse_wallet(
    payer: &Payer,
    text: &str,
    extras: &mut Extras,
) -> Result<WalletId, Problem> {
    let named = Some(parse_payee(payer, text, extras)?).filter(|it| !it.has_customer());
    named
        .map(|it| it.wallet)
        .ok_or_else(|| Problem::invalid("only a payee has a customer's number"))
}

pub(super) fn check_size(details: Details) -> Result<Details, Problem> {
    let fits = serde_json::to_vec(&details).is_ok_and(|it| it.len() <= MAX_BYTES / 2);
    fits.then_some(details).ok_or_else(|| Problem::invalid("`details` may take 32 KiB as JSON"))
}

pub(super) async fn parse_amount(
    payer: &Payer,
    currency: Currency,
    text: &str,
) -> Result<u64, Problem> {
    let amount = payer.client.currency(currency).await?.parse_amount(text);
    amount.map_err(|why| Problem::invalid(format!("{text} is not an amount of {currency}: {why}")))
}

/// Only a receipt is a success, so that a client's usual retries do the right thing.
pub(super) fn answer(payment: Payment) -> Result<Json<Payment>, Problem> {
    let (code, advice) = match payment.status {
        Status::Applied | Status::Rejected | Status::Cancelled => return Ok(Json(payment)),
        Status::Conflict | Status::Held => (StatusCode::CONFLICT, ""),
        Status::Refused => (StatusCode::UNPROCESSABLE_ENTITY, ""),
        Status::Expired | Status::Pending => {
            (StatusCode::SERVICE_UNAVAILABLE, "; repeat the call with the same key")
        }
    };
    let problem = Problem::new(code, payment.reason.unwrap_or_default() + advice);
    Err(Problem { status: payment.first, id: payment.first.and(payment.id), ..problem })
}

/// Pay, and wait for the outcome. After any doubt, repeat the call with the same key.
#[utoipa::path(
    post, path = "/v1/payments", tag = "payments", params(Key), request_body = NewPayment,
    responses(
        (status = OK, description = "It is applied or rejected", body = Payment),
        (status = "default", description = "409: the key has other contents. 503: repeat the call", body = Problem),
    ),
)]
async fn pay(
    State(payer): State<Arc<Payer>>,
    headers: HeaderMap,
    body: Result<Json<NewPayment>, JsonRejection>,
) -> Result<Json<Payment>, Problem> {
    let (instruction, extras) = body?
        .0
        .instruction(&payer, Key::of(&headers)?, Extras::default(), |legs| Action::Pay { legs })
        .await?;
    answer(payer.start_with(instruction, extras, Instant::now()).await.await)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchItem {
    /// Its idempotency key.
    reference: String,
    payment: NewPayment,
}

/// Make many payments, each by itself. A request may have 8 MiB, which is room for 10,000.
#[utoipa::path(
    post, path = "/v1/payments/batch", tag = "payments", request_body = Vec<BatchItem>,
    responses(
        (status = OK, description = "What became of each, in their order", body = Vec<Payment>),
        (status = "default", description = "This call has sent none of them", body = Problem),
    ),
)]
async fn pay_batch(
    State(payer): State<Arc<Payer>>,
    body: Result<Json<Vec<BatchItem>>, JsonRejection>,
) -> Result<Json<Vec<Payment>>, Problem> {
    let mut instructions = Vec::new();
    for (index, BatchItem { reference, payment }) in body?.0.into_iter().enumerate() {
        let of_item = |it: Problem| match it.code.is_client_error() {
            true => Problem::invalid(format!("item {index}: {}", it.message)),
            false => it,
        };
        let key = Key::parse(&reference).map_err(of_item)?;
        let instruction =
            payment.instruction(&payer, key, Extras::default(), |legs| Action::Pay { legs });
        instructions.push(instruction.await.map_err(of_item)?);
    }
    // Each wallet's items wait only for that wallet's signer.
    let (payer, began) = (&payer, Instant::now());
    let by_wallet = instructions.into_iter().enumerate().into_group_map_by(|it| it.1.0.wallet);
    let starting = by_wallet.into_values().map(|items| async move {
        let mut started = Vec::new();
        for (index, (instruction, extras)) in items {
            started.push((index, payer.start_with(instruction, extras, began).await));
        }
        started
    });
    let started = join_all(starting).await.into_iter().flatten().sorted_by_key(|it| it.0);
    Ok(Json(join_all(started.map(|it| it.1)).await))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Cancellation {
    /// The wallet that was to pay. You may leave it out if the connector has only one.
    #[schema(value_type = Option<String>, nullable = false)]
    from: Option<WalletId>,
}

/// Make sure that a key which has not been paid never is. The answer tells whichever came first.
#[utoipa::path(
    post, path = "/v1/payments/cancel", tag = "payments", params(Key), request_body = Cancellation,
    responses(
        (status = OK, description = "It is cancelled, or was applied or rejected before", body = Payment),
        (status = "default", description = "409: a hold or another order has the key. 503: repeat the call", body = Problem),
    ),
)]
async fn cancel(
    State(payer): State<Arc<Payer>>,
    headers: HeaderMap,
    body: Result<Json<Cancellation>, JsonRejection>,
) -> Result<Json<Payment>, Problem> {
    let (key, wallet) =
        (Key::of(&headers)?, payer.canceller(body?.from).map_err(Problem::invalid)?);
    let (note, extras) = key.instruction(wallet, Action::Note, CANCELLED.into(), Extras::default());
    answer(payer.start_with(note, extras, Instant::now()).await.await)
}

#[derive(Serialize)]
struct ReceiptFile {
    #[serde(flatten)]
    answer: json::Answer,
    #[serde(flatten)]
    chain: SavedHandovers,
}

/// Get a verified receipt, as a file for `tidewater receipt verify`.
#[utoipa::path(
    get, path = "/v1/receipts/{id}", tag = "payments",
    params(("id" = String, Path, description = "The `id` of a payment or a movement")),
    responses(
        (status = OK, description = "The receipt and its transfer", body = HashMap<String, Value>),
        (status = "default", description = "404: the transfer is not in the log", body = Problem),
    ),
)]
async fn get_receipt(
    State(payer): State<Arc<Payer>>,
    id: Result<Path<TransferId>, PathRejection>,
) -> Result<Json<ReceiptFile>, Problem> {
    let absent =
        |_: NotInLog| Problem::new(StatusCode::NOT_FOUND, "this transfer is not in the log");
    let (transfer, receipt) = payer.client.find_transfer(id?.0).await?.map_err(absent)?;
    let chain = SavedHandovers::for_receipt(&payer.client.network().epochs(), &receipt);
    let answer = json::Answer::from(Answer::Settled(receipt.into_inner())).for_payer(&transfer);
    Ok(Json(ReceiptFile { answer, chain }))
}
