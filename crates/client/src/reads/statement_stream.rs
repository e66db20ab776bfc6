//! A statement of any length as CSV, in constant memory.
//!
//! Its records come newest first, and count only once all have come. So they wait in a temporary file.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tidewater_protocol::{
    Currency, Height, Outcome, Position, Timestamp, Transfer, WalletId, codec,
};
use tidewater_rpc::{LogRecord, MAX_PAGE_RECORDS};

use crate::reads::Period;
use crate::reads::statement::Csv;
use crate::{AccountStatement, Client, ReadError};

/// What a line needs of a verified record.
type Kept = (Vec<u8>, Position, Height, Timestamp, Option<Timestamp>);

struct Spool {
    file: io::Result<File>,
    /// Where each full page lies in it, newest first.
    pages: Vec<Range<u64>>,
    /// The oldest records, newest first.
    last: Vec<Kept>,
}

impl Default for Spool {
    fn default() -> Self {
        Self { file: tempfile::tempfile(), pages: Vec::new(), last: Vec::new() }
    }
}

impl Spool {
    fn add(&mut self, it: LogRecord) {
        if self.last.len() == MAX_PAGE_RECORDS {
            let page = codec::encode(&std::mem::take(&mut self.last));
            if let Ok(file) = &mut self.file {
                match file.write_all(&page).and_then(|()| file.stream_position()) {
                    Ok(end) => self.pages.push(end - page.len() as u64..end),
                    Err(error) => self.file = Err(error),
                }
            }
        }
        self.last.push((
            it.transfer.bytes().to_vec(),
            it.position,
            it.height,
            it.timestamp,
            it.date,
        ));
    }

    /// The pages and their records, oldest first.
    fn read(&self) -> impl Iterator<Item = io::Result<Vec<LogRecord>>> {
        let file = || {
            let why = |it: &io::Error| {
                io::Error::new(it.kind(), format!("cannot use a temporary file; set TMPDIR: {it}"))
            };
            self.file.as_ref().map_err(why)
        };
        let stored = self.pages.iter().rev().map(move |place| {
            let mut page = vec![0; (place.end - place.start) as usize];
            file()?.read_exact_at(&mut page, place.start)?;
            codec::decode(&page).map_err(io::Error::other)
        });
        let record = |(bytes, position, height, timestamp, date): Kept| {
            let (transfer, outcome) =
                (Transfer::parse(bytes.into()).map_err(io::Error::other)?, Outcome::Applied);
            Ok(LogRecord {
                transfer,
                position,
                outcome,
                height,
                timestamp,
                date,
                receipt: None,
                hold: None,
            })
        };
        let pages = [file().map(|_| self.last.clone())].into_iter().chain(stored);
        pages.map(move |page| page?.into_iter().rev().map(record).collect())
    }
}

impl Client {
    /// Writes what [`AccountStatement::to_csv`] would give, once it is proven complete. After a failure,
    /// what it has written lacks the closing balance. It takes a temporary file of about 200 bytes for each line.
    pub async fn write_statement<E: From<ReadError> + From<io::Error>>(
        &self,
        (wallet, currency): (WalletId, Currency),
        since: Option<Timestamp>,
        until: Option<Timestamp>,
        out: impl Write,
    ) -> Result<(), E> {
        let (rules, until) = (self.currency(currency).await?, until.unwrap_or(Timestamp::NEVER));
        let Period { kept: spool, closing, .. } =
            self.period((wallet, currency), since, until, Spool::add).await?;
        let of = |records: &[_], period| {
            AccountStatement::closed(rules, closing.statement, records, period)
        };
        let mut whole = of(&[], since.unwrap_or(Timestamp(0))..until);
        let (mut has_late, mut has_back_dated, mut has_post_dated) = (false, false, false);
        let after = whole.period.end..until;
        let is_post_dated = |it: &LogRecord| after.contains(&it.date());
        for records in spool.read() {
            let records = records?;
            let part = of(&records, whole.period.clone());
            has_post_dated |= records.iter().any(is_post_dated);
            whole.opening += part.opening - i128::from(closing.statement.amount);
            has_late |= part.lines.iter().any(|it| part.is_booked_late(it));
            has_back_dated |= !part.back_dated.is_empty();
        }
        let mut csv = Csv::new(out, has_late);
        csv.open(&whole, has_back_dated)?;
        whole.closing = whole.opening;
        for records in spool.read() {
            let mut records = records?;
            self.add_holds(Vec::from_iter(
                records.iter_mut().filter(|it| whole.period.contains(&it.date())),
            ))
            .await?;
            let mut part = of(&records, whole.period.clone());
            let shift = whole.closing - part.opening;
            part.lines.iter_mut().for_each(|it| it.balance += shift);
            whole.closing = part.closing + shift;
            csv.add(&part)?;
        }
        for records in spool.read().take_while(|_| has_post_dated) {
            let mut records = records?;
            records.retain(is_post_dated);
            self.add_holds(Vec::from_iter(&mut records)).await?;
            let part = AccountStatement::new(rules, closing.statement, &records, after.clone());
            csv.note_post_dated(&AccountStatement { post_dated: part.lines, ..whole.clone() })?;
        }
        Ok(csv.close(&whole)?.flush()?)
    }
}
