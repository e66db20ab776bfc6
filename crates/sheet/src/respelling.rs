//! Tells when two references are surely not one that a spreadsheet has saved in two ways.
//!
//! A spreadsheet takes `000123` or `1-2` for a value, and saves it as `123` or `2-Jan`. An encoding
//! turns `ЗП-1` into `??-1`. The ways have no end, so they are not listed. Any two references could
//! be one, unless they are told apart in one of two ways:
//!
//! - One is a [label](is_label), such as `INV-7`, and the other has other numbers or letters. That is
//!   not enough if both have the shape of a date, whose month may be in any language.
//! - They are two of one *series*, such as `123` and `124`, or `2027-01` and `2027-02`.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use super::months::Dates;
use super::numbers::{Mark, are_digits};

/// A spreadsheet keeps this many digits of a number.
const KEPT_DIGITS: u32 = 15;
/// From this length on it shows a number as `1.23457E+11`.
const SHORTENED_FROM_DIGITS: u32 = 12;
/// How many digits it then shows, as the column's width allows.
const SHOWN_DIGITS: RangeInclusive<u32> = 1..=6;
/// The numbers that are taken for a year, which may lose its century.
const YEARS: RangeInclusive<u128> = 1900..=2099;

/// The months and currencies of 40 languages, from Unicode's CLDR and without accents, and the truth
/// values. A word too many only costs the user a confirmation.
static VALUE_WORDS: LazyLock<HashSet<&str>> =
    LazyLock::new(|| include_str!("words/values.txt").split_whitespace().collect());
/// What else a date has when it is written out, with spaces.
static WEEKDAYS: LazyLock<HashSet<&str>> =
    LazyLock::new(|| include_str!("words/weekdays.txt").split_whitespace().collect());

/// Whether it is like `1.23457E+11`.
pub(crate) fn is_rounded(reference: &str) -> bool {
    reference.split_once(['E', 'e']).is_some_and(|(digits, exponent)| {
        reference.contains(['.', ',', '+'])
            && is_number(digits.trim_start_matches('-'))
            && are_digits(exponent.trim_start_matches(['+', '-']))
    })
}

/// Whether it is ASCII, with a word that no value is known to have. A spreadsheet changes it only if
/// that word is a month.
pub fn is_label(text: &str) -> bool {
    let is_telling = |word: &str| {
        let small = word.to_ascii_lowercase();
        // A short word after a number may be a value's, as in `12E3` and `10 AM`.
        (word.len() > 2 || text.starts_with(word))
            && !VALUE_WORDS.contains(&*small)
            && !(text.contains(' ') && WEEKDAYS.contains(&*small))
    };
    // These letters stand for currencies, but not before a hyphen.
    let is_prefix = text.starts_with(['K', 'L', 'P', 'Q', 'S']) && text[1..].starts_with('-');
    let is_letter = text.len() == 1 && !are_digits(text);
    text.is_ascii()
        && !text.contains('?')
        && text.starts_with(char::is_alphanumeric)
        && (words(text).any(is_telling) || is_prefix || is_letter || is_uuid(text))
}

/// Whether it could be a reference of over 16 bytes, of which the ledger has only the hash. A label
/// can be one only with other capitals, or without its accents.
pub fn could_be_long(text: &str) -> bool {
    !is_label(text) || (!is_uuid(text) && text.len() + letters(text).len() > 16)
}

/// References, among which one can be found that another is not told apart from.
#[derive(Default)]
pub struct References<'a> {
    by_parts: HashMap<Parts<'a>, &'a str>,
    labels: HashMap<Vec<&'a str>, Vec<&'a str>>,
    others: HashMap<Vec<&'a str>, Vec<&'a str>>,
    /// One reference of each series, and one of those that are of none.
    series: HashMap<Option<String>, &'a str>,
    places: HashMap<Vec<u128>, &'a str>,
    roundings: HashMap<Vec<u128>, &'a str>,
    dates: Dates<'a>,
}

impl<'a> References<'a> {
    /// Adds one.
    pub fn insert(&mut self, text: &'a str) {
        if is_label(text) {
            self.by_parts.insert(parts(text), text);
            self.labels.entry(numbers(text)).or_default().push(text);
            return self.dates.insert_label(text);
        }
        self.dates.insert_value(text);
        self.others.entry(numbers(text)).or_default().push(text);
        self.series.insert(series(text), text);
        let (place, roundings) = place(text);
        self.places.insert(place, text);
        self.roundings.extend(roundings.into_iter().map(|it| (it, text)));
    }

    /// One that could be the same reference as `text`.
    pub fn like(&self, text: &'a str) -> Option<&'a str> {
        let among = |all: &HashMap<_, Vec<&'a str>>, fits: &dyn Fn(&str) -> bool| {
            all.get(&numbers(text))?.iter().copied().find(|it| fits(it))
        };
        if is_label(text) {
            let label =
                self.by_parts.get(&parts(text)).copied().or_else(|| self.dates.like_label(text));
            return label.or_else(|| among(&self.others, &|it| has_letters_of(text, it)));
        }
        let (own, (place, roundings)) = (series(text), place(text));
        let in_its_place = (self.places.get(&place).or(self.roundings.get(&place)))
            .or_else(|| roundings.iter().find_map(|it| self.places.get(it)));
        let of_another = || self.series.iter().find(|it| own.is_none() || *it.0 != own);
        (in_its_place.or_else(|| Some(of_another()?.1)).copied())
            .or_else(|| among(&self.labels, &|it| has_letters_of(it, text)))
            .or_else(|| self.dates.like_value(text))
    }
}

type Parts<'a> = (String, Vec<&'a str>);

/// What is left without capitals, punctuation and leading zeros.
pub fn parts(text: &str) -> Parts<'_> {
    (
        text.to_lowercase().replace(|it: char| it.is_ascii() && !it.is_alphabetic(), ""),
        numbers(text),
    )
}

/// What all of its series have in common. A time of day or a fraction has none, since it may come
/// back in the same form with other numbers: `25:30` as `01:30`.
fn series(text: &str) -> Option<String> {
    let runs = Vec::from_iter(digit_runs(text));
    let is_year = |it: &&str| it.parse().is_ok_and(|it| YEARS.contains(&it));
    let is_date = runs.len() >= 3 && runs.iter().any(is_year);
    let fraction = split_fraction(text).1;
    // It may have been rounded up to the next second.
    if runs.is_empty()
        || fraction.parse() == Ok(0_u8)
        || !is_date && (text.contains(':') || text.contains(' ') && text.contains('/'))
    {
        return None;
    }
    let form = form(text);
    Some(match runs[..] {
        // With fewer decimals it may have been rounded.
        [_, .., decimals] if is_number(bare(text)) => format!("{form}\n{}", decimals.len()),
        _ if is_date => format!("{}\ndate {}", form.replace(['/', '.'], "-"), fraction.len()),
        _ => form,
    })
}

/// With a 0 for each number.
pub(crate) fn form(text: &str) -> String {
    let mut form =
        Vec::from_iter(text.chars().map(|it| if it.is_ascii_digit() { '0' } else { it }));
    form.dedup_by(|a, b| (*a, *b) == ('0', '0'));
    String::from_iter(form)
}

/// What sets it apart in its series, and what that could become by rounding. A date's numbers may
/// come in any order.
fn place(text: &str) -> (Vec<u128>, Vec<Vec<u128>>) {
    let value = |digits: &str| digits.parse().unwrap_or(u128::MAX);
    let whole = value(&String::from_iter(digit_runs(text)));
    let length = whole.checked_ilog10().map_or(0, |it| it + 1);
    if length >= SHORTENED_FROM_DIGITS && is_number(bare(text)) {
        let unit = |kept| 10_u128.pow(length.saturating_sub(kept));
        let down = |kept| whole - whole % unit(kept);
        let both = |kept| [vec![down(kept)], vec![down(kept).saturating_add(unit(kept))]];
        let shorter = SHOWN_DIGITS.chain([KEPT_DIGITS]).filter(|&kept| kept < length);
        return (vec![down(KEPT_DIGITS)], shorter.flat_map(both).collect());
    }
    let shorten = |it| if YEARS.contains(&it) && !are_digits(text) { it % 100 } else { it };
    let mut all = Vec::from_iter(
        split_fraction(text).0.into_iter().flat_map(digit_runs).map(value).map(shorten),
    );
    all.sort_unstable();
    (all, Vec::new())
}

/// What stands around a time's fraction of a second, and that fraction. A spreadsheet rounds or pads it.
fn split_fraction(text: &str) -> ([&str; 2], &str) {
    let time = text.find(':').unwrap_or(text.len());
    let Some(mark) = text[time..].find(['.', ',']) else { return ([text, ""], "") };
    let (before, rest) = text.split_at(time + mark + 1);
    let (fraction, after) =
        rest.split_at(rest.find(|it: char| !it.is_ascii_digit()).unwrap_or(rest.len()));
    ([before, after], fraction)
}

/// An encoding keeps the letters of ASCII, and may make more of those with accents.
fn has_letters_of(label: &str, other: &str) -> bool {
    let all = letters(label);
    let mut rest = all.chars();
    letters(other).chars().all(|letter| rest.any(|it| it == letter))
}

pub(crate) fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphabetic()).filter(|it| !it.is_empty())
}

fn letters(text: &str) -> String {
    String::from_iter(words(text)).to_ascii_lowercase()
}

pub(crate) fn digit_runs(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty())
}

fn numbers(text: &str) -> Vec<&str> {
    digit_runs(text).map(|it| it.trim_start_matches('0')).collect()
}

/// From its first digit to its last.
fn bare(text: &str) -> &str {
    text.trim_matches(|it: char| !it.is_ascii_digit())
}

fn is_number(text: &str) -> bool {
    Mark::Point.read(text).or_else(|| Mark::Comma.read(text)).is_some()
}

fn is_uuid(text: &str) -> bool {
    let digits = text.replace('-', "");
    digits.len() == 32 && digits.bytes().all(|it| it.is_ascii_hexdigit()) && letters(text).len() > 1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Either may have been paid first.
    fn could_be_one(pair: &str) -> [bool; 2] {
        let (one, other) = pair.split_once(" > ").unwrap();
        [(one, other), (other, one)].map(|(paid, new)| {
            let mut all = References::default();
            all.insert(paid);
            all.like(new).is_some()
        })
    }

    #[test]
    fn what_spreadsheets_make_of_a_reference_is_noticed() {
        let changes = "1-2 > 2-Jan|1-2 > 01. Feb|1/2 > 01-févr|1-2 > 01.фев|1-2 > 1月2日|1.2 > 01.02.2028|\
            2027-01 > Jan-27|12/2027 > 01/12/2027|3-4512 > Mar-12|SEPT2 > 2-Sep|Mai-27 > Mai 27|\
            JAN-2027 > Jan-27|2027-01-05 > 1/5/2027|2027-01-05 > 05.01.27|2027-01-05 > 46392|\
            01/05/27 > 1/5/2027|2027-01-05T10:30:15 > 1/5/2027 10:30|12:30 > 12:30:00 PM|\
            007 > 7|1.10 > 1.1|1.250 > 1250|12E3 > 12000|12E-3 > 1.20E-02|123456789012 > 1,23E11|\
            2027/01/15 > 1/15/2027|2027-04-15 > 15-4-2027|2027-01 > 01-2027|27-01-15 > 2015-01-27|\
            20270115.093012 > 20270115.09|1799452800.123456 > 1799452800.12346|01/02/2027 > 2/1/2027|\
            1799452800.123456 > 1799452800.123460|12345678901234567 > 12345678901234568|\
            12345678901234567 > 12345678901234600|123456789012 > 123457000000|ЗП-001 > ??-001|\
            ЗП-002 > Р—Рџ-002|MÜLLER-01 > M√úLLER-01|MÜLLER-01 > MULLER-01|1 1/2 > 1.5|1 2/4 > 1 1/2|\
            5% > 0.05|10 AM > 10:00 AM|25:30 > 01:30|true > WAHR|Jan-27 > sty-27|1-2 > 2.I|R123 > R 123.00|\
            2027-01-15 > 15/1/2570|2027-01-15 > Friday, January 15, 2027|-A > #NAME?|=1+1 > 2|\
            2027-01-15 10:30:15.123456 > 2027/01/15 10:30:15.123|2027-01-15 1:2:3.1234 > 2027-01-15 1:2:3.1230|\
            2027-01-15 1:2:3.9999 > 2027-01-15 1:2:4.0000|\
            2027-01 > kohi-27|1-2 > 2-Kohi|1-2 > Kohi-02|\
            kohi-2027 > kohi-27|kohitatea 2027 > 01-kohi-27|kohi-27 > 46388|\
            4711-01 > Kohi-11|kohi-2027 > 1/1/2027|\
            Jan-27 > kohi-27|kohi-5 > 05-kohi|2027-01-05 10:30 > 5-kohi-27 10:30|\
            ١٢٣ > 123|inv-1 > Inv-1|INV-0123 > 123|EUR100 > 100,00 €";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [true; 2], "{it}"));
    }

    #[test]
    fn the_next_reference_of_a_series_is_not() {
        let changes = "1-1 > 1-27|2027-01 > 2027-02|2027-1 > 2127-1|INV-1 > INV-27|MARIA-1 > MARIO-1|\
            INV-7A > INV-7B|VAT-DE-2027-01 > VAT-FR-2027-01|BONUS-2027 > 2027-02|INV-7 > 2027-02|\
            INV-27 > INV-2027-001|\
            1-2 > INV-2|INV-2027-01 > INV-2027-02|PAY-1-2 > PAY-2-1|INV-7 > 8|\
            2027-01-05 10:30 > 2027-01-05 10:31|123 > 124|999 > 1000|27 > 2027|\
            000123 > 000124|202701150009 > 202701150010|100000 > 100001|1/9/2027 > 1/10/2027|\
            2027-99 > 2027-100|#41 > #42|ЗП-001 > ЗП-002|SAL-JAN-001 > SAL-FEB-001|A > B|X > 7|P-1 > 7|INV-7 > 124|\
            Rent January 2027 > Rent February 2027|Gehalt März 2027 > Gehalt April 2027|\
            2027-01-15 10:30:15.123 > 2027-01-15 10:30:16.456|\
            2027-01-PAYROLL > 2027-BONUS|e50e8400-e29b-41d4-a716-446655440000 > 7";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [false; 2], "{it}"));
    }

    /// These have the shapes of `INV-4711` and `INV-11`.
    #[test]
    fn an_unlisted_month_before_a_far_year_is_noticed_with_another_amount_too() {
        tidewater_testkit::expect_failure("paying-1", "told apart", || {
            assert!(could_be_one("Kohi-4711 > Kohi-11")[0], "they are told apart");
        });
    }

    #[test]
    fn a_count_passes_through_the_years() {
        let (paid, mut all) = ((1..2027).map(|it| format!("INV-{it}")), References::default());
        let paid = Vec::from_iter(paid);
        paid.iter().for_each(|it| all.insert(it));
        assert_eq!(all.like("INV-2027"), None);
    }
}
