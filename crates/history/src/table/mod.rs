//! The table of cuts, which finds a chunk and proves that it belongs to the history.
//!
//! Its [`Tail`] is in memory, in the file `cuts`, and in every checkpoint. All the rest is in
//! sheets, which the tail names by their hashes. So whoever trusts a checkpoint can fetch the whole
//! table from any peer.

mod sheet;

use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use borsh::BorshDeserialize;
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::{
    CertifiedSeal, Cut, CutNumber, CutRanges, Digest, Height, MerklePath, Peaks, Position,
    RangeNode, Seal, SealedCut, Timestamp, codec,
};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

pub use self::sheet::Tail;
use self::sheet::{End, Row, SHEET_BITS, SHEET_ROWS, Sheet, Tree};
use crate::{FileId, PAGE_BYTES, Shelf};

const TAIL_FILE: &str = "cuts";
/// About 12 MB, with their trees.
const CACHED_SHEETS: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Every cut so far. A look-up fails if it needs a sheet that is missing.
pub struct Table {
    shelf: Shelf,
    tail: RwLock<Arc<Tail>>,
    /// Held while the tail is replaced, so that readers never wait for the disk.
    writing: Mutex<()>,
    sheets: Mutex<LruCache<FileId, Arc<Sheet>>>,
    unreadable: Mutex<BTreeSet<FileId>>,
}

impl Table {
    /// Opens the table on `shelf`. If its tail is lost it is empty, until it [adopts](Self::adopt)
    /// that of a checkpoint.
    pub fn open(shelf: Shelf) -> Self {
        let tail = load_tail(&shelf).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "passing over the table of cuts");
            }
            Tail::default()
        });
        let (tail, sheets) = (RwLock::new(tail.into()), LruCache::sparse(CACHED_SHEETS).into());
        Self { shelf, tail, writing: Mutex::default(), sheets, unreadable: Mutex::default() }
    }

    fn tail(&self) -> Arc<Tail> {
        self.tail.read().clone()
    }

    /// How many cuts there are.
    pub fn count(&self) -> u64 {
        self.tail.read().count()
    }

    /// The last cut.
    pub fn newest(&self) -> Option<Cut> {
        self.tail.read().newest()
    }

    /// Takes a checkpoint's tail, if that is longer. It does so even if it fails to save it.
    pub fn adopt(&self, tail: &Tail) -> Result<(), Error> {
        let _writing = self.writing.lock();
        if tail.count() <= self.count() {
            return Ok(());
        }
        *self.tail.write() = Arc::new(tail.clone());
        save_tail(&self.shelf, tail)
    }

    /// Adds consecutive cuts, durably: all or none. One that it has already must be the same.
    ///
    /// # Panics
    /// If they would leave a gap.
    pub fn append(&self, cuts: impl IntoIterator<Item = Cut>) -> Result<(), Error> {
        let _writing = self.writing.lock();
        let mut tail = Tail::clone(&self.tail());
        for cut in cuts {
            if cut.number.0 >= self.count() {
                tail.push(cut).iter().try_for_each(|sheet| self.shelf.copy_from(sheet))?;
            } else if matches!(self.get(cut.number), Ok(Some(known)) if known != cut) {
                return Err(Error::Forked(cut.last_height));
            }
        }
        if tail.count() > self.count() {
            save_tail(&self.shelf, &tail)?;
            *self.tail.write() = Arc::new(tail);
        }
        Ok(())
    }

    /// Makes lost sheets again, from all cuts in order. Wrong cuts make none that the table names.
    pub fn mend(&self, cuts: impl IntoIterator<Item = Cut>) -> Result<(), Error> {
        let (mut tail, lost) = (Tail::default(), self.missing_sheets(Caching::Bypassed));
        for (_, cut) in (0..).zip(cuts).take_while(|(number, cut)| cut.number.0 == *number) {
            let mut wanted = tail.push(cut).into_iter().filter(|it| lost.contains(&it.id()));
            wanted.try_for_each(|sheet| self.shelf.copy_from(&sheet))?;
        }
        Ok(())
    }

    /// Every sheet that should be on the shelf, but for those below one that cannot be read.
    pub fn sheets(&self) -> Vec<FileId> {
        let mut open: Vec<_> = self.tail().sheets.iter().cloned().enumerate().collect();
        let mut files = Vec::new();
        while let Some((level, sheet)) = open.pop() {
            for row in &sheet.rows {
                let &Row::Sheet { file, .. } = row else { break };
                files.push(file);
                if level > 1 {
                    open.extend(self.load(file).map(|below| (level - 1, below)));
                }
            }
        }
        files
    }

    /// Reads all of [`Self::sheets`], and returns those that are absent or damaged.
    pub fn missing_sheets(&self, caching: Caching) -> BTreeSet<FileId> {
        let is_missing = |file: &FileId| self.shelf.pages(*file, caching).check().is_err();
        self.sheets().into_iter().filter(is_missing).collect()
    }

    pub(crate) fn take_unreadable(&self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.unreadable.lock())
    }

    /// The cut with this number.
    pub fn get(&self, number: CutNumber) -> Result<Option<Cut>, Error> {
        self.first(|end| end.cut >= number)
    }

    /// The cut that holds the block at `height`.
    pub fn by_height(&self, height: Height) -> Result<Option<Cut>, Error> {
        Ok(self.first(|end| end.height >= height)?.filter(|it| it.first_height <= height))
    }

    /// The cut that holds the entry at `position`.
    pub fn by_position(&self, position: Position) -> Result<Option<Cut>, Error> {
        self.first(|end| end.next_position > position)
    }

    /// The cut that holds the first block at `time` or later. At a bucket's end, that has its ids.
    pub fn by_time(&self, time: Timestamp) -> Result<Option<Cut>, Error> {
        self.first(|end| end.timestamp >= time)
    }

    /// The first cut whose end `has_reached` holds for. It must hold for all after it too.
    fn first(&self, has_reached: impl Fn(End) -> bool) -> Result<Option<Cut>, Error> {
        let search = |sheet: &Arc<Sheet>| {
            sheet.rows.get(sheet.rows.partition_point(|row| !has_reached(row.end()))).copied()
        };
        let mut found = self.tail().sheets.iter().rev().find_map(search);
        loop {
            found = match found {
                Some(Row::Sheet { file, .. }) => search(&self.load(file)?),
                Some(Row::Cut(cut)) => return Ok(Some(cut)),
                None => return Ok(None),
            };
        }
    }

    /// What validators sign about the cut with this number.
    pub fn seal(&self, number: CutNumber) -> Result<Option<Seal>, Error> {
        let Some(cut) = self.get(number)? else { return Ok(None) };
        let tail = self.tail();
        let peaks = |tree| Peaks::read(number.0 + 1, |node| self.node(&tail, tree, node));
        let ranges = CutRanges { history: peaks(Tree::History)?, results: peaks(Tree::Results)? };
        Ok(Some(ranges.seal(&cut)))
    }

    /// The proof that `seal` covers `cut`, if it does and the table reaches it.
    pub fn sealed(
        &self,
        cut: Cut,
        seal: Option<CertifiedSeal>,
    ) -> Result<Option<SealedCut>, Error> {
        let covers =
            |it: &CertifiedSeal| (cut.number.0..self.count()).contains(&it.statement.seal.cut.0);
        let Some(seal) = seal.filter(covers) else { return Ok(None) };
        Ok(Some(SealedCut {
            cut,
            path: self.history_path(cut.number, seal.statement.seal.cut)?,
            seal,
        }))
    }

    /// The path from the leaf of cut `number` to the history root in the seal of cut `sealed`.
    pub fn history_path(&self, number: CutNumber, sealed: CutNumber) -> Result<MerklePath, Error> {
        self.extend_path(MerklePath::default(), Tree::History, number, sealed.next().0, &[])
    }

    /// Continues a `path` that ends at the results of cut `number`, up to the results root in the
    /// seal of cut `sealed`.
    pub fn results_path(
        &self,
        path: MerklePath,
        number: CutNumber,
        sealed: CutNumber,
    ) -> Result<MerklePath, Error> {
        self.results_path_beyond(path, number, sealed.next().0, &[])
    }

    /// The same, up to the root over the first `count` cuts and then the results of `later` ones.
    pub fn results_path_beyond(
        &self,
        path: MerklePath,
        number: CutNumber,
        count: u64,
        later: &[Digest],
    ) -> Result<MerklePath, Error> {
        self.extend_path(path, Tree::Results, number, count, later)
    }

    fn extend_path(
        &self,
        mut path: MerklePath,
        tree: Tree,
        number: CutNumber,
        count: u64,
        later: &[Digest],
    ) -> Result<MerklePath, Error> {
        let tail = self.tail();
        if count > tail.count() || number.0 >= count + later.len() as u64 {
            return Err(Error::Unavailable(format!("no such path leads from cut {number}")));
        }
        let mut peaks = Peaks::read(count, |node| self.node(&tail, tree, node))?;
        let added: Vec<_> = later.iter().flat_map(|&leaf| peaks.push(leaf)).collect();
        let node = |node: RangeNode| match node.index().checked_sub(RangeNode::count_for(count)) {
            Some(index) => Ok(added[index as usize]),
            None => self.node(&tail, tree, node),
        };
        peaks.extend_path(&mut path, number.0, node).map(|()| path)
    }

    /// A node whose leaves are all in `tail`.
    fn node(&self, tail: &Tail, tree: Tree, node: RangeNode) -> Result<Digest, Error> {
        let row_at = |level: u32| node.last_leaf >> (level * SHEET_BITS);
        let is_in_tail =
            |level: &u32| row_at(level + 1) == tail.count() >> ((level + 1) * SHEET_BITS);
        let (wanted, depth) = (node.level / SHEET_BITS, node.level % SHEET_BITS);
        let top = (wanted..).find(is_in_tail).expect("the top sheet is in the tail");
        let mut sheet = tail.sheets[top as usize].clone();
        for level in (wanted + 1..=top).rev() {
            let Row::Sheet { file, .. } = sheet.rows[(row_at(level) % SHEET_ROWS) as usize] else {
                unreachable!("only the lowest level holds cuts")
            };
            sheet = self.load(file)?;
        }
        Ok(sheet.tree(tree).level(depth)[(row_at(wanted) % SHEET_ROWS) as usize >> depth])
    }

    fn load(&self, file: FileId) -> Result<Arc<Sheet>, Error> {
        if let Some(sheet) = self.sheets.lock().get(&file) {
            return Ok(sheet.clone());
        }
        let read = self.shelf.pages(file, Caching::Allowed).contents();
        let bytes = read.inspect_err(|_| _ = self.unreadable.lock().insert(file))?;
        let sheet = Arc::new(Sheet::deserialize(&mut &*bytes).map_err(|_| file.damaged_at(0))?);
        self.sheets.lock().put(file, sheet.clone());
        Ok(sheet)
    }
}

fn save_tail(shelf: &Shelf, tail: &Tail) -> Result<(), Error> {
    let encoded = codec::encode(tail);
    let mut bytes = codec::encode(&(Digest::blake3(&encoded), encoded));
    bytes.resize(bytes.len().next_multiple_of(PAGE_BYTES as usize), 0);
    let mut draft = shelf.draft(TAIL_FILE)?;
    // Twice, so that one bad sector does not lose it.
    draft.append(&bytes.repeat(2))?;
    draft.publish_as(TAIL_FILE)
}

fn load_tail(shelf: &Shelf) -> io::Result<Tail> {
    let bytes = shelf.load(TAIL_FILE)?;
    let decode = |mut copy: &[u8]| {
        let (hash, encoded) = <(Digest, Vec<u8>)>::deserialize(&mut copy)?;
        if hash != Digest::blake3(&encoded) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Tail::try_from_slice(&encoded)
    };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    decode(first).or_else(|_| decode(second))
}
