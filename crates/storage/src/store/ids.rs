//! The id index: for each bucket of deadlines, a sorted run of ids and their positions.
//!
//! A run is cut into pages, and each page says which fingerprints it speaks for. "Absent" is
//! therefore proven by one intact page, and is never concluded from a page that is missing.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Position;

use super::chain::intact;
use super::{Store, decode};
use crate::Error;
use crate::record::{Key, Kind, Record};

const IDS_PER_PAGE: usize = 512;

/// What stands for an id within its bucket.
pub type Fingerprint = [u8; 16];

/// What the id index says of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdLookup {
    /// The bucket's run, or the part of it that matters, is not here. Nothing follows from that.
    NoRun,
    /// The bucket is complete, and the id is not in it.
    Absent,
    /// The id is in the log.
    Found(Position),
}

/// Speaks for the fingerprints from the one in its key.
#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    /// Where the next page takes over.
    until: Option<Fingerprint>,
    ids: Vec<(Fingerprint, Position)>,
}

fn key(bucket: u64, fingerprint: &Fingerprint) -> Key {
    Key::numbered_with(Kind::IdPage, bucket, fingerprint)
}

impl Store {
    /// Stages all the ids of a bucket, which may be none. They are sorted, and the same
    /// whenever the bucket is put again.
    pub fn put_ids(&self, bucket: u64, ids: &[(Fingerprint, Position)]) -> Result<(), Error> {
        self.put_some_ids(bucket, Fingerprint::default(), ids, None)
    }

    /// Stages the part of a run that speaks for the fingerprints from `from`, and below `until`
    /// unless it is the last. The first part is from zero, and all but the last are whole pages.
    pub fn put_some_ids(
        &self,
        bucket: u64,
        mut from: Fingerprint,
        mut rest: &[(Fingerprint, Position)],
        until: Option<Fingerprint>,
    ) -> Result<(), Error> {
        assert!(rest.is_sorted_by(|one, next| one.0 < next.0), "a run's ids must be sorted");
        assert!(until.is_none() || rest.len().is_multiple_of(IDS_PER_PAGE), "a page is cut short");
        loop {
            let (ids, later) = rest.split_at(rest.len().min(IDS_PER_PAGE));
            let next = later.first().map(|next| next.0);
            let page = Page { until: next.or(until), ids: ids.to_vec() };
            self.log.stage(Record::encoding(key(bucket, &from), &page))?;
            let Some(next) = next else { return Ok(()) };
            (from, rest) = (next, later);
        }
    }

    /// Whether every page of the bucket's run is here and intact. This reads them all.
    pub fn has_ids(&self, bucket: u64) -> Result<bool, Error> {
        let mut from = Some(Fingerprint::default());
        while let Some(first) = from {
            let Some(record) = intact(self.log.get(key(bucket, &first)))? else { return Ok(false) };
            from = decode::<Page>(&record)?.until;
        }
        Ok(true)
    }

    /// Looks an id up, reading one page.
    pub fn find_id(&self, bucket: u64, fingerprint: &Fingerprint) -> Result<IdLookup, Error> {
        let pages = key(bucket, &Fingerprint::default())..=key(bucket, fingerprint);
        let Some(record) = self.log.last_in(pages)? else { return Ok(IdLookup::NoRun) };
        let page: Page = decode(&record)?;
        if page.until.is_some_and(|until| until <= *fingerprint) {
            return Ok(IdLookup::NoRun);
        }
        let found = page.ids.binary_search_by_key(fingerprint, |id| id.0);
        Ok(found.map_or(IdLookup::Absent, |index| IdLookup::Found(page.ids[index].1)))
    }
}
