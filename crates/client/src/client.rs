//! The client, and paying with it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Currency, Receipt, Reference, Timestamp, Transfer, TransferOrder, ValidatorIndex, Verified,
    WalletId,
};
use tokio::sync::watch;

use crate::dispatch::Slot;
use crate::driver::{self, Orders};
use crate::{
    ClientConfig, Completions, ConfigError, Counters, Failure, Network, Route, Submission,
    SubmitError, Submitter, Validator, pipeline,
};

/// A connection to a whole network. Clones share everything, including what
/// has been learned about the validators.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    network: Arc<Network>,
    /// In order of preference.
    validators: Vec<Arc<Validator>>,
    /// By validator index.
    slots: Vec<Option<Slot>>,
    orders: Orders,
    counters: watch::Receiver<Counters>,
    max_in_flight: usize,
    resolve_timeout: Duration,
}

impl Client {
    /// Makes a client on the current Tokio runtime. It connects to nobody yet.
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Result<Self, ConfigError> {
        let ClientConfig { endpoints, max_in_flight, read_timeout, resolve_timeout } = config;
        let mut validators = Vec::new();
        let mut slots = vec![None; network.committee().size()];
        for (slot, endpoint) in endpoints.iter().enumerate() {
            validators.push(Arc::new(Validator::new(network.clone(), endpoint, read_timeout)?));
            // Each endpoint counts once toward f+1, so each must be another validator.
            if slots[endpoint.validator.as_usize()].replace(slot).is_some() {
                return Err(ConfigError::Endpoint(endpoint.validator, "listed twice".into()));
            }
        }
        if validators.is_empty() {
            return Err(ConfigError::NoEndpoints);
        }
        let max_in_flight = max_in_flight.max(1);
        let (orders, counters) =
            driver::start(validators.clone(), network.committee(), max_in_flight);
        let shared =
            Shared { network, validators, slots, orders, counters, max_in_flight, resolve_timeout };
        Ok(Self(Arc::new(shared)))
    }

    /// An order to sign, with a random reference, no memo, and a deadline half
    /// as far ahead as genesis allows. Change any of them before signing.
    pub fn order(&self, payee: WalletId, currency: Currency, amount: u64) -> TransferOrder {
        let committee = self.network().committee();
        let lifetime = committee.parameters().max_deadline_ahead() / 2;
        TransferOrder {
            network: committee.network(),
            payee,
            currency,
            amount,
            reference: Reference(rand::random()),
            deadline: Timestamp::from(SystemTime::now()) + lifetime,
            memo: Vec::new(),
        }
    }

    /// Gets a transfer into the log and returns its verified receipt, which
    /// says whether it was *applied or rejected*.
    ///
    /// Submitting the same transfer again, at any time and from any process,
    /// is safe and gives the same outcome.
    pub async fn submit(&self, transfer: Transfer) -> Result<Verified<Receipt>, SubmitError> {
        let id = transfer.id();
        let (submitter, mut completions) = pipeline::open(self.clone(), 1);
        submitter.submit(vec![Submission { transfer, route: Route::Any, tag: 0 }]).await;
        drop(submitter);
        let completion = completions.next().await.and_then(|mut all| all.pop());
        match completion.map_or(Err(Failure::Unanswered), |completion| completion.result) {
            Ok(receipt) => Ok(receipt),
            Err(Failure::Refused(refusal)) if !refusal.reason.is_about_timing() => {
                Err(SubmitError::Refused(refusal))
            }
            Err(_) => self.resolve(id).await,
        }
    }

    /// Opens a pipeline, for thousands of transfers a second.
    pub fn pipeline(&self) -> (Submitter, Completions) {
        pipeline::open(self.clone(), self.0.max_in_flight)
    }

    /// One validator, to ask without failover, if it is among the endpoints.
    pub fn validator(&self, index: ValidatorIndex) -> Option<&Arc<Validator>> {
        self.slot_of(index).map(|slot| &self.0.validators[slot])
    }

    /// Every endpoint's validator, the most preferred first.
    pub fn validators(&self) -> &[Arc<Validator>] {
        &self.0.validators
    }

    /// What answers are verified against.
    pub fn network(&self) -> &Network {
        &self.0.network
    }

    /// What submitting has met with so far.
    pub fn counters(&self) -> Counters {
        *self.0.counters.borrow()
    }

    pub(crate) fn slot_of(&self, index: ValidatorIndex) -> Option<Slot> {
        *self.0.slots.get(index.as_usize())?
    }

    pub(crate) fn orders(&self) -> &Orders {
        &self.0.orders
    }

    pub(crate) fn resolve_timeout(&self) -> Duration {
        self.0.resolve_timeout
    }
}
