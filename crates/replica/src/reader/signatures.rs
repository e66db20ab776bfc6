//! Finding the signatures that make a block's entries into receipts.

use tidewater_protocol::{BlockResults, CertifiedResults, Height};
use tidewater_validator::Missing;

use super::{ReadError, Reader};

const UNSIGNED_LOOK_AHEAD: u64 = 64;

impl Reader {
    /// The newest committee's signatures on an executed block's results. `is_reading_on` says that
    /// the blocks after it will be wanted next.
    pub(super) fn certified(
        &self,
        results: &BlockResults,
        is_reading_on: bool,
    ) -> Result<CertifiedResults, ReadError> {
        let (height, shared) = (results.height, &self.shared);
        let is_of_newest_epoch = height > shared.store.root_height();
        let fresh = shared.fresh.read().at_height(height).map(|it| it.certified.clone());
        match fresh {
            Some(Some(certified)) if shared.is_current(&certified) => {
                return Ok((*certified).clone());
            }
            // Its signatures are being gathered already.
            Some(_) if is_of_newest_epoch => return Err(ReadError::Uncertified),
            _ => {}
        }
        // If they are only out of reach, nobody should wait while they are gathered again.
        let stored = shared.stored_signatures(height);
        if stored.is_err() {
            self.report_unsigned(height, height);
        }
        let stored = stored.map_err(|_| ReadError::Behind)?;
        stored.filter(|certified| shared.is_current(certified)).ok_or_else(|| {
            // Signing an old block again takes work from the whole committee.
            let ahead = if is_of_newest_epoch || is_reading_on { UNSIGNED_LOOK_AHEAD } else { 0 };
            self.report_unsigned(height, height + ahead);
            ReadError::Uncertified
        })
    }

    /// Signatures are lacking in stretches, as when a validator crashes while it catches up. A
    /// client that reads the log would otherwise wait a round trip for each block.
    fn report_unsigned(&self, first: Height, last: Height) {
        let last = self.shared.executed_height().min(last);
        let root = self.shared.store.root_height();
        for results in
            (first.0..=last.0).map_while(|height| self.shared.results(Height(height)).ok())
        {
            if results.entry_count > 0 && self.shared.signatures(results.height).is_none() {
                match self.asker.filter(|_| results.height <= root) {
                    Some(asker) => _ = self.shared.trouble.lock().unsigned.take(asker, results),
                    None => self.shared.report(Missing::Signatures(results)),
                }
            }
        }
    }
}
