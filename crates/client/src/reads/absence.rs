//! The reads that can say "there is no such thing". Silence and validators that lag prove nothing, so
//! each such answer rests on f+1 signatures. Without them it is [`ReadError::NotKnown`].

use tidewater_protocol::{
    Currency, CurrencyRules, Receipt, Timestamp, Transfer, TransferId, Verified, WalletId,
};

use super::waits::BEYOND_ANY_LIFETIME;
use crate::{Client, ReadError, Resolution};

/// Shows that a transfer is not in the log, and is not on its way there.
#[derive(Debug)]
pub struct NotInLog(());

impl Client {
    /// A transfer of this network's log. One that may yet get there is not known.
    pub async fn find_transfer(
        &self,
        id: TransferId,
    ) -> Result<Result<(Transfer, Verified<Receipt>), NotInLog>, ReadError> {
        let finding = async {
            match self.lookup(id).await? {
                Resolution::Settled(transfer, receipt) => Ok(Ok((transfer, receipt))),
                Resolution::Pending
                    if id.deadline() <= self.confirm_present().await? + BEYOND_ANY_LIFETIME =>
                {
                    Err(ReadError::Unconfirmed)
                }
                _ => Ok(Err(NotInLog(()))),
            }
        };
        Box::pin(finding).await.map_err(|cause| not_known(format!("transfer {id}"), cause))
    }

    /// A currency's rules, for reading and writing its amounts. If it is not known yet, the
    /// validators are asked whether an amendment has added it.
    pub async fn currency(&self, currency: Currency) -> Result<CurrencyRules, ReadError> {
        let known = || self.network().committee().currency(currency).copied();
        self.directory().stay_current().await;
        if known().is_none()
            && let Err(cause) = Box::pin(self.confirm_present()).await
        {
            return known().ok_or_else(|| not_known(format!("currency {currency}"), cause));
        }
        known().ok_or(ReadError::UnknownCurrency(currency))
    }

    /// The ledger's time, as recent as a confirmed balance. Its signers name their epoch, so
    /// [`Self::network`] then has every currency and rule under which anybody has paid.
    pub async fn confirm_present(&self) -> Result<Timestamp, ReadError> {
        let balance = self.present_balance(WalletId::NOBODY, self.any_currency()?);
        Ok(balance.await?.statement.timestamp)
    }
}

/// An error that the user must mend stays as it is.
fn not_known(subject: String, cause: ReadError) -> ReadError {
    match cause {
        ReadError::Forbidden(_) | ReadError::Forgery(_) | ReadError::HandoversNotSaved(..) => cause,
        cause => ReadError::NotKnown(subject, cause.into()),
    }
}
