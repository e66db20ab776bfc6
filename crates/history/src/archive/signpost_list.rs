//! One object of [signposts](super::signposts).
//!
//! After a header come the signposts, ascending, then a copy of every 1,024th, of every 1,024th of
//! those, and so on. Only the header is believed, so only it has a code, which needs the storage secret.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use itertools::Itertools;
use tidewater_protocol::{Currency, Digest, Position, WalletId, codec};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::signposts::{Setback, Span};
use super::{Archive, GROUP_CUTS, group_folder};

const FAN_OUT: u64 = 1_024;
/// How many signposts a merge reads or writes at a time: 400 kB.
const PIECE: u64 = 32 * FAN_OUT;
const HEADER_BYTES: u64 = size_of::<(Header, Digest)>() as u64;
const SIGNPOST_BYTES: usize = size_of::<Signpost>();
/// The rest of a signpost is the position.
const ACCOUNT_BYTES: usize = 6;

/// The start of an account's hash, and then the position of one of its movements, big-endian.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Signpost([u8; 12]);

impl Signpost {
    pub fn new(wallet: WalletId, currency: Currency, position: Position) -> Self {
        let mut bytes: [u8; _] = Digest::of("signpost", &(wallet, currency)).0.as_chunks().0[0];
        bytes[ACCOUNT_BYTES..].copy_from_slice(&position.0.to_be_bytes()[2..]);
        Self(bytes)
    }

    fn position(self) -> Position {
        Position(self.0[ACCOUNT_BYTES..].iter().fold(0, |high, &low| high << 8 | u64::from(low)))
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub count: u64,
    pub setback: Setback,
}

pub(super) struct List<'a> {
    archive: &'a Archive,
    name: String,
    /// The hash of its last chunk. After `accept-loss`, a cut's number may be used again.
    chunk: Digest,
    caching: Caching,
}

/// Where the signposts and each level of their copies lie.
fn levels(count: u64) -> Vec<Range<u64>> {
    let above = |it: &Range<u64>| Some(it.end..it.end + (it.end - it.start) / FAN_OUT);
    std::iter::successors(Some(0..count), above).take_while(|it| !it.is_empty()).collect()
}

impl<'a> List<'a> {
    pub fn new(archive: &'a Archive, Span { first, count }: Span, chunk: Digest) -> Self {
        let name = format!("{}/{first:012}-{count}", group_folder("signposts", first / GROUP_CUTS));
        Self { archive, name, chunk, caching: Caching::Bypassed }
    }

    /// The same for a client, who does not wait long for an archive that hangs.
    pub fn for_a_client(self) -> Self {
        Self { caching: Caching::Allowed, ..self }
    }

    /// It is [`Error::Damaged`] if the list is absent, is another history's, or has lost its end.
    pub fn header(&self) -> Result<Header, Error> {
        let header = self.start()?;
        levels(header.count).pop().map(|top| self.read(top.end - 1..top.end)).transpose()?;
        Ok(header)
    }

    /// The first position of the same account from that of `sought` on.
    pub fn first_from(&self, sought: Signpost) -> Result<Option<Position>, Error> {
        let (mut passed, mut found) = (0, None);
        for level in levels(self.start()?.count).into_iter().rev() {
            let start = level.end.min(level.start + passed * FAN_OUT);
            let signposts = self.read(start..level.end.min(start + FAN_OUT))?;
            let before = signposts.partition_point(|it| *it < sought);
            (passed, found) = (passed * FAN_OUT + before as u64, signposts.get(before).copied());
        }
        let is_sought = |it: &Signpost| it.0[..ACCOUNT_BYTES] == sought.0[..ACCOUNT_BYTES];
        Ok(found.filter(|it| is_sought(it) && *it >= sought).map(Signpost::position))
    }

    pub fn all(&self, count: u64) -> impl Iterator<Item = Result<Signpost, Error>> {
        let starts = (0..count).step_by(PIECE as usize);
        starts.map(move |start| self.read(start..count.min(start + PIECE))).flatten_ok()
    }

    pub fn store(
        &self,
        header: Header,
        mut signposts: impl Iterator<Item = Result<Signpost, Error>>,
    ) -> Result<(), Error> {
        let mut above = Vec::new();
        let next_piece = || {
            let mut piece: Vec<_> = signposts.by_ref().take(PIECE as usize).try_collect()?;
            if piece.is_empty() {
                piece = std::mem::take(&mut above);
            }
            above.extend(piece.iter().skip(FAN_OUT as usize - 1).step_by(FAN_OUT as usize));
            Ok(Bytes::from_iter(piece.iter().flat_map(|it: &Signpost| it.0)))
        };
        let pieces = std::iter::repeat_with(next_piece);
        let pieces = pieces.take_while(|it| !it.as_ref().is_ok_and(Bytes::is_empty));
        let start = codec::encode(&(header, self.checksum(header)));
        self.archive.put(&self.name, std::iter::once(Ok(start.into())).chain(pieces))
    }

    fn checksum(&self, header: Header) -> Digest {
        Digest::of("signposts", &(self.archive.secret, &self.name, self.chunk, header))
    }

    fn start(&self) -> Result<Header, Error> {
        let decoded = codec::decode::<(Header, Digest)>(&self.get(0..HEADER_BYTES)?).ok();
        let sound = decoded.filter(|&(header, checksum)| checksum == self.checksum(header));
        sound.map(|(header, _)| header).ok_or_else(|| Error::damaged(&self.name, 0))
    }

    fn read(&self, numbers: Range<u64>) -> Result<Vec<Signpost>, Error> {
        let at = |number| HEADER_BYTES + number * SIGNPOST_BYTES as u64;
        let bytes = self.get(at(numbers.start)..at(numbers.end))?;
        Ok(bytes.as_chunks().0.iter().copied().map(Signpost).collect())
    }

    fn get(&self, range: Range<u64>) -> Result<Bytes, Error> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let Self { archive, name, .. } = self;
        let read = archive.objects.get(&archive.locate(name), range.clone(), self.caching);
        let bytes = read.map_err(|error| Error::reading(name, range.start, &error))?;
        let is_whole = bytes.len() as u64 == range.end - range.start;
        is_whole.then_some(bytes).ok_or_else(|| Error::damaged(name, range.start))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_lab_disk::MemoryObjects;
    use tidewater_storage::Identity;
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn a4_a_list_of_any_length_is_searched_in_at_most_four_requests() {
        let (objects, network) = (Arc::new(MemoryObjects::default()), TestNetwork::new(1));
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let archive = Archive::new(objects.clone(), identity, [0; 32]);
        let list = List::new(&archive, Span { first: 0, count: 1 }, Digest::default());
        // Each account has the even positions below 2,000.
        let signpost = |number: u64| {
            let bytes =
                (u128::from(number / 2_000) << 80 | u128::from(number % 2_000) << 32).to_be_bytes();
            Signpost(bytes.as_chunks().0[0])
        };
        for count in [0, 1, 1_023, 1_024, 1_025, PIECE, 1 << 20, 2_500_000] {
            let header = Header { count, setback: Setback::default() };
            list.store(header, (0..count).map(|it| Ok(signpost(2 * it)))).unwrap();
            assert_eq!(list.header().unwrap().count, count);
            let edges = [0, 2_000, 2_048, 2 * PIECE, 2 << 20, 2 * count];
            for number in edges.into_iter().flat_map(|it| it.saturating_sub(3)..it + 3) {
                let (gets, next) = (objects.requests.lock().gets, number.next_multiple_of(2));
                let is_there = next < 2 * count && next / 2_000 == number / 2_000;
                let found = list.first_from(signpost(number)).unwrap();
                assert_eq!(
                    found,
                    is_there.then_some(Position(next % 2_000)),
                    "{number} of {count}"
                );
                assert!(objects.requests.lock().gets - gets <= 4);
            }
        }
    }
}
