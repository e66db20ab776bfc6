//! What a validator's time goes on from at the next start (T7): the name of an empty file.

use std::time::Duration;

use tidewater_protocol::{TimeNote, Timestamp};

use super::Store;
use crate::Error;

const FILE_PREFIX: &str = "time-";

fn parse(name: &str) -> Option<TimeNote> {
    let mut numbers = name.strip_prefix(FILE_PREFIX)?.split('-').map(|it| it.parse().ok());
    let mut number = || numbers.next().flatten();
    let (time, wall) = (Timestamp(number()?), Timestamp(number()?));
    Some(TimeNote { time, wall, elapsed: Duration::from_micros(number()?), boot: number()? })
}

impl Store {
    /// What was last saved, if anything.
    pub fn time_note(&self) -> Result<Option<TimeNote>, Error> {
        Ok(self.log.volume().list()?.iter().find_map(|name| parse(name)))
    }

    /// Replaces that. The old one goes first, since a wrong note is worse than none.
    pub fn set_time_note(&self, note: TimeNote) -> Result<(), Error> {
        let (volume, TimeNote { time, wall, elapsed, boot }) = (self.log.volume(), note);
        let is_note = |name: &&String| name.starts_with(FILE_PREFIX);
        volume.list()?.iter().filter(is_note).try_for_each(|old| volume.remove(old))?;
        let name = format!("{FILE_PREFIX}{}-{}-{}-{boot}", time.0, wall.0, elapsed.as_micros());
        volume.create(&name).map(drop)
    }
}
