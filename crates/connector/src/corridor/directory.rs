//! The signed list of firms. It is the only source of the URLs that a connector calls, and of the keys that may call it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use reqwest::Url;
use serde::{Deserialize, Serialize};
use tidewater_client::{SignError, Signer};
use tidewater_protocol::{Ed25519Signature, NetworkId, PublicKey, WalletId};
use tokio::sync::Semaphore;
use utoipa::ToSchema;

use super::proposal::{Signed, is_signed};
use crate::outgoing::is_loopback;

/// The most calls to one firm, and from one, that are under way. At 0.1 s for each, that allows 5,000 a second.
const MAX_CALLS: usize = 512;

/// A business identifier code (ISO 9362). One of 8 characters is completed with `XXX`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct Bic(pub(crate) String);

impl TryFrom<String> for Bic {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_plain = text.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        let is_bic = is_plain && matches!(text.len(), 8 | 11);
        is_bic.then(|| Self(format!("{text:X<11}"))).ok_or("a BIC has 8 or 11 capitals or digits")
    }
}

/// A firm's entry in the directory.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Firm {
    pub(crate) bic: Bic,
    #[schema(value_type = String)]
    pub(crate) wallet: WalletId,
    /// Where its connector takes proposals.
    pub(crate) url: String,
    /// All of these sign an order for its wallet, and any one signs its proposals.
    #[schema(value_type = Vec<String>)]
    pub(crate) keys: Vec<PublicKey>,
    #[serde(skip, default = "room_for_calls")]
    pub(crate) calls: Arc<Semaphore>,
    /// Its calls to this connector.
    #[serde(skip, default = "room_for_calls")]
    pub(crate) proposals: Arc<Semaphore>,
}

fn room_for_calls() -> Arc<Semaphore> {
    Semaphore::new(MAX_CALLS).into()
}

impl Firm {
    /// Details must not travel in the clear, and only TLS shows whose answer it is.
    fn check(&self) -> Result<(), &'static str> {
        let url = Url::parse(&self.url).or(Err("its `url` is not a URL"))?;
        let is_local = url.host_str().is_some_and(is_loopback);
        if url.scheme() != "https" && !(url.scheme() == "http" && is_local) {
            return Err("its `url` must be https://, or http:// with a loopback address");
        }
        let is_new = |(index, key)| !self.keys[..index].contains(key);
        let are_sound =
            matches!(self.keys.len(), 1..=8) && self.keys.iter().enumerate().all(is_new);
        are_sound.then_some(()).ok_or("it needs 1 to 8 different `keys`")
    }
}

/// The firms of a scheme, as its publisher has signed them.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// Until when it holds, in RFC 3339.
    expiry: String,
    firms: Vec<Firm>,
    #[schema(value_type = Option<String>, nullable = false)]
    signature: Option<Ed25519Signature>,
    #[serde(skip)]
    by_bic: HashMap<Bic, usize>,
    #[serde(skip)]
    by_wallet: HashMap<WalletId, usize>,
}

impl Directory {
    /// Checks the entries.
    pub fn new(firms: Vec<Firm>, expiry: SystemTime) -> Result<Self, String> {
        let expiry = humantime::format_rfc3339_seconds(expiry).to_string();
        Self { expiry, firms, ..Self::default() }.indexed()
    }

    /// Adds the publisher's signature.
    pub fn sign(self, network: NetworkId, publisher: &Signer) -> Result<Self, SignError> {
        let signature = publisher.signature(&self.message(network))?;
        Ok(Self { signature: Some(Ed25519Signature(signature)), ..self })
    }

    /// Reads a directory's file. An expired one still names wallets, but no firm is called or heard by it.
    pub fn verify(text: &str, network: NetworkId, publisher: PublicKey) -> Result<Self, String> {
        let text = text.trim_start_matches('\u{feff}');
        let directory: Self = serde_json::from_str(text).map_err(|it| it.to_string())?;
        match directory.signature {
            Some(it) if is_signed(publisher, &directory.message(network), it) => {
                directory.indexed()
            }
            _ => Err(format!("{publisher} has not signed it for this network")),
        }
    }

    fn message(&self, network: NetworkId) -> Vec<u8> {
        let json = serde_json::to_vec(&(&self.expiry, &self.firms)).expect("it is plain data");
        Signed::<65>::message_of(&json, network)
    }

    fn indexed(mut self) -> Result<Self, String> {
        for (index, firm) in self.firms.iter().enumerate() {
            let fault = |why| format!("{}: {why}", firm.bic.0);
            firm.check().map_err(fault)?;
            let twin = self.by_bic.insert(firm.bic.clone(), index);
            if twin.or(self.by_wallet.insert(firm.wallet, index)).is_some() {
                return Err(fault("its BIC or its wallet is listed twice"));
            }
        }
        Ok(self)
    }

    /// The empty one has no expiry.
    pub(crate) fn time_left(&self) -> Option<Duration> {
        let expiry = humantime::parse_rfc3339(&self.expiry).ok()?;
        Some(expiry.duration_since(SystemTime::now()).unwrap_or_default())
    }

    pub(crate) fn check_current(&self) -> Result<(), String> {
        let left = self.time_left().filter(|it| !it.is_zero());
        left.map(drop).ok_or_else(|| format!("the directory expired at {}", self.expiry))
    }

    pub(crate) fn named(&self, bic: &Bic) -> Result<&Firm, String> {
        let firm = self.by_bic.get(bic).map(|&it| &self.firms[it]);
        firm.ok_or_else(|| format!("{} is not in the directory", bic.0))
    }

    pub(crate) fn owner(&self, wallet: WalletId) -> Option<&Firm> {
        self.by_wallet.get(&wallet).map(|&it| &self.firms[it])
    }
}
