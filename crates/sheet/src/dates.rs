//! The dates that a spreadsheet, in any country, could take a reference for.

use std::time::UNIX_EPOCH;

/// In English, German, Dutch, French, Spanish, Portuguese and Italian. Each may be cut short.
const MONTHS: [&str; 12] = [
    "january januari jänner janvier enero janeiro gennaio",
    "february februari février febrero fevereiro febbraio",
    "march märz mrz maart mrt mars marzo março",
    "aprile avril abril",
    "mayo maio mei maggio",
    "june junio juin junho giugno",
    "july julio juillet julho luglio",
    "augustus août agosto",
    "september septembre septiembre setembro settembre",
    "october oktober octobre octubre outubro ottobre",
    "november novembre noviembre novembro",
    "december dezember décembre diciembre dezembro dicembre",
];
/// A spreadsheet's own number for the first day of 1970.
const DAY_OF_1970: u64 = 25_569;

/// The days, as spreadsheets number them. A date without a year is in `this_year`. With
/// `any_language`, a word in the place of a month may name any.
pub fn days(text: &str, this_year: u32, any_language: bool) -> Vec<u64> {
    // What follows the date may be a time.
    let date = match text.split_once(':') {
        Some((start, _)) => {
            start.trim_end_matches(|it: char| it.is_ascii_digit()).trim_end_matches('T')
        }
        None => text,
    };
    let (parts, this_year) = (Vec::from_iter(parts(date).take(4)), this_year.to_string());
    let readings = match parts[..] {
        [] if text.contains(':') => return vec![0],
        [a, b] => vec![[a, b, "1"], [b, a, "1"], [&this_year, a, b], [&this_year, b, a]],
        [a, b, c] => vec![[a, b, c], [c, b, a], [c, a, b]],
        _ => Vec::new(),
    };
    let days = readings.into_iter().flat_map(|[year, month, day]| {
        let is_any = any_language && parts.len() == 2 && month.ends_with(char::is_lowercase);
        let months = month_in(month).map(|it| it..=it).or(is_any.then_some(1..=12));
        months.into_iter().flatten().filter_map(move |month| day_of(year, month, day))
    });
    days.collect()
}

/// Whether they differ as two of one series do, such as `1-2` and `2-1`: in a part, and not in form.
pub fn are_of_one_series(one: &str, other: &str) -> bool {
    let form = |text: &str| {
        let kinds = Vec::from_iter(parts(text).map(|it| it.parse::<u32>().is_ok()));
        (kinds, text.replace(char::is_alphanumeric, ""))
    };
    let is_same = |(a, b): (&str, &str)| match [a, b].map(str::parse::<u32>) {
        [Ok(a), Ok(b)] => a == b || a.max(b) % 100 == a.min(b),
        _ => month_in(a) == month_in(b),
    };
    form(one) == form(other) && !parts(one).zip(parts(other)).all(is_same)
}

/// Its numbers and words.
fn parts(mut rest: &str) -> impl Iterator<Item = &str> {
    let is_part = |it: char| it.is_alphanumeric() && !"年月日년월일".contains(it);
    std::iter::from_fn(move || {
        let text = &rest[rest.find(is_part)?..];
        let is_number = text.starts_with(char::is_numeric);
        let end =
            text.find(|it| !is_part(it) || it.is_numeric() != is_number).unwrap_or(text.len());
        rest = &text[end..];
        Some(&text[..end])
    })
}

fn month_in(part: &str) -> Option<u32> {
    part.parse().ok().or_else(|| {
        let word = part.to_lowercase();
        let is_named =
            |names: &str| names.split(' ').any(|it| word.len() >= 3 && it.starts_with(&word));
        (1..).zip(MONTHS).find(|it| is_named(it.1)).map(|it| it.0)
    })
}

/// The century is left out, since a spreadsheet may drop it.
fn day_of(year: &str, month: u32, day: &str) -> Option<u64> {
    let year = year.parse::<u32>().ok().filter(|it| matches!(it, 0..100 | 1900..10_000))? % 100;
    let text = format!("20{year:02}-{month:02}-{:02}T00:00:00Z", day.parse::<u8>().ok()?);
    let since_1970 = humantime::parse_rfc3339(&text).ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(DAY_OF_1970 + since_1970.as_secs() / (24 * 3600))
}
