//! The `[api]` table of a validator's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const DEFAULT_PORT: u16 = 7400;

/// Where the client API listens, and who may use how much of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// The one address for both gRPC and HTTP. Loopback by default.
    pub listen: SocketAddr,
    /// Permits listening beyond loopback without TLS, as behind a proxy.
    pub allow_plaintext: bool,
    /// Open connections. When full, the oldest stranger makes room.
    pub max_connections: usize,
    /// The server's certificate.
    pub tls: Option<TlsFiles>,
    /// What each address without a credential may use. Left out, it is
    /// [`Limits::LOCAL`] on loopback and [`Limits::STRANGER`] anywhere else.
    pub anonymous: Option<Limits>,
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
            max_connections: 2048,
            tls: None,
            anonymous: None,
            clients: Vec::new(),
        }
    }

    /// No TLS and generous limits for everyone: for a private test network.
    pub fn trusting(listen: SocketAddr) -> Self {
        Self { allow_plaintext: true, anonymous: Some(Limits::LOCAL), ..Self::on(listen) }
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
    /// What the client may use, over all of its connections.
    #[serde(default = "Limits::credential")]
    pub limits: Limits,
}

impl Credential {
    /// The credential that `token` unlocks.
    pub fn new(name: &str, token: &str, limits: Limits) -> Self {
        Self { name: name.to_owned(), token_sha256: Sha256::digest(token).into(), limits }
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

    fn credential() -> Self {
        Self::CREDENTIAL
    }

    pub(crate) fn times(self, factor: u32) -> Self {
        Self {
            transfers_per_s: self.transfers_per_s.saturating_mul(factor),
            transfers_in_flight: self.transfers_in_flight.saturating_mul(factor),
            reads_per_s: self.reads_per_s.saturating_mul(factor),
            calls: self.calls.saturating_mul(factor),
        }
    }
}
