//! One client's submissions and their answers, on one stream or request.
//!
//! A transfer counts against its client's quota from when it is taken until
//! its answer is collected. The queue of answers has room for that whole quota,
//! so the backend can always put an answer down without waiting.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_protocol::{Transfer, TransferId};
use tidewater_rpc::{Answer, MAX_TRANSFERS_PER_REQUEST, Reason, Refusal, Subject};
use tokio::sync::mpsc;

use crate::access::{CALL_CPU, Call, Pause};
use crate::copies::Copies;
use crate::error::CallError;
use crate::{Backend, Caller};

/// Keeps a message of answers under 1 MiB.
const MAX_ANSWERS_PER_MESSAGE: usize = 768;

/// Where a backend puts the answers for one client. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Answers {
    queue: mpsc::Sender<Answer>,
    waits_for_receipts: bool,
    caller: Caller,
}

impl Answers {
    /// A sink for up to `capacity` uncollected answers, and its other end.
    pub fn channel(caller: Caller, capacity: usize) -> (Self, mpsc::Receiver<Answer>) {
        let (queue, receiver) = mpsc::channel(capacity.max(1));
        (Self { queue, waits_for_receipts: true, caller }, receiver)
    }

    /// Who pays if an answer must be read from the disk.
    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// Answers one transfer. Never blocks.
    pub fn send(&self, answer: Answer) {
        // This fails only when the client has left or has all that it asked for.
        let _ = self.queue.try_send(answer);
    }

    /// Says that a transfer has passed admission. It is not the transfer's one answer; it releases
    /// a client that chose not to wait for the receipt, and says nothing of the log.
    pub fn accepted(&self, id: TransferId) {
        if !self.waits_for_receipts {
            self.send(Answer::Behind(id));
        }
    }

    /// Whether the client has left, so that answers to it are wasted.
    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }
}

pub(crate) struct Session {
    backend: Arc<dyn Backend>,
    call: Arc<Call>,
    answers: Answers,
    queue: mpsc::Receiver<Answer>,
    submitted: u64,
    in_flight: usize,
    copies: Option<Copies>,
}

impl Session {
    pub fn new(backend: Arc<dyn Backend>, call: Arc<Call>, waits_for_receipts: bool) -> Self {
        // Without waiting, an acceptance may come on top of each answer.
        let (answers, queue) = Answers::channel(call.caller(), 2 * call.max_in_flight());
        let answers = Answers { waits_for_receipts, ..answers };
        Self { backend, call, answers, queue, submitted: 0, in_flight: 0, copies: None }
    }

    /// For a stream, whose client can match answers to transfers only by their ids.
    pub fn telling_copies_apart(mut self) -> Self {
        self.copies = Some(Copies::default());
        self
    }

    pub fn is_waiting(&self) -> bool {
        self.in_flight > 0
    }

    /// Fails for a request of too many transfers.
    pub fn check_count(&self, count: usize) -> Result<(), CallError> {
        if count > MAX_TRANSFERS_PER_REQUEST {
            self.call.charge_overhead(MAX_TRANSFERS_PER_REQUEST as f64);
            return Err(CallError::TooLarge);
        }
        Ok(())
    }

    /// Passes on what may enter, and returns the refusals of the rest.
    pub fn submit(&mut self, submissions: &[Bytes]) -> Result<Vec<Answer>, CallError> {
        self.check_count(submissions.len())?;
        let mut refusals = Vec::new();
        let mut transfers = Vec::with_capacity(submissions.len());
        for (index, bytes) in (self.submitted..).zip(submissions) {
            // A copy, or one small transfer would keep a large request in memory.
            match Transfer::parse(Bytes::copy_from_slice(bytes)) {
                Ok(transfer) => transfers.push(transfer),
                Err(error) => refusals.push(Answer::Refused(Subject::Index(index), error.into())),
            }
        }
        self.submitted += submissions.len() as u64;

        let mut ids = Transfer::ids(&transfers);
        if let Some(copies) = &mut self.copies {
            ids.iter().for_each(|&id| copies.add(id));
        }
        let (granted, retry_after) = self.take_quota(&transfers);
        let over_limit = Refusal { reason: Reason::OverLimit, retry_after };
        refusals.extend(ids.drain(granted..).map(|id| Answer::refused(id, over_limit)));
        self.call.charge_overhead(refusals.len().max(submissions.is_empty().into()) as f64);
        if granted > 0 {
            self.in_flight += granted;
            let named = ids.into_iter().zip(transfers).collect();
            self.backend.submit(self.call.client(), named, self.answers.clone());
        }
        Ok(self.unambiguous(refusals))
    }

    /// If the backend has no room, refuses them all for the price of their ids. The next request
    /// must wait for the pause, which is over at once unless refusals take CPU that is needed.
    pub fn refuse(&mut self, submissions: &[Bytes]) -> Option<(Vec<Answer>, Pause)> {
        let refusal = self.backend.refusal(self.call.client(), submissions.len())?;
        let began = Instant::now();
        let refuse = |(index, bytes): (u64, &Bytes)| match Transfer::parse(bytes.clone()) {
            Ok(transfer) => Answer::refused(transfer.id(), refusal),
            Err(error) => Answer::Refused(Subject::Index(index), error.into()),
        };
        let refusals = (self.submitted..).zip(submissions).map(refuse).collect();
        self.submitted += submissions.len() as u64;
        self.call.charge_overhead(submissions.len().max(1) as f64);
        Some((refusals, self.call.caller().pause(CALL_CPU + began.elapsed(), true)))
    }

    /// How many of these may enter, and when to try the others. To weigh a governance entry is to
    /// decode it, so each is weighed only once all before it have been paid for.
    fn take_quota(&self, transfers: &[Transfer]) -> (usize, Duration) {
        let mut granted = 0;
        for run in transfers.chunk_by(|_, next| !next.governs()) {
            let weights: Vec<_> = run.iter().map(Transfer::weight).collect();
            let (count, retry_after) = self.call.take_transfers(&weights);
            granted += count;
            if count < run.len() {
                return (granted, retry_after);
            }
        }
        (granted, Duration::ZERO)
    }

    /// Resolves once the client has paid for what was refused, so that its next request may be read.
    pub fn overhead_paid(&self) -> impl Future<Output = ()> + use<> {
        let call = self.call.clone();
        async move { call.overhead_paid().await }
    }

    /// Waits for one answer and takes those that are ready with it, so that messages grow with the
    /// load and no answer waits for later ones.
    pub async fn answers(&mut self) -> Vec<Answer> {
        let mut answers = Vec::new();
        self.queue.recv_many(&mut answers, MAX_ANSWERS_PER_MESSAGE).await;
        self.release(answers.len().min(self.in_flight));
        self.unambiguous(answers)
    }

    fn unambiguous(&mut self, mut answers: Vec<Answer>) -> Vec<Answer> {
        if let Some(copies) = &mut self.copies {
            answers.iter_mut().for_each(|answer| copies.answer(answer));
        }
        answers
    }

    fn release(&mut self, count: usize) {
        self.in_flight -= count;
        self.call.return_transfers(count);
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.release(self.in_flight);
    }
}
