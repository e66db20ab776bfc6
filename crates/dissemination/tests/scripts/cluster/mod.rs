//! Real dissemination machines joined by an instant network, with a disk each
//! and an ordering that commits whatever has been certified.

mod plumbing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_dissemination::{
    Action, ClientId, Config, Dissemination, Job, Message, Restored, Room, Status,
};
use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Block, BlockHeader, BundleCertificate, Certificate, Now,
    Parameters, SignerSet, Timestamp, Transfer, TransferId, TransferOrder, ValidatorIndex,
    Verified, codec,
};
use tidewater_testkit::{START, TestNetwork};

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Disk {
    Prompt,
    /// Writes wait for [`Cluster::set_disk`].
    Stuck,
    Full,
}

/// What a client hears.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Admission {
    Accepted,
    Busy,
    DiskFull,
}

/// A message that was sent, whether or not it arrived.
pub struct Sent {
    pub from: u16,
    pub to: u16,
    pub message: Message,
}

pub struct Node {
    machine: Dissemination,
    disk: Disk,
    unsynced: Vec<Batch>,
    pub stored: BTreeMap<BatchDigest, Batch>,
    /// The transfers of the executed blocks, repeats included.
    pub log: Vec<TransferId>,
    pub muted: Vec<u16>,
    pub withdrawn: Vec<BatchDigest>,
    executed: usize,
    clients: BTreeSet<u64>,
}

pub struct Cluster {
    pub network: TestNetwork,
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    pub sent: Vec<Sent>,
    /// The batches that a block could order, by either way, with their authors and holders.
    pub certified: Vec<(u16, Certificate)>,
    /// Whether the leader takes statements. Each is lost if a share for the author would be.
    pub has_statements: bool,
    /// Whether a certificate also has those who vouch after a quorum, before the next block.
    pub has_late_signers: bool,
    pub vouches: Vec<(u16, BatchHeader)>,
    pub bundles: Vec<BundleCertificate>,
    stated: BTreeMap<BatchDigest, SignerSet>,
    /// While this is set, jobs wait in it.
    pub waiting_jobs: Option<VecDeque<(u16, Job)>>,
    pub is_executing: bool,
    blocks: Vec<Arc<Block>>,
    actions: VecDeque<(u16, Action)>,
    is_lost: Box<dyn Fn(&Sent) -> bool>,
    transfers_made: u64,
}

impl Cluster {
    pub fn new(size: usize) -> Self {
        Self::with(size, |_| ())
    }

    pub fn with(size: usize, adjust: impl FnOnce(&mut Parameters)) -> Self {
        let mut parameters = Parameters::for_committee_of(size);
        adjust(&mut parameters);
        Self::on(TestNetwork::with(size, 2, parameters))
    }

    pub fn on(network: TestNetwork) -> Self {
        let node = |index| Node {
            machine: start(&network, index, Restored::default(), START, &mut Vec::new()),
            disk: Disk::Prompt,
            unsynced: Vec::new(),
            stored: BTreeMap::new(),
            log: Vec::new(),
            muted: Vec::new(),
            withdrawn: Vec::new(),
            executed: 0,
            clients: BTreeSet::new(),
        };
        Self {
            nodes: (0..network.committee.size() as u16).map(node).collect(),
            network,
            now: START,
            sent: Vec::new(),
            certified: Vec::new(),
            has_statements: true,
            has_late_signers: false,
            vouches: Vec::new(),
            bundles: Vec::new(),
            stated: BTreeMap::new(),
            waiting_jobs: None,
            is_executing: true,
            blocks: Vec::new(),
            actions: VecDeque::new(),
            is_lost: Box::new(|_| false),
            transfers_made: 0,
        }
    }

    /// New transfers of `size_bytes` each, with the longest deadline that is allowed.
    pub fn transfers(&mut self, count: usize, size_bytes: usize) -> Vec<Transfer> {
        let time_left = self.network.committee.parameters().max_deadline_ahead();
        self.transfers_due_in(time_left, count, size_bytes)
    }

    pub fn transfers_due_in(
        &mut self,
        time_left: Duration,
        count: usize,
        size_bytes: usize,
    ) -> Vec<Transfer> {
        let deadline = self.now + time_left;
        let make = |_| {
            self.transfers_made += 1;
            let memo = vec![0; size_bytes - Transfer::MIN_BYTES];
            let order =
                TransferOrder { deadline, memo, ..self.network.order(1, self.transfers_made) };
            self.network.sign(0, &order)
        };
        (0..count).map(make).collect()
    }

    /// A new batch of `count` transfers of 500 bytes, which its author's machine knows nothing of.
    pub fn batch(&mut self, author: u16, count: usize) -> Batch {
        let transfers = self.transfers(count, 500);
        self.network.batch(author, self.now, &transfers)
    }

    /// Submits as many as there is room for. Only a new client gets the reserve.
    pub fn submit(&mut self, at: u16, client: u64, transfers: &[Transfer]) -> Vec<Admission> {
        let node = &mut self.nodes[usize::from(at)];
        if node.machine.is_disk_full() {
            return vec![Admission::DiskFull; transfers.len()];
        }
        let room = node.machine.room(Now::from(self.now).uptime);
        let mut free_bytes =
            room.free_bytes + room.reserve_bytes as i64 * i64::from(node.clients.insert(client));
        let fits = |it: &&Transfer| {
            free_bytes -= Room::bytes_for(it) as i64;
            free_bytes + Room::bytes_for(it) as i64 > 0
        };
        let checked = |it: &Transfer| (it.id(), Verified::assume(it.clone()));
        let taken: Vec<_> = transfers.iter().take_while(fits).map(checked).collect();
        let mut answers = vec![Admission::Accepted; taken.len()];
        answers.resize(transfers.len(), Admission::Busy);
        self.input(at, |it, now, out| it.submit(now, (ClientId(client), now.uptime), taken, out));
        answers
    }

    /// Submits one new transfer, which must be accepted.
    pub fn submit_one(&mut self, at: u16) -> TransferId {
        let transfers = self.transfers(1, 500);
        assert_eq!(self.submit(at, 0, &transfers), [Admission::Accepted]);
        transfers[0].id()
    }

    pub fn deliver(&mut self, from: u16, to: u16, message: Message) {
        self.input(to, |machine, now, out| {
            machine.on_message(now, ValidatorIndex(from), message, out)
        });
    }

    /// Gives one machine an input, and carries out everything that follows at once.
    pub fn input<T>(
        &mut self,
        at: u16,
        input: impl FnOnce(&mut Dissemination, Now, &mut Vec<Action>) -> T,
    ) -> T {
        let answer = self.call(at, input);
        self.settle();
        answer
    }

    /// From now on these messages are lost, and no others.
    pub fn lose(&mut self, is_lost: impl Fn(&Sent) -> bool + 'static) {
        self.is_lost = Box::new(is_lost);
    }

    pub fn heal(&mut self) {
        self.lose(|_| false);
    }

    /// What ordering would have found.
    pub fn set_slow(&mut self, at: u16, slow: &[u16]) {
        let slow = slow.iter().copied().map(ValidatorIndex).collect();
        self.input(at, |machine, now, _| machine.set_slow_members(now.uptime, slow));
    }

    pub fn turns_clients_away(&mut self, at: u16) -> bool {
        let mut does = false;
        self.input(at, |machine, _, _| does = machine.turns_clients_away());
        does
    }

    pub fn connect_all(&mut self) {
        let size = self.nodes.len() as u16;
        for (at, peer) in (0..size).flat_map(|at| (0..size).map(move |peer| (at, peer))) {
            if at != peer {
                self.input(at, |machine, now, out| {
                    machine.on_connected(now, ValidatorIndex(peer), out)
                });
            }
        }
    }

    pub fn set_disk(&mut self, at: u16, disk: Disk) {
        let node = &mut self.nodes[usize::from(at)];
        node.disk = disk;
        self.actions.extend(node.unsynced.drain(..).map(|batch| (at, Action::Store(batch))));
        self.settle();
    }

    /// Ends the writes that wait at a stuck disk. Those that follow from that wait again.
    pub fn sync(&mut self, at: u16) {
        let node = &mut self.nodes[usize::from(at)];
        let digests: Vec<_> = node.unsynced.iter().map(Batch::digest).collect();
        node.stored.extend(node.unsynced.drain(..).map(|batch| (batch.digest(), batch)));
        self.input(at, |machine, now, out| machine.on_stored(now, &digests, out));
    }

    /// Runs the oldest waiting job, and returns whose bulk it was.
    pub fn run_one_job(&mut self) -> Option<ValidatorIndex> {
        let (at, job) =
            self.waiting_jobs.as_mut().and_then(VecDeque::pop_front).expect("a job waits");
        let origin = job.origin();
        let outcome = job.run(&self.network.committee);
        self.input(at, |machine, now, out| machine.on_outcome(now, outcome, out));
        origin
    }

    /// Kills a validator and starts it again from what it had synced.
    pub fn restart(&mut self, at: u16) {
        let node = &mut self.nodes[usize::from(at)];
        let (done, undone) = self.blocks.split_at(node.executed);
        let executed: Vec<_> = done.iter().flat_map(|block| block.batches()).copied().collect();
        let stored = node.stored.values().map(|batch| *batch.header());
        let restored = Restored {
            unexecuted: stored.filter(|header| !executed.contains(header)).collect(),
            executed,
            executed_at: done.last().map_or(Timestamp(0), |block| block.timestamp()),
            ..Restored::default()
        };
        let mut out = Vec::new();
        node.unsynced.clear();
        node.machine = start(&self.network, at, restored, self.now, &mut out);
        undone.iter().for_each(|block| node.machine.on_committed(self.now.into(), block, &mut out));
        self.actions.extend(out.into_iter().map(|action| (at, action)));
        self.settle();
    }

    /// Ends the epoch with the last block. Whatever is certified and not committed is cut off.
    pub fn hand_over(&mut self) {
        let (committee, members) =
            (&self.network.committee, Vec::from_iter(0..self.nodes.len() as u16));
        let handover = self.network.hand_over(committee, 1, &members, |_| ());
        self.network.committee = Arc::new(committee.after(&handover.statement).unwrap());
        self.certified.clear();
        let executed: Vec<_> =
            self.blocks.iter().flat_map(|block| block.batches()).copied().collect();
        let mut carried = Vec::new();
        for (at, node) in (0..).zip(&mut self.nodes) {
            let stored = node.stored.values().map(|batch| *batch.header());
            let unexecuted = stored.filter(|header| !executed.contains(header)).collect();
            let restored = Restored { unexecuted, executed_at: self.now, ..Restored::default() };
            carried.push((at, node.machine.unfinished()));
            node.machine = start(&self.network, at, restored, self.now, &mut Vec::new());
        }
        for (at, transfers) in carried {
            self.input(at, |machine, now, out| machine.enqueue(now, transfers, out));
        }
    }

    /// Lets time pass without any commit.
    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some((wake, at)) = self.first_wake().filter(|&(wake, _)| wake <= end) {
            self.now = self.now.max(wake);
            self.input(at, Dissemination::tick);
        }
        self.now = end;
    }

    /// Lets time pass, with a commit every 50 ms.
    pub fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / 50 {
            self.wait(ms(50));
            self.commit();
        }
    }

    /// The next block, of everything certified and still in force.
    pub fn propose(&mut self) -> Arc<Block> {
        let mut certificates = BTreeMap::new();
        for (_, certificate) in self.certified.drain(..) {
            let header = certificate.statement;
            let is_ordered = |block: &Arc<Block>| block.batches().contains(&header);
            if header.is_in_force_at(self.now)
                && !self.blocks.iter().rev().take(100).any(is_ordered)
            {
                certificates.insert((header.not_before, header.digest()), certificate);
            }
        }
        let parent = self.blocks.last().map_or(self.network.committee.root(), |it| it.reference());
        let header: BlockHeader = *self.network.block(parent, self.now, &[]).header();
        Arc::new(Block::new(header, certificates.into_values().collect()))
    }

    pub fn commit(&mut self) {
        let block = self.propose();
        self.finalize(block);
    }

    pub fn finalize(&mut self, block: Arc<Block>) {
        self.blocks.push(block.clone());
        for at in 0..self.nodes.len() as u16 {
            self.call(at, |machine, now, out| machine.on_committed(now, &block, out));
        }
        self.settle();
    }

    /// Tells a validator how far its executor is behind, and whether most others are ahead of it.
    pub fn lag(&mut self, at: u16, time: Duration, is_outrun: bool) {
        let lag = tidewater_dissemination::ExecutionLag { time, lacks_batch: false, is_outrun };
        self.input(at, |machine, _, _| machine.set_execution_lag(lag));
    }

    pub fn status(&self, at: u16) -> Status {
        self.nodes[usize::from(at)].machine.status()
    }

    pub fn sent_of(&self, kind: &'static str) -> impl Iterator<Item = &Sent> {
        self.sent.iter().filter(move |sent| sent.message.kind() == kind)
    }

    /// How many batches a validator has vouched for.
    pub fn vouches_by(&self, at: u16) -> usize {
        self.vouches.iter().filter(|(signer, _)| *signer == at).count()
    }

    /// The batches that an author has pushed, each once, in order.
    pub fn batches_by(&self, author: u16) -> Vec<Batch> {
        let mut batches: Vec<Batch> = Vec::new();
        for sent in self.sent.iter().filter(|sent| sent.from == author) {
            match &sent.message {
                Message::Push(batch) if batches.iter().all(|it| it.digest() != batch.digest()) => {
                    batches.push(batch.clone());
                }
                _ => {}
            }
        }
        batches
    }

    /// What each validator has sent of the messages that `counts` picks.
    pub fn bytes_sent(&self, counts: impl Fn(&Sent) -> bool) -> Vec<usize> {
        let mut bytes = vec![0; self.nodes.len()];
        for sent in self.sent.iter().filter(|sent| counts(sent)) {
            bytes[usize::from(sent.from)] += codec::encoded_size(&sent.message);
        }
        bytes
    }
}

fn start(
    network: &TestNetwork,
    at: u16,
    restored: Restored,
    now: Timestamp,
    out: &mut Vec<Action>,
) -> Dissemination {
    let me = ValidatorIndex(at);
    Dissemination::new(network.committee.clone(), me, Config::default(), restored, now.into(), out)
}
