//! Reads a file of payments as spreadsheets save it. No row that could be a payment is passed over.

use std::collections::HashMap;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use csv::StringRecord;
use tidewater_connector::{Instruction, Payee};
use tidewater_protocol::{
    Action, Committee, Currency, Leg, Order, Reference, Signatory, Timestamp, WalletId,
};

use super::numbers::{Amounts, Mark, are_digits};
use super::{report, respelling};

/// The first three are required.
const COLUMNS: [&str; 5] = ["to", "amount", "reference", "currency", "memo"];

/// How to read a file, as the command's options say.
#[derive(Args, Default)]
#[command(about = None, long_about = None)]
pub struct Layout {
    /// The currency, if the file has no such column [default: USD].
    #[arg(long)]
    currency: Option<Currency>,
    /// What stands before the decimals. It is needed only for an amount such as 1,250.
    #[arg(long, value_name = "MARK")]
    decimal: Option<Mark>,
    /// Columns that are only for people, such as `name`.
    #[arg(long, value_name = "COLUMN", value_delimiter = ',')]
    ignore: Vec<String>,
}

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

impl Row {
    /// Who gets it: a wallet, or one of its customers.
    pub fn payee(&self) -> Payee {
        Payee::of(self.leg.to, &self.instruction.memo)
    }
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

        let (mut rows, mut faults) = (Vec::new(), Vec::new());
        let (mut amounts, mut lines) = (Amounts::new(self.decimal), HashMap::new());
        for (line, cells, typed) in records(&text, header.separator) {
            if line > first {
                let row = (header.check_quotes(&cells, typed))
                    .and_then(|()| header.check_commas(&cells, typed))
                    .and_then(|()| {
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

    /// A misspelled `currency` must not make the file pay in dollars.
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
            "" => self.currency.unwrap_or(Currency::USD),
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
            !respelling::is_rounded(name),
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
            memo: memo.into(),
            claims: Vec::new(),
            text: Vec::new(),
        };
        tidewater_client::unsigned(&order)?.check_fields(committee)?;
        let instruction =
            Instruction { wallet: from, reference, action: order.action, memo: order.memo };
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

    /// A separator in a cell, typed without quotes, makes two cells of it. A row may leave out its last
    /// cells, so its length proves nothing. Fails if it also has an amount with two such cells joined.
    fn check_commas(&self, cells: &StringRecord, typed: &str) -> anyhow::Result<()> {
        let [Some(to), Some(place), Some(reference), currency, _] = self.places else {
            return Ok(());
        };
        let cell = |place: usize| cells.get(place).unwrap_or_default();
        let (amount, next) = (cell(place), cell(place + 1));
        let separator = self.separator as char;
        let touch = |one, other| separator == ',' && typed.contains(&format!("{one},{other}"));
        // Whether the row is sound if this cell has swallowed so many commas.
        let can_shift = |first: usize, commas: usize| {
            let moved = |it: usize| cell(if it > first { it + commas } else { it });
            moved(to).parse::<Payee>().is_ok()
                && !moved(reference).is_empty()
                && currency.is_none_or(|it| moved(it).to_uppercase().parse::<Currency>().is_ok())
        };
        // As in `1,250.00 EUR for Q1`, `12,5 zł` and `1,250.-`.
        let rest = next
            .split(' ')
            .next()
            .unwrap_or(next)
            .trim_end_matches(|it: char| !it.is_ascii_digit());
        let joined = format!("{amount},{rest}");
        let is_number = Mark::Point.read(&joined).is_some()
            || (rest.len() <= 3 && Mark::Comma.read(&joined).is_some());
        ensure!(
            !(is_number && touch(amount, next) && can_shift(place, 1)),
            "the amount could be {amount} or {joined}; write it with a decimal point and no comma"
        );
        // A text before the amount may have commas too. What then stands in its place is a whole number, or
        // is spaced unlike the address, or makes the row too long.
        let is_spaced = |it: usize| typed.contains(&format!("{}{separator} ", cell(it)));
        let is_misshapen = || {
            (place > 0 && is_spaced(place - 1) && !is_spaced(to)) || cells.len() > self.names.len()
        };
        let is_text = |&it: &usize| {
            it != to && Some(it) != currency && !typed.contains(&format!("\"{}\"", cell(it)))
        };
        // With two of those signs, or in a date, no words around a later number make it a memo.
        let is_split = || {
            are_digits(amount)
                && (is_misshapen() || (place > 0 && is_date(cell(place - 1), amount)))
        };
        let mut numbers = (place + 1..cells.len()).filter(|&it| {
            could_be_amount(cell(it))
                || (cell(it).contains(|it: char| it.is_ascii_digit()) && is_split())
        });
        let other =
            numbers.find(|it| (0..place).filter(is_text).any(|text| can_shift(text, it - place)));
        if let Some(other) = other.map(cell) {
            ensure!(
                !are_digits(amount) && !is_misshapen(),
                "the amount could be {amount} or {other}; write it with its decimals, and quote a cell that has a {separator:?}"
            );
            // As in `Rest of 1,250.00`.
            let before = cell(place - 1);
            let is_the_end_of_a_sum = before.rsplit_once(' ').is_some_and(|(_, word)| {
                let thousands = word.trim_start_matches(|it: char| !it.is_alphanumeric());
                Mark::Point.read(&format!("{thousands},{amount}")).is_some()
            });
            ensure!(
                !(is_the_end_of_a_sum && touch(before, amount)),
                "the amount could be {amount} or {other}; quote the text before it, or put the amounts before the texts"
            );
        }
        Ok(())
    }

    /// A row's cells, in the order of the [`COLUMNS`].
    fn pick<'a>(&self, cells: &'a StringRecord) -> anyhow::Result<[&'a str; 5]> {
        let cell = |place: Option<usize>| place.and_then(|it| cells.get(it)).unwrap_or_default();
        let picked = self.places.map(cell);
        for (place, text) in cells.iter().enumerate().filter(|it| !it.1.is_empty()) {
            let has_name = self.names.get(place).is_some_and(|it| !it.is_empty());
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

/// As `Rent Jan 15` and `2027` are.
fn is_date(text: &str, year: &str) -> bool {
    let day = text.rsplit_once(' ').and_then(|it| it.1.parse::<u8>().ok());
    matches!((day, year.parse()), (Some(1..=31), Ok(2001..=2099_u16)))
}

/// As `950`, `$950`, `USD 950` and `950.00 dollars` could, but not `rent 01.2027`.
fn could_be_amount(cell: &str) -> bool {
    let number = cell.trim_matches(|it: char| !it.is_ascii_digit());
    let rest = cell.replace(number, "").replace(char::is_whitespace, "");
    let is_code = rest.parse::<Currency>().is_ok() && !respelling::is_label(&rest);
    let is_symbol = (rest.chars().count() <= 3 && !rest.is_ascii())
        || (rest.chars().count() <= 5
            && rest.contains(|it: char| it == '$' || !(it.is_ascii() || it.is_alphabetic())));
    let prefix = cell.chars().take_while(|it| !it.is_ascii_digit());
    let has_cents = number.rsplit_once(['.', ',']).is_some_and(|it| it.1.len() == 2)
        && prefix.filter(|it| it.is_alphabetic()).count() <= 3;
    (matches!(&*rest, "" | "+" | ".-") || has_cents || is_code || is_symbol)
        && Mark::Point.read(number).or_else(|| Mark::Comma.read(number)).is_some()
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
