//! When a refusal is final for its transfer, and which entries of the log count as debits.

use tidewater_protocol::{Currency, Height, Outcome, Receipt, Transfer, Verified, WalletId};

use crate::{Client, Network, Refusal, SubmitError};

impl Client {
    /// Gives the refusal back once the transfer can no longer take effect, or else its receipt. A validator
    /// that has not refused it may hold it until the fault has healed.
    pub async fn outlast_refusal(
        &self,
        transfer: &Transfer,
        refusal: Refusal,
    ) -> Result<Verified<Receipt>, SubmitError> {
        if refusal.reason.is_permanent() {
            return Err(SubmitError::Refused(refusal));
        }
        match self.resolve(transfer).await {
            Err(SubmitError::Expired(_)) => Err(SubmitError::Refused(refusal)),
            other => other,
        }
    }
}

impl Network {
    /// The accounts that count this entry of the log among their debits (E23, E33).
    pub(crate) fn debited_by(
        &self,
        transfer: &Transfer,
        outcome: Outcome,
        height: Height,
    ) -> Vec<(WalletId, Currency)> {
        match outcome {
            Outcome::Applied => transfer.legs().map(|leg| (leg.from, leg.currency)).collect(),
            Outcome::Rejected { reason, .. }
                if reason.is_kept() && self.keeps_rejections_at(height) =>
            {
                transfer.keeping_accounts()
            }
            Outcome::Rejected { .. } => Vec::new(),
        }
    }
}
