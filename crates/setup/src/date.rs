//! A day of the calendar, as an operator writes it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tidewater_protocol::Timestamp;

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A day in UTC, written as `2027-03-31`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Date(SystemTime);

impl Date {
    /// The day in which `time` lies.
    pub fn of(time: SystemTime) -> Self {
        let seconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Self(UNIX_EPOCH + Duration::from_secs(seconds - seconds % DAY.as_secs()))
    }

    /// The midnight after it.
    pub fn end(self) -> Timestamp {
        Timestamp::from(self.0) + DAY
    }
}

impl TryFrom<String> for Date {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let midnight = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
        midnight.map(Self).map_err(|_| "write a date as \"2027-03-31\"")
    }
}

impl From<Date> for String {
    fn from(date: Date) -> Self {
        humantime::format_rfc3339(date.0).to_string().replace("T00:00:00Z", "")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_reads_back_as_it_was_written() {
        let date = Date::of(UNIX_EPOCH + DAY * 3 / 2);
        assert_eq!(String::from(date), "1970-01-02");
        assert_eq!(Date::try_from(String::from(date)), Ok(date));
        assert!(Date::try_from("2 January".to_owned()).is_err());
    }
}
