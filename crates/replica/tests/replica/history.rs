//! A committed log to feed to replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockHeader, Height, Reference, Timestamp, Transfer, TransferOrder,
};
use tidewater_testkit::{START, TestNetwork};

/// Blocks are half a second apart, so this many reach well past a batch lifetime.
pub const BLOCKS: u64 = 120;

pub struct History {
    pub network: TestNetwork,
    pub blocks: Vec<Arc<Block>>,
    pub batches: BTreeMap<BatchDigest, Batch>,
    /// Those that get a position, in order.
    pub logged: Vec<Transfer>,
    /// Those that are in a batch, and only after their deadline.
    pub late: Vec<Transfer>,
}

fn transfer(network: &TestNetwork, serial: u64, deadline_ms: u64) -> Transfer {
    // Every seventh is rejected, and some payees are new.
    let amount = if serial.is_multiple_of(7) { u64::MAX } else { 100 + serial };
    let order = TransferOrder {
        reference: Reference(u128::from(serial).to_le_bytes()),
        deadline: START + Duration::from_millis(deadline_ms),
        ..network.order(serial % 23, amount)
    };
    network.sign(serial % 5, &order)
}

impl History {
    /// Every fifth block is empty. The others hold two batches with a repeat and a late transfer
    /// among them, and between those a batch that adds nothing at all.
    pub fn new() -> Self {
        // A cut every seventh block.
        Self::of(TestNetwork::with_cuts(4, 700))
    }

    pub fn of(network: TestNetwork) -> Self {
        let (blocks, batches, logged, late) = Default::default();
        let mut history = Self { network, blocks, batches, logged, late };
        for number in 1..=BLOCKS {
            let batches = if number % 5 == 0 { Vec::new() } else { history.make_batches(number) };
            let genesis = history.network.committee.root();
            let parent = history.blocks.last().map_or(genesis, |block| block.reference());
            let timestamp = START + Duration::from_millis(number * 500);
            history.blocks.push(history.network.block(parent, timestamp, &batches));
            history.batches.extend(batches.into_iter().map(|batch| (batch.digest(), batch)));
        }
        history
    }

    /// Each block has 100 kB of transfers, so that the archive keeps several checkpoints.
    pub fn heavy() -> Self {
        Self::new().made_heavy()
    }

    /// Its blocks are then 5 s apart.
    pub fn made_heavy(self) -> Self {
        let mut history = Self { blocks: Vec::new(), logged: Vec::new(), ..self };
        let (network, mut parent) = (&history.network, history.network.committee.root());
        for number in 1..=BLOCKS {
            let (now, memo) = (START + Duration::from_secs(number * 5), vec![0; 4_096]);
            let order = TransferOrder { deadline: now, memo, ..network.order(1, 1) };
            let mut transfers = vec![network.sign(0, &order); 24];
            transfers.push(transfer(network, number, number * 5_000 + 20_000));
            let batch = network.batch(0, now, &transfers);
            let block = network.block(parent, now, std::slice::from_ref(&batch));
            parent = block.reference();
            history.blocks.push(block);
            history.batches.insert(batch.digest(), batch);
        }
        history
    }

    /// Each block's one batch is nearly full of repeats, and adds one small transfer.
    pub fn sparse(blocks: u64) -> Self {
        let mut history = Self { blocks: Vec::new(), logged: Vec::new(), ..Self::new() };
        let network = &history.network;
        let (deadline, memo) = (START + Duration::from_secs(30), vec![0; 4_096]);
        let repeated = network.sign(0, &TransferOrder { deadline, memo, ..network.order(1, 1) });
        for number in 1..=blocks {
            let mut transfers = vec![repeated.clone(); 240];
            transfers.push(transfer(network, number, 30_000));
            let now = START + Duration::from_millis(number * 50);
            let batch = network.batch(0, now, &transfers);
            let parent =
                history.blocks.last().map_or(network.committee.root(), |it| it.reference());
            history.blocks.push(network.block(parent, now, std::slice::from_ref(&batch)));
            history.batches.insert(batch.digest(), batch);
        }
        history
    }

    fn make_batches(&mut self, number: u64) -> Vec<Batch> {
        let (network, now_ms) = (&self.network, number * 500);
        // Deadlines fall in even seconds only, which leaves the buckets between them empty.
        let deadline_ms = |index: u64| (now_ms + index * 3_000).next_multiple_of(2_000);
        let fresh = [0, 1, 2, 3].map(|it| transfer(network, number * 4 + it, deadline_ms(it)));
        let late = transfer(network, number, now_ms - 1);
        let [first, second, third, fourth] = fresh.clone();
        let contents = [
            vec![first.clone(), late.clone(), second.clone()],
            vec![first],
            vec![third, second, fourth],
        ];
        self.logged.extend(fresh);
        self.late.push(late);
        let not_before = START + Duration::from_millis(now_ms);
        contents.iter().map(|transfers| network.batch(0, not_before, transfers)).collect()
    }

    /// As if the validators' clocks had been set back for one block.
    pub fn set_date_back(&mut self, height: Height, date: Timestamp) {
        let mut parent = self.network.committee.root().digest;
        for block in &mut self.blocks {
            let date = (block.height() == height).then_some(date);
            let header = BlockHeader { parent, date, ..*block.header() };
            *block = Block::new(header, block.certificates().to_vec()).into();
            parent = block.digest();
        }
    }

    pub fn block(&self, height: Height) -> Arc<Block> {
        self.blocks[height.0 as usize - 1].clone()
    }

    pub fn batches_of(&self, block: &Block) -> Vec<Batch> {
        let digests = block.batches().iter().map(|it| it.digest());
        digests.map(|digest| self.batches[&digest].clone()).collect()
    }
}
