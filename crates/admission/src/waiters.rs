//! Who waits for which transfer's receipt.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use smallvec::SmallVec;
use tidewater_protocol::{Timestamp, TransferId};

#[derive(Clone)]
pub(crate) struct Waiter<C> {
    ticket: u64,
    pub connection: C,
    /// Whether it is known that nobody had its receipt when it came (C9).
    pub is_unacked: bool,
}

pub(crate) struct Waiters<C> {
    by_id: HashMap<TransferId, SmallVec<[Waiter<C>; 1]>>,
    count: usize,
    /// Clients' own limits bind long before this, unless they keep reconnecting.
    pub capacity: usize,
    last_ticket: u64,
    /// The last ticket at the time of the previous sweep, and of the one before.
    swept_tickets: [u64; 2],
    /// Where [`Self::next_long_waiting`] goes on.
    next_turn: TransferId,
}

impl<C: Clone> Waiters<C> {
    pub fn new(capacity: usize) -> Self {
        let (by_id, next_turn) = (HashMap::new(), TransferId([0; 32]));
        Self { by_id, count: 0, capacity, last_ticket: 0, swept_tickets: [0; 2], next_turn }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// Adds a waiter for each id and returns their common ticket, unless there is no room.
    pub fn add(
        &mut self,
        ids: impl ExactSizeIterator<Item = TransferId>,
        connection: &C,
    ) -> Option<u64> {
        self.count = Some(self.count + ids.len()).filter(|&count| count <= self.capacity)?;
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        for id in ids {
            self.by_id.entry(id).or_default().push(Waiter {
                ticket,
                connection: connection.clone(),
                is_unacked: false,
            });
        }
        Some(ticket)
    }

    /// Removes one waiter, for the caller to answer. Others who sent the same transfer wait on.
    pub fn withdraw(&mut self, id: TransferId, ticket: u64) -> Option<C> {
        let Entry::Occupied(mut entry) = self.by_id.entry(id) else { return None };
        let place = entry.get().iter().position(|waiter| waiter.ticket == ticket)?;
        let waiter = entry.get_mut().swap_remove(place);
        if entry.get().is_empty() {
            entry.remove();
        }
        self.count -= 1;
        Some(waiter.connection)
    }

    /// Removes all who wait for `id`, for the caller to answer.
    pub fn take(&mut self, id: TransferId) -> impl ExactSizeIterator<Item = C> + use<C> {
        let waiters = self.by_id.remove(&id).unwrap_or_default();
        self.count -= waiters.len();
        waiters.into_iter().map(|waiter| waiter.connection)
    }

    /// Removes everybody, for the caller to answer.
    pub fn take_all(&mut self) -> Vec<(TransferId, C)> {
        let mut ids = Vec::from_iter(self.by_id.keys().copied());
        ids.sort_unstable();
        ids.into_iter().flat_map(|id| self.take(id).map(move |it| (id, it))).collect()
    }

    pub fn last_ticket(&self) -> u64 {
        self.last_ticket
    }

    /// The log lacked `id` at a time when it held all that was acked before `last_ticket` was given.
    pub fn mark_as_unacked(&mut self, id: TransferId, last_ticket: u64) {
        let waiters = self.by_id.get_mut(&id).into_iter().flatten();
        waiters.filter(|it| it.ticket <= last_ticket).for_each(|it| it.is_unacked = true);
    }

    /// Up to `limit` of the ids that have been awaited at two sweeps. All get their turn.
    pub fn next_long_waiting(&mut self, limit: usize) -> Vec<TransferId> {
        let is_old = |waiter: &Waiter<C>| waiter.ticket <= self.swept_tickets[1];
        let old = self.by_id.iter().filter(|(_, waiters)| waiters.iter().any(is_old));
        let mut ids = Vec::from_iter(old.map(|(id, _)| *id));
        if ids.len() > limit {
            let turn = self.next_turn;
            self.next_turn = *ids.select_nth_unstable_by_key(limit, |id| (*id < turn, *id)).1;
            ids.truncate(limit);
        }
        ids.sort_unstable();
        ids
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.by_id.contains_key(id)
    }

    /// Forgets clients that have left, and removes those whose deadline lies before `cutoff`, for
    /// the caller to answer. Nobody is removed at their first two sweeps: a late retry is overdue
    /// from the start, and its receipt may be on its way, or have to be looked for again.
    pub fn sweep(
        &mut self,
        cutoff: Timestamp,
        is_closed: impl Fn(&C) -> bool,
    ) -> Vec<(TransferId, Waiter<C>)> {
        let mut overdue = Vec::new();
        self.by_id.retain(|id, waiters| {
            self.count -= waiters.len();
            waiters.retain(|waiter| {
                let is_overdue = id.deadline() < cutoff && waiter.ticket <= self.swept_tickets[1];
                overdue.extend(is_overdue.then(|| (*id, waiter.clone())));
                !is_overdue && !is_closed(&waiter.connection)
            });
            self.count += waiters.len();
            !waiters.is_empty()
        });
        self.by_id.shrink_to(4 * self.count);
        self.swept_tickets = [self.last_ticket, self.swept_tickets[0]];
        // The table's own order differs from run to run.
        overdue.sort_by_key(|(id, _)| *id);
        overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(deadline: u8) -> TransferId {
        let mut id = TransferId([0; 32]);
        id.0[7] = deadline;
        id
    }

    #[test]
    fn refusing_one_copy_leaves_the_other_waiting() {
        let mut waiters = Waiters::new(8);
        let [first, second] = [(); 2].map(|()| waiters.add([id(1)].into_iter(), &()).unwrap());
        assert!(waiters.withdraw(id(1), second).is_some());
        assert!(waiters.withdraw(id(1), second).is_none());
        assert_eq!(waiters.take(id(1)).len(), 1);
        assert!(waiters.withdraw(id(1), first).is_none(), "it has its answer already");
        assert_eq!(waiters.len(), 0);
    }

    #[test]
    fn those_that_have_waited_long_are_looked_up_again_in_turns() {
        let mut waiters = Waiters::new(8);
        waiters.add([id(1), id(2), id(3)].into_iter(), &());
        let mut sweep = || {
            waiters.sweep(Timestamp(0), |_| false);
            waiters.next_long_waiting(2)
        };
        assert_eq!([sweep(), sweep(), sweep()], [vec![], vec![id(1), id(2)], vec![id(1), id(3)]]);
    }

    #[test]
    fn a_sweep_ends_overdue_waits_and_forgets_clients_that_left() {
        let mut waiters = Waiters::new(8);
        waiters.add([id(1), id(9)].into_iter(), &"stays");
        waiters.add([id(8), id(9)].into_iter(), &"has left");
        let mut sweep = || waiters.sweep(Timestamp(5), |client| *client == "has left");
        assert!(sweep().is_empty(), "a late retry gets the time to have its receipt read");
        assert!(sweep().is_empty(), "and to have it looked for again");
        assert!(sweep().into_iter().map(|(id, it)| (id, it.connection)).eq([(id(1), "stays")]));
        assert_eq!((waiters.len(), waiters.take(id(9)).len()), (1, 1));
    }
}
