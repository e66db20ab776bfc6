//! A long read, such as a statement, of which no validator can set the pace.
//!
//! An honest validator may need long, so there is no deadline. But while the client does more waiting
//! than verifying, one more validator is started beside the others every so often, up to f+1.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use crate::reads::standing::line;
use crate::reads::waits::TURN;
use crate::reads::work::{Spent, measure};
use crate::transport::roster::{Directory, Roster};
use crate::{ReadError, Validator};

/// No more counts as verifying, since a liar can add true records that were not asked for.
const MOST_PER_RECORD: Duration = Duration::from_millis(200);
/// What counts for a record beside the [work](super::work) that is measured.
const REST_PER_RECORD: Duration = Duration::from_millis(2);
/// Once at most f validators are left, they may all be liars. So many turns without a record then end the read.
const LAST_CHANCES: u32 = 2;

/// The first good answer. Those that began before its giver are set back. `ask` adds each record that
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
    let (line, began) = (line(&roster.validators), Instant::now());
    let start = |(place, it)| ask(it).map(move |answer| (place, answer));
    let mut unasked = line.clone().into_iter().enumerate().map(start);
    let (mut asking, mut wanted) = (FuturesUnordered::new(), 1);
    let (mut last_error, mut idle_turns) = (ReadError::Unconfirmed, 0);
    while !directory.has_ended(roster) && idle_turns < LAST_CHANCES {
        asking.extend(unasked.by_ref().take(wanted - asking.len()));
        match measure(tokio::time::timeout(TURN, asking.next())).await {
            (Ok(Some((place, Ok(answer)))), _) => {
                line[..place].iter().for_each(|it| it.standing.set_back());
                return Ok(answer);
            }
            (Ok(Some((_, Err(error)))), _) => last_error = error,
            (Ok(None), _) => break,
            (Err(_), Spent { busy, work }) => {
                let count = records.swap(0, Relaxed);
                let may_all_lie = unasked.len() == 0 && 3 * asking.len() < roster.validators.len();
                idle_turns = if may_all_lie && count == 0 { idle_turns + 1 } else { 0 };
                let verifying =
                    busy.min(work + REST_PER_RECORD * count).min(MOST_PER_RECORD * count);
                let is_slow =
                    |it: &&Arc<Validator>| it.standing.behind_since(Instant::now()) > Some(began);
                if verifying <= TURN / 2 || line[..line.len() - unasked.len()].iter().all(is_slow) {
                    wanted = roster.committee.one_honest().min(wanted + 1);
                }
            }
        }
    }
    Err(last_error)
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
    async fn junk_beside_a_few_true_records_keeps_no_other_out_and_its_giver_goes_last() {
        let network = Network::of(TestNetwork::new(4).committee);
        let client = Client::new(network, ClientConfig::new(Vec::new())).unwrap();
        let (roster, records) = (client.directory().roster(), AtomicU32::new(0));
        let liar = roster.validators[0].member;
        let ask = async |validator: &Arc<Validator>| {
            for _ in (0..200).filter(|_| validator.member == liar) {
                std::thread::sleep(TURN / 20);
                records.fetch_add(1, Relaxed);
                tokio::task::yield_now().await;
            }
            Ok(validator.member)
        };
        assert_ne!(race(client.directory(), &roster, &records, ask).await.unwrap(), liar);
        assert_eq!(line(&roster.validators)[3].member, liar);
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
