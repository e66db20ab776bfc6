//! A queue in which everyone who waits gets an equal turn.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

/// First in, first out for each owner, and round robin among owners.
pub struct Turns<Owner, Item> {
    /// Never holds an empty queue, so owners who have left take no memory.
    queues: HashMap<Owner, VecDeque<Item>>,
    order: VecDeque<Owner>,
}

impl<Owner, Item> Default for Turns<Owner, Item> {
    fn default() -> Self {
        Self { queues: HashMap::new(), order: VecDeque::new() }
    }
}

impl<Owner: Copy + Eq + Hash, Item> Turns<Owner, Item> {
    /// Adds an item at the end of its owner's queue.
    pub fn push(&mut self, owner: Owner, item: Item) {
        let queue = self.queues.entry(owner).or_insert_with(|| {
            self.order.push_back(owner);
            VecDeque::new()
        });
        queue.push_back(item);
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Drops the owner's items that `is_kept` does not want.
    pub fn retain_of(&mut self, owner: Owner, is_kept: impl FnMut(&Item) -> bool) {
        let Entry::Occupied(mut queue) = self.queues.entry(owner) else { return };
        queue.get_mut().retain(is_kept);
        if queue.get().is_empty() {
            queue.remove();
            self.order.retain(|it| *it != owner);
        }
    }

    /// Takes the oldest item of the owner whose turn it is.
    pub fn pop(&mut self) -> Option<Item> {
        self.pop_newest_if(|_, _| false)
    }

    /// The same, but its newest if `prefers_newest` holds for the owner and the length of its queue.
    pub(crate) fn pop_newest_if(
        &mut self,
        prefers_newest: impl FnOnce(Owner, usize) -> bool,
    ) -> Option<Item> {
        let owner = self.order.pop_front()?;
        let Entry::Occupied(mut queue) = self.queues.entry(owner) else {
            unreachable!("whoever has a turn has a queue");
        };
        let item = match prefers_newest(owner, queue.get().len()) {
            true => queue.get_mut().pop_back(),
            false => queue.get_mut().pop_front(),
        };
        if queue.get().is_empty() {
            queue.remove();
        } else {
            self.order.push_back(owner);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_delays_a_newcomer_by_one_item() {
        let mut turns = Turns::default();
        (0..4).for_each(|item| turns.push("flooder", item));
        turns.push("honest", 100);
        turns.push("honest", 101);
        let served: Vec<_> = std::iter::from_fn(|| turns.pop()).collect();
        assert_eq!(served, [0, 100, 1, 101, 2, 3]);
        assert!(turns.queues.is_empty());
    }
}
