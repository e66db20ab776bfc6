//! Clients that add claims to random orders, some with a copy of the book that is long out of date.
//!
//! All search honestly, though they hold no entries: each key is claimed with the heads that the books
//! had before anybody used it. So a key that is used twice is the ledger's fault.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    Action, BookClaim, Currency, Head, Order, Reference, Settings, Signatory, WalletId,
};

/// Most repeats are of the last so many keys.
const RECENT_KEYS: usize = 12;

/// The owners of some wallets, as rivals for the same keys.
pub struct Claimants {
    wallets: Vec<WalletId>,
    /// For each key, a head of each of the wallets from before its first use.
    heads: BTreeMap<Reference, Vec<Head>>,
    /// In the order of their first use.
    keys: Vec<Reference>,
    random: ChaCha8Rng,
}

impl Claimants {
    /// Nobody else may use the references that these are given for the same wallets.
    pub fn new(wallets: impl IntoIterator<Item = WalletId>, seed: u64) -> Self {
        let (wallets, random) = (wallets.into_iter().collect(), ChaCha8Rng::seed_from_u64(!seed));
        Self { wallets, heads: BTreeMap::new(), keys: Vec::new(), random }
    }

    /// Gives some orders a reference that has been used before. Every order must pass here, or through [`Self::rework`].
    pub fn choose_reference(&mut self, order: &mut Order, head: &dyn Fn(WalletId) -> Head) {
        if !self.heads.contains_key(&order.reference) {
            order.reference = self.key(order.reference, head);
        }
    }

    /// The same, and it gives most orders some claims. A few become notes.
    pub fn rework(
        &mut self,
        order: &mut Order,
        head: &dyn Fn(WalletId) -> Head,
        settings: &dyn Fn(WalletId, Currency) -> Settings,
    ) {
        self.choose_reference(order, head);
        if self.one_in(3) {
            return;
        }
        if self.one_in(8) && matches!(order.action, Action::Pay { .. }) {
            order.signers.truncate(1);
            order.action = Action::Note;
        }
        let is_open_to_others =
            !matches!(order.action, Action::Change { .. } | Action::Freeze { .. });
        let (party_count, wallet) = (order.signers.len(), self.pick(&self.wallets.clone()));
        if is_open_to_others && self.one_in(4) && order.signers.iter().all(|it| it.wallet != wallet)
        {
            let now = settings(wallet, Currency::USD);
            let key = self.pick(&now.policy.map_or(vec![now.signing_key], |it| it.keys));
            order
                .signers
                .push(Signatory { wallet, key: if self.one_in(8) { wallet } else { key } });
        }
        for signer in 0..order.signers.len() {
            if signer >= party_count || order.action == Action::Note || !self.one_in(4) {
                self.claim(order, signer, order.reference);
            }
        }
        if self.one_in(6) {
            let alias = Reference(self.random.random());
            let alias = self.key(alias, head);
            self.claim(order, 0, alias);
        }
        if self.one_in(4) {
            order.text = b"the same as text".into();
        }
    }

    /// A key that has been used, or else the `new` one.
    fn key(&mut self, new: Reference, head: &dyn Fn(WalletId) -> Head) -> Reference {
        let count = if self.one_in(3) { self.keys.len() } else { RECENT_KEYS };
        let earlier = self.keys[self.keys.len().saturating_sub(count)..].choose(&mut self.random);
        earlier.copied().filter(|_| self.one_in(3)).unwrap_or_else(|| {
            self.heads.insert(new, self.wallets.iter().copied().map(head).collect());
            self.keys.push(new);
            new
        })
    }

    /// A few claims have another wallet's head, as from a folder that was mixed up.
    fn claim(&mut self, order: &mut Order, signer: usize, key: Reference) {
        let wallet_of = |signer: usize| order.signers[signer].wallet;
        let is_made =
            |it: &BookClaim| (wallet_of(it.signer.into()), it.key) == (wallet_of(signer), key);
        if order.claims.len() < BookClaim::MOST && !order.claims.iter().any(is_made) {
            let own = self.wallets.iter().position(|&it| it == wallet_of(signer));
            let head =
                self.heads[&key][own.filter(|_| !self.random.random_ratio(1, 25)).unwrap_or(0)];
            order.claims.push(BookClaim { signer: signer as u8, head, key });
        }
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }
}
