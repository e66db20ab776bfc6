//! The submission stream to one validator. Each has a task of its own, in
//! which that validator's receipts are verified.

use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use tidewater_protocol::{Receipt, Transfer, TransferId, Verified};
use tidewater_rpc::{MAX_REQUEST_BYTES, Refusal, Replies, Subject, proto};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;

use crate::dispatch::{Outgoing, Slot};
use crate::network::include;
use crate::{Network, ReadError, Validator};

/// As many of the largest transfers as fit in a request, with their framing.
pub(crate) const TRANSFERS_PER_MESSAGE: usize = MAX_REQUEST_BYTES / (Transfer::MAX_BYTES + 8);

/// What a link or a health check tells the driver. `Closed` is the last word of each link.
pub(crate) enum News {
    Answers(Answers),
    Closed { lied: bool },
    Checked { is_alive: bool },
}

/// One message's answers, verified.
pub(crate) struct Answers {
    pub receipts: Vec<Verified<Receipt>>,
    pub refused: Vec<(Subject, Refusal)>,
    pub pending: Vec<TransferId>,
    pub verified_at: Instant,
}

/// Opens a stream, and gives the queue that feeds it. Whatever has gathered in
/// the queue leaves as one message, so batching adds no wait.
pub(crate) fn open(
    slot: Slot,
    validator: Arc<Validator>,
    capacity: usize,
    news: mpsc::Sender<(Slot, News)>,
) -> mpsc::Sender<Outgoing> {
    let (queue, outgoing) = mpsc::channel(capacity);
    tokio::spawn(async move {
        let ending = tokio::select! {
            ending = converse(slot, &validator, outgoing, &news) => ending,
            () = news.closed() => return,
        };
        tracing::debug!(validator = %validator.index(), ?ending, "submission stream ended");
        let lied = matches!(ending, Err(ReadError::BadAnswer(_)));
        let _ = news.send((slot, News::Closed { lied })).await;
    });
    queue
}

/// Asks for the validator's status, only to learn whether it is there.
pub(crate) fn health_check(
    slot: Slot,
    validator: Arc<Validator>,
    news: mpsc::Sender<(Slot, News)>,
) {
    tokio::spawn(async move {
        let is_alive = validator.status().await.err().is_none_or(|it| it.is_declined_for_now());
        let _ = news.send((slot, News::Checked { is_alive })).await;
    });
}

async fn converse(
    slot: Slot,
    validator: &Validator,
    outgoing: mpsc::Receiver<Outgoing>,
    news: &mpsc::Sender<(Slot, News)>,
) -> Result<(), ReadError> {
    let requests = ReceiverStream::new(outgoing)
        .ready_chunks(TRANSFERS_PER_MESSAGE)
        .flat_map(|gathered| stream::iter(requests_for(gathered)));
    let mut responses = validator.open_submissions(requests).await?;
    while let Some(message) = responses.message().await? {
        let answers = verify(validator.network(), message.try_into()?)?;
        let _ = news.send((slot, News::Answers(answers))).await;
    }
    Ok(())
}

fn requests_for(gathered: Vec<Outgoing>) -> impl Iterator<Item = proto::SubmitRequest> {
    let mut requests =
        [false, true].map(|sheddable| proto::SubmitRequest { transfers: Vec::new(), sheddable });
    for Outgoing { bytes, is_sheddable, .. } in gathered {
        requests[usize::from(is_sheddable)].transfers.push(bytes);
    }
    requests.into_iter().filter(|request| !request.transfers.is_empty())
}

fn verify(network: &Network, replies: Replies) -> Result<Answers, ReadError> {
    let Replies { receipts: blocks, refused, pending } = replies;
    let mut receipts = Vec::with_capacity(blocks.iter().map(|(_, each)| each.len()).sum());
    for (results, inclusions) in blocks {
        let results = network.verify_results(results)?;
        for inclusion in inclusions {
            receipts.push(include(&results, inclusion)?);
        }
    }
    Ok(Answers { receipts, refused, pending, verified_at: Instant::now() })
}
