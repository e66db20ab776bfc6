//! Reads a file of payments as spreadsheets save it. No row that could be a payment is passed over.

use std::collections::HashMap;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use csv::StringRecord;
use tidewater_connector::{Instruction, Payee};
use tidewater_protocol::{
    Action, Committee, Currency, Leg, Order, Reference, Signatory, Timestamp, WalletId,
};

use super::numbers::{Amounts, Mark, is_rounded};
use super::report;

/// The first three are required.
const COLUMNS: [&str; 5] = ["to", "amount", "reference", "currency", "memo"];

/// How to read a file, as the command's options say.
#[derive(Args, Default)]
#[command(about = None, long_about = None)]
pub struct Layout {
    /// The currency, if the file has no such column, and the wallet has had any but USD.
    #[arg(long)]
    pub currency: Option<Currency>,
    /// What stands before the decimals. It is needed only for an amount such as 1,250.
    #[arg(long, value_name = "MARK")]
    decimal: Option<Mark>,
    /// Columns that are only for people, such as `name`.
    #[arg(long, value_name = "COLUMN", value_delimiter = ',')]
    ignore: Vec<String>,
}

/// Neither the file nor the layout names a currency.
#[derive(Debug, thiserror::Error)]
#[error("it has no column `currency`")]
pub struct NoCurrency;

/// One payment.
pub struct Row {
    /// The number of its first line, from 1.
    pub line: usize,
    /// The payee, as the file has it.
    pub to: String,
    /// The reference, as the file has it.
    pub reference: String,
    /// What it moves.
    pub leg: Leg,
    /// What to give the payer.
    pub instruction: Instruction,
}

struct Header {
    separator: u8,
    names: Vec<String>,
    /// Where each of the [`COLUMNS`] is.
    places: [Option<usize>; 5],
}

impl Layout {
    /// All the payments in the file, or else its faults.
    pub fn read(
        &self,
        bytes: &[u8],
        from: WalletId,
        committee: &Committee,
    ) -> anyhow::Result<Vec<Row>> {
        let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n");
        if let Some(index) = text.lines().position(|it| it.contains(char::REPLACEMENT_CHARACTER)) {
            bail!("row {} is not Unicode; save the file as \"CSV UTF-8\"", index + 1);
        }
        ensure!(!text.trim().is_empty(), "it is empty");
        let (first, header) = (*b",;\t|")
            .into_iter()
            .find_map(|mark| {
                records(&text, mark).find_map(|(line, it, _)| Some((line, Header::of(&it, mark)?)))
            })
            .context("no row names the columns `to`, `amount` and `reference`")?;
        self.check(&header).with_context(|| format!("row {first}"))?;
        ensure!(
            self.currency.is_some() || header.names.iter().any(|it| it == "currency"),
            NoCurrency
        );

        let (mut rows, mut faults) = (Vec::new(), Vec::new());
        let (mut amounts, mut lines) = (Amounts::new(self.decimal), HashMap::new());
        for (line, cells, typed) in records(&text, header.separator) {
            if line > first {
                let row = header.check_quotes(&cells, typed).and_then(|()| {
                    self.row(line, &header, &cells, &mut amounts, (from, committee))
                });
                match row {
                    Ok(row) => match lines.insert(row.instruction.reference, line) {
                        Some(other) => {
                            faults.push((line, format!("row {other} has the same reference")))
                        }
                        None => rows.push(row),
                    },
                    Err(fault) => faults.push((line, format!("{fault:#}"))),
                }
            } else if cells.iter().any(|it| it.parse::<Payee>().is_ok_and(|it| it.wallet != from)) {
                faults.push((line, "it has an address, but is above the columns' names".into()));
            }
        }
        report(faults)?;
        ensure!(!rows.is_empty(), "it has no payments below row {first}");
        Ok(rows)
    }

    /// A misspelled `currency` must not pass for a file without that column.
    fn check(&self, Header { names, .. }: &Header) -> anyhow::Result<()> {
        for (place, name) in names.iter().enumerate().filter(|it| !it.1.is_empty()) {
            let is_ignored = self.ignore.iter().any(|it| it.trim().to_lowercase() == *name);
            if COLUMNS.contains(&name.as_str()) {
                ensure!(!names[..place].contains(name), "there are two columns `{name}`");
                ensure!(!is_ignored, "the column `{name}` cannot be ignored; delete it");
            } else {
                let known = COLUMNS.join(", ");
                ensure!(
                    is_ignored,
                    "the column {name:?} is none of {known}; rename it, or add `--ignore {name:?}`"
                );
            }
        }
        Ok(())
    }

    fn row(
        &self,
        line: usize,
        header: &Header,
        cells: &StringRecord,
        amounts: &mut Amounts,
        (from, committee): (WalletId, &Committee),
    ) -> anyhow::Result<Row> {
        let [to, amount, name, currency, memo] = header.pick(cells)?;
        let payee: Payee = to.parse().map_err(|why| anyhow!("{to:?} is no address: {why}"))?;
        let currency = match currency {
            "" => self.currency.expect("the header has been checked"),
            code => code
                .to_uppercase()
                .parse()
                .ok()
                .with_context(|| format!("{code:?} is no currency"))?,
        };
        ensure!(
            self.currency.is_none_or(|it| it == currency),
            "{currency} is not what --currency says"
        );
        let rules = committee
            .currency(currency)
            .with_context(|| format!("this network has no currency {currency}"))?;
        let amount = rules
            .parse_amount(&amounts.read(amount)?)
            .with_context(|| format!("{amount} is not an amount of {currency}"))?;
        let reference = Reference::from_text(name)
            .with_context(|| format!("{name:?} is no reference: {}", Reference::FAULTS))?;
        ensure!(
            !is_rounded(name),
            "a spreadsheet has rounded the reference to {name}; format that column as text"
        );

        let leg = Leg { from, to: payee.wallet, currency, amount };
        let (action, memo) = (Action::Pay { legs: vec![leg] }, payee.memo(memo.into()));
        let (network, signers) = (committee.network(), vec![Signatory::first_key_of(from)]);
        let order = Order {
            network,
            reference,
            deadline: Timestamp(0),
            signers,
            action,
            claims: Vec::new(),
            text: Vec::new(),
            memo: memo.into(),
        };
        tidewater_client::unsigned(&order)?.check_fields(committee)?;
        let (text, Order { action, memo, .. }) = (Reference::text_to_carry(name).into(), order);
        let instruction = Instruction { wallet: from, reference, text, action, memo };
        Ok(Row { line, to: to.into(), reference: name.into(), leg, instruction })
    }
}

impl Header {
    fn of(cells: &StringRecord, separator: u8) -> Option<Self> {
        let names: Vec<_> = cells.iter().map(str::to_lowercase).collect();
        let places = COLUMNS.map(|column| names.iter().position(|it| it == column));
        places[..3].iter().all(Option::is_some).then_some(Self { separator, names, places })
    }

    /// A quote that is not closed makes one row of several lines, each of which has its own payee.
    fn check_quotes(&self, cells: &StringRecord, typed: &str) -> anyhow::Result<()> {
        let is_payee = |text: &str| text.trim().parse::<Payee>().is_ok();
        let has_payee = |text: &str| text.split([self.separator as char, '"', '\n']).any(is_payee);
        ensure!(
            !typed.trim().contains('\n')
                || typed.lines().filter(|it| has_payee(it)).count() <= 1
                || cells.iter().all(|it| is_payee(it) || !has_payee(it)),
            "a quote that is not closed hides the next row"
        );
        // Only quotes let a separator into a cell, and sound ones enclose all of that cell.
        let mut quoted = cells.iter().filter(|it| it.contains(self.separator as char));
        ensure!(
            quoted.all(|it| typed.contains(&it.replace('"', "\"\""))),
            "a quote that is not closed joins two cells"
        );
        Ok(())
    }

    /// A row's cells, in the order of the [`COLUMNS`].
    fn pick<'a>(&self, cells: &'a StringRecord) -> anyhow::Result<[&'a str; 5]> {
        ensure!(
            cells.len() == self.names.len(),
            "it has {} cells, and the row of the columns' names has {}; give every row all its \
            cells, put quotes around a cell that has a {:?}, and delete totals and notes",
            cells.len(),
            self.names.len(),
            self.separator as char
        );
        let picked = self.places.map(|place| place.map_or("", |it| &cells[it]));
        for (place, text) in cells.iter().enumerate().filter(|it| !it.1.is_empty()) {
            let has_name = !self.names[place].is_empty();
            ensure!(has_name, "{text:?} is in column {}, which has no name", place + 1);
        }
        for ((column, place), text) in COLUMNS.iter().zip(self.places).zip(picked).take(4) {
            ensure!(
                place.is_none() || !text.is_empty(),
                "its `{column}` is empty; if it is a total or a note, delete it"
            );
        }
        Ok(picked)
    }
}

/// The rows that are not empty, each with the number of its first line, and as it stands in the text.
fn records(text: &str, separator: u8) -> impl Iterator<Item = (usize, StringRecord, &str)> {
    let mut format = csv::ReaderBuilder::new();
    format.has_headers(false).flexible(true).trim(csv::Trim::All).delimiter(separator);
    let mut reader = format.from_reader(text.as_bytes());
    let all = std::iter::from_fn(move || {
        let cells = reader.records().next()?.expect("it is text in memory");
        let start = cells.position().expect("it was read");
        let typed = &text[start.byte() as usize..reader.position().byte() as usize];
        // The reader's position is before the empty lines that it has skipped.
        let skipped = typed.bytes().take_while(|&it| it == b'\n').count();
        Some((start.line() as usize + skipped, cells, typed))
    });
    all.filter(|it| !it.1.as_slice().is_empty())
}
