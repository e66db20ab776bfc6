//! Reading a checkpoint on many threads.
//!
//! Every row says when it last changed, so the files can be read in any order: the later row wins.
//! Keys are indexed as they come, so that the disk never waits for that.
//!
//! The ledger gets nothing that a checkpoint of it would leave out, since audits compare ledgers by those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use borsh::BorshDeserialize;
use rayon::prelude::*;
use tidewater_protocol::{Position, Timestamp};

use super::{Changed, Content, Layout, Summary, TableName};
use crate::accounts::{Accounts, List};
use crate::books::{Book, Books};
use crate::controls::{Control, Controls};
use crate::holds::{Hold, Holds};
use crate::recent::RecentBlocks;
use crate::references::{Claims, References, Term};
use crate::rows::{AccountKey, Rows, SLICE_ROWS, SliceMut, Standing};
use crate::seen::{SeenId, SeenIds};
use crate::table::RowNumber;
use crate::window::{self, Window};
use crate::{Bucket, Fingerprint, Ledger, varint};

/// A file does not hold what the layout says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file does not hold what the checkpoint says")]
pub struct Malformed;

/// The tables that are being filled, in parts that are locked one at a time.
struct Tables<'a> {
    accounts: Vec<Mutex<SliceMut<'a>>>,
    list: List<'a>,
    controls: Vec<Mutex<&'a mut [Option<Control>]>>,
    holds: Vec<Mutex<&'a mut [Option<Hold>]>>,
    books: Vec<Mutex<&'a mut [Option<Book>]>>,
    now: Timestamp,
    next_position: Position,
}

/// What a file holds that has to be indexed in the order of the log.
#[derive(Default)]
struct Ordered {
    ids: Vec<(Bucket, Vec<SeenId>)>,
    claims: Vec<Claims>,
    window: Vec<window::Rows>,
}

impl Ledger {
    /// The ledger of a checkpoint. `read` is called for each file, on the threads of rayon's pool.
    pub fn load<F: Sync, B: AsRef<[u8]>, E: From<Malformed> + Send>(
        layout: &Layout<F>,
        read: impl Fn(&F) -> Result<B, E> + Sync,
    ) -> Result<Self, E> {
        let Summary { head, governance, cuts, opening_count } = layout.summary.clone();
        has_each_key_once(layout).then_some(()).ok_or(Malformed)?;
        let rows = Rows::zeroed(layout.rolls.accounts.len);
        let mut controls = vec![None; layout.rolls.controls.len as usize];
        let mut holds = vec![None; layout.rolls.holds.len as usize];
        let mut books = vec![None; layout.rolls.books.len as usize];
        let currencies = &governance.configuration().currencies;
        let (accounts, ordered) = Accounts::build(rows, opening_count, currencies, |rows, list| {
            let tables = Tables {
                accounts: rows.slices_mut().map(Mutex::new).collect(),
                list,
                controls: controls.chunks_mut(SLICE_ROWS).map(Mutex::new).collect(),
                holds: holds.chunks_mut(SLICE_ROWS).map(Mutex::new).collect(),
                books: books.chunks_mut(SLICE_ROWS).map(Mutex::new).collect(),
                now: head.timestamp,
                next_position: head.next_position(),
            };
            let files = layout.files.par_iter().with_max_len(1).map(|(content, name)| {
                Ok(tables.absorb(content, &mut read(name)?.as_ref()).ok_or(Malformed)?)
            });
            files.collect::<Result<Vec<Ordered>, E>>()
        });

        let (mut buckets, mut claims, mut window) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for file in ordered? {
            file.ids.into_iter().for_each(|(it, run)| buckets.entry(it).or_default().push(run));
            claims.extend(file.claims);
            window.extend(file.window);
        }
        let controls = controls.into_iter().collect::<Option<_>>().ok_or(Malformed)?;
        let holds = holds.into_iter().collect::<Option<_>>().ok_or(Malformed)?;
        let books = books.into_iter().collect::<Option<Vec<_>>>().ok_or(Malformed)?;
        books
            .iter()
            .all(|it| it.changes_end <= head.next_position())
            .then_some(())
            .ok_or(Malformed)?;
        let ((controls, books), (window, (seen, references))) = rayon::join(
            || (Controls::from_rows(controls), Books::from_rows(books)),
            || {
                rayon::join(
                    || Window::of(window),
                    || (SeenIds::of(buckets), References::of(claims)),
                )
            },
        );
        Ok(Self {
            accounts,
            controls,
            holds: Holds::from_rows(holds),
            books: Books { window: window.ok_or(Malformed)?, ..books },
            governance,
            cuts,
            seen,
            references,
            recent: RecentBlocks::default(),
            head,
            tip: head,
            horizon: (head.height, head.timestamp),
            pinned: VecDeque::new(),
            changed: Changed::since(head.next_position()),
        })
    }
}

fn has_each_key_once<F>(layout: &Layout<F>) -> bool {
    let end = layout.files.iter().try_fold(0, |end, (content, _)| match content {
        Content::Keys(rows) => (rows.start == end && !rows.is_empty()).then_some(rows.end),
        _ => Some(end),
    });
    end == Some(layout.rolls.accounts.len)
}

impl Tables<'_> {
    fn absorb(&self, content: &Content, bytes: &mut &[u8]) -> Option<Ordered> {
        let mut ordered = Ordered::default();
        match *content {
            Content::Keys(ref rows) => {
                let keys = bytemuck::cast_slice(bytes.get(..rows.len() * size_of::<AccountKey>())?);
                (self.list)(rows.start, keys)?;
                let mut keys = rows.clone().zip(keys.iter().copied());
                fill(
                    &self.accounts,
                    rows.len(),
                    || keys.next(),
                    |slice, offset, key| (offset < slice.len()).then(|| slice.set_key(offset, key)),
                )?;
            }
            Content::Slice { table, ref rows, .. } => {
                let mut numbers = rows.clone();
                self.absorb_rows(table, rows.len(), bytes, |_| numbers.next())?;
            }
            Content::Changes { table, count, .. } => {
                let number = |bytes: &mut &[u8]| {
                    Some(RowNumber::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?))
                };
                self.absorb_rows(table, count as usize, bytes, number)?;
            }
            Content::Ids { .. } => {
                while let Some((bucket, count)) = Option::<(_, u32)>::deserialize(bytes).ok()? {
                    let run = self.read_ids(count as usize, bytes)?;
                    ordered.ids.extend((bucket >= Bucket::at(self.now)).then_some((bucket, run)));
                }
            }
            Content::Claims { .. } => ordered.claims = self.read_terms(bytes)?,
            Content::Window { .. } => ordered.window = self.read_terms(bytes)?,
        }
        Some(ordered)
    }

    /// Unpacks the list of an [`IdRun`](super::IdRun) in one pass. There are millions of ids, and
    /// decoding them first took a sixth of a load.
    fn read_ids(&self, count: usize, bytes: &mut &[u8]) -> Option<Vec<SeenId>> {
        const BYTES: usize = size_of::<Fingerprint>();
        let (mut run, mut position) = (Vec::with_capacity(count.min(bytes.len() / BYTES)), 0u64);
        for _ in 0..count {
            let fingerprint = *bytes.split_off(..BYTES)?.first_chunk()?;
            position = position.checked_add(varint::read(bytes).ok()?)?;
            run.push((fingerprint, Position(position)));
        }
        (Position(position) < self.next_position).then_some(run)
    }

    /// What each block has added for a term, unless that has ended.
    fn read_terms<T: BorshDeserialize>(&self, bytes: &mut &[u8]) -> Option<Vec<(Term, Vec<T>)>> {
        let mut terms = Vec::new();
        while let Some(page) = Option::<Vec<(Term, Vec<T>)>>::deserialize(bytes).ok()? {
            let past = Timestamp(1)..=self.now;
            page.iter().all(|(term, _)| past.contains(&term.start)).then_some(())?;
            terms.extend(page.into_iter().filter(|(term, _)| term.end >= self.now));
        }
        Some(terms)
    }

    fn absorb_rows(
        &self,
        table: TableName,
        count: usize,
        bytes: &mut &[u8],
        mut number: impl FnMut(&mut &[u8]) -> Option<RowNumber>,
    ) -> Option<()> {
        match table {
            TableName::Accounts => {
                let next = || Some((number(bytes)?, Standing::read(bytes)?));
                fill(&self.accounts, count, next, |slice, offset, standing| {
                    (offset < slice.len()).then(|| {
                        if standing.changes_end() >= slice.changes_end(offset) {
                            slice.set_standing(offset, standing);
                        }
                    })
                })
            }
            TableName::Controls => {
                let next = || Some((number(bytes)?, Control::deserialize(bytes).ok()?));
                fill(&self.controls, count, next, keep_later(|it: &Control| it.changes_end))
            }
            TableName::Holds => {
                let next = || Some((number(bytes)?, Hold::deserialize(bytes).ok()?));
                fill(&self.holds, count, next, keep_later(|it: &Hold| it.changes_end))
            }
            TableName::Books => {
                let next = || Some((number(bytes)?, Book::deserialize(bytes).ok()?));
                fill(&self.books, count, next, keep_later(|it: &Book| it.changes_end))
            }
        }
    }
}

fn keep_later<R>(
    changes_end: impl Fn(&R) -> Position,
) -> impl Fn(&mut &mut [Option<R>], usize, R) -> Option<()> {
    move |part, offset, row| {
        let place = part.get_mut(offset)?;
        if place.as_ref().is_none_or(|it| changes_end(&row) >= changes_end(it)) {
            *place = Some(row);
        }
        Some(())
    }
}

/// Puts the `next` rows, which ascend, into the parts of a table.
fn fill<P, R>(
    parts: &[Mutex<P>],
    count: usize,
    mut next: impl FnMut() -> Option<(RowNumber, R)>,
    put: impl Fn(&mut P, usize, R) -> Option<()>,
) -> Option<()> {
    let mut locked = None;
    for _ in 0..count {
        let (number, row) = next()?;
        let (index, offset) = (number as usize / SLICE_ROWS, number as usize % SLICE_ROWS);
        locked.take_if(|(held, _)| *held != index);
        let (_, part) = match &mut locked {
            Some(locked) => locked,
            none => none.insert((index, parts.get(index)?.lock().ok()?)),
        };
        put(part, offset, row)?;
    }
    Some(())
}
