//! A balance, a statement or a supply, in a form that anyone who has genesis can verify offline.
//!
//! A proof holds only what was signed, and the moments that were asked about. Every figure is
//! worked out anew from those, so no field can be edited to show a false one.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Balance, Confirmed, Currency, CurrencyRules, Epoch, Epochs, Height, Leg, Outcome, Receipt,
    ReceiptError, Settings, Statement, Supply, Timestamp, Transfer, WalletId,
};
use tidewater_rpc::LogRecord;

use crate::reads::statement::proven_until;
use crate::submit::holds::{hold_ended_by, pair_holds};
use crate::{AccountStatement, Client, ReadError, StatementEvidence};

/// What [`Proof::verify`] checks. As JSON, it is the file of sdk/README.md.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof(Claim);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "proves", rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
enum Claim {
    Balance {
        balance: Confirmed<Balance>,
        settings: Confirmed<Settings>,
        movements: Option<Movements>,
    },
    Statement {
        closing: Confirmed<Balance>,
        until: Timestamp,
        movements: Movements,
    },
    Supply {
        closing: Confirmed<Supply>,
        movements: Option<Movements>,
    },
}

/// All of an account's transfers from before `since` up to a closing balance.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Movements {
    since: Timestamp,
    /// `None` if they begin with the account's first.
    opening: Option<Confirmed<Balance>>,
    records: Vec<Record>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Record {
    #[serde(with = "hex")]
    transfer: Vec<u8>,
    receipt: Receipt,
    /// The transfer that placed the hold which it ends. It needs no receipt, since the ending names its hash.
    #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
    hold: Vec<u8>,
}

/// What a proof shows.
#[derive(Clone, Debug)]
pub enum Proven {
    /// An account at one moment.
    Balance {
        /// Whose.
        wallet: WalletId,
        /// In what.
        currency: Currency,
        /// What it could spend, and its reserves.
        amount: u64,
        /// What it had in open holds besides.
        held: u64,
        /// Just before this moment.
        at: Timestamp,
        /// The last block that it counts, as [`AccountStatement::height`].
        height: Height,
    },
    /// If its period is empty, it shows the balance at that moment.
    Statement(AccountStatement),
    /// How much of a currency was in circulation.
    Supply {
        /// Which.
        currency: Currency,
        /// In minor units.
        amount: u64,
        /// Just before this moment.
        at: Timestamp,
        /// The last block that it counts, as [`AccountStatement::height`].
        height: Height,
    },
}

/// Why a proof shows nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProofError {
    /// A signature or a receipt is false, or its signers have retired.
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    /// Its parts may be genuine, but they do not fit together.
    #[error("{0}")]
    Unfit(&'static str),
}

impl Client {
    /// Proof of an account's balance and of what it has on hold, now or just before `at`. It lists
    /// every movement since then.
    pub async fn prove_balance(
        &self,
        wallet: WalletId,
        currency: Currency,
        at: Option<Timestamp>,
    ) -> Result<Proof, ReadError> {
        self.await_block_after(at).await;
        let balance = self.confirmed_balance(wallet, currency).await?.into_inner();
        let settings = self.settings_beside(balance.statement).await?.into_inner();
        let movements = self.movements_since(at, balance.statement).await?;
        Ok(Proof(Claim::Balance { balance, settings, movements }))
    }

    /// Proof of a [`Self::statement`]. For the balance at a moment, begin and end it there.
    pub async fn prove_statement(
        &self,
        wallet: WalletId,
        currency: Currency,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    ) -> Result<Proof, ReadError> {
        let evidence = self.evidence(wallet, currency, since, until).await?;
        let closing = evidence.closing.clone();
        let until = until.unwrap_or(Timestamp::NEVER).min(proven_until(&closing.statement));
        let movements = Movements::new(since.unwrap_or_default(), evidence);
        Ok(Proof(Claim::Statement { closing, until, movements }))
    }

    /// Proof of how much of a currency is in circulation, or was just before `at`.
    pub async fn prove_supply(
        &self,
        currency: Currency,
        at: Option<Timestamp>,
    ) -> Result<Proof, ReadError> {
        self.await_block_after(at).await;
        let closing = self.confirmed_supply(currency).await?.into_inner();
        let movements = self.movements_since(at, closing.statement.0).await?;
        Ok(Proof(Claim::Supply { closing, movements }))
    }

    /// What leads back from a figure of the present, since validators sign no earlier one.
    async fn movements_since(
        &self,
        at: Option<Timestamp>,
        now: Balance,
    ) -> Result<Option<Movements>, ReadError> {
        let Some(since) = at else { return Ok(None) };
        if since > proven_until(&now) {
            return Err(ReadError::EmptyPeriod);
        }
        let mut evidence = self.evidence(now.wallet, now.currency, at, None).await?;
        evidence.records.retain(|record| record.height <= now.height);
        Ok(Some(Movements::new(since, evidence)))
    }
}

impl Proof {
    /// The epoch of those who signed it. Once that has ended, it counts only for who had it before.
    pub fn epoch(&self) -> Epoch {
        match &self.0 {
            Claim::Balance { balance: it, .. } | Claim::Statement { closing: it, .. } => it.epoch,
            Claim::Supply { closing, .. } => closing.epoch,
        }
    }

    /// The blocks that it rests on, for [`Client::has_blocks`]. No signature shows whether an accepted loss
    /// has undone one since.
    pub fn blocks(&self) -> Vec<(Height, Timestamp)> {
        let block = |it: &Balance| (it.height, it.timestamp);
        let (mut all, movements) = match &self.0 {
            Claim::Balance { balance, settings, movements } => {
                let it = &settings.statement;
                (vec![block(&balance.statement), (it.height, it.timestamp)], movements.as_ref())
            }
            Claim::Statement { closing, movements, .. } => {
                (vec![block(&closing.statement)], Some(movements))
            }
            Claim::Supply { closing, movements } => {
                (vec![block(&closing.statement.0)], movements.as_ref())
            }
        };
        if let Some(Movements { opening, records, .. }) = movements {
            all.extend(opening.iter().map(|it| block(&it.statement)));
            let results = records.iter().map(|it| it.receipt.results.statement.results);
            all.extend(results.map(|it| (it.height, it.timestamp)));
        }
        all.dedup();
        all
    }

    /// Checks it against these handovers. It asks no validator.
    pub fn verify(self, epochs: &Epochs) -> Result<Proven, ProofError> {
        match self.0 {
            Claim::Balance { balance: signed, settings, movements } => {
                let (balance, it) = (signed.statement, &settings.statement);
                check_signed(&signed, (balance.height, balance.timestamp), epochs)?;
                check_signed(&settings, (it.height, it.timestamp), epochs)?;
                let Balance { wallet, currency, height, .. } = balance;
                let is_same = (it.wallet, it.currency, it.height) == (wallet, currency, height);
                fits(is_same, "the settings are of another account or block")?;
                let (at, records) = Movements::verify_since(movements, &balance, epochs)?;
                let rules = rules_of(currency, epochs)?;
                let later = AccountStatement::new(rules, balance, &records, at..Timestamp::NEVER);
                let steps = later.lines.iter().filter(|line| line.counterparty == WalletId::HELD);
                let held = figure(steps.fold(it.held.into(), |held, line| held + line.amount))?;
                let amount = figure(later.opening)?;
                Ok(Proven::Balance { wallet, currency, amount, held, at, height })
            }
            Claim::Statement { closing: signed, until, movements } => {
                let (closing, period) = (signed.statement, movements.since..until);
                check_signed(&signed, (closing.height, closing.timestamp), epochs)?;
                let records = movements.verify(&closing, &period, epochs)?;
                let rules = rules_of(closing.currency, epochs)?;
                // A file does not say whether an end was asked for, so it shows all that is dated ahead.
                let ahead = until.max(proven_until(&closing))..Timestamp::NEVER;
                let post_dated = AccountStatement::new(rules, closing, &records, ahead).lines;
                let statement = AccountStatement::closed(rules, closing, &records, period);
                Ok(Proven::Statement(AccountStatement { post_dated, ..statement }))
            }
            Claim::Supply { closing: signed, movements } => {
                let Supply(closing @ Balance { currency, .. }) = signed.statement;
                check_signed(&signed, (closing.height, closing.timestamp), epochs)?;
                let (at, records) = Movements::verify_since(movements, &closing, epochs)?;
                let later = records.iter().filter(|record| record.date() >= at);
                let legs = later.flat_map(|record| record.transfer.legs());
                let minted: i128 = legs.map(|leg| minted_by(leg, closing.wallet, currency)).sum();
                let amount = figure(i128::from(closing.amount) - minted)?;
                Ok(Proven::Supply { currency, amount, at, height: closing.height })
            }
        }
    }
}

impl Movements {
    fn new(since: Timestamp, evidence: StatementEvidence) -> Self {
        let record = |LogRecord { transfer, receipt, hold, .. }| Record {
            hold: hold.map(|it| it.bytes().to_vec()).unwrap_or_default(),
            transfer: transfer.bytes().to_vec(),
            receipt: receipt.expect("evidence has receipts"),
        };
        let records = evidence.records.into_iter().map(record).collect();
        Self { since, opening: evidence.opening, records }
    }

    /// The moment that a figure is about, and the records from there up to `closing`.
    fn verify_since(
        movements: Option<Self>,
        closing: &Balance,
        epochs: &Epochs,
    ) -> Result<(Timestamp, Vec<LogRecord>), ProofError> {
        match movements {
            Some(it @ Self { since, .. }) => {
                Ok((since, it.verify(closing, &(since..since), epochs)?))
            }
            None => Ok((closing.date().next(), Vec::new())),
        }
    }

    /// The two counts say how many transfers lie between the balances. So many distinct ones of the
    /// account, each with its receipt, must be all of them.
    fn verify(
        self,
        closing: &Balance,
        period: &Range<Timestamp>,
        epochs: &Epochs,
    ) -> Result<Vec<LogRecord>, ProofError> {
        let is_covered = period.start <= period.end && period.end <= closing.date().next();
        fits(is_covered, "the period does not end by the closing balance")?;
        let (mut height, mut count) = (Height(0), 0);
        if let Some(signed) = &self.opening {
            let it = signed.statement;
            check_signed(signed, (it.height, it.timestamp), epochs)?;
            let is_same = (it.wallet, it.currency) == (closing.wallet, closing.currency);
            fits(is_same, "the opening balance is another account's")?;
            fits(it.timestamp < period.start, "the period begins before the opening balance")?;
            (height, count) = (it.height, it.count);
        }
        let are_all = closing.count.checked_sub(count) == Some(self.records.len() as u64);
        fits(are_all, "a transfer was left out or added")?;

        let mut records = Vec::<LogRecord>::new();
        for record in self.records {
            let record =
                record.verify(records.last().and_then(|it| it.receipt.as_ref()), epochs)?;
            let belongs = record.outcome == Outcome::Applied
                && record.transfer.touches(closing.wallet, closing.currency)
                && height < record.height
                && record.height <= closing.height
                && records.last().is_none_or(|last| last.position < record.position);
            fits(belongs, "a transfer does not belong in its place")?;
            records.push(record);
        }
        pair_holds(&mut records);
        Ok(records)
    }
}

impl Record {
    /// A block's signatures take a millisecond, so those of the `verified` receipt are not checked again.
    fn verify(self, verified: Option<&Receipt>, epochs: &Epochs) -> Result<LogRecord, ProofError> {
        let Self { transfer, mut receipt, hold } = self;
        let transfer = Transfer::parse(transfer.into()).ok();
        let transfer = transfer.filter(|it| it.id() == receipt.entry().id);
        let transfer = transfer.ok_or(ReceiptError::OtherTransfer)?;
        if verified.is_some_and(|it| it.results == receipt.results) {
            receipt.inclusion.check(&receipt.results.statement)?;
        } else {
            receipt = epochs.verify_saved(receipt.entry().id, receipt)?.into_inner();
        }
        let is_left_out = hold.is_empty();
        let hold = Transfer::parse(hold.into()).ok();
        let hold = hold.filter(|it| Some(it.id()) == hold_ended_by(&transfer));
        fits(is_left_out || hold.is_some(), "a transfer has another's hold")?;
        Ok(LogRecord { hold, ..LogRecord::proven(transfer, receipt) })
    }
}

fn check_signed<S: Statement>(
    signed: &Confirmed<S>,
    (height, timestamp): (Height, Timestamp),
    epochs: &Epochs,
) -> Result<(), ReceiptError> {
    let epoch = signed.epoch;
    let committee = epochs.committee(epoch).ok_or(ReceiptError::UnknownEpoch(epoch))?;
    signed.check(&committee)?;
    let end = epochs.handovers_after(epoch).first().map(|it| it.statement.last.timestamp);
    if epochs.epoch_at(height) > epoch || end.is_some_and(|end| end < timestamp) {
        return Err(ReceiptError::EndedEpoch(epoch));
    }
    epochs.check_signatures_count(epoch)
}

/// What the issuer itself has on hold is not in circulation.
fn minted_by(leg: Leg, issuer: WalletId, currency: Currency) -> i128 {
    let counts = leg.currency == currency && !leg.touches(WalletId::HELD, currency);
    let sign = i128::from(leg.from == issuer) - i128::from(leg.to == issuer);
    if counts { sign * i128::from(leg.amount) } else { 0 }
}

fn rules_of(currency: Currency, epochs: &Epochs) -> Result<CurrencyRules, ProofError> {
    epochs.newest().currency(currency).copied().ok_or(ProofError::Unfit("its currency is unknown"))
}

fn figure(amount: i128) -> Result<u64, ProofError> {
    amount.try_into().or(Err(ProofError::Unfit("wrong clocks leave no figure at this date")))
}

fn fits(holds: bool, otherwise: &'static str) -> Result<(), ProofError> {
    holds.then_some(()).ok_or(ProofError::Unfit(otherwise))
}
