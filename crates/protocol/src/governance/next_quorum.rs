//! Which of the present members a pending amendment's committee counts on (C10, G9).

use super::state::Governance;
use crate::{SignerSet, ValidatorIndex};

/// What the next committee needs of the present members. The default needs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NextQuorum {
    /// Those who keep their seats, by their present indices, but for those that it goes without.
    pub members: SignerSet,
    /// Those of them that have declared themselves ready, so that it would not wait for them.
    pub ready: SignerSet,
    /// How many of them make a quorum, together with the newcomers.
    pub needed: usize,
}

impl NextQuorum {
    /// Whether the next committee has a quorum, if only these of the present members take part.
    pub fn is_met_by(&self, present: &SignerSet) -> bool {
        self.members.iter().filter(|&it| present.contains(it)).count() >= self.needed
    }
}

impl Governance {
    /// What the committee of the pending amendment needs, if there is one.
    pub fn next_quorum(&self) -> NextQuorum {
        let Some(pending) = &self.amendment else { return NextQuorum::default() };
        let mut quorum = NextQuorum { needed: pending.next.quorum(), ..NextQuorum::default() };
        for member in &pending.next.validators {
            let is_ready = pending.ready.contains_key(&member.governance_key);
            if !is_ready && pending.excused.contains(&member.governance_key) {
                continue;
            }
            let mut present = (0..).map(ValidatorIndex).zip(&self.configuration.validators);
            let Some((index, _)) = present.find(|(_, it)| it.link_key == member.link_key) else {
                quorum.needed = quorum.needed.saturating_sub(1);
                continue;
            };
            quorum.members.insert(index);
            if is_ready {
                quorum.ready.insert(index);
            }
        }
        quorum
    }
}
