//! Transfers that wait for their signatures to be checked: bounded, and fair among clients.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_protocol::{Transfer, TransferId, Uptime};
use tidewater_rpc::{Reason, Refusal};
use tidewater_validator::ClientId;

use crate::Turns;

/// A client that has already waited this long here is better off hearing "busy".
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Checking more signatures at once than this gains little, and keeps a worker from urgent jobs.
pub(crate) const GROUP_TRANSFERS: usize = 512;
/// Refusing this many takes about as long as checking a group.
const MAX_SIFTED_TRANSFERS: usize = 16 * GROUP_TRANSFERS;
/// About the size of a usual transfer.
const TRANSFER_BYTES: usize = 512;
/// Short enough that the core's queue, which is full when a pause begins, cannot run dry.
const USUAL_PAUSE: Duration = Duration::from_millis(50);
/// A verdict that was slow to come shows that CPU is short. The pause is then this many times as long.
const TIMES_THE_VERDICTS_DELAY: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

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
}

impl<C: Clone> Origin<C> {
    /// The same origin, for some of the transfers. It takes `size_bytes` of the room with it.
    pub fn split_off(&mut self, size_bytes: usize) -> Self {
        self.size_bytes -= size_bytes;
        Self { connection: self.connection.clone(), size_bytes, ..*self }
    }
}

/// Submissions that are being gathered for one check.
pub(crate) struct Group<C> {
    submissions: Vec<Submission<C>>,
    kept: usize,
    seen: usize,
}

impl<C> Group<C> {
    pub fn extend(&mut self, submission: Option<Submission<C>>) {
        self.kept += submission.as_ref().map_or(0, |it| weight(&it.transfers));
        self.submissions.extend(submission);
    }

    pub fn by_client(mut self) -> Vec<Submission<C>> {
        self.submissions.sort_by_key(|submission| submission.origin.client);
        self.submissions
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
    pub capacity_bytes: usize,
    /// When a group is full.
    pub group_transfers: usize,
    used_bytes: usize,
    waiting: Turns<ClientId, Submission<C>>,
    /// Only clients that have something waiting are listed.
    waiting_bytes: HashMap<ClientId, usize>,
    paused_until: HashMap<ClientId, (Uptime, Refusal)>,
    is_worker_called: bool,
}

impl<C: Clone> Queue<C> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (waiting, waiting_bytes, paused_until, is_worker_called) = Default::default();
        Self {
            capacity_bytes,
            group_transfers: GROUP_TRANSFERS,
            used_bytes: 0,
            waiting,
            waiting_bytes,
            paused_until,
            is_worker_called,
        }
    }

    /// Queues as many as there is room for, and returns the rest.
    ///
    /// No client may hold more than is still free, so a newcomer always finds room.
    pub fn join(
        &mut self,
        now: Uptime,
        client: ClientId,
        connection: &C,
        transfers: Vec<(TransferId, Transfer)>,
    ) -> Vec<(TransferId, Transfer)> {
        let mut rest = transfers.into_iter();
        let is_overdue =
            |oldest: &Submission<C>| now.since(oldest.origin.arrived_at) > LONGEST_WAIT;
        let is_moving = !self.waiting.oldest_of(client).is_some_and(is_overdue);
        while is_moving && rest.len() > 0 {
            let part = first_group(rest.as_slice());
            let size_bytes: usize = part.iter().map(|(_, transfer)| transfer.bytes().len()).sum();
            let held_bytes = size_bytes + self.waiting_bytes.get(&client).unwrap_or(&0);
            if held_bytes + size_bytes > self.capacity_bytes.saturating_sub(self.used_bytes) {
                break;
            }
            self.used_bytes += size_bytes;
            self.waiting_bytes.insert(client, held_bytes);
            let origin =
                Origin { client, connection: connection.clone(), arrived_at: now, size_bytes };
            let count = part.len();
            let transfers = rest.by_ref().take(count).collect();
            self.waiting.push(client, Submission { origin, transfers });
        }
        rest.collect()
    }

    /// Gives back the room of a submission that has been dealt with.
    pub fn release(&mut self, origin: &Origin<C>) {
        self.used_bytes -= origin.size_bytes;
    }

    /// Whether something waits that no worker has been called for. The caller must then call one.
    pub fn needs_worker(&mut self) -> bool {
        !self.waiting_bytes.is_empty() && !std::mem::replace(&mut self.is_worker_called, true)
    }

    /// Whether so few wait that checking more with them would be much cheaper.
    pub fn is_short(&self) -> bool {
        self.waiting_bytes.values().sum::<usize>() < self.group_bytes() / 4
    }

    fn group_bytes(&self) -> usize {
        self.group_transfers * TRANSFER_BYTES
    }

    /// The worker that was called has come.
    pub fn start_group(&mut self) -> Group<C> {
        self.is_worker_called = false;
        Group { submissions: Vec::new(), kept: 0, seen: 0 }
    }

    /// The submission whose turn it is, unless `group` is full or has passed over too many.
    pub fn pop_for(&mut self, group: &mut Group<C>) -> Option<Submission<C>> {
        if group.kept >= self.group_transfers || group.seen >= MAX_SIFTED_TRANSFERS {
            return None;
        }
        let submission = self.waiting.pop()?;
        group.seen += submission.transfers.len();
        let Origin { client, size_bytes, .. } = submission.origin;
        let held_bytes = self.waiting_bytes.entry(client).or_default();
        *held_bytes -= size_bytes;
        if *held_bytes == 0 {
            self.waiting_bytes.remove(&client);
        }
        Some(submission)
    }

    /// Whether a submission has waited too long, and its client has plenty more behind it.
    ///
    /// Turning away newcomers is not enough, since half a second's arrivals may be several
    /// seconds' work. The last in line are checked however slow the machine is.
    pub fn is_stale(&self, now: Uptime, origin: &Origin<C>) -> bool {
        now.since(origin.arrived_at) > LONGEST_WAIT
            && self.waiting_bytes.get(&origin.client) > Some(&self.group_bytes())
    }

    /// The validator has refused this client. Until that may have changed, checking the client's
    /// signatures would only take CPU from the transfers that were admitted.
    pub fn pause(&mut self, now: Uptime, origin: &Origin<C>, refusal: Refusal) {
        let took = now.since(origin.arrived_at);
        let mut pause = (TIMES_THE_VERDICTS_DELAY * took).min(LONGEST_PAUSE);
        if refusal.reason == Reason::Busy {
            pause = pause.max(refusal.retry_after.min(USUAL_PAUSE));
        }
        self.paused_until.retain(|_, (until, _)| *until > now);
        self.paused_until.insert(origin.client, (now + pause, refusal));
    }

    /// What the client is told, if it is paused.
    pub fn pause_of(&self, now: Uptime, client: ClientId) -> Option<Refusal> {
        let &(until, refusal) = self.paused_until.get(&client).filter(|it| it.0 > now)?;
        Some(if refusal.reason == Reason::Busy { Refusal::busy(until.since(now)) } else { refusal })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, START_UPTIME, TestNetwork};

    use super::*;

    const CAPACITY_BYTES: usize = 32 << 20;

    /// As many copies of one transfer as fit in `bytes`, and one more.
    fn transfers(bytes: usize) -> Vec<(TransferId, Transfer)> {
        let transfer = TestNetwork::new(1).transfer(0, 1, 5);
        vec![(transfer.id(), transfer.clone()); bytes / transfer.bytes().len() + 1]
    }

    fn pop(queue: &mut Queue<()>) -> Option<Origin<()>> {
        let mut group = queue.start_group();
        queue.pop_for(&mut group).map(|submission| submission.origin)
    }

    #[test]
    fn an_amendment_that_weighs_more_than_a_group_is_checked_alone() {
        let network = TestNetwork::new(4);
        let changes = (4..40).map(|member| network.admit(member)).collect();
        let entry =
            network.amend(&tidewater_protocol::Governance::new(&network.committee), changes);
        let heavy = network.submission(entry, START);
        assert!(heavy.weight() > GROUP_TRANSFERS);
        assert_eq!(first_group(&[vec![(heavy.id(), heavy)], transfers(0)].concat()).len(), 1);
    }

    #[test]
    fn a_client_whose_transfers_stand_still_is_turned_away_and_no_other() {
        let (mut queue, later) = (Queue::new(CAPACITY_BYTES), START_UPTIME + 2 * LONGEST_WAIT);
        assert!(queue.join(START_UPTIME, ClientId(1), &(), transfers(0)).is_empty());
        assert_eq!(queue.join(later, ClientId(1), &(), transfers(0)).len(), 1);
        assert!(queue.join(later, ClientId(2), &(), transfers(0)).is_empty());
    }

    #[test]
    fn of_a_queue_that_stood_too_long_only_the_end_is_checked() {
        let (mut queue, later) = (Queue::new(CAPACITY_BYTES), START_UPTIME + 2 * LONGEST_WAIT);
        let (one, end) = (transfers(0), transfers(GROUP_TRANSFERS * TRANSFER_BYTES).len());
        for client in std::iter::repeat_n(1, 3 * end).chain([2]) {
            assert!(queue.join(START_UPTIME, ClientId(client), &(), one.clone()).is_empty());
        }

        let mut checked = [0, 0];
        while let Some(origin) = pop(&mut queue) {
            checked[origin.client.0 as usize - 1] += usize::from(!queue.is_stale(later, &origin));
        }
        assert_eq!(checked, [end, 1]);
    }

    #[test]
    fn a_greedy_client_gets_half_of_the_room_and_every_other_turn() {
        let (mut queue, all) = (Queue::new(CAPACITY_BYTES), transfers(CAPACITY_BYTES));
        let (capacity, group) = (all.len(), all[..GROUP_TRANSFERS].to_vec());
        let turned_away = queue.join(START_UPTIME, ClientId(1), &(), all);
        assert!(turned_away.len().abs_diff(capacity / 2) <= GROUP_TRANSFERS);
        assert!(queue.join(START_UPTIME, ClientId(2), &(), group).is_empty());

        let mut clients = Vec::new();
        while let Some(origin) = pop(&mut queue) {
            clients.push(origin.client.0);
            queue.release(&origin);
        }
        assert_eq!(clients[..3], [1, 2, 1]);
        assert_eq!(queue.used_bytes, 0);
        assert!(!queue.needs_worker());
    }
}
