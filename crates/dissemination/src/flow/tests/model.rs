//! A model of one validator's queue, against which its controller is tested alone.
//!
//! ```text
//! authors ─► wire ─► queue ─► the rest of the trip ─► executed ─► wire ─► authors
//! ```
//!
//! Authors drop what their windows do not cover, as a validator refuses it. They hear of a new
//! window, and of what has been executed, one way's delay late.

use std::collections::VecDeque;
use std::ops::Range;

const TICK_S: f64 = 0.01;
const WIRE_TICKS: usize = 10;

/// What is tested. Times are seconds from the start.
pub trait Control {
    /// Takes the wait of the oldest work and what has been executed with its age, and gives each
    /// author's window.
    fn tick(&mut self, now_s: f64, wait_s: f64, executed: (f64, f64)) -> f64;
}

/// Rates are bytes a second, and each may change with the time.
pub struct Model {
    pub authors: usize,
    /// What an author would send.
    pub offered: Box<dyn Fn(f64, usize) -> f64>,
    pub service: Box<dyn Fn(f64) -> f64>,
    /// The time from the end of the queue to the execution.
    pub outside_s: Box<dyn Fn(f64) -> f64>,
    /// The first so many authors ignore their windows, and are held to them only on arrival (D20).
    pub liars: usize,
}

/// What happened in each tick.
pub struct Record(Vec<Moment>);

struct Moment {
    wait_s: f64,
    honest_bytes: f64,
    refused_bytes: f64,
}

/// What all authors sent in one tick.
struct Wave {
    sent_s: f64,
    due_s: f64,
    bytes: Vec<f64>,
    unserved_bytes: f64,
}

impl Model {
    /// An even load, on a trip of 0.7 s.
    pub fn new(authors: usize, offered: f64, service: f64) -> Self {
        Self {
            authors,
            offered: Box::new(move |_, _| offered / authors as f64),
            service: Box::new(move |_| service),
            outside_s: Box::new(|_| 0.6),
            liars: 0,
        }
    }

    pub fn run(&self, control: &mut impl Control, seconds: f64) -> Record {
        let (mut queue, mut served) = (VecDeque::<Wave>::new(), VecDeque::<Wave>::new());
        let mut unexecuted = vec![0.0; self.authors];
        let first_window = control.tick(0.0, 0.0, (0.0, 0.0));
        let mut grants = VecDeque::from(vec![(first_window, unexecuted.clone()); WIRE_TICKS]);
        let mut window = first_window;
        let tick = |tick: usize| {
            let now_s = tick as f64 * TICK_S;
            let (granted, freed) = grants.pop_front().expect("one is added in each tick");
            let (mut bytes, mut refused_bytes) = (Vec::new(), 0.0);
            for (author, unexecuted) in unexecuted.iter_mut().enumerate() {
                let (offered, is_liar) =
                    ((self.offered)(now_s, author) * TICK_S, author < self.liars);
                *unexecuted -= freed[author];
                let room: f64 = if is_liar { window } else { granted } - *unexecuted;
                let sent = room.clamp(0.0, offered);
                *unexecuted += sent;
                refused_bytes += if is_liar { 0.0 } else { offered - sent };
                bytes.push(sent);
            }
            let (due_s, unserved_bytes) = (now_s + WIRE_TICKS as f64 * TICK_S, bytes.iter().sum());
            queue.push_back(Wave { sent_s: now_s, due_s, bytes, unserved_bytes });

            let mut service_bytes = (self.service)(now_s) * TICK_S;
            while let Some(wave) = queue.front_mut().filter(|it| it.due_s <= now_s) {
                let taken_bytes = wave.unserved_bytes.min(service_bytes);
                wave.unserved_bytes -= taken_bytes;
                service_bytes -= taken_bytes;
                let Some(done) = queue.pop_front_if(|it| it.unserved_bytes <= 0.0) else { break };
                served.push_back(Wave { due_s: now_s + (self.outside_s)(now_s), ..done });
            }
            let (mut executed, mut age_s) = (vec![0.0; self.authors], 0.0);
            while let Some(wave) = served.pop_front_if(|it| it.due_s <= now_s) {
                age_s = now_s - wave.sent_s;
                executed.iter_mut().zip(wave.bytes).for_each(|(sum, bytes)| *sum += bytes);
            }
            let wait_s = queue.front().map_or(0.0, |oldest| (now_s - oldest.due_s).max(0.0));
            let honest_bytes = executed[self.liars..].iter().sum();
            window = control.tick(now_s, wait_s, (executed.iter().sum(), age_s));
            grants.push_back((window, executed));
            Moment { wait_s, honest_bytes, refused_bytes }
        };
        Record((1..=(seconds / TICK_S) as usize).map(tick).collect())
    }
}

impl Record {
    fn during(&self, seconds: &Range<f64>) -> impl Iterator<Item = &Moment> {
        self.0[(seconds.start / TICK_S) as usize..(seconds.end / TICK_S) as usize].iter()
    }

    /// What was executed of honest authors', in bytes a second.
    pub fn carried(&self, seconds: Range<f64>) -> f64 {
        self.during(&seconds).map(|it| it.honest_bytes).sum::<f64>() / (seconds.end - seconds.start)
    }

    pub fn refused_bytes(&self, seconds: Range<f64>) -> f64 {
        self.during(&seconds).map(|it| it.refused_bytes).sum()
    }

    pub fn longest_wait_s(&self, seconds: Range<f64>) -> f64 {
        self.during(&seconds).map(|it| it.wait_s).fold(0.0, f64::max)
    }
}
