//! One query of the index, as the index stood when the query began.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::run::Cursor;
use super::{Entry, Layer, Table};
use crate::Error;
use crate::record::{Key, Location};

pub struct View {
    keys: RangeInclusive<Key>,
    /// What the open segment has to say about those keys.
    open: Vec<Entry>,
    closed: Arc<Vec<Layer>>,
}

fn entry((&key, &location): (&Key, &Option<Location>)) -> Entry {
    Entry { key, location }
}

/// While a segment is unindexed, "not here" could be a lie, so it is never the answer.
fn rebuilding() -> Error {
    Error::Unavailable("the index is being rebuilt".into())
}

impl View {
    pub(super) fn new<'a>(
        keys: &RangeInclusive<Key>,
        open: impl IntoIterator<Item = (&'a Key, &'a Option<Location>)>,
        closed: &Arc<Vec<Layer>>,
    ) -> Self {
        Self {
            keys: keys.clone(),
            open: open.into_iter().map(entry).collect(),
            closed: closed.clone(),
        }
    }

    /// The newest entry under the greatest key.
    pub fn last(self) -> Result<Option<Entry>, Error> {
        let mut best = self.open.last().copied();
        let mut is_complete = true;
        let is_exact = |best: Option<Entry>| best.is_some_and(|best| best.key == *self.keys.end());
        for layer in self.closed.iter().rev() {
            if is_exact(best) {
                break;
            }
            let found = match layer {
                Layer::Table(_, table) => table.range(self.keys.clone()).next_back().map(entry),
                Layer::Run(run) => run.last_up_to(self.keys.end())?,
                Layer::Unindexed(_) => {
                    is_complete = false;
                    None
                }
            };
            let is_better = |found: &Entry| best.is_none_or(|best| best.key < found.key);
            best =
                found.filter(|found| self.keys.contains(&found.key) && is_better(found)).or(best);
        }
        // A record that is there is a true answer, even if the gap holds a newer copy of it.
        let is_held = is_exact(best) && best.is_some_and(|best| best.location.is_some());
        if is_complete || is_held { Ok(best) } else { Err(rebuilding()) }
    }

    /// The newest entry under each key, in order.
    pub fn all(self) -> Result<Vec<Entry>, Error> {
        let mut newest = Table::new();
        for layer in self.closed.iter() {
            match layer {
                Layer::Table(_, table) => newest.extend(table.range(self.keys.clone())),
                Layer::Run(run) => {
                    let mut cursor = Cursor::at(run.clone(), self.keys.start())?;
                    while let Some(entry) =
                        cursor.peek().filter(|entry| self.keys.contains(&entry.key))
                    {
                        newest.insert(entry.key, entry.location);
                        cursor.advance()?;
                    }
                }
                Layer::Unindexed(_) => return Err(rebuilding()),
            }
        }
        newest.extend(self.open.iter().map(|entry| (entry.key, entry.location)));
        Ok(newest.iter().map(entry).collect())
    }
}
