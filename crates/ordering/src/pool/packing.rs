//! Writing many statements into a block in few bytes, whatever liars have put into them.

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

/// One author's different rows, by digest.
type Rows<'a> = BTreeMap<Digest, Shared<'a>>;

/// Orders all that the statements certify. If they are too large for a block, those that share
/// the fewest rows with others are left out.
pub(super) fn pack(
    statements: &BTreeMap<ValidatorIndex, Digested>,
    wanted: &BTreeMap<ValidatorIndex, Wanted>,
    committee: &Committee,
) -> Statements {
    let mut chosen: Vec<_> = statements.keys().copied().collect();
    while chosen.len() >= committee.quorum() && !wanted.is_empty() {
        let mut authors = BTreeMap::<_, Rows>::new();
        for &signer in &chosen {
            for (digest, row) in statements[&signer].rows() {
                let new = || Shared { batches: &row.batches, signers: SignerSet::default() };
                let rows = authors.entry(row.author).or_default();
                rows.entry(digest).or_insert_with(new).signers.insert(signer);
            }
        }
        let sheets =
            authors.iter().map(|(author, rows)| sheet(rows, wanted.get(author), committee));
        let packed = without_idle_signers(sheets.collect(), statements);
        if packed.fit(committee) {
            return packed;
        }
        chosen.sort_by_cached_key(|signer| {
            let sharers = |(digest, row): (Digest, &tidewater_protocol::Row)| {
                authors[&row.author][&digest].signers.len()
            };
            statements[signer].rows().map(|row| committee.size() / sharers(row)).sum::<usize>()
        });
        // Half of those that can be spared go at once, so that liars cost few attempts.
        chosen.truncate(chosen.len() - 1 - (chosen.len() - committee.quorum()) / 2);
    }
    Statements::default()
}

/// Opens the rows that certify batches, and folds the rest. A row that names unknown batches may be
/// a liar's, so it is opened last, and only if it is needed.
fn sheet(rows: &Rows, wanted: Option<&Wanted>, committee: &Committee) -> Sheet {
    let certified = |rows: &[&Shared]| -> Vec<(Digest, BatchHeader)> {
        let is_certified = |(hash, header): &&(Digest, BatchHeader)| {
            let mut holders = SignerSet::default();
            let naming = rows.iter().filter(|row| row.batches.contains(hash));
            naming.for_each(|row| holders.insert_all(&row.signers));
            header.check_signers(&holders, committee).is_ok()
        };
        wanted.iter().flat_map(|it| &it.batches).filter(is_certified).copied().collect()
    };
    let is_known = |hash: &&Digest| wanted.is_some_and(|it| it.known.contains(hash));
    let unknown_count = |row: &Shared| row.batches.iter().filter(|it| !is_known(it)).count();

    let mut useful: Vec<_> = rows.values().collect();
    let within_reach = certified(&useful);
    useful.retain(|row| within_reach.iter().any(|(hash, _)| row.batches.contains(hash)));
    useful.sort_by_cached_key(|row| unknown_count(row));
    let (mut open, mut named) = (Vec::new(), BTreeSet::new());
    for row in useful {
        if unknown_count(row) > 0 && certified(&open).len() == within_reach.len() {
            break;
        }
        let new_count = row.batches.iter().filter(|hash| !named.contains(*hash)).count();
        if named.len() + new_count <= Sheet::MAX_BATCHES {
            named.extend(row.batches);
            open.push(row);
        }
    }
    let (mut table, ordered): (Vec<_>, Vec<_>) = certified(&open).into_iter().unzip();
    if ordered.is_empty() {
        (open, named) = Default::default();
    }
    let others: Vec<Digest> = named.into_iter().filter(|hash| !table.contains(hash)).collect();
    table.extend(&others);
    let write = |(&digest, row): (&Digest, &Shared)| {
        let places = (0..).zip(&table).filter(|(_, hash)| row.batches.contains(hash));
        let bits = places.fold(0, |bits, (place, _)| bits | 1 << place);
        let is_open = open.iter().any(|it| it.signers == row.signers);
        (row.signers.clone(), if is_open { SheetRow::Open(bits) } else { SheetRow::Folded(digest) })
    };
    Sheet { ordered, others, rows: rows.iter().map(write).collect() }
}

/// Keeps only the statements that have an open row.
fn without_idle_signers(
    mut sheets: Vec<Sheet>,
    statements: &BTreeMap<ValidatorIndex, Digested>,
) -> Statements {
    let mut signers = SignerSet::default();
    let rows = sheets.iter().flat_map(|sheet| &sheet.rows);
    rows.filter(|(_, row)| matches!(row, SheetRow::Open(_)))
        .for_each(|it| signers.insert_all(&it.0));
    if signers.len() < statements.len() {
        for Sheet { rows, .. } in &mut sheets {
            for (sharers, _) in rows.iter_mut() {
                *sharers = sharers.iter().filter(|&it| signers.contains(it)).collect();
            }
            rows.retain(|(sharers, _)| !sharers.is_empty());
        }
        sheets.retain(|sheet| !sheet.rows.is_empty());
    }
    let signatures = signers.iter().map(|signer| statements[&signer].signature()).collect();
    Statements { signers, signatures, sheets }
}
