//! A spreadsheet takes a reference such as `000123` or `1-2` for a number or a date, and saves it as
//! `123` or `2-Jan`. That is another reference, and would be paid again.

use std::collections::HashSet;
use std::sync::LazyLock;
use std::time::SystemTime;

use tidewater_connector::{Spellings, Store};
use tidewater_protocol::{Digest, Leg, codec};

use super::numbers::{Mark, are_digits};
use super::sheet::Row;
use super::{dates, report};

/// A spreadsheet keeps this many digits of a number, and writes zeros for the rest.
const KEPT_DIGITS: usize = 15;

static YEAR: LazyLock<u32> = LazyLock::new(|| {
    humantime::format_rfc3339(SystemTime::now()).to_string()[..4].parse().expect("it is a year")
});

/// Whether it is like `1.23457E+11`.
pub fn is_rounded(reference: &str) -> bool {
    reference.split_once(['E', 'e']).is_some_and(|(digits, exponent)| {
        reference.contains(['.', ',', '+'])
            && !numbers_in(digits).is_empty()
            && are_digits(exponent.trim_start_matches(['+', '-']))
    })
}

/// What a spreadsheet could make of a reference. To it, a date is a number too.
struct Values {
    /// What it could be taken for.
    own: Vec<String>,
    /// Those, and what they could turn into by rounding or in another year.
    later: Vec<String>,
    /// What it could have been made from.
    earlier: Vec<String>,
}

impl Values {
    fn of(reference: &str, year: u32) -> Self {
        let numbers = numbers_in(reference);
        let with_days = |year, any_language| -> Vec<_> {
            let days = dates::days(reference, year, any_language);
            days.iter().map(u64::to_string).chain(numbers.iter().cloned()).collect()
        };
        let (own, mut later) = (with_days(year, false), with_days(year + 1, false));
        later.extend(numbers.iter().flat_map(|it| shortenings(it)).chain(own.clone()));
        Self { own, later, earlier: with_days(year, true) }
    }
}

/// Whether `new` could be what became of `old`, if both could stand for `value`.
fn is_respelling(old: &str, new: &str, value: &String) -> bool {
    old != new && (numbers_in(new).contains(value) || !dates::are_of_one_series(old, new))
}

/// Whether a spreadsheet could have made this reference of another.
pub fn could_be_one(reference: &str) -> bool {
    !Values::of(reference, *YEAR).earlier.is_empty()
}

/// A paid reference, under each name by which a respelling of it would be looked up.
pub fn names(leg: Leg, reference: &str) -> impl Iterator<Item = (Digest, String)> {
    let values = Values::of(reference, *YEAR).later.into_iter();
    values.map(move |value| (name_of(leg, &value), reference.into()))
}

fn name_of(leg: Leg, value: &str) -> Digest {
    Digest::sha256(&codec::encode(&(leg, value)))
}

/// Fails if an `unpaid` row repeats the payee and the amount of one that was seen before, and its reference is
/// the same value in another spelling. Otherwise it gives the spellings to keep before paying.
pub async fn check(rows: &[Row], unpaid: &[&Row], store: &Store) -> anyhow::Result<Spellings> {
    let year = *YEAR;
    let present: HashSet<_> = rows.iter().map(|it| &it.reference).collect();
    let rows = rows.iter().map(|it| (it, Values::of(&it.reference, year)));
    let rows: Vec<_> = rows.filter(|it| !it.1.earlier.is_empty()).collect();
    let name = |row: &Row, value: &str| name_of(row.leg, value);
    let names = rows.iter().flat_map(|(row, values)| values.earlier.iter().map(|it| name(row, it)));
    let mut seen = store.spellings(&Vec::from_iter(names)).await?;
    let stored: HashSet<_> = seen.keys().copied().collect();

    // The file's own rows count as seen, so that one which has passed once passes again.
    let own = rows.iter().map(|(row, values)| (row, &values.own));
    for (row, values) in own.chain(rows.iter().map(|(row, values)| (row, &values.later))) {
        for value in values {
            seen.entry(name(row, value)).or_insert_with(|| row.reference.clone());
        }
    }
    let unpaid: HashSet<_> = unpaid.iter().map(|it| it.line).collect();
    let unpaid = rows.iter().filter(|it| unpaid.contains(&it.0.line));
    let faults = unpaid.filter_map(|(row @ Row { line, reference, .. }, values)| {
        let mut olds = values.earlier.iter().filter_map(|it| Some((seen.get(&name(row, it))?, it)));
        // In a run of long numbers, every tenth is what its neighbours would be shortened to.
        let (old, _) = olds.find(|(old, value)| {
            is_respelling(old, reference, value)
                && (!present.contains(old) || Values::of(old, year).own.contains(value))
        })?;
        let advice =
            "a spreadsheet may have changed it; restore it, and format that column as text";
        Some((*line, format!("the reference {reference} was {old} before: {advice}")))
    });
    report(faults.collect())?;
    let mut named = Vec::from_iter(seen.into_iter().filter(|it| !stored.contains(&it.0)));
    named.sort_by_key(|it| it.0.0);
    Ok(Spellings { named, ..Default::default() })
}

fn numbers_in(reference: &str) -> Vec<String> {
    let bare =
        reference.trim_matches(['\'', '"', '=', '+', '-', '(', ')', '%', '$', '€', '£', ' ']);
    let scientific =
        bare.parse::<f64>().ok().filter(|it| it.is_finite() && bare.contains(['E', 'e']));
    let readings =
        [Mark::Point.read(bare), Mark::Comma.read(bare), scientific.map(|it| it.to_string())];
    let mut numbers: Vec<_> = readings.into_iter().flatten().collect();
    numbers.dedup();
    numbers
}

/// A long number cut off, and rounded.
fn shortenings(digits: &str) -> Vec<String> {
    let (Ok(number), lost @ 1..) =
        (digits.parse::<u128>(), digits.len().saturating_sub(KEPT_DIGITS))
    else {
        return Vec::new();
    };
    let unit = 10_u128.pow(lost as u32);
    [number, number.saturating_add(unit / 2)].map(|it| (it - it % unit).to_string()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_noticed(change: &str) -> bool {
        let (old, new) = change.split_once(" > ").unwrap();
        let (later, earlier) = (Values::of(old, 2027).later, Values::of(new, 2027).earlier);
        is_rounded(new)
            || earlier.iter().any(|it| later.contains(it) && is_respelling(old, new, it))
    }

    #[test]
    fn what_spreadsheets_make_of_a_reference_is_noticed() {
        let changes = "1-2 > 2-Jan|1-2 > 01. Feb|1/2 > 01-févr|1-2 > 01.фев|1-2 > 1月2日|1.2 > 01.02.2028|\
            2027-01 > Jan-27|12/2027 > 01/12/2027|3-4512 > Mar-12|SEPT2 > 2-Sep|Mai-27 > Mai 27|\
            JAN-2027 > Jan-27|2027-01-05 > 1/5/2027|2027-01-05 > 05.01.27|2027-01-05 > 46392|\
            01/05/27 > 1/5/2027|2027-01-05T10:30:15 > 1/5/2027 10:30|12:30 > 12:30:00 PM|\
            007 > 7|1.10 > 1.1|1.250 > 1250|12E3 > 12000|12E-3 > 1.20E-02|123456789012 > 1,23E11";
        changes.split('|').for_each(|it| assert!(is_noticed(it), "{it}"));
    }

    #[test]
    fn the_next_reference_of_a_series_is_not() {
        let changes = "1-2 > 2-1|1-1 > 1-27|2027-01 > 2027-02|2027-1 > 2127-1|Jan-27 > Feb-27|\
            Jan-27 > sty-27|1/02/2027 > 2/01/2027|INV-1 > INV-27|MARIA-1 > MARIO-1|1-2 > INV-2|\
            2027-01-05 10:30 > 2027-01-05 10:31|123 > 124|12345678901234567 > 12345678901234568|1 > 12e45";
        changes.split('|').for_each(|it| assert!(!is_noticed(it), "{it}"));
    }
}
