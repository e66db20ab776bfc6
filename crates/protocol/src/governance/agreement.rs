//! Putting together what several validators say of the state, when some of them may lie.

use super::state::Governance;
use crate::Member;

impl Governance {
    /// What at least `threshold` of the answers say alike.
    ///
    /// A member can replace its pending key change or its declaration of pieces in every block, so
    /// that no two validators ever give quite the same answer. Each of those is therefore compared by
    /// itself, and is left out if too few agree on it.
    pub fn agreed(answers: &[Self], threshold: usize) -> Option<Self> {
        let without_key_changes = |answer: &Self| {
            let mut rest = answer.clone();
            (rest.key_changes, rest.key_change_counts) = Default::default();
            rest.coding.iter_mut().for_each(|it| it.kept.clear());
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
        let entries = agreed.configuration.validators.iter().chain(agreed.invited());
        let kept = entries.filter_map(|&Member { link_key, .. }| {
            let of = |answer: &Self| answer.coding()?.kept.get(&link_key).copied();
            let all: Vec<_> = alike.iter().filter_map(|(answer, _)| of(answer)).collect();
            vouched(&all, threshold).next().map(|&it| (link_key, it))
        });
        let kept = kept.collect();
        if let Some(coding) = &mut agreed.coding {
            coding.kept = kept;
        }
        Some(agreed)
    }

    /// Greater for a later state.
    fn progress(&self) -> impl Ord + use<> {
        let declarations = self
            .amendment
            .as_ref()
            .map_or((true, None, 0), |it| (false, self.called_at, it.ready.len()));
        (self.epoch(), self.amendment_count, declarations, self.coding().map(|it| it.coded()))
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
