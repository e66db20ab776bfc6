//! The submission stream to one validator. Each has a task of its own, in
//! which that validator's receipts are verified.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::{
    ProvenResults, Receipt, ReceiptError, Transfer, TransferId, Verified, check_inclusions,
};
use tidewater_rpc::{MAX_REQUEST_BYTES, Refusal, Replies, Subject, proto};
use tokio::sync::mpsc;
use tokio::time;

use crate::dispatch::{CheckResult, Outgoing};
use crate::reads::waits::LATEST_ANSWER;
use crate::submit::owed::Owed;
use crate::transport::connection::Connection;
use crate::transport::roster::Directory;
use crate::{Network, ReadError};

/// As many of the largest transfers as fit in a request, with their framing.
pub(crate) const TRANSFERS_PER_MESSAGE: usize = MAX_REQUEST_BYTES / (Transfer::MAX_BYTES + 8);

/// A busy stream sends this many messages in a batch interval, unless they are full. A message costs
/// a validator as much as ten transfers do, and they will wait there for a batch anyway.
const MESSAGES_PER_BATCH: u32 = 32;

/// What a link or a health check tells the driver. `Closed` is the last word of each link.
pub(crate) enum News {
    Answers(Answers),
    Closed { lied: bool },
    Checked(CheckResult),
}

/// News names its connection, since slots change with the epoch.
pub(crate) type NewsSender = mpsc::Sender<(Arc<Connection>, News)>;

/// One message's answers, verified.
pub(crate) struct Answers {
    pub receipts: Vec<Verified<Receipt>>,
    pub refused: Vec<(Subject, Refusal)>,
    pub pending: Vec<TransferId>,
    /// They came from a former URL, so their refusals may be anybody's (K4).
    pub is_detour: bool,
    pub verified_at: Instant,
}

/// Opens a stream, and gives the queue that feeds it.
pub(crate) fn open(
    connection: Arc<Connection>,
    directory: Arc<Directory>,
    news: NewsSender,
) -> mpsc::Sender<Outgoing> {
    let (queue, outgoing) = mpsc::channel(directory.config.max_in_flight);
    tokio::spawn(async move {
        let ending = tokio::select! {
            ending = converse(&connection, &directory, outgoing, &news) => ending,
            () = news.closed() => return,
        };
        tracing::debug!(url = %connection.address.url, ?ending, "submission stream ended");
        let lied = matches!(ending, Err(ReadError::BadAnswer(_)));
        let _ = news.send((connection, News::Closed { lied })).await;
    });
    queue
}

/// Asks for the validator's status, to learn whether it is there.
pub(crate) fn health_check(connection: Arc<Connection>, news: NewsSender) {
    tokio::spawn(async move {
        let checked = match connection.status().await {
            Ok(status) if !status.caught_up => CheckResult::Behind,
            Err(error) if !error.is_declined_for_now() => CheckResult::Silent,
            _ => CheckResult::Up,
        };
        let _ = news.send((connection, News::Checked(checked))).await;
    });
}

async fn converse(
    connection: &Arc<Connection>,
    directory: &Arc<Directory>,
    outgoing: mpsc::Receiver<Outgoing>,
    news: &NewsSender,
) -> Result<(), ReadError> {
    let committee = connection.network.committee();
    let longest = committee.parameters().max_deadline_ahead();
    let owed = Arc::new(Mutex::new(Owed::new(longest + LATEST_ANSWER)));
    let sent = owed.clone();
    let requests = gather(outgoing, committee.parameters().batch_interval() / MESSAGES_PER_BATCH)
        .inspect(move |gathered| sent.lock().add(gathered.iter().map(|it| it.id)))
        .map(|gathered| request(gathered.into_iter().map(|it| it.bytes)));
    let is_detour = connection.is_detour().await?;
    let mut responses = connection.open_submissions(requests).await?;
    while let Some(message) = responses.message().await? {
        let replies = Replies::try_from(message)?;
        owed.lock().settle(&replies)?;
        directory.stay_current().await;
        let epochs = replies.receipts.iter().map(|(results, _)| results.statement.epoch);
        connection.reach(epochs.max().unwrap_or_default()).await?;
        let answers = verify(&connection.network, replies, is_detour).await?;
        let _ = news.send((connection.clone(), News::Answers(answers))).await;
    }
    Ok(())
}

/// Makes messages of what is queued. One that is not full is followed by a gap, so a transfer that
/// comes alone does not wait.
fn gather<T>(queue: mpsc::Receiver<T>, gap: Duration) -> impl Stream<Item = Vec<T>> {
    // Timers round up to a millisecond.
    let gap = gap.saturating_sub(Duration::from_millis(1));
    stream::unfold((queue, time::Instant::now()), move |(mut queue, due)| async move {
        if time::Instant::now() < due {
            time::sleep_until(due).await;
        }
        let mut message = Vec::new();
        let count = queue.recv_many(&mut message, TRANSFERS_PER_MESSAGE).await;
        let due = time::Instant::now() + gap * u32::from(count < TRANSFERS_PER_MESSAGE);
        (count > 0).then_some((message, (queue, due)))
    })
}

pub(crate) fn request(transfers: impl Iterator<Item = Bytes>) -> proto::SubmitRequest {
    proto::SubmitRequest { transfers: transfers.collect(), ..Default::default() }
}

async fn verify(
    network: &Network,
    replies: Replies,
    is_detour: bool,
) -> Result<Answers, ReadError> {
    let Replies { receipts: blocks, mut refused, pending } = replies;
    let mut receipts = Vec::with_capacity(blocks.iter().map(|(_, each)| each.len()).sum());
    for (place, (results, inclusions)) in blocks.into_iter().enumerate() {
        if place > 0 {
            // The dispatcher and its timers may share this thread.
            tokio::task::yield_now().await;
        }
        let results = match network.verify_results(results) {
            // An honest validator may be a moment behind us. Another will have the receipts.
            Err(ReceiptError::EndedEpoch(_)) => {
                let behind = Refusal::behind(Duration::ZERO);
                refused.extend(inclusions.iter().map(|it| (Subject::Id(it.entry.id), behind)));
                continue;
            }
            results => results?,
        };
        check_inclusions(&inclusions, &results.statement)?;
        let receipt = |inclusion| Receipt { inclusion, results: ProvenResults::clone(&results) };
        receipts.extend(inclusions.into_iter().map(receipt).map(Verified::assume));
    }
    Ok(Answers { receipts, refused, pending, is_detour, verified_at: Instant::now() })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_what_follows_a_message_with_room_left_waits() {
        let (queue, queued) = mpsc::channel(2 * TRANSFERS_PER_MESSAGE);
        let mut messages = std::pin::pin!(gather(queued, Duration::from_secs(3_600)));
        let mut next_size = || messages.next().now_or_never().flatten().map(|it| it.len());
        (0..=TRANSFERS_PER_MESSAGE).for_each(|_| queue.try_send(()).unwrap());
        assert_eq!([next_size(), next_size()], [Some(TRANSFERS_PER_MESSAGE), Some(1)]);
        queue.try_send(()).unwrap();
        assert_eq!(next_size(), None);
    }
}
