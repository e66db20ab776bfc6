//! Which authors send far more than the others, and are slowed or banned on small machines (D20).

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Timestamp, Uptime};

use crate::action::Step;
use crate::limits::Limits;

/// Long, so that an outage and the backlog after it change little.
const MEMORY: Duration = Duration::from_secs(16);
const RECOUNT_INTERVAL: Duration = Duration::from_millis(500);

/// Honest authors hand off what is beyond about twice the mean (D16).
const TIMES_THE_USUAL: f64 = 4.0;

/// Nobody is held back for sending what the rate cap allows in this time.
const FREE: Duration = Duration::from_secs(2);

/// What to do about the author of a push.
pub(crate) enum Verdict {
    Read,
    /// Its next push must wait this long.
    Pause(Duration),
    /// It is not honest, and a pause would only spread its flood over a longer time.
    Ban,
}

pub(crate) struct Throttle {
    /// What each author has sent, fading over [`MEMORY`].
    recent_bytes: Vec<f64>,
    /// The latest date on each author's batches.
    dates: Vec<Timestamp>,
    /// What the author in place f+1 has sent: f flooders cannot raise it above an honest one's.
    usual_bytes: f64,
    /// What the author in place 2f+1 has sent. Liars may have shown their batches only to us, and
    /// our peers' usual is still no less than this.
    least_usual_bytes: f64,
    max_faulty: usize,
    counted_at: Uptime,
}

impl Throttle {
    pub fn new(committee_size: usize, max_faulty: usize) -> Self {
        let recent_bytes = vec![0.0; committee_size];
        let dates = vec![Timestamp(0); committee_size];
        let (usual_bytes, least_usual_bytes, counted_at) = Default::default();
        Self { recent_bytes, dates, usual_bytes, least_usual_bytes, max_faulty, counted_at }
    }

    /// Notes a push, and judges its author.
    pub fn judge(&mut self, step: &Step, header: &BatchHeader) -> Verdict {
        self.recount(step.now);
        let is_too_fast = self.note_date(&step.limits, header);
        let size_bytes = f64::from(header.size_bytes);
        let fair_bytes = fair_bytes(self.usual_bytes, &step.limits);
        let recent_bytes = &mut self.recent_bytes[header.author.as_usize()];
        *recent_bytes += size_bytes;
        if step.limits.slowdown <= 1.0 {
            Verdict::Read
        } else if is_too_fast && *recent_bytes > fair_bytes / 2.0 {
            Verdict::Ban
        } else if *recent_bytes > fair_bytes {
            Verdict::Pause(MEMORY.mul_f64((size_bytes / fair_bytes).min(1.0)))
        } else {
            Verdict::Read
        }
    }

    /// Notes a batch of our own, as our peers will.
    pub fn sealed(&mut self, step: &Step, header: &BatchHeader) {
        self.recount(step.now);
        self.recent_bytes[header.author.as_usize()] += f64::from(header.size_bytes);
    }

    /// Whether we could author this much more, and still be within half of the throttle (D18). A
    /// liar's parcels must not have our peers hold our own clients back.
    pub fn has_room_to_help(&mut self, step: &Step, size_bytes: u64) -> bool {
        self.recount(step.now);
        let own_bytes = self.recent_bytes.get(step.limits.me.as_usize()).unwrap_or(&0.0);
        let fair_bytes = fair_bytes(self.least_usual_bytes, &step.limits);
        step.limits.slowdown <= 1.0 || own_bytes + size_bytes as f64 <= fair_bytes / 2.0
    }

    /// Whether a batch is dated sooner after the last than an honest author's could be. Only a
    /// batch that is full may come before its interval (D3), so this is for networks that have none.
    fn note_date(&mut self, limits: &Limits, header: &BatchHeader) -> bool {
        let (last, date) = (self.dates[header.author.as_usize()], header.not_before);
        self.dates[header.author.as_usize()] = last.max(date);
        let largest_bytes = limits.max_uncertified_bytes();
        let intervals = date.since(last).div_duration_f64(limits.batch_interval);
        largest_bytes < limits.max_batch_bytes
            && header.transfer_count > 1
            && last < date
            && f64::from(header.size_bytes) > largest_bytes as f64 * intervals
    }

    fn recount(&mut self, now: Uptime) {
        let time = now.since(self.counted_at);
        if time >= RECOUNT_INTERVAL {
            self.counted_at = now;
            let remembered = MEMORY.div_duration_f64(MEMORY + time);
            self.recent_bytes.iter_mut().for_each(|bytes| *bytes *= remembered);
            let mut ranked = self.recent_bytes.clone();
            ranked.sort_unstable_by(|one, other| other.total_cmp(one));
            self.usual_bytes = ranked[self.max_faulty];
            self.least_usual_bytes = ranked[2 * self.max_faulty];
        }
    }
}

/// What an author may have sent lately without being held back.
fn fair_bytes(usual_bytes: f64, limits: &Limits) -> f64 {
    (TIMES_THE_USUAL * usual_bytes).max(limits.bytes_in(FREE) as f64)
}
