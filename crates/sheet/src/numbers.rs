//! Numbers as spreadsheets write them. One that could mean two things is never guessed at.

use anyhow::{bail, ensure};

/// What may stand between groups of digits, beside the point or the comma.
const GAPS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// What stands before the decimals.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mark {
    Point,
    Comma,
}

impl Mark {
    /// The number with a point, and without gaps or needless zeros.
    pub fn read(self, text: &str) -> Option<String> {
        let (mark, other) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        let (whole, fraction) = text.split_once(mark).unwrap_or((text, "0"));
        let gap = whole.chars().find(|it| GAPS.contains(it)).unwrap_or(other);
        let groups: Vec<_> = whole.split(gap).collect();
        let is_well_grouped = match &groups[..] {
            // India writes 1,00,000.
            [first, middle @ .., last] => {
                let fits = |size| first.len() <= size && middle.iter().all(|it| it.len() == size);
                !first.starts_with('0') && last.len() == 3 && (fits(3) || fits(2))
            }
            _ => true,
        };
        (is_well_grouped && groups.iter().chain([&fraction]).all(|it| are_digits(it))).then(|| {
            let number = format!("{:0>1}.{fraction}", groups.concat().trim_start_matches('0'));
            number.trim_end_matches('0').trim_end_matches('.').into()
        })
    }
}

/// Whether it is like `1.23457E+11`, which is what a spreadsheet leaves of a long number.
pub fn is_rounded(text: &str) -> bool {
    text.split_once(['E', 'e']).is_some_and(|(digits, exponent)| {
        let digits = digits.trim_start_matches('-');
        text.contains(['.', ',', '+'])
            && Mark::Point.read(digits).or_else(|| Mark::Comma.read(digits)).is_some()
            && are_digits(exponent.trim_start_matches(['+', '-']))
    })
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Reads the amounts of one file, which must all have the same mark.
pub struct Amounts {
    given: Option<Mark>,
    seen: Option<Mark>,
}

impl Amounts {
    pub fn new(given: Option<Mark>) -> Self {
        Self { given, seen: given }
    }

    pub fn read(&mut self, text: &str) -> anyhow::Result<String> {
        let (mark, number) = match (Mark::Point.read(text), Mark::Comma.read(text), self.given) {
            (Some(one), Some(other), _) if one == other => return Ok(one),
            (Some(one), Some(other), None) => bail!(
                "the amount {text} could be {one} or {other}; add `--decimal point` or `--decimal comma`"
            ),
            (Some(it), None, _) | (Some(it), _, Some(Mark::Point)) => (Mark::Point, it),
            (_, Some(it), _) => (Mark::Comma, it),
            (None, None, _) => {
                bail!("the amount {text:?} is not a positive number, such as 1250.50")
            }
        };
        ensure!(
            *self.seen.get_or_insert(mark) == mark,
            "the amount {text} has another decimal mark than {}",
            if self.given.is_some() { "--decimal says" } else { "the rows above it" }
        );
        Ok(number)
    }
}
