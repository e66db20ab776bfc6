//! This validator's own pieces of chunks. None is ever deleted (X6).

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use tidewater_protocol::{Digest, Duty, Epoch, PIECE_COUNT, PieceSet};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::{Archive, failed, file_name};
use crate::pieces::{Coded, Object, Slice, Stripe, name};
use crate::{FileId, GROUP_CUTS, History, Pages, Place};

/// One pass over a chunk makes so much of pieces. With 20 members or more, that is all of one's own.
const PASS_BYTES: u64 = 72 << 20;

impl Archive {
    /// The pieces that it holds of any chunk.
    pub fn piece_numbers(&self) -> Result<PieceSet, Error> {
        let names = self.list(Object::FOLDER)?.into_iter();
        let numbers = names.filter_map(|it| it.name.strip_suffix('/')?.parse::<u8>().ok());
        Ok(numbers.filter(|&it| usize::from(it) < PIECE_COUNT).collect())
    }

    /// Those of `chunks`, which are of one group, of which a listing lacks any of these pieces.
    pub fn without_pieces(
        &self,
        chunks: &[FileId],
        pieces: PieceSet,
    ) -> Result<BTreeSet<FileId>, Error> {
        let mut lacking = BTreeSet::new();
        for piece in pieces.iter().filter(|_| !chunks.is_empty()) {
            let listed = self.list(&Object::folder(piece, chunks[0].number.0 / GROUP_CUTS))?;
            let listed = BTreeSet::from_iter(listed.into_iter().map(|it| (it.name, it.size_bytes)));
            let is_listed = |&chunk: &FileId| {
                listed.contains(&(chunk.name(), Object { chunk, piece }.size_bytes()))
            };
            lacking.extend(chunks.iter().filter(|it| !is_listed(it)));
        }
        Ok(lacking)
    }

    /// One piece's part of a stripe.
    pub fn slice(&self, stripe: Stripe, piece: u8, caching: Caching) -> Result<Slice, Error> {
        Object { chunk: stripe.chunk, piece }
            .slice(stripe, self.piece(stripe.chunk, piece, caching))
    }

    /// Reads all of a piece, past the cache, and gives its root.
    pub fn check_piece(&self, chunk: FileId, piece: u8) -> Result<Digest, Error> {
        Object { chunk, piece }.check(self.piece(chunk, piece, Caching::Bypassed))
    }

    /// The same for one row, which `choice` picks.
    pub fn probe_piece(&self, chunk: FileId, piece: u8, choice: u64) -> Result<Digest, Error> {
        let offset = choice % chunk.size_bytes;
        let stripe =
            Stripe::covering(chunk, 0, offset..offset + 1).next().expect("it has that byte");
        Ok(self.slice(stripe, piece, Caching::Bypassed)?.root)
    }

    fn piece(
        &self,
        chunk: FileId,
        piece: u8,
        caching: Caching,
    ) -> impl Fn(Range<u64>) -> io::Result<Bytes> {
        let name = self.locate(&name(chunk, piece));
        move |range| self.objects.get(&name, range, caching)
    }

    /// Fails unless these pieces of these chunks fit, and leave payments another reserve's worth of room.
    /// Pieces are never deleted, and free no space until all of a step's are stored.
    pub fn require_room_for_pieces(
        &self,
        chunks: impl IntoIterator<Item = FileId>,
        count: usize,
    ) -> Result<(), Error> {
        let sizes = chunks.into_iter().map(|chunk| Object { chunk, piece: 0 }.size_bytes());
        let spare_bytes = self.neighbour.as_ref().map_or(0, |it| it.options().reserve_bytes);
        self.require_room(sizes.sum::<u64>() * count as u64 + spare_bytes)
    }

    /// Makes sure that the marked archive gives back all of these pieces, and returns their root.
    /// Those that it lacks, or that are not of `copy`, are made from that. `None` if that takes a copy,
    /// and this one is not sound.
    pub fn keep_pieces(&self, copy: &Pages, pieces: PieceSet) -> Result<Option<Digest>, Error> {
        let (archive, chunk) = (self.pinned()?, copy.id());
        let stored =
            Vec::from_iter(pieces.iter().map(|it| (it, archive.check_piece(chunk, it).ok())));
        // A fault of memory during one pass would give a piece that is wrong, and passes every check.
        // So the root comes from a pass of its own.
        let Ok(Coded { root, .. }) = Coded::of(copy, &[]) else {
            return Ok(stored.iter().map(|it| it.1).all_equal_value().ok().flatten());
        };
        let lacking = Vec::from_iter(stored.iter().filter(|it| it.1 != Some(root)).map(|it| it.0));
        if !lacking.is_empty() {
            archive.require_room_for_pieces([chunk], lacking.len())?;
        }
        let at_once = (PASS_BYTES / Object { chunk, piece: 0 }.size_bytes()).max(1);
        for pieces in lacking.chunks(at_once as usize) {
            let Ok(coded) = Coded::of(copy, pieces) else { return Ok(None) };
            for (&piece, object) in pieces.iter().zip(coded.objects) {
                if coded.root == root {
                    archive.put(&name(chunk, piece), [Ok(object.into())].into_iter())?;
                }
                if archive.check_piece(chunk, piece)? != root {
                    return Err(Error::damaged(&name(chunk, piece), 0));
                }
            }
        }
        Ok(Some(root))
    }

    /// Reads all of a file from the marked archive, past the cache, and says whether it is sound.
    pub fn reads_back(&self, file: FileId) -> Result<bool, Error> {
        self.pinned()?.gives_back(file)
    }

    /// Deletes the copies of a coded chunk in these places, if the `duty` of that epoch allows it and a
    /// rebuild lacks nothing. All its pieces are first read from the marked archive, and compared with a
    /// copy (W18). Nothing else deletes a last copy.
    pub fn drop_copies(
        &self,
        chunk: FileId,
        (duty, epoch): (Duty, Epoch),
        history: &History,
        places: &[Place],
    ) -> Result<(), Error> {
        let archive = self.pinned()?;
        let read = duty.pieces.iter().map(|it| Ok((it, archive.check_piece(chunk, it)?)));
        let read = read.collect::<Result<Vec<_>, Error>>()?;
        let copies = places.iter().filter_map(|&it| history.pages(chunk, it, Caching::Bypassed));
        let mut coded = copies.map(|copy| Coded::of(&copy, &[]));
        let coded = coded.find(|it| !matches!(it, Err(Error::Damaged { .. }))).transpose()?;
        let root = coded.map(|it| it.root).or(read.first().map(|it| it.1));
        if let Some(&(piece, _)) = read.iter().find(|it| Some(it.1) != root) {
            return Err(Error::damaged(&name(chunk, piece), 0));
        }
        // A handover that no archive leads to can still be undone, and with it the deal, or the vote itself.
        if history.standing().reached_epoch() < Some(epoch)
            || !duty.may_drop_copy(chunk.number, read.iter().map(|it| it.0).collect())
        {
            return Err(Error::Unavailable(format!("{} must stay whole", chunk.name())));
        }
        let name = file_name(chunk);
        places.iter().try_for_each(|place| match place {
            Place::Shelf => history.shelf().remove(chunk),
            Place::Archive => (archive.objects.remove(&self.locate(&name)))
                .map_err(|error| failed("delete", &name, &error)),
            Place::Pieces => Ok(()),
        })
    }
}
