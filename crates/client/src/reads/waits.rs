//! How long reads wait. Each wait has one meaning, wherever it is used.

use std::time::Duration;

/// Before a call that was declined or failed is made again.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Between two questions about something that has not happened yet.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For one validator's answer, before others are asked too or it is left out.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The same for a call that may be long, or must first connect to a far host.
pub(crate) const TURN: Duration = Duration::from_secs(2);
/// The least time between two reads in the background, however often a liar causes one.
pub(crate) const LEAST_GAP: Duration = Duration::from_secs(2);
/// How often a client in use asks again for handovers, the time and published URLs (K3).
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// An honest validator has answered by then. A liar could go on without end.
pub(crate) const LATEST_ANSWER: Duration = Duration::from_secs(60);
/// A follower that has learned nothing for so long says why.
pub(crate) const LONG_SILENCE: Duration = Duration::from_secs(15);
/// No network takes a deadline that is so far ahead.
pub(crate) const BEYOND_ANY_LIFETIME: Duration = Duration::from_mins(15);
