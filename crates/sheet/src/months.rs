//! Tells by its shape whether a label could be a date. `urt-27` is January 2027 in Basque, and no list
//! has the months of every language, so `INV-27` could be one too.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use crate::respelling::{digit_runs, words};

/// The years that a label may have in full.
const YEARS: RangeInclusive<u32> = 2000..=2099;
/// The numbers that spreadsheets keep for the days of those years.
const DAY_NUMBERS: RangeInclusive<u32> = 36_526..=73_050;

/// References, among which one can be found that could be the same date as another.
#[derive(Default)]
pub(crate) struct Dates<'a> {
    /// Labels that could be dates, by their [keys](Dated::keys) and their words.
    labels: HashMap<Key, HashMap<String, &'a str>>,
    /// One of those for each word.
    by_word: HashMap<String, &'a str>,
    /// Words that have come with a number that no date has, such as `INV` in `INV-500`.
    counted: HashSet<String>,
    /// One that is no label.
    value: Option<&'a str>,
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
        let [word] = Vec::from_iter(words(label).filter(|it| it.len() > 2))[..] else {
            return None;
        };
        let mut numbers = short_numbers(label);
        numbers.truncate(if label.contains(':') { 2 } else { usize::MAX });
        matches!(numbers.len(), 1 | 2).then(|| Self { word: word.to_ascii_lowercase(), numbers })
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
        self.by_word.insert(it.word, label);
    }

    pub fn insert_value(&mut self, text: &'a str) {
        self.value = self.value.or(could_be_date(text).then_some(text));
    }

    pub fn like_label(&self, label: &str) -> Option<&'a str> {
        let it = Dated::of(label).filter(|it| are_short(&it.numbers))?;
        let keys = it.keys(true);
        let mut labels = keys.iter().filter_map(|key| self.labels.get(key)).flatten();
        let same =
            labels.find(|(word, _)| word.starts_with(&it.word) || it.word.starts_with(*word));
        same.map(|it| *it.1).or(self.value).filter(|_| !self.counted.contains(&it.word))
    }

    pub fn like_value(&self, text: &str) -> Option<&'a str> {
        let mut labels = self.by_word.iter().filter(|it| !self.counted.contains(it.0));
        could_be_date(text).then(|| labels.next().map(|it| *it.1))?
    }
}

/// For a text that is no label.
fn could_be_date(text: &str) -> bool {
    match short_numbers(text)[..] {
        [] => false,
        [day] | [day, _] if DAY_NUMBERS.contains(&day) => true,
        [only] => are_short(&[only]) && text.contains(char::is_alphabetic),
        [first, second, ..] => are_short(&[first, second]),
    }
}

fn short_numbers(text: &str) -> Vec<u32> {
    let numbers = digit_runs(text).map(|it| it.parse().unwrap_or(u32::MAX));
    numbers.map(|it| if YEARS.contains(&it) { it % 100 } else { it }).collect()
}

fn are_short(numbers: &[u32]) -> bool {
    numbers.iter().all(|&it| it < 100)
}
