//! The parts of the table of cuts.
//!
//! A *sheet* has up to 1,024 rows. Those of the lowest level are cuts. A full sheet becomes a file,
//! and one row in a sheet of the next level. The sheets that are not full are the [`Tail`].

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Cut, CutNumber, Digest, Height, MerkleTree, Position, Timestamp};

use crate::{FileId, FileKind, PageWriter, Pages};

/// A sheet spans this many levels of the two hash trees. Three levels of sheets hold a billion cuts.
pub(super) const SHEET_BITS: u32 = 10;
pub(super) const SHEET_ROWS: u64 = 1 << SHEET_BITS;

/// One of the two hash trees that have a leaf for each cut.
#[derive(Clone, Copy)]
pub(super) enum Tree {
    History,
    Results,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Row {
    Cut(Cut),
    Sheet { file: FileId, end: End, roots: [Digest; 2] },
}

/// Where the last cut of a row ends.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct End {
    pub cut: CutNumber,
    pub height: Height,
    pub next_position: Position,
    pub timestamp: Timestamp,
}

impl Row {
    pub fn end(&self) -> End {
        match *self {
            Self::Cut(Cut { number, last_height, next_position, last_timestamp, .. }) => {
                End { cut: number, height: last_height, next_position, timestamp: last_timestamp }
            }
            Self::Sheet { end, .. } => end,
        }
    }

    fn hash(&self, tree: Tree) -> Digest {
        match (self, tree) {
            (Self::Cut(cut), Tree::History) => cut.leaf(),
            (Self::Cut(cut), Tree::Results) => cut.results,
            (Self::Sheet { roots, .. }, _) => roots[tree as usize],
        }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Sheet {
    pub rows: Vec<Row>,
    #[borsh(skip)]
    trees: [OnceLock<MerkleTree>; 2],
}

impl Sheet {
    pub fn tree(&self, tree: Tree) -> &MerkleTree {
        let make = || MerkleTree::new(self.rows.iter().map(|row| row.hash(tree)).collect());
        self.trees[tree as usize].get_or_init(make)
    }
}

/// The end of the table of cuts, which names all the rest by its hash. It takes under 700 kB.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Tail {
    newest: Option<Cut>,
    /// The lowest level first.
    pub(super) sheets: Vec<Arc<Sheet>>,
}

impl Tail {
    /// The last cut.
    pub fn newest(&self) -> Option<Cut> {
        self.newest
    }

    /// How many cuts there are, which is the number of the next.
    pub fn count(&self) -> u64 {
        self.newest.map_or(0, |cut| cut.number.next().0)
    }

    /// Adds the next cut, and returns the sheets that it has filled.
    pub fn push(&mut self, cut: Cut) -> Vec<Pages> {
        assert_eq!(cut.number.0, self.count(), "no cut is skipped");
        self.newest = Some(cut);
        let (mut row, mut filled) = (Row::Cut(cut), Vec::new());
        loop {
            if self.sheets.len() == filled.len() {
                self.sheets.push(Arc::default());
            }
            let sheet = Arc::make_mut(&mut self.sheets[filled.len()]);
            sheet.rows.push(row);
            sheet.trees = Default::default();
            if (sheet.rows.len() as u64) < SHEET_ROWS {
                return filled;
            }
            let (full, mut out) = (std::mem::take(sheet), PageWriter::default());
            out.encode(&full);
            let (file, bytes) = out.finish(FileKind::Sheet, cut.number);
            let roots = [Tree::History, Tree::Results].map(|tree| full.tree(tree).root());
            row = Row::Sheet { file, end: row.end(), roots };
            filled.push(Pages::new(file, bytes));
        }
    }
}
