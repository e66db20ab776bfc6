//! Storing, executing and cutting overtake each other at random, on a disk that fills up and loses
//! its newest segments. The cut must be made all the same, and lack nothing.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Basis, BlockResults, Epoch, Height};
use tidewater_replica::Prepared;
use tidewater_storage::{Disk, Options};
use tidewater_validator::{Assignment, Execution, Write};

use crate::history::History;
use crate::rig::Rig;

/// The last block of the first cut.
const LAST: u64 = 7;
const CACHE_BYTES: usize = 64 << 20;

struct Race<'a> {
    rig: Rig<'a>,
    random: ChaCha8Rng,
    /// The last block whose batches are stored, and the last whose commit is.
    batched: u64,
    stored: u64,
    prepared: Option<Prepared>,
    unsigned: Vec<BlockResults>,
}

impl Race<'_> {
    /// One step of the writer, the executor, the cutter or the keeper.
    fn work(&mut self) {
        let (history, rig) = (self.rig.history, &mut self.rig);
        let executed = rig.reader().head().height;
        match self.random.random_range(0..8) {
            0 if self.batched < LAST => {
                let batches = history.batches_of(&history.block(Height(self.batched + 1)));
                self.batched += u64::from(rig.write(batches.into_iter().map(Write::Batch)));
            }
            1 if self.stored < LAST => {
                let commit = history.network.commit(&[history.block(Height(self.stored + 1))]);
                self.stored += u64::from(rig.write([Write::Commit(commit)]));
            }
            2 if executed.0 < self.batched && self.prepared.is_none() => {
                let kinds = [Assignment::Tentative, Assignment::Confirm, Assignment::Final];
                let kind = kinds[self.random.random_range(0..3)];
                self.prepared = Some(rig.reader().prepare(kind(history.block(executed.next()))));
            }
            3 | 4 => {
                match self.prepared.take().and_then(|it| rig.replica.executor.execute(it).unwrap())
                {
                    Some(Execution::Done(executed)) => self.unsigned.push(executed.results),
                    Some(Execution::Blocked { lost, .. }) => {
                        let batches = lost.iter().map(|it| &history.batches[&it.digest()]);
                        rig.write(batches.cloned().map(Write::Batch));
                    }
                    _ => {}
                }
            }
            5 => {
                let votes = self.unsigned.drain(..).map(|it| it.vote(Basis::Committed, Epoch(0)));
                rig.write(votes.map(|vote| Write::Results(history.network.certify(vote))));
            }
            6 => _ = rig.replica.cutter.step().unwrap(),
            _ => _ = rig.replica.keeper.step().unwrap(),
        }
    }

    /// Loses one of the newest segments, and has readers meet that.
    fn lose_a_segment(&mut self) {
        let Rig { store, disk, history, .. } = &self.rig;
        _ = store.maintain();
        let files = disk.list().unwrap();
        let mut segments = files.iter().filter(|it| it.starts_with("segment-")).rev();
        let Some(segment) = segments.nth(self.random.random_range(0..3)) else { return };
        disk.tamper(segment, |bytes| bytes.fill(0)).unwrap();
        for block in &history.blocks[..LAST as usize] {
            let height = block.height();
            _ = (store.block(height), store.results(height));
            block.batches().iter().for_each(|it| _ = store.has_batch(it.digest()));
        }
    }
}

#[test]
fn e13_a_cut_lacks_nothing_in_whatever_order_the_workers_ran() {
    let history = History::new();
    let peer = Rig::at(&history, LAST);
    for seed in 0..1_000 {
        let options = Options { cache_bytes: CACHE_BYTES, segment_bytes: 1, ..Options::tiny() };
        let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
        rig.run_to(1);
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut race =
            Race { rig, random, batched: 1, stored: 1, prepared: None, unsigned: Vec::new() };
        let mut is_full = false;
        for _ in 0..60 {
            let Rig { store, disk, .. } = &race.rig;
            match race.random.random_range(0..24) {
                0 => race.lose_a_segment(),
                1 | 2 => [0, CACHE_BYTES].into_iter().for_each(|it| store.resize_cache(it)),
                3 | 4 => {
                    is_full = race.random.random_ratio(1, 3);
                    let room = store.options().reserve_bytes * race.random.random_range(1..4) / 4;
                    disk.set_capacity(is_full.then(|| disk.used_bytes() + room));
                }
                5 | 6 if !is_full => _ = race.rig.supply(&peer),
                _ => race.work(),
            }
        }
        race.rig.disk.set_capacity(None);
        let is_done = (0..10_000).any(|_| {
            race.work();
            race.stored == LAST && race.rig.reader().head().height == Height(LAST)
        });
        let mut rig = race.rig;
        assert!(is_done && (0..100).any(|_| !rig.supply(&peer)), "seed {seed}");
        rig.assert_has_cuts_of(&peer);
    }
}
