//! One replica, and the little that a validator would do for it.

use std::sync::Arc;

use tidewater_history::{Caching, FileId};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Basis, Cut, CutNumber, Epoch, Height, Position, ValidatorIndex};
use tidewater_replica::{Entry, Error, Lookup, ReadError, Reader, Replica};
use tidewater_storage::{Identity, Options, Store};
use tidewater_validator::{
    Assignment, Executed, Execution, HistoryReply, HistoryRequest, Loaded, Missing, Read, Write,
};

use crate::history::{BLOCKS, History};

pub struct Rig<'a> {
    pub history: &'a History,
    pub disk: MemoryDisk,
    pub store: Store,
    pub replica: Replica,
    /// All that peers have been asked for.
    pub asked: Vec<Missing>,
    pub chunks_supplied: usize,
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
        let network = &history.network;
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let store = Store::open(Arc::new(disk.clone()), identity, options).unwrap();
        let replica = open_replica(history, &store).unwrap();
        Self { history, disk, store, replica, asked: Vec::new(), chunks_supplied: 0 }
    }

    pub fn at(history: &'a History, height: u64) -> Self {
        let mut rig = Self::open(history, MemoryDisk::new(0));
        rig.run_to(height);
        rig
    }

    pub fn after_power_loss(self, seed: u64) -> Self {
        self.disk.power_loss(seed);
        Self::open_with(self.history, self.disk, self.store.options().clone())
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

    pub fn ask(&self, request: HistoryRequest) -> Option<HistoryReply> {
        match self.reader().read(Read::History { peer: ValidatorIndex(1), request }) {
            Loaded::History { reply, .. } => reply,
            other => panic!("unexpected {other:?}"),
        }
    }

    /// Supplies once what has been reported missing, and says whether anything was.
    pub fn supply(&mut self, peer: &Rig) -> bool {
        self.keep();
        let (network, missing) = (&self.history.network, self.replica.keeper.take_missing());
        for lost in missing.clone() {
            let write = match lost {
                Missing::Batch(it) => {
                    Write::Batch(self.history.batches[&it.statement.digest()].clone())
                }
                Missing::Commit(height) => {
                    Write::Commit(network.commit(&[self.history.block(height)]))
                }
                Missing::Block(height, _) => Write::Blocks(vec![self.history.block(height)]),
                Missing::Signatures(results) => {
                    Write::Results(network.certify(results.vote(Basis::Committed, Epoch(0))))
                }
            };
            assert!(self.write([write]));
        }
        self.asked.extend(missing.iter().cloned());
        let (ours, theirs) = (self.reader().history().shelf(), peer.reader().history().shelf());
        let mut chunks = self.cuts().into_iter().rev().map(|cut| FileId::chunk(&cut));
        let lost = chunks.find(|&id| ours.pages(id, Caching::Bypassed).check().is_err());
        lost.inspect(|&id| ours.copy_from(&theirs.pages(id, Caching::Allowed)).unwrap());
        self.chunks_supplied += usize::from(lost.is_some());
        !missing.is_empty() || lost.is_some()
    }

    pub fn cuts(&self) -> Vec<Cut> {
        let table = self.reader().history().table();
        (0..).map_while(|number| table.get(CutNumber(number)).unwrap()).collect()
    }

    /// The same rows give the same seals.
    pub fn assert_has_cuts_of(&self, peer: &Rig) {
        assert_eq!(self.cuts(), peer.cuts());
        assert_eq!(self.store.snapshots().unwrap(), peer.store.snapshots().unwrap());
        for cut in self.cuts() {
            let shelf = self.reader().history().shelf();
            shelf.pages(FileId::chunk(&cut), Caching::Bypassed).check().unwrap();
        }
    }

    pub fn whole_log(&self) -> Vec<Entry> {
        self.reader().log(Position(0), usize::MAX).unwrap()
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
