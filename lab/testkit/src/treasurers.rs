//! Random holds, policies and payments under them. Most are ones that the ledger should apply. The rest
//! come twice or too late, have too few keys, or are over a daily limit.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    Action, Committee, CurrencyRules, DailyLimit, HoldTerms, Leg, NetworkId, Order, Policy,
    Reference, Secret, Setting, Settings, Signatory, Timestamp, Transfer, TransferId, WalletId,
};

use crate::TestNetwork;
use crate::orders::keys_of;

const AMOUNTS: [u64; 6] = [40, 100, 300, 900, 2_000, 5_000];
const MINTED: u64 = 50_000;
const LIVES_MS: [u64; 5] = [0, 1_000, 4_000, 60_000, 60_000];
const SECRET: Secret = Secret([7; 32]);
/// Only so many of the latest holds are remembered, and the others stay open.
const REMEMBERED_HOLDS: usize = 64;

/// What a validator says of the present. It may be out of date.
pub struct Outlook<'a> {
    /// The clients' time.
    pub now: Timestamp,
    /// A wallet's settings, in any currency.
    pub settings: &'a dyn Fn(WalletId) -> Settings,
    /// Whether a hold is open.
    pub is_open: &'a dyn Fn(TransferId) -> bool,
}

/// The owners of some wallets, whom the issuers fund. Their policies are made of these wallets' first keys.
pub struct Treasurers {
    network: NetworkId,
    currencies: Vec<CurrencyRules>,
    wallets: Vec<WalletId>,
    holds: VecDeque<(TransferId, HoldTerms, [u8; 8])>,
    /// That of the hold which the latest settlement or release names.
    held_memo: [u8; 8],
    previous: Option<Order>,
    random: ChaCha8Rng,
}

impl Treasurers {
    /// The same seed and outlooks give the same orders.
    pub fn new(
        committee: &Committee,
        wallets: impl IntoIterator<Item = WalletId>,
        seed: u64,
    ) -> Self {
        Self {
            network: committee.network(),
            currencies: committee.currencies().into(),
            wallets: wallets.into_iter().collect(),
            holds: VecDeque::new(),
            held_memo: [0; 8],
            previous: None,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// The next order. One in six is the previous one again, with its signers drawn anew (E31).
    pub fn draw(&mut self, outlook: &Outlook, deadline: Timestamp) -> Order {
        self.draw_and(outlook, deadline, |_| {})
    }

    /// The same, but `rework` may change the order before its id is remembered.
    pub fn draw_and(
        &mut self,
        outlook: &Outlook,
        deadline: Timestamp,
        rework: impl FnOnce(&mut Order),
    ) -> Order {
        let (action, mut reference) = match self.previous.take().filter(|_| self.one_in(6)) {
            Some(previous) => (previous.action, previous.reference),
            None => (self.action(outlook), Reference(self.random.random())),
        };
        let (signers, serial) = (self.signers(&action, outlook), self.random.random::<[u8; 8]>());
        let mut memo = serial.into();
        if matches!(action, Action::Settle { .. } | Action::Release { .. }) && serial[0] >= 8 {
            memo = self.held_memo.into();
            reference.0[..8].copy_from_slice(&serial);
        }
        let deadline = if self.one_in(4) { deadline.claiming(1) } else { deadline };
        let mut order = Order {
            network: self.network,
            reference,
            deadline,
            signers,
            action,
            memo,
            claims: Vec::new(),
            text: Vec::new(),
        };
        self.previous = Some(order.clone());
        rework(&mut order);
        if let Action::Hold { terms } = &order.action {
            self.holds.push_front((
                order.unsigned().expect("it is small").id(),
                *terms.clone(),
                serial,
            ));
            self.holds.truncate(REMEMBERED_HOLDS);
        }
        order
    }

    fn action(&mut self, outlook: &Outlook) -> Action {
        match self.random.random_range(0..12) {
            0 | 1 => {
                let currencies = self.currencies.clone().into_iter();
                let mint = |it: CurrencyRules| Leg {
                    from: it.issuer,
                    to: self.wallet(),
                    currency: it.currency,
                    amount: MINTED,
                };
                Action::Pay { legs: currencies.map(mint).collect() }
            }
            2 => self.change(outlook),
            3 | 4 => Action::Pay { legs: self.legs() },
            5..9 if let Some(action) = self.resolution(outlook) => action,
            _ => {
                let (legs, anyone) = (self.legs(), self.wallet());
                let resolver = self.pick(&[legs[0].from, legs[0].to, anyone]);
                let expiry = outlook.now + Duration::from_millis(self.pick(&LIVES_MS));
                let lock = self.one_in(3).then(|| SECRET.lock());
                Action::Hold { terms: HoldTerms { legs, resolver, expiry, lock }.into() }
            }
        }
    }

    fn legs(&mut self) -> Vec<Leg> {
        let count = self.pick(&[1, 1, 2]);
        let leg = |_| {
            let (from, to, amount) = (self.wallet(), self.wallet(), self.pick(&AMOUNTS));
            let CurrencyRules { currency, issuer, .. } = self.pick(&self.currencies.clone());
            Leg { from: if self.one_in(6) { issuer } else { from }, to, currency, amount }
        };
        (0..count).map(leg).collect()
    }

    fn change(&mut self, outlook: &Outlook) -> Action {
        let (now, count) = ((outlook.settings)(self.wallet()), self.random.random_range(2..=3));
        let keys = self.wallets.sample(&mut self.random, count).copied().collect();
        let (currency, threshold) =
            (self.currencies[0].currency, self.pick(&[1, 2, 2, count as u8]));
        let daily_limits = vec![DailyLimit { currency, amount: self.pick(&[1_000, 6_000]) }];
        let policy = (!self.one_in(4)).then_some(Policy { keys, threshold, daily_limits });
        let is_recovery = now.policy.is_none() && now.recovery_key.is_some();
        let sequence = if is_recovery { now.recovery_sequence } else { now.sequence };
        Action::Change { wallet: now.wallet, currency, sequence, setting: Setting::Policy(policy) }
    }

    fn resolution(&mut self, outlook: &Outlook) -> Option<Action> {
        let is_blind = self.one_in(10);
        let place = self.holds.iter().rposition(|it| is_blind || (outlook.is_open)(it.0))?;
        let (hold, mut terms, memo) = self.holds.remove(place)?;
        self.held_memo = memo;
        if self.one_in(3) {
            self.holds.push_front((hold, terms.clone(), memo));
        }
        terms.legs[0].amount += u64::from(self.one_in(20));
        if self.one_in(3) {
            return Some(Action::Release { terms: terms.into(), hold });
        }
        let amounts = terms.part(self.pick(&[1, 33, terms.legs[0].amount, terms.legs[0].amount]));
        let secret = terms.lock.map(|_| SECRET);
        Some(Action::Settle { terms: terms.into(), hold, amounts, secret })
    }

    fn signers(&mut self, action: &Action, outlook: &Outlook) -> Vec<Signatory> {
        let mut wallets = match action {
            Action::Change { wallet, .. } => vec![*wallet],
            Action::Release { .. } if self.one_in(3) => vec![self.wallet()],
            Action::Settle { terms, .. } | Action::Release { terms, .. } => vec![terms.resolver],
            _ => action.legs().iter().map(|leg| leg.from).collect(),
        };
        wallets.dedup();
        let mut signers = Vec::new();
        for wallet in wallets {
            let now = (outlook.settings)(wallet);
            let sole = now.recovery_key.filter(|_| matches!(action, Action::Change { .. }));
            let mut keys = vec![sole.unwrap_or(now.signing_key)];
            if let Some(policy) = now.policy.filter(|_| !self.one_in(12)) {
                keys = policy.keys;
                keys.shuffle(&mut self.random);
                keys.truncate(self.pick(&[1, policy.threshold.into()]));
            }
            signers.extend(keys.into_iter().map(|key| Signatory { wallet, key }));
        }
        if let &Action::Change { wallet, setting: Setting::Policy(Some(ref policy)), .. } = action {
            let new = policy.keys.iter().map(|&key| Signatory { wallet, key });
            signers.extend(Vec::from_iter(new.filter(|it| !signers.contains(it))));
        }
        signers
    }

    fn wallet(&mut self) -> WalletId {
        *self.wallets.choose(&mut self.random).expect("there are wallets")
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }
}

impl TestNetwork {
    /// Signs an order whose keys are all such as these wallets, or the issuers, may come to have.
    pub fn sign_among(&self, wallets: &[u64], order: &Order) -> Transfer {
        let keys =
            wallets.iter().copied().chain([Self::ISSUER, Self::PESO_ISSUER]).flat_map(keys_of);
        let number = |signer: &Signatory| keys.clone().find(|&it| self.wallet(it) == signer.key);
        let signers = order.signers.iter().map(|it| (0, number(it).expect("the key is known")));
        let signers = Vec::from_iter(signers);
        if order.claims.is_empty() {
            self.cosign(&signers, order)
        } else {
            self.cosign_shortest(&signers, order)
        }
    }
}
