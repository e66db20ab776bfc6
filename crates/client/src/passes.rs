//! The passes that a client shows when it reads.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use tidewater_protocol::{NetworkId, Pass, Scope, Timestamp, WalletId, WalletKey};

use crate::Client;

/// The life of a pass that the client signs for one call. It need only outlast a clock's error.
const LIFETIME: Duration = Duration::from_hours(24);

impl Client {
    /// Shows this pass with every read that it covers, in place of any earlier one of its scope.
    pub fn show_pass(&self, pass: Pass) {
        self.directory().passes.sources.write().insert(pass.scope(), Source::Given(pass));
    }

    /// Reads this wallet's data with its own signing key or recovery key, from now on.
    pub fn read_as(&self, wallet: WalletId, key: &WalletKey) {
        let source = Source::Key(Box::new(key.clone()));
        self.directory().passes.sources.write().insert(Scope::Wallet(wallet), source);
        self.pay_as(wallet);
    }

    /// Says that this wallet is yours, so that an outbox's references belong to it.
    /// [`Self::read_as`] says so too. A pass does not, since it may be a provider's.
    pub fn pay_as(&self, wallet: WalletId) {
        self.directory().passes.own_wallets.write().insert(wallet);
    }

    pub(crate) fn acts_for(&self, wallet: WalletId) -> bool {
        self.directory().passes.own_wallets.read().contains(&wallet)
    }

    pub(crate) fn has_pass_for(&self, wallet: WalletId) -> bool {
        self.directory().passes.covering(&[wallet], self.network().committee().network()).is_some()
    }
}

#[derive(Default)]
pub(crate) struct Passes {
    sources: RwLock<HashMap<Scope, Source>>,
    own_wallets: RwLock<HashSet<WalletId>>,
}

enum Source {
    Given(Pass),
    Key(Box<WalletKey>),
}

impl Passes {
    /// A member's pass, or else that of the first of `wallets` that has one. An expired one comes
    /// last, and is shown only so that the refusal names the cause.
    pub fn covering(&self, wallets: &[WalletId], network: NetworkId) -> Option<Pass> {
        let (sources, now) = (self.sources.read(), Timestamp::from(SystemTime::now()));
        let scopes = [Scope::Ledger].into_iter().chain(wallets.iter().copied().map(Scope::Wallet));
        let held = scopes.filter_map(|scope| sources.get_key_value(&scope));
        let has_expired = |it: &Source| matches!(it, Source::Given(pass) if pass.expiry() < now);
        held.min_by_key(|(_, source)| has_expired(source)).map(|(&scope, source)| match source {
            Source::Given(pass) => *pass,
            Source::Key(key) => Pass::sign(network, scope, now + LIFETIME, key),
        })
    }
}
