//! One object of [signposts](super::signposts): a tree of blocks, written in one pass.
//!
//! Each block follows its children, so the root comes last. After it is the [`Summary`]. Only that is
//! believed, so only it has a code, which needs the storage secret.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_protocol::{Digest, Position, codec};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;
use twox_hash::XxHash3_64;

use super::signposts::Span;
use super::{Archive, GROUP_CUTS, failed, group_folder};
use crate::movements::{Setback, Signpost};

/// About 1,500 signposts, or 800 children. So four levels hold the longest list.
const BLOCK_BYTES: usize = 8 << 10;
/// A checksum, the level, and the count of entries.
const HEAD_BYTES: usize = 8 + 1 + 2;
/// Three numbers in LEB128.
const MOST_ENTRY_BYTES: usize = 30;
/// How many blocks a merge reads or writes at a time.
const PIECE_BLOCKS: u64 = 64;
/// Two ways from the root to a leaf. A forged tree could have no end.
const MOST_READS: usize = 8;
const SUMMARY_BYTES: u64 = size_of::<(Summary, Digest)>() as u64;

/// Reads a part of the object with this full name.
pub(super) type Get<'a> = &'a dyn Fn(&str, Range<u64>) -> std::io::Result<Bytes>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    pub blocks: u64,
    /// The first position of its cuts.
    pub start: Position,
    pub setback: Setback,
}

/// A signpost, or the first of a child, with the number of that child's block.
type Pointer = (Signpost, u64);

pub(super) struct List<'a> {
    archive: &'a Archive,
    first: u64,
    name: String,
}

impl<'a> List<'a> {
    pub fn new(archive: &'a Archive, Span { first, count }: Span) -> Self {
        let folder = group_folder(&format!("movements/{count}"), first / GROUP_CUTS);
        Self { archive, first, name: format!("{folder}/{first:012}") }
    }

    /// `None` if the list is absent, has lost its end, or does not end with this `chunk`. After
    /// `accept-loss`, a cut's number may be used again.
    pub fn summary(&self, chunk: Digest) -> Result<Option<Summary>, Error> {
        let path = self.archive.locate(&self.name);
        let (folder, name) = path.rsplit_once('/').expect("it is in a folder");
        let before = self.first.checked_sub(1).map_or(String::new(), |it| format!("{it:012}"));
        let listed = self.archive.objects.list(folder, &before);
        let listed = listed.map_err(|error| failed("list", &self.name, &error))?;
        let own = listed.iter().find(|it| it.name == name && it.size_bytes >= SUMMARY_BYTES);
        let Some(end) = own.map(|it| it.size_bytes) else { return Ok(None) };
        let decoded = codec::decode(&self.get(end - SUMMARY_BYTES..end)?).ok();
        Ok(decoded.filter(|&(summary, code)| self.code(summary, chunk).eq(&code)).map(|it| it.0))
    }

    /// The signposts in `range`, from its start or its end, until there are `limit`. `None` if a
    /// block cannot be read.
    pub fn find(
        &self,
        (summary, get): (Summary, Get),
        range: &RangeInclusive<Signpost>,
        (is_backward, limit): (bool, usize),
    ) -> Option<Vec<Position>> {
        let (path, mut found) = (self.archive.locate(&self.name), Vec::new());
        let mut unread = Vec::from_iter(summary.blocks.checked_sub(1));
        for _ in 0..MOST_READS {
            let Some(number) = unread.pop().filter(|_| found.len() < limit) else { break };
            let block = get(&path, bytes_of(number..number + 1)).ok()?;
            let (level, entries) = decode(&block, summary.start).filter(|it| it.1.is_sorted())?;
            let start = entries.partition_point(|it| it.0 < *range.start());
            let end = entries.partition_point(|it| it.0 <= *range.end());
            let mut inside = entries.get(start.saturating_sub((level > 0).into())..end)?.to_vec();
            if is_backward == (level == 0) {
                inside.reverse();
            }
            match level {
                0 => found.extend(inside.iter().map(|it| it.0.position())),
                _ => unread.extend(inside.iter().map(|it| it.1).filter(|&child| child < number)),
            }
        }
        found.truncate(limit);
        Some(found)
    }

    /// All of its signposts, a block at a time.
    pub fn all(&self, summary: Summary) -> impl Iterator<Item = Result<Vec<Pointer>, Error>> {
        let (mut piece, mut last) = (Bytes::new(), Signpost::default());
        (0..summary.blocks).map(move |number| {
            if number.is_multiple_of(PIECE_BLOCKS) {
                piece = self.get(bytes_of(number..summary.blocks.min(number + PIECE_BLOCKS)))?;
            }
            match decode(&piece.split_to(BLOCK_BYTES.min(piece.len())), summary.start) {
                Some((1.., _)) => Ok(Vec::new()),
                Some((_, all))
                    if all.iter().all(|it| std::mem::replace(&mut last, it.0) <= it.0) =>
                {
                    Ok(all)
                }
                _ => Err(Error::damaged(&self.name, number * BLOCK_BYTES as u64)),
            }
        })
    }

    /// The signposts must ascend. It counts the blocks itself.
    pub fn store(
        &self,
        (mut summary, chunk): (Summary, Digest),
        mut signposts: impl Iterator<Item = Result<Signpost, Error>>,
    ) -> Result<Summary, Error> {
        let mut tree = Some(Tree { start: summary.start, ..Tree::default() });
        let mut next_piece = || {
            let Some(open) = &mut tree else { return Ok(None) };
            for signpost in signposts.by_ref() {
                open.push(0, (signpost?, 0));
                if open.unsent.len() >= PIECE_BLOCKS as usize * BLOCK_BYTES {
                    return Ok(Some(std::mem::take(&mut open.unsent).into()));
                }
            }
            summary.blocks = open.finish();
            codec::encode_into(&(summary, self.code(summary, chunk)), &mut open.unsent);
            Ok(tree.take().map(|it| it.unsent.into()))
        };
        self.archive.put(&self.name, std::iter::from_fn(|| next_piece().transpose()))?;
        Ok(summary)
    }

    /// Frees its space, which needs no right to delete.
    pub fn empty(&self) -> Result<(), Error> {
        self.archive.put(&self.name, std::iter::empty())
    }

    fn code(&self, summary: Summary, chunk: Digest) -> Digest {
        Digest::of("signposts", &(self.archive.secret, &self.name, chunk, summary))
    }

    fn get(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let Self { archive, name, .. } = self;
        let read = archive.objects.get(&archive.locate(name), range.clone(), Caching::Bypassed);
        read.map_err(|error| Error::reading(name, range.start, &error))
    }
}

fn bytes_of(blocks: Range<u64>) -> Range<u64> {
    blocks.start * BLOCK_BYTES as u64..blocks.end * BLOCK_BYTES as u64
}

#[derive(Default)]
struct Tree {
    start: Position,
    /// The open block of each level, from the leaves up.
    open: Vec<OpenBlock>,
    blocks: u64,
    unsent: Vec<u8>,
}

#[derive(Default)]
struct OpenBlock {
    first: Signpost,
    last: Signpost,
    count: u16,
    bytes: Vec<u8>,
}

impl Tree {
    /// An entry is the gap from the account's last position, or else from the list's start and then
    /// the gap from the last account. Its lowest bit says which.
    fn push(&mut self, level: usize, (signpost, child): Pointer) {
        if self.open.len() == level {
            self.open.push(OpenBlock::default());
        } else if HEAD_BYTES + self.open[level].bytes.len() + MOST_ENTRY_BYTES > BLOCK_BYTES {
            let entry = self.close(level);
            self.push(level + 1, entry);
        }
        let OpenBlock { first, last, count, bytes } = &mut self.open[level];
        let mut write = |number| _ = leb128::write::unsigned(bytes, number);
        if *count > 0 && signpost.account() == last.account() {
            write((signpost.position().0 - last.position().0) << 1);
        } else {
            write((signpost.position().0 - self.start.0) << 1 | 1);
            write(signpost.account() - last.account());
        }
        if level > 0 {
            write(child);
        }
        (*first, *last, *count) =
            (if *count == 0 { signpost } else { *first }, signpost, *count + 1);
    }

    fn close(&mut self, level: usize) -> Pointer {
        let OpenBlock { first, count, bytes, .. } = std::mem::take(&mut self.open[level]);
        let mut body = [codec::encode(&(level as u8, count)), bytes].concat();
        body.resize(BLOCK_BYTES - size_of::<u64>(), 0);
        self.unsent.extend(XxHash3_64::oneshot(&body).to_le_bytes());
        self.unsent.extend(body);
        self.blocks += 1;
        (first, self.blocks - 1)
    }

    /// Closes every level, and counts the blocks.
    fn finish(&mut self) -> u64 {
        let mut level = 0;
        while level < self.open.len() {
            let entry = self.close(level);
            level += 1;
            if level < self.open.len() {
                self.push(level, entry);
            }
        }
        self.blocks
    }
}

/// A block's level and entries.
fn decode(block: &[u8], start: Position) -> Option<(u8, Vec<Pointer>)> {
    let (checksum, mut body) = block.split_first_chunk()?;
    (XxHash3_64::oneshot(body).to_le_bytes() == *checksum).then_some(())?;
    let (level, count) = <(u8, u16)>::deserialize(&mut body).ok()?;
    let (mut entries, mut account, mut position) =
        (Vec::with_capacity(count.into()), 0u64, start.0);
    let mut read = || leb128::read::unsigned(&mut body).ok();
    for _ in 0..count {
        let gap = read()?;
        if gap & 1 == 1 {
            (account, position) = (account.checked_add(read()?)?, start.0);
        }
        position = position.checked_add(gap >> 1)?;
        entries.push((
            Signpost::new(account, Position(position)),
            if level > 0 { read()? } else { 0 },
        ));
    }
    Some((level, entries))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use tidewater_lab_disk::MemoryObjects;
    use tidewater_storage::Identity;
    use tidewater_testkit::TestNetwork;

    use super::*;

    /// A block's checksum takes no secret. A statement that began too early would lack lines.
    #[test]
    fn a4_a_forged_block_leads_nowhere_outside_the_range() {
        let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
        let archive = Archive::new(Arc::new(MemoryObjects::default()), identity, [0; 32]);
        let list = List::new(&archive, Span { first: 0, count: 1 });
        let summary = Summary { blocks: 1, start: Position(0), setback: Setback::default() };
        let range = Signpost::new(0, Position(9))..=Signpost::new(0, Position(u64::MAX));
        for are_late in 0..=u8::MAX {
            let bytes = (0..8).flat_map(|bit| [(are_late >> bit & 1) * 18 + 1, 0]).collect();
            let open = vec![OpenBlock { count: 8, bytes, ..OpenBlock::default() }];
            let mut tree = Tree { open, ..Tree::default() };
            tree.finish();
            let get: Get = &|_, _| Ok(tree.unsent.clone().into());
            for limit in [1, 8] {
                let found = list.find((summary, get), &range, (false, limit)).unwrap_or_default();
                assert!(found.iter().all(|&it| it == Position(9)), "{are_late:b}, {limit}");
            }
        }
    }

    #[test]
    fn a4_a_list_of_any_length_is_searched_both_ways_in_a_few_requests() {
        let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
        let archive = Archive::new(Arc::new(MemoryObjects::default()), identity, [0; 32]);
        let (list, gets) = (List::new(&archive, Span { first: 0, count: 1 }), Cell::new(0));
        let get: Get = &|name, range| {
            gets.set(gets.get() + 1);
            archive.objects.get(name, range, Caching::Bypassed)
        };
        // Each account has 5,000 even positions.
        let at = |number: u64| {
            Signpost::new((number / 10_000) << 20, Position((number % 10_000 + 7) << 30))
        };
        for count in [0, 1, 1_600, 5_001, 2_500_000] {
            let summary = Summary { blocks: 0, start: Position(7), setback: Setback::default() };
            let signposts = (0..count).map(|it| at(2 * it));
            list.store((summary, Digest::default()), signposts.clone().map(Ok)).unwrap();
            assert!(list.summary(Digest([1; 32])).unwrap().is_none());
            let summary = list.summary(Digest::default()).unwrap().unwrap();
            assert!(list.all(summary).flat_map(Result::unwrap).map(|it| it.0).eq(signposts));

            for (number, is_backward) in (0..2 * count + 9)
                .step_by(1 + count as usize / 307)
                .zip([true, false].into_iter().cycle())
            {
                let first = number / 10_000 * 10_000;
                let numbers = if is_backward { first..=number } else { number..=first + 9_999 };
                let range = at(*numbers.start())..=at(*numbers.end());
                let there = numbers.filter(|it| it % 2 == 0 && *it < 2 * count);
                let mut expected = Vec::from_iter(there.map(|it| at(it).position()));
                if is_backward {
                    expected.reverse();
                }
                expected.truncate(100);
                assert_eq!(list.find((summary, get), &range, (is_backward, 100)), Some(expected));
                assert!(gets.take() <= 5);
            }
        }
    }
}
