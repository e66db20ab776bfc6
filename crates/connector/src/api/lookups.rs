//! The calls that tell what became of the connector's own payments.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_client::Search;
use tidewater_protocol::{Position, Reference, WalletId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{FeedState, Problem, parse_reference};
use crate::bookmarks::holds;
use crate::grouped::Grouped;
use crate::movement::{Movement, Step};
use crate::payer::MAX_SOUGHT;
use crate::{Payment, RETRY_DELAY, Status};

/// The most references in a call.
const MAX_REFERENCES: usize = 10_000;

struct Finder {
    feed: FeedState,
    first_debits: Grouped<(Position, Reference), Option<Movement>>,
}

pub(super) fn routes(feed: FeedState) -> OpenApiRouter {
    let state = feed.clone();
    let first_debits = Grouped::new(move |all| true_first_debits(state.clone(), all));
    let routes = OpenApiRouter::new().routes(routes!(find_payment)).routes(routes!(find_payments));
    routes.with_state(Arc::new(Finder { feed, first_debits }))
}

/// They count only if the log still leads to where the feed stands. One validator's answer shows that for all.
async fn true_first_debits(
    feed: FeedState,
    wanted: Vec<(Position, Reference)>,
) -> sqlx::Result<Vec<Option<Movement>>> {
    let cursor = feed.store.cursor().await?;
    let mut debits = feed.store.first_debits(wanted).await?;
    let is_sound = match cursor.bookmark.filter(|_| cursor.differs_at.is_none()) {
        Some(bookmark) => holds(&feed.payer.client, bookmark).await.unwrap_or(false),
        None => false,
    };
    debits
        .iter_mut()
        .for_each(|it| _ = it.take_if(|it| !is_sound || it.position >= cursor.next_position.0));
    Ok(debits)
}

impl Finder {
    async fn find(
        &self,
        wallet: WalletId,
        key: Reference,
        moment: Instant,
    ) -> Result<Option<Payment>, Problem> {
        match tokio::time::timeout(RETRY_DELAY, self.filed(wallet, key)).await {
            Ok(filed @ Some(_)) => Ok(filed),
            _ => Ok(self.feed.payer.find(wallet, key, moment).await?),
        }
    }

    /// The copy of the book says which transfer has paid the key, and the feed has its id and its time.
    /// No other answer can come from those, since a plain transfer may pay under a rejected key at any moment.
    async fn filed(&self, wallet: WalletId, key: Reference) -> Option<Payment> {
        let payer = &self.feed.payer;
        let Search::Used(entry) =
            payer.outbox.book(payer.keeper_of(wallet)).search(key).await.ok()?
        else {
            return None;
        };
        entry.is_paid().then_some(())?;
        let debit = self.first_debits.ask((entry.position(), key)).await.ok()??;
        // The end of a hold has the hold's reference, and an old gateway paid itself to keep a rejection.
        let is_payment =
            matches!(debit.step, None | Some(Step::Hold)) && debit.wallet != debit.counterparty;
        let (id, position, time) = (Some(debit.id), Some(debit.position), Some(debit.time));
        is_payment.then_some(Payment {
            status: Status::Applied,
            reason: None,
            refused_by: None,
            leg: None,
            id,
            position,
            time,
            has_paid: true,
        })
    }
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
    State(finder): State<Arc<Finder>>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Result<Json<Payment>, Problem> {
    let Query(Wanted { reference, from }) = wanted?;
    let wallet = finder.feed.payer.keeper(from).map_err(Problem::invalid)?;
    let unused = "no payment has this reference so far; for a final no, cancel it";
    let found = finder.find(wallet, parse_reference(&reference)?, Instant::now()).await?;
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
    State(finder): State<Arc<Finder>>,
    body: Result<Json<References>, JsonRejection>,
) -> Result<Json<Vec<Finding>>, Problem> {
    let (Json(References { references, from }), moment) = (body?, Instant::now());
    if references.len() > MAX_REFERENCES {
        return Err(Problem::invalid("give at most 10,000 references"));
    }
    let wallet = finder.feed.payer.keeper(from).map_err(Problem::invalid)?;
    let key = |(index, text): (usize, &String)| {
        parse_reference(text)
            .map_err(|it| Problem::invalid(format!("item {index}: {}", it.message)))
    };
    let keys = references.iter().enumerate().map(key).collect::<Result<Vec<_>, _>>()?;
    let found = stream::iter(keys).map(|key| finder.find(wallet, key, moment));
    let found: Vec<_> = found.buffered(MAX_SOUGHT).try_collect().await?;
    Ok(Json(
        references
            .into_iter()
            .zip(found)
            .map(|(reference, payment)| Finding { reference, payment })
            .collect(),
    ))
}
