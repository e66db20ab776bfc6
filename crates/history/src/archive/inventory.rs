//! What a rebuild needs, and what an archive lacks of that (A6).
//!
//! A rebuild needs every handover, the newest seal, the table up to that seal, and a way to the sealed
//! state: the *base*, which is the newest checkpoint that the table names, or else genesis, and every
//! chunk after it. A handover beyond the seal also needs the blocks that lead to it.
//!
//! An inventory asks only the archive, and changes nothing. It lists files without reading them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use itertools::Itertools;
use tidewater_protocol::{BlockDigest, Cut, CutNumber, Epoch, Height, Seal, Timestamp};
use tidewater_storage::Error;
use tidewater_storage::disk::Caching;

use super::{Archive, GROUP_CUTS, HANDOVERS, Item, STATE, file_name, handover_name, table_name};
use crate::{Chunk, Description, FileId};

/// How many checkpoints are tried, if the newest are spoiled.
const MOST_TRIES: usize = 16;
/// So many of the newest handovers are read, and the others listed. The archiver reads all each hour.
const READ_HANDOVERS: u32 = 16;

/// Something that an archive should hold, and does not give back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// The newest seal.
    Seal,
    /// A newest seal of this log. A further one is of a log that an accepted loss has undone.
    TrueSeal,
    /// The handover that begins this epoch.
    Handover(Epoch),
    /// The blocks between the newest seal and a later handover.
    Blocks,
    /// The cuts of this group.
    Table(u64),
    /// A chunk, or a file of the base.
    File(FileId),
}

impl fmt::Display for Lack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match *self {
            Self::Seal => "its newest seal".into(),
            Self::TrueSeal => "a true newest seal: it holds undone blocks, so move it away".into(),
            Self::Handover(epoch) => handover_name(epoch),
            Self::Blocks => "the blocks that lead to its newest handover".into(),
            Self::Table(group) => table_name(group),
            Self::File(id) => file_name(id),
        })
    }
}

/// How far a rebuild from an archive would get, if nothing is lacking.
#[derive(Debug, Default)]
pub struct Inventory {
    /// The newest epoch that a handover or the seal speaks of.
    pub epoch: Epoch,
    /// The newest seal.
    pub seal: Option<Seal>,
    /// The time of the last block under that seal.
    pub sealed_at: Timestamp,
    /// The cut and the files of the checkpoint from which it would start.
    pub base: Option<(CutNumber, Vec<FileId>)>,
    /// The chunks that it would replay, newest first, down to the first group that lacks any.
    pub chunks: Vec<FileId>,
    /// What it would miss.
    pub lacks: BTreeSet<Lack>,
}

impl Inventory {
    /// The files of the base, and then the chunks.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.base.iter().flat_map(|it| &it.1).chain(&self.chunks).copied()
    }
}

impl Archive {
    /// An outage is an error, and no lack: nothing is known then.
    pub fn inventory(&self) -> Result<Inventory, Error> {
        let mut inventory = Inventory::default();
        // The seal comes first, because all that it needs was stored before it.
        if let Some((_, name)) = self.seals()?.next().transpose()? {
            let mut items = self.items(&name);
            if let (Some(Ok(Item::Seal(seal))), Some(Ok(Item::Cuts(cuts)))) =
                (items.next(), items.next())
                && let Some(last) = cuts.last().filter(|cut| cut.number == seal.statement.seal.cut)
                && items.all(|item| item.is_ok())
            {
                (inventory.epoch, inventory.seal) =
                    (seal.statement.epoch, Some(seal.statement.seal));
                inventory.sealed_at = last.last_timestamp;
                self.add_files(seal.statement.seal.cut, &cuts, &mut inventory)?;
            } else {
                inventory.lacks.insert(Lack::Seal);
            }
        }
        self.add_handovers(&mut inventory)?;
        if !inventory.lacks.is_empty() {
            self.require_an_answer()?;
        }
        Ok(inventory)
    }

    /// For an auditor, who reads the chunks anyway: takes an inventory, and reads all of the base.
    pub fn first_lack(&self) -> Result<Option<Lack>, Error> {
        let Inventory { base, mut lacks, .. } = self.inventory()?;
        for file in base.into_iter().flat_map(|it| it.1) {
            if lacks.is_empty() && !self.gives_back(file)? {
                lacks.insert(Lack::File(file));
            }
        }
        Ok(lacks.pop_first())
    }

    /// Reads all of a file, past the cache, and says whether it is sound. An outage is an error.
    pub fn gives_back(&self, file: FileId) -> Result<bool, Error> {
        match self.pages(file, Caching::Bypassed).check() {
            Ok(()) => Ok(true),
            Err(_) => self.require_an_answer().map(|()| false),
        }
    }

    /// A bad sector or cold storage gives errors as an outage does. But in an outage listings fail too.
    pub(super) fn require_an_answer(&self) -> Result<(), Error> {
        self.list(HANDOVERS).map(drop)
    }

    /// `newest` are the cuts in the seal of cut `sealed`.
    fn add_files(
        &self,
        sealed: CutNumber,
        newest: &[Cut],
        Inventory { base, chunks, lacks, .. }: &mut Inventory,
    ) -> Result<(), Error> {
        let last_group = sealed.0 / GROUP_CUTS;
        let tables = if last_group > 0 { self.list_tables()? } else { BTreeSet::new() };
        let unlisted = (0..last_group).find(|group| !tables.contains(group));
        let mut unread = unlisted;
        let mut cuts_of = |group| match group == last_group {
            true => newest.to_vec(),
            false => self.cuts(group).inspect_err(|_| unread = Some(group)).unwrap_or_default(),
        };

        let cut = |number: CutNumber| {
            Ok(cuts_of(number.0 / GROUP_CUTS).into_iter().find(|cut| cut.number == number))
        };
        let end = CutNumber(sealed.0.saturating_add(1));
        let found = named_checkpoints(self, end, cut).next().transpose()?;
        *base = found.map(|(number, description)| (number, description.manifest.files));
        let mut state = BTreeMap::<_, BTreeSet<_>>::new();
        for &file in base.iter().flat_map(|it| &it.1) {
            state.entry(file.number.0 / GROUP_CUTS).or_default().insert(file);
        }
        for (group, files) in state {
            lacks
                .extend(files.difference(&self.list_files(STATE, group)?).copied().map(Lack::File));
        }

        let first = base.as_ref().map_or(CutNumber(0), |it| it.0.next());
        for group in (first.0 / GROUP_CUTS..=last_group).rev() {
            let (cuts, listed) = (cuts_of(group), self.list_chunks(group)?);
            let due = cuts.iter().rev().filter(|cut| cut.number >= first).map(FileId::chunk);
            lacks.extend(due.clone().filter(|id| !listed.contains(id)).map(Lack::File));
            chunks.extend(due);
            if cuts.is_empty() || !lacks.is_empty() {
                break;
            }
        }
        lacks.extend(unread.map(Lack::Table));
        Ok(())
    }

    fn add_handovers(&self, inventory: &mut Inventory) -> Result<(), Error> {
        let Inventory { epoch, seal, lacks, .. } = inventory;
        let names = self.list(HANDOVERS)?;
        let listed = BTreeSet::from_iter(names.iter().filter_map(|it| it.name.parse().ok()));
        *epoch = listed.last().map_or(*epoch, |&it| Epoch(it).max(*epoch));
        let unlisted = (1..=epoch.0).find(|it| !listed.contains(it));
        lacks.extend(unlisted.map(|it| Lack::Handover(Epoch(it))));

        let mut last = None;
        for epoch in (epoch.0.saturating_sub(READ_HANDOVERS) + 1..=epoch.0).map(Epoch) {
            last = self.handover(epoch).ok().flatten().map(|it| it.statement.last);
            lacks.extend(last.is_none().then_some(Lack::Handover(epoch)));
        }
        let (first, sealed) = seal.map_or((CutNumber(0), Height(0)), |it| {
            (CutNumber(it.cut.0.saturating_add(1)), it.height)
        });
        let Some(last) = last.filter(|it| it.height > sealed) else { return Ok(()) };
        let leads_there = |(height, name): &(Height, String)| {
            *height >= last.height
                && self.contents_of(name).is_ok_and(|it| it.spans(sealed, last.height))
        };
        if !self.endings_up_to(*epoch)?.iter().any(leads_there)
            && self.chunks_up_to(first, (last.height, last.block))?.is_empty()
        {
            lacks.insert(Lack::Blocks);
        }
        Ok(())
    }

    /// The chunk that holds the block `last`, and those before it down to cut `first`. None unless
    /// each of those cuts has one. They need no seal if a quorum has signed `last`.
    pub fn chunks_up_to(
        &self,
        first: CutNumber,
        last: (Height, BlockDigest),
    ) -> Result<Vec<FileId>, Error> {
        let groups = (first.0 / GROUP_CUTS..).map(|group| self.list_chunks(group));
        let listed = groups.take_while(|it| !it.as_ref().is_ok_and(BTreeSet::is_empty));
        let mut chunks: Vec<_> =
            listed.flatten_ok().filter_ok(|id| id.number >= first).try_collect()?;
        while let Some(&id) = chunks.last() {
            let chunk = Chunk::open(self.pages(id, Caching::Bypassed));
            match chunk.and_then(|chunk| chunk.block(last.0)) {
                Ok(block) if block.digest() == last.1 => break,
                Ok(_) | Err(Error::Damaged { .. }) => _ = chunks.pop(),
                Err(error) => return Err(error),
            }
        }
        let has_gap =
            chunks.iter().map(|id| id.number.0).dedup().zip(first.0..).any(|it| it.0 != it.1);
        Ok(chunks.into_iter().rev().filter(|_| !has_gap).collect())
    }
}

/// The checkpoints before cut `end` from which a rebuild could start, newest first: those that their
/// `cut` names. After `accept-loss`, an archive may hold others.
pub fn named_checkpoints(
    archive: &Archive,
    mut end: CutNumber,
    mut cut: impl FnMut(CutNumber) -> Result<Option<Cut>, Error>,
) -> impl Iterator<Item = Result<(CutNumber, Description), Error>> {
    let mut next = move || {
        let Some((number, description)) = archive.checkpoint_before(end)? else { return Ok(None) };
        end = number;
        let offer = description.manifest.offer();
        let named = cut(number)?.map(|cut| (cut.checkpoint, cut.last_height));
        Ok(Some((named == Some((offer.manifest, offer.height))).then_some((number, description))))
    };
    std::iter::from_fn(move || next().transpose()).take(MOST_TRIES).flatten_ok()
}
