//! For an auditor: a chunk out of several members' archives, with no validator running.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_protocol::{Digest, PIECES_NEEDED, PieceSet};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::Archive;
use crate::pieces::{Object, Stripe, decode};
use crate::{FileId, PAGE_BYTES, Pages, Source, at_once};

/// Archives, each with the pieces that it holds of any chunk.
pub(super) struct Pool(Vec<(Archive, PieceSet)>);

impl Archive {
    /// The same archive, but a chunk of which it has no copy is read from its pieces and the `others`'.
    pub fn with_pieces_of(self, others: Vec<Self>) -> Result<Self, Error> {
        let all = [self.on(self.objects.clone())].into_iter().chain(others);
        let pool = all.map(|it| it.piece_numbers().map(|pieces| (it, pieces))).try_collect()?;
        Ok(Self { pool: Some(Arc::new(Pool(pool))), ..self })
    }
}

impl Pool {
    /// `None` unless the first archive lacks the chunk, and there are pieces or other archives.
    pub(super) fn pages(self: &Arc<Self>, chunk: FileId) -> Option<Pages> {
        let lacks = |archive: &Archive| {
            archive
                .read(chunk, 0..1, Caching::Bypassed)
                .is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
        };
        let (pool, (codings, false_roots)) = (self.clone(), Default::default());
        ((self.0.len() > 1 || !self.0[0].1.is_empty()) && lacks(&self.0[0].0))
            .then(|| Pages::new(chunk, Pooled { pool, chunk, codings, false_roots }))
    }
}

/// A root, and each archive and piece that claims it.
type Coding = (Digest, Vec<(usize, u8)>);

struct Pooled {
    pool: Arc<Pool>,
    chunk: FileId,
    /// The one with the most pieces first.
    codings: OnceLock<Vec<Coding>>,
    false_roots: Mutex<BTreeSet<Digest>>,
}

impl Pooled {
    fn find_codings(&self) -> Vec<Coding> {
        let (Pool(archives), chunk) = (&*self.pool, self.chunk);
        let places =
            archives.iter().enumerate().flat_map(|(at, it)| it.1.iter().map(move |it| (at, it)));
        let places =
            Vec::from_iter(places.sorted_by_key(|it| Object { chunk, piece: it.1 }.column()));
        let probe =
            |&(at, piece): &(usize, u8)| Ok(archives[at].0.probe_piece(chunk, piece, 0).ok());
        let roots = at_once(&places, probe).unwrap_or_default();
        let claims = roots.into_iter().zip(places).filter_map(|(root, place)| Some((root?, place)));
        let codings = claims.into_group_map().into_iter();
        codings.sorted_by_key(|(root, places)| (usize::MAX - places.len(), *root)).collect()
    }

    fn decode(&self, (root, places): &Coding, range: &Range<u64>) -> Option<Bytes> {
        let (mut bytes, mut start) = (Vec::new(), range.start);
        for stripe in Stripe::covering(self.chunk, Stripe::STORED_LEVEL, range.clone()) {
            let read = |&&(at, piece): &&(usize, u8)| {
                Ok(self.pool.0[at].0.slice(stripe, piece, Caching::Bypassed).ok())
            };
            let (mut slices, mut left) = (BTreeMap::new(), places.iter());
            while slices.len() < PIECES_NEEDED {
                let new = left.by_ref().filter(|it| !slices.contains_key(&it.1));
                let next = Vec::from_iter(new.take(PIECES_NEEDED - slices.len()));
                let read = at_once(&next, read).ok().filter(|it| !it.is_empty())?.into_iter();
                slices.extend(
                    read.flatten().filter(|it| it.root == *root).map(|it| (it.piece, it.pages)),
                );
            }
            start = start.min(stripe.range().start);
            bytes.extend(decode(stripe, &slices));
        }
        Some(Bytes::from(bytes).slice((range.start - start) as usize..(range.end - start) as usize))
    }
}

impl Source for Pooled {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let codings = self.codings.get_or_init(|| self.find_codings());
        let mut left = codings.iter().filter(|it| !self.false_roots.lock().contains(&it.0));
        // A member that is slow to code has a copy instead.
        let mut copies = self.pool.0.iter().map(|it| it.0.pages(self.chunk, Caching::Bypassed));
        left.find_map(|it| self.decode(it, &range)).or_else(|| copies.find_map(|it| it.read(range.clone()).ok())).ok_or_else(|| {
            io::Error::other(format!(
                "it is coded, and these archives hold fewer than {PIECES_NEEDED} sound pieces of it; \
                 name other members' archives with --pieces"
            ))
        })
    }

    fn reject(&self, offset: u64, page: &[u8]) -> bool {
        let gives_it = |it: &Coding| {
            self.decode(it, &(offset..offset + PAGE_BYTES)).is_some_and(|it| it == page)
        };
        let failed =
            Vec::from_iter(self.codings.get().into_iter().flatten().filter(|it| gives_it(it)));
        self.false_roots.lock().extend(failed.iter().map(|it| it.0));
        !failed.is_empty()
    }
}
