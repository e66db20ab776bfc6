//! A long read, such as a statement, of which no validator can set the pace.
//!
//! An honest validator may need long, so there is no deadline. But while the client does more waiting
//! than verifying, one more validator is started beside the others every so often, up to f+1.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use crate::reads::waits::TURN;
use crate::transport::roster::{Directory, Roster};
use crate::{ReadError, Validator};

/// No more counts as verifying, since a liar can keep the client decoding what it then throws away.
const MOST_PER_RECORD: Duration = Duration::from_millis(200);
/// Once at most f validators are left, they may all be liars. So many turns without a record then end the read.
const LAST_CHANCES: u32 = 2;

/// The first good answer. Whoever gave it is asked first the next time. `ask` adds each record that
/// it has verified to `records`.
pub(super) async fn race<'a, T, Asking>(
    directory: &Directory,
    roster: &'a Roster,
    records: &AtomicU32,
    ask: impl Fn(&'a Arc<Validator>) -> Asking,
) -> Result<T, ReadError>
where
    Asking: Future<Output = Result<T, ReadError>>,
{
    let (winner, mut line) = (*directory.last_winner.lock(), Vec::from_iter(&roster.validators));
    line.sort_by_key(|it| Some(it.member) != winner);
    let mut unasked = line.into_iter().map(|it| ask(it).map(|answer| (it.member, answer)));
    let (mut asking, mut wanted) = (FuturesUnordered::new(), 1);
    let (mut last_error, mut idle_turns) = (ReadError::Unconfirmed, 0);
    while !directory.has_ended(roster) && idle_turns < LAST_CHANCES {
        asking.extend(unasked.by_ref().take(wanted - asking.len()));
        match with_busy_time(tokio::time::timeout(TURN, asking.next())).await {
            (Ok(Some((member, Ok(answer)))), _) => {
                *directory.last_winner.lock() = Some(member);
                return Ok(answer);
            }
            (Ok(Some((_, Err(error)))), _) => last_error = error,
            (Ok(None), _) => break,
            (Err(_), busy) => {
                let count = records.swap(0, Relaxed);
                let may_all_lie = unasked.len() == 0 && 3 * asking.len() < roster.validators.len();
                idle_turns = if may_all_lie && count == 0 { idle_turns + 1 } else { 0 };
                if busy.min(MOST_PER_RECORD * count) <= TURN / 2 {
                    wanted = roster.committee.one_honest().min(wanted + 1);
                }
            }
        }
    }
    Err(last_error)
}

/// Also gives how long the future was running, as against waiting.
async fn with_busy_time<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let (mut future, mut busy) = (pin!(future), Duration::ZERO);
    let timed = poll_fn(|context| {
        let began = Instant::now();
        let poll = future.as_mut().poll(context);
        busy += began.elapsed();
        poll
    });
    (timed.await, busy)
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;
    use crate::{Client, ClientConfig, Network};

    /// gRPC decodes every message of an answer, and keeps only the first.
    #[tokio::test]
    async fn a_validator_that_keeps_the_client_busy_and_brings_nothing_keeps_no_other_out() {
        let network = Network::of(TestNetwork::new(4).committee);
        let client = Client::new(network, ClientConfig::new(Vec::new())).unwrap();
        let (roster, records) = (client.directory().roster(), AtomicU32::new(0));
        let liar = roster.validators[0].member;
        let ask = async |validator: &Arc<Validator>| {
            for _ in (0..200).filter(|_| validator.member == liar) {
                std::thread::sleep(TURN / 20);
                tokio::task::yield_now().await;
            }
            Ok(validator.member)
        };
        let winner = race(client.directory(), &roster, &records, ask).await;
        assert_ne!(winner.unwrap(), liar);
    }

    #[tokio::test]
    async fn the_last_validator_is_waited_for_only_while_it_brings_records() {
        let network = Network::of(TestNetwork::new(4).committee);
        let client = Client::new(network, ClientConfig::new(Vec::new())).unwrap();
        let (roster, records) = (client.directory().roster(), AtomicU32::new(0));
        for count in [0, 1] {
            let ask = async |validator: &Arc<Validator>| {
                (validator.index.0 == 0).then_some(()).ok_or(ReadError::Timeout)?;
                for _ in 0..3 {
                    tokio::time::sleep(TURN * 3 / 2).await;
                    records.fetch_add(count, Relaxed);
                }
                Ok(())
            };
            assert_eq!(race(client.directory(), &roster, &records, ask).await.is_ok(), count > 0);
        }
    }
}
