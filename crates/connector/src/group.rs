//! The key by which several wallets pay a reference once among them (E32).
//!
//! Copies must agree on it, also while one has more, fewer or newer key files than another. So each wallet
//! names its group key in a [marker](crate::marker), once and for good, and no copy pays unless all its
//! wallets name the same. The marker has the key's secret too, encrypted for each of the wallet's keys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tidewater_client::{Need, OutboxError, SignError, Signer};
use tidewater_protocol::{
    Digest, NetworkId, PublicKey, Reference, Timestamp, Transfer, TransferId, WalletId, WalletKey,
};
use tokio::sync::Mutex;

use crate::alone::notice;
use crate::links::Links;
use crate::marker::MAX_AT_ONCE;
use crate::orders::failure;
use crate::payer::Failure;
use crate::{Payer, debits};

type Secret = Digest;

pub(crate) struct Group {
    /// What the wallets name if none has named any.
    proposal: Secret,
    is_given: bool,
    agreed: Mutex<Option<Agreed>>,
}

struct Agreed {
    secret: Secret,
    key: Signer,
    /// The wallets that could make no marker, such as those without an account.
    unmarked: BTreeSet<WalletId>,
    /// How many debits they had in all. A further one may be another copy's marker, or show that they can make one.
    unmarked_debits: u64,
    /// The time of the survey that counted those.
    counted: Timestamp,
    /// An accepted loss may take some, and they are then made again.
    links: Arc<Links>,
}

impl Agreed {
    fn new(secret: Secret, unmarked: BTreeSet<WalletId>) -> Self {
        Self {
            secret,
            key: key_of(secret),
            unmarked,
            unmarked_debits: 0,
            counted: Timestamp(0),
            links: Arc::default(),
        }
    }
}

/// What a wallet's marker says.
struct Naming {
    wallet: WalletId,
    marker: TransferId,
    key: PublicKey,
    secrets: Vec<Digest>,
}

impl Naming {
    fn in_marker(wallet: WalletId, marker: &Transfer) -> Option<Self> {
        let memo = String::from_utf8_lossy(marker.memo());
        let mut words = memo.split(' ');
        let key = words.next()?.parse().ok()?;
        Some(Self {
            wallet,
            marker: marker.id(),
            key,
            secrets: words.filter_map(|it| it.parse().ok()).collect(),
        })
    }

    /// It is `None` if this copy has none of the keys that made the marker.
    async fn secret(&self, payer: &Payer) -> Result<Option<Secret>, Failure> {
        let pads = pads(payer, self.wallet, self.key).await?;
        let mut all = pads.iter().flat_map(|&pad| self.secrets.iter().map(move |&it| xor(it, pad)));
        Ok(all.find(|&it| key_of(it).id() == self.key))
    }
}

/// What a copy's only wallet has named. Another copy may still have the other wallets.
#[derive(Clone, Default)]
pub(crate) enum Inherited {
    #[default]
    Nothing,
    Key(Signer),
    /// A key that this copy cannot open.
    Locked,
}

impl Inherited {
    pub async fn of(payer: &Payer, wallet: WalletId, now: Instant) -> Result<Self, Failure> {
        let reference = reference_of(wallet);
        if let Some(id) = payer.outbox.paid(wallet, reference, now).await?
            && let Some(naming) =
                Naming::in_marker(wallet, &payer.debit(reference, id).await?.transfer)
        {
            return Ok(naming.secret(payer).await?.map(key_of).map_or(Self::Locked, Self::Key));
        }
        Ok(Self::Nothing)
    }

    pub fn is_nothing(&self) -> bool {
        matches!(self, Self::Nothing)
    }
}

impl Group {
    /// If the wallets have no group key yet, it is made from this one.
    pub fn proposed_by(key: &Signer, network: NetworkId) -> Result<Self, SignError> {
        Ok(Self { proposal: secret_of(key, network)?, is_given: false, agreed: None.into() })
    }

    /// The operator has given this key to every copy, so none that a wallet names counts.
    pub fn given(key: &Signer, network: NetworkId) -> Result<Self, SignError> {
        Ok(Self { is_given: true, ..Self::proposed_by(key, network)? })
    }

    pub fn given_key(&self) -> Option<PublicKey> {
        self.is_given.then(|| key_of(self.proposal).id())
    }

    /// The key for an order of this wallet, or `None` if the wallets agree on none that this copy has.
    pub async fn key(
        &self,
        payer: &Arc<Payer>,
        wallet: WalletId,
        surveyed: Timestamp,
    ) -> Result<Option<Signer>, Failure> {
        let mut agreed = self.agreed.lock().await;
        let (mut unmarked_debits, mut is_due) = (0, agreed.is_none());
        if let Some(it) = agreed.as_ref().filter(|it| !it.unmarked.is_empty()) {
            unmarked_debits = match it.counted < surveyed {
                true => debits::count(&payer.orders.store, &it.unmarked).await.map_err(failure)?,
                false => it.unmarked_debits,
            };
            is_due = unmarked_debits != it.unmarked_debits
                || (it.unmarked.contains(&wallet) && payer.any_marker(wallet).await?.is_some());
        }
        let mut links = payer.surveyor.known_links();
        let has_lost =
            |it: &Agreed| !Arc::ptr_eq(&links, &it.links) && links.lacks_any_of(&it.links);
        if is_due || agreed.as_ref().is_some_and(has_lost) {
            *agreed = Box::pin(self.agree(payer, agreed.as_ref().map(|it| it.secret))).await?;
            links = payer.surveyor.known_links();
        }
        if let Some(it) = &mut *agreed {
            (it.unmarked_debits, it.counted) = (unmarked_debits, surveyed.max(it.counted));
            it.links = links;
        }
        Ok(agreed.as_ref().map(|it| it.key.clone()))
    }

    async fn agree(
        &self,
        payer: &Arc<Payer>,
        known: Option<Secret>,
    ) -> Result<Option<Agreed>, Failure> {
        let (mut secret, mut tried) = (known.unwrap_or(self.proposal), BTreeSet::new());
        if let Some(key) = self.given_key() {
            return Ok(Some(Agreed::new(secret, payer.link_wallets(key).await?)));
        }
        loop {
            let (now, mut unmarked) =
                (Instant::now(), BTreeSet::from_iter(payer.wallets.keys().copied()));
            let reads = stream::iter(unmarked.clone()).map(|it| naming(payer, it, now).boxed());
            let namings: Vec<_> = reads.buffer_unordered(MAX_AT_ONCE).try_collect().await?;
            let namings = Vec::from_iter(namings.into_iter().flatten());
            for naming @ Naming { wallet, key, .. } in &namings {
                unmarked.remove(wallet);
                if *key != namings[0].key {
                    return Ok(None);
                }
                if key_of(secret).id() != *key {
                    secret = naming.secret(payer).await?.unwrap_or(secret);
                }
            }
            let key = key_of(secret);
            if namings.iter().any(|it| it.key != key.id()) {
                return Ok(None);
            }
            let due = Vec::from_iter(unmarked.difference(&tried).copied());
            if due.is_empty() {
                unmarked.extend(payer.link_wallets(key.id()).await?);
                // A wallet that gets its account later must not hold up all the others.
                if known.is_none() {
                    outlast_lone_copies(payer, &namings).await?;
                }
                return Ok(Some(Agreed::new(secret, unmarked)));
            }
            // The first marker is made alone, so that of two copies that start together one follows the other.
            let at_once = if namings.is_empty() { 1 } else { MAX_AT_ONCE };
            let marking = stream::iter(due)
                .map(|it| name(payer, it, secret).map(move |made| (it, made)).boxed());
            let mut marking = marking.buffer_unordered(at_once);
            while let Some((wallet, is_made)) = marking.next().await {
                tried.insert(wallet);
                if is_made? && namings.is_empty() {
                    break;
                }
            }
        }
    }
}

/// Waits until a survey has every payment that a copy [with one wallet](crate::alone) made without the key.
async fn outlast_lone_copies(payer: &Payer, namings: &[Naming]) -> Result<(), OutboxError> {
    let (notice, now, mut marked) = (notice(&payer.client), payer.client.now().await, Timestamp(0));
    for &Naming { marker, .. } in namings {
        marked = marked.max(match marker.deadline() + notice < now {
            true => marker.deadline(),
            false => payer.client.logged(marker).await?.timestamp,
        });
    }
    payer.surveyor.reach(marked + notice).await
}

/// The reference of a wallet's marker. Wallets may share a database, and so their references.
fn reference_of(wallet: WalletId) -> Reference {
    let text = format!("group:{}", Digest::sha256(&wallet.0));
    Reference::from_text(&text[..16]).expect("it is plain text")
}

async fn naming(
    payer: &Payer,
    wallet: WalletId,
    now: Instant,
) -> Result<Option<Naming>, OutboxError> {
    let reference = reference_of(wallet);
    let Some(id) = payer.surveyor.paid(reference, Need::After(now)).await? else { return Ok(None) };
    Ok(Naming::in_marker(wallet, &payer.debit(reference, id).await?.transfer))
}

/// Says whether the wallet can make a marker.
async fn name(payer: &Arc<Payer>, wallet: WalletId, secret: Secret) -> Result<bool, Failure> {
    let key = key_of(secret).id();
    let memo = pads(payer, wallet, key).map_ok(|pads| {
        let secrets = pads.into_iter().map(|pad| format!(" {}", xor(secret, pad)));
        key.to_string() + &String::from_iter(secrets)
    });
    payer.try_to_mark(wallet, reference_of(wallet), memo).await
}

/// A one-time pad for this group key's secret, from each of the wallet's keys that can make one.
async fn pads(payer: &Payer, wallet: WalletId, key: PublicKey) -> Result<Vec<Digest>, Failure> {
    let network = payer.client.network().committee().network();
    let secrets = payer.wallets[&wallet].clone().with(move |signers| {
        signers.iter().map(|it| steady_secret(it, network)).collect::<Result<Vec<_>, _>>()
    });
    let pad = |secret: Secret| Digest::sha256(&[secret.0, key.0].concat());
    Ok(secrets.await?.into_iter().flatten().map(pad).collect())
}

fn xor(one: Digest, other: Digest) -> Digest {
    Digest(std::array::from_fn(|it| one.0[it] ^ other.0[it]))
}

fn key_of(secret: Secret) -> Signer {
    WalletKey::from_seed(&secret.0).into()
}

/// Ed25519 always gives the same signature, so every copy with this key gets the same secret. But
/// threshold signers draw their nonces at random, and have none.
fn steady_secret(key: &Signer, network: NetworkId) -> Result<Option<Secret>, SignError> {
    // The tag is that of no transfer and no document.
    let sign = || key.signature(&[b"\x11?", &network.0[..], b"tidewater group key"].concat());
    let signature = sign()?;
    Ok((sign()? == signature).then(|| Digest::sha256(&signature)))
}

fn secret_of(key: &Signer, network: NetworkId) -> Result<Secret, SignError> {
    let why = "it signs one message in several ways, so copies would not agree on a group key; \
        give every copy the same --group-key";
    steady_secret(key, network)?.ok_or(SignError::Failed(key.id(), std::io::Error::other(why)))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest as _, Sha512};

    use super::*;

    #[test]
    fn a_signer_with_random_nonces_gives_no_group_key() {
        let point = |scalar| EdwardsPoint::mul_base(&scalar).compress().0;
        let (secret, network) = (Scalar::from(7_u8), NetworkId(Default::default()));
        let key_with = |nonce: fn() -> u128| {
            let signer = Signer::new(WalletId(point(secret)), move |message| {
                let nonce = Scalar::from(nonce());
                let hash = Sha512::digest([&point(nonce), &point(secret), message].concat());
                let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
                Ok([point(nonce), response.to_bytes()].concat())
            });
            secret_of(&signer, network)
        };
        assert_eq!(key_with(|| 5).unwrap(), key_with(|| 5).unwrap());
        assert!(matches!(key_with(rand::random), Err(SignError::Failed(..))));
    }
}
