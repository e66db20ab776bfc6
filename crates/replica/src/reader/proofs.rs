//! Finding the proof that makes a block's entries into receipts (H8).

use tidewater_protocol::{
    BlockResults, CertifiedResults, CertifiedSeal, Height, ProvenResults, Receipt, TransferId,
    Verified,
};
use tidewater_validator::Missing;

use super::{ReadError, Reader};

const UNSIGNED_LOOK_AHEAD: u64 = 64;

impl Reader {
    /// The receipts of those entries of an executed block that are `wanted`. `certified` are the
    /// block's signatures, if they have just been gathered.
    pub fn receipts(
        &self,
        block: &BlockResults,
        certified: Option<Verified<CertifiedResults>>,
        wanted: impl FnMut(&TransferId) -> bool,
    ) -> Result<Vec<Receipt>, ReadError> {
        let inclusions = self.inclusions(block.height, wanted)?;
        let results = match certified {
            Some(certified) => certified.into_inner().into(),
            None => self.proof(block, false)?,
        };
        let receipt = |inclusion| Receipt { inclusion, results: results.clone() };
        Ok(inclusions.into_iter().map(receipt).collect())
    }

    /// The newest epoch's proof of an executed block's results: its handover, or else the block's
    /// own signatures, or else its newest seal. `is_reading_on` says that the blocks after it will
    /// be wanted next.
    pub(super) fn proof(
        &self,
        results: &BlockResults,
        is_reading_on: bool,
    ) -> Result<ProvenResults, ReadError> {
        let (height, shared) = (results.height, &self.shared);
        let committee = shared.durable.epochs().newest().clone();
        let (epoch, root) = (committee.epoch(), committee.root().height);
        if height <= root && committee.earlier_results().is_some() {
            let path = shared.results_path(height, root)?;
            return Ok(ProvenResults::under_handover(*results, path, epoch));
        }
        let fresh = shared.fresh.read().at_height(height).map(|it| it.certified.clone());
        let signed = match &fresh {
            Some(certified) => certified.as_deref().filter(|it| shared.is_current(it)).cloned(),
            None => shared.signatures(height),
        };
        if let Some(certified) = signed {
            return Ok(certified.into());
        }
        if let Some(sealed) = self.seal_over(height) {
            let path = shared.results_path(height, sealed.statement.seal.height)?;
            return Ok(ProvenResults::under_seal(*results, path, &sealed));
        }
        // A fresh block's signatures are being gathered already. One of version 1 awaits the seal.
        if fresh.is_none() && height > root {
            let ahead = if is_reading_on { UNSIGNED_LOOK_AHEAD } else { 0 };
            self.report_unsigned(height, height + ahead);
        }
        Err(ReadError::Uncertified)
    }

    /// Fails unless [`Self::proof`] could prove that the block is final. It reads no path.
    pub(super) fn check_provable(
        &self,
        results: &BlockResults,
        is_reading_on: bool,
    ) -> Result<(), ReadError> {
        let is_anchored = results.height <= self.shared.store.root_height()
            || self.seal_over(results.height).is_some();
        if is_anchored { Ok(()) } else { self.proof(results, is_reading_on).map(drop) }
    }

    fn seal_over(&self, height: Height) -> Option<CertifiedSeal> {
        let store = &self.shared.store;
        let sealed = store.newest_seal().filter(|it| it.statement.epoch == store.epoch());
        sealed.filter(|it| height <= it.statement.seal.height)
    }

    /// Signatures are lacking in stretches, as when a validator crashes while it catches up. A
    /// client that reads the log would otherwise wait a round trip for each block.
    fn report_unsigned(&self, first: Height, last: Height) {
        let heights = first.0..=self.shared.executed_height().min(last).0;
        for results in heights.map_while(|height| self.shared.results(Height(height)).ok()) {
            if results.entry_count > 0 && self.shared.signatures(results.height).is_none() {
                self.shared.doubts.report(Missing::Signatures(results));
            }
        }
    }
}
