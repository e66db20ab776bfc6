//! Transfers that wait for their signatures to be checked: bounded, and fair among clients.

use hashbrown::HashMap;
use tidewater_protocol::{Transfer, TransferId, Uptime};
use tidewater_scheduler::Turns;
use tidewater_validator::{ClientId, Room};

/// Checking more signatures at once than this gains little, and keeps a worker from urgent jobs.
pub(crate) const GROUP_TRANSFERS: usize = 512;

/// Some transfers of one request.
pub(crate) struct Submission<C> {
    pub origin: Origin<C>,
    pub transfers: Vec<(TransferId, Transfer)>,
}

/// Where a submission came from. It holds room in the queue until it is [released](Queue::release).
pub(crate) struct Origin<C> {
    pub client: ClientId,
    pub connection: C,
    pub arrived_at: Uptime,
    size_bytes: usize,
    is_aside: bool,
}

impl<C: Clone> Origin<C> {
    /// The same origin, for some of the transfers. It takes `size_bytes` of the room with it.
    pub fn split_off(&mut self, size_bytes: usize) -> Self {
        self.size_bytes -= size_bytes;
        Self { connection: self.connection.clone(), size_bytes, ..*self }
    }
}

/// The queue is used under a lock that the core takes too, so it decodes no governance entry.
fn weight(transfers: &[(TransferId, Transfer)]) -> usize {
    transfers.iter().map(|(_, transfer)| transfer.weight_bound()).sum()
}

/// As many as weigh one group. A client's turn is then as long whatever it sends.
fn first_group(transfers: &[(TransferId, Transfer)]) -> &[(TransferId, Transfer)] {
    let mut total = 0;
    let fits = |(_, transfer): &&(TransferId, Transfer)| {
        // An amendment can weigh more than a group, and then has one to itself.
        let is_first = total == 0;
        total += transfer.weight_bound();
        is_first || total <= GROUP_TRANSFERS
    };
    &transfers[..transfers.iter().take_while(fits).count()]
}

pub(crate) struct Queue<C> {
    /// When a group is full.
    group_transfers: usize,
    /// Of all that has joined, and has not been released.
    used_bytes: usize,
    /// The part of that which is [set aside](Self::set_aside), in all and by client. Never iterated.
    aside_bytes: usize,
    aside_bytes_of: HashMap<ClientId, usize>,
    waiting: Turns<ClientId, Submission<C>>,
    waiting_weight: usize,
    is_worker_called: bool,
}

impl<C: Clone> Queue<C> {
    pub fn new(group_transfers: usize) -> Self {
        let (used_bytes, waiting, waiting_weight, is_worker_called) = Default::default();
        let (aside_bytes, aside_bytes_of) = Default::default();
        Self {
            group_transfers,
            used_bytes,
            aside_bytes,
            aside_bytes_of,
            waiting,
            waiting_weight,
            is_worker_called,
        }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// What counts against this client's share of the validator's room.
    pub fn bytes_ahead_of(&self, client: ClientId) -> usize {
        self.used_bytes - self.aside_bytes + self.aside_bytes_of.get(&client).unwrap_or(&0)
    }

    /// Queues transfers that have been given room.
    pub fn join(
        &mut self,
        now: Uptime,
        client: ClientId,
        connection: &C,
        transfers: Vec<(TransferId, Transfer)>,
    ) {
        let mut rest = transfers.into_iter();
        while rest.len() > 0 {
            let part = first_group(rest.as_slice());
            let size_bytes: usize =
                part.iter().map(|(_, transfer)| Room::bytes_for(transfer)).sum();
            self.used_bytes += size_bytes;
            let was_short = self.is_short();
            self.waiting_weight += weight(part);
            // The worker that was called may be long in coming, and so many gain little by waiting.
            self.is_worker_called &= self.is_short() || !was_short;
            let origin = Origin {
                client,
                connection: connection.clone(),
                arrived_at: now,
                size_bytes,
                is_aside: false,
            };
            let count = part.len();
            let transfers = rest.by_ref().take(count).collect();
            self.waiting.push(client, Submission { origin, transfers });
        }
    }

    /// Gives back the room of a submission that has been dealt with.
    pub fn release(&mut self, origin: &Origin<C>) {
        self.used_bytes -= origin.size_bytes;
        if origin.is_aside {
            self.aside_bytes -= origin.size_bytes;
            let own_bytes = self.aside_bytes_of.get_mut(&origin.client).expect("it was set aside");
            *own_bytes -= origin.size_bytes;
            if *own_bytes == 0 {
                self.aside_bytes_of.remove(&origin.client);
            }
        }
    }

    /// Lets other clients have the room of a submission that will most likely be refused (D1).
    pub fn set_aside(&mut self, origin: &mut Origin<C>) {
        origin.is_aside = true;
        self.aside_bytes += origin.size_bytes;
        *self.aside_bytes_of.entry(origin.client).or_default() += origin.size_bytes;
    }

    /// Gives room again to a submission that has been released.
    pub fn readmit(&mut self, origin: &mut Origin<C>) {
        origin.is_aside = false;
        self.used_bytes += origin.size_bytes;
    }

    /// Whether something waits that no worker has been called for. The caller must then call one.
    pub fn needs_worker(&mut self) -> bool {
        self.waiting_weight > 0 && !std::mem::replace(&mut self.is_worker_called, true)
    }

    /// Whether so few wait that checking more with them would be much cheaper.
    pub fn is_short(&self) -> bool {
        self.waiting_weight < self.group_transfers / 4
    }

    /// The worker that was called has come. It gets a group, with each client's submissions together.
    pub fn take_group(&mut self) -> Vec<Submission<C>> {
        self.is_worker_called = false;
        let (mut group, mut taken_weight) = (Vec::new(), 0);
        while taken_weight < self.group_transfers
            && let Some(submission) = self.waiting.pop()
        {
            taken_weight += weight(&submission.transfers);
            group.push(submission);
        }
        self.waiting_weight -= taken_weight;
        group.sort_by_key(|submission| submission.origin.client);
        group
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, START_UPTIME, TestNetwork};

    use super::*;

    fn transfers(count: usize) -> Vec<(TransferId, Transfer)> {
        let transfer = TestNetwork::new(1).transfer(0, 1, 5);
        vec![(transfer.id(), transfer); count]
    }

    #[test]
    fn an_amendment_that_weighs_more_than_a_group_is_checked_alone() {
        let network = TestNetwork::new(4);
        let changes = (4..40).map(|member| network.admit(member)).collect();
        let entry =
            network.amend(&tidewater_protocol::Governance::new(&network.committee), changes);
        let heavy = network.submission(entry, START);
        assert!(heavy.weight() > GROUP_TRANSFERS);
        assert_eq!(first_group(&[vec![(heavy.id(), heavy)], transfers(1)].concat()).len(), 1);
    }

    #[test]
    fn a_greedy_client_gets_every_other_turn() {
        let mut queue = Queue::new(GROUP_TRANSFERS);
        queue.join(START_UPTIME, ClientId(1), &(), transfers(8 * GROUP_TRANSFERS));
        queue.join(START_UPTIME, ClientId(2), &(), transfers(GROUP_TRANSFERS));

        let mut clients = Vec::new();
        while let Some(Submission { origin, .. }) = queue.take_group().pop() {
            clients.push(origin.client.0);
            queue.release(&origin);
        }
        assert_eq!(clients[..3], [1, 2, 1]);
        assert_eq!(queue.used_bytes, 0);
        assert!(!queue.needs_worker());
    }
}
