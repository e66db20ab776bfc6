//! The client, and paying with it.

use std::sync::Arc;

use tidewater_protocol::{
    Currency, Receipt, Reference, Transfer, TransferOrder, ValidatorIndex, Verified, WalletId,
};

use crate::reads::waits::TURN;
use crate::submit::driver::{self, Gauges, Orders};
use crate::submit::lane::Lane;
use crate::submit::pipeline;
use crate::transport::roster::Directory;
use crate::{
    ClientConfig, Completions, ConfigError, Counters, Failure, FullId, Network, ReadError, Reason,
    Refusal, SubmitError, Submitter, Validator,
};

/// A connection to a whole network. Clones share everything, including what
/// has been learned about the validators.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    directory: Arc<Directory>,
    orders: Orders,
    gauges: Gauges,
    lane: Lane,
}

impl Client {
    /// Makes a client on the current Tokio runtime. It connects to nobody yet, unless `network`
    /// has learned of an epoch that its other clients have yet to compare (K6).
    pub fn new(network: Arc<Network>, config: ClientConfig) -> Result<Self, ConfigError> {
        network.check_can_save()?;
        let config = ClientConfig { max_in_flight: config.max_in_flight.max(1), ..config };
        let directory = Directory::new(network, config)?;
        let (orders, gauges) = driver::start(directory.clone());
        Ok(Self(Arc::new(Shared { directory, orders, gauges, lane: Lane::start() })))
    }

    /// Asks the validators and the seeds for newer handovers, now. A client does that by itself
    /// before it believes an answer, so call this only to have [`Self::network`]
    /// and [`Self::validators`] up to date before the first call.
    pub async fn refresh(&self) -> Result<(), ReadError> {
        self.directory().refresh().await;
        self.network().check_sound()?;
        self.network().has_trusted_handover().then_some(()).ok_or(ReadError::UnknownHandover)
    }

    /// An order to sign, with a random reference, no memo, and a deadline half
    /// as far ahead as the network allows. Change any of them before signing.
    ///
    /// A client that is new or has been idle first asks the validators for the limit and the time.
    pub async fn order(&self, payee: WalletId, currency: Currency, amount: u64) -> TransferOrder {
        TransferOrder {
            network: self.network().committee().network(),
            payee,
            currency,
            amount,
            reference: Reference(rand::random()),
            deadline: self.deadline().await,
            memo: Vec::new(),
        }
    }

    /// Gets a transfer into the log and returns its verified receipt, which
    /// says whether it was *applied or rejected*.
    ///
    /// Submitting the same transfer again, at any time and from any process,
    /// is safe and gives the same outcome.
    pub async fn submit(&self, transfer: Transfer) -> Result<Verified<Receipt>, SubmitError> {
        // The caller may stop waiting or crash, and ask by the bare id.
        self.submit_noting(transfer, true).await
    }

    pub(crate) async fn submit_noting(
        &self,
        transfer: Transfer,
        is_noted: bool,
    ) -> Result<Verified<Receipt>, SubmitError> {
        match self.0.lane.submit(self.clone(), transfer.clone(), is_noted).await {
            Ok(receipt) => Ok(receipt),
            Err(Failure::Refused(refusal)) if self.is_verdict(refusal, &transfer) => {
                Err(SubmitError::Refused(refusal))
            }
            Err(_) => Box::pin(self.resolve(FullId::from(&transfer))).await,
        }
    }

    /// Refusals are not signed. One that makes the caller sign anew must be seen to be true.
    fn is_verdict(&self, Refusal { reason, .. }: Refusal, transfer: &Transfer) -> bool {
        if reason == Reason::Busy {
            return self.network().clock.estimate() + TURN < transfer.deadline();
        }
        if !reason.is_permanent() {
            return !reason.is_about_timing();
        }
        let checked = transfer.check_fields(&self.network().committee());
        checked.is_err_and(|fault| Refusal::from(fault).reason == reason)
    }

    /// Opens a pipeline, for thousands of transfers a second.
    pub fn pipeline(&self) -> (Submitter, Completions) {
        pipeline::open(self.clone(), self.directory().config.max_in_flight)
    }

    /// One validator, by its index in the newest known epoch, to ask without failover.
    pub fn validator(&self, index: ValidatorIndex) -> Option<Arc<Validator>> {
        let roster = self.directory().roster();
        roster.slot_of(index).map(|slot| roster.validators[slot].clone())
    }

    /// The validators of the newest known epoch, the most preferred first.
    pub fn validators(&self) -> Vec<Arc<Validator>> {
        self.directory().roster().validators.clone()
    }

    /// What answers are verified against.
    pub fn network(&self) -> &Arc<Network> {
        &self.directory().network
    }

    /// What submitting has met with so far.
    pub fn counters(&self) -> Counters {
        *self.0.gauges.counters.borrow()
    }

    /// Waits while many transfers have found no validator with room (F2).
    pub async fn await_room(&self) {
        // It fails only if the driver has ended.
        let _ = self.0.gauges.is_backed_up.clone().wait_for(|it| !it).await;
    }

    pub(crate) fn directory(&self) -> &Arc<Directory> {
        &self.0.directory
    }

    pub(crate) fn orders(&self) -> &Orders {
        &self.0.orders
    }
}
