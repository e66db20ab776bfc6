//! Putting together what several validators say of the state, when some of them may lie.

use super::state::Governance;

impl Governance {
    /// What at least `threshold` of the answers say alike.
    ///
    /// A member can replace its pending key change in every block, so that no two validators ever
    /// give quite the same answer. Each member's change is therefore compared by itself, and is left
    /// out if too few agree on it.
    pub fn agreed(answers: &[Self], threshold: usize) -> Option<Self> {
        let without_key_changes = |answer: &Self| {
            let mut rest = answer.clone();
            (rest.key_changes, rest.key_change_counts) = Default::default();
            rest
        };
        let rests: Vec<_> = answers.iter().map(without_key_changes).collect();
        let mut agreed = vouched(&rests, threshold).max_by_key(|it| it.progress())?.clone();
        let alike: Vec<_> = answers.iter().zip(&rests).filter(|(_, it)| **it == agreed).collect();
        for member in &agreed.configuration.validators {
            let key = member.governance_key;
            let change_of = |it: &Self| (it.next_sequence(key), it.key_changes.get(&key).cloned());
            let changes: Vec<_> = alike.iter().map(|(answer, _)| change_of(answer)).collect();
            if let Some((count @ 1.., change)) = vouched(&changes, threshold).max_by_key(|it| it.0)
            {
                agreed.key_change_counts.insert(key, *count);
                agreed.key_changes.extend(change.clone().map(|change| (key, change)));
            }
        }
        Some(agreed)
    }

    /// Greater for a later state.
    fn progress(&self) -> impl Ord + use<> {
        let declarations = self.amendment.as_ref().map_or(usize::MAX, |it| it.ready.len());
        (self.epoch(), self.amendment_count, declarations)
    }
}

fn vouched<T: PartialEq>(all: &[T], threshold: usize) -> impl Iterator<Item = &T> {
    let is_first = |place: usize| !all[..place].contains(&all[place]);
    let count = |one: &T| all.iter().filter(|it| *it == one).count();
    (0..all.len())
        .filter(move |&place| is_first(place))
        .map(|place| &all[place])
        .filter(move |it| count(it) >= threshold)
}
