//! Reads the records of a book's entries. Many callers share one call, since a repeated file asks for each row's.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::{Position, Receipt, Transfer, Verified, WalletId};
use tidewater_rpc::MAX_PAGE_RECORDS;
use tokio::sync::oneshot;

use crate::{Client, ReadError};

const CALLS_AT_ONCE: usize = 4;

type Answer = Result<(Transfer, Verified<Receipt>), ReadError>;

pub(super) struct Records {
    client: Client,
    wallet: WalletId,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<Position, Vec<oneshot::Sender<Answer>>>,
    readers: usize,
}

impl Records {
    pub fn new(client: Client, wallet: WalletId) -> Self {
        Self { client, wallet, queue: Mutex::default() }
    }

    pub async fn get(self: &Arc<Self>, position: Position) -> Answer {
        let (sender, answer) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            queue.waiting.entry(position).or_default().push(sender);
            if queue.readers < CALLS_AT_ONCE.min(queue.waiting.len().div_ceil(MAX_PAGE_RECORDS)) {
                queue.readers += 1;
                tokio::spawn(self.clone().read_all());
            }
        }
        answer.await.unwrap_or(Err(ReadError::Unconfirmed))
    }

    async fn read_all(self: Arc<Self>) {
        loop {
            let (positions, callers): (Vec<_>, Vec<_>) = {
                let mut queue = self.queue.lock();
                if queue.waiting.is_empty() {
                    queue.readers -= 1;
                    return;
                }
                std::iter::from_fn(|| queue.waiting.pop_first()).take(MAX_PAGE_RECORDS).unzip()
            };
            let records = self.client.book_records(self.wallet, &positions).await;
            for (index, callers) in callers.into_iter().enumerate() {
                for caller in callers {
                    let record = records.as_ref().map(|all| &all[index]).map_err(Clone::clone);
                    _ = caller.send(record.map(|it| {
                        let receipt = it.receipt.clone().expect("proofs were asked for");
                        (it.transfer.clone(), Verified::assume(receipt))
                    }));
                }
            }
        }
    }
}
