//! Turns payments into signed transfers, ahead of the time at which they are to be sent.

use std::thread;
use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{
    Currency, NetworkId, Reference, Timestamp, Transfer, TransferOrder, WalletId,
};
use tidewater_scenario::Payment;

use crate::keys::{Keyring, Nonces};

/// A thread makes about 300,000 transfers a second. It may get little of a busy machine.
const RATE_PER_THREAD: f64 = 60_000.0;

/// What all transfers of a run have in common.
pub(super) struct Terms {
    pub keyring: Keyring,
    pub network: NetworkId,
    pub start: Timestamp,
    /// From a transfer's intended send time to its deadline.
    pub lifetime: Duration,
}

pub(super) struct Signers {
    terms: Terms,
    threads: Vec<Signer>,
}

struct Signer {
    nonces: Nonces,
    random: ChaCha8Rng,
}

impl Signers {
    pub fn new(terms: Terms, rate_per_s: f64) -> Self {
        let signer = |_| {
            let mut random = ChaCha8Rng::from_rng(&mut rand::rng());
            Signer { nonces: Nonces::new(random.random()), random }
        };
        let threads = (rate_per_s / RATE_PER_THREAD).clamp(0.0, 15.0) as usize + 1;
        Self { terms, threads: (0..threads).map(signer).collect() }
    }

    /// One transfer for each payment, in order.
    pub fn sign(&mut self, payments: &[Payment]) -> Vec<Transfer> {
        let terms = &self.terms;
        let shares = payments.chunks(payments.len().div_ceil(self.threads.len()).max(1));
        thread::scope(|scope| {
            let work = self.threads.iter_mut().zip(shares).map(|(signer, share)| {
                scope.spawn(|| share.iter().map(|one| signer.sign(terms, one)).collect::<Vec<_>>())
            });
            let threads: Vec<_> = work.collect();
            threads.into_iter().flat_map(|one| one.join().expect("signing cannot fail")).collect()
        })
    }
}

impl Signer {
    fn sign(&mut self, terms: &Terms, payment: &Payment) -> Transfer {
        let wallet = |index: u32| WalletId(terms.keyring.public_keys()[index as usize]);
        let mut memo = vec![0; payment.memo_bytes.into()];
        self.random.fill_bytes(&mut memo);
        let order = TransferOrder {
            network: terms.network,
            payee: wallet(payment.to),
            currency: Currency::USD,
            amount: payment.amount,
            reference: Reference(self.random.random()),
            deadline: terms.start + Duration::from_micros(payment.at_us) + terms.lifetime,
            memo,
        };
        let bytes = order.signed_bytes(wallet(payment.from)).expect("scenarios bound the memo");
        let signature = terms.keyring.sign(payment.from, &bytes, &mut self.nonces);
        Transfer::assemble(bytes, &signature).expect("an order and a signature make a transfer")
    }
}
