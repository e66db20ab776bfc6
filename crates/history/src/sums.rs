//! Quick checksums of a file whose pages have just been checked, to compare further reads with.
//!
//! They cost a third of the pages' hashes, and find accidents as surely. They are no proof against
//! forgery, so nothing is deleted on their word.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_storage::Error;
use twox_hash::XxHash3_64;

use crate::Pages;
use crate::pages::give_way_before;

/// Each part's length and checksum.
#[derive(Clone)]
pub(crate) struct Sums(Arc<[(u64, u64)]>);

impl Sums {
    pub fn of(pages: &Pages) -> Result<Self, Error> {
        let sums =
            pages.parts().map(|part| part.map(|it| (it.len() as u64, XxHash3_64::oneshot(&it))));
        sums.collect::<Result<_, _>>().map(Self)
    }

    /// As [`Pages::parts`], which has the last word on a part that differs.
    pub fn parts(&self, pages: &Pages) -> impl Iterator<Item = Result<Bytes, Error>> {
        self.0.iter().scan(0, move |end, &(size_bytes, sum)| {
            let range = std::mem::replace(end, *end + size_bytes)..*end;
            give_way_before(range.start);
            let same =
                pages.source.read(range.clone()).ok().filter(|it| XxHash3_64::oneshot(it) == sum);
            Some(same.map_or_else(|| pages.read(range), Ok))
        })
    }
}
