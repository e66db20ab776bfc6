//! Who has signed for which batch, until that batch is committed or expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_dissemination::Message;
use tidewater_protocol::{
    BatchDigest, BatchHeader, Block, Committee, Parameters, SignerSet, Timestamp, ValidatorIndex,
};
use tidewater_storage::Store;

/// A validator that lags grants one more window for each such stretch of its lag (D6).
const LAG_PER_WINDOW_S: u64 = 3;

#[derive(Default)]
pub struct Pledges {
    open: BTreeMap<BatchDigest, (BatchHeader, SignerSet)>,
    /// Those open batches that a block has been proposed with. They wait for no quota (D6).
    proposed: BTreeSet<BatchDigest>,
    /// Those who signed for them only after that.
    uncharged: BTreeSet<(BatchDigest, ValidatorIndex)>,
    committed: BTreeSet<BatchDigest>,
    committed_until: Timestamp,
    /// The oldest that a block has been when each validator learnt of its commit.
    greatest_lag: BTreeMap<ValidatorIndex, Duration>,
}

impl Pledges {
    pub fn on_send(
        &mut self,
        sender: ValidatorIndex,
        message: &Message,
        store: &Store,
    ) -> Result<(), String> {
        match message {
            Message::Push(batch) if !self.committed.contains(&batch.digest()) => {
                self.open.entry(batch.digest()).or_insert((*batch.header(), SignerSet::default()));
                Ok(())
            }
            Message::Shares(shares) => shares.iter().try_for_each(|share| {
                let until = self.committed_until;
                let open = self.open.get_mut(&share.digest).filter(|open| open.0.expiry >= until);
                let is_new = open.is_some_and(|(_, signers)| signers.insert(sender));
                if is_new && self.proposed.contains(&share.digest) {
                    self.uncharged.insert((share.digest, sender));
                }
                if is_new { holds(store, share.digest) } else { Ok(()) }
            }),
            _ => Ok(()),
        }
    }

    pub fn on_proposed(&mut self, block: &Block) {
        self.proposed.extend(block.certificates().iter().map(|it| it.statement.digest()));
    }

    /// Closes the pledges that a block settles, and checks that it was entitled to name them.
    pub fn on_committed(&mut self, block: &Block, committee: &Committee) -> Result<(), String> {
        self.committed_until = block.timestamp();
        block.certificates().iter().try_for_each(|certificate| {
            let digest = certificate.statement.digest();
            self.open.remove(&digest);
            let is_sound = self.committed.insert(digest)
                && certificate.statement.is_in_force_at(block.timestamp())
                && certificate.signers.len() > 2 * committee.max_faulty()
                && certificate.check(committee).is_ok();
            let complaint = || format!("committed {digest:?} twice, late or uncertified");
            is_sound.then_some(()).ok_or_else(complaint)
        })
    }

    pub fn on_lag(&mut self, validator: ValidatorIndex, lag: Duration) {
        let greatest = self.greatest_lag.entry(validator).or_default();
        *greatest = lag.max(*greatest);
    }

    pub fn are_kept(&self, validator: ValidatorIndex, store: &Store) -> Result<(), String> {
        let is_owed = |header: &BatchHeader, signers: &SignerSet| {
            signers.contains(validator) && header.expiry >= self.committed_until
        };
        let mut owed = self.open.iter().filter(|(_, (header, signers))| is_owed(header, signers));
        owed.try_for_each(|(digest, _)| holds(store, *digest))
    }

    pub fn over_quota(&mut self, parameters: &Parameters) -> Vec<(ValidatorIndex, String)> {
        self.open.retain(|_, (header, _)| header.expiry >= self.committed_until);
        let mut usage = BTreeMap::<(ValidatorIndex, ValidatorIndex), (u64, u64)>::new();
        self.proposed.retain(|digest| self.open.contains_key(digest));
        self.uncharged.retain(|(digest, _)| self.open.contains_key(digest));
        for (&digest, (header, signers)) in &self.open {
            for signer in signers.iter().filter(|&it| !self.uncharged.contains(&(digest, it))) {
                let (batches, bytes) = usage.entry((signer, header.author)).or_default();
                (*batches, *bytes) = (*batches + 1, *bytes + u64::from(header.size_bytes));
            }
        }
        let excess = |((signer, author), (batches, bytes))| {
            let lag = self.greatest_lag.get(&signer).copied().unwrap_or_default();
            let windows = 1 + lag.as_secs() / LAG_PER_WINDOW_S;
            let is_over = batches > windows * u64::from(parameters.author_window_batches)
                || bytes > windows * parameters.author_window_bytes;
            is_over.then(|| (signer, format!("signed more than the window of author {author}")))
        };
        usage.into_iter().filter_map(excess).collect()
    }
}

fn holds(store: &Store, digest: BatchDigest) -> Result<(), String> {
    match store.has_batch(digest) {
        Ok(false) => Err(format!("signed for batch {digest:?} and does not have it on disk")),
        Ok(true) | Err(_) => Ok(()),
    }
}
