//! The root of trust: a checked genesis, and the results already verified against it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_protocol::{
    CertifiedResults, Committee, Genesis, GenesisError, Height, Inclusion, Receipt, ReceiptError,
    TransferId, Verified,
};

const REMEMBERED_BLOCKS: u64 = 512;

/// Verifies receipts. A block's signature costs a millisecond and a receipt's
/// path a microsecond, so each block is verified once, for all who share this.
#[derive(Debug)]
pub struct Network {
    committee: Arc<Committee>,
    /// By height, modulo the length. Only verified results enter.
    verified: Vec<Mutex<Option<CertifiedResults>>>,
    newest_height: AtomicU64,
}

impl Network {
    /// Checks `genesis`, every validator's key included.
    pub fn new(genesis: &Genesis) -> Result<Arc<Self>, GenesisError> {
        genesis.committee().map(Self::of)
    }

    /// The network of a committee that is already checked.
    pub fn of(committee: Arc<Committee>) -> Arc<Self> {
        let verified = (0..REMEMBERED_BLOCKS).map(|_| Mutex::default()).collect();
        Arc::new(Self { committee, verified, newest_height: AtomicU64::default() })
    }

    /// The validators and their keys.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The greatest height in any receipt that has been verified.
    pub(crate) fn newest_height(&self) -> Height {
        Height(self.newest_height.load(Ordering::Relaxed))
    }

    /// Checks that `receipt` is the final outcome of the transfer `id`.
    pub fn verify(
        &self,
        id: TransferId,
        receipt: Receipt,
    ) -> Result<Verified<Receipt>, ReceiptError> {
        if receipt.entry().id != id {
            return Err(ReceiptError::OtherTransfer);
        }
        include(&self.verify_results(receipt.results)?, receipt.inclusion)
    }

    /// Gives back the signature that was really checked, which need not be the
    /// one handed in: a true statement may come with a forged signature, and
    /// the receipt must convince whoever sees it next.
    pub(crate) fn verify_results(
        &self,
        results: CertifiedResults,
    ) -> Result<Verified<CertifiedResults>, ReceiptError> {
        // Held while verifying, so that others with the same block wait for the answer.
        let slot = results.statement.height.0 % REMEMBERED_BLOCKS;
        let mut slot = self.verified[slot as usize].lock();
        if let Some(known) = slot.as_ref().filter(|known| known.statement == results.statement) {
            return Ok(Verified::assume(known.clone()));
        }
        let verified = results.verify(&self.committee)?;
        self.newest_height.fetch_max(verified.statement.height.0, Ordering::Relaxed);
        *slot = Some(CertifiedResults::clone(&verified));
        Ok(verified)
    }
}

/// The receipt that `inclusion` makes with `results`, if it leads to them.
pub(crate) fn include(
    results: &Verified<CertifiedResults>,
    inclusion: Inclusion,
) -> Result<Verified<Receipt>, ReceiptError> {
    inclusion.check(&results.statement)?;
    Ok(Verified::assume(Receipt { inclusion, results: CertifiedResults::clone(results) }))
}
