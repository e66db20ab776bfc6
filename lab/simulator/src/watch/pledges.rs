//! Who has signed for which batch, until that batch is committed or expires.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_dissemination::Message;
use tidewater_protocol::{
    BatchDigest, BatchHeader, Block, Committee, Parameters, SignerSet, Timestamp, ValidatorIndex,
};
use tidewater_storage::Store;

#[derive(Default)]
pub struct Pledges {
    open: BTreeMap<BatchDigest, (BatchHeader, SignerSet)>,
    committed: BTreeSet<BatchDigest>,
    committed_until: Timestamp,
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
                if is_new { holds(store, share.digest) } else { Ok(()) }
            }),
            _ => Ok(()),
        }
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

    pub fn are_kept(&self, validator: ValidatorIndex, store: &Store) -> Result<(), String> {
        let is_owed = |header: &BatchHeader, signers: &SignerSet| {
            signers.contains(validator) && header.expiry >= self.committed_until
        };
        let mut owed = self.open.iter().filter(|(_, (header, signers))| is_owed(header, signers));
        owed.try_for_each(|(digest, _)| holds(store, *digest))
    }

    pub fn over_quota(&mut self, parameters: &Parameters) -> Vec<(ValidatorIndex, String)> {
        self.open.retain(|_, (header, _)| header.expiry >= self.committed_until);
        let mut by_author = BTreeMap::<ValidatorIndex, Vec<&(BatchHeader, SignerSet)>>::new();
        self.open.values().for_each(|open| by_author.entry(open.0.author).or_default().push(open));
        let exceeds = |batches: &mut dyn Iterator<Item = &&(BatchHeader, SignerSet)>| {
            let add = |(count, bytes), open: &&(BatchHeader, _)| {
                (count + 1, bytes + u64::from(open.0.size_bytes))
            };
            let (count, bytes) = batches.fold((0, 0), add);
            count > parameters.author_window_batches || bytes > parameters.author_window_bytes
        };
        by_author.retain(|_, batches| exceeds(&mut batches.iter()));
        let mut found = Vec::new();
        for (author, batches) in by_author {
            let signers: SignerSet = batches.iter().flat_map(|open| open.1.iter()).collect();
            for signer in signers.iter() {
                if exceeds(&mut batches.iter().filter(|open| open.1.contains(signer))) {
                    found.push((signer, format!("signed more than the window of author {author}")));
                }
            }
        }
        found
    }
}

fn holds(store: &Store, digest: BatchDigest) -> Result<(), String> {
    match store.has_batch(digest) {
        Ok(false) => Err(format!("signed for batch {digest:?} and does not have it on disk")),
        Ok(true) | Err(_) => Ok(()),
    }
}
