//! What a connector's database adds to the books: an earlier release's answers, and [each final no](crate::told).
//!
//! Payments wait for it only at the start and in a new epoch, which is how an accepted loss shows (B8).

use tidewater_protocol::Timestamp;
use tokio::sync::{Notify, watch};

use crate::grouped::Grouped;
use crate::told::{Handed, Told};
use crate::{Failure, Payer, RETRY_DELAY, Store};

pub(crate) struct Memory {
    store: Store,
    adding: Grouped<Told, ()>,
    state: watch::Sender<State>,
    is_wanted: Notify,
}

#[derive(Default)]
struct State {
    /// The [epoch](Payer::epoch) in which the last complete reading began.
    read_in: Option<Timestamp>,
    /// Why the last attempt failed, if it did.
    failure: Option<String>,
}

impl Memory {
    pub fn new(store: Store) -> Self {
        let writer = store.clone();
        let adding = Grouped::new(move |all| writer.clone().add_told(all));
        Self { store, adding, state: watch::Sender::default(), is_wanted: Notify::new() }
    }

    /// It is on the disk when this returns.
    pub async fn add(&self, told: Told) -> Result<(), Failure> {
        self.adding.ask(told).await.map_err(Failure::Database)
    }

    /// Hands it to the payer's outbox, for as long as the program runs.
    pub async fn keep_reading(&self, payer: &Payer) {
        let (mut is_carried, mut handed) = (false, Handed::default());
        loop {
            let epoch = payer.epoch();
            let reading = async {
                if !is_carried {
                    payer.carry_over(&self.store).await?;
                    is_carried = true;
                }
                payer.hand_over(&self.store, &mut handed).await
            };
            match reading.await {
                Ok(()) => {
                    self.state.send_replace(State { read_in: Some(epoch), failure: None });
                    _ = tokio::time::timeout(RETRY_DELAY, self.is_wanted.notified()).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot read the earlier answers just now");
                    self.state.send_modify(|it| it.failure = Some(error.to_string()));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Waits until it has been read in the newest known epoch, and gives that.
    pub async fn await_reading(&self, payer: &Payer) -> Result<Timestamp, Failure> {
        let ending = |state: &State| match state.read_in.filter(|&it| it == payer.epoch()) {
            Some(epoch) => Some(Ok(epoch)),
            None => state.failure.clone().map(|it| Err(Failure::CarryOver(it))),
        };
        if let Some(Ok(epoch)) = ending(&self.state.borrow()) {
            return Ok(epoch);
        }
        self.is_wanted.notify_one();
        let mut states = self.state.subscribe();
        loop {
            if let Some(ending) = ending(&states.borrow_and_update()) {
                return ending;
            }
            states.changed().await.expect("the sender is here");
        }
    }
}
