//! Changes of the committee, which are scheduled like faults.
//!
//! The lab knows a member by its number. A founder's is its index in genesis, and newcomers count
//! on from there. A member keeps its number when its keys or its index change.

use crate::{FaultKind, FaultPlan};

/// The least time between two handovers for new keys, in a run that has changes. The usual ten
/// minutes would outlast the run.
pub const KEY_CHANGE_INTERVAL_MS: u32 = 4_000;

/// The number of the member with this name, such as 7 for `bank-7`.
pub fn member_number(name: &str) -> Option<u16> {
    name.rsplit_once('-')?.1.parse().ok()
}

/// Those of `wanted` that one amendment can remove. A quorum of the members must stay and be
/// well, so those that are not well go first, and cost nothing.
pub fn next_leavers(
    wanted: &[u16],
    members: &[u16],
    quorum: usize,
    is_well: impl Fn(u16) -> bool,
) -> Vec<u16> {
    let Some(spare) = members.iter().filter(|&&it| is_well(it)).count().checked_sub(quorum) else {
        return Vec::new();
    };
    let (well, unwell): (Vec<u16>, Vec<u16>) =
        wanted.iter().filter(|it| members.contains(it)).partition(|&&it| is_well(it));
    unwell.into_iter().chain(well.into_iter().take(spare)).collect()
}

impl FaultPlan {
    /// Whether it ends any epoch.
    pub fn has_changes(&self) -> bool {
        self.faults.iter().any(|fault| fault.kind.is_change())
    }

    /// How many newcomers it brings to a network of so many founders.
    pub fn newcomer_count(&self, founders: usize) -> usize {
        use FaultKind::{AddMembers, ReplaceMembers};
        let admitting =
            self.faults.iter().filter(|it| matches!(it.kind, AddMembers | ReplaceMembers));
        admitting.map(|fault| fault.who.resolve(founders, 0, &[]).len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quorum_that_is_well_always_stays() {
        let seven = [0, 1, 2, 3, 4, 5, 6];
        assert_eq!(next_leavers(&seven, &seven, 5, |_| true), [0, 1]);
        assert_eq!(next_leavers(&seven, &seven, 5, |it| it != 4), [4, 0]);
        assert_eq!(next_leavers(&[0, 9], &seven, 5, |it| it < 5), []);
        assert_eq!(next_leavers(&seven, &seven, 5, |it| it < 4), []);
    }
}
