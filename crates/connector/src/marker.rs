//! A *marker* is a note among a wallet's debits, which every outbox of that wallet finds. It is a payment
//! or a hold from the wallet to itself, with a memo.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::OutboxError;
use tidewater_protocol::{Action, Currency, HoldTerms, Leg, Reference, Timestamp, WalletId};

use crate::payer::{Claim, Failure};
use crate::{Instruction, Payer, Payment};

/// The most markers that are read or made at once.
pub(crate) const MAX_AT_ONCE: usize = 32;
/// It only has to outlast the marker's order.
const HOLD_LIFE: Duration = Duration::from_hours(24);

/// How a wallet can make markers.
#[derive(Clone, Copy)]
pub enum Marker {
    /// It asks to hold more than any balance. The ledger keeps that rejection (E33), and no statement
    /// shows it. The wallet would resolve the hold itself, so one key is enough, and no daily limit counts it.
    Rejected(Leg),
    /// It moves one minor unit.
    Paid(Leg),
}

impl Payer {
    /// The best way in these currencies that leaves room for their amounts in a daily limit, if there is one.
    pub async fn marker(
        &self,
        wallet: WalletId,
        due: &BTreeMap<Currency, u64>,
    ) -> Result<Option<Marker>, OutboxError> {
        let (committee, mut seen) = (self.client.network().committee(), None);
        let is_held = |key| self.wallets[&wallet].signers.iter().any(|it| it.id() == key);
        for (&currency, &due) in due {
            let (balance, settings) = tokio::try_join!(
                self.client.confirmed_balance(wallet, currency),
                self.client.confirmed_settings(wallet, currency),
            )?;
            let (balance, settings) = (balance.statement, &settings.statement);
            let has_authority =
                settings.policy.as_ref().map_or(is_held(settings.signing_key), |it| {
                    it.keys.iter().filter(|&&key| is_held(key)).count() >= it.threshold.into()
                });
            let has_key = has_authority
                || settings.policy.iter().flat_map(|it| &it.keys).any(|&it| is_held(it));
            let has_limit = settings.policy.as_ref().is_some_and(|it| {
                let limit = it.daily_limits.iter().find(|it| it.currency == currency);
                has_key
                    && limit.is_some_and(|it| it.amount.saturating_sub(due) > settings.spent_today)
            });
            let is_issuer = committee.currency(currency).is_some_and(|it| it.issuer == wallet);
            let has_account = !is_issuer && (balance.count > 0 || balance.amount > 0);
            let has_funds = is_issuer || (balance.amount > settings.locked && !settings.frozen);
            let leg = |amount| Leg { from: wallet, to: wallet, currency, amount };
            if has_key && has_account && committee.configuration().rules().kept_rejections {
                return Ok(Some(Marker::Rejected(leg(u64::MAX))));
            }
            seen =
                seen.or((has_funds && (has_authority || has_limit)).then(|| Marker::Paid(leg(1))));
        }
        Ok(seen)
    }

    /// The best way in any currency.
    pub(crate) async fn any_marker(&self, wallet: WalletId) -> Result<Option<Marker>, OutboxError> {
        let committee = self.client.network().committee();
        let due = committee.currencies().iter().map(|it| (it.currency, 0)).collect();
        self.marker(wallet, &due).await
    }

    /// Says whether the wallet can make a marker. Another copy's may have come first.
    pub(crate) async fn try_to_mark(
        self: &Arc<Self>,
        wallet: WalletId,
        reference: Reference,
        memo: impl Future<Output = Result<String, Failure>>,
    ) -> Result<bool, Failure> {
        let Some(marker) = self.any_marker(wallet).await? else { return Ok(false) };
        let made = self.mark(marker, reference, memo.await?).await;
        if made.status.is_open() {
            return Err(Failure::Signer(made.reason.unwrap_or_default()));
        }
        Ok(true)
    }

    /// Makes a marker. It is among the debits if it is `applied` or `rejected`.
    pub async fn mark(
        self: &Arc<Self>,
        marker: Marker,
        reference: Reference,
        memo: String,
    ) -> Payment {
        let (leg, action) = match marker {
            Marker::Paid(leg) => (leg, Action::Pay { legs: vec![leg] }),
            Marker::Rejected(leg) => {
                let (legs, expiry) = (vec![leg], self.client.now().await + HOLD_LIFE);
                (
                    leg,
                    Action::Hold {
                        terms: HoldTerms { legs, resolver: leg.from, expiry, lock: None }.into(),
                    },
                )
            }
        };
        let order = self
            .order(&Instruction { wallet: leg.from, reference, action, memo: memo.into() })
            .await;
        let submitted = self.submit(leg.from, &order, Claim::None, Timestamp::NEVER, None).await;
        submitted.unwrap_or_else(Payment::from)
    }
}
