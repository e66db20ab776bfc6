//! Carries the transfers in flight over to a new committee (F13).
//!
//! Validators that stay keep their transfers, and batch again what the handover cut off. So those
//! attempts go on, and those endpoints keep their windows and records. Sending everything again
//! would double the load just when the network has a pause to make up.

use std::time::Instant;

use tidewater_protocol::Parameters;

use super::track::Track;
use super::{Dispatcher, Slot};

impl<W> Dispatcher<W> {
    /// A new epoch has begun. `former` has an entry for each of its endpoints, the most preferred
    /// first: the slot that it had until now, or `None` if it is new. From now on, every slot is
    /// a place in this list, also in the outputs that have not been taken yet.
    pub fn regroup(
        &mut self,
        former: &[Option<Slot>],
        max_faulty: usize,
        parameters: &Parameters,
        now: Instant,
    ) {
        let moved: Vec<Option<Slot>> = (0..self.tracks.len())
            .map(|old| former.iter().position(|it| *it == Some(old)))
            .collect();
        let gone = self.tracks.iter().zip(&moved).filter(|(_, new)| new.is_none());
        let attempts = gone.flat_map(|(track, _)| &track.attempts);
        let stranded: Vec<_> = attempts.filter(|it| self.is_live(it)).map(|it| it.id).collect();
        self.counters.failovers += stranded.len() as u64;
        stranded.iter().for_each(|id| self.leave(*id, true, now));

        let renumber = |slot: &mut Slot| moved[*slot].map(|new| *slot = new).is_some();
        self.flights.values_mut().for_each(|flight| flight.renumber(renumber));
        self.sends.retain_mut(|outgoing| renumber(&mut outgoing.slot));
        self.health_checks.retain_mut(renumber);
        rearrange(&mut self.tracks, former, Track::default);
        self.balancer.regroup(former, max_faulty, now);
        self.timing.enter_epoch(parameters);
        self.max_faulty = max_faulty;

        stranded.into_iter().for_each(|id| self.place(id, now));
    }
}

/// Moves what is kept for each endpoint to its new slot.
pub(crate) fn rearrange<T>(items: &mut Vec<T>, former: &[Option<Slot>], fresh: impl Fn() -> T) {
    let mut old: Vec<_> = items.drain(..).map(Some).collect();
    items.extend(
        former.iter().map(|slot| slot.and_then(|it| old[it].take()).unwrap_or_else(&fresh)),
    );
}
