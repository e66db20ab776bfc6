//! Tells whether a label and another reference could be one date, in any language and any format.
//!
//! It needs no list of months. A format only adds or drops parts of a date: its day, month, year, century,
//! weekday or time. So the numbers of the one are among those of the other. That fits many references which
//! are no dates, such as `BONUS-2027` and `2027-02`, so it is asked only of payments with the same amount.
//!
//! A month may be a number in a plain date and a word in a label. So beside a plain date, a label with two
//! words counts whatever its numbers are. Those with one word are for `months`.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use crate::months::DAY_NUMBERS;
use crate::respelling::{digit_runs, form, is_label};

/// The years that spreadsheets take.
const YEARS: RangeInclusive<u32> = 1900..=9999;
/// As in "Friday, the 15th of January".
const MAX_WORDS: usize = 5;
/// Sets a minute apart from a date's numbers, which have no century.
const FIRST_MINUTE: u32 = 100;

/// Some of a date's numbers, whether those are all, and whether it is a label.
type Key = (Vec<u32>, bool, bool);

/// References, among which one can be found that could be the same date as another.
#[derive(Default)]
pub struct AnyDates<'a> {
    by_numbers: HashMap<Key, Vec<&'a str>>,
    /// One reference for each choice of whether it is a label, and whether it has two words.
    by_kind: HashMap<(bool, bool), &'a str>,
}

/// The forms of labels that have come with a number which no date has, as `INV-500` has.
#[derive(Default)]
pub struct Counters(HashSet<String>);

impl Counters {
    /// Takes any reference.
    pub fn insert(&mut self, text: &str) {
        if digit_runs(text).any(|it| it.len() == 3) {
            self.0.insert(form(text));
        }
    }
}

impl<'a> AnyDates<'a> {
    /// Adds one.
    pub fn insert(&mut self, text: &'a str) {
        let Some(date) = Date::of(text) else { return };
        self.by_kind.insert((date.is_label, date.is_wordy), text);
        for part in date.parts() {
            let is_all = part == date.numbers;
            self.by_numbers.entry((part, is_all, date.is_label)).or_default().push(text);
        }
    }

    /// It holds wherever [`Self::like`] finds one, whichever of the two was paid first.
    pub fn may_have(&self, text: &str) -> bool {
        Date::of(text).is_some_and(|it| self.candidates(&it).next().is_some())
    }

    /// A paid one that could be the same date as this unpaid one.
    pub fn like(&self, unpaid: &str, counters: &Counters) -> Option<&'a str> {
        let date = Date::of(unpaid)?;
        self.candidates(&date).find(|paid| {
            let other = Date::of(paid).expect("it was inserted");
            !(date.is_label && other.is_label)
                || ((date.is_part_of(&other) || other.is_part_of(&date))
                    && !((date.lacks_a_day || other.lacks_a_day)
                        && date.replaces_a_word_of(&other))
                    && !(date.is_wordy && (is_item_of(paid, unpaid) || is_item_of(unpaid, paid)))
                    && !is_next(paid, unpaid, counters))
        })
    }

    fn candidates(&self, date: &Date) -> impl Iterator<Item = &'a str> {
        let keys = date.parts().into_iter().map(|it| (it, true));
        let keys = keys.chain([(date.numbers.clone(), false)]).flat_map(|(numbers, is_all)| {
            [true, false].map(|is_label| (numbers.clone(), is_all, is_label))
        });
        let nested =
            keys.filter(|it| it.2 || date.is_label).filter_map(|it| self.by_numbers.get(&it));
        let opposite = self.by_kind.get(&(!date.is_label, !date.is_wordy));
        nested.flatten().chain(opposite.filter(|_| date.is_label == date.is_wordy)).copied()
    }
}

#[derive(Default)]
struct Date {
    is_label: bool,
    /// It has two words, which in a date are a month and a weekday.
    is_wordy: bool,
    /// As `Salary Feb 2027` does. As a date, its month would have two words.
    lacks_a_day: bool,
    words: Vec<String>,
    /// In ascending order.
    numbers: Vec<u32>,
}

impl Date {
    fn of(text: &str) -> Option<Self> {
        let (day, time) = text.split_once(':').unwrap_or((text, ""));
        let minute = time.get(..2).and_then(|it| it.parse::<u32>().ok());
        let day = minute.map_or(text, |_| day.trim_end_matches(|it: char| it.is_ascii_digit()));
        let runs = Vec::from_iter(digit_runs(day));
        let number = |run: &&str| {
            run.parse().ok().filter(|it| run.len() <= 2 || (run.len() == 4 && YEARS.contains(it)))
        };
        let Some(numbers) = runs.iter().map(number).collect::<Option<Vec<u32>>>() else {
            let is_day_number = runs[0].parse().is_ok_and(|it| DAY_NUMBERS.contains(&it));
            let any_day = Self::default();
            return (is_day_number && runs.len() <= 2 && !is_label(text)).then_some(any_day);
        };
        let words = day.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
        let (words, is_label) = (Vec::from_iter(words.map(str::to_lowercase)), is_label(text));
        let has_shape = matches!(numbers.len(), 1..=3)
            && numbers.iter().filter(|it| YEARS.contains(it)).count() <= 1
            && words.len() <= MAX_WORDS
            && !is_code(day)
            && (numbers.len() > 1 || words.iter().any(|it| it.len() > 2));
        let is_wordy = words.iter().filter(|it| it.len() > 2).count() > 1;
        let lacks_a_day = is_wordy && matches!(numbers[..], [only] if only > 31);
        let numbers = numbers.iter().map(|it| it % 100);
        let mut numbers = Vec::from_iter(numbers.chain(minute.map(|it| FIRST_MINUTE + it)));
        numbers.sort_unstable();
        has_shape.then_some(Self { is_label, is_wordy, lacks_a_day, words, numbers })
    }

    /// Each choice among its numbers.
    fn parts(&self) -> Vec<Vec<u32>> {
        self.numbers.iter().fold(vec![Vec::new()], |parts, &number| {
            parts.into_iter().flat_map(|it| [[&it[..], &[number]].concat(), it]).collect()
        })
    }

    /// As `Pensja VIII` does of `Pensja VII`.
    fn replaces_a_word_of(&self, other: &Self) -> bool {
        self.words.len() == other.words.len() && self.words != other.words
    }

    /// Whether the other has each of its words, perhaps abbreviated. No date has a letter more, as `INV-7A` has.
    fn is_part_of<'a>(&'a self, other: &'a Self) -> bool {
        // A word that both have stands for no other, as `Manager` would for `Mar`.
        let is_shared = |word| self.words.contains(word) && other.words.contains(word);
        let has = |date: &'a Self, word: &str| {
            date.words.iter().any(|it| {
                it == word || (!is_shared(it) && (abbreviates(it, word) || abbreviates(word, it)))
            })
        };
        let is_written_out = other.numbers.len() > self.numbers.len();
        self.words.iter().all(|it| has(other, it))
            && other.words.iter().all(|it| it.len() > 1 || is_written_out || has(self, it))
    }
}

/// Whether a number directly follows a letter, as in `X7K2`.
fn is_code(text: &str) -> bool {
    text.as_bytes().windows(2).any(|it| it[0].is_ascii_alphabetic() && it[1].is_ascii_digit())
}

/// As `ACME-BILL-7-2` is of `ACME-BILL-7`. No format writes a year with one digit.
fn is_item_of(item: &str, whole: &str) -> bool {
    item.strip_prefix(whole).is_some_and(|it| matches!(it.as_bytes(), [_, b'0'..=b'9']))
}

/// As `mrt` does `maart`.
fn abbreviates(short: &str, long: &str) -> bool {
    let mut rest = long.chars();
    short == long
        || (short.len() > 2
            && short.chars().next() == long.chars().next()
            && short.chars().all(|letter| rest.any(|it| it == letter)))
}

/// Whether they have one form and other numbers. A count may rise from 11 to 4711, but a year may fall that way.
fn is_next(paid: &str, unpaid: &str, counters: &Counters) -> bool {
    let (common, value) = (form(paid), |digits: &str| digits.parse::<u64>().unwrap_or(u64::MAX));
    let mut pairs = digit_runs(paid).map(value).zip(digit_runs(unpaid).map(value));
    common == form(unpaid)
        && pairs.any(|(old, new)| {
            old % 100 != new % 100
                || (old != new && old.min(new) >= 100)
                || (old < new && counters.0.contains(&common))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Either may have been paid first.
    fn could_be_one(pair: &str) -> [bool; 2] {
        let (one, other) = pair.split_once(" > ").unwrap();
        [(one, other), (other, one)].map(|(paid, new)| {
            let (mut all, mut counters) = (AnyDates::default(), Counters::default());
            counters.insert("INV-500");
            all.insert(paid);
            all.like(new, &counters).is_some()
        })
    }

    #[test]
    fn a_date_is_noticed_in_any_language() {
        let changes = "2027-01 > Kohi-2027|Kohi-4711 > Kohi-11|1-2 > Kohi-2|\
            2027-01-15 > Fri-15-Jan-2027|Fri-15-Jan-2038 > Friday-15-January-2038|\
            2035-01 > styczen 2035 roku|Fri-15-Jan > Friday-15-January|Fri-15-Jan > Fri-15-Jan-27|\
            2027-01-15 > Paraire, 15 Kohitatea 2027|46402 > Paraire, te 15 o Kohitatea 2027|\
            Kohi-27 > Paraire, te 1 o Kohitatea 2027|2027-01-15 > Paraire 15/01/2027|\
            2027-01-15 10:30 > Paraire, 15 Kohitatea 2027 10:30:00 AM|\
            Friday, January 15, 2027 > Paraire, 15 Kohitatea 2027|\
            Par 15 Kohi 27 > Paraire, 15 Kohitatea 2027|15-Kht > 15 Kohitatea 2027";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [true; 2], "{it}"));
    }

    #[test]
    fn a_date_with_two_words_is_noticed_whatever_numbers_it_shows() {
        let changes = "2027-02 > Mon-01-Feb-2027|2027-03 > Monday-1-March-2027|2-15 > Mon-15-Feb-2027|\
            2027-05 > Rahoroi, 1 Haratua 2027|Fri-15-Jan-2027 > 2027-01|Fri-15-Jan-2027 > 1/15|\
            2027-02 > Mon-01-Feb|Feb-27 > Mon-01-Feb|2-15 > Hui-tanguru 2027";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [true; 2], "{it}"));
    }

    #[test]
    fn a_month_may_have_two_words() {
        let changes = "Hui-tanguru 2027 > Hui-27|Hui-tanguru 2027 > Hui-tanguru-27|\
            Bisha Koobaad 2027 > Bisha Koobaad-27|Bisha Koobaad 2027 > Kob-27|\
            Hui-tanguru 2027 > Rahina, 1 Hui-tanguru 2027";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [true; 2], "{it}"));
    }

    #[test]
    fn the_next_payment_of_the_same_amount_is_not() {
        let changes = "INV-7 > INV-8|INV-7 > 8|INV-7A > INV-7B|INV-7 > INV-7A|INV-2011 > INV-2111|\
            SAL-JAN-7 > SAL-JUN-7|SALJAN-7 > SALFEB-7|Rent January 2027 > Rent February 2027|\
            Loyer juin 2027 > Loyer juillet 2027|SALARY-2027-01 > SALARY-2027-02|\
            PAY-2027-01-02 > PAY-2027-02-01|VAT-DE-2027-01 > VAT-FR-2027-01|A > B|FIRST > 1-2|\
            Pensja VII 2027 > Pensja VIII 2027|Mzda cerven 2027 > Mzda cervenec 2027|\
            Manager Salary Feb 2027 > Manager Salary Mar 2027|ACME-BILL-7 > ACME-BILL-7-2|\
            2027-01 > SALARY-2027-02|INV-7 > 2027-02|INV-500 > 2027-02|SAL-2027-01-007 > 2027-01|\
            PAY 2027-01-15 10:30 > PAY 2027-01-15 11:30|X7K2QP > B2M7ZA|RENT-Q1-2027 > RENT-Q2-2027";
        changes.split('|').for_each(|it| assert_eq!(could_be_one(it), [false; 2], "{it}"));
        assert_eq!(could_be_one("INV-11 > INV-4711"), [false, true]);
    }

    /// They have the shapes of `JANPAY-27` and `FEBPAY-27`.
    #[test]
    fn also_in_two_unlisted_languages() {
        tidewater_testkit::expect_failure("paying-1", "told apart", || {
            assert!(could_be_one("Kohi-27 > Ianuali-27")[0], "they are told apart");
        });
    }
}
