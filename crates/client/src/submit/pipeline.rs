//! Transfers in bulk: many in at one end, their endings out at the other, and
//! no task or future for each.

use std::sync::Arc;
use std::time::Instant;

use tidewater_protocol::{
    Receipt, Timestamp, Transfer, TransferError, TransferId, ValidatorIndex, Verified,
};
use tokio::sync::{Semaphore, mpsc};

use crate::dispatch::{Order, Start};
use crate::submit::driver::Waiter;
use crate::transport::roster::Roster;
use crate::{Client, Failure};

const AT_ONCE: usize = 1024;

/// Where a transfer's first attempt goes. Later attempts go wherever works.
///
/// An index is one of the newest epoch that the client knows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// To the most preferred endpoint that works.
    #[default]
    Any,
    /// To this validator, unless it has been failing.
    Prefer(ValidatorIndex),
    /// To all of these at once, whatever is known of them or of the transfer.
    Via(Vec<ValidatorIndex>),
}

/// A signed transfer on its way in.
#[derive(Clone, Debug)]
pub struct Submission {
    /// What is sent, and sent again unchanged.
    pub transfer: Transfer,
    /// Where it goes first.
    pub route: Route,
    /// The caller's own number for it, which comes back in its [`Completion`].
    pub tag: u64,
}

/// How a submission ended.
#[derive(Clone, Debug)]
pub struct Completion {
    /// The submission's tag.
    pub tag: u64,
    /// The transfer's id.
    pub id: TransferId,
    /// Its receipt, or why there is none.
    pub result: Result<Verified<Receipt>, Failure>,
    /// When the receipt had been verified, or the client gave up.
    pub at: Instant,
}

/// What a client has met with so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Transfers taken on.
    pub submitted: u64,
    /// Attempts that a validator refused.
    pub refusals: u64,
    /// Attempts repeated elsewhere while the first might still succeed.
    pub failovers: u64,
    /// Times that a validator was caught lying on a submission stream.
    pub bad_answers: u64,
}

/// The way into a pipeline.
#[derive(Clone)]
pub struct Submitter {
    client: Client,
    completions: mpsc::Sender<Box<Completion>>,
    room: Arc<Semaphore>,
}

/// The way out of a pipeline: one [`Completion`] for each [`Submission`].
pub struct Completions {
    /// Boxed, since even the channel of one transfer has room for 32.
    queue: mpsc::Receiver<Box<Completion>>,
    room: Arc<Semaphore>,
}

pub(crate) fn open(client: Client, capacity: usize) -> (Submitter, Completions) {
    let (completions, queue) = mpsc::channel(capacity);
    let room = Arc::new(Semaphore::new(capacity));
    (Submitter { client, completions, room: room.clone() }, Completions { queue, room })
}

impl Submitter {
    /// Hands transfers in. Waits while the validators are busy or the pipeline is full, so sign each
    /// just before, and take the completions concurrently. Once those are dropped, this sends nothing.
    pub async fn submit(&self, submissions: Vec<Submission>) {
        self.hand_in(submissions, true).await;
    }

    /// The same, but it waits only while the pipeline is full. It is for transfers that come whether
    /// or not the network has room: those that wait too long in the client expire there.
    pub async fn enqueue(&self, submissions: Vec<Submission>) {
        self.hand_in(submissions, false).await;
    }

    async fn hand_in(&self, submissions: Vec<Submission>, waits_for_room: bool) {
        let at_once = AT_ONCE.min(self.completions.max_capacity());
        let mut submissions = submissions.into_iter();
        while submissions.len() > 0 {
            if waits_for_room {
                self.client.await_room().await;
            }
            let count = submissions.len().min(at_once);
            let Ok(room) = self.room.acquire_many(count as u32).await else { return };
            let Ok(place) = self.client.orders().reserve().await else { return };
            room.forget();
            let now = (Instant::now(), self.client.network().clock.estimate());
            let roster = self.client.directory().roster();
            let orders = submissions.by_ref().take(count);
            let orders = orders.filter_map(|each| self.order(each, &roster, now)).collect();
            place.send((roster.committee.epoch(), orders));
        }
    }

    /// The order for the dispatcher, unless the transfer is plainly invalid.
    fn order(
        &self,
        Submission { transfer, route, tag }: Submission,
        roster: &Roster,
        (now, ledger_time): (Instant, Timestamp),
    ) -> Option<Order<Waiter>> {
        let (id, committee) = (transfer.id(), &roster.committee);
        let is_ours = transfer.network() == committee.network();
        let sent_ids = is_ours.then(|| self.client.network().sent_ids.clone());
        let waiter = Waiter { tag, completions: self.completions.clone(), sent_ids };
        let slot = |validator| roster.slot_of(validator);
        let start = match route {
            Route::Any => Start::Prefer(None),
            Route::Prefer(validator) => Start::Prefer(slot(validator)),
            Route::Via(all) => Start::AllOf(all.into_iter().filter_map(slot).collect()),
        };
        // The validators judge the currency, since it may be newer than our handovers.
        if let (Start::Prefer(_), Err(error)) = (&start, transfer.check_fields(committee))
            && !matches!(error, TransferError::UnknownCurrency(_))
        {
            waiter.complete(id, Err(Failure::Refused(error.into())), now);
            return None;
        }
        // Validators refuse a deadline that is further off than this.
        let longest = 2 * committee.parameters().max_deadline_ahead();
        let mut left = id.deadline().since(ledger_time);
        if left > longest && self.client.network().wait_for_lower_limit(id.deadline()).is_none() {
            left = longest;
        }
        let deadline = now + left;
        Some(Order { id, bytes: transfer.bytes().clone(), deadline, start, waiter })
    }
}

impl Completions {
    /// Waits for one completion and takes those that are ready with it. `None`
    /// once every [`Submitter`] is dropped and every transfer has ended.
    pub async fn next(&mut self) -> Option<Vec<Completion>> {
        let mut completions = Vec::new();
        let count = self.queue.recv_many(&mut completions, AT_ONCE).await;
        self.room.add_permits(count);
        (count > 0).then(|| completions.into_iter().map(|it| *it).collect())
    }
}

impl Drop for Completions {
    fn drop(&mut self) {
        self.room.close();
    }
}
