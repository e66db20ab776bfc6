//! Taking the newest seal, with its table of cuts and the checkpoint from which a replay begins.

use tidewater_history::{FileKind, GROUP_CUTS, Item, Lack, in_waves};
use tidewater_protocol::{CertifiedSeal, Cut, CutNumber, CutRanges, Digest, Seal, codec};
use tidewater_storage::Error;

use super::{Folder, unless_spoiled};
use crate::checkpoint::take_from_archive;

/// How many seals are tried, if the newest are spoiled.
const MOST_TRIES: usize = 16;

impl Folder<'_> {
    pub(super) fn take_newest_seal(&mut self) -> Result<(), Error> {
        let (archive, mut gap) = (self.archive, None);
        for (tries, seal) in archive.seals()?.take(MOST_TRIES).enumerate() {
            let (cut, name) = seal?;
            // Peers send their newest seal to a validator that is far from having its cuts.
            if self.store.newest_seal().is_some_and(|it| it.statement.seal.cut >= cut)
                && cut.0 < self.table.count()
            {
                break;
            }
            if tries == 0 {
                gap = self.first_gap()?;
            }
            let is_in_reach = gap.is_none_or(|gap| cut < gap);
            match is_in_reach.then(|| unless_spoiled(self.take_seal(&name))).transpose()?.flatten()
            {
                Some(true) => break,
                is_ours => self.pass_over(&name, is_ours),
            }
        }
        Ok(())
    }

    /// A folder with a history of its own must not trade that for a seal which nothing leads to.
    fn first_gap(&self) -> Result<Option<CutNumber>, Error> {
        let lacks = self.archive.inventory()?.lacks;
        if let Some(lack) = lacks.first() {
            tracing::error!(%lack, "the archive lacks something, so the rebuild may need peers");
        }
        let chunks = lacks.iter().filter_map(|lack| match lack {
            Lack::File(id) if id.kind == FileKind::Chunk => Some(id.number),
            _ => None,
        });
        Ok(chunks.filter(|it| !self.voted.is_empty() && it.0 >= self.table.count()).min())
    }

    /// The table may not fit in memory. So it is read twice: to verify it, and to store it.
    /// Says whether the seal is of this log.
    fn take_seal(&mut self, name: &str) -> Result<bool, Error> {
        let (mut items, spoiled) = (self.archive.items(name), || Error::damaged(name, 0));
        let (Some(Item::Seal(seal)), Some(Item::Cuts(newest))) =
            (items.next().transpose()?, items.next().transpose()?)
        else {
            return Err(spoiled());
        };
        let is_of_this_epoch = seal.statement.epoch == self.store.epoch();
        if is_of_this_epoch && self.shuns(name) {
            return Ok(false);
        }
        let Some(hashes) = self.verify_table(&seal, &newest)? else { return Ok(false) };
        if !self.gains() {
            return Ok(true);
        }
        for (cuts, hash) in self.groups(hashes.len() as u64).zip(hashes) {
            let cuts = Some(cuts?).filter(|cuts| hash_of(cuts) == hash);
            self.table.append(cuts.ok_or_else(spoiled)?)?;
        }
        self.table.append(newest)?;
        let end = seal.statement.seal.cut.next();
        let newest = self.archive.checkpoints()?.next().transpose()?.map(|(number, _)| number);
        let own = self.store.checkpoints()?.pop().map(|it| self.table.by_height(it)).transpose()?;
        if own.flatten().map(|cut| cut.number) < newest {
            take_from_archive(self.store, self.table, self.archive, self.epochs.newest(), end)?;
        }
        unless_spoiled(self.take_log(name, None))?;
        self.store.sync()?;
        self.store.put_seal(&seal).map(|()| true)
    }

    fn groups(&self, count: u64) -> impl Iterator<Item = Result<Vec<Cut>, Error>> {
        let archive = self.archive;
        in_waves(0..count, move |&group| archive.cuts(group))
    }

    /// The hash of each full group of cuts, if they and `newest` are what a quorum has sealed, and
    /// agree with the folder.
    fn verify_table(
        &self,
        seal: &CertifiedSeal,
        newest: &[Cut],
    ) -> Result<Option<Vec<Digest>>, Error> {
        let signers = self.epochs.committee(seal.statement.epoch);
        // Retired keys must not seal what came after them.
        let next = self.epochs.handovers_after(seal.statement.epoch).first();
        let is_late = next.is_some_and(|it| it.statement.last.height < seal.statement.seal.height);
        if is_late || signers.is_none_or(|signers| seal.check(&signers).is_err()) {
            return Ok(None);
        }
        let (mut ranges, mut hashes, mut agrees) = (CutRanges::default(), Vec::new(), true);
        let mut add = |cut: &Cut| {
            agrees &= !self.contradicts(cut);
            _ = ranges.history.push(cut.leaf());
        };
        for cuts in self.groups(seal.statement.seal.cut.0 / GROUP_CUTS) {
            let cuts = cuts?;
            cuts.iter().for_each(&mut add);
            hashes.push(hash_of(&cuts));
        }
        newest.iter().for_each(&mut add);
        let Seal { history_root, height, .. } = seal.statement.seal;
        let ends_there = newest.last().is_some_and(|cut| cut.last_height == height);
        Ok((agrees && ends_there && ranges.history.root() == history_root).then_some(hashes))
    }

    /// Whether the folder holds another cut of that number, or another block in place of its last.
    pub(super) fn contradicts(&self, cut: &Cut) -> bool {
        self.table.newest().is_some_and(|own| own.number == cut.number && own != *cut)
            || matches!(self.store.block(cut.last_height), Ok(Some(it)) if it.digest() != cut.last_block)
    }
}

fn hash_of(cuts: &[Cut]) -> Digest {
    Digest::blake3(&codec::encode(cuts))
}
