//! Tells by its shape whether a label could be a date. `Kohi-27` is January 2027 in Māori, and no list
//! has the months of every language, so `INV-27` could be one too.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use crate::respelling::{digit_runs, words};

/// The years that a label may have in full.
const YEARS: RangeInclusive<u32> = 2000..=2099;
/// The numbers that spreadsheets keep for the days of those years.
pub(crate) const DAY_NUMBERS: RangeInclusive<u32> = 36_526..=73_050;

/// References, among which one can be found that could be the same date as another.
#[derive(Default)]
pub(crate) struct Dates<'a> {
    /// Labels that could be dates, by their [keys](Dated::keys) and their words.
    labels: HashMap<Key, HashMap<String, &'a str>>,
    /// One of those for each word, by the [clues](Clue) of the values that it could be.
    by_clue: HashMap<Clue, HashMap<String, &'a str>>,
    /// Words that have come with a number that no date has, such as `INV` in `INV-500`.
    counted: HashSet<String>,
    /// Those that are no labels.
    values: HashMap<Clue, &'a str>,
}

/// What a date keeps when its month is written as a word. No year here has a century.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Clue {
    /// A number of a date that has only two, such as `2027-01`.
    OfPair(u32),
    OfOther(u32),
    DayNumber,
}

/// A word's first letters, numbers, and whether those are all that the label has.
type Key = (String, Vec<u32>, bool);

/// A label with one word.
struct Dated {
    word: String,
    /// The first two, without a century.
    numbers: Vec<u32>,
}

impl Dated {
    fn of(label: &str) -> Option<Self> {
        let [word] =
            Vec::from_iter(words(label).filter(|it| it.len() > 2 || !label.contains(':')))[..]
        else {
            return None;
        };
        let mut numbers = short_numbers(label);
        numbers.truncate(if label.contains(':') { 2 } else { usize::MAX });
        (matches!(numbers.len(), 1 | 2) && word.len() > 2)
            .then(|| Self { word: word.to_ascii_lowercase(), numbers })
    }

    /// After a month and a hyphen, a spreadsheet writes two digits. So no pair becomes `BONUS-2027` or `INV-2`.
    fn clues(&self, label: &str) -> Vec<Clue> {
        let may_be_pair = !label.contains('-')
            || self.numbers.len() > 1
            || label.starts_with(|it: char| it.is_ascii_digit())
            || digit_runs(label).all(|it| it.len() == 2);
        let pairs = self.numbers.iter().filter(|_| may_be_pair).map(|&it| Clue::OfPair(it));
        self.numbers
            .iter()
            .map(|&it| Clue::OfOther(it))
            .chain(pairs)
            .chain([Clue::DayNumber])
            .collect()
    }

    /// A date may gain or lose its day or its year. So each number is filed as a part, and is sought as a whole.
    fn keys(&self, is_sought: bool) -> Vec<Key> {
        let key = |numbers: &[u32], is_all| (self.word[..3].into(), numbers.to_vec(), is_all);
        let mut keys = vec![key(&self.numbers, true)];
        match self.numbers[..] {
            [one, other] => keys.extend([key(&[one], is_sought), key(&[other], is_sought)]),
            _ => keys.extend(is_sought.then(|| key(&self.numbers, false))),
        }
        keys
    }
}

impl<'a> Dates<'a> {
    pub fn insert_label(&mut self, label: &'a str) {
        let Some(it) = Dated::of(label) else { return };
        if !are_short(&it.numbers) {
            self.counted.insert(it.word);
            return;
        }
        for key in it.keys(false) {
            self.labels.entry(key).or_default().insert(it.word.clone(), label);
        }
        for clue in it.clues(label) {
            self.by_clue.entry(clue).or_default().insert(it.word.clone(), label);
        }
    }

    pub fn insert_value(&mut self, text: &'a str) {
        self.values.extend(clues_of_value(text).into_iter().map(|it| (it, text)));
    }

    pub fn like_label(&self, label: &str) -> Option<&'a str> {
        let it = Dated::of(label).filter(|it| are_short(&it.numbers))?;
        let keys = it.keys(true);
        let mut labels = keys.iter().filter_map(|key| self.labels.get(key)).flatten();
        let same =
            labels.find(|(word, _)| word.starts_with(&it.word) || it.word.starts_with(*word));
        let value = || it.clues(label).iter().find_map(|clue| self.values.get(clue).copied());
        same.map(|it| *it.1).or_else(value).filter(|_| !self.counted.contains(&it.word))
    }

    pub fn like_value(&self, text: &str) -> Option<&'a str> {
        let clues = clues_of_value(text);
        let mut labels = clues.iter().filter_map(|clue| self.by_clue.get(clue)).flatten();
        labels.find(|it| !self.counted.contains(it.0)).map(|it| *it.1)
    }
}

/// None unless it could be a date. A spreadsheet takes even `4711-01` for one.
fn clues_of_value(text: &str) -> Vec<Clue> {
    let numbers = short_numbers(text);
    let short = numbers.iter().take(3).map(|it| it % 100);
    match numbers[..] {
        [day] | [day, _] if DAY_NUMBERS.contains(&day) => vec![Clue::DayNumber],
        _ if numbers.iter().take(2).any(|&it| it > 9999) => Vec::new(),
        _ if numbers.len() > 2 || text.contains(char::is_alphabetic) => {
            short.map(Clue::OfOther).collect()
        }
        [_, _] => short.map(Clue::OfPair).collect(),
        _ => Vec::new(),
    }
}

fn short_numbers(text: &str) -> Vec<u32> {
    // No day is written with three digits.
    let numbers =
        digit_runs(text).map(|it| it.parse().ok().filter(|_| it.len() != 3).unwrap_or(u32::MAX));
    numbers.map(|it| if YEARS.contains(&it) { it % 100 } else { it }).collect()
}

fn are_short(numbers: &[u32]) -> bool {
    numbers.iter().all(|&it| it < 100)
}
