//! How far the scrub has come, and how long ago any chunk may last have been read (W15).

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Timestamp;

/// How often the place is saved. A restart reads up to so many chunks again.
const CUTS_BETWEEN_SAVES: u64 = 16;

/// What outlasts a restart. Times are the ledger's.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bookmark {
    /// When the last complete round began.
    read_since: Timestamp,
    /// When the current round began, and how many cuts there were. Later ones are younger than that.
    began: Option<(Timestamp, u64)>,
    next: u64,
}

#[derive(Default)]
pub(crate) struct Rounds {
    bookmark: Bookmark,
    /// The cuts that are being read.
    claimed: BTreeSet<u64>,
}

impl Rounds {
    pub fn resume(bookmark: Bookmark) -> Self {
        Self { bookmark, claimed: BTreeSet::new() }
    }

    /// Every chunk has been read or written since then.
    pub fn read_since(&self) -> Timestamp {
        self.bookmark.read_since
    }

    /// The next of `count` cuts to read. `None` if this round has no more.
    pub fn claim(&mut self, now: Timestamp, count: u64) -> Option<u64> {
        let (began_at, end) = *self.bookmark.began.get_or_insert((now, count));
        let next = self.bookmark.next;
        if next < end.min(count) {
            self.claimed.insert(next);
            self.bookmark.next += 1;
            return Some(next);
        }
        if self.claimed.is_empty() {
            self.bookmark = Bookmark { read_since: began_at.min(now), began: None, next: 0 };
        }
        None
    }

    pub fn on_read(&mut self, number: u64) {
        self.claimed.remove(&number);
    }

    pub fn bookmark(&self) -> Bookmark {
        let unread = *self.claimed.first().unwrap_or(&self.bookmark.next);
        Bookmark { next: unread - unread % CUTS_BETWEEN_SAVES, ..self.bookmark }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w15_a_round_ends_with_its_slowest_reader_however_fast_history_grows() {
        let mut rounds = Rounds::resume(Bookmark::default());
        for number in 0..40 {
            assert_eq!(rounds.claim(Timestamp(7 + number), 40 + 2 * number), Some(number));
            if number != 20 {
                rounds.on_read(number);
            }
        }
        assert_eq!((rounds.claim(Timestamp(99), 200), rounds.read_since()), (None, Timestamp(0)));
        assert_eq!(Rounds::resume(rounds.bookmark()).claim(Timestamp(99), 200), Some(16));
        rounds.on_read(20);
        assert_eq!((rounds.claim(Timestamp(99), 200), rounds.read_since()), (None, Timestamp(7)));
    }
}
