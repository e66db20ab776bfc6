//! The bundles that authors have asked us to sign: the last of each, at a bounded rate (D10).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{
    BatchDigest, BatchHeader, Bundle, BundleDigest, RateLimiter, Signature, Uptime, ValidatorIndex,
};

use crate::limits::LEAST_LATE_AFTER;

/// The network can bunch this much of an honest author's bundles up.
const BURST: Duration = Duration::from_secs(2);

pub(crate) struct Requests {
    authors: Vec<(RateLimiter, Option<Request>)>,
    /// Stored batches whose client signatures a bundle wants checked after all (D8). Each author
    /// has one here or under way, so they take equal turns.
    unchecked: VecDeque<BatchHeader>,
    checking: BTreeMap<BatchDigest, BatchHeader>,
}

pub(crate) struct Request {
    pub bundle: Bundle,
    pub digest: BundleDigest,
    /// Those of its batches that we cannot vouch for yet.
    pub awaited: Vec<(BatchDigest, BatchHeader)>,
    pub share: OwnShare,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OwnShare {
    Unsigned,
    Signing,
    /// The signer was away. It is asked again when the author asks again.
    Refused,
    Signed(Signature),
}

impl Requests {
    pub fn new(committee_size: usize) -> Self {
        let authors = (0..committee_size).map(|_| (RateLimiter::of_time(BURST), None)).collect();
        Self { authors, unchecked: VecDeque::new(), checking: BTreeMap::new() }
    }

    /// Pays for reading one more bundle of this author's, if it can.
    pub fn has_room(&mut self, now: Uptime, author: ValidatorIndex) -> bool {
        let (rate, _) = &mut self.authors[author.as_usize()];
        let has_room = rate.opens_at() <= now;
        if has_room {
            rate.spend_time(now, LEAST_LATE_AFTER);
        }
        has_room
    }

    /// Makes this its author's request, unless it already is.
    pub fn insert(&mut self, bundle: Bundle) {
        let (_, request) = &mut self.authors[bundle.author.as_usize()];
        if request.as_ref().is_none_or(|it| it.bundle != bundle || it.share == OwnShare::Refused) {
            let awaited = bundle.batches.iter().map(|header| (header.digest(), *header)).collect();
            let (digest, share) = (bundle.digest(), OwnShare::Unsigned);
            *request = Some(Request { bundle, digest, awaited, share });
        }
    }

    pub fn of(&mut self, author: ValidatorIndex) -> Option<&mut Request> {
        self.authors[author.as_usize()].1.as_mut()
    }

    /// Queues a batch to be read back and checked, unless one of its author's already is.
    pub fn check_later(&mut self, header: BatchHeader) {
        if self.unchecked.iter().chain(self.checking.values()).all(|it| it.author != header.author)
        {
            self.unchecked.push_back(header);
        }
    }

    /// The next batch to read back, if the workers can take another.
    pub fn start_check(&mut self, most_bytes: u64) -> Option<BatchDigest> {
        let bytes = || self.checking.values().map(|it| u64::from(it.size_bytes)).sum::<u64>();
        let header = self.unchecked.pop_front_if(|_| bytes() < most_bytes)?;
        self.checking.insert(header.digest(), header);
        Some(header.digest())
    }

    pub fn is_checking(&self, digest: &BatchDigest) -> bool {
        self.checking.contains_key(digest)
    }

    pub fn check_finished(&mut self, digest: &BatchDigest) -> Option<BatchHeader> {
        self.checking.remove(digest)
    }
}
