//! One replica, and the little that a validator would do for it.

use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Basis, Epoch, Height, Position, ValidatorIndex};
use tidewater_replica::{Config, Entry, Lookup, ReadError, Reader, Replica};
use tidewater_storage::{Identity, Options, Store};
use tidewater_validator::{
    Assignment, Executed, Execution, HistoryReply, HistoryRequest, Loaded, Missing, Read, Write,
};

use crate::history::{BLOCKS, History};

/// A snapshot every ten seconds, which is 20 blocks.
pub const CONFIG: Config = Config { snapshot_interval_bytes: 2_900_000 };

pub struct Rig<'a> {
    pub history: &'a History,
    pub disk: MemoryDisk,
    pub store: Store,
    pub replica: Replica,
    /// All that peers have been asked for.
    pub asked: Vec<Missing>,
}

impl<'a> Rig<'a> {
    pub fn open(history: &'a History, disk: MemoryDisk) -> Self {
        Self::open_with(history, disk, Options::tiny())
    }

    pub fn open_with(history: &'a History, disk: MemoryDisk, options: Options) -> Self {
        let network = &history.network;
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let store = Store::open(Arc::new(disk.clone()), identity, options).unwrap();
        let (committee, opening) = (network.committee.clone(), &network.opening_balances);
        let replica = Replica::open(store.clone(), committee, opening, CONFIG).unwrap();
        Self { history, disk, store, replica, asked: Vec::new() }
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

    /// Lets the keeper work until it would sleep, after the check that follows a start.
    pub fn keep(&mut self) {
        while self.replica.keeper.patrol().spot_check().unwrap() {}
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
                Missing::Signatures(results) | Missing::OldSignatures(_, results) => {
                    Write::Results(network.certify(results.vote(Basis::Committed, Epoch(0))))
                }
                Missing::Records(wanted) => peer.records(wanted),
            };
            assert!(self.write([write]));
        }
        self.asked.extend(missing.iter().cloned());
        !missing.is_empty()
    }

    fn records(&self, wanted: tidewater_validator::RecordsWanted) -> Write {
        let heights = (1..=wanted.heights.end().0).rev().map(Height);
        let Some(HistoryReply::Records(records)) =
            self.ask(HistoryRequest::Records(wanted.heights))
        else {
            panic!("the peer has every record")
        };
        assert_eq!(tidewater_protocol::Digest::blake3(&records[0]), wanted.newest);
        // A few at a time, as with large blocks.
        Write::Records(heights.zip(records).take(16).collect())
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
