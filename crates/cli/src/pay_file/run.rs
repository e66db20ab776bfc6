//! Checks the rows against the ledger, and pays those that are left.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tidewater_client::{Client, OutboxError};
use tidewater_connector::{Payer, Payment, Status, Store};
use tidewater_protocol::{PublicKey, Settings, Timestamp};
use tidewater_sheet::{Row, report};

use super::doubts::{self, Word};
use super::totals;
use super::turn::Turns;
use crate::output;

/// For how long a turn signs orders, beyond the time of its check. If its run is killed, another file
/// waits for that and for one order's lifetime.
const TURN_LENGTH: Duration = Duration::from_secs(20);

pub struct Run<'a> {
    pub rows: &'a [Row],
    pub keys: Vec<PublicKey>,
    pub word: Word<'a>,
    pub payer: Arc<Payer>,
    pub client: &'a Client,
    pub store: Store,
}

impl Run<'_> {
    /// What has become of each row so far. Fails unless all the others can be paid.
    pub async fn check(&self) -> anyhow::Result<Vec<Payment>> {
        let (rows, wallet) = (self.rows, self.rows[0].leg.from);
        let review = || self.payer.review(rows.iter().map(|it| &it.instruction));
        let account = async |currency| {
            let balance = self.client.confirmed_balance(wallet, currency);
            let both = tokio::try_join!(balance, self.client.confirmed_settings(wallet, currency));
            both.map(|it| (it.0.statement.amount, it.1.statement.clone()))
        };
        let accounts = try_join_all(totals(rows)?.into_keys().map(&account));
        let (accounts, mut payments) =
            tokio::try_join!(accounts.err_into::<OutboxError>(), review())?;
        if self.cover(&payments, &accounts).is_err() {
            // A killed run's payment may have come after the review, and before the balances.
            payments = review().await?;
        }
        let having = |status| rows.iter().zip(&payments).filter(move |it| it.1.status == status);
        let fault = |(Row { line, reference, .. }, it): (&Row, &Payment)| match it.has_paid {
            true => (*line, format!("{reference} has been paid with other contents")),
            false => (
                *line,
                format!("{reference} was rejected with other contents; it needs a new reference"),
            ),
        };
        report(having(Status::Conflict).map(fault).collect())?;

        let spellings = self.store.spellings().await?;
        let paid = having(Status::Applied).map(|it| it.0);
        // That only spares a later file a doubt.
        _ = self.keep(paid.filter(|it| !spellings.contains_key(&it.instruction.reference))).await;
        doubts::check(rows, &self.unpaid(&payments), self.word, &self.payer, &spellings).await?;
        self.cover(&payments, &accounts).map(|()| payments)
    }

    /// A rejection would use up a row's reference, and leave the file paid in part.
    fn cover(&self, payments: &[Payment], accounts: &[(u64, Settings)]) -> anyhow::Result<()> {
        let unpaid = self.unpaid(payments);
        let totals = totals(unpaid.iter().copied())?;
        for (balance, it @ Settings { currency, .. }) in accounts {
            let Some(&due) = totals.get(currency) else { continue };
            let rules =
                *self.client.network().committee().currency(*currency).expect("it has been read");
            let show = |amount| rules.format_amount(amount);
            let need = format!("its unpaid rows need {} {currency}", show(due));
            ensure!(!it.frozen, "{need}, and the issuer has frozen that account");
            ensure!(
                due <= balance.saturating_sub(it.locked) || it.wallet == rules.issuer,
                "{need}, and the wallet has {}, of which it must keep {} as reserves",
                show(*balance),
                show(it.locked)
            );
            if let Some(policy) = &it.policy
                && policy.keys.iter().filter(|it| self.keys.contains(it)).count()
                    < policy.threshold.into()
            {
                let limit = policy.daily_limits.iter().find(|it| it.currency == *currency);
                let left = limit.map_or(0, |limit| limit.amount.saturating_sub(it.spent_today));
                ensure!(due <= left, "{need}, and these keys can pay {} more today", show(left));
            }
        }
        Ok(())
    }

    /// Pays the rows that a check has left open. That check took `check_time`.
    pub async fn pay(
        &self,
        payments: &mut Vec<Payment>,
        check_time: Duration,
    ) -> anyhow::Result<()> {
        let unpaid = self.unpaid(payments);
        let Some(&&Row { leg, .. }) = unpaid.first() else { return Ok(()) };
        let due = totals(unpaid.iter().copied())?;
        let marker = self.payer.marker(leg.from, &due).await?;
        let marker = marker.context(
            "the keys in --from cannot pay these rows and their turn, which takes one minor unit",
        )?;
        let file = doubts::name_of(self.rows);
        let turns = Turns { payer: &self.payer, file, wallet: leg.from, marker };
        let mut length = TURN_LENGTH + 2 * check_time;
        let mut goes_on = self.pay_in_turn(payments, &turns, &mut length).await?;
        while goes_on {
            // Some rows may be paid by now, so the results must be written.
            goes_on = self.pay_in_turn(payments, &turns, &mut length).await.unwrap_or_else(|why| {
                output::note(format_args!("cannot pay the other rows: {why:#}\n"));
                false
            });
        }
        Ok(())
    }

    /// What can be done while the results are written.
    pub async fn finish(payer: &Payer) {
        payer.keep_early_rejections().await;
        payer.finish().await;
    }

    /// Says whether the turn was too short.
    async fn pay_in_turn(
        &self,
        payments: &mut Vec<Payment>,
        turns: &Turns<'_>,
        length: &mut Duration,
    ) -> anyhow::Result<bool> {
        turns.wait().await?;
        let (asked, turn) = (Instant::now(), turns.take(*length).await?);
        let began = Instant::now();
        match self.check().await {
            Ok(checked) => *payments = checked,
            Err(refusal) => {
                turns.end(turn, false).await;
                return Err(refusal);
            }
        }
        let granted = std::mem::replace(length, TURN_LENGTH + 2 * began.elapsed());
        self.send(payments, turn.until).await?;
        if self.unpaid(payments).is_empty() {
            turns.end(turn, payments.iter().all(|it| it.status != Status::Refused)).await;
            return Ok(false);
        }
        // Deadlines that claim are a second apart.
        Ok(asked.elapsed() + Duration::from_secs(2) >= granted)
    }

    async fn send(&self, payments: &mut [Payment], until: Timestamp) -> anyhow::Result<()> {
        let unpaid = self.unpaid(payments);
        self.keep(unpaid.iter().copied()).await?;
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
        let bar = ProgressBar::new(unpaid.len() as u64).with_style(style);
        let (sender, mut started) = tokio::sync::mpsc::channel(self.rows.len());
        let starting = async move {
            for row in unpaid {
                _ = sender.try_send(self.payer.start_until(row.instruction.clone(), until).await);
            }
        };
        let collecting = async {
            for place in payments.iter_mut().filter(|it| it.status.is_open()) {
                *place = started.recv().await.expect("each is started").await;
                bar.inc(1);
            }
        };
        tokio::join!(starting, collecting);
        bar.finish_and_clear();
        Ok(())
    }

    async fn keep(&self, rows: impl Iterator<Item = &Row>) -> anyhow::Result<()> {
        let texts = Vec::from_iter(rows.map(|it| (it.instruction.reference, &*it.reference)));
        Ok(self.store.keep_spellings(&texts).await?)
    }

    fn unpaid(&self, payments: &[Payment]) -> Vec<&Row> {
        self.rows.iter().zip(payments).filter(|it| it.1.status.is_open()).map(|it| it.0).collect()
    }
}
