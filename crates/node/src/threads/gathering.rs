//! How long small pieces of work may gather, so as to share a fixed cost.
//!
//! A large committee sends many small things, and is spread so widely that a millisecond does not
//! show. A handful of validators sends few, and may sit in one room. So the gaps grow with the
//! committee. They delay only what closely follows something else.

use std::time::Duration;

use tidewater_protocol::Committee;

/// Of the block interval, which is longer on small machines.
const POLLS_PER_BLOCK: u32 = 160;

/// Between two wake-ups of a lane's thread: half a millisecond for 100 validators.
pub(super) fn poll_gap(committee: &Committee) -> Duration {
    let gap = committee.parameters().block_interval() / POLLS_PER_BLOCK;
    gap * weight(committee.size()).min(1)
}

/// Between two syncs of the main log: five milliseconds for 100 validators.
pub(super) fn sync_gap(committee_size: usize) -> Duration {
    Duration::from_micros(50) * weight(committee_size)
}

fn weight(committee_size: usize) -> u32 {
    if committee_size < 10 { 0 } else { committee_size.min(200) as u32 }
}
