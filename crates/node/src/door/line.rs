//! Transfers that wait for their signatures to be checked: bounded, and fair among clients.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::Answers;
use tidewater_protocol::Transfer;
use tidewater_validator::ClientId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::queues::Turns;

/// A client that has already waited this long here is better off hearing "busy".
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// Checking more signatures at once than this gains little, and keeps a worker from urgent jobs.
const GROUP_TRANSFERS: usize = 512;
/// Refusing this many takes about as long as checking a group.
const MOST_SIFTED_TRANSFERS: usize = 16 * GROUP_TRANSFERS;
/// About a group's worth.
const NEVER_STALE_BYTES: usize = 256 << 10;
/// About a quarter of a group.
const SHORT_BYTES: usize = 64 << 10;
/// Short enough that the core's queue, which is full when a pause begins, cannot run dry.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// Some transfers of one request.
pub(super) struct Submission {
    pub(super) client: ClientId,
    pub(super) transfers: Vec<Transfer>,
    pub(super) answers: Answers,
    pub(super) arrived: Instant,
    /// Their share of the line's capacity, until the core has seen them.
    pub(super) room: OwnedSemaphorePermit,
}

pub(super) struct Line {
    room: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: Turns<ClientId, Submission>,
    /// Only clients that have something waiting are listed.
    waiting_bytes: HashMap<ClientId, usize>,
    paused_until: HashMap<ClientId, Instant>,
    is_worker_called: bool,
}

impl Line {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(capacity_bytes)), state: Mutex::default() }
    }

    /// Queues as many as there is room for, and returns the rest.
    ///
    /// No client may hold more than is still free, so a newcomer always finds room.
    pub(super) fn join(
        &self,
        client: ClientId,
        transfers: Vec<Transfer>,
        answers: &Answers,
    ) -> Vec<Transfer> {
        let mut rest = transfers.into_iter();
        let mut state = self.state.lock();
        let is_overdue = |oldest: &Submission| oldest.arrived.elapsed() > LONGEST_WAIT;
        let is_moving = !state.waiting.oldest_of(client).is_some_and(is_overdue);
        while is_moving && rest.len() > 0 {
            let part = &rest.as_slice()[..rest.len().min(GROUP_TRANSFERS)];
            let size_bytes: usize = part.iter().map(|transfer| transfer.bytes().len()).sum();
            let held_bytes = size_bytes + state.waiting_bytes.get(&client).unwrap_or(&0);
            let room = self.room.clone().try_acquire_many_owned(size_bytes as u32).ok();
            let Some(room) = room.filter(|_| held_bytes <= self.room.available_permits()) else {
                break;
            };
            let transfers = rest.by_ref().take(GROUP_TRANSFERS).collect();
            let (answers, arrived) = (answers.clone(), Instant::now());
            state.waiting_bytes.insert(client, held_bytes);
            state.waiting.push(client, Submission { client, transfers, answers, arrived, room });
        }
        rest.collect()
    }

    /// Whether something waits that no worker has been called for. The caller must then call one.
    pub(super) fn needs_worker(&self) -> bool {
        let mut state = self.state.lock();
        !state.waiting_bytes.is_empty() && !std::mem::replace(&mut state.is_worker_called, true)
    }

    /// Whether so few wait that checking more with them would be much cheaper.
    pub(super) fn is_short(&self) -> bool {
        self.state.lock().waiting_bytes.values().sum::<usize>() < SHORT_BYTES
    }

    /// Takes turns from the clients until there is a group's worth, or nothing more waits.
    /// Only what `sift` lets through counts, but it sees no more than a few groups' worth.
    pub(super) fn next_group(
        &self,
        sift: impl Fn(Submission) -> Option<Submission>,
    ) -> Vec<Submission> {
        self.state.lock().is_worker_called = false;
        let (mut group, mut kept, mut seen) = (Vec::new(), 0, 0);
        while kept < GROUP_TRANSFERS
            && seen < MOST_SIFTED_TRANSFERS
            && let Some(submission) = self.pop()
        {
            seen += submission.transfers.len();
            if let Some(submission) = sift(submission) {
                kept += submission.transfers.len();
                group.push(submission);
            }
        }
        group
    }

    fn pop(&self) -> Option<Submission> {
        let mut state = self.state.lock();
        let submission = state.waiting.pop()?;
        let held_bytes = state.waiting_bytes.entry(submission.client).or_default();
        *held_bytes -= submission.room.num_permits();
        if *held_bytes == 0 {
            state.waiting_bytes.remove(&submission.client);
        }
        Some(submission)
    }

    /// Whether a submission has waited too long, and its client has plenty more behind it.
    ///
    /// Turning away newcomers is not enough, since half a second's arrivals may be several
    /// seconds' work. The last in line are checked however slow the machine is.
    pub(super) fn is_stale(&self, submission: &Submission) -> bool {
        let behind_bytes = || self.state.lock().waiting_bytes.get(&submission.client).copied();
        submission.arrived.elapsed() > LONGEST_WAIT && behind_bytes() > Some(NEVER_STALE_BYTES)
    }

    /// The core has no room for this client. Until it may have, checking the client's signatures
    /// would only take CPU from the transfers that were admitted.
    pub(super) fn pause(&self, client: ClientId, duration: Duration) {
        let now = Instant::now();
        let paused_until = &mut self.state.lock().paused_until;
        paused_until.retain(|_, until| *until > now);
        paused_until.insert(client, now + duration.min(LONGEST_PAUSE));
    }

    /// How much longer the client is paused, if it is.
    pub(super) fn pause_of(&self, client: ClientId) -> Option<Duration> {
        self.state.lock().paused_until.get(&client)?.checked_duration_since(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    const CAPACITY_BYTES: usize = 32 << 20;

    #[test]
    fn a_client_whose_transfers_stand_still_is_turned_away_and_no_other() {
        let (line, (answers, _client)) = (Line::new(CAPACITY_BYTES), Answers::channel(1));
        let transfers = vec![TestNetwork::new(1).transfer(0, 1, 5)];
        assert!(line.join(ClientId(1), transfers.clone(), &answers).is_empty());
        std::thread::sleep(LONGEST_WAIT);
        assert_eq!(line.join(ClientId(1), transfers.clone(), &answers), transfers);
        assert!(line.join(ClientId(2), transfers, &answers).is_empty());
    }

    #[test]
    fn of_a_line_that_stood_too_long_only_the_end_is_checked() {
        let (line, (answers, _client)) = (Line::new(CAPACITY_BYTES), Answers::channel(1));
        let transfer = TestNetwork::new(1).transfer(0, 1, 5);
        let end = NEVER_STALE_BYTES / transfer.bytes().len() + 1;
        for client in std::iter::repeat_n(1, 3 * end).chain([2]) {
            assert!(line.join(ClientId(client), vec![transfer.clone()], &answers).is_empty());
        }
        std::thread::sleep(LONGEST_WAIT);

        let mut checked = [0, 0];
        while line.needs_worker() {
            for submission in line.next_group(|it| (!line.is_stale(&it)).then_some(it)) {
                checked[submission.client.0 as usize - 1] += 1;
            }
        }
        assert_eq!(checked, [end, 1]);
    }

    #[test]
    fn a_greedy_client_gets_half_of_the_room_and_every_other_turn() {
        let (line, (answers, _client)) = (Line::new(CAPACITY_BYTES), Answers::channel(1));
        let transfer = TestNetwork::new(1).transfer(0, 1, 5);
        let capacity = CAPACITY_BYTES / transfer.bytes().len();
        let turned_away = line.join(ClientId(1), vec![transfer.clone(); capacity], &answers);
        assert!(turned_away.len().abs_diff(capacity / 2) <= GROUP_TRANSFERS);
        assert!(line.join(ClientId(2), vec![transfer; GROUP_TRANSFERS], &answers).is_empty());

        let groups = std::iter::from_fn(|| line.next_group(Some).pop());
        let clients: Vec<_> = groups.map(|submission| submission.client.0).collect();
        assert_eq!(clients[..3], [1, 2, 1]);
        assert_eq!(line.room.available_permits(), CAPACITY_BYTES);
        assert!(!line.needs_worker());
    }
}
