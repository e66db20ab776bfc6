//! Who may connect to a member without being one (H6).

use std::time::Duration;

use tidewater_protocol::{Epoch, Epochs, Member};

use super::Reader;

/// For how long, in the new epoch's block time, those who have left stay connected. They pass the
/// handover on, and their clients get their last receipts.
const LEAVERS_STAY_FOR: Duration = Duration::from_secs(60);

impl Reader {
    /// The guests in the newest of `epochs`: those whom a pending change has invited, and for a
    /// while those who have just left. No link key is listed twice, or is also a member's.
    pub fn guests(&self, epochs: &Epochs) -> Vec<Member> {
        let (committee, governance) = (epochs.newest(), self.governance());
        let mut guests = Vec::new();
        if governance.epoch() == committee.epoch() {
            guests.extend(governance.invited().cloned());
        }
        if self.head().timestamp < committee.root_timestamp() + LEAVERS_STAY_FOR {
            guests.extend(leavers(epochs));
        }
        let members = committee.configuration().validators.iter();
        let mut keys: Vec<_> = members.map(|member| member.link_key).collect();
        guests.retain(|guest| {
            let is_new = !keys.contains(&guest.link_key);
            keys.push(guest.link_key);
            is_new
        });
        guests
    }
}

/// The members of the epoch before the newest that are members no longer.
fn leavers(epochs: &Epochs) -> Vec<Member> {
    let newest = epochs.newest();
    let mut before = match epochs.handovers_after(Epoch(0)) {
        [] => Vec::new(),
        [_] => epochs
            .committee(Epoch(0))
            .map_or(Vec::new(), |it| it.configuration().validators.clone()),
        [.., before, _] => before.statement.configuration.validators.clone(),
    };
    before.retain(|member| newest.configuration().member(member.governance_key).is_none());
    before
}
