//! A ledger with a test network around it.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::{
    BookPage, Bucket, Capture, ExecutedBatch, ExecutedBlock, Fingerprint, Instruction, Layout,
    Ledger, Line, Malformed, Progress, Writing,
};
use tidewater_protocol::{
    Balance, Block, BlockHeader, BlockRef, Currency, Height, Order, Position, Reference, Settings,
    Timestamp, Transfer, TransferOrder, codec,
};
use tidewater_testkit::{START, TestNetwork};

/// From which wallet, to which, and how much.
pub type Route = (u64, u64, u64);

/// Two that open with both currencies, two with dollars, and two with nothing.
pub const ORDER_WALLETS: [u64; 6] = [0, 1, 14, 15, 16, 17];

#[derive(Clone)]
pub struct Books {
    pub network: TestNetwork,
    pub ledger: Ledger,
    pub rolled: Option<Checkpoint>,
    pub tip: BlockRef,
    /// Every run sealed so far.
    pub runs: Vec<(Bucket, Vec<(Fingerprint, Position)>)>,
    /// What the latest block has added to books.
    pub pages: Vec<BookPage>,
    /// The date of the next blocks, if the ledger's time is ahead.
    pub date: Option<Timestamp>,
}

impl Books {
    pub fn new() -> Self {
        Self::on(TestNetwork::new(4))
    }

    pub fn on(network: TestNetwork) -> Self {
        let ledger = Ledger::new(&network.committee, &network.opening_balances);
        Self {
            tip: network.committee.root(),
            network,
            ledger,
            rolled: None,
            runs: Vec::new(),
            pages: Vec::new(),
            date: None,
        }
    }

    /// A transfer that differs from all others by `serial`, with a deadline after [`START`].
    pub fn transfer(&self, route: Route, serial: u128, deadline_ms: u64) -> Transfer {
        let (from, to, amount) = route;
        let order = TransferOrder {
            reference: Reference(serial.to_le_bytes()),
            deadline: START + Duration::from_millis(deadline_ms),
            ..self.network.order(to, amount)
        };
        self.network.sign(from, &order)
    }

    /// Executes one block, `at_ms` after [`START`], and makes it final.
    pub fn execute(&mut self, at_ms: u64, batches: &[&[Transfer]]) -> (ExecutedBlock, Vec<Line>) {
        let executed = self.execute_tentatively(at_ms, batches);
        self.ledger.finalize();
        executed
    }

    pub fn execute_tentatively(
        &mut self,
        at_ms: u64,
        batches: &[&[Transfer]],
    ) -> (ExecutedBlock, Vec<Line>) {
        let timestamp = START + Duration::from_millis(at_ms);
        let batches: Vec<_> =
            batches.iter().map(|transfers| self.network.batch(0, timestamp, transfers)).collect();
        let mut block = self.network.block(self.tip, timestamp, &batches);
        if self.date.is_some() {
            let header = BlockHeader { date: self.date, ..*block.header() };
            block = Block::with_body(header, block.body().clone()).into();
        }
        let first_position = self.ledger.tip().next_position();
        let (mut position, mut executed, mut all_lines) = (first_position, vec![], vec![]);

        self.ledger.begin_block(&block);
        for batch in &batches {
            let instructions = Instruction::all_of(batch);
            let lines = self.ledger.apply(&instructions);
            let batch = ExecutedBatch::new(position, instructions.iter().map(|it| it.id), &lines);
            position = position + batch.entries().len() as u64;
            executed.push(batch);
            all_lines.extend(lines);
        }
        self.pages = self.ledger.book_pages(&block);
        let sealed = self.ledger.sealed_by(&block).into_iter();
        self.runs.extend(sealed.map(|ids| (ids.bucket, ids.sorted().collect())));
        let executed = ExecutedBlock::new(&block, first_position, executed);
        self.ledger.finish_block(*executed.results());
        self.tip = block.reference();
        (executed, all_lines)
    }

    /// The state at the head, written in full. The rolling checkpoint is made too, and must hold the same.
    pub fn snapshot(&mut self, mut between_steps: impl FnMut(&mut Self)) -> Checkpoint {
        let capture = self.ledger.pin();
        let full = self.write(&capture, None, &mut between_steps);
        let rolled = self.write(&capture, self.rolled.clone().as_ref(), |_| {});
        self.ledger.unpin();
        let mut loaded = Self { ledger: restore(&rolled), ..self.clone() };
        let capture = loaded.ledger.pin();
        assert!(loaded.write(&capture, None, |_| {}) == full, "rolling has lost something");
        self.rolled = Some(rolled);
        full
    }

    pub fn write(
        &mut self,
        capture: &Capture,
        previous: Option<&Checkpoint>,
        mut between_steps: impl FnMut(&mut Self),
    ) -> Checkpoint {
        let mut writing = Writing::new(capture, previous);
        loop {
            match writing.step(&self.ledger) {
                Progress::Advanced => between_steps(self),
                Progress::File(bytes) => writing.name_file(bytes.into()),
                Progress::Done => return codec::decode(&codec::encode(writing.layout())).unwrap(),
            }
        }
    }

    pub fn balance(&self, wallet: u64) -> u64 {
        self.balance_at(wallet, self.tip.height).expect("the head is always recent")
    }

    pub fn balance_at(&self, wallet: u64, height: Height) -> Option<u64> {
        Some(self.ledger.balance(self.network.wallet(wallet), Currency::USD, height)?.0.amount)
    }

    /// A random order among [`ORDER_WALLETS`], by signers who know the last final block.
    pub fn random_order(&self, deadline_ms: u64, random: &mut ChaCha8Rng) -> Transfer {
        let head = self.ledger.head().height;
        let settings = |wallet, currency| self.ledger.settings(wallet, currency, head).unwrap();
        let (signers, action) = self.network.random_order(&ORDER_WALLETS, &settings, random);
        let (reference, deadline) =
            (Reference(random.random()), START + Duration::from_millis(deadline_ms));
        self.network.cosign(
            &signers,
            &Order { reference, deadline, ..self.network.draft(&signers, action) },
        )
    }

    /// Every account that a random order can touch, at this height.
    pub fn read_all(&self, height: Height) -> Vec<(Balance, Settings)> {
        let wallets =
            ORDER_WALLETS.into_iter().chain([TestNetwork::ISSUER, TestNetwork::PESO_ISSUER]);
        let accounts = wallets.flat_map(|it| {
            [Currency::USD, Currency::MXN].map(|currency| (self.network.wallet(it), currency))
        });
        let read = |(wallet, currency)| {
            Some((
                self.ledger.balance(wallet, currency, height)?.0,
                self.ledger.settings(wallet, currency, height)?,
            ))
        };
        accounts.filter_map(read).collect()
    }
}

/// Each file is named by its bytes.
pub type Checkpoint = Layout<Arc<[u8]>>;

pub fn restore(checkpoint: &Checkpoint) -> Ledger {
    Ledger::load(checkpoint, |bytes| Ok::<_, Malformed>(bytes.clone())).unwrap()
}
