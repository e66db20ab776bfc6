//! Who waits for which transfer's receipt.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewater_api::{Answer, Answers};
use tidewater_protocol::{Timestamp, TransferId};

struct Waiter {
    ticket: u64,
    answers: Answers,
}

pub(super) struct Waiters(Mutex<Table>);

#[derive(Default)]
struct Table {
    by_id: HashMap<TransferId, SmallVec<[Waiter; 1]>>,
    count: usize,
    /// Clients' own limits bind long before this, unless they keep reconnecting.
    capacity: usize,
    last_ticket: u64,
    /// The last ticket at the time of the previous sweep.
    swept_ticket: u64,
}

impl Waiters {
    pub(super) fn new(capacity: usize) -> Self {
        Self(Mutex::new(Table { capacity, ..Table::default() }))
    }

    pub(super) fn len(&self) -> usize {
        self.0.lock().count
    }

    /// Adds a waiter for each id and returns their common ticket, unless there is no room.
    pub(super) fn add(
        &self,
        ids: impl ExactSizeIterator<Item = TransferId>,
        answers: &Answers,
    ) -> Option<u64> {
        let mut table = self.0.lock();
        table.count = Some(table.count + ids.len()).filter(|&count| count <= table.capacity)?;
        table.last_ticket += 1;
        let ticket = table.last_ticket;
        for id in ids {
            table.by_id.entry(id).or_default().push(Waiter { ticket, answers: answers.clone() });
        }
        Some(ticket)
    }

    /// Removes one waiter, for the caller to answer. Others who sent the same transfer wait on.
    pub(super) fn withdraw(&self, id: TransferId, ticket: u64) -> Option<Answers> {
        let mut table = self.0.lock();
        let Entry::Occupied(mut entry) = table.by_id.entry(id) else { return None };
        let place = entry.get().iter().position(|waiter| waiter.ticket == ticket)?;
        let waiter = entry.get_mut().swap_remove(place);
        if entry.get().is_empty() {
            entry.remove();
        }
        table.count -= 1;
        Some(waiter.answers)
    }

    /// Removes all who wait for `id`, for the caller to answer.
    pub(super) fn take(&self, id: TransferId) -> impl ExactSizeIterator<Item = Answers> + use<> {
        let mut table = self.0.lock();
        let waiters = table.by_id.remove(&id).unwrap_or_default();
        table.count -= waiters.len();
        waiters.into_iter().map(|waiter| waiter.answers)
    }

    pub(super) fn contains(&self, id: &TransferId) -> bool {
        self.0.lock().by_id.contains_key(id)
    }

    /// Forgets clients that have left, and tells those whose deadline lies before `cutoff` that
    /// we no longer wait. Nobody is told so at their first sweep: a late retry is overdue from the
    /// start, and its receipt may be on its way from the disk.
    pub(super) fn sweep(&self, cutoff: Timestamp) {
        let Table { by_id, count, last_ticket, swept_ticket, .. } = &mut *self.0.lock();
        by_id.retain(|id, waiters| {
            *count -= waiters.len();
            if id.deadline() < cutoff {
                let has_waited = |waiter: &Waiter| waiter.ticket <= *swept_ticket;
                let overdue = waiters.iter().filter(|waiter| has_waited(waiter));
                overdue.for_each(|waiter| waiter.answers.send(Answer::Pending(*id)));
                waiters.retain(|waiter| !has_waited(waiter));
            }
            waiters.retain(|waiter| !waiter.answers.is_closed());
            *count += waiters.len();
            !waiters.is_empty()
        });
        by_id.shrink_to(4 * *count);
        *swept_ticket = *last_ticket;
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
        let (waiters, (answers, _client)) = (Waiters::new(8), Answers::channel(8));
        let [first, second] = [(); 2].map(|()| waiters.add([id(1)].into_iter(), &answers).unwrap());
        assert!(waiters.withdraw(id(1), second).is_some());
        assert!(waiters.withdraw(id(1), second).is_none());
        assert_eq!(waiters.take(id(1)).len(), 1);
        assert!(waiters.withdraw(id(1), first).is_none(), "it has its answer already");
        assert_eq!(waiters.len(), 0);
    }

    #[test]
    fn a_sweep_ends_overdue_waits_and_forgets_clients_that_left() {
        let waiters = Waiters::new(8);
        let (staying, mut client) = Answers::channel(8);
        waiters.add([id(1), id(9)].into_iter(), &staying);
        waiters.add([id(8), id(9)].into_iter(), &Answers::channel(8).0);
        waiters.sweep(Timestamp(5));
        assert!(client.is_empty(), "a late retry gets the time to have its receipt read");
        waiters.sweep(Timestamp(5));
        assert_eq!(client.try_recv(), Ok(Answer::Pending(id(1))));
        assert!(client.is_empty());
        assert_eq!((waiters.len(), waiters.take(id(9)).len()), (1, 1));
    }
}
