//! The passes that a client shows when it reads.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{
    BoundPass, Committee, NetworkId, Pass, PublicKey, Scope, Timestamp, WalletId, WalletKey,
};
use tonic::Request;

use crate::{Client, Network, SignError, Signer, Validator};

/// The life of a pass that the client signs. It need only outlast a clock's error.
const LIFETIME: Duration = Duration::from_hours(48);
/// How often it is signed anew, or that is tried. An HSM locks its key after a few wrong PINs.
const RENEWAL: Duration = Duration::from_hours(12);
/// The same once it has expired, when every read fails.
const LATE_RENEWAL: Duration = Duration::from_mins(1);
/// How long reads wait for a renewal. A signer may hang.
const RENEWAL_WAIT: Duration = Duration::from_secs(5);

impl Client {
    /// Shows this pass with every read that it covers, in place of any earlier one of its scope.
    pub fn show_pass(&self, pass: Pass) {
        let signer = pass.signer(self.network().committee().network());
        let source = Source { pass, signer, renewal: None };
        self.directory().passes.sources.lock().insert(pass.scope(), source);
    }

    /// Reads this wallet's data with its own signing key or recovery key, from now on.
    pub fn read_as(&self, wallet: WalletId, key: &WalletKey) {
        self.read_with(wallet, &key.clone().into()).expect("a key in memory always signs");
    }

    /// The same with a key that may be kept elsewhere. It signs a pass now, and twice a day.
    pub fn read_with(&self, wallet: WalletId, signer: &Signer) -> Result<(), SignError> {
        let (network, now) = (self.network().committee().network(), SystemTime::now().into());
        let pass = sign(network, Scope::Wallet(wallet), signer, now)?;
        let source = Source {
            pass,
            signer: Some(signer.id()),
            renewal: Some(Renewal::new(signer.clone(), now)),
        };
        self.directory().passes.sources.lock().insert(pass.scope(), source);
        self.pay_as(wallet);
        Ok(())
    }

    /// Says that this wallet is yours, so that an outbox's references belong to it.
    /// [`Self::read_as`] says so too. A pass does not, since it may be a provider's.
    pub fn pay_as(&self, wallet: WalletId) {
        self.directory().passes.own_wallets.write().insert(wallet);
    }

    pub(crate) fn acts_for(&self, wallet: WalletId) -> bool {
        self.directory().passes.own_wallets.read().contains(&wallet)
    }

    /// The wallet's own pass that it shows now.
    pub fn pass_of(&self, wallet: WalletId) -> Option<Pass> {
        Some(self.directory().passes.sources.lock().get(&Scope::Wallet(wallet))?.pass)
    }

    /// The key that was given to [`Self::read_with`].
    pub(crate) fn reading_key(&self, wallet: WalletId) -> Option<Signer> {
        let sources = self.directory().passes.sources.lock();
        Some(sources.get(&Scope::Wallet(wallet))?.renewal.as_ref()?.signer.clone())
    }

    /// Whether it has this wallet's pass, or a member's that holds.
    pub fn has_pass_for(&self, wallet: WalletId) -> bool {
        self.directory().passes.sources.lock().contains_key(&Scope::Wallet(wallet))
            || self.has_members_pass()
    }

    /// Whether it has a pass for the whole ledger that has not expired, from a member of the newest known epoch.
    pub fn has_members_pass(&self) -> bool {
        self.directory().passes.has_members(&self.network().committee())
    }
}

impl Network {
    /// It is `None` while the newest known epoch has none, and may have ended long ago.
    pub(crate) fn has_bound_passes(&self) -> Option<bool> {
        let has_heard_quorum = self.refreshes.has_heard_quorum.load(Relaxed);
        Some(self.committee().configuration().rules().bound_passes)
            .filter(|&it| it || has_heard_quorum)
    }
}

impl Validator {
    /// A request with a member's pass, or else with that of the first of `scopes` that has one.
    pub(crate) fn request_as<T>(&self, scopes: &[Scope], message: T) -> Request<T> {
        let (mut request, committee) =
            (self.connection.request(message), self.connection.network.committee());
        if let Some(pass) = self.connection.passes.covering(scopes, &committee) {
            let digits = match self.connection.network.has_bound_passes() {
                Some(false) => pass.to_string(),
                _ => self.bind(pass).to_string(),
            };
            request
                .metadata_mut()
                .insert(Pass::HEADER, digits.parse().expect("they are hexadecimal"));
        }
        request
    }

    /// The wallet's own pass, unless a member's is shown.
    pub(crate) fn pass_for(&self, wallet: WalletId) -> Option<BoundPass> {
        let pass = self
            .connection
            .passes
            .covering(&[Scope::Wallet(wallet)], &self.connection.network.committee());
        pass.filter(|it| it.scope() != Scope::Ledger).map(|it| self.bind(it))
    }

    fn bind(&self, pass: Pass) -> BoundPass {
        // A caller may keep this validator while its member changes keys.
        let committee = self.connection.network.committee();
        let mut members = committee.configuration().validators.iter();
        let member = members.find(|it| it.governance_key == self.member);
        pass.bound_to(committee.network(), member.map_or(self.voting_key, |it| it.public_key))
    }
}

#[derive(Default)]
pub(crate) struct Passes {
    sources: Mutex<HashMap<Scope, Source>>,
    own_wallets: RwLock<HashSet<WalletId>>,
}

struct Source {
    pass: Pass,
    /// The key that has signed it, if that is sound.
    signer: Option<PublicKey>,
    renewal: Option<Renewal>,
}

struct Renewal {
    signer: Signer,
    tried: Timestamp,
    /// The last try, until it has ended.
    open: Option<Receiver<Pass>>,
}

impl Renewal {
    fn new(signer: Signer, tried: Timestamp) -> Self {
        Self { signer, tried, open: None }
    }
}

impl Passes {
    /// A member's pass, or else that of the first of `scopes` that has one. One that has expired, or whose
    /// member has left, comes last, and is shown only so that the refusal names the cause.
    pub fn covering(&self, scopes: &[Scope], committee: &Committee) -> Option<Pass> {
        let now = Timestamp::from(SystemTime::now());
        let scopes = [Scope::Ledger].into_iter().chain(scopes.iter().copied());
        let held = scopes.filter_map(|scope| self.newest(scope, committee.network(), now));
        held.min_by_key(|pass| match pass.scope() {
            Scope::Ledger => !self.has_members(committee),
            _ => pass.expiry() < now,
        })
    }

    fn has_members(&self, committee: &Committee) -> bool {
        self.sources.lock().get(&Scope::Ledger).is_some_and(|it| {
            it.pass.expiry() >= SystemTime::now().into()
                && it.signer.is_some_and(|key| committee.configuration().member(key).is_some())
        })
    }

    fn newest(&self, scope: Scope, network: NetworkId, now: Timestamp) -> Option<Pass> {
        let mut sources = self.sources.lock();
        let Source { pass, renewal, .. } = sources.get_mut(&scope)?;
        let Some(Renewal { signer, tried, open }) = renewal else { return Some(*pass) };
        let pause = if pass.expiry() < now && open.is_none() { LATE_RENEWAL } else { RENEWAL };
        let mut wait = Duration::ZERO;
        if now.since(*tried).max(tried.since(now)) >= pause {
            let ((sender, receiver), signer) = (sync_channel(1), signer.clone());
            std::thread::spawn(move || match sign(network, scope, &signer, now) {
                Ok(new) => _ = sender.send(new),
                Err(error) => tracing::warn!(%error, "cannot renew a pass; showing the old one"),
            });
            (*tried, *open, wait) = (now, Some(receiver), RENEWAL_WAIT);
        }
        open.take_if(|it| {
            it.recv_timeout(wait).map(|new| *pass = new) != Err(RecvTimeoutError::Timeout)
        });
        Some(*pass)
    }
}

fn sign(
    network: NetworkId,
    scope: Scope,
    signer: &Signer,
    now: Timestamp,
) -> Result<Pass, SignError> {
    Pass::sign_with(network, scope, now + LIFETIME, signer.id(), |message| {
        signer.signature(message)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;

    use super::*;

    #[test]
    fn a_pass_is_renewed_twice_a_day_and_sooner_once_it_has_expired() {
        let (key, tries) = (WalletKey::from_seed(&[1; 32]), Arc::new(AtomicU32::new(0)));
        let (network, scope, count) = (NetworkId([0; 16]), Scope::Wallet(key.id()), tries.clone());
        let (_until_the_end, hanging) = sync_channel::<()>(0);
        let hanging = Mutex::new(hanging);
        let signer = Signer::new(key.id(), move |message| match count.fetch_add(1, Relaxed) {
            1 | 2 => Err(std::io::Error::other("it is down")),
            4 => Err(std::io::Error::other(hanging.lock().recv().unwrap_err())),
            _ => Ok(key.signature(message).into()),
        });
        let (passes, pass) = (Passes::default(), sign(network, scope, &signer, Timestamp(0)));
        let source = Source {
            pass: pass.unwrap(),
            signer: None,
            renewal: Some(Renewal::new(signer, Timestamp(0))),
        };
        passes.sources.lock().insert(scope, source);
        let states = [11.0, 13.0, 14.0, 60.0, 60.01, 60.1, 61.0, 200.0, 201.0].map(|hours| {
            let now = Timestamp((hours * 3.6e9) as u64);
            (passes.newest(scope, network, now).unwrap().expiry() > now, tries.load(Relaxed))
        });
        assert_eq!(
            states.map(|it| it.0),
            [true, true, true, false, false, true, true, false, false]
        );
        assert_eq!(states.map(|it| it.1), [1, 2, 2, 3, 3, 4, 4, 5, 5]);
    }
}
