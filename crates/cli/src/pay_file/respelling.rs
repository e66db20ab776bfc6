//! A spreadsheet takes a reference such as `000123` for a number, and saves it as `123`. That is
//! another reference, and would be paid again.

use std::collections::{HashMap, HashSet};

use tidewater_connector::Store;
use tidewater_protocol::{Digest, codec};

use super::numbers::{Mark, are_digits};
use super::report;
use super::sheet::Row;

/// A spreadsheet keeps this many digits of a number, and writes zeros for the rest.
const KEPT_DIGITS: usize = 15;

/// Whether it is like `1.23457E+11`.
pub fn is_rounded(reference: &str) -> bool {
    let parts = reference.split_once("E+").or_else(|| reference.split_once("e+"));
    parts.is_some_and(|(digits, exponent)| number_in(digits).is_some() && are_digits(exponent))
}

/// Fails if a row repeats the payee and the amount of one that was seen before, and its reference is
/// the same number in another spelling. Otherwise it gives the spellings to keep before paying.
pub async fn check(rows: &[Row], store: &Store) -> anyhow::Result<Vec<(Digest, String)>> {
    let numbered: Vec<_> =
        rows.iter().filter_map(|it| Some((it, number_in(&it.reference)?))).collect();
    let name = |row: &Row, number: &str| Digest::sha256(&codec::encode(&(row.leg, number)));
    let names: Vec<_> = numbered.iter().map(|(row, number)| name(row, number)).collect();
    let present: HashSet<_> = rows.iter().map(|it| &it.reference).collect();
    let (mut spellings, mut shortened, mut faults) = (HashMap::new(), Vec::new(), Vec::new());
    for (((row, number), &own), seen) in
        numbered.iter().zip(&names).zip(store.spellings(&names).await?)
    {
        // In a run of long numbers, every tenth is what its neighbours would be shortened to.
        let seen =
            seen.filter(|it| !present.contains(it) || number_in(it).as_ref() == Some(number));
        let first =
            spellings.entry(own).or_insert_with(|| seen.unwrap_or_else(|| row.reference.clone()));
        if *first != row.reference {
            let advice =
                "a spreadsheet may have changed it; restore it, and format that column as text";
            faults.push((
                row.line,
                format!("the reference {} was {first} before: {advice}", row.reference),
            ));
        }
        shortened
            .extend(shortenings(number).iter().map(|it| (name(row, it), row.reference.clone())));
    }
    report(faults)?;
    let mut all: Vec<_> = spellings.into_iter().chain(shortened).collect();
    all.sort_by_key(|it| it.0.0);
    Ok(all)
}

fn number_in(reference: &str) -> Option<String> {
    let bare = reference.trim_matches(['\'', '"', '=', '+']);
    Mark::Point.read(bare).or_else(|| Mark::Comma.read(bare))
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
