//! How long an outbox lets each attempt at an order live.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Order, Timestamp};

use crate::Client;

/// They take about 4 MB. An order that was made before these counts as having its caller's deadline.
const MAX_DEFAULT_DEADLINES: usize = 1 << 18;
/// An order with less time left has little chance.
pub(super) const LEAST_LIFETIME: Duration = Duration::from_secs(1);

/// The latest deadlines that a network's clients have chosen themselves. A caller may have chosen any
/// other for a reason, such as a cut-off.
#[derive(Debug, Default)]
pub(crate) struct DefaultDeadlines(Mutex<BTreeSet<Timestamp>>);

impl DefaultDeadlines {
    pub fn note(&self, deadline: Timestamp) -> Timestamp {
        let mut deadlines = self.0.lock();
        deadlines.insert(deadline);
        if deadlines.len() > MAX_DEFAULT_DEADLINES {
            deadlines.pop_first();
        }
        deadline
    }
}

impl Client {
    /// A deadline that is no cut-off. Like the default, an outbox moves it by the time that it has to wait.
    pub async fn deadline_in(&self, life: Duration) -> Timestamp {
        self.network().default_deadlines.note((self.now().await + life).not_claiming())
    }

    /// The order's deadline, if its caller has chosen that.
    pub(crate) fn cut_off_of(&self, order: &Order) -> Option<Timestamp> {
        Some(order.deadline).filter(|it| !self.network().default_deadlines.0.lock().contains(it))
    }

    /// The time that the order has left, or a new life if its default deadline has passed. It is no more
    /// than the network allows, since the order may have been dated by a later time than this client knows (K7).
    pub(crate) async fn lifetime_of(&self, order: &Order) -> Duration {
        let left = order.deadline.since(self.now().await);
        let longest = self.network().committee().parameters().max_deadline_ahead();
        let is_default = || self.cut_off_of(order).is_none();
        if left < LEAST_LIFETIME && is_default() { longest / 2 } else { left.min(longest) }
    }
}
