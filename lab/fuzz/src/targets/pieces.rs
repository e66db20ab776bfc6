//! A piece of a coded chunk as an archive stores it, or a peer's request for a slice and its answer.
//!
//! Only the chunk's true pieces and slices verify under its true root.

use std::sync::LazyLock;

use tidewater_history::pieces::{Slice, SliceRequest, Stripe, code, root_of};
use tidewater_history::{FileId, FileKind, PAGE_BYTES, PageWriter};
use tidewater_protocol::{CutNumber, Digest, PieceSet, codec};

/// One that holds the chunk's own bytes, and one that must be decoded.
const PIECES: [u8; 2] = [0, 99];

struct Coded {
    chunk: FileId,
    objects: Vec<Vec<u8>>,
    root: Digest,
}

static CODED: LazyLock<Coded> = LazyLock::new(|| {
    let (chunk, bytes) = PageWriter::whole(FileKind::Chunk, CutNumber(0), vec![7; 9_000]);
    let objects = code(chunk, &bytes);
    Coded { chunk, root: root_of(chunk, 0, &objects[0]).expect("it is sound"), objects }
});

/// The chunk has one row, with which each object ends.
fn pages_of(piece: u8) -> &'static [u8] {
    let object = &CODED.objects[usize::from(piece)];
    &object[object.len() - PAGE_BYTES as usize..]
}

pub fn examples() -> Vec<Vec<u8>> {
    let Coded { chunk, ref objects, root } = *CODED;
    let exchange = |piece| {
        let (stripe, pieces) = (Stripe { chunk, level: 4, index: 0 }, PieceSet::from_iter([piece]));
        let path = objects[usize::from(piece)].strip_suffix(pages_of(piece));
        let path = path.and_then(|it| it.strip_prefix(&root.0)).expect("it begins with its root");
        let slice = Slice { piece, root, path: path.into(), pages: pages_of(piece).into() };
        assert!(slice.is_of(stripe), "it is sound");
        codec::encode(&(SliceRequest { stripe, pieces }, slice))
    };
    [PIECES.map(|piece| objects[usize::from(piece)].clone()), PIECES.map(exchange)].concat()
}

pub fn run(input: &[u8]) -> bool {
    let Coded { chunk, ref objects, root } = *CODED;
    for piece in PIECES {
        let verifies = root_of(chunk, piece, input) == Some(root);
        assert!(
            !verifies || input.starts_with(&objects[usize::from(piece)]),
            "a false piece verifies"
        );
    }
    let Ok((request, slice)) = codec::decode::<(SliceRequest, Slice)>(input) else { return false };
    _ = request.most_bytes();
    let verifies = slice.is_of(request.stripe) && slice.root == root;
    assert!(!verifies || slice.pages == pages_of(slice.piece), "a false slice verifies");
    true
}
