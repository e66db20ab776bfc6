//! One replica, and the little that a validator would do for it.

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Archive, Archiver, Caching, FileId, Work};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_protocol::{
    Basis, Cut, CutNumber, Epoch, Height, Position, Transfer, ValidatorIndex,
};
use tidewater_replica::{
    Error, Lookup, ProvenTransfer, ReadError, Reader, Repairer, Replica, Tally,
};
use tidewater_storage::{Disk, Identity, Options, Store};
use tidewater_validator::{
    Assignment, Description, Executed, Execution, HistoryReply, HistoryRequest, Input, Loaded,
    Missing, Read, Write,
};

use crate::history::{BLOCKS, History};
use crate::joining::checkpoint_at;

pub struct Rig<'a> {
    pub history: &'a History,
    pub disk: MemoryDisk,
    pub store: Store,
    pub replica: Replica,
    /// All that peers have been asked for.
    pub asked: Vec<Missing>,
    pub objects: Option<Arc<MemoryObjects>>,
    pub archiver: Option<Archiver>,
    pub repairer: Repairer,
    pub tally: Tally,
    /// A second passes with each [`Self::supply`].
    pub now: Duration,
    /// The last review for a turn that has ended.
    pub reviewed: u64,
    pub is_restartable: bool,
}

pub fn open_replica(History { network, .. }: &History, store: &Store) -> Result<Replica, Error> {
    let chunks = tidewater_history::History::beside(store, None);
    Replica::open(store.clone(), chunks, network.committee.clone(), &network.opening_balances)
}

impl<'a> Rig<'a> {
    pub fn open(history: &'a History, disk: MemoryDisk) -> Self {
        Self::open_with(history, disk, Options::tiny())
    }

    pub fn open_with(history: &'a History, disk: MemoryDisk, options: Options) -> Self {
        Self::open_archiving(history, disk, options, None)
    }

    /// With an archive, only the newest chunk stays on the shelf.
    pub fn open_archiving(
        history: &'a History,
        disk: MemoryDisk,
        options: Options,
        objects: Option<Arc<MemoryObjects>>,
    ) -> Self {
        Self::open_among_peers(history, disk, options, objects, None)
    }

    /// After a power loss, as a validator for which any replay is too long.
    pub fn after_power_loss_among_peers(self) -> Self {
        self.disk.power_loss(0);
        Self::open_among_peers(
            self.history,
            self.disk,
            self.store.options().clone(),
            self.objects,
            Some(0),
        )
    }

    fn open_among_peers(
        history: &'a History,
        disk: MemoryDisk,
        options: Options,
        objects: Option<Arc<MemoryObjects>>,
        longest_replay_bytes: Option<u64>,
    ) -> Self {
        let (committee, opening) = (&history.network.committee, &history.network.opening_balances);
        let identity = Identity { network: committee.network(), owner: 0 };
        let store = Store::open(Arc::new(disk.clone()), identity, options).unwrap();
        let archive = objects.clone().map(|it| Arc::new(Archive::new(it, identity, [0; 32])));
        let chunks = tidewater_history::History::beside(&store, archive.clone());
        let archiver = archive.map(|it| Archiver::new(it, chunks.clone(), store.clone(), 0));
        let replica = Replica::open_among_peers(
            store.clone(),
            chunks,
            committee.clone(),
            opening,
            longest_replay_bytes,
        )
        .unwrap();
        let (repairer, tally) = (replica.keeper.repairer(), replica.keeper.tally());
        let (asked, now, reviewed) = Default::default();
        Self {
            history,
            disk,
            store,
            replica,
            asked,
            objects,
            archiver,
            repairer,
            tally,
            now,
            reviewed,
            is_restartable: false,
        }
    }

    pub fn at(history: &'a History, height: u64) -> Self {
        let mut rig = Self::open(history, MemoryDisk::new(0));
        rig.run_to(height);
        rig
    }

    pub fn after_power_loss(self, seed: u64) -> Self {
        self.disk.power_loss(seed);
        Self::open_archiving(self.history, self.disk, self.store.options().clone(), self.objects)
    }

    pub fn reader(&self) -> &Reader {
        &self.replica.reader
    }

    /// Whether all of it was taken.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> bool {
        let answers = self.replica.writer.write(writes.into_iter().collect()).unwrap();
        answers.iter().all(|written| written.synced)
    }

    pub fn store_block(&mut self, height: Height) -> bool {
        let block = self.history.block(height);
        let batches = self.history.batches_of(&block).into_iter().map(Write::Batch);
        self.write(batches.chain([Write::Commit(self.history.network.commit(&[block]))]))
    }

    pub fn execute(&mut self, height: Height) -> Option<Execution> {
        let block = self.history.block(height);
        let is_prepared = height.0 % 2 == 1;
        let block = if is_prepared {
            self.reader().prepare(Assignment::Final(block))
        } else {
            block.into()
        };
        self.replica.executor.execute(block).unwrap()
    }

    pub fn execute_and_certify(&mut self, height: Height) -> Executed {
        let Some(Execution::Done(executed)) = self.execute(height) else {
            panic!("block {height} was not executed")
        };
        self.write([Write::Results(
            self.history.network.certify(executed.results.vote(Basis::Committed, Epoch(0))),
        )]);
        executed
    }

    pub fn run_to(&mut self, last: u64) {
        for height in (self.reader().head().height.0 + 1..=last).map(Height) {
            assert!(self.store_block(height));
            self.execute_and_certify(height);
            self.keep();
        }
    }

    /// Lets the cutter and the keeper work until they would sleep.
    pub fn keep(&mut self) {
        while self.replica.cutter.step().unwrap() {}
        while self.replica.keeper.step().unwrap() {}
    }

    /// Like [`Self::run_to`], but a quorum seals each cut, and every worker runs.
    pub fn run_sealed_to(&mut self, last: u64) {
        for height in self.reader().head().height.0 + 1..=last {
            self.run_to(height);
            self.seal();
            self.tend();
        }
    }

    pub fn seal(&mut self) {
        if let Some(seal) = self.replica.cutter.take_seal() {
            self.write([Write::Seal(self.history.network.certify(seal.vote(Epoch(0))))]);
        }
    }

    /// Lets a second pass for every worker but the scrub, without peers.
    pub fn tend(&mut self) {
        self.now += Duration::from_secs(1);
        self.keep();
        while self.repairer.step(self.now).unwrap() {}
        let works = |it: &Archiver| it.step(self.now).is_ok_and(|work| work != Work::None);
        while self.archiver.as_ref().is_some_and(works) {}
        self.keep();
    }

    pub fn is_whole(&self) -> bool {
        self.tally.lacking_blocks() == 0
    }

    #[track_caller]
    pub fn mend(&mut self, peer: &Rig) {
        assert!((0..90).any(|_| !self.supply(peer)), "it does not get whole");
    }

    /// Joins, up to the restart.
    #[track_caller]
    pub fn fetch(&mut self, description: Box<Description>, peer: &Rig) {
        self.write([Write::Join(Some(description))]);
        for _ in 0..30 {
            self.tend();
            self.supply_parts(&[peer]);
            if self.is_restartable {
                return;
            }
        }
        panic!("the checkpoint does not come");
    }

    pub fn older_checkpoint(&self) -> Height {
        self.store.checkpoints().unwrap().into_iter().nth_back(1).unwrap()
    }

    pub fn ask(&self, request: HistoryRequest) -> Option<HistoryReply> {
        match self.reader().read(Read::History { peer: ValidatorIndex(1), request }) {
            Loaded::History { reply, .. } => reply,
            other => panic!("unexpected {other:?}"),
        }
    }

    /// Supplies once what has been reported missing, and says whether anything is left to do.
    pub fn supply(&mut self, peer: &Rig) -> bool {
        self.tend();
        let (network, missing) = (&self.history.network, self.replica.keeper.take_missing());
        for lost in missing.clone() {
            let write = match lost {
                Missing::Batch(it) => Write::Batch(self.history.batches[&it.digest()].clone()),
                Missing::Commit(height) => {
                    Write::Commit(network.commit(&[self.history.block(height)]))
                }
                Missing::Part(_) | Missing::Slices(..) => unreachable!("others tell of those"),
                Missing::Signatures(results) => {
                    Write::Results(network.certify(results.vote(Basis::Committed, Epoch(0))))
                }
            };
            assert!(self.write([write]) || self.store.is_short_of_space());
        }
        self.asked.extend(missing.iter().cloned());
        self.supply_parts(&[peer]);
        !missing.is_empty() || !self.is_whole()
    }

    pub fn supply_parts(&mut self, peers: &[&Rig]) {
        let peer = ValidatorIndex(1);
        for news in self.tally.take_news(Duration::ZERO) {
            if let Input::Reviewed(ticket) = news {
                self.reviewed = ticket;
            }
            self.is_restartable |= matches!(news, Input::Restartable);
            let Input::Missing(Missing::Part(part)) = news else { continue };
            self.asked.push(Missing::Part(part));
            for answer in peers.iter().map(|it| it.reader().read(Read::Part { peer, part })) {
                if let Loaded::Part { excerpt: Some(excerpt), .. } = answer {
                    self.reader().read(Read::Delivered { peer, part, excerpt });
                }
            }
        }
    }

    pub fn cuts(&self) -> Vec<Cut> {
        let table = self.reader().history().table();
        (0..).map_while(|number| table.get(CutNumber(number)).unwrap()).collect()
    }

    /// The same rows give the same seals.
    pub fn assert_has_cuts_of(&self, peer: &Rig) {
        assert_eq!(self.cuts(), peer.cuts());
        // Older ones stay only while there is room.
        let [own, theirs] = [self, peer].map(|it| {
            let heights = it.store.checkpoints().unwrap().into_iter().rev().take(2);
            Vec::from_iter(heights.map(|height| checkpoint_at(it, height).manifest))
        });
        assert_eq!(own, theirs);
        let state = own.into_iter().flat_map(|manifest| manifest.files);
        for file in self.cuts().iter().map(FileId::chunk).chain(state) {
            self.reader().history().shelf().pages(file, Caching::Bypassed).check().unwrap();
        }
    }

    pub fn whole_log(&self) -> Vec<ProvenTransfer> {
        self.reader().log(Position(0), usize::MAX, Reader::proven).unwrap()
    }

    /// Looks every transfer up, and says whether all could be answered. No answer may be wrong.
    pub fn answers_like(&self, peer: &Rig) -> bool {
        assert_eq!(self.reader().head().height, Height(BLOCKS));
        let mut is_complete = true;
        for transfer in self.history.logged.iter().chain(&self.history.late) {
            match self.reader().transfer(transfer.id()) {
                Err(ReadError::Behind | ReadError::Uncertified) | Ok(Lookup::Pending) => {
                    is_complete = false
                }
                answer => assert_eq!(answer, peer.reader().transfer(transfer.id())),
            }
        }
        is_complete
    }
}

/// For tests of old history.
impl<'a> Rig<'a> {
    /// Its write log is trimmed, and all chunks but the newest are only in its archive.
    pub fn aged(history: &'a History) -> Self {
        let mut rig = Self::archiving(history, Arc::default());
        rig.run_sealed_to(BLOCKS);
        assert!(rig.is_whole() && rig.files("chunk-0").len() == 1);
        rig
    }

    pub fn archiving(history: &'a History, objects: Arc<MemoryObjects>) -> Self {
        let options = Options { cache_bytes: 0, kept_segments: 1, ..Options::tiny() };
        Self::open_archiving(history, MemoryDisk::new(0), options, Some(objects))
    }

    pub fn objects(&self) -> Arc<MemoryObjects> {
        self.objects.clone().expect("it has an archive")
    }

    pub fn archive(&self) -> Archive {
        let identity = Identity { network: self.history.network.committee.network(), owner: 0 };
        Archive::new(self.objects(), identity, [0; 32])
    }

    pub fn chunk_name(&self, number: usize) -> String {
        FileId::chunk(&self.cuts()[number]).name()
    }

    pub fn files(&self, prefix: &str) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }

    /// Whether it would vouch for its copy in a peer's turn at maintenance.
    pub fn stays(&mut self) -> bool {
        let ticket = self.now.as_secs() + 1;
        self.reader().want_review(ticket);
        self.tend();
        self.supply_parts(&[]);
        self.reviewed == ticket && self.is_whole()
    }

    /// Whether every batch and entry can be read now, by the calls that clients and auditors make.
    pub fn reads_all(&self) -> bool {
        let has_batch = |(&digest, batch)| self.reader().batch(digest).as_ref() == Some(batch);
        let has_results = |height| self.reader().results_at(Height(height)).is_ok();
        let is_found = |it: &Transfer| self.reader().transfer(it.id()) != Err(ReadError::Behind);
        let reads = self.history.batches.iter().map(has_batch).chain((1..=BLOCKS).map(has_results));
        reads.chain(self.history.logged.iter().map(is_found)).filter(|is_read| !is_read).count()
            == 0
    }

    /// After a restart nothing is in memory, and no peer helps.
    #[track_caller]
    pub fn assert_stands_alone(self) {
        self.objects.iter().for_each(|objects| objects.cached.lock().clear());
        let mut rig = self.after_power_loss(0);
        for height in rig.reader().head().height.0 + 1..=BLOCKS {
            assert!(rig.store.holds_block(Height(height)), "block {height} is lost");
            rig.execute_and_certify(Height(height));
            rig.keep();
        }
        assert!(rig.reads_all());
        assert!(rig.stays());
    }
}
