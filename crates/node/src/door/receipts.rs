//! The thread that turns certified results into receipts for those who wait.

use std::time::{Duration, Instant};

use tidewater_api::Answer;
use tidewater_protocol::{CertifiedResults, Receipt, Verified};

use super::Door;
use crate::threads::Stop;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A block dated just before a transfer's deadline gets its receipts some time after it.
const WAIT_PAST_DEADLINE: Duration = Duration::from_secs(3);

/// The life of the thread.
pub(crate) fn hand_out_receipts(door: &Door) -> Result<(), Stop> {
    loop {
        let sweep_at = Instant::now() + SWEEP_INTERVAL;
        while Instant::now() < sweep_at
            && let Some(results) = door.mailboxes.receipts.pop_before(sweep_at)?
        {
            door.on_certified(&results);
        }
        door.waiters.sweep(door.clock.now() - WAIT_PAST_DEADLINE);
    }
}

impl Door {
    fn on_certified(&self, results: &Verified<CertifiedResults>) {
        // Readable first, or a transfer that starts to wait just now could miss both ways.
        let reader = &self.queries.reader;
        reader.on_certified(results);
        if self.waiters.len() == 0 {
            return;
        }
        // If the block cannot be read back, its waiters hear "pending" and ask again.
        let inclusions =
            reader.inclusions(results.statement.height, |id| self.waiters.contains(id));
        for inclusion in inclusions.unwrap_or_default() {
            self.settle(Receipt { inclusion, results: CertifiedResults::clone(results) });
        }
    }

    /// Gives the receipt to all who wait for it.
    pub(super) fn settle(&self, receipt: Receipt) {
        let waiters = self.waiters.take(receipt.entry().id);
        self.metrics.receipts.inc_by(waiters.len() as u64);
        let receipts = std::iter::repeat_n(receipt, waiters.len());
        waiters.zip(receipts).for_each(|(answers, receipt)| answers.send(Answer::Settled(receipt)));
    }
}
