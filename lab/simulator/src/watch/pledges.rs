//! Who has vouched for which batch, until that batch is committed or expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_dissemination::Message;
use tidewater_protocol::{
    BatchDigest, BatchHeader, Block, Bundle, BundleDigest, Committee, Parameters, SignerSet,
    StorageStatement, Timestamp, ValidatorIndex,
};
use tidewater_storage::Store;

/// A validator that lags grants one more window for each such stretch of its lag (D6).
const LAG_PER_WINDOW_S: u64 = 3;
const MOST_WINDOWS: u64 = 40;

#[derive(Default)]
pub struct Pledges {
    open: BTreeMap<BatchDigest, Pledge>,
    bundles: BTreeMap<BundleDigest, Bundle>,
    /// Those open batches that a block has been proposed with. They wait for no quota (D6).
    proposed: BTreeSet<BatchDigest>,
    /// Those who signed for them only after that, or after they had built such a block themselves.
    uncharged: BTreeSet<(BatchDigest, ValidatorIndex)>,
    committed: BTreeSet<BatchDigest>,
    committed_until: Timestamp,
    allowances: Allowances,
}

struct Pledge {
    header: BatchHeader,
    signers: SignerSet,
    /// The [`Allowances::moment`] of its first push.
    pushed_at: usize,
}

/// How many windows each validator has been entitled to grant, and when.
#[derive(Default)]
struct Allowances {
    /// How many changes there have been, which orders them among the pushes.
    moment: usize,
    changes: BTreeMap<ValidatorIndex, Vec<(usize, u64)>>,
}

impl Allowances {
    fn on_lag(&mut self, validator: ValidatorIndex, lag: Duration) {
        let windows = (1 + lag.as_secs() / LAG_PER_WINDOW_S).min(MOST_WINDOWS);
        let changes = self.changes.entry(validator).or_default();
        if changes.last().map_or(1, |&(_, last)| last) != windows {
            self.moment += 1;
            changes.push((self.moment, windows));
        }
    }

    /// A lag that had ended by `moment` excuses nothing that was pushed after it.
    fn most_since(&self, validator: ValidatorIndex, moment: usize) -> u64 {
        let changes = self.changes.get(&validator).map_or(&[][..], Vec::as_slice);
        let in_force = changes.partition_point(|&(at, _)| at <= moment).saturating_sub(1);
        changes[in_force..].iter().map(|&(_, windows)| windows).max().unwrap_or(1)
    }
}

impl Pledges {
    /// No block of the epoch can order a batch that had expired before its root.
    pub fn new(committee: &Committee) -> Self {
        Self { committed_until: committee.root_timestamp(), ..Self::default() }
    }

    pub fn on_send(
        &mut self,
        sender: ValidatorIndex,
        message: &Message,
        store: &Store,
    ) -> Result<(), String> {
        match message {
            Message::Push(batch) if !self.committed.contains(&batch.digest()) => {
                let (header, pushed_at) = (*batch.header(), self.allowances.moment);
                let pledge = Pledge { header, signers: SignerSet::default(), pushed_at };
                self.open.entry(batch.digest()).or_insert(pledge);
                Ok(())
            }
            Message::Bundle(bundle) => {
                self.bundles.insert(bundle.digest(), bundle.clone());
                Ok(())
            }
            Message::Share(share) => {
                let bundle = self.bundles.get(&share.digest);
                let headers = bundle.map(|it| it.batches.clone()).unwrap_or_default();
                headers.iter().try_for_each(|header| self.pledge(sender, header.digest(), store))
            }
            _ => Ok(()),
        }
    }

    pub fn on_statement(
        &mut self,
        sender: ValidatorIndex,
        statement: &StorageStatement,
        store: &Store,
    ) -> Result<(), String> {
        statement.rows.iter().flat_map(|row| &row.batches).try_for_each(|hash| {
            let mut first = BatchDigest::MIN;
            first.0[..hash.0.len()].copy_from_slice(&hash.0);
            match self.open.range(first..).next().filter(|(digest, _)| digest.hash() == *hash) {
                Some((&digest, _)) => self.pledge(sender, digest, store),
                None => Ok(()),
            }
        })
    }

    fn pledge(
        &mut self,
        sender: ValidatorIndex,
        digest: BatchDigest,
        store: &Store,
    ) -> Result<(), String> {
        let until = self.committed_until;
        let open = self.open.get_mut(&digest).filter(|open| open.header.expiry >= until);
        let is_new = open.is_some_and(|open| open.signers.insert(sender));
        if is_new && self.proposed.contains(&digest) {
            self.uncharged.insert((digest, sender));
        }
        if is_new { holds(store, digest) } else { Ok(()) }
    }

    /// A liar's proposal excuses no batch if it has forged a proof.
    pub fn on_proposed(&mut self, block: &Block, committee: &Committee) {
        if block.check_proofs(committee).is_ok() {
            self.proposed.extend(block.batches().iter().map(BatchHeader::digest));
        }
    }

    /// A block that is never sent shows its proofs only to the leader that has built it.
    pub fn on_built(&mut self, leader: ValidatorIndex, block: &Block, committee: &Committee) {
        let is_unsigned = |digest: &BatchDigest| {
            self.open.get(digest).is_some_and(|it| !it.signers.contains(leader))
        };
        let unsigned =
            Vec::from_iter(block.batches().iter().map(BatchHeader::digest).filter(is_unsigned));
        if !unsigned.is_empty() && block.check_proofs(committee).is_ok() {
            self.uncharged.extend(unsigned.into_iter().map(|digest| (digest, leader)));
        }
    }

    /// Closes the pledges that a block settles, and checks that it was entitled to name them.
    pub fn on_committed(&mut self, block: &Block, committee: &Committee) -> Result<(), String> {
        self.committed_until = block.timestamp();
        block.check_proofs(committee).map_err(|error| format!("committed a bad proof: {error}"))?;
        block.batches().iter().enumerate().try_for_each(|(index, header)| {
            let digest = header.digest();
            self.open.remove(&digest);
            let is_sound = self.committed.insert(digest)
                && header.epoch == committee.epoch()
                && header.is_in_force_at(block.timestamp())
                && block.holders(index).len() > 2 * committee.max_faulty();
            let complaint = || format!("committed {digest:?} twice, late or uncertified");
            is_sound.then_some(()).ok_or_else(complaint)
        })
    }

    pub fn on_lag(&mut self, validator: ValidatorIndex, lag: Duration) {
        self.allowances.on_lag(validator, lag);
    }

    pub fn forget(&mut self, validator: ValidatorIndex) {
        for pledge in self.open.values_mut() {
            pledge.signers.remove(validator);
        }
    }

    pub fn are_kept(&self, validator: ValidatorIndex, store: &Store) -> Result<(), String> {
        let is_owed = |Pledge { header, signers, .. }: &Pledge| {
            signers.contains(validator) && header.expiry >= self.committed_until
        };
        let mut owed = self.open.iter().filter(|(_, pledge)| is_owed(pledge));
        owed.try_for_each(|(digest, _)| holds(store, *digest))
    }

    pub fn over_quota(&mut self, parameters: &Parameters) -> Vec<(ValidatorIndex, String)> {
        self.open.retain(|_, pledge| pledge.header.expiry >= self.committed_until);
        self.bundles.retain(|_, bundle| bundle.expiry() >= self.committed_until);
        self.proposed.retain(|digest| self.open.contains_key(digest));
        self.uncharged.retain(|(digest, _)| self.open.contains_key(digest));
        let mut usage = BTreeMap::<(ValidatorIndex, ValidatorIndex), (u64, u64, usize)>::new();
        for (&digest, Pledge { header, signers, pushed_at }) in &self.open {
            for signer in signers.iter().filter(|&it| !self.uncharged.contains(&(digest, it))) {
                let (batches, bytes, since) =
                    usage.entry((signer, header.author)).or_insert((0, 0, *pushed_at));
                *since = *pushed_at.min(since);
                (*batches, *bytes) = (*batches + 1, *bytes + u64::from(header.size_bytes));
            }
        }
        let excess = |((signer, author), (batches, bytes, since))| {
            let windows = self.allowances.most_since(signer, since);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_excuses_only_what_was_pushed_before_it_ended() {
        let (mut allowances, laggard) = (Allowances::default(), ValidatorIndex(1));
        let moments = [0, 7, 1, 3_600, 4, 0].map(|lag_s| {
            allowances.on_lag(laggard, Duration::from_secs(lag_s));
            allowances.moment
        });
        assert_eq!(moments.map(|it| allowances.most_since(laggard, it)), [40, 40, 40, 40, 2, 1]);
        assert_eq!(allowances.most_since(ValidatorIndex(0), 0), 1);
    }
}
