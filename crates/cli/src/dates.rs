//! Dates in arguments and in proofs.

use std::time::{Duration, UNIX_EPOCH};

use tidewater_protocol::Timestamp;

const ADVICE: &str = "write it as 2027-01-31, 2027-01-31T09:30:00Z or 2027-01-31T00:00:00-06:00";

/// A day or a moment, in UTC unless it ends in an offset such as `-06:00`.
pub fn parse(text: &str) -> Result<Timestamp, &'static str> {
    let moment = |text: &str| {
        // The library ignores some of what may follow the seconds.
        let rest = text.get("2027-01-31T09:30:00".len()..).unwrap_or_default();
        let fraction = rest.strip_suffix('Z').unwrap_or(rest);
        let is_digits = |it: &str| it.bytes().all(|it| it.is_ascii_digit());
        if !fraction.is_empty() && !fraction.strip_prefix('.').is_some_and(is_digits) {
            return Err(ADVICE);
        }
        let midnight = |_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
        humantime::parse_rfc3339_weak(text).or_else(midnight).map(Timestamp::from).or(Err(ADVICE))
    };
    match split_offset(text) {
        Some((local, "-", offset)) => Ok(moment(local)? + offset),
        Some((local, "+", offset)) => Ok(moment(local)? - offset),
        _ => moment(text),
    }
}

/// The same, but a day means its end.
pub fn parse_latest(text: &str) -> Result<Timestamp, &'static str> {
    let is_day = !text.contains(['T', ' ']);
    Ok(Timestamp(parse(text)?.0 + Timestamp::DAY * u64::from(is_day)))
}

fn split_offset(text: &str) -> Option<(&str, &str, Duration)> {
    let (local, offset) = text.split_at_checked(text.len().checked_sub("-06:00".len())?)?;
    let (sign, size) = offset.split_at_checked(1).filter(|_| !local.contains(['Z', '+']))?;
    let size = humantime::parse_rfc3339(&format!("1970-01-01T{size}:00Z")).ok()?;
    Some((local, sign, size.duration_since(UNIX_EPOCH).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_moves_a_day_or_a_moment() {
        let six = Ok(Timestamp(1_801_375_200_000_000));
        let in_utc = ["2027-01-31T06:00:00Z", "2027-01-31 06:00:00", "2027-01-31T06:00:00+00:00"];
        let local =
            ["2027-01-31-06:00", "2027-01-31T00:00:00-06:00", "2027-01-31T11:30:00.0+05:30"];
        assert_eq!([in_utc.map(parse), local.map(parse)], [[six; 3]; 2]);
        let ends =
            ["T00:00:00-25:00", "T00:00:00Z-06:00", "T00:00:00-0600", "T00:00:00.5-06", "é:00:0"];
        assert_eq!(ends.map(|end| parse(&format!("2027-01-31{end}"))), [Err(ADVICE); 5]);
    }

    #[test]
    fn nothing_after_the_seconds_is_ignored() {
        for end in ["Z+02", "Z+0200", ".5Z+02", "Z pm", "ZZ", ".5+02", "+02", " +02:00x"] {
            assert_eq!(parse(&format!("2027-01-08T09:30:00{end}")), Err(ADVICE), "{end}");
        }
    }
}
