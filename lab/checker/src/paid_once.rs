//! "A key is paid once", judged by the log's own outcomes. It knows no head and no window, and forgets nothing.

use hashbrown::HashSet;
use tidewater_protocol::{Outcome, Reference, WalletId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Entry;

pub(crate) struct UsedKeys {
    claimed: HashSet<(WalletId, Reference)>,
    /// The hashes of the references of transfers without claims. A long run has billions.
    plain: HashSet<u64>,
    /// Of those it keeps only this one of so many parts.
    pub share: (u64, u64),
}

impl Default for UsedKeys {
    fn default() -> Self {
        Self { claimed: HashSet::new(), plain: HashSet::new(), share: (0, 1) }
    }
}

fn hash_of((wallet, key): (WalletId, Reference)) -> u64 {
    xxh3_64_with_seed(&key.0, xxh3_64(&wallet.0))
}

impl UsedKeys {
    /// Notes the keys that an entry uses up. Gives one that it has claimed although it was used already.
    pub fn add(&mut self, entry: &Entry, keeps_rejections: bool) -> Option<(WalletId, Reference)> {
        let &Entry { ref transfer, position, outcome, .. } = entry;
        let is_entered = |wallet| !transfer.book_entries(wallet, position, outcome).is_empty();
        let claimed = Vec::from_iter(transfer.claims().map(|(wallet, claim)| (wallet, claim.key)));
        if claimed.is_empty() {
            let mut payers = Vec::from_iter(transfer.legs().map(|leg| leg.from));
            payers.retain(|&wallet| is_entered(wallet));
            if matches!(outcome, Outcome::Rejected { reason, .. } if reason.is_kept() && keeps_rejections)
            {
                payers.extend(transfer.keeping_accounts().into_iter().map(|(wallet, _)| wallet));
            }
            let (part, parts) = self.share;
            let hashes = payers.into_iter().map(|wallet| hash_of((wallet, transfer.reference())));
            self.plain.extend(hashes.filter(|it| it % parts == part));
        }
        let entered = claimed.into_iter().filter(|&(wallet, _)| is_entered(wallet));
        let mut is_used = |key| !self.claimed.insert(key) || self.plain.contains(&hash_of(key));
        entered.fold(None, |twice, key| is_used(key).then_some(key).or(twice))
    }
}
