//! Lets files on different disks share the bytes that they have in common.
//!
//! A hundred validators store the same batches and blocks, each in an order of its own and between
//! checksums of its own. A packed file keeps only what no earlier file had, and points to the rest.
//! It reads exactly as it did before.

use std::ops::Range;
use std::sync::Arc;

/// A shorter repetition saves less than pointing to it costs.
const LEAST_REPEATED_BYTES: usize = 128;
/// How many bytes a place is known by.
const KEY_BYTES: usize = 64;
/// Every place is looked up, so noting one in so many finds all but the shortest repetitions.
const NOTED_EVERY_BYTES: usize = 16;
/// Enough to remember the last 30 MB or so that were new.
const PLACE_BITS: u32 = 21;

type Source = Arc<Vec<u8>>;

/// Remembers where recently packed bytes are. One serves all the disks that are to share.
#[derive(Default)]
pub(crate) struct Places {
    /// By a hash of the bytes that begin there. A newer place pushes an older one out.
    places: Vec<Option<(Source, usize)>>,
}

/// A file's bytes, as pieces of its own and of other files'.
pub(crate) struct Packed {
    own: Source,
    pieces: Box<[Piece]>,
}

struct Piece {
    /// Where in the file the piece ends.
    end: u32,
    /// Where in its source it begins.
    start: u32,
    /// Another file's bytes, or else this one's.
    source: Option<Source>,
}

impl Places {
    pub fn pack(&mut self, bytes: &[u8]) -> Packed {
        self.places.resize(1 << PLACE_BITS, None);
        let narrow = |offset: usize| u32::try_from(offset).expect("a simulated file is small");
        let (mut own, mut pieces, mut done) = (Vec::new(), Vec::new(), 0);
        while done < bytes.len() {
            let found = (done..bytes.len()).find_map(|at| self.repetition(bytes, done, at));
            let new_end = found.as_ref().map_or(bytes.len(), |(range, ..)| range.start);
            pieces.push(Piece { end: narrow(new_end), start: narrow(own.len()), source: None });
            own.extend_from_slice(&bytes[done..new_end]);
            let Some((range, source, start)) = found else { break };
            pieces.push(Piece {
                end: narrow(range.end),
                start: narrow(start),
                source: Some(source),
            });
            done = range.end;
        }
        let own = Arc::new(own.to_vec());
        for at in (0..own.len()).step_by(NOTED_EVERY_BYTES) {
            if let Some(place) = place_of(&own[at..]) {
                self.places[place] = Some((own.clone(), at));
            }
        }
        Packed { own, pieces: pieces.into() }
    }

    /// The longest known range around `at` that begins no earlier than `done`, its source, and
    /// where it begins in that.
    fn repetition(
        &self,
        bytes: &[u8],
        done: usize,
        at: usize,
    ) -> Option<(Range<usize>, Source, usize)> {
        let (source, known_at) = self.places[place_of(&bytes[at..])?].as_ref()?;
        let is_equal = |(one, other): &(&u8, &u8)| one == other;
        let after = bytes[at..].iter().zip(&source[*known_at..]).take_while(is_equal).count();
        let earlier = bytes[done..at].iter().rev().zip(source[..*known_at].iter().rev());
        let before = earlier.take_while(is_equal).count();
        (before + after >= LEAST_REPEATED_BYTES && after > 0)
            .then(|| (at - before..at + after, source.clone(), known_at - before))
    }
}

fn place_of(bytes: &[u8]) -> Option<usize> {
    const ODD_CONSTANT: u64 = 0x9e37_79b9_7f4a_7c15;
    let (words, _) = bytes.first_chunk::<KEY_BYTES>()?.as_chunks();
    // Zeros are everywhere, and pointing to them would cut whole records into pieces.
    if words.iter().filter(|word| **word == [0; 8]).count() > 2 {
        return None;
    }
    let mix = |hash: u64, word: &[u8; 8]| hash.rotate_left(23) ^ u64::from_le_bytes(*word);
    Some((words.iter().fold(0, mix).wrapping_mul(ODD_CONSTANT) >> (64 - PLACE_BITS)) as usize)
}

impl Packed {
    pub fn len(&self) -> usize {
        self.pieces.last().map_or(0, |piece| piece.end as usize)
    }

    /// Fills `buffer` from `offset` on. The caller has checked that the file is long enough.
    pub fn read(&self, mut offset: usize, mut buffer: &mut [u8]) {
        let mut index = self.pieces.partition_point(|piece| piece.end as usize <= offset);
        while !buffer.is_empty() {
            let Piece { end, start, source } = &self.pieces[index];
            let begins_at = index.checked_sub(1).map_or(0, |it| self.pieces[it].end as usize);
            let count = buffer.len().min(*end as usize - offset);
            let from = *start as usize + offset - begins_at;
            let (part, rest) = buffer.split_at_mut(count);
            part.copy_from_slice(&source.as_ref().unwrap_or(&self.own)[from..from + count]);
            (buffer, offset, index) = (rest, offset + count, index + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_same_records_in_another_order_are_shared_and_read_back_unchanged() {
        let (mut random, mut places) = (ChaCha8Rng::seed_from_u64(0), Places::default());
        let mut record = || (0..random.random_range(0..900)).map(|_| random.random()).collect();
        let mut records: Vec<Vec<u8>> = (0..300).map(|_| record()).collect();
        for copy in 0..5 {
            records.shuffle(&mut random);
            let sealed = |it: &Vec<u8>| [&random.random::<[u8; 16]>()[..], it].concat();
            let file: Vec<u8> = records.iter().flat_map(sealed).collect();
            let packed = places.pack(&file);
            assert_eq!(packed.len(), file.len());
            assert!(copy == 0 || packed.own.len() < file.len() / 10);
            let offsets = (0..100).map(|_| random.random_range(0..=file.len()));
            for offset in offsets.chain([0, file.len()]) {
                let mut read = vec![0; file.len() - offset];
                packed.read(offset, &mut read);
                assert!(read == file[offset..]);
            }
        }
    }
}
