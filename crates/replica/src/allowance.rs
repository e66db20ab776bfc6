//! How much room may go to copies of history that is only out of reach (W16).
//!
//! What peers supply is stored, and nothing can leave while the archive is down. Without a limit,
//! clients that read old history would fill the disk just then.

use std::time::Duration;

use tidewater_protocol::Timestamp;

/// Copies are fetched until this share of the free space has gone, to them or to anything else.
const SHARE_OF_FREE_SPACE: u64 = 8;
/// An outage counts as over once no read has run into it for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(24 * 3_600);

#[derive(Default)]
pub(crate) struct Allowance {
    floor_bytes: u64,
    last_asked: Option<Timestamp>,
}

impl Allowance {
    /// Whether a read that has found something out of reach may have it fetched.
    pub fn permits(&mut self, now: Timestamp, free_bytes: u64) -> bool {
        if self.last_asked.replace(now).is_none_or(|then| now.since(then) >= FORGOTTEN_AFTER) {
            self.floor_bytes = 0;
        }
        self.floor_bytes = self.floor_bytes.max(free_bytes - free_bytes / SHARE_OF_FREE_SPACE);
        free_bytes > self.floor_bytes
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START;

    use super::*;

    #[test]
    fn w16_an_outage_has_one_allowance_however_long_it_lasts() {
        let (mut allowance, half_a_day) = (Allowance::default(), FORGOTTEN_AFTER / 2);
        assert!(allowance.permits(START, 800) && allowance.permits(START, 701));
        assert!((0..9).all(|it| !allowance.permits(START + half_a_day * it, 700)));
        assert!(allowance.permits(START + half_a_day * 10, 700), "this is another outage");
    }
}
