//! Random payments, changes, freezes and seizures. Most are ones that the ledger should apply, and the rest
//! have a stale key or sequence number, or lack funds or consent.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use tidewater_protocol::{Action, Currency, PublicKey, Setting, Settings, WalletId};

use crate::{OPENING_BALANCE, TestNetwork};

/// Each signer, as the number of a wallet and the number of its key.
type Signers = Vec<(u64, u64)>;

const AMOUNTS: [u64; 9] = [1, 7, 99, 100, 200, 500, 5_000, OPENING_BALANCE / 2, u64::MAX];

impl TestNetwork {
    /// An action among `wallets` and the issuers, with its signers. They keep to what `settings`
    /// says of each wallet, but now and then make a mistake.
    pub fn random_order(
        &self,
        wallets: &[u64],
        settings: &dyn Fn(WalletId, Currency) -> Settings,
        random: &mut impl Rng,
    ) -> (Signers, Action) {
        let mut draw = Draw { network: self, wallets, settings, random };
        let currency = draw.currency();
        match draw.random.random_range(0..8) {
            0..5 => draw.payment(),
            5 | 6 => draw.change(currency),
            _ => draw.freeze(currency),
        }
    }
}

struct Draw<'a, R> {
    network: &'a TestNetwork,
    wallets: &'a [u64],
    settings: &'a dyn Fn(WalletId, Currency) -> Settings,
    random: &'a mut R,
}

/// The keys that a wallet may come to have.
pub(crate) fn keys_of(wallet: u64) -> [u64; 4] {
    [wallet, wallet ^ 1 << 40, wallet ^ 1 << 41, TestNetwork::ISSUERS_RECOVERY_KEY]
}

fn issuer_of(currency: Currency) -> u64 {
    if currency == Currency::USD { TestNetwork::ISSUER } else { TestNetwork::PESO_ISSUER }
}

impl<R: Rng> Draw<'_, R> {
    fn payment(&mut self) -> (Signers, Action) {
        let (mut legs, mut signing) = (Vec::new(), Vec::new());
        for _ in 0..self.pick(&[1, 1, 2, 2, 3, Action::MAX_LEGS]) {
            let currency = self.currency();
            let (from, to) = (self.wallet(currency), self.wallet(currency));
            legs.push(self.network.leg(from, to, currency, self.pick(&AMOUNTS)));
            signing.push(from);
            signing.extend((self.settings_of(to, currency).consent != self.errs()).then_some(to));
        }
        signing.sort_unstable();
        signing.dedup();
        (signing.into_iter().map(|wallet| self.signer(wallet)).collect(), Action::Pay { legs })
    }

    fn change(&mut self, currency: Currency) -> (Signers, Action) {
        let wallet = self.target();
        let now = self.settings_of(wallet, currency);
        let (key, sequence) = match now.recovery_key.filter(|_| self.random.random()) {
            Some(key) => (key, now.recovery_sequence),
            None => (now.signing_key, now.sequence),
        };
        let new_key = self.pick(&keys_of(wallet));
        let (id, consent) = (self.network.wallet(new_key), self.random.random());
        let setting = self.pick(&[
            Setting::SigningKey(id),
            Setting::RecoveryKey(id),
            Setting::Consent(consent),
        ]);
        let mut signers = vec![(wallet, self.key_number(wallet, key))];
        signers.extend(setting.new_key().map(|_| (wallet, new_key)));
        let sequence = sequence ^ u64::from(self.errs());
        (signers, Action::Change { wallet: now.wallet, currency, sequence, setting })
    }

    fn freeze(&mut self, currency: Currency) -> (Signers, Action) {
        let wallet = self.target();
        let now = self.settings_of(wallet, currency);
        if self.network.committee.configuration().issuer_seizes(currency)
            && wallet != issuer_of(currency)
            && self.random.random()
        {
            let leg = self.network.leg(wallet, issuer_of(currency), currency, self.pick(&AMOUNTS));
            return (vec![self.signer(issuer_of(currency))], Action::Seize { leg });
        }
        let sequence = now.freeze_sequence ^ u64::from(self.errs());
        let frozen = self.random.random_ratio(1, 3);
        (
            vec![self.signer(issuer_of(currency))],
            Action::Freeze { wallet: now.wallet, currency, sequence, frozen },
        )
    }

    fn signer(&mut self, wallet: u64) -> (u64, u64) {
        let key = self.settings_of(wallet, Currency::USD).signing_key;
        (wallet, self.key_number(wallet, key))
    }

    fn key_number(&mut self, wallet: u64, key: PublicKey) -> u64 {
        let right = keys_of(wallet).into_iter().find(|&number| self.network.wallet(number) == key);
        right.filter(|_| !self.errs()).unwrap_or_else(|| self.pick(&keys_of(wallet)))
    }

    fn settings_of(&self, wallet: u64, currency: Currency) -> Settings {
        (self.settings)(self.network.wallet(wallet), currency)
    }

    fn wallet(&mut self, currency: Currency) -> u64 {
        if self.random.random_ratio(1, 6) { issuer_of(currency) } else { self.pick(self.wallets) }
    }

    /// A wallet to change or freeze. It is never the dollar's issuer, on whom other traffic relies.
    fn target(&mut self) -> u64 {
        self.wallet(Currency::MXN)
    }

    fn currency(&mut self) -> Currency {
        self.pick(&[Currency::USD, Currency::USD, Currency::MXN])
    }

    fn errs(&mut self) -> bool {
        self.random.random_ratio(1, 12)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.random).expect("there is a choice").clone()
    }
}
