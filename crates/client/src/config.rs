//! Which validators a client talks to.

use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_protocol::{Genesis, ValidatorIndex};

/// One validator's client API.
#[derive(Clone)]
pub struct Endpoint {
    /// Which validator.
    pub validator: ValidatorIndex,
    /// `http://` or `https://`.
    pub url: String,
    /// The bearer token that this validator's operator issued. It goes nowhere else.
    pub token: Option<String>,
    /// A PEM certificate authority to trust for it, instead of the system's.
    pub authority: Option<String>,
}

impl Endpoint {
    /// An endpoint that is used without a credential.
    pub fn new(validator: ValidatorIndex, url: impl Into<String>) -> Self {
        Self { validator, url: url.into(), token: None, authority: None }
    }
}

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone)]
pub struct ClientConfig {
    /// The most preferred first. Failing over needs an honest one among them,
    /// and proving "expired" or a balance needs f+1, so list them all.
    pub endpoints: Vec<Endpoint>,
    /// How many transfers a pipeline holds before it makes its submitter wait.
    pub max_in_flight: usize,
    /// How long one validator may take over one read.
    pub read_timeout: Duration,
    /// How long past a deadline to keep asking what became of the transfer.
    pub resolve_timeout: Duration,
}

impl ClientConfig {
    /// These endpoints, in this order.
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            endpoints,
            max_in_flight: 1_000_000,
            read_timeout: Duration::from_secs(10),
            resolve_timeout: Duration::from_secs(30),
        }
    }

    /// Every validator of `genesis`, in a random order that spreads clients out.
    pub fn of(genesis: &Genesis) -> Self {
        let members = (0..).map(ValidatorIndex).zip(&genesis.validators);
        let mut endpoints: Vec<_> =
            members.map(|(index, member)| Endpoint::new(index, &member.client_url)).collect();
        endpoints.shuffle(&mut rand::rng());
        Self::new(endpoints)
    }

    /// Moves the chosen validators to the front, such as one's own or one's region's.
    pub fn preferring(mut self, chosen: impl Fn(ValidatorIndex) -> bool) -> Self {
        self.endpoints.sort_by_key(|endpoint| !chosen(endpoint.validator));
        self
    }
}
