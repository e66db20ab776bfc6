//! A length of time as people write it. Every program reads one here, and no text can make it panic.

use std::time::Duration;

/// The library panics on some sums near 2^64 seconds. So few bytes hold at most five numbers of so
/// many digits, and even five of those in years stay below that.
const MAX_TEXT_BYTES: usize = 64;
const MAX_DIGITS: usize = 11;
/// A thousand years. It can be added to today's date, and the sum can be printed.
const LONGEST: Duration = Duration::from_secs(1_000 * 31_557_600);

/// Why a text is no length of time.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    /// It breaks a limit.
    #[error("it may have at most 64 bytes, 11 digits in each number, and 1000 years in all")]
    TooLong,
    /// It is not numbers with units.
    #[error(transparent)]
    Malformed(#[from] humantime::DurationError),
}

/// Reads a text such as `30d`, `1.5h` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // The library reads over spaces inside a number.
    let digits = |number: &str| number.bytes().filter(u8::is_ascii_digit).count();
    let mut numbers = text.split(|it: char| it.is_alphabetic() || it == '.');
    if text.len() > MAX_TEXT_BYTES || numbers.any(|it| digits(it) > MAX_DIGITS) {
        return Err(DurationError::TooLong);
    }
    #[expect(clippy::disallowed_methods, reason = "the text is within the limits")]
    let duration = humantime::parse_duration(text)?;
    if duration > LONGEST { Err(DurationError::TooLong) } else { Ok(duration) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_texts_are_read() {
        let cases = [("0", 0), ("1.5h", 5_400), ("1h 30m", 5_400), ("2592000000ms", 2_592_000)];
        for (text, seconds) in cases {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)), "{text}");
        }
        assert_eq!(parse_duration("1000y"), Ok(LONGEST));
        assert!(matches!(parse_duration("soon"), Err(DurationError::Malformed(_))));
    }

    #[test]
    fn a_sum_that_would_overflow_is_refused_however_it_is_spelled() {
        let texts = [
            "18446744073709551615s1000000000ns".into(),
            "18 446 744 073 709 551 615s 1000ms".into(),
            "584542046090y 19767615s 0.5s 0.5s".into(),
            "99999999999y".repeat(5) + "84542046095y19767615s1000ms",
            "99999999999y".repeat(5),
            "1000y 1ns".into(),
        ];
        for text in texts {
            assert_eq!(parse_duration(&text), Err(DurationError::TooLong), "{text}");
        }
    }
}
