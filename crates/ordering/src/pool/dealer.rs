//! What an author does about a leader that orders only what it complains of (L4).
//!
//! Its complaint alone deposes nobody, and peers take few announcements from it, or liars could
//! bury an honest leader. So it *deals* its certificates out, to each peer another. They pass them
//! on and time them, and a leader that ignores more than f validators is deposed.

use std::time::Duration;

use tidewater_protocol::{Recipients, Uptime};

use super::queues::Queues;
use crate::Message;
use crate::blocks::BatchKey;
use crate::context::{Outbox, View};

/// For how long an author deals after its last complaint.
const DEAL_FOR: Duration = Duration::from_secs(5);

/// Lasts from one election to the next.
#[derive(Debug, Default)]
pub(super) struct Dealer {
    /// The last batch of our own that we called overdue.
    complained_of: Option<BatchKey>,
    deals_until: Uptime,
    next_at: Uptime,
    turn: usize,
}

impl Dealer {
    pub fn is_dealing(&self, now: Uptime) -> bool {
        now < self.deals_until
    }

    /// Dealing starts once a leader has outlasted our complaint of one batch, and is late with another.
    pub fn on_complaint(&mut self, batch: BatchKey, now: Uptime) {
        if self.complained_of.replace(batch).is_some_and(|last| last != batch) {
            self.deals_until = now + DEAL_FOR;
        }
    }

    /// Announces one of our certificates to the next peer, if that is due.
    pub fn deal(&mut self, queues: &mut Queues, view: &View, out: &mut Outbox) {
        if !self.is_dealing(view.now) || !out.is_due(self.next_at) {
            return;
        }
        let is_relay = |&it: &_| it != view.me && Some(it) != view.leader;
        let relays: Vec<_> = view.committee.members().filter(is_relay).collect();
        if !relays.is_empty()
            && let Some(certificate) = queues.deal(view.me, view.now)
        {
            self.turn = (self.turn + 1) % relays.len();
            out.send(Recipients::One(relays[self.turn]), Message::Waiting(certificate.clone()));
            let spacing = dealing_period(view) / relays.len() as u32;
            self.next_at = view.now + spacing;
            out.wake_after(spacing);
        }
    }
}

/// How often one peer is dealt a certificate. At least f+1 are honest and are heeded by the leader,
/// and together they must get three times as many as an author can make.
pub(super) fn dealing_period(view: &View) -> Duration {
    let heeded = view.committee.one_honest() as u32;
    let period = view.committee.parameters().batch_interval() * heeded / 3;
    period.min(view.timing.config().leader_timeout)
}
