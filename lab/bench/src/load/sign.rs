//! Turns payments into signed transfers, ahead of the time at which they are to be sent.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    Action, BookClaim, Currency, Leg, NetworkId, Order, Reference, Signatory, Timestamp, Transfer,
    TransferOrder, WalletId,
};
use tidewater_scenario::{Claimed, Payment};

use super::books::Heads;
use crate::aged::Aged;
use crate::keys::{Keyring, Nonces};

/// A thread signs this many in about 10 ms. It may get little of a busy machine.
const PAYMENTS_PER_THREAD: usize = 3000;
const MOST_THREADS: usize = 16;

/// What all transfers of a run have in common.
pub(super) struct Terms {
    pub keyring: Keyring,
    pub aged: Aged,
    pub network: NetworkId,
    pub start: Timestamp,
    /// From a transfer's intended send time to its deadline.
    pub lifetime: Duration,
    pub heads: Arc<Heads>,
}

impl Terms {
    fn wallet(&self, index: u32) -> WalletId {
        WalletId(self.keyring.public_keys()[index as usize])
    }
}

pub(super) struct Signers {
    terms: Terms,
    threads: Vec<Signer>,
    claimed: Claimed<BookClaim>,
}

struct Signer {
    nonces: Nonces,
    random: ChaCha8Rng,
}

impl Signers {
    pub fn new(terms: Terms) -> Self {
        let signer = |_| {
            let mut random = ChaCha8Rng::from_rng(&mut rand::rng());
            Signer { nonces: Nonces::new(random.random()), random }
        };
        Self {
            terms,
            threads: (0..MOST_THREADS).map(signer).collect(),
            claimed: Claimed::default(),
        }
    }

    /// One transfer for each payment, in order.
    pub fn sign(&mut self, payments: &[Payment]) -> Vec<Transfer> {
        let terms = &self.terms;
        let claim = |payment: &Payment| {
            let head = || terms.heads.of(payment.from);
            let new = || BookClaim { signer: 0, head: head(), key: Reference(rand::random()) };
            Some(self.claimed.terms(payment.from, payment.claim?, new))
        };
        let payments = &Vec::from_iter(payments.iter().zip(payments.iter().map(claim)));
        let threads = payments.len().div_ceil(PAYMENTS_PER_THREAD).min(MOST_THREADS);
        if threads <= 1 {
            return self.threads[0].sign_all(terms, payments);
        }
        let shares = payments.chunks(payments.len().div_ceil(threads));
        thread::scope(|scope| {
            let work = self
                .threads
                .iter_mut()
                .zip(shares)
                .map(|(signer, share)| scope.spawn(|| signer.sign_all(terms, share)));
            let threads: Vec<_> = work.collect();
            threads.into_iter().flat_map(|one| one.join().expect("signing cannot fail")).collect()
        })
    }
}

impl Signer {
    fn sign_all(
        &mut self,
        terms: &Terms,
        payments: &[(&Payment, Option<BookClaim>)],
    ) -> Vec<Transfer> {
        // The keys are looked up first, so that the waits for memory overlap.
        let parties = Vec::from_iter(
            payments.iter().map(|(it, _)| [it.from, it.to].map(|it| terms.wallet(it))),
        );
        payments.iter().zip(parties).map(|(&one, parties)| self.sign(terms, one, parties)).collect()
    }

    fn sign(
        &mut self,
        terms: &Terms,
        (payment, claim): (&Payment, Option<BookClaim>),
        [sender, payee]: [WalletId; 2],
    ) -> Transfer {
        let mut memo = vec![0; payment.memo_bytes.into()];
        self.random.fill_bytes(&mut memo);
        let order = TransferOrder {
            network: terms.network,
            payee: terms.aged.payee(&mut self.random).unwrap_or(payee),
            currency: Currency::USD,
            amount: payment.amount,
            reference: claim.map_or_else(|| Reference(self.random.random()), |it| it.key),
            deadline: terms.start + Duration::from_micros(payment.at_us) + terms.lifetime,
            memo,
        };
        if let Some(provider) = payment.provider {
            return self.sign_exchange(terms, payment, provider, order, claim);
        }
        let bytes = match claim {
            Some(claim) => order.claiming_bytes(sender, claim.head, &[]),
            None => order.signed_bytes(sender),
        };
        let bytes = bytes.expect("scenarios bound the memo");
        let signature = terms.keyring.sign(payment.from, &bytes, &mut self.nonces);
        Transfer::assemble(bytes, &signature).expect("an order and a signature make a transfer")
    }

    /// The same payment through `provider`, who signs last.
    fn sign_exchange(
        &mut self,
        terms: &Terms,
        payment: &Payment,
        provider: u32,
        plain: TransferOrder,
        claim: Option<BookClaim>,
    ) -> Transfer {
        let TransferOrder { network, payee, currency, amount, reference, deadline, memo } = plain;
        let (sender, middle) = (terms.wallet(payment.from), terms.wallet(provider));
        let legs = vec![
            Leg { from: sender, to: middle, currency, amount },
            Leg { from: middle, to: payee, currency: Currency::MXN, amount: payment.pesos() },
        ];
        let mut indices = vec![payment.from, provider];
        indices.dedup();
        let signers = indices.iter().map(|&it| Signatory::first_key_of(terms.wallet(it))).collect();
        let order = Order {
            network,
            reference,
            deadline,
            signers,
            action: Action::Pay { legs },
            memo,
            claims: Vec::from_iter(claim),
            text: Vec::new(),
        };
        let unsigned = order.unsigned().expect("scenarios bound the memo");
        let bytes = unsigned.signed_bytes();
        let signatures = indices.iter().map(|&it| terms.keyring.sign(it, bytes, &mut self.nonces));
        Transfer::assemble(bytes.to_vec(), Vec::from_iter(signatures).as_flattened())
            .expect("every signer has signed")
    }
}
