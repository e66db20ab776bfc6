//! Trace files: recorded traffic, one transfer a row, read as a stream.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::str::FromStr;

use crate::{Error, MAX_MEMO_BYTES, Payment};

const HEADER: &str = "at_us,from,to,amount,memo_bytes,via";
/// More than the longest row.
const END_BYTES: u64 = 64 << 10;

/// The rows of a trace, each checked against the network that will carry it.
///
/// A row belongs to a client of the first validator in its `via`. Rows without one are dealt to
/// the clients in turn.
pub struct Trace<R = BufReader<File>> {
    rows: R,
    text: String,
    line: u64,
    last_at_us: u64,
    validators: usize,
    wallets: u32,
}

impl Trace {
    /// Opens a trace file.
    pub fn open(path: &Path, validators: usize, wallets: u32) -> Result<Self, Error> {
        let file = File::open(path).map_err(|source| Error::Read { path: path.into(), source })?;
        Ok(Self::new(BufReader::new(file), validators, wallets))
    }

    /// The time of a trace file's last row. It reads only the end of the file.
    pub fn last_at_us(path: &Path) -> Result<u64, Error> {
        let read_end = || {
            let (mut file, mut end) = (File::open(path)?, String::new());
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(END_BYTES)))?;
            file.read_to_string(&mut end).map(|_| end)
        };
        let end = read_end().map_err(|source| Error::Read { path: path.into(), source })?;
        let last_row = end.trim_end().lines().next_back().unwrap_or("");
        let at_us = number("at_us", last_row.split(',').next(), u64::MAX - 1);
        at_us.map_err(|problem| Error::Invalid(format!("the last row of the trace: {problem}")))
    }
}

impl<R: BufRead> Trace<R> {
    /// Reads a trace from any source.
    pub fn new(rows: R, validators: usize, wallets: u32) -> Self {
        Self { rows, text: String::new(), line: 0, last_at_us: 0, validators, wallets }
    }

    fn next_payment(&mut self) -> Result<Option<Payment>, String> {
        loop {
            self.text.clear();
            self.line += 1;
            if self.rows.read_line(&mut self.text).map_err(|error| error.to_string())? == 0 {
                return Ok(None);
            }
            let row = self.text.trim();
            if !(row.is_empty() || self.line == 1 && row == HEADER) {
                let payment = self.parse(row)?;
                self.last_at_us = payment.at_us;
                return Ok(Some(payment));
            }
        }
    }

    fn parse(&self, row: &str) -> Result<Payment, String> {
        let mut fields = row.split(',');
        let at_us = number("at_us", fields.next(), u64::MAX)?;
        let from = number("from", fields.next(), self.wallets.saturating_sub(1))?;
        let to = number("to", fields.next(), self.wallets.saturating_sub(1))?;
        let amount = number("amount", fields.next(), u64::MAX)?;
        let memo_bytes = number("memo_bytes", fields.next(), u16::MAX)?;
        let listed = fields.next().unwrap_or("").split(';').filter(|one| !one.trim().is_empty());
        let via = listed
            .map(|one| number("via", Some(one), (self.validators - 1) as u16))
            .collect::<Result<Vec<u16>, _>>()?;
        if fields.next().is_some() {
            return Err(format!("too many fields; the columns are {HEADER}"));
        }
        if memo_bytes > MAX_MEMO_BYTES {
            return Err(format!("a memo has at most {MAX_MEMO_BYTES} bytes"));
        }
        if at_us < self.last_at_us {
            return Err("the rows are not sorted by time".into());
        }
        let home = via.first().copied().unwrap_or((self.line % self.validators as u64) as u16);
        Ok(Payment { at_us, from, to, amount, memo_bytes, home, via, provider: None, claim: None })
    }
}

impl<R: BufRead> Iterator for Trace<R> {
    type Item = Result<Payment, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.next_payment();
        next.map_err(|problem| Error::Trace { line: self.line, problem }).transpose()
    }
}

fn number<N>(column: &str, field: Option<&str>, most: N) -> Result<N, String>
where
    N: FromStr + PartialOrd + std::fmt::Display,
{
    let field = field.unwrap_or("").trim();
    let value = field.parse().ok().filter(|value| *value <= most);
    value.ok_or_else(|| format!("`{column}` is {field:?}, not a number from 0 to {most}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rows: &str) -> Result<Vec<Payment>, Error> {
        Trace::new(format!("{HEADER}\n{rows}").as_bytes(), 100, 1000).collect()
    }

    #[test]
    fn rows_become_payments() {
        let rows = read("0,17,204,18446744073709551615,320,\r\n\n41,9,17,100,0,3;58\n").unwrap();
        assert_eq!((rows[0].amount, rows[0].memo_bytes, rows[0].via.len()), (u64::MAX, 320, 0));
        assert_eq!((rows[1].at_us, rows[1].home, &rows[1].via[..]), (41, 3, &[3, 58][..]));
    }

    #[test]
    fn a_bad_row_is_named_by_its_line() {
        for bad in ["4,1,2,3,0,", "9,1000,2,3,0,", "9,1,2,3,4097,", "9,1,2,3,0,100", "9,1,2"] {
            let error = read(&format!("5,1,2,3,0,\n{bad}\n")).unwrap_err();
            assert!(matches!(error, Error::Trace { line: 3, .. }), "{bad}: {error}");
        }
    }
}
