//! The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7).
//!
//! Block time never goes back, so after a quorum's clocks were ahead, a deadline by the true time has
//! passed already. One validator's word only makes the client ask. It takes f+1 signatures to move it.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_protocol::{Balance, Timestamp};

use crate::reads::statement::proven_until;
use crate::reads::waits::{LEAST_GAP, POLL_INTERVAL, REFRESH_INTERVAL};
use crate::{Client, Hold, ReadError};

/// The ledger may be this far ahead when every clock is as good as it needs to be.
pub(crate) const HARMLESS_LEAD: Duration = Duration::from_secs(1);
/// A deadline by our own clock is of no use if the ledger is this far ahead.
const GRAVE_LEAD: Duration = Duration::from_secs(30);
/// So a reading that fails is then repeated for this long, in which a network recovers (P6).
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct LedgerClock {
    /// A block time that f+1 members have signed, and when we got it.
    signed: Mutex<Option<(Timestamp, Instant)>>,
    /// How far that time was ahead of its block's date.
    signed_lead: Mutex<Duration>,
    /// The greatest lead that has been suggested since the last reading.
    hinted_lead: Mutex<Duration>,
    /// When the last reading ended. Held during the next.
    read_at: tokio::sync::Mutex<Option<Instant>>,
}

impl LedgerClock {
    /// While the ledger is ahead of the clocks, its time runs at half speed.
    pub fn estimate(&self) -> Timestamp {
        self.guess(Duration::MAX)
    }

    /// The ledger's time stands still in a long outage. A deadline that is too early only expires,
    /// but one that is too late keeps a signed payment alive.
    fn for_a_deadline(&self) -> Timestamp {
        self.guess(REFRESH_INTERVAL)
    }

    /// Nothing is added to the signed time, since the ledger's may have stood still since.
    fn deadline_at(&self, cut_off: Timestamp) -> Timestamp {
        let left = cut_off.since(SystemTime::now().into());
        if left.is_zero() { cut_off } else { cut_off.max(self.guess(Duration::ZERO) + left / 2) }
    }

    fn guess(&self, most_added: Duration) -> Timestamp {
        let signed = *self.signed.lock();
        let ledgers = signed.map(|(time, got_at)| time + most_added.min(got_at.elapsed() / 2));
        ledgers.unwrap_or_default().max(SystemTime::now().into())
    }

    fn note(&self, block: &Balance) {
        *self.signed_lead.lock() = block.timestamp.since(block.date());
        *self.signed.lock() = Some((block.timestamp, Instant::now()));
    }

    /// One validator says that the ledger has come this far. That is only a reason to ask. So is an
    /// estimate that is ahead of our clock, which an outage may have made wrong.
    pub fn hint(&self, time: Timestamp) {
        let lead = time.max(self.estimate()).since(SystemTime::now().into());
        let mut greatest = self.hinted_lead.lock();
        *greatest = lead.max(*greatest);
    }
}

impl Client {
    /// The time from which to count a deadline. It is this machine's, unless f+1 validators sign that
    /// the ledger's time is ahead of that. A client that is new or has been idle asks them first.
    pub async fn now(&self) -> Timestamp {
        self.directory().stay_current().await;
        let clock = &self.network().clock;
        if *clock.hinted_lead.lock() <= HARMLESS_LEAD {
            return clock.for_a_deadline();
        }
        let mut read_at = clock.read_at.lock().await;
        let lead = *clock.hinted_lead.lock();
        if lead > HARMLESS_LEAD && read_at.is_none_or(|at| at.elapsed() >= LEAST_GAP) {
            let (began, mut signed) = (Instant::now(), Box::pin(self.latest_block()).await);
            while signed.is_none() && lead > GRAVE_LEAD && began.elapsed() < PATIENCE {
                tokio::time::sleep(LEAST_GAP / 4).await;
                signed = Box::pin(self.latest_block()).await;
            }
            if let Some(block) = signed {
                clock.note(&block);
            }
            *clock.hinted_lead.lock() = Duration::ZERO;
            *read_at = Some(Instant::now());
        }
        clock.for_a_deadline()
    }

    /// The deadline of an order that must take no effect after `cut_off` by this machine's clock. While
    /// the ledger's time is ahead, that runs at half speed (K7).
    pub async fn deadline_at(&self, cut_off: Timestamp) -> Timestamp {
        let clock = &self.network().clock;
        clock.hint(Timestamp::default());
        self.now().await;
        clock.deadline_at(cut_off)
    }

    /// The latest deadline for which to sign a stranger's order, so that it binds for no longer in real time
    /// than the network allows while the clocks are right. Two clients' readings may differ by a tolerance.
    pub async fn furthest_deadline(&self) -> Timestamp {
        let (now, committee) = (self.now().await, self.network().committee());
        let in_real_time =
            self.deadline_at(committee.latest_deadline(SystemTime::now().into())).await;
        committee.latest_deadline(now).min(in_real_time + committee.parameters().clock_tolerance())
    }

    /// The time from which to count a hold's expiry. That is the date, or in an old protocol version the
    /// ledger's time (E25).
    pub async fn now_for_holds(&self) -> Timestamp {
        let (now, own) = (self.now().await, Timestamp::from(SystemTime::now()));
        if !self.network().committee().configuration().rules().dated_holds {
            return now;
        }
        let date = now - *self.network().clock.signed_lead.lock();
        if date <= own + HARMLESS_LEAD {
            return own.max(date);
        }
        // Our clock is slow, or the validators' were ahead and may have been set right since.
        Box::pin(self.latest_block()).await.map_or(own, |block| own.max(block.date()))
    }

    /// Whether the hold's expiry has passed, by a block that f+1 validators sign.
    pub async fn has_expired(&self, hold: &Hold) -> Result<bool, ReadError> {
        Ok(hold.terms.expiry < self.holds_expired_until().await?)
    }

    /// Every hold with an earlier expiry has expired, by a block that f+1 validators sign.
    pub async fn holds_expired_until(&self) -> Result<Timestamp, ReadError> {
        let block = Box::pin(self.latest_block()).await.ok_or(ReadError::Unconfirmed)?;
        let is_dated = self.network().committee().configuration().rules().dated_holds;
        Ok(if is_dated { block.date() } else { block.timestamp })
    }

    /// As [`Self::now`], before a hold's expiry is chosen, which no outbox corrects. It fails unless f+1
    /// validators have signed a time for this client, since this machine's clock may be slow.
    pub async fn confirmed_now(&self) -> Result<Timestamp, ReadError> {
        let (clock, began) = (&self.network().clock, Instant::now());
        while clock.signed.lock().is_none() {
            match Box::pin(self.latest_block()).await {
                Some(block) => clock.note(&block),
                None if began.elapsed() >= self.directory().config.resolve_timeout => {
                    return Err(ReadError::Unconfirmed);
                }
                None => tokio::time::sleep(LEAST_GAP / 4).await,
            }
        }
        Ok(self.now().await)
    }

    /// Waits for a block that is dated at or after a moment that has only just passed. An idle
    /// network's newest block is up to 2 s old. If none comes, the read that follows says so.
    pub(crate) async fn await_block_after(&self, moment: Option<Timestamp>) {
        let Some(moment) = moment else { return };
        while (moment..moment + PATIENCE).contains(&SystemTime::now().into())
            && Box::pin(self.latest_block()).await.is_some_and(|it| proven_until(&it) < moment)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Any balance shows the times of its block.
    async fn latest_block(&self) -> Option<Balance> {
        let any = *self.network().committee().configuration().currencies.first()?;
        let balance = self
            .confirmed_balance(tidewater_protocol::WalletId::NOBODY, any.currency)
            .await
            .ok()?;
        Some(balance.statement)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The ledger was at this time when the network stopped, four hours ago.
    fn after_an_outage(signed: Timestamp) -> LedgerClock {
        let signed = Mutex::new(Some((signed, Instant::now() - 4 * HOUR)));
        LedgerClock { signed, ..LedgerClock::default() }
    }

    #[test]
    fn k7_an_outage_does_not_carry_a_deadline_away_from_the_ledger() {
        let signed = Timestamp::from(SystemTime::now()) + 24 * HOUR;
        assert_eq!(after_an_outage(signed).for_a_deadline(), signed + REFRESH_INTERVAL);
    }

    #[test]
    fn k7_an_outage_adds_nothing_to_a_cut_off() {
        let now = Timestamp::from(SystemTime::now());
        let (signed, life) = (now + HOUR, Duration::from_secs(40));
        assert!(after_an_outage(signed).deadline_at(now + life) <= signed + life / 2);
    }

    #[test]
    fn k7_a_client_asks_again_when_only_its_own_estimate_is_ahead() {
        let now = Timestamp::from(SystemTime::now());
        let clock = after_an_outage(now - HOUR);
        clock.hint(now);
        assert!(*clock.hinted_lead.lock() > HARMLESS_LEAD);
    }
}
