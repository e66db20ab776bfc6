//! Waiting for the poll that comes before any word about the present (C9).

use std::pin::pin;
use std::time::Duration;

use tidewater_api::{BalanceQuery, Unavailable};
use tidewater_protocol::{Balance, BlockHeader, Currency, Uptime, WalletId};
use tidewater_validator::{Cover, Input};
use tokio::time::{Instant, timeout};

use crate::parts::Parts;

/// The least wait for a poll: several round trips to a quorum, or a handover.
const LEAST_WAIT: Duration = Duration::from_secs(2);
/// The most. It ends before an SDK gives its call up.
const LONGEST_WAIT: Duration = Duration::from_secs(9);
/// A reader waits for the rest of the open poll and for its own, and polls differ in length.
const POLLS_IN_A_WAIT: u32 = 3;
/// How often a longer wait looks whether commits still come.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// How often a read looks whether a block has the true date again.
const DATE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a reader waits for its poll. A quorum that needs a slow voter makes every poll long, and
/// a reader that gave up before the end could only begin again.
#[derive(Default)]
pub(crate) struct Patience(Duration);

impl Patience {
    pub(crate) fn on_poll(&mut self, took: Duration) {
        self.0 = (took * POLLS_IN_A_WAIT).min(LONGEST_WAIT).max(self.0 * 7 / 8);
    }

    fn wait(&self) -> Duration {
        self.0.max(LEAST_WAIT)
    }
}

/// Succeeds once all that had been acked by `as_of` is executed here.
pub(super) async fn confirm(parts: &Parts, as_of: Uptime) -> Result<(), Unavailable> {
    if !parts.queries.seems_current() {
        return Err(Unavailable::Behind);
    }
    let as_of = in_time(parts, truly_dated(parts, as_of)).await?;
    in_time(parts, current(parts, as_of)).await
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
    let now = in_time(parts, truly_dated(parts, parts.clock.now().uptime)).await?;
    let mut covered = parts.covered_as_of.subscribe();
    in_time(parts, async {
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

/// Beyond the least wait it goes on only while commits come. A poll that ends meanwhile may lengthen it.
async fn in_time<T>(
    parts: &Parts,
    confirmation: impl Future<Output = T>,
) -> Result<T, Unavailable> {
    let (began, mut confirmation, mut step) = (Instant::now(), pin!(confirmation), LEAST_WAIT);
    loop {
        if let Ok(confirmed) = timeout(step, &mut confirmation).await {
            return Ok(confirmed);
        }
        step = parts.patience.lock().wait().saturating_sub(began.elapsed()).min(REVIEW_INTERVAL);
        if step.is_zero() || !parts.queries.hears_commits() {
            return Err(Unavailable::Behind);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn c9_a_reader_outwaits_two_slow_polls_and_soon_gives_up_early_again() {
        let (mut patience, ms) = (Patience::default(), Duration::from_millis);
        assert_eq!(patience.wait(), LEAST_WAIT);
        [2_700, 900].into_iter().for_each(|took| patience.on_poll(ms(took)));
        assert!(patience.wait() > 2 * ms(2_700));
        patience.on_poll(ms(60_000));
        assert_eq!(patience.wait(), LONGEST_WAIT);
        (0..12).for_each(|_| patience.on_poll(ms(500)));
        assert_eq!(patience.wait(), LEAST_WAIT);
    }
}
