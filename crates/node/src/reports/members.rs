//! What operators are shown of each member: how promptly it votes, and which release it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_links::Links;
use tidewater_ordering::Message::Vote;
use tidewater_protocol::{Recipients, Uptime, ValidatorIndex};
use tidewater_validator::{Action, Event, Input, Message, Notice, Release};

use crate::identity::Seat;
use crate::reports::attendance::Attendance;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// The percentage of the last blocks for which its vote came in time, if they are enough to tell.
    pub(crate) votes_in_time: Option<u8>,
    /// By its own word.
    pub(crate) release: Option<Release>,
}

/// Watches the core's inputs and actions, for one epoch.
pub(crate) struct Members {
    seat: Arc<Seat>,
    own_release: Release,
    attendance: Attendance,
    releases: BTreeMap<ValidatorIndex, Release>,
    standings: Arc<[Standing]>,
    review_at: Uptime,
}

impl Members {
    pub(crate) fn new(seat: &Arc<Seat>, own_release: Release) -> Self {
        Self {
            seat: seat.clone(),
            own_release,
            attendance: Attendance::new(&seat.committee),
            releases: BTreeMap::from([(seat.me(), own_release)]),
            standings: Arc::default(),
            review_at: Uptime(0),
        }
    }

    pub(crate) fn on_input(&mut self, now: Uptime, input: &Input, actions: &mut Vec<Action>) {
        match *input {
            Input::Connected(peer) => {
                self.attendance.on_connected(now, peer);
                self.tell_release(peer, actions);
            }
            Input::Message { from, message: Message::Ordering(Vote(ref vote)) } => {
                // A handover keeps the links, so only a first vote shows that a peer has entered the epoch.
                let is_first = self.attendance.on_vote(now, from, vote.statement.block.rank());
                if is_first {
                    self.tell_release(from, actions);
                }
            }
            Input::Message { from, message: Message::Notice(Notice::Release(release)) } => {
                self.releases.insert(from, release);
            }
            _ => {}
        }
    }

    /// An earlier release would take the notice for a malformed message.
    fn tell_release(&self, peer: ValidatorIndex, actions: &mut Vec<Action>) {
        if self.seat.committee.configuration().rules().told_releases {
            let message = Message::Notice(Notice::Release(self.own_release));
            actions.push(Action::Send { to: Recipients::One(peer), message });
        }
    }

    pub(crate) fn on_action(&mut self, now: Uptime, action: &Action) {
        match action {
            Action::Report(Event::Proposed(block)) => {
                self.attendance.on_block(now, block.reference().rank());
            }
            Action::Send { to: Recipients::All, message: Message::Ordering(Vote(vote)) } => {
                self.attendance.on_vote(now, self.seat.me(), vote.statement.block.rank());
            }
            _ => {}
        }
    }

    /// By index, and at most a second old.
    pub(crate) fn standings(&mut self, now: Uptime, links: &Links) -> Arc<[Standing]> {
        if self.review_at <= now {
            self.review_at = now + REVIEW_INTERVAL;
            let round_trips =
                links.statistics().filter_map(|(peer, it)| Some((peer, it.round_trip?)));
            let round_trips = BTreeMap::from_iter(round_trips);
            let standing = |member| {
                let round_trip = round_trips.get(&member).copied().unwrap_or_default();
                let votes_in_time = self.attendance.percentage(now, member, round_trip);
                Standing { votes_in_time, release: self.releases.get(&member).copied() }
            };
            self.standings = self.seat.committee.members().map(standing).collect();
        }
        self.standings.clone()
    }
}
