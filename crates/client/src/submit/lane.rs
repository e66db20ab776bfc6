//! Gathers the transfers that are submitted one by one, so that they share a pipeline and a write to
//! [`sent_ids`]. One that comes alone goes at once.

use std::time::Duration;

use tidewater_protocol::{Receipt, Transfer, Verified};
use tokio::sync::{mpsc, oneshot};

use crate::submit::pipeline;
use crate::{Client, Failure, FullId, Route, Submission, sent_ids};

/// The pause after each group. At 40,000 a second, a group then has about 40 transfers.
const PAUSE: Duration = Duration::from_millis(1);
const LARGEST_GROUP: usize = 4096;

type Ending = Result<Verified<Receipt>, Failure>;

pub(crate) struct Lane(mpsc::Sender<Call>);

struct Call {
    /// The lane's task holds none between groups, so that it ends with the client.
    client: Client,
    transfer: Transfer,
    is_noted: bool,
    ending: oneshot::Sender<Ending>,
}

impl Lane {
    pub fn start() -> Self {
        let (calls, mut queue) = mpsc::channel(LARGEST_GROUP);
        tokio::spawn(async move {
            let mut group = Vec::new();
            while queue.recv_many(&mut group, LARGEST_GROUP).await > 0 {
                tokio::spawn(send(std::mem::take(&mut group)));
                tokio::time::sleep(PAUSE).await;
            }
        });
        Self(calls)
    }

    /// If it `is_noted`, its id is in [`sent_ids`] before it is sent.
    pub async fn submit(&self, client: Client, transfer: Transfer, is_noted: bool) -> Ending {
        let (ending, ended) = oneshot::channel();
        // Either fails only if the client's runtime has ended.
        _ = self.0.send(Call { client, transfer, is_noted, ending }).await;
        ended.await.unwrap_or(Err(Failure::Unanswered))
    }
}

async fn send(group: Vec<Call>) {
    let client = group[0].client.clone();
    let network = client.network();
    let is_ours =
        |it: &&Call| it.is_noted && it.transfer.network() == network.committee().network();
    let noted = Vec::from_iter(group.iter().filter(is_ours).map(|it| (&it.transfer).into()));
    noted.iter().for_each(|it: &FullId| network.sent_ids.add(it.id));
    network.trust.file.iter().for_each(|beside| sent_ids::note_all(beside, &noted));

    let (submitter, mut completions) = pipeline::open(client.clone(), group.len());
    let split = |(tag, Call { transfer, ending, .. })| {
        (Submission { transfer, route: Route::Any, tag }, Some(ending))
    };
    let (submissions, mut endings): (_, Vec<_>) = (0..).zip(group).map(split).unzip();
    submitter.enqueue(submissions).await;
    drop((submitter, client));
    while let Some(ended) = completions.next().await {
        for completion in ended {
            if let Some(ending) = endings[completion.tag as usize].take() {
                _ = ending.send(completion.result);
            }
        }
    }
}
