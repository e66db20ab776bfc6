//! Who may have which old blocks signed again (H8).
//!
//! One client alone may use every place. When they run out, the greediest gives way, and strangers
//! give way to credentials.

use std::collections::BTreeMap;

use tidewater_protocol::{BlockResults, Height};

use super::MAX_HEIGHTS;

/// For whom signatures are sought. The default is the validator itself, which ranks as a stranger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asker {
    /// Whether it has shown a credential.
    pub has_credential: bool,
    /// Tells it from the others.
    pub id: u64,
}

/// The old blocks whose signatures are wanted: no more than one message can name.
#[derive(Debug, Default)]
pub struct Places {
    holders: BTreeMap<Height, Asker>,
    /// In the order in which they were asked for. None is empty.
    held: BTreeMap<Asker, Vec<BlockResults>>,
}

impl Places {
    /// Gives a block a place, unless it has one or there is none. Returns `None` if so, and
    /// otherwise the block that had to give way, if any.
    pub fn take(&mut self, asker: Asker, results: BlockResults) -> Option<Option<Height>> {
        if self.holders.contains_key(&results.height) {
            return None;
        }
        let is_full = self.holders.len() >= MAX_HEIGHTS;
        let displaced = if is_full { Some(self.yielding_to(asker)?) } else { None };
        displaced.into_iter().for_each(|height| self.release(height));
        self.holders.insert(results.height, asker);
        self.held.entry(asker).or_default().push(results);
        Some(displaced)
    }

    fn yielding_to(&self, asker: Asker) -> Option<Height> {
        let greed = |asker: &Asker, count: usize| (!asker.has_credential, count);
        let (holder, held) = self.held.iter().max_by_key(|(it, held)| greed(it, held.len()))?;
        let wanted = self.held.get(&asker).map_or(0, Vec::len) + 1;
        let newest = held.last()?.height;
        (greed(holder, held.len()) > greed(&asker, wanted)).then_some(newest)
    }

    pub(super) fn release(&mut self, height: Height) {
        let Some(asker) = self.holders.remove(&height) else { return };
        let held = self.held.get_mut(&asker).expect("a holder holds something");
        held.retain(|it| it.height != height);
        if held.is_empty() {
            self.held.remove(&asker);
        }
    }

    /// Every block that has a place.
    pub fn into_requests(self) -> impl Iterator<Item = (Asker, BlockResults)> {
        self.held.into_iter().flat_map(|(asker, held)| held.into_iter().map(move |it| (asker, it)))
    }
}
