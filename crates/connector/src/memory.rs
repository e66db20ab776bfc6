//! What a connector's database adds to the books: an earlier release's answers, and [each final no](crate::told).
//!
//! Payments wait for it only at the start and in a new epoch, which is how an accepted loss shows.

use std::sync::Arc;

use tidewater_protocol::Committee;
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
    /// That of the epoch in which the last complete reading began.
    read_in: Option<Arc<Committee>>,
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
            let committee = payer.client.network().committee();
            let reading = async {
                if !is_carried {
                    payer.carry_over(&self.store).await?;
                    is_carried = true;
                }
                payer.hand_over(&self.store, &mut handed).await
            };
            match reading.await {
                Ok(()) => {
                    self.state.send_replace(State { read_in: Some(committee), failure: None });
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

    /// Waits until it has been read in the newest known epoch.
    pub async fn await_reading(&self, payer: &Payer) -> Result<(), Failure> {
        let is_read = |state: &State| {
            let present = payer.client.network().committee();
            let is_present =
                |it: &Arc<_>| Arc::ptr_eq(it, &present) || Committee::root(it) == present.root();
            state.read_in.as_ref().is_some_and(is_present)
        };
        if is_read(&self.state.borrow()) {
            return Ok(());
        }
        self.is_wanted.notify_one();
        let mut states = self.state.subscribe();
        let state = states.wait_for(|it| is_read(it) || it.failure.is_some()).await;
        let state = state.expect("the sender is here");
        state
            .failure
            .clone()
            .filter(|_| !is_read(&state))
            .map_or(Ok(()), |it| Err(Failure::CarryOver(it)))
    }
}
