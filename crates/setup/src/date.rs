//! A day of the calendar, as an operator writes it.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidewater_protocol::Timestamp;

/// A day in UTC, written as `2027-03-31`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Date(Timestamp);

impl Date {
    /// The day in which `time` lies.
    pub fn of(time: SystemTime) -> Self {
        Self(Timestamp(Timestamp::from(time).0 / Timestamp::DAY * Timestamp::DAY))
    }

    /// The midnight after it.
    pub fn end(self) -> Timestamp {
        Timestamp(self.0.0 + Timestamp::DAY)
    }
}

impl TryFrom<String> for Date {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let midnight = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
        midnight.map(Self::of).map_err(|_| "write a date as \"2027-03-31\"")
    }
}

impl From<Date> for String {
    fn from(date: Date) -> Self {
        humantime::format_rfc3339(date.0.system_time()).to_string().replace("T00:00:00Z", "")
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn a_date_reads_back_as_it_was_written() {
        let date = Date::of(UNIX_EPOCH + Duration::from_hours(36));
        assert_eq!(String::from(date), "1970-01-02");
        assert_eq!(Date::try_from(String::from(date)), Ok(date));
        assert!(Date::try_from("2 January".to_owned()).is_err());
    }
}
