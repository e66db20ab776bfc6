//! The format of every object but a chunk: a list of items, of which any prefix can be used.
//!
//! Each item has a hash that covers the object's name and all items so far, so that anybody can tell
//! damage from a lie. It also has a code over that hash, which only the validator's storage secret
//! makes. That vouches for what no quorum has signed, such as its own votes.

use std::io::{self, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_protocol::{
    Batch, Block, CertifiedHandover, CertifiedResults, CertifiedSeal, CommitCertificate, Cut,
    Digest, Epoch, Height, codec,
};
use tidewater_storage::Error;
use tidewater_storage::disk::{Caching, Objects};

use super::{Archive, failed};

const STEP_BYTES: usize = 1 << 20;
/// Far more than any item takes. A spoiled length must not pull a whole checkpoint into memory.
const MAX_ITEM_BYTES: u32 = 128 << 20;

/// One thing in an object.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A handover.
    Handover(Box<CertifiedHandover>),
    /// A quorum's seal.
    Seal(CertifiedSeal),
    /// Consecutive cuts, from the start of a group.
    Cuts(Vec<Cut>),
    /// Consecutive final blocks, and unless their epoch has ended, a proof for the last.
    Blocks(Vec<Arc<Block>>, Option<CommitCertificate>),
    /// A batch. It follows the block that names it, if one does.
    Batch(Batch),
    /// The signed results of a block before it.
    Results(CertifiedResults),
    /// The voting log: each entry's epoch, the height to keep it until, and its body.
    Votes(Vec<(Epoch, Height, Vec<u8>)>),
    /// A record of a checkpoint.
    Record(Vec<u8>),
}

/// The length of an item's encoding, its hash and its code. The last item is `None`.
type Header = (u32, Digest, Digest);

struct Chain {
    hash: Digest,
    key: Digest,
}

impl Chain {
    fn new(archive: &Archive, name: &str) -> Self {
        let key = Digest::of("archive key", &(archive.secret, &archive.prefix));
        Self { hash: Digest::of("archived object", &name), key }
    }

    fn add(&mut self, body: &[u8]) -> Header {
        self.hash = Digest::of("archived item", &(self.hash, Digest::blake3(body)));
        (body.len() as u32, self.hash, Digest::of("archive code", &(self.key, self.hash)))
    }
}

impl Archive {
    /// Stores an object, unless one of the items is an error.
    pub(super) fn put_items(
        &self,
        name: &str,
        items: impl IntoIterator<Item = Result<Item, Error>>,
    ) -> Result<(), Error> {
        let mut chain = Chain::new(self, name);
        let items = items.into_iter().map(|item| item.map(Some)).chain([Ok(None)]);
        let frames = items.map(|item| {
            let body = codec::encode(&item?);
            Ok([codec::encode(&chain.add(&body)), body].concat().into())
        });
        self.put(name, frames).inspect(|()| _ = self.stored_count.fetch_add(1, Ordering::Release))
    }

    /// Stores an object, or returns the first of `parts` that is an error.
    pub(super) fn put(
        &self,
        name: &str,
        parts: impl Iterator<Item = Result<Bytes, Error>>,
    ) -> Result<(), Error> {
        let mut read = Ok(());
        let mut pieces = parts.fuse().map(|part| {
            let part = part.and_then(|it| self.require_room(it.len() as u64).map(|()| it));
            part.map_err(|error| {
                read = Err(error);
                io::Error::other("its source has failed")
            })
        });
        let outcome = self.objects.put(&self.locate(name), &mut pieces);
        drop(pieces);
        read.and(outcome.map_err(|error| failed("store", name, &error)))
    }

    /// Reads all of an object.
    pub(super) fn check_items(&self, name: &str) -> Result<(), Error> {
        self.items(name).try_for_each(|item| item.map(drop))
    }
}

/// The items of one object. One that is absent, spoiled or cut short ends in [`Error::Damaged`].
pub struct Items {
    reader: BufReader<Ranges>,
    chain: Chain,
    offset: u64,
    is_own: bool,
    has_ended: bool,
}

impl Items {
    pub(super) fn new(archive: &Archive, name: &str) -> Self {
        let ranges =
            Ranges { objects: archive.objects.clone(), name: archive.locate(name), offset: 0 };
        let (reader, chain) =
            (BufReader::with_capacity(STEP_BYTES, ranges), Chain::new(archive, name));
        Self { reader, chain, offset: 0, is_own: false, has_ended: false }
    }

    /// Whether this very validator wrote all the items so far.
    pub fn is_own(&self) -> bool {
        self.is_own
    }

    fn read(&mut self) -> io::Result<Option<Item>> {
        let spoiled = || io::Error::from(io::ErrorKind::UnexpectedEof);
        let (mut header, mut body) = ([0; size_of::<Header>()], Vec::new());
        self.reader.read_exact(&mut header)?;
        let given: Header = codec::decode(&header).map_err(|_| spoiled())?;
        if given.0 > MAX_ITEM_BYTES {
            return Err(spoiled());
        }
        self.reader.by_ref().take(given.0.into()).read_to_end(&mut body)?;
        let computed = self.chain.add(&body);
        if computed.1 != given.1 {
            return Err(spoiled());
        }
        self.is_own = computed == given;
        self.offset += (header.len() + body.len()) as u64;
        codec::decode(&body).map_err(|_| spoiled())
    }
}

impl Iterator for Items {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let outcome = (!self.has_ended).then(|| self.read())?;
        self.has_ended = !matches!(outcome, Ok(Some(_)));
        let name = &self.reader.get_ref().name;
        outcome.map_err(|error| Error::reading(name, self.offset, &error)).transpose()
    }
}

struct Ranges {
    objects: Arc<dyn Objects>,
    name: String,
    offset: u64,
}

impl Read for Ranges {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let range = self.offset..self.offset + buffer.len() as u64;
        let count =
            self.objects.get(&self.name, range, Caching::Bypassed)?.as_ref().read(buffer)?;
        self.offset += count as u64;
        Ok(count)
    }
}
