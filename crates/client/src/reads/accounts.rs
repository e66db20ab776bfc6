//! Balances and settings, each signed by f+1 validators.

use std::collections::HashMap;
use std::convert::identity;
use std::hash::Hash;
use std::sync::Arc;
use std::time::SystemTime;

use tidewater_protocol::{
    Balance, Confirmed, Currency, DebitCount, Digest, EpochShare, FreezeStatus, Height, HoldStatus,
    Settings, Statement, Supply, Tally, Timestamp, Verified, WalletId,
};
use tidewater_rpc::{BalanceQuery, HoldQuery, SettingsQuery};

use super::confirmed;
use super::hedged::HedgedRead;
use crate::reads::statement::MAX_AGE;
use crate::transport::connection::with_retries;
use crate::transport::roster::Roster;
use crate::{Client, Hold, ReadError, Validator};

impl Client {
    /// An account's balance, signed by f+1 validators. It shows every transfer for which anybody
    /// held a receipt when this was called, and is at most 20 s old.
    pub async fn confirmed_balance(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Confirmed<Balance>>, ReadError> {
        self.currency(currency).await?;
        self.present_balance(wallet, currency).await
    }

    /// The same in a currency that is known.
    pub(super) async fn present_balance(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Confirmed<Balance>>, ReadError> {
        let latest = BalanceQuery::latest(wallet, currency);
        let proof = self.confirm_present_figure(latest, identity).await?;
        check_age(proof.statement.timestamp).map(|()| proof)
    }

    /// How many debits an account has had. As recent as a confirmed balance.
    pub(crate) async fn confirmed_debit_count(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<DebitCount, ReadError> {
        let latest = BalanceQuery { debits: true, ..BalanceQuery::latest(wallet, currency) };
        let count = self.confirm_present_figure(latest, DebitCount).await?.statement;
        check_age(count.0.timestamp).map(|()| count)
    }

    /// Who controls a wallet, and whether its account is frozen. As recent as a confirmed balance.
    pub async fn confirmed_settings(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Confirmed<Settings>>, ReadError> {
        self.currency(currency).await?;
        let read = |roster: Arc<Roster>| async move {
            let height = self.present_height(&roster, currency).await?;
            confirm_settings(&roster, wallet, currency, height).await
        };
        let proof = self.in_newest_epoch(read).await?;
        check_age(proof.statement.timestamp).map(|()| proof)
    }

    /// The settings at the height of a balance that has just been read. They say what is on hold.
    pub async fn settings_beside(
        &self,
        Balance { wallet, currency, height, .. }: Balance,
    ) -> Result<Verified<Confirmed<Settings>>, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            confirm_settings(&roster, wallet, currency, height).await
        };
        self.in_newest_epoch(read).await
    }

    /// How much of a currency is in circulation. As recent as a confirmed balance. Who may read the
    /// issuer's wallet may ask.
    pub async fn confirmed_supply(
        &self,
        currency: Currency,
    ) -> Result<Verified<Confirmed<Supply>>, ReadError> {
        let latest = BalanceQuery::latest(self.currency(currency).await?.issuer, currency);
        let proof =
            self.confirm_present_figure(BalanceQuery { supply: true, ..latest }, Supply).await?;
        check_age(proof.statement.0.timestamp).map(|()| proof)
    }

    /// Whether an account is frozen. As recent as a confirmed balance. Its issuer may ask too.
    pub async fn freeze_status(
        &self,
        wallet: WalletId,
        currency: Currency,
    ) -> Result<Verified<Confirmed<FreezeStatus>>, ReadError> {
        self.currency(currency).await?;
        let latest = BalanceQuery { freeze: true, ..BalanceQuery::latest(wallet, currency) };
        let proof = self.confirm_present_figure(latest, FreezeStatus).await?;
        check_age(proof.statement.0.timestamp).map(|()| proof)
    }

    /// A statement that has the fields of a balance.
    async fn confirm_present_figure<S: Statement + Clone + Eq + Hash>(
        &self,
        latest: BalanceQuery,
        kind: fn(Balance) -> S,
    ) -> Result<Verified<Confirmed<S>>, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            let height = Some(self.present_height(&roster, latest.currency).await?);
            confirm_figure(&roster, BalanceQuery { height, signed: true, ..latest }, kind).await
        };
        self.in_newest_epoch(read).await
    }

    /// Whether a hold is still open. As recent as a confirmed balance.
    pub async fn hold_status(
        &self,
        hold: &Hold,
    ) -> Result<Verified<Confirmed<HoldStatus>>, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            let height = Some(self.present_height(&roster, hold.terms.legs[0].currency).await?);
            let query = HoldQuery { id: hold.id(), height, signed: true };
            let proof = confirm(&roster, |validator| async move {
                with_retries(|| validator.hold(query)).await.map(|it| (it.status, it.share))
            });
            proof.await
        };
        let proof = self.in_newest_epoch(read).await?;
        check_age(proof.statement.timestamp).map(|()| proof)
    }

    /// A height at or above that of every receipt that anybody held when this was called.
    ///
    /// An honest validator gives its latest balance only at such a height, which is not true of its
    /// status. So f liars cannot move the (f+1)th lowest back, nor that of a quorum ahead.
    pub(super) async fn present_height(
        &self,
        roster: &Roster,
        currency: Currency,
    ) -> Result<Height, ReadError> {
        let query = BalanceQuery::latest(WalletId::NOBODY, currency);
        let mut read = HedgedRead::new(&roster.validators, |it| height_at(it, query));
        let one_honest = roster.committee.one_honest();
        let enough = roster.committee.quorum().min(roster.validators.len()).max(one_honest);
        let mut heights = Vec::new();
        while heights.len() < enough {
            match read.next(enough - heights.len()).await {
                Ok(height) => heights.push(height),
                Err(error) => {
                    self.directory().refresh().await; // They may have left the committee.
                    return Err(if heights.is_empty() { error } else { ReadError::Unconfirmed });
                }
            }
        }
        heights.sort_unstable();
        Ok(heights[one_honest - 1].max(self.network().newest_height()))
    }
}

/// Anybody may answer at a former URL, so there the member must sign its height and a challenge (K4).
async fn height_at(validator: &Validator, mut query: BalanceQuery) -> Result<Height, ReadError> {
    if validator.connection.is_detour().await? {
        (query.signed, query.challenge) = (true, Some(Digest(rand::random())));
    }
    Ok(with_retries(|| validator.balance(query)).await?.balance.height)
}

/// A height from which on no block is dated before `until`. The signatures do not say that, so each
/// must come from its signer itself, and not from a former URL (K4).
pub(super) async fn confirm_closing_height(
    roster: &Roster,
    currency: Currency,
    until: Timestamp,
) -> Result<Height, ReadError> {
    let latest = BalanceQuery::latest(WalletId::NOBODY, currency);
    let query = BalanceQuery { until: Some(until), signed: true, ..latest };
    let proof = confirm(roster, |validator| async move {
        let is_itself = !validator.connection.is_detour().await?;
        is_itself.then_some(()).ok_or(ReadError::Unconfirmed)?;
        with_retries(|| validator.balance(query)).await.map(|it| (it.balance, it.share))
    });
    Ok(proof.await?.statement.height)
}

/// The balance, or with `debits` what the debit count holds.
pub(super) async fn confirm_count(
    roster: &Roster,
    query: BalanceQuery,
) -> Result<Balance, ReadError> {
    Ok(match query.debits {
        true => confirm_figure(roster, query, DebitCount).await?.statement.0,
        false => confirm_figure(roster, query, identity).await?.statement,
    })
}

/// The balance, or another `kind` of statement that has its fields.
pub(super) async fn confirm_figure<S: Statement + Clone + Eq + Hash>(
    roster: &Roster,
    query: BalanceQuery,
    kind: fn(Balance) -> S,
) -> Result<Verified<Confirmed<S>>, ReadError> {
    let proof = confirm(roster, |validator| async move {
        with_retries(|| validator.balance(query)).await.map(|it| (kind(it.balance), it.share))
    });
    proof.await
}

async fn confirm_settings(
    roster: &Roster,
    wallet: WalletId,
    currency: Currency,
    height: Height,
) -> Result<Verified<Confirmed<Settings>>, ReadError> {
    let query = SettingsQuery { wallet, currency, height: Some(height), signed: true };
    let proof = confirm(roster, |validator| async move {
        with_retries(|| validator.settings(query)).await.map(|it| (it.settings, it.share))
    });
    proof.await
}

pub(super) async fn confirm<'a, S, Asking>(
    roster: &'a Roster,
    ask: impl Fn(&'a Validator) -> Asking,
) -> Result<Verified<Confirmed<S>>, ReadError>
where
    S: Statement + Clone + Eq + Hash,
    Asking: Future<Output = Result<(S, Option<EpochShare>), ReadError>>,
{
    let committee = &roster.committee;
    let mut read = HedgedRead::new(&roster.validators, ask);
    let mut tallies = HashMap::<S, Tally<S>>::new();
    let mut missing = committee.one_honest();
    loop {
        let (statement, share) = match read.next(missing).await {
            Ok((statement, Some(it))) if it.epoch == committee.epoch() => (statement, it.share),
            Err(forbidden @ ReadError::Forbidden(_)) => return Err(forbidden),
            _ => return Err(ReadError::Unconfirmed),
        };
        let tally = tallies.entry(statement).or_insert_with_key(|it| Tally::new(it.clone()));
        tally.add(share);
        if let Some(proof) = confirmed(tally, committee) {
            return Ok(proof);
        }
        missing = missing.min(committee.one_honest() - tally.signers().len());
    }
}

pub(super) fn check_age(signed: Timestamp) -> Result<(), ReadError> {
    let age = Timestamp::from(SystemTime::now()).since(signed);
    if age > MAX_AGE { Err(ReadError::Stale(age)) } else { Ok(()) }
}
