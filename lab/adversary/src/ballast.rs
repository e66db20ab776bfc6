//! Valid transfers that nobody wants, for filling batches and parcels.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::{Reference, Transfer, TransferOrder, WalletId};

use crate::liar::Liar;

/// The transfers are valid in a batch that is dated this far back.
pub(crate) const MOST_BACKDATED: Duration = Duration::from_millis(100);

/// A stock of transfers of one size. Repeats cost the victims as much to carry, check and store as
/// fresh ones do, and spare the liar the signing.
pub(crate) struct Ballast {
    transfer_bytes: usize,
    stock: VecDeque<Transfer>,
}

impl Ballast {
    pub fn of(transfer_bytes: usize) -> Self {
        Self { transfer_bytes, stock: VecDeque::new() }
    }

    /// As many transfers as fit in `size_bytes`, the first `fresh_count` of them never used before.
    pub fn take(
        &mut self,
        liar: &mut Liar,
        size_bytes: usize,
        fresh_count: usize,
    ) -> impl Iterator<Item = &Transfer> + use<'_> {
        let count = size_bytes / self.transfer_bytes;
        let reused_count = count.saturating_sub(fresh_count).min(self.stock.len());
        let kept_count = self.stock.len().max(count);
        for _ in reused_count..count {
            self.stock.push_front(self.sign(liar));
        }
        self.stock.truncate(kept_count);
        self.stock.iter().take(count)
    }

    fn sign(&self, liar: &mut Liar) -> Transfer {
        let mut memo = vec![0; self.transfer_bytes - Transfer::MIN_BYTES];
        liar.random.fill(&mut memo[..]);
        let committee = &liar.kit.committee;
        (liar.kit.sign_transfer)(&TransferOrder {
            network: committee.network(),
            payee: WalletId(liar.random.random()),
            currency: committee.currencies()[0].currency,
            amount: 1,
            reference: Reference(liar.random.random()),
            deadline: liar.now - MOST_BACKDATED + committee.parameters().max_deadline_ahead(),
            memo,
        })
    }
}
