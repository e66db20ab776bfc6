//! A *marker* is a note among a wallet's debits, which every outbox of that wallet finds. It is a payment
//! from the wallet to itself, with a memo.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_client::OutboxError;
use tidewater_protocol::{Action, Currency, Leg, Reference, Timestamp, WalletId};

use crate::payer::Claim;
use crate::{Instruction, Payer, Payment};

/// How a wallet can make markers. If it can, it asks for more than any balance: the ledger keeps that
/// rejection (E33), and no statement shows it. Otherwise it moves one minor unit.
#[derive(Clone, Copy)]
pub struct Marker(Leg);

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
            let has_limit = settings.policy.as_ref().is_some_and(|it| {
                let limit = it.daily_limits.iter().find(|it| it.currency == currency);
                it.keys.iter().any(|&key| is_held(key))
                    && limit.is_some_and(|it| it.amount.saturating_sub(due) > settings.spent_today)
            });
            let is_issuer = committee.currency(currency).is_some_and(|it| it.issuer == wallet);
            let has_account = !is_issuer && (balance.count > 0 || balance.amount > 0);
            let has_funds = is_issuer || (balance.amount > settings.locked && !settings.frozen);
            let marker = |amount| Some(Marker(Leg { from: wallet, to: wallet, currency, amount }));
            if has_authority && has_account && committee.configuration().keeps_rejections() {
                return Ok(marker(u64::MAX));
            }
            seen = seen.or(marker(1).filter(|_| has_funds && (has_authority || has_limit)));
        }
        Ok(seen)
    }

    /// Makes a marker. It is among the debits if it is `applied` or `rejected`.
    pub async fn mark(
        self: &Arc<Self>,
        Marker(leg): Marker,
        reference: Reference,
        memo: String,
    ) -> Payment {
        let action = Action::Pay { legs: vec![leg] };
        let order = self
            .order(&Instruction { wallet: leg.from, reference, action, memo: memo.into() })
            .await;
        let submitted = self.submit(leg.from, &order, Claim::None, Timestamp::NEVER, None).await;
        submitted.unwrap_or_else(Payment::from)
    }
}
