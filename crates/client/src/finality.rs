//! Which answers are final: a refusal for its transfer, and a receipt for its reference.

use tidewater_protocol::{
    Currency, Height, Outcome, Receipt, Rejection, Transfer, Verified, WalletId,
};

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

    /// Whether no outbox will carry out this order again, even if the one that made it is lost. That
    /// is so if it was applied, if the ledger has kept its rejection (E33), or if its hold is gone.
    pub fn uses_up_reference(&self, transfer: &Transfer, receipt: &Receipt) -> bool {
        let outcome @ Outcome::Rejected { reason, .. } = receipt.entry().outcome else {
            return true;
        };
        (transfer.resolves() && matches!(reason, Rejection::NoHold | Rejection::HoldExpired))
            || !self
                .network()
                .debited_by(transfer, outcome, receipt.results.statement.height)
                .is_empty()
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
