//! The references that wallets have lately paid, so that rival outboxes cannot both pay one (E22).
//!
//! An outbox learns of older payments from its wallet's statement. So a claim has to last only as
//! long as an order can live that was made without knowing of it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tidewater_protocol::{Digest, Reference, Timestamp, WalletId};

use crate::Fingerprint;
use crate::table::{Row, RowNumber, Table};

/// Claims that end within this time share a table, which is dropped whole. A longer time would keep
/// ended claims in memory, and a shorter one would make more tables to search.
const GENERATION_MICROSECONDS: u64 = 15_000_000;

/// When the claims of one block hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Term {
    /// The block's time, which no other block has.
    pub start: Timestamp,
    /// The latest block time at which they hold.
    pub end: Timestamp,
}

/// Claims of one block, each as the fingerprint of a wallet and a reference.
pub(crate) type Claims = (Term, Vec<Fingerprint>);
/// A generation, and a row in it.
pub(crate) type ClaimCursor = (u64, RowNumber);

#[derive(Clone, Copy)]
struct Claim(Fingerprint);

impl Row for Claim {
    type Key = Fingerprint;

    fn key(&self) -> &Fingerprint {
        &self.0
    }
}

#[derive(Clone, Default)]
struct Generation {
    /// In the order of the log.
    claims: Table<Claim, 16>,
    /// Each block's term, and the row after its last claim.
    terms: Vec<(Term, RowNumber)>,
}

impl Generation {
    /// The terms from that of `row` on.
    fn terms_from(&self, row: RowNumber) -> &[(Term, RowNumber)] {
        &self.terms[self.terms.partition_point(|&(_, end)| end <= row)..]
    }
}

#[derive(Clone, Default)]
pub(crate) struct References {
    generations: BTreeMap<u64, Generation>,
    /// No group key's claim holds after this. It may be too late, since it only spares searches.
    groups_end: Option<Timestamp>,
}

impl References {
    /// From claims in the order of the log.
    pub fn of(claims: Vec<Claims>) -> Self {
        let groups_end = claims.iter().map(|(term, _)| term.end).max();
        let mut sorted = BTreeMap::<u64, Vec<Claims>>::new();
        claims
            .into_iter()
            .for_each(|it| sorted.entry(generation_of(it.0.end)).or_default().push(it));
        let index = |(_, claims): (u64, Vec<Claims>)| {
            let mut one = Self::default();
            claims.iter().for_each(|(term, fingerprints)| one.add(*term, fingerprints));
            one.generations
        };
        Self { generations: sorted.into_par_iter().flat_map_iter(index).collect(), groups_end }
    }

    pub fn is_claimed(&self, fingerprint: &Fingerprint, now: Timestamp) -> bool {
        // A claim outlasts a generation's span, so no generation holds a fingerprint twice.
        self.generations.range(generation_of(now)..).any(|(_, generation)| {
            let row = generation.claims.find(fingerprint, |_| true);
            row.is_some_and(|row| now <= generation.terms_from(row)[0].0.end)
        })
    }

    /// Whether a group key holds a claim on this reference (E32).
    #[inline]
    pub fn has_group_claim(&self, key: WalletId, reference: Reference, now: Timestamp) -> bool {
        Some(now) <= self.groups_end && self.is_claimed(&group_claim(key, reference), now)
    }

    /// Must come with each group key's claim that ends then.
    pub fn note_group_claim(&mut self, end: Timestamp) {
        self.groups_end = self.groups_end.max(Some(end));
    }

    pub fn add(&mut self, term: Term, fingerprints: &[Fingerprint]) {
        let Generation { claims, terms } =
            self.generations.entry(generation_of(term.end)).or_default();
        fingerprints.iter().for_each(|&fingerprint| _ = claims.push(Claim(fingerprint)));
        terms.pop_if(|(last, _)| *last == term);
        terms.push((term, claims.len()));
    }

    /// Takes back the claims of the blocks after this time.
    pub fn undo_after(&mut self, time: Timestamp) {
        self.generations.retain(|_, Generation { claims, terms }| {
            terms.truncate(terms.partition_point(|(term, _)| term.start <= time));
            let kept = terms.last().map_or(0, |&(_, end)| end);
            claims.pop_while(|row, _| row >= kept);
            kept > 0
        });
    }

    /// Forgets the generations that had ended by `time`.
    pub fn drop_before(&mut self, time: Timestamp) {
        self.generations.retain(|&number, _| number >= generation_of(time));
    }

    /// The next claims that were made after `since` and hold at `time`, and the cursor moved past them.
    /// Each claim and each term counts towards the `limit`.
    pub fn page(
        &self,
        cursor: &mut ClaimCursor,
        since: Timestamp,
        time: Timestamp,
        mut limit: RowNumber,
    ) -> Vec<Claims> {
        let ((current, next_row), mut page) = ((*cursor).max((generation_of(time), 0)), Vec::new());
        for (&number, generation) in self.generations.range(current..) {
            let older =
                &generation.terms[..generation.terms.partition_point(|it| it.0.start <= since)];
            let first = older.last().map_or(0, |&(_, end)| end);
            let mut row = if number == current { first.max(next_row) } else { first };
            for &(term, end) in generation.terms_from(row) {
                if term.start > time || limit == 0 {
                    break;
                }
                if term.end < time {
                    row = end;
                    continue;
                }
                let rows = row..end.min(row + limit);
                (row, limit) = (rows.end, limit.saturating_sub(rows.end - rows.start + 1));
                page.push((term, rows.map(|row| generation.claims[row].0).collect()));
                *cursor = (number, row);
            }
        }
        page
    }
}

fn generation_of(end: Timestamp) -> u64 {
    end.0 / GENERATION_MICROSECONDS
}

pub(crate) fn group_claim(key: WalletId, reference: Reference) -> Fingerprint {
    fingerprint("group", &(key, reference))
}

pub(crate) fn fingerprint(kind: &'static str, claimed: &impl BorshSerialize) -> Fingerprint {
    let digest = Digest::of(kind, claimed);
    *digest.0.first_chunk().expect("a digest is longer than a fingerprint")
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: Timestamp = Timestamp(2 * GENERATION_MICROSECONDS - 1);

    #[test]
    fn e22_a_generation_is_dropped_once_all_its_claims_have_ended() {
        let mut references = References::default();
        references.add(Term { start: Timestamp(1), end: END }, &[[1; 16]]);
        references.drop_before(END);
        assert!(references.is_claimed(&[1; 16], END));
        references.drop_before(Timestamp(END.0 + 1));
        assert!(references.generations.is_empty());
    }

    #[test]
    fn e22_pages_of_any_size_hold_each_new_final_claim_once() {
        let term = |block: u8| Term {
            start: Timestamp(block.into()),
            end: Timestamp(END.0 - 1 + u64::from(block)),
        };
        let all = Vec::from_iter((0..20).map(|number| (term(number / 4), [number; 16])));
        let mut references = References::default();
        all.iter().for_each(|&(term, claim)| references.add(term, &[claim]));
        for limit in 1..30 {
            let mut cursor = ClaimCursor::default();
            let pages = std::iter::repeat_with(|| {
                references.page(&mut cursor, Timestamp(0), Timestamp(3), limit)
            });
            let read = pages.take_while(|page| !page.is_empty()).flatten();
            let read = read.flat_map(|(term, claims)| claims.into_iter().map(move |it| (term, it)));
            assert_eq!(Vec::from_iter(read), all[4..16]);
        }
    }
}
