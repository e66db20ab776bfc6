//! "A key is paid once", judged by the log's own outcomes. It knows no head and no window, and forgets nothing.

use hashbrown::HashSet;
use tidewater_protocol::{Outcome, Reference, WalletId};

use crate::Entry;

#[derive(Default)]
pub(crate) struct UsedKeys {
    keys: HashSet<(WalletId, Reference)>,
    /// Whether it leaves out the references of transfers without claims.
    pub has_only_claims: bool,
}

impl UsedKeys {
    /// Notes the keys that an entry uses up. Gives one that it has claimed although it was used already.
    pub fn add(&mut self, entry: &Entry, keeps_rejections: bool) -> Option<(WalletId, Reference)> {
        let &Entry { ref transfer, position, outcome, .. } = entry;
        let is_entered = |wallet| !transfer.book_entries(wallet, position, outcome).is_empty();
        let claimed = Vec::from_iter(transfer.claims().map(|(wallet, claim)| (wallet, claim.key)));
        if claimed.is_empty() && !self.has_only_claims {
            let mut payers = Vec::from_iter(transfer.legs().map(|leg| leg.from));
            payers.retain(|&wallet| is_entered(wallet));
            if matches!(outcome, Outcome::Rejected { reason, .. } if reason.is_kept() && keeps_rejections)
            {
                payers.extend(transfer.keeping_accounts().into_iter().map(|(wallet, _)| wallet));
            }
            self.keys.extend(payers.into_iter().map(|wallet| (wallet, transfer.reference())));
        }
        let entered = claimed.into_iter().filter(|&(wallet, _)| is_entered(wallet));
        entered.fold(None, |twice, key| (!self.keys.insert(key)).then_some(key).or(twice))
    }
}
