//! Files the rejections that callers hear. They may pay anew under another reference, so the old one must
//! stay used up even if an accepted loss undoes its rejection.

use std::collections::BTreeSet;

use tidewater_protocol::{Outcome, Receipt, Transfer, WalletId};

use super::owners::owners_of;
use super::{Outbox, OutboxError};
use crate::{Filed, OutboxStorage};

/// How the references of the connector's and `pay-file`'s markers begin.
const MARKER_PREFIXES: [&[u8]; 2] = [b"group:", b"pay-file:"];

impl Filed {
    /// Whether a caller has heard that it was rejected for good. It is then filed again, with its signatures.
    pub fn was_told(&self) -> bool {
        self.attempt > 0 && is_signed(&self.order) && !is_marker(&self.order)
    }
}

impl Outbox {
    /// Call this before you act on a receipt that you got in another way, as from [`crate::Client::submit`].
    /// If it rejects an order of this outbox for good, that then outlasts an accepted loss.
    pub async fn note_receipt(
        &self,
        sent: &Transfer,
        receipt: &Receipt,
    ) -> Result<(), OutboxError> {
        if receipt.entry().outcome == Outcome::Applied
            || !self.client.uses_up_reference(sent, receipt)
        {
            return Ok(());
        }
        for storage in [&self.storage].into_iter().chain(&self.heeded) {
            for wallet in owners(sent) {
                let latest = storage.latest(wallet, sent.reference()).await?;
                if latest.is_some_and(|it| it.order.id() == sent.id()) {
                    return self.note_rejection(sent).await;
                }
            }
        }
        Ok(())
    }

    /// The same for a rejected transfer that [`Self::paid`] has named, whichever outbox has made it.
    pub async fn note_rejection(&self, sent: &Transfer) -> Result<(), OutboxError> {
        if is_marker(sent) {
            return Ok(());
        }
        // The other SDKs read only the folder.
        for storage in [&self.storage].into_iter().chain(&self.heeded) {
            for wallet in owners(sent) {
                file_outcome(&**storage, wallet, sent).await?;
            }
        }
        Ok(())
    }
}

/// Files a rejected transfer with its signatures, or an applied one without.
pub(super) async fn file_outcome(
    storage: &dyn OutboxStorage,
    wallet: WalletId,
    order: &Transfer,
) -> Result<(), OutboxError> {
    let (latest, is_rejected) =
        (storage.latest(wallet, order.reference()).await?, is_signed(order));
    let is_there = |it: &Filed| it.order.id() == order.id() && !is_rejected;
    if !latest.as_ref().is_some_and(|it| it.is_early || it.was_told() || is_there(it)) {
        let next = latest.map_or(0, |it| it.attempt + 1);
        // No first attempt counts as told.
        for attempt in next..=next.max(is_rejected.into()) {
            storage.file(wallet, attempt, order).await?;
        }
    }
    Ok(())
}

pub(super) fn is_signed(order: &Transfer) -> bool {
    order.missing_signers().next().is_none()
}

fn owners(made: &Transfer) -> BTreeSet<WalletId> {
    owners_of(made, |it| made.is_paid_by(it))
}

/// Nobody pays anew after a marker's rejection, and one that a loss has undone must be made again.
fn is_marker(order: &Transfer) -> bool {
    MARKER_PREFIXES.iter().any(|it| order.reference().0.starts_with(it))
        && order.legs().any(|leg| leg.amount == u64::MAX)
}
