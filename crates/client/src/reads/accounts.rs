//! Balances and settings, each signed by f+1 validators.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Balance, Certified, Currency, CurrencyRules, Height, Settings, Share, SignerSet, Statement,
    Tally, Timestamp, Verified, WalletId,
};
use tidewater_rpc::{BalanceQuery, SettingsQuery};

use super::canvass::Canvass;
use crate::{Client, ReadError, Validator};

const MAX_AGE: Duration = Duration::from_secs(20);
/// A validator may reach a height a moment after others, or ask us to slow down.
const RETRIES: usize = 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// The currency as genesis lists it, for reading and writing its amounts.
    pub fn currency(&self, currency: Currency) -> Result<&CurrencyRules, ReadError> {
        self.network().committee().currency(currency).ok_or(ReadError::UnknownCurrency(currency))
    }

    /// An account's balance, signed by f+1 validators. It is at most 20 s old, and no older than
    /// any receipt that this client has seen.
    pub async fn confirmed_balance(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Certified<Balance>>, ReadError> {
        self.currency(currency)?;
        let height = Some(self.recent_height().await?);
        let query = BalanceQuery { wallet, currency, height, next: None, signed: true };
        let proof = self.confirm_balance(query).await?;
        check_age(proof.statement.timestamp).map(|()| proof)
    }

    /// Who controls a wallet, and whether its account is frozen. As recent as a confirmed balance.
    pub async fn confirmed_settings(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Certified<Settings>>, ReadError> {
        self.currency(currency)?;
        let height = Some(self.recent_height().await?);
        let query = SettingsQuery { wallet, currency, height, signed: true };
        let proof = self.confirm(|validator| async move {
            patiently(|| validator.settings(query)).await.map(|it| (it.settings, it.share))
        });
        let proof = proof.await?;
        check_age(proof.statement.timestamp).map(|()| proof)
    }

    pub(super) async fn confirm_balance(
        &self,
        query: BalanceQuery,
    ) -> Result<Verified<Certified<Balance>>, ReadError> {
        let proof = self.confirm(|validator| async move {
            patiently(|| validator.balance(query)).await.map(|it| (it.balance, it.share))
        });
        proof.await
    }

    /// The middle one of the heights that a quorum has reached, which f liars can move neither into
    /// the past nor into the future.
    async fn recent_height(&self) -> Result<Height, ReadError> {
        let committee = self.network().committee();
        let mut canvass = Canvass::new(self.validators(), Validator::status);
        let mut heights = Vec::new();
        while heights.len() < committee.quorum() {
            match canvass.next(committee.quorum() - heights.len()).await {
                Ok(status) => heights.push(status.executed_height),
                Err(error) if heights.len() < committee.one_honest() => return Err(error),
                Err(_) => break,
            }
        }
        heights.sort_unstable();
        Ok(heights[heights.len() - committee.one_honest()].max(self.network().newest_height()))
    }

    async fn confirm<'a, S, Asking>(
        &'a self,
        ask: impl Fn(&'a Validator) -> Asking,
    ) -> Result<Verified<Certified<S>>, ReadError>
    where
        S: Statement + Copy + Eq + Hash,
        Asking: Future<Output = Result<(S, Option<Share>), ReadError>>,
    {
        let committee = self.network().committee();
        let mut canvass = Canvass::new(self.validators(), ask);
        let mut tallies = HashMap::<S, Tally<S>>::new();
        let mut missing = committee.one_honest();
        while let Ok((statement, Some(share))) = canvass.next(missing).await {
            let tally = tallies.entry(statement).or_insert(Tally::new(statement));
            tally.add(share);
            if let Some(proof) = tally.certify(committee, &mut SignerSet::default()) {
                return Ok(proof);
            }
            missing = missing.min(committee.one_honest() - tally.signers().len());
        }
        Err(ReadError::Unconfirmed)
    }
}

fn check_age(signed: Timestamp) -> Result<(), ReadError> {
    let age = Timestamp::from(SystemTime::now()).since(signed);
    if age > MAX_AGE { Err(ReadError::Stale(age)) } else { Ok(()) }
}

/// Calls again, a few times, while the validator says that a little later will do.
pub(super) async fn patiently<T, Calling>(call: impl Fn() -> Calling) -> Result<T, ReadError>
where
    Calling: Future<Output = Result<T, ReadError>>,
{
    for _ in 0..RETRIES {
        match call().await {
            Err(error) if error.is_declined_for_now() => tokio::time::sleep(RETRY_DELAY).await,
            answer => return answer,
        }
    }
    call().await
}
