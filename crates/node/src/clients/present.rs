//! Waiting for the poll that comes before any word about the present (C9).

use std::time::Duration;

use tidewater_api::{BalanceQuery, Unavailable};
use tidewater_protocol::{Balance, BlockHeader, Currency, Uptime, WalletId};
use tidewater_validator::{Cover, Input};

use crate::parts::Parts;

/// Several round trips to a quorum, or a handover.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// How often a read looks whether a block has the true date again.
const DATE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Succeeds once all that had been acked by `as_of` is executed here.
pub(super) async fn confirm(parts: &Parts, as_of: Uptime) -> Result<(), Unavailable> {
    if !parts.queries.seems_current() {
        return Err(Unavailable::Behind);
    }
    let as_of = in_time(truly_dated(parts, as_of)).await?;
    in_time(current(parts, as_of)).await
}

/// Whether this is the first step of a confirmed read, which a client needs from a quorum.
pub(super) fn asks_only_for_the_height(query: &BalanceQuery) -> bool {
    let plain = BalanceQuery::latest(WalletId::NOBODY, query.currency);
    let challenge = query.challenge;
    *query == BalanceQuery { challenge, signed: challenge.is_some(), ..plain }
}

/// How far the others have executed all that has been acked, or `None` if that is executed here.
/// With f members down, every quorum has those whose executors lag (D22).
pub(super) async fn cover(parts: &Parts) -> Result<Option<Cover>, Unavailable> {
    if !(parts.queries.hears_commits() && parts.queries.progress.borrow().is_member) {
        return Err(Unavailable::Behind);
    }
    let now = in_time(truly_dated(parts, parts.clock.now().uptime)).await?;
    let mut covered = parts.covered_as_of.subscribe();
    in_time(async {
        tokio::select! {
            biased;
            () = current(parts, now) => None,
            Ok(it) = covered.wait_for(|it| it.is_some_and(|it| it.as_of >= now)) => *it,
        }
    })
    .await
}

/// No order can name that wallet, so its balance needs no execution.
pub(super) fn nobodys_balance(currency: Currency, block: &BlockHeader) -> Balance {
    let BlockHeader { height, timestamp, date, .. } = *block;
    Balance { wallet: WalletId::NOBODY, currency, amount: 0, count: 0, height, timestamp, date }
}

/// An answer has its block's date. So after the clocks are set back it is as of the next block (T2).
async fn truly_dated(parts: &Parts, mut as_of: Uptime) -> Uptime {
    while parts.clock.is_newest_post_dated() {
        tokio::time::sleep(DATE_POLL_INTERVAL).await;
        as_of = parts.clock.now().uptime;
    }
    as_of
}

async fn current(parts: &Parts, as_of: Uptime) {
    let mut current_as_of = parts.current_as_of.subscribe();
    if *current_as_of.borrow() < as_of {
        parts.mailboxes.tell_core(Input::ConfirmCurrent);
    }
    current_as_of.wait_for(|it| *it >= as_of).await.expect("the parts hold the sender");
}

async fn in_time<T>(confirmation: impl Future<Output = T>) -> Result<T, Unavailable> {
    tokio::time::timeout(CONFIRMATION_WAIT, confirmation).await.or(Err(Unavailable::Behind))
}
