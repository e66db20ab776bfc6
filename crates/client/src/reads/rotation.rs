//! Whom a follower asks next. It goes round the validators, and comes back to the first that the client
//! lists: that one may know its credential, where the others give it only a stranger's share.
//!
//! The line is always a permutation, so no validator has two turns in a round that brings no record.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_protocol::Position;
use tokio::task::JoinSet;

use crate::{Client, Validator};

/// The least time at a substitute. It doubles whenever leaving the preferred validator has delayed a
/// record, so that one which only says it is well costs little.
const LEAST_ABSENCE: Duration = Duration::from_secs(1);
/// The longest. A stay that has lasted as long begins the doubling anew.
const LONGEST_ABSENCE: Duration = Duration::from_secs(64);
/// A record that is older than this after a change of validator was delayed. After an idle log, it is newer.
const DELAYED: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Rotation {
    /// Places in the roster. The last is being read.
    line: VecDeque<usize>,
    stay: Option<Stay>,
    absence: Duration,
    /// Asks whether the preferred validator is well, while the reading goes on.
    probe: JoinSet<bool>,
}

#[derive(Clone, Copy)]
enum Stay {
    /// When the preferred validator's first and last pages came.
    Home(Instant, Instant),
    /// When it is asked next.
    Away(Instant),
}

impl Rotation {
    pub fn next(&mut self, validators: &[Arc<Validator>]) -> Arc<Validator> {
        if self.line.len() != validators.len() {
            self.line = (0..validators.len()).collect();
        }
        let place = self.line[0];
        self.line.rotate_left(1);
        validators[place].clone()
    }

    /// Notes a page of this age that ends before `end`. Says whether the preferred validator is next now.
    pub fn returns_after_page(&mut self, client: &Client, end: Position, age: Duration) -> bool {
        let now = Instant::now();
        if self.line.back() == Some(&0) {
            let since = if let Some(Stay::Home(since, _)) = self.stay { since } else { now };
            self.stay = Some(Stay::Home(since, now));
            return false;
        }
        let due = match self.stay {
            Some(Stay::Away(due)) => due,
            stay => {
                let was_long =
                    matches!(stay, Some(Stay::Home(from, to)) if to - from > LONGEST_ABSENCE);
                let factor = if age > DELAYED && !was_long { 2 } else { 0 };
                self.absence = (factor * self.absence).clamp(LEAST_ABSENCE, LONGEST_ABSENCE);
                self.probe = JoinSet::new();
                now + self.absence
            }
        };
        self.stay = Some(Stay::Away(due));
        if let Some(Ok(true)) = self.probe.try_join_next() {
            // The substitute comes next again if that fails.
            self.line.retain(|&it| it != 0);
            self.line.rotate_right(1);
            self.line.push_front(0);
            self.stay = None;
            return true;
        }
        if now >= due && self.probe.is_empty() {
            self.stay = Some(Stay::Away(now + LEAST_ABSENCE));
            self.ask_the_preferred(client, end);
        }
        false
    }

    fn ask_the_preferred(&mut self, client: &Client, end: Position) {
        let (first, listed) =
            (client.validators().swap_remove(0), &client.directory().config.endpoints);
        if listed.iter().any(|it| it.member == first.member()) {
            self.probe.spawn(async move {
                // It may trail the substitute by a moment.
                tokio::time::sleep(LEAST_ABSENCE / 4).await;
                first.status().await.is_ok_and(|it| it.caught_up && it.log_length >= end)
            });
        }
    }
}
