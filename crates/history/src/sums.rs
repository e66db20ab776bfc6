//! Quick checksums of the very bytes that were hashed, to compare further reads with.
//!
//! They are GMAC under a random key. Neither the key nor a sum leaves the process, so other bytes
//! pass with a chance below 2^-110, even if a liar chooses them. They cost a fifth of the pages' hashes.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use tidewater_storage::Error;

use crate::Pages;
use crate::pages::HASHED_TOGETHER_BYTES;

static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| {
    let mut secret = [0; 16];
    aws_lc_rs::rand::fill(&mut secret).expect("the system has randomness");
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &secret).expect("it has a key's length"))
});

/// The length and the checksum of one part of a file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Sum {
    size_bytes: u64,
    chain: [u8; blake3::OUT_LEN],
}

impl Sum {
    fn of(bytes: &[u8]) -> Self {
        Self::default().and(bytes)
    }

    /// With more bytes. All but a part's last must come in multiples of [`HASHED_TOGETHER_BYTES`].
    pub fn and(self, bytes: &[u8]) -> Self {
        let chain = bytes.chunks(HASHED_TOGETHER_BYTES).fold(self.chain, |chain, piece| {
            // A nonce only keeps the key from those who see tags, and nobody does.
            let nonce = Nonce::assume_unique_for_key([0; _]);
            let tag = KEY.seal_in_place_separate_tag(nonce, Aad::from(piece), &mut []);
            blake3::keyed_hash(&chain, tag.expect("a piece is short").as_ref()).into()
        });
        Self { size_bytes: self.size_bytes + bytes.len() as u64, chain }
    }
}

/// Those of a file's first parts.
#[derive(Clone, Default)]
pub struct Sums(pub(crate) Vec<Sum>);

impl Sums {
    /// Reads the whole file, and gives the sums of all its parts.
    pub(crate) fn complete(&self, pages: &Pages) -> Result<Self, Error> {
        let sum = |number: usize, part: Bytes| {
            self.0.get(number).map_or_else(|| Sum::of(&part), |it| *it)
        };
        let sums = self.parts(pages).enumerate().map(|(number, part)| Ok(sum(number, part?)));
        sums.collect::<Result<_, _>>().map(Self)
    }

    /// As [`Pages::parts`], which has the last word on a part that differs.
    pub(crate) fn parts(&self, pages: &Pages) -> impl Iterator<Item = Result<Bytes, Error>> {
        let summed = self.0.iter().scan(0, move |end, &sum| {
            let range = std::mem::replace(end, *end + sum.size_bytes)..*end;
            let same = pages.source.read(range.clone()).ok().filter(|it| Sum::of(it) == sum);
            Some(same.map_or_else(|| pages.read(range), Ok))
        });
        summed.chain(pages.parts_from(self.0.iter().map(|it| it.size_bytes).sum()))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::CutNumber;

    use super::*;
    use crate::{FileKind, PAGE_BYTES, PageWriter};

    #[test]
    fn a_writers_sums_fit_its_bytes_and_pass_no_spoiled_or_missing_page() {
        let (mut writer, mut parts) = (PageWriter::default(), Vec::new());
        for size_bytes in [70_000, 5, 200_001] {
            (1..3).for_each(|byte| writer.write(&vec![byte; size_bytes]));
            parts.push(writer.take());
        }
        let (sums, (id, rest)) = (writer.sums(), writer.finish(FileKind::Chunk, CutNumber(0)));
        assert!(parts.iter().map(|it| Sum::of(it)).eq(sums.0.iter().copied()));
        let file = [parts.concat(), rest].concat();
        let all = sums.complete(&Pages::new(id, file.clone())).unwrap();
        for offset in (9..file.len()).step_by(PAGE_BYTES as usize) {
            let mut spoiled = file.clone();
            spoiled[offset] ^= 1;
            for pages in [spoiled, file[..offset].to_vec()].map(|it| Pages::new(id, it)) {
                assert!(sums.complete(&pages).is_err() && all.complete(&pages).is_err());
            }
        }
    }
}
