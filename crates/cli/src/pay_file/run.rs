//! Checks the rows against the ledger, and pays those that are left.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tidewater_client::{Client, Outbox, OutboxError, Resolution};
use tidewater_connector::{Failure, Instruction, Payer, Payment, Status};
use tidewater_protocol::{Action, Digest, Outcome, PublicKey, Reference, Settings, codec};
use tidewater_sheet::{Row, report};

use super::totals;
use crate::output::MayBePaid;

const OTHER_ROWS: &str = "this --run has been begun with other rows. To go on with it, give the file \
    as it was then. Do not give a changed copy of that file a new name, since its rows may be paid \
    twice. Corrected rows go in a file of their own";

pub struct Run<'a> {
    pub rows: &'a [Row],
    pub keys: Vec<PublicKey>,
    pub payer: Arc<Payer>,
    pub client: &'a Client,
}

pub struct Review {
    /// What has become of each row so far.
    pub payments: Vec<Payment>,
    /// It names the rows whose references are used up, and have paid nothing.
    pub references: anyhow::Result<()>,
    /// Whether the account covers the unpaid rows.
    pub cover: anyhow::Result<()>,
}

impl Run<'_> {
    /// The note that ties a run's name to all its rows, in whichever order.
    pub fn note(&self, name: &str) -> anyhow::Result<Instruction> {
        let text = format!("pay-file run {name}");
        let reference = Reference::from_text(name).and(Reference::from_text(&text));
        let reference = reference
            .with_context(|| format!("--run {name:?} is no name: {}", Reference::FAULTS))?;
        let mut rows =
            Vec::from_iter(self.rows.iter().map(|Row { instruction: it, leg, .. }| {
                Digest::sha256(&codec::encode(&(it.reference, leg, &it.memo))).0
            }));
        rows.sort_unstable();
        Ok(Instruction {
            wallet: self.rows[0].leg.from,
            reference,
            text: Reference::text_to_carry(&text).into(),
            action: Action::Note,
            memo: format!("rows {}", Digest::sha256(rows.as_flattened())).into(),
        })
    }

    /// The note's position, if the wallet's book has it. Fails if that has another under its name.
    pub async fn begun_at(&self, note: &Instruction) -> anyhow::Result<Option<u64>> {
        let noted = self.payer.review([note].into_iter()).await?.remove(0);
        match noted.status {
            Status::Applied | Status::Pending => Ok(noted.position),
            _ => bail!(OTHER_ROWS),
        }
    }

    /// Whether the wallet's book has this very note.
    pub async fn has_begun(&self, note: Option<&Instruction>) -> anyhow::Result<bool> {
        let Some(note) = note else { return Ok(false) };
        Ok(self.payer.review([note].into_iter()).await?[0].status == Status::Applied)
    }

    /// Of two files that begin one run together, the ledger takes one.
    pub async fn begin(&self, note: Instruction) -> anyhow::Result<()> {
        let noted = self.payer.start(note).await.await;
        match (noted.status, noted.reason.unwrap_or_default()) {
            (Status::Applied, _) => Ok(()),
            (Status::Pending | Status::Expired, why) => Err(anyhow!(why).context(MayBePaid)),
            (Status::Refused, why) => bail!("the wallet cannot pay: {why}"),
            _ => bail!(OTHER_ROWS),
        }
    }

    /// Fails if a row's reference may have paid something else.
    pub async fn review(&self) -> anyhow::Result<Review> {
        let (rows, wallet) = (self.rows, self.rows[0].leg.from);
        let review = || self.payer.review(rows.iter().map(|it| &it.instruction));
        let account = async |currency| {
            let balance = self.client.confirmed_balance(wallet, currency);
            let both = tokio::try_join!(balance, self.client.confirmed_settings(wallet, currency));
            both.map(|it| (it.0.statement.amount, it.1.statement.clone()))
        };
        let accounts = try_join_all(totals(rows)?.into_keys().map(&account));
        let accounts = accounts.err_into::<OutboxError>().err_into::<Failure>();
        let (accounts, mut payments) = tokio::try_join!(accounts, review())?;
        if self.cover(&payments, &accounts).is_err() {
            // A killed run's payment may have come after the review, and before the balances.
            payments = review().await?;
        }
        let is_taken = |it: &Payment| matches!(it.status, Status::Conflict | Status::Refused);
        let conflicts = Vec::from_iter(rows.iter().zip(&payments).filter(|it| is_taken(it.1)));
        let doubtful = conflicts.iter().filter(|it| !it.1.has_paid).filter_map(|it| it.1.id);
        let doubtful = Vec::from_iter(doubtful);
        let found = doubtful.iter().zip(self.client.lookup_all(&doubtful).await?);
        let moving =
            HashSet::<_>::from_iter(found.filter(|it| may_have_paid(&it.1)).map(|it| it.0));
        let fault = |(Row { line, reference, .. }, it): (&Row, &Payment)| {
            let fault = match it.id.filter(|id| moving.contains(id)) {
                _ if !it.plain_transfers.is_empty() => format!(
                    "may have been paid without an outbox, by {}; look that up",
                    Vec::from_iter(it.plain_transfers.iter().map(ToString::to_string)).join(", ")
                ),
                _ if it.has_paid => "has been paid with other contents".into(),
                Some(id) => format!("may have been paid by {id}, such as a hold; look that up"),
                None => "was rejected with other contents, or cancelled; it needs a new reference"
                    .into(),
            };
            (*line, format!("{reference} {fault}"))
        };
        let may_be_paid = |it: &Payment| {
            it.has_paid
                || it.status == Status::Refused
                || it.id.is_some_and(|id| moving.contains(&id))
        };
        let (is_doubtful, faults) =
            (conflicts.iter().any(|it| may_be_paid(it.1)), conflicts.into_iter().map(fault));
        let references = match report(faults.collect()) {
            Err(faults) if is_doubtful => return Err(faults),
            references => references,
        };
        let cover = self.cover(&payments, &accounts);
        Ok(Review { payments, references, cover })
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

    /// Pays the rows that a review has left open.
    pub async fn pay(&self, payments: &mut [Payment]) -> anyhow::Result<()> {
        let unpaid = self.unpaid(payments);
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
        let bar = ProgressBar::new(unpaid.len() as u64).with_style(style);
        let (sender, mut started) = tokio::sync::mpsc::channel(self.rows.len());
        let starting = async move {
            let began = std::time::Instant::now();
            for row in unpaid {
                _ = sender.try_send(self.payer.start_since(row.instruction.clone(), began).await);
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

    pub fn unpaid(&self, payments: &[Payment]) -> Vec<&Row> {
        self.rows.iter().zip(payments).filter(|it| it.1.status.is_open()).map(|it| it.0).collect()
    }
}

/// A hold may be settled, and an outsider's payment may be for the same debt.
pub fn may_have_paid(found: &Resolution) -> bool {
    match found {
        Resolution::Settled(sent, receipt) => {
            receipt.entry().outcome == Outcome::Applied
                && sent.action() != Ok(Action::Note)
                && Outbox::gateway_code(sent).is_none()
        }
        Resolution::Pending => true,
        Resolution::Expired(_) | Resolution::Absent => false,
    }
}
