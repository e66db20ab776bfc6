//! Each member of the committee, as far as this validator can tell.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tidewater_api::NodeStatus;
use tidewater_protocol::{Member, ValidatorIndex};
use tidewater_validator::{Readiness, Status, Tip};

use super::traffic::{Traffic, milliseconds};
use crate::identity::Seat;
use crate::parts::Parts;

/// Blocks and pings are at most two seconds apart, so a peer that keeps up is never this late.
const MAX_LAG: Duration = Duration::from_secs(3);
/// After a stall, two blocks in a row are far apart in time.
const MAX_LAG_BLOCKS: u64 = 2;

#[derive(Serialize)]
pub(super) struct Row<'a> {
    index: ValidatorIndex,
    name: &'a str,
    region: &'a str,
    health: Health,
    /// Whether it says that it holds every block.
    is_whole: bool,
    /// Whether two processes have used its key since this validator started.
    has_run_twice: bool,
    /// `None` until it has told us anything.
    lag_blocks: Option<u64>,
    round_trip_ms: Option<f64>,
    /// The percentage of the last blocks for which its vote came in time.
    votes_in_time: Option<u8>,
    release: Option<String>,
    /// Its part of the committed data.
    share: f64,
    /// The part of its data that took no effect.
    junk: f64,
    /// How much of its window of uncommitted batches it uses.
    quota: f64,
    /// The kinds of lie that we can prove it has told.
    lies: Vec<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    Healthy,
    Slow,
    Lagging,
    Unreachable,
}

pub(super) fn rows<'a>(
    parts: &Parts,
    seat: &'a Seat,
    status: &Status,
    traffic: &Traffic,
) -> Vec<Row<'a>> {
    let (me, current) = (seat.me(), seat.committee.configuration());
    let links: BTreeMap<_, _> = parts.links.statistics().collect();
    let charges = parts.evidence.charges();
    let history = parts.history();
    let standings = parts.queries.progress.borrow().members.clone();
    let row = |(index, member): (ValidatorIndex, &'a Member)| {
        let link = links.get(&index).filter(|link| link.is_connected());
        let (health, lag_blocks) = if index == me {
            judge_self(status)
        } else {
            judge_peer(link.is_some(), parts.metrics.recent.reached(index), status.committed)
        };
        let standing = standings.get(index.as_usize());
        let votes_in_time = standing.and_then(|it| it.votes_in_time);
        let is_slow = votes_in_time.is_some_and(|it| it < NodeStatus::SLOW_BELOW);
        let used = status.dissemination.windows.get(usize::from(index.0));
        let quota = used.map_or(0.0, |used| {
            let bytes = used.bytes as f64 / current.parameters.author_window_bytes as f64;
            bytes.max(used.batches as f64 / f64::from(current.parameters.author_window_batches))
        });
        Row {
            index,
            name: &member.name,
            region: &member.region,
            health: if health == Health::Healthy && is_slow { Health::Slow } else { health },
            votes_in_time,
            release: standing.and_then(|it| it.release).map(|it| it.to_string()),
            is_whole: if index == me {
                history.is_whole
            } else {
                history.whole_peers.contains(index)
            },
            has_run_twice: links.get(&index).is_some_and(|link| link.duplicate_connections > 0),
            lag_blocks,
            round_trip_ms: link.and_then(|link| link.round_trip).map(milliseconds),
            share: traffic.share(index),
            junk: traffic.junk(index),
            quota,
            lies: charges.iter().filter(|it| it.0 == index).map(|(_, kind)| *kind).collect(),
        }
    };
    seat.committee.members().zip(&current.validators).map(row).collect()
}

fn judge_self(status: &Status) -> (Health, Option<u64>) {
    let newest = status.ordering.proven.max(status.committed.height);
    let health = match status.readiness {
        Readiness::Ready => Health::Healthy,
        Readiness::Starting | Readiness::Behind | Readiness::DiskFull => Health::Lagging,
    };
    (health, Some(newest.0.saturating_sub(status.executed.height.0)))
}

/// Only block times are compared, so nobody's wrong clock and no stall of the whole network counts.
fn judge_peer(is_connected: bool, reached: Option<Tip>, committed: Tip) -> (Health, Option<u64>) {
    let Tip { height, timestamp } = reached.unwrap_or_default();
    let lag_blocks = committed.height.0.saturating_sub(height.0);
    let is_late = lag_blocks > MAX_LAG_BLOCKS && committed.timestamp.since(timestamp) > MAX_LAG;
    let health = match is_connected {
        false => Health::Unreachable,
        true if is_late => Health::Lagging,
        true => Health::Healthy,
    };
    (health, reached.map(|_| lag_blocks))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Timestamp};

    use super::Health::{Healthy, Lagging, Unreachable};
    use super::*;

    #[test]
    fn a_peer_is_judged_by_its_link_and_by_the_last_block_that_it_named() {
        let tip = |height| Tip { height: Height(height), timestamp: Timestamp(height * 1_000_000) };
        let liar = Tip { height: Height(u64::MAX), timestamp: Timestamp::NEVER };
        let cases = [
            (true, Some(tip(11)), (Healthy, Some(0))),
            (true, Some(tip(7)), (Healthy, Some(3))),
            (true, Some(tip(6)), (Lagging, Some(4))),
            (true, Some(Tip { height: Height(9), ..tip(1) }), (Healthy, Some(1))),
            (true, None, (Lagging, None)),
            (true, Some(liar), (Healthy, Some(0))),
            (false, Some(tip(10)), (Unreachable, Some(0))),
        ];
        for (is_connected, reached, expected) in cases {
            assert_eq!(judge_peer(is_connected, reached, tip(10)), expected, "{reached:?}");
        }
    }
}
