//! An amendment takes effect only on fresh declarations (G16).
//!
//! It may wait for days, and a member that has declared may fail or be stopped meanwhile. So when
//! nothing else stands in its way, old declarations lapse, and every validator declares once more.

use std::time::Duration;

use super::state::Governance;
use crate::{Configuration, Timestamp};

/// For how long declarations are fresh after they were called for: time to order one several times.
const FRESH_TIME: Duration = Duration::from_secs(10);
/// And for this many batch intervals more, since slow machines' declarations take longer.
const FRESH_INTERVALS: u32 = 8;

impl Configuration {
    /// Whether declarations for an amendment can lapse.
    pub fn renews_declarations(&self) -> bool {
        self.version >= 6
    }
}

impl Governance {
    /// Whether the state says when declarations were called for.
    pub(super) fn has_call(&self) -> bool {
        self.amendment.is_some() && self.configuration.renews_declarations()
    }

    /// Has every member declare anew, if an amendment is pending.
    pub(super) fn call_for_declarations(&mut self, now: Timestamp) {
        self.amendment.iter_mut().for_each(|pending| pending.ready.clear());
        self.called_at = self.has_call().then_some(now);
    }

    /// It follows every change of the state that could complete an amendment.
    pub(super) fn renew_old_declarations(&mut self, now: Timestamp) {
        let fresh = FRESH_TIME + FRESH_INTERVALS * self.configuration.parameters.batch_interval();
        if self.called_at.is_some_and(|it| it + fresh < now) && self.is_amendment_ready() {
            self.call_for_declarations(now);
        }
    }
}
