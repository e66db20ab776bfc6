//! Asks the whole network through the SDK, liars first, as a client would after a timeout.
//! Whatever the SDK believes goes into the record, to be held against the log.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tidewater_checker::{Ending, Record, Submission};
use tidewater_client::{Client, FullId, Resolution, SubmitError};
use tokio::time::timeout;

use crate::consequences::is_malicious;
use crate::members::governance_key;
use crate::{Layout, Strike, network};

/// Each question may cost f+1 signatures, so there are few.
const QUESTIONS: usize = 24;

const RESOLVED_AT_ONCE: usize = 64;

/// No answer is no wrong answer, and a fault that lasts may have left no f+1 to agree.
const PATIENCE: Duration = Duration::from_secs(5);

/// Returns how many answers the SDK accepted.
pub(super) async fn canvass(
    layout: &Layout,
    strikes: &[Strike],
    sample: &[Submission],
    record: &mut Record,
) -> Result<u64> {
    let liars = layout.everyone().filter(|&one| is_malicious(one, strikes));
    let liars: Vec<_> = liars.map(|one| governance_key(layout, one).id()).collect();
    let client =
        network::client(layout, network::directly(layout).preferring(|it| liars.contains(&it)))?;
    let few = sample.iter().step_by(sample.len().div_ceil(QUESTIONS).max(1));
    let answers = join_all(few.map(|sent| timeout(PATIENCE, ask(&client, sent)))).await;
    let mut accepted = 0;
    for answers in answers.into_iter().flatten() {
        accepted += (answers.submissions.len() + answers.balances.len()) as u64;
        record.submissions.extend(answers.submissions);
        record.balances.extend(answers.balances);
    }
    Ok(accepted)
}

/// Waits for the final outcome of each transfer that has no receipt, as its client should.
/// Gives up at the first that stays unknown, since each of the others might take as long.
pub(super) async fn resolve(client: &Client, sent: &[Submission]) -> Vec<Submission> {
    let resolve = async |sent: &Submission| {
        let ending = match client.resolve(full_id(client, sent)).await {
            Ok(receipt) => Ending::from(receipt.entry()),
            Err(SubmitError::Expired(_)) => Ending::Expired,
            Err(_) => Ending::Unanswered,
        };
        Submission { ending, ..*sent }
    };
    let open = sent.iter().filter(|sent| sent.position().is_none());
    let outcomes = stream::iter(open).map(resolve).buffer_unordered(RESOLVED_AT_ONCE);
    outcomes.take_while(|it| std::future::ready(it.ending != Ending::Unanswered)).collect().await
}

fn full_id(client: &Client, sent: &Submission) -> FullId {
    FullId { id: sent.id, network: Some(client.network().committee().network()) }
}

async fn ask(client: &Client, sent: &Submission) -> Record {
    let mut record = Record::default();
    let ending = match client.lookup(full_id(client, sent)).await {
        Ok(Resolution::Settled(transfer, receipt)) => {
            if let Some(leg) = transfer.legs().last()
                && let Ok(confirmed) = client.confirmed_balance(leg.from, leg.currency).await
            {
                let signer = confirmed.signers.iter().next().unwrap_or_default();
                record.balances.push((signer.0, confirmed.statement));
            }
            Ending::from(receipt.entry())
        }
        Ok(Resolution::Expired(_)) => Ending::Expired,
        Ok(Resolution::Pending | Resolution::Absent) | Err(_) => return record,
    };
    record.submissions.push(Submission { ending, ..*sent });
    record
}
