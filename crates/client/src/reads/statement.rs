//! A statement of account, and its JSON and CSV forms (sdk/README.md).

use std::io::{self, Write};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tidewater_protocol::{
    Balance, Currency, CurrencyRules, Height, Timestamp, TransferId, WalletId,
};
use tidewater_rpc::LogRecord;

use crate::submit::holds::hold_of;

/// How far a signed time may be from this machine's, and still count as the present.
pub(crate) const MAX_AGE: Duration = Duration::from_secs(20);
/// Dates go back only from one that is 6 s or more ahead of the validators' clocks (T2).
const MOST_AHEAD: Duration = Duration::from_secs(5);

/// Every movement of one account in a period, proven complete up to a block. Amounts are in minor
/// units, and an issuer's balance in its own currency always reads 0. It serializes to the documented JSON.
#[derive(Clone, Debug)]
pub struct AccountStatement {
    /// Whose it is.
    pub wallet: WalletId,
    /// In what.
    pub rules: CurrencyRules,
    /// It ends no later than the newest block that the proof covers.
    pub period: Range<Timestamp>,
    /// That block. A later one is dated in the period only if the validators' clocks are set back.
    pub height: Height,
    /// The balance when the period began.
    pub opening: i128,
    /// The balance when it ended.
    pub closing: i128,
    /// In the order of the log. Every statement of this period has the same ones, but for those
    /// that are [booked late](Self::is_booked_late).
    pub lines: Vec<StatementLine>,
    /// Final already and asked for, but dated after the period because a clock was wrong. The
    /// statement that covers their dates will have them as lines.
    pub post_dated: Vec<StatementLine>,
    /// Made since the period began by the ledger's time, but dated before it because clocks were set back. They
    /// count in `opening`, and a statement of their dates that was made before them lacks them.
    pub back_dated: Vec<StatementLine>,
}

/// One side of one leg.
#[derive(Clone, Debug)]
pub struct StatementLine {
    /// The transfer, with its verified receipt.
    pub record: LogRecord,
    /// The wallet on the other side, or [`WalletId::HELD`].
    pub counterparty: WalletId,
    /// Negative for a debit.
    pub amount: i128,
    /// The balance after it.
    pub balance: i128,
}

impl StatementLine {
    /// The hold of which it is a step, if any.
    pub fn hold(&self) -> Option<TransferId> {
        hold_of(&self.record.transfer)
    }
}

#[derive(Serialize)]
struct Document {
    wallet: WalletId,
    currency: Currency,
    since: String,
    until: String,
    height: u64,
    opening: String,
    closing: String,
    lines: Vec<Row>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    post_dated: Vec<Row>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    back_dated: Vec<Row>,
}

#[derive(Default, Serialize)]
struct Row {
    time: String,
    position: Option<u64>,
    id: Option<TransferId>,
    reference: String,
    counterparty: Option<WalletId>,
    amount: String,
    balance: String,
    memo: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<TransferId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    resolver_reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    booked_late: Option<bool>,
}

impl AccountStatement {
    /// From all the `records` up to the `latest` balance whose timestamps are not before `period`.
    ///
    /// Dates can go back (T2), so the period may be several stretches of the log. The balances
    /// count every movement by its date, and so one period's closing is the next one's opening.
    pub fn new(
        rules: CurrencyRules,
        latest: Balance,
        records: &[LogRecord],
        period: Range<Timestamp>,
    ) -> Self {
        let wallet = latest.wallet;
        let weight = i128::from(wallet != rules.issuer);
        let from_start = || sides(records, latest).filter(|(it, ..)| it.date() >= period.start);
        let change: i128 = from_start().map(|(.., amount)| amount).sum();
        let opening = i128::from(latest.amount) - weight * change;
        let (mut balance, mut lines) = (opening, Vec::new());
        for (record, counterparty, amount) in from_start() {
            if record.date() < period.end {
                balance += weight * amount;
                lines.push(StatementLine { record: record.clone(), counterparty, amount, balance });
            }
        }
        let period = period.start..period.end.min(proven_until(&latest).max(period.start));
        let (height, post_dated, back_dated) = (latest.height, Vec::new(), Vec::new());
        Self {
            wallet,
            rules,
            period,
            height,
            opening,
            closing: balance,
            lines,
            post_dated,
            back_dated,
        }
    }

    /// The same, with what is `post_dated` and `back_dated`.
    pub(crate) fn closed(
        rules: CurrencyRules,
        latest: Balance,
        records: &[LogRecord],
        asked: Range<Timestamp>,
    ) -> Self {
        let end = asked.end.min(proven_until(&latest).max(asked.start));
        let of = |period| Self::new(rules, latest, records, period);
        let mut back_dated = of(Timestamp(0)..asked.start).lines;
        back_dated.retain(|it| it.record.timestamp >= asked.start);
        Self { post_dated: of(end..asked.end).lines, back_dated, ..of(asked.start..end) }
    }

    /// Whether a line is dated in the period, but was made after it by the ledger's time, since clocks
    /// were set back. An earlier statement of the period may lack it.
    pub fn is_booked_late(&self, line: &StatementLine) -> bool {
        line.record.date() < self.period.end && self.period.end <= line.record.timestamp
    }

    /// One of its amounts as people read it, such as `-25.00`.
    pub fn decimal(&self, amount: i128) -> String {
        let size = u64::try_from(amount.unsigned_abs()).unwrap_or(u64::MAX);
        format!("{}{}", if amount < 0 { "-" } else { "" }, self.rules.format_amount(size))
    }

    /// The first and the last row hold the two balances. The column `booked_late` is there only if
    /// a line is.
    pub fn to_csv(&self) -> String {
        let has_late = self.lines.iter().any(|it| self.is_booked_late(it));
        let mut csv = Csv::new(Vec::new(), has_late);
        let text = csv
            .open(self, !self.back_dated.is_empty())
            .and_then(|()| csv.add(self))
            .and_then(|()| csv.note_post_dated(self))
            .and_then(|()| csv.close(self));
        String::from_utf8(text.expect("it writes to memory")).expect("it is text")
    }

    fn balance_row(&self, time: Timestamp, balance: i128, memo: &str) -> Row {
        Row {
            time: time.rfc3339(),
            balance: self.decimal(balance),
            memo: memo.into(),
            ..Row::default()
        }
    }

    fn rows(&self, lines: &[StatementLine]) -> impl Iterator<Item = Row> {
        lines.iter().map(|line @ StatementLine { record, counterparty, amount, balance }| Row {
            time: record.date().rfc3339(),
            position: Some(record.position.0),
            id: Some(record.transfer.id()),
            reference: record.reference_text().unwrap_or_default(),
            counterparty: Some(*counterparty),
            amount: self.decimal(*amount),
            balance: self.decimal(*balance),
            memo: record.transfer.memo_text(),
            hold: hold_of(&record.transfer),
            resolver_reference: record
                .resolver_reference()
                .map(|_| record.transfer.reference_text()),
            booked_late: self.is_booked_late(line).then_some(true),
        })
    }
}

/// Writes a statement, whose lines may come in parts.
pub(crate) struct Csv<W: Write> {
    writer: csv::Writer<W>,
    has_late: bool,
}

impl<W: Write> Csv<W> {
    pub fn new(out: W, has_late: bool) -> Self {
        Self {
            writer: csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(out),
            has_late,
        }
    }

    pub fn open(&mut self, it: &AccountStatement, has_back_dated: bool) -> io::Result<()> {
        let name = if has_back_dated {
            "opening balance with back-dated movements"
        } else {
            "opening balance"
        };
        self.write(it.balance_row(it.period.start, it.opening, name))
    }

    pub fn add(&mut self, part: &AccountStatement) -> io::Result<()> {
        part.rows(&part.lines).try_for_each(|row| self.write(row))
    }

    /// Such a row has no position and no amount, so that an importer books it only in its own period.
    pub fn note_post_dated(&mut self, part: &AccountStatement) -> io::Result<()> {
        part.rows(&part.post_dated).try_for_each(|row| {
            let memo = format!("post-dated movement of {} outside the closing balance", row.amount);
            let (amount, balance) = Default::default();
            self.write(Row { position: None, amount, balance, memo, ..row })
        })
    }

    pub fn close(mut self, it: &AccountStatement) -> io::Result<W> {
        self.write(it.balance_row(it.period.end, it.closing, "closing balance"))?;
        self.writer.into_inner().map_err(csv::IntoInnerError::into_error)
    }

    fn write(&mut self, row: Row) -> io::Result<()> {
        let (reference, memo) = (harmless_cell(&row.reference), harmless_cell(&row.memo));
        let booked_late = self.has_late.then_some(row.booked_late.is_some());
        let row = Row { reference, memo, hold: None, resolver_reference: None, booked_late, ..row };
        self.writer.serialize(row).map_err(|it| match it.into_kind() {
            csv::ErrorKind::Io(error) => error,
            other => unreachable!("a row is plain data: {other:?}"),
        })
    }
}

impl Serialize for AccountStatement {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let document = Document {
            wallet: self.wallet,
            currency: self.rules.currency,
            since: self.period.start.rfc3339(),
            until: self.period.end.rfc3339(),
            height: self.height.0,
            opening: self.decimal(self.opening),
            closing: self.decimal(self.closing),
            lines: self.rows(&self.lines).collect(),
            post_dated: self.rows(&self.post_dated).collect(),
            back_dated: self.rows(&self.back_dated).collect(),
        };
        document.serialize(serializer)
    }
}

/// Later blocks are dated from here on, unless the validators' clocks fall behind. Clocks that are ahead
/// will be set back, so a date that this machine has yet to reach closes no period.
pub(crate) fn proven_until(latest: &Balance) -> Timestamp {
    let now = Timestamp::from(SystemTime::now());
    let is_ahead = latest.date() > now + MOST_AHEAD;
    if is_ahead { now - MOST_AHEAD } else { latest.date().next() }
}

/// Each debit and credit of the account, with its counterparty.
fn sides(
    records: &[LogRecord],
    Balance { wallet, currency, .. }: Balance,
) -> impl Iterator<Item = (&LogRecord, WalletId, i128)> {
    records.iter().flat_map(move |record| {
        let legs = record.transfer.legs().filter(move |leg| leg.currency == currency);
        legs.flat_map(move |leg| {
            let amount = i128::from(leg.amount);
            let debit = (leg.from == wallet).then_some((record, leg.to, -amount));
            debit.into_iter().chain((leg.to == wallet).then_some((record, leg.from, amount)))
        })
    })
}

/// The text with a `'` before whatever a spreadsheet would run as a formula. One that splits rows at
/// semicolons or tabs begins a cell there, and at each line, whatever quotes are around them.
pub fn harmless_cell(text: &str) -> String {
    let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|it| b"0123456789.".contains(&it));
    if text.strip_prefix('-').is_some_and(is_digits) {
        return text.into();
    }
    let mark = |is_needed| if is_needed { "'" } else { "" };
    let is_formula = |it: &str| it.trim_start_matches([' ', '"']).starts_with(['-', '=', '+', '@']);
    let cells =
        text.split_inclusive([';', '\t', '\r', '\n']).flat_map(|it| [mark(is_formula(it)), it]);
    String::from_iter([mark(text.starts_with(['\t', '\r']))].into_iter().chain(cells))
}
