//! How long small pieces of work may gather, so as to share a fixed cost.
//!
//! A large committee sends many small things, and is spread so widely that a millisecond does not
//! show. A handful of validators sends few, and may sit in one room. So the gaps grow with the
//! committee. They delay only what closely follows something else.

use std::time::Duration;

use tidewater_protocol::Committee;

/// For each lane, in a block interval, which is longer on small machines. A transfer waits for the
/// control lane four times, and for the batches' once.
const POLLS_PER_BLOCK: [u32; 3] = [32, 10, 64];

/// Between two looks at each lane's sockets: for 100 validators, 2.5 ms, and 8 ms for batches.
pub(super) fn poll_gaps(committee: &Committee) -> [Duration; 3] {
    let interval = committee.parameters().block_interval() * weight(committee.size()).min(1);
    POLLS_PER_BLOCK.map(|polls| interval / polls)
}

/// Between two syncs of the main log: five milliseconds for 100 validators.
pub(super) fn sync_gap(committee_size: usize) -> Duration {
    Duration::from_micros(50) * weight(committee_size)
}

fn weight(committee_size: usize) -> u32 {
    if committee_size < 10 { 0 } else { committee_size.min(200) as u32 }
}
