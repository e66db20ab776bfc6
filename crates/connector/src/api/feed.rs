//! The calls that watch wallets, and read their movements.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Digest, Position, WalletId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Problem, parse_reference};
use crate::condition::Condition;
use crate::movement::{NUMBERS_PER_POSITION, Page};
use crate::store::Filter;
use crate::{Payer, Store, Watchlist};

/// The most movements in a page.
const MAX_PAGE_MOVEMENTS: usize = 1000;

#[derive(Clone)]
pub(crate) struct FeedState {
    pub payer: Arc<Payer>,
    pub store: Store,
    pub watchlist: Arc<Watchlist>,
    pub condition: Arc<Condition>,
    /// The name of this copy's webhook.
    pub webhook: Option<Digest>,
}

fn unavailable(why: String) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)
}

pub(super) fn routes() -> OpenApiRouter<FeedState> {
    OpenApiRouter::new()
        .routes(routes!(watch))
        .routes(routes!(unproven))
        .routes(routes!(movements))
        .routes(routes!(status))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Wallets {
    /// Addresses. A request has room for 30,000.
    #[schema(value_type = Vec<String>)]
    wallets: Vec<WalletId>,
    /// A position that the feed has passed, to file what it has missed of them. Webhooks go back to
    /// there too. Readers go back with the answer's `after`.
    #[schema(nullable = false)]
    from: Option<u64>,
    /// The number that a stopped feed has named. It says that you have watched all your wallets again,
    /// or need nothing that the feed may lack.
    #[schema(nullable = false)]
    acknowledge: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Progress {
    /// The first position of the log that has not been filed.
    next_position: u64,
    /// Reads the movements from that position on.
    after: i64,
    /// The age of the oldest record that has not been filed, as measured within the last seconds.
    /// Only the status has it, and only while the validators answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    lag_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    webhook: Option<WebhookProgress>,
}

impl From<Position> for Progress {
    fn from(Position(next_position): Position) -> Self {
        let after = next_position.cast_signed().saturating_mul(NUMBERS_PER_POSITION);
        Self { next_position, after, lag_ms: None, webhook: None }
    }
}

/// How far this connector's webhook has come.
#[derive(Serialize, ToSchema)]
struct WebhookProgress {
    /// The `next` of the last page that it has taken.
    next: i64,
    /// Why the last attempt failed, if it did.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    error: Option<String>,
}

/// Watch wallets. Their movements are filed from the position in the answer on. It is safe to repeat.
/// The connector needs a key for this, since it leaves a note of the call on the ledger.
#[utoipa::path(
    post, path = "/v1/watched", tag = "feed", request_body = Wallets,
    responses(
        (status = OK, description = "They are watched", body = Progress),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn watch(
    State(feed): State<FeedState>,
    body: Result<Json<Wallets>, JsonRejection>,
) -> Result<Json<Progress>, Problem> {
    // Many notes may take longer than a caller waits, and its repeat must not begin them anew.
    tokio::spawn(carry_out(feed, body?.0)).await.expect("it is never cancelled")
}

async fn carry_out(
    feed: FeedState,
    Wallets { wallets, from, acknowledge }: Wallets,
) -> Result<Json<Progress>, Problem> {
    let (from, stop) = (from.map(Position), feed.store.stop().await?);
    let since = match wallets.is_empty() {
        true => feed.watchlist.watch(&[], from).await?,
        false => feed.watchlist.watch_with_note(wallets.clone(), from, &feed.payer).await?,
    };
    if from.is_some() {
        feed.watchlist.prove(wallets.iter().copied().collect(), since, &feed.payer).await?;
    }
    if let Some(number) = acknowledge {
        feed.watchlist.acknowledge(number, stop, &feed.payer).await?;
    }
    if let Some(from) = from {
        feed.watchlist.unbook(&wallets, from).await?;
    }
    Ok(Json(since.into()))
}

#[derive(Serialize, ToSchema)]
struct Unproven {
    #[schema(value_type = String)]
    wallet: WalletId,
    /// The position from which its movements are complete.
    complete_from: u64,
    /// A `from` that is early enough. It is left out where only you can tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    missing_from: Option<u64>,
}

/// List the wallets for which the feed has stopped, since it may lack their earlier movements.
#[utoipa::path(
    get, path = "/v1/watched/unproven", tag = "feed",
    responses(
        (status = OK, description = "Those that you have not watched again from early enough", body = Vec<Unproven>),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn unproven(State(feed): State<FeedState>) -> Result<Json<Vec<Unproven>>, Problem> {
    let (all, missing) = (feed.store.unproven().await?, feed.store.missing().await?);
    let missing = missing.into_iter().map(|it| it.in_present_log(&feed.payer.client));
    let missing = missing.filter(|it| !it.is_empty()).into_group_map_by(|it| it.wallet);
    let describe = |(wallet, since): (WalletId, Position)| {
        let own = missing.get(&wallet).into_iter().flatten();
        let complete_from = own.clone().map(|it| it.until).fold(since, Position::max).0;
        Unproven { wallet, complete_from, missing_from: own.map(|it| it.since.0).min() }
    };
    Ok(Json(all.into_iter().map(describe).collect()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Search {
    /// The `next` of an earlier page. Left out, it begins with the oldest that is kept.
    after: Option<i64>,
    /// Only this wallet's.
    #[param(value_type = Option<String>)]
    wallet: Option<WalletId>,
    /// Only those with this reference or UETR.
    reference: Option<String>,
}

/// Read up to 1,000 entries, oldest first. A page of long ones has fewer, in about 4 MiB.
#[utoipa::path(
    get, path = "/v1/movements", tag = "feed", params(Search),
    responses(
        (status = OK, description = "A page, which is empty at the end", body = Page),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn movements(
    State(feed): State<FeedState>,
    search: Result<Query<Search>, QueryRejection>,
) -> Result<Json<Page>, Problem> {
    let Query(Search { after, wallet, reference }) = search?;
    let filter = Filter {
        after: after.unwrap_or(0),
        wallet,
        reference: reference.as_deref().map(parse_reference).transpose()?,
    };
    feed.condition.check_movements().await.map_err(unavailable)?;
    check_complete(&feed).await?;
    // A search that finds nothing must move on too, or pruning would overtake its reader.
    let searched = match wallet.is_some() || reference.is_some() {
        true => Progress::from(feed.store.cursor().await?.next_position).after,
        false => i64::MIN,
    };
    let entries = feed.store.entries(filter, MAX_PAGE_MOVEMENTS).await?;
    if let Some(after) = after {
        check_after(&feed, after).await?;
    }
    let next = entries.last().map_or(after.unwrap_or(0).max(searched), |it| it.0);
    let mut page = Page { next, ..Page::default() };
    entries.into_iter().flat_map(|it| it.1).for_each(|it| page.push(it));
    Ok(Json(page))
}

/// Fails while the feed may lack movements of a wallet that it is to watch.
async fn check_complete(feed: &FeedState) -> Result<(), Problem> {
    feed.store.check_halt().await?;
    if feed.watchlist.is_taking_up.load(SeqCst) {
        let why = feed.condition.feed_failure();
        return Err(unavailable(
            why.unwrap_or("it is taking up the wallets of its options".into()),
        ));
    }
    if feed.watchlist.may_have_old_gaps().await? {
        let why = "it is comparing what an earlier release has filed with the ledger, once; its log \
            says if that fails";
        return Err(unavailable(why.into()));
    }
    Ok(())
}

/// Fails if the reader may have passed a movement of a wallet that the feed had forgotten, or has missed one that is deleted.
async fn check_after(feed: &FeedState, after: i64) -> Result<(), Problem> {
    feed.store
        .check_kept(after)
        .await?
        .map_err(|it| Problem::new(StatusCode::CONFLICT, it.to_string()))?;
    if let Some(from) =
        feed.store.missed_from().await?.filter(|it| it * NUMBERS_PER_POSITION < after)
    {
        let advice = format!(
            "the feed has run without a wallet, as after a restore, and has now filed its movements; \
            watch your wallets again with `from` {from}, and take every reader back to that answer's `after`"
        );
        return Err(Problem::new(StatusCode::CONFLICT, advice));
    }
    let names_a_movement =
        after % NUMBERS_PER_POSITION != 0 && after > Progress::from(feed.watchlist.first).after;
    if names_a_movement && feed.store.has_missed(after).await? {
        let advice = "the feed lacks the movement that `after` names, as when its machine has been \
            restored; watch all your wallets again, with a `from` that is no later than the backup";
        return Err(Problem::new(StatusCode::CONFLICT, advice));
    }
    Ok(())
}

/// Read how far the feed has come.
#[utoipa::path(
    get, path = "/v1/status", tag = "feed",
    responses(
        (status = OK, description = "Its position", body = Progress),
        (status = SERVICE_UNAVAILABLE, description = "It stands still or is behind, or a key signs no more, and why", body = Problem),
        (status = "default", description = "The call failed", body = Problem),
    ),
)]
async fn status(State(feed): State<FeedState>) -> Result<Json<Progress>, Problem> {
    progress(&feed).await.map(Json)
}

pub(super) async fn progress(feed: &FeedState) -> Result<Progress, Problem> {
    feed.payer.lockouts.check().and(feed.condition.check_feed()).map_err(unavailable)?;
    check_complete(feed).await?;
    let mut progress = Progress::from(feed.store.cursor().await?.next_position);
    let at = |why| unavailable(format!("at position {}, {why}", progress.next_position));
    feed.condition.check_lag().map_err(at)?;
    progress.lag_ms = feed.condition.lag().map(|it| it.as_millis() as u64);
    if let Some(name) = feed.webhook {
        let next = feed.store.delivered(name).await?.last;
        progress.webhook = Some(WebhookProgress { next, error: feed.condition.webhook_failure() });
    }
    Ok(progress)
}
