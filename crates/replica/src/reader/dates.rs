//! Finding where a period ends, in the log and in one account's chain of movements (A4).

use tidewater_history::Signposts;
use tidewater_protocol::{Currency, Height, Position, Timestamp, WalletId};

use super::{ReadError, Reader};

/// So many blocks are looked at in each round trip to the archive.
const PROBES: u64 = 16;

impl Reader {
    /// The first block at `until` or later, if neither it nor any after it is dated before `until`.
    /// Where clocks were set back across that time, it is [`ReadError::TooOld`]. Until the signposts
    /// show whether they were, it is [`ReadError::Behind`].
    pub fn closing_height(
        &self,
        signposts: &Signposts,
        until: Timestamp,
    ) -> Result<Height, ReadError> {
        let (shared, uncut) = (&self.shared, self.shared.uncut.read());
        let mut later = uncut.blocks.iter().map(|it| it.results).filter(|it| it.timestamp >= until);
        let (first, cut_count) = (later.clone().next(), uncut.next_cut.0);
        let (is_set_back, is_uncut) =
            (later.any(|it| it.date() < until), uncut.before.timestamp < until || cut_count == 0);
        drop(uncut);
        if is_set_back
            || !(is_uncut || signposts.dates_keep_to(until, cut_count).ok_or(ReadError::Behind)?)
        {
            return Err(ReadError::TooOld);
        }
        if is_uncut {
            return first.map(|it| it.height).ok_or(ReadError::Behind);
        }
        shared.in_chunk(shared.history.table().by_time(until), |chunk| {
            let (mut low, mut high) = chunk.heights().into_inner();
            while low < high {
                let step = (high.0 - low.0).div_ceil(PROBES) as usize;
                let probes = (low.0..high.0).step_by(step).map(Height);
                let items = probes.clone().map(|it| (chunk.pages().id(), it));
                shared
                    .history
                    .prefetch(items, &|| true, |chunk, &height| chunk.results(height).map(drop));
                for height in probes {
                    if chunk.results(height)?.timestamp >= until {
                        high = height;
                        break;
                    }
                    low = height.next();
                }
            }
            Ok(low)
        })
    }

    /// The account's first movement after the block at `height`. If it has none, or no
    /// signpost is found in time, its latest.
    pub fn movement_after(
        &self,
        signposts: &Signposts,
        account @ (wallet, currency): (WalletId, Currency),
        height: Height,
        has_time: impl Fn() -> bool,
    ) -> Result<Option<Position>, ReadError> {
        let (end, ..) = self.end_of(height)?;
        let latest = self.shared.ledger.read().latest_movement(&wallet, currency);
        if latest < Some(end) {
            return Ok(latest);
        }
        let rounds = signposts.search(account, end);
        let mut found = rounds.take_while(|it| it.is_some() || has_time()).flatten();
        Ok(found.find(|&position| self.movement(position, account).is_ok()).or(latest))
    }
}
