//! How much each peer may push while CPU is so short that the caps in genesis are no bound (D22).
//!
//! Bytes and batches are rationed apart. An honest author's bytes come all at once in its turn and
//! even out only slowly, while it never makes much more than a batch an interval.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp, ValidatorIndex};

use crate::action::Step;
use crate::limits::Limits;
use crate::rate_cap::counted_bytes;
use crate::tab::{Tab, Terms};

/// Batches are counted over this many intervals, and for no less than a busy machine bunches up.
const COUNTED_INTERVALS: u32 = 4;
const LEAST_COUNTED: Duration = Duration::from_secs(2);
/// Room for a remote author's shorter interval (D3), in a committee whose third is a single one.
const SPARE_AUTHORS: f64 = 2.0;
/// A turn may bring the largest batch before the last turn's is forgotten.
const LEAST_LARGEST_BATCHES: f64 = 1.25;
/// A parcel that we decline counts as this part of a batch of its size.
const DECLINING: f64 = 0.25;

/// So that all validators pass over the same authors, although their pauses end at different times.
const PASSED_OVER_FOR: Duration = Duration::from_secs(4);

pub(crate) struct Rations {
    bytes: Tab,
    batches: Tab,
    accounts: Vec<Account>,
}

#[derive(Clone, Default)]
struct Account {
    exceeded_until: Option<Timestamp>,
    /// It has saved a batch for each interval since then.
    saving_since: Timestamp,
}

impl Rations {
    pub fn new(size: usize) -> Self {
        let accounts = vec![Account::default(); size];
        Self { bytes: Tab::new(size), batches: Tab::new(size), accounts }
    }

    /// Whether a peer has had more than its due, so that we take no batch or parcel of it.
    pub fn is_exceeded(&self, now: Timestamp, peer: ValidatorIndex) -> bool {
        Some(now) < self.accounts[peer.as_usize()].exceeded_until
    }

    /// Whether a peer's next batch is likely to be held up, and any parcel of ours with it.
    pub fn was_exceeded(&self, now: Timestamp, peer: ValidatorIndex) -> bool {
        self.is_exceeded(now - PASSED_OVER_FOR, peer)
    }

    /// Notes a push, taken or not, and says for how long its author must now wait, if at all.
    pub fn pushed(&mut self, step: &Step, header: &BatchHeader) -> Option<Duration> {
        let (now, limits, interval) = (step.now, &step.limits, step.limits.batch_interval());
        let since = &mut self.accounts[header.author.as_usize()].saving_since;
        // After an outage an author's batches come all at once: as many as D4 lets it have, and
        // made at a pace that we cannot know.
        let earliest = now - interval * limits.window_batches.div_ceil(2) as u32;
        let spent_until = (*since).max(earliest) + interval;
        let is_backlog = header.not_before + interval < now && spent_until <= now;
        *since = spent_until.min(now).max(*since);
        let intervals = honest_gap(limits, header).div_duration_f64(interval);
        let batches = if is_backlog { 0.0 } else { intervals };
        self.charge(step, header.author, batches, counted_bytes(header) as f64)
    }

    /// The same for a parcel that we have declined.
    pub fn declined(&mut self, step: &Step, peer: ValidatorIndex, bytes: u64) -> Option<Duration> {
        self.charge(step, peer, DECLINING, DECLINING * bytes as f64)
    }

    fn charge(
        &mut self,
        step: &Step,
        peer: ValidatorIndex,
        batches: f64,
        bytes: f64,
    ) -> Option<Duration> {
        let (now, limits) = (step.now, &step.limits);
        if !limits.pace.is_thrifty() {
            return None;
        }
        let pause_for = |tab: &mut Tab, terms: Terms, amount| {
            Some(terms.time_to_fade(tab.charge(now, terms, peer, amount)?))
        };
        let by_count = pause_for(&mut self.batches, terms_for_batches(limits), batches);
        let pause = by_count.max(pause_for(&mut self.bytes, terms_for_bytes(limits), bytes))?;
        let account = &mut self.accounts[peer.as_usize()];
        account.exceeded_until = Some(now + pause).max(account.exceeded_until);
        // What is late because we have paused is no backlog.
        account.saving_since = now + pause;
        Some(pause)
    }
}

/// The least time between an honest author's batches of this kind, over several. A remote one has
/// a shorter interval (D3), and uses it up if it is too busy to pool or nobody pools.
fn honest_gap(limits: &Limits, header: &BatchHeader) -> Duration {
    let is_slight = u64::from(header.size_bytes) < limits.max_batch_bytes / 8;
    if is_slight && limits.turn.is_some() {
        limits.batch_interval()
    } else {
        limits.shortest_interval()
    }
}

/// A third of what the committee would make without pooling, and for each author its own interval.
fn terms_for_batches(limits: &Limits) -> Terms {
    let memory = (limits.batch_interval() * COUNTED_INTERVALS).max(LEAST_COUNTED);
    let intervals = memory.div_duration_f64(limits.batch_interval());
    let budget = intervals * (limits.size as f64 / 3.0 + SPARE_AUTHORS);
    Terms { memory, budget, least: intervals + 1.0 }
}

fn terms_for_bytes(limits: &Limits) -> Terms {
    Terms {
        memory: Limits::RATIONED_OVER,
        budget: limits.rationed_bytes() * limits.size as f64,
        least: LEAST_LARGEST_BATCHES * limits.max_batch_bytes as f64,
    }
}
