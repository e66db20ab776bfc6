//! Writing many statements into a block in few bytes, whatever liars have put into them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    BatchHeader, Committee, Digest, Sheet, SheetRow, SignerSet, Statement, Statements,
    ValidatorIndex,
};

use crate::job::Digested;

/// One author's batches that a block may order.
pub(super) struct Wanted {
    pub batches: Vec<(Digest, BatchHeader)>,
    /// Those, and the others that an honest signer is likely to name.
    pub known: BTreeSet<Digest>,
}

/// One row, and all who have signed it.
struct Shared<'a> {
    batches: &'a [Digest],
    signers: SignerSet,
}

impl Shared<'_> {
    fn names(&self, hash: &Digest) -> bool {
        self.batches.binary_search(hash).is_ok()
    }
}

/// One author's different rows, by digest.
type Rows<'a> = BTreeMap<Digest, Shared<'a>>;

/// Orders all that the statements certify, or else the batches of as many authors as fit. Room is
/// made by folding sheets, and by leaving out the signers that share the fewest rows with others.
pub(super) fn pack(
    statements: &BTreeMap<ValidatorIndex, Digested>,
    wanted: &BTreeMap<ValidatorIndex, Wanted>,
    committee: &Committee,
) -> Statements {
    let mut chosen: Vec<_> = statements.keys().copied().collect();
    let mut best = Statements::default();
    while chosen.len() >= committee.quorum() && !wanted.is_empty() {
        let mut authors = BTreeMap::<_, Rows>::new();
        for &signer in &chosen {
            for (digest, row) in statements[&signer].rows() {
                let new = || Shared { batches: &row.batches, signers: SignerSet::default() };
                let rows = authors.entry(row.author).or_default();
                rows.entry(digest).or_insert_with(new).signers.insert(signer);
            }
        }
        let open =
            |(author, rows)| Some((author, Opening::of(rows, wanted.get(author)?, committee)?));
        let openings: BTreeMap<_, _> = authors.iter().filter_map(open).collect();
        // Liars can look as ordinary as the honest, so fewer signers may order less.
        if openings.len() <= served_count(&best) {
            break;
        }
        let packed = write(&authors, &openings, statements, committee);
        if served_count(&packed) == openings.len() {
            return packed;
        }
        best = std::cmp::max_by_key(packed, best, served_count);
        chosen.sort_by_cached_key(|signer| {
            let sharers = |(digest, row): (Digest, &tidewater_protocol::Row)| {
                authors[&row.author][&digest].signers.len()
            };
            statements[signer].rows().map(|row| committee.size() / sharers(row)).sum::<usize>()
        });
        // Half of those that can be spared go at once, so that liars cost few attempts.
        chosen.truncate(chosen.len() - 1 - (chosen.len() - committee.quorum()) / 2);
    }
    best
}

/// How many authors have batches ordered.
fn served_count(statements: &Statements) -> usize {
    statements.sheets.iter().filter(|sheet| !sheet.ordered.is_empty()).count()
}

/// The part of a sheet that orders batches.
#[derive(Default)]
struct Opening {
    ordered: Vec<BatchHeader>,
    /// Their hashes, and then those of the other batches in the open rows.
    names: Vec<Digest>,
    /// The digests of those rows, and who has signed any of them.
    open: BTreeSet<Digest>,
    signers: SignerSet,
}

impl Opening {
    /// Opens the rows that certify batches, if any do. A row that names unknown batches may be a
    /// liar's, so it is opened last, and only if it is needed.
    fn of(rows: &Rows, wanted: &Wanted, committee: &Committee) -> Option<Self> {
        let mut reachable = Holders::new(&wanted.batches);
        rows.values().for_each(|row| reachable.add(row));
        let within_reach = Vec::from_iter(reachable.certified(committee));
        let unknown_count =
            |row: &Shared| row.batches.iter().filter(|it| !wanted.known.contains(it)).count();
        let mut useful: Vec<_> = (rows.iter())
            .filter(|(_, row)| within_reach.iter().any(|(hash, _)| row.names(hash)))
            .map(|(digest, row)| (unknown_count(row), digest, row))
            .collect();
        useful.sort_by_key(|&(unknown_count, ..)| unknown_count);

        let (mut open, mut named) = (BTreeSet::new(), BTreeSet::<&Digest>::new());
        let mut signers = SignerSet::default();
        let mut holders = Holders::new(&within_reach);
        for (unknown_count, digest, row) in useful {
            if unknown_count > 0 && holders.certified(committee).count() == within_reach.len() {
                break;
            }
            let new: Vec<_> = row.batches.iter().filter(|hash| !named.contains(hash)).collect();
            if named.len() + new.len() <= Sheet::MAX_BATCHES {
                named.extend(new);
                holders.add(row);
                open.insert(*digest);
                signers.insert_all(&row.signers);
            }
        }
        let (mut names, ordered): (Vec<_>, Vec<_>) = holders.certified(committee).unzip();
        named.retain(|hash| !names.contains(hash));
        names.extend(named);
        (!ordered.is_empty()).then_some(Self { ordered, names, open, signers })
    }

    /// The sheet for the statements of `signers`, with the commonest rows first. Other rows are
    /// folded, unless they are shorter open.
    fn sheet(&self, rows: &Rows, signers: &SignerSet) -> Sheet {
        let signed = |(&digest, row): (&Digest, &Shared)| {
            let sharers: SignerSet =
                row.signers.iter().filter(|&it| signers.contains(it)).collect();
            (!sharers.is_empty()).then_some((sharers, digest))
        };
        let mut signed: Vec<_> = rows.iter().filter_map(signed).collect();
        signed.sort_by_cached_key(|(sharers, _)| Reverse(sharers.len()));
        let mut names = self.names.clone();
        let unopened = signed.iter().filter(|(_, digest)| !self.open.contains(digest));
        name_what_pays(&mut names, unopened.map(|(_, digest)| rows[digest].batches));
        let places: BTreeMap<_, _> = names.iter().zip(0..u64::BITS).collect();
        let write = |(sharers, digest): (SignerSet, Digest)| {
            let bits = rows[&digest].batches.iter().map(|it| Some(1 << places.get(it)?));
            (sharers, bits.sum::<Option<_>>().map_or(SheetRow::Folded(digest), SheetRow::Open))
        };
        let (ordered, rows) = (self.ordered.clone(), signed.into_iter().map(write).collect());
        Sheet { others: names[ordered.len()..].to_vec(), ordered, rows }
    }
}

/// A folded row takes as many bytes as a batch's hash, and honest signers make many rows of a few
/// batches. So this adds the batches of the first of `rows`, as far as that saves the most.
fn name_what_pays<'a>(names: &mut Vec<Digest>, rows: impl Iterator<Item = &'a [Digest]>) {
    let (mut best_count, mut best_opened) = (names.len(), 0);
    for (row, opened) in rows.zip(1..) {
        let new: Vec<_> = row.iter().filter(|hash| !names.contains(hash)).collect();
        if names.len() + new.len() > Sheet::MAX_BATCHES {
            break;
        }
        names.extend(new);
        if names.len() - best_count < opened - best_opened {
            (best_count, best_opened) = (names.len(), opened);
        }
    }
    names.truncate(best_count);
}

/// Who has vouched for each of some batches, in the rows so far.
struct Holders<'a>(Vec<(&'a (Digest, BatchHeader), SignerSet)>);

impl<'a> Holders<'a> {
    fn new(batches: &'a [(Digest, BatchHeader)]) -> Self {
        Self(batches.iter().map(|batch| (batch, SignerSet::default())).collect())
    }

    fn add(&mut self, row: &Shared) {
        let named = self.0.iter_mut().filter(|((hash, _), _)| row.names(hash));
        named.for_each(|(_, holders)| holders.insert_all(&row.signers));
    }

    fn certified(&self, committee: &Committee) -> impl Iterator<Item = (Digest, BatchHeader)> {
        let sound = self.0.iter().filter(|((_, it), set)| it.check_signers(set, committee).is_ok());
        sound.map(|(batch, _)| **batch)
    }
}

/// Writes the statements that have an open row. While they are too large, it folds the sheet that
/// saves the most.
fn write(
    authors: &BTreeMap<ValidatorIndex, Rows>,
    openings: &BTreeMap<&ValidatorIndex, Opening>,
    statements: &BTreeMap<ValidatorIndex, Digested>,
    committee: &Committee,
) -> Statements {
    let (mut signers, shut) = (SignerSet::default(), Opening::default());
    openings.values().for_each(|opening| signers.insert_all(&opening.signers));
    let sheet =
        |(author, rows)| (openings.get(author).unwrap_or(&shut).sheet(rows, &signers), rows);
    let (sheets, rows): (Vec<_>, Vec<_>) =
        authors.iter().map(sheet).filter(|(sheet, _)| !sheet.rows.is_empty()).unzip();
    let signatures = signers.iter().map(|signer| statements[&signer].signature()).collect();
    let mut packed = Statements { signers, signatures, sheets };
    let mut excess = packed.size().saturating_sub(Statements::max_bytes(committee));
    if excess == 0 {
        return packed;
    }
    let mut folds = Vec::new();
    for (sheet, rows) in packed.sheets.iter_mut().zip(rows) {
        let folded = shut.sheet(rows, &packed.signers);
        let saving =
            sheet.encoded_size(&packed.signers).checked_sub(folded.encoded_size(&packed.signers));
        folds.extend(saving.map(|saving| (saving, sheet, folded)));
    }
    folds.sort_by_key(|&(saving, ..)| Reverse(saving));
    for (saving, sheet, folded) in folds {
        (*sheet, excess) = (folded, excess.saturating_sub(saving));
        if excess == 0 {
            break;
        }
    }
    if packed.fit(committee) { packed } else { Statements::default() }
}
