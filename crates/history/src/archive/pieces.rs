//! This validator's own pieces of chunks. None is ever deleted (X6).

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use tidewater_protocol::{CutNumber, Digest, Duty, PIECE_COUNT, PieceSet};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::{Archive, failed, file_name};
use crate::pieces::{Coded, Object, Slice, Stripe, name};
use crate::{FileId, GROUP_CUTS, Pages, Place, Remote, Shelf, Table};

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

    /// Makes sure that the marked archive gives back all of these pieces, and returns their root.
    /// Those that it lacks are made from `copy`. `None` if that takes a copy, and this one is not sound.
    pub fn keep_pieces(&self, copy: &Pages, pieces: PieceSet) -> Result<Option<Digest>, Error> {
        let (archive, chunk) = (self.pinned()?, copy.id());
        let stored =
            Vec::from_iter(pieces.iter().map(|it| (it, archive.check_piece(chunk, it).ok())));
        if let Ok(Some(root)) = stored.iter().map(|it| it.1).all_equal_value() {
            return Ok(Some(root));
        }
        // A fault of memory during one pass would give a piece that is wrong, and passes every check.
        // So the root comes from a pass of its own.
        let Ok(Coded { root, .. }) = Coded::of(copy, &[]) else { return Ok(None) };
        let lacking = Vec::from_iter(stored.iter().filter(|it| it.1 != Some(root)).map(|it| it.0));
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

    /// The cut and the files of the checkpoint from which a rebuild would start (A3).
    pub fn base(&self, table: &Table) -> Result<Option<(CutNumber, Vec<FileId>)>, Error> {
        let Some((sealed, _)) = self.seals()?.next().transpose()? else { return Ok(None) };
        let end = sealed.next().min(CutNumber(table.count()));
        let Some((number, description)) = self.checkpoint_before(end)? else { return Ok(None) };
        let (manifest, cut) = (description.manifest, table.get(number)?);
        let is_named = cut.is_some_and(|cut| cut.checkpoint == manifest.offer().manifest);
        Ok(is_named.then_some((number, manifest.files)))
    }

    /// Reads all of a file from the marked archive, past the cache.
    pub fn read_back(&self, file: FileId) -> Result<(), Error> {
        self.pinned()?.pages(file, Caching::Bypassed).check()
    }

    /// Deletes the copies of a coded chunk in these places, if `duty` allows it, just after all its
    /// pieces have been read from the marked archive (W18). Nothing else deletes a last copy.
    pub fn drop_copies(
        &self,
        chunk: FileId,
        duty: &Duty,
        shelf: &Shelf,
        places: &[Place],
    ) -> Result<(), Error> {
        let archive = self.pinned()?;
        let read = duty.pieces.iter().map(|it| Ok((it, archive.check_piece(chunk, it)?)));
        let read = read.collect::<Result<Vec<_>, Error>>()?;
        let alike = read.iter().filter(|it| it.1 == read[0].1).map(|it| it.0);
        if !duty.may_drop_copy(chunk.number, alike.collect()) {
            return Err(Error::Unavailable(format!("{} must stay whole", chunk.name())));
        }
        let name = file_name(chunk);
        places.iter().try_for_each(|place| match place {
            Place::Shelf => shelf.remove(chunk),
            Place::Archive => (archive.objects.remove(&self.locate(&name)))
                .map_err(|error| failed("delete", &name, &error)),
            Place::Pieces => Ok(()),
        })
    }
}
