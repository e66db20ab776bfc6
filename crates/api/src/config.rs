//! The `[api]` table of a validator's configuration.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_protocol::WalletId;

use crate::copies::Copies;

const DEFAULT_PORT: u16 = 7400;
const MIB: usize = 1 << 20;
/// All strangers together may use what this many of them may use alone.
const STRANGERS_AT_FULL_SPEED: u32 = 8;
/// A client may tie up so much memory for each of its calls, within the range below.
const HELD_BYTES_PER_CALL: usize = 3 * MIB / 2;
const HELD_BYTES: RangeInclusive<usize> = 8 * MIB..=512 * MIB;
/// About what a receipt or a record takes in memory, beside its transfer.
pub(crate) const ANSWER_BYTES: usize = 1 << 10;
/// The pages that a client's reads are making, before they count as answers.
const PAGES_BYTES: usize = 96 * MIB;

/// Where the client API listens, and who may use how much of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// The one address for both gRPC and HTTP. Loopback by default.
    pub listen: SocketAddr,
    /// Permits listening beyond loopback without TLS, as behind a proxy.
    pub allow_plaintext: bool,
    /// Whether anybody may read every wallet and the log, without a pass. Left out, that is so only
    /// while this validator listens on loopback, and every member publishes a loopback address.
    pub open_reads: Option<bool>,
    /// Open connections. When full, the oldest stranger makes room.
    pub max_connections: usize,
    /// The server's certificate.
    pub tls: Option<TlsFiles>,
    /// What each address without a credential may use. Left out, it is
    /// [`Limits::LOCAL`] on loopback and [`Limits::STRANGER`] anywhere else.
    pub anonymous: Option<Limits>,
    /// What all credentials that are limited to wallets may use together. Left out, it is [`Limits::ALL_SPONSORED`].
    pub sponsored: Option<Limits>,
    /// The clients that hold a credential.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<Credential>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self::on((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into())
    }
}

impl ApiConfig {
    /// The default settings on another address.
    pub fn on(listen: SocketAddr) -> Self {
        Self {
            listen,
            allow_plaintext: false,
            open_reads: None,
            max_connections: 2048,
            tls: None,
            anonymous: None,
            sponsored: None,
            clients: Vec::new(),
        }
    }

    /// No TLS, no passes and generous limits for everyone: for a private test network.
    pub fn trusting(listen: SocketAddr) -> Self {
        let open_reads = (!listen.ip().is_loopback()).then_some(true);
        Self {
            allow_plaintext: true,
            open_reads,
            anonymous: Some(Limits::LOCAL),
            ..Self::on(listen)
        }
    }

    /// The most memory that all clients together can tie up, beside their connections.
    pub fn most_held_bytes(&self) -> u64 {
        let own = self.clients.iter().filter(|it| it.wallets.is_none()).map(Credential::limits);
        let sponsored = self.clients.iter().find(|it| it.wallets.is_some());
        let credentials = own.chain(sponsored.map(|_| self.sponsored_limits()));
        let bytes_of = |limits: Limits| {
            let in_flight = limits.transfers_in_flight as usize;
            limits.held_bytes() + PAGES_BYTES + (ANSWER_BYTES + Copies::BYTES_EACH) * in_flight
        };
        let all = credentials.chain([self.anonymous_limits().of_all_strangers()]);
        all.map(bytes_of).sum::<usize>() as u64
    }

    pub(crate) fn sponsored_limits(&self) -> Limits {
        self.sponsored.unwrap_or(Limits::ALL_SPONSORED)
    }

    pub(crate) fn anonymous_limits(&self) -> Limits {
        let default = if self.listen.ip().is_loopback() { Limits::LOCAL } else { Limits::STRANGER };
        self.anonymous.unwrap_or(default)
    }
}

/// A certificate chain and its private key, as PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The chain, leaf first.
    pub certificate: PathBuf,
    /// The leaf's key.
    pub key: PathBuf,
}

/// A client that is known by its bearer token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    /// For the operator's eyes.
    pub name: String,
    /// Only the hash is kept, so the configuration holds no secret.
    #[serde(with = "hex")]
    pub token_sha256: [u8; 32],
    /// The only wallets that it opens, for a firm that this member sponsors. Left out, it opens all, and the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallets: Option<BTreeSet<WalletId>>,
    /// What the client may use, over all of its connections. See [`Self::limits`].
    pub limits: Option<Limits>,
}

impl Credential {
    /// The credential that `token` unlocks.
    pub fn new(name: &str, token: &str, limits: Limits) -> Self {
        Self {
            name: name.to_owned(),
            token_sha256: Sha256::digest(token).into(),
            wallets: None,
            limits: Some(limits),
        }
    }

    /// Left out, they are [`Limits::SPONSORED`] if it is limited to wallets, and else [`Limits::CREDENTIAL`].
    pub fn limits(&self) -> Limits {
        let default = if self.wallets.is_some() { Limits::SPONSORED } else { Limits::CREDENTIAL };
        self.limits.unwrap_or(default)
    }
}

/// One client's share of the API. Each rate allows a burst of one second's worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Transfers submitted.
    pub transfers_per_s: u32,
    /// Transfers submitted whose answers the client has not taken yet.
    pub transfers_in_flight: u32,
    /// Reads: each call counts once, once more for every 16 log entries, and once more for every
    /// millisecond that it keeps a thread.
    pub reads_per_s: u32,
    /// Requests and streams open at once.
    pub calls: u32,
}

impl Limits {
    /// Programs on the validator's own machine.
    pub const LOCAL: Self = Self {
        transfers_per_s: 2_000_000,
        transfers_in_flight: 1_000_000,
        reads_per_s: 1_000_000,
        calls: 4096,
    };

    /// A firm's own payment systems.
    pub const CREDENTIAL: Self = Self {
        transfers_per_s: 100_000,
        transfers_in_flight: 300_000,
        reads_per_s: 20_000,
        calls: 256,
    };

    /// Anybody: enough for another firm's client to fail over, with no account.
    pub const STRANGER: Self =
        Self { transfers_per_s: 2_000, transfers_in_flight: 8_000, reads_per_s: 200, calls: 16 };

    /// A firm without a validator.
    pub const SPONSORED: Self = Self {
        transfers_per_s: 10_000,
        transfers_in_flight: 30_000,
        reads_per_s: 5_000,
        calls: 64,
    };

    /// All of those together: what one firm's own systems may send, and reads and calls for 500 firms.
    pub const ALL_SPONSORED: Self = Self { reads_per_s: 100_000, calls: 4096, ..Self::CREDENTIAL };

    /// The most that a client's unread requests and untaken answers may hold.
    pub(crate) fn held_bytes(self) -> usize {
        (HELD_BYTES_PER_CALL * self.calls as usize).clamp(*HELD_BYTES.start(), *HELD_BYTES.end())
    }

    /// What all strangers may use together, if these are the limits of one.
    pub(crate) fn of_all_strangers(self) -> Self {
        let together = |alone: u32| alone.saturating_mul(STRANGERS_AT_FULL_SPEED);
        // Each can become an answer in memory, so generous limits are not multiplied.
        let most_in_flight = self.transfers_in_flight.max(Self::LOCAL.transfers_in_flight);
        Self {
            transfers_per_s: together(self.transfers_per_s),
            transfers_in_flight: together(self.transfers_in_flight).min(most_in_flight),
            reads_per_s: together(self.reads_per_s),
            calls: together(self.calls),
        }
    }
}
