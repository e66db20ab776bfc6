//! The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7).
//!
//! Block time never goes back, so after a quorum's clocks were ahead, a deadline by the true time has
//! passed already. One validator's word only makes the client ask. It takes f+1 signatures to move it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_protocol::Timestamp;

use crate::Client;

/// The ledger may be this far ahead when every clock is as good as it needs to be.
const HARMLESS_LEAD: Duration = Duration::from_secs(1);
/// So a liar's hints cost no more than one read in this time.
const LEAST_GAP: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct LedgerClock {
    /// A block time that f+1 members have signed, and when we got it.
    signed: Mutex<Option<(Timestamp, Instant)>>,
    is_in_doubt: AtomicBool,
    /// When the last reading ended. Held during the next.
    read_at: tokio::sync::Mutex<Option<Instant>>,
}

impl LedgerClock {
    /// While the ledger is ahead of the clocks, its time runs at half speed.
    pub fn estimate(&self) -> Timestamp {
        let ledgers = self.signed.lock().map(|(time, got_at)| time + got_at.elapsed() / 2);
        ledgers.unwrap_or_default().max(SystemTime::now().into())
    }

    /// One validator says that the ledger has come this far. That is only a reason to ask.
    pub fn hint(&self, time: Timestamp) {
        if time.since(SystemTime::now().into()) > HARMLESS_LEAD {
            self.is_in_doubt.store(true, Ordering::Relaxed);
        }
    }
}

impl Client {
    /// The time from which to count a deadline. It is this machine's, unless f+1 validators sign that
    /// the ledger's time is ahead of that. A client that is new or has been idle asks them first.
    pub async fn now(&self) -> Timestamp {
        self.directory().stay_current().await;
        let clock = &self.network().clock;
        let mut read_at = clock.read_at.lock().await;
        if clock.is_in_doubt.load(Ordering::Relaxed)
            && read_at.is_none_or(|at| at.elapsed() >= LEAST_GAP)
        {
            if let Some(time) = Box::pin(self.block_time()).await {
                *clock.signed.lock() = Some((time, Instant::now()));
            }
            clock.is_in_doubt.store(false, Ordering::Relaxed);
            *read_at = Some(Instant::now());
        }
        clock.estimate()
    }

    /// Any balance shows the time of its block.
    async fn block_time(&self) -> Option<Timestamp> {
        let any = *self.network().committee().configuration().currencies.first()?;
        let balance = self.confirmed_balance(any.issuer, any.currency).await.ok()?;
        Some(balance.statement.timestamp)
    }
}
