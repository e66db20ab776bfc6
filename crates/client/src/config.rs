//! Which validators a client prefers, and how it reaches them.

use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_protocol::{Genesis, PublicKey};

/// How to reach one member's client API.
#[derive(Clone)]
pub struct Endpoint {
    /// The member's governance key. Unlike its index, that outlasts an epoch.
    pub member: PublicKey,
    /// `http://` or `https://`. Without one, the address that the member publishes in each epoch.
    pub url: Option<String>,
    /// The bearer token that this validator's operator issued. It goes nowhere else.
    pub token: Option<String>,
    /// A PEM certificate authority to trust for it, instead of [`ClientConfig::authority`].
    pub authority: Option<String>,
}

impl Endpoint {
    /// A member at its published address, without a credential.
    pub fn of(member: PublicKey) -> Self {
        Self { member, url: None, token: None, authority: None }
    }

    /// A member at this address, whatever it publishes, without a credential.
    pub fn new(member: PublicKey, url: impl Into<String>) -> Self {
        Self { url: Some(url.into()), ..Self::of(member) }
    }
}

/// How a [`Client`](crate::Client) behaves.
#[derive(Clone)]
pub struct ClientConfig {
    /// The most preferred first. Each is used in the epochs in which it is a member. The other
    /// members come after them, in a random order.
    pub endpoints: Vec<Endpoint>,
    /// Leaves the other members out, for as long as a listed one is a member. Failing over needs an
    /// honest endpoint, and proving "expired" or a balance needs f+1.
    pub only_listed: bool,
    /// Addresses of any present validators, which are asked for handovers. They are needed only if
    /// no member that the client knows of is still there, and they need not be trusted.
    /// After a handover they are asked 16 at a time, in this order. One that is slow holds up the
    /// next for 2 s at most.
    pub seeds: Vec<String>,
    /// A PEM certificate authority to trust, instead of the system's.
    pub authority: Option<String>,
    /// How many transfers a pipeline holds at most. Divided by their latency, that limits its rate.
    /// While the validators are busy, its submitter waits much sooner.
    pub max_in_flight: usize,
    /// How long one validator may take over one read.
    pub read_timeout: Duration,
    /// How long past a deadline to keep asking what became of the transfer.
    pub resolve_timeout: Duration,
}

impl ClientConfig {
    /// Prefers these endpoints, in this order.
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            endpoints,
            only_listed: false,
            seeds: Vec::new(),
            authority: None,
            max_in_flight: 500_000,
            read_timeout: Duration::from_secs(10),
            resolve_timeout: Duration::from_secs(30),
        }
    }

    /// Lists every validator of `genesis`, in a random order that spreads clients out.
    pub fn of(genesis: &Genesis) -> Self {
        let mut endpoints: Vec<_> =
            genesis.validators.iter().map(|member| Endpoint::of(member.governance_key)).collect();
        endpoints.shuffle(&mut rand::rng());
        Self::new(endpoints)
    }

    /// Moves the chosen members to the front, such as one's own or one's region's.
    pub fn preferring(mut self, chosen: impl Fn(PublicKey) -> bool) -> Self {
        self.endpoints.sort_by_key(|endpoint| !chosen(endpoint.member));
        self
    }
}

/// Every member, in a random order.
impl Default for ClientConfig {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}
