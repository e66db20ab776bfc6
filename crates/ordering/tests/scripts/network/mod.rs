//! A committee of ordering machines, with their links, disks and workers, in virtual time.

mod audit;
mod authors;
mod cores;
mod events;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{
    Acceptance, Config, DoubleVote, Message, Ordering, Past, Proposal, Restored, SyncInfo,
    VotingRecord,
};
use tidewater_protocol::{
    BatchDigest, Block, Commit, Rank, SignerSet, Timestamp, ValidatorIndex, Verified, Vote,
};
use tidewater_scenario::Wan;
use tidewater_testkit::{START, TestNetwork};

use self::authors::Author;
pub use self::authors::{batch_of, block_of, body_of};
pub use self::cores::Cores;
use self::events::Event;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A message on its way. A script may change any of it.
pub struct Letter {
    pub from: u16,
    pub to: u16,
    pub message: Message,
    pub delay: Duration,
    pub is_lost: bool,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub records: Vec<VotingRecord>,
    pub commits: Vec<Verified<Commit>>,
}

#[derive(Default)]
pub struct Node {
    pub machine: Option<Ordering>,
    pub disk: Disk,
    /// What its mark says at its next start. The default hides any loss of its disk from it.
    pub past: Past,
    /// If it has accepted a loss. This too counts from its next start.
    pub acceptance: Option<Acceptance>,
    /// Whom it then waits for.
    pub roll_call: SignerSet,
    /// What its signer has kept.
    pub landmarks: Vec<Commit>,
    pub evidence: Vec<Verified<DoubleVote>>,
    /// Whom it has reported for a false signature.
    pub liars: Vec<u16>,
    pub signature_checks: usize,
    /// Added to the time of every sync, and of every job that checks anything.
    pub slowness: Duration,
    /// Added to the time of every sync alone.
    pub disk_slowness: Duration,
    /// The round trip to its signer.
    pub signer_distance: Duration,
    /// It does nothing until then.
    pub stalled_until: Timestamp,
    /// How far its clock is behind. Set it only while the validator is stopped.
    pub clock_lag: Duration,
    author: Author,
    life: u32,
    tick_at: Option<Timestamp>,
    /// When its signer's last answer comes. They keep their order.
    signed_at: Timestamp,
    votes: BTreeMap<Rank, Vote>,
}

pub struct Network {
    pub keys: TestNetwork,
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    /// The longest chain that anyone has committed.
    pub log: Vec<Arc<Block>>,
    /// For each batch that its author has seen committed: when it was offered, and the wait.
    pub waits: Vec<(Timestamp, Duration)>,
    /// For each validator's next start.
    pub config: Config,
    pub incumbent: Option<ValidatorIndex>,
    /// Without them, jobs run side by side, and cost what they would if nobody lied.
    pub cores: Option<Cores>,
    delays: Vec<Vec<Duration>>,
    meddler: Box<dyn FnMut(&mut Letter)>,
    events: BTreeMap<(Timestamp, u64), (u16, u32, Event)>,
    counter: u64,
    ordered: BTreeSet<BatchDigest>,
}

impl Network {
    /// `size` validators 5 ms apart, all caught up.
    pub fn local(size: usize) -> Self {
        Self::unstarted(TestNetwork::new(size)).started()
    }

    /// `size` validators spread over Kelpline's regions, all caught up.
    pub fn worldwide(size: usize) -> Self {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../networks/kelpline-wan.toml");
        let placement = Wan::load(path.as_ref()).unwrap().place(size);
        let row = |from| (0..size as u16).map(|to| placement.one_way(from, to)).collect();
        let delays = (0..size as u16).map(row).collect();
        Self { delays, ..Self::unstarted(TestNetwork::new(size)) }.started()
    }

    /// A network whose leader has been stopped, so that a test can propose in its name.
    pub fn with_leader_taken_over() -> (Self, u16) {
        let mut network = Self::local(4);
        // A network begins with an election, which may not close at once (L6).
        network.run(ms(2_000));
        let leader = network.leader();
        network.order_within(ms(100), leader);
        network.run(ms(50));
        network.crash(leader);
        (network, leader)
    }

    pub fn unstarted(keys: TestNetwork) -> Self {
        let size = keys.committee.size();
        Self {
            keys,
            now: START,
            nodes: (0..size).map(|_| Node::default()).collect(),
            log: Vec::new(),
            waits: Vec::new(),
            config: Config::default(),
            incumbent: None,
            cores: None,
            delays: vec![vec![ms(5); size]; size],
            meddler: Box::new(|_| {}),
            events: BTreeMap::new(),
            counter: 0,
            ordered: BTreeSet::new(),
        }
    }

    pub fn started(mut self) -> Self {
        self.everyone().into_iter().for_each(|index| self.start(index));
        self.within(ms(5_000), Self::have_all_rejoined);
        self
    }

    pub fn everyone(&self) -> Vec<u16> {
        (0..self.nodes.len() as u16).collect()
    }

    pub fn running(&self) -> Vec<u16> {
        self.everyone().into_iter().filter(|&index| self.node(index).machine.is_some()).collect()
    }

    pub fn node(&self, index: u16) -> &Node {
        &self.nodes[usize::from(index)]
    }

    pub fn node_mut(&mut self, index: u16) -> &mut Node {
        &mut self.nodes[usize::from(index)]
    }

    pub fn machine(&self, index: u16) -> &Ordering {
        self.node(index).machine.as_ref().expect("it is running")
    }

    /// The leader and then its likely successors, as the first running validator sees them.
    pub fn leaders(&self) -> Vec<u16> {
        self.machine(self.running()[0]).upcoming_leaders().iter().map(|index| index.0).collect()
    }

    pub fn leader(&self) -> u16 {
        self.leaders()[0]
    }

    /// Everyone but the leader.
    pub fn followers(&self) -> Vec<u16> {
        self.leaders().split_off(1)
    }

    pub fn failed_rounds(&self) -> u64 {
        self.running().iter().map(|&it| self.machine(it).status().failed_rounds).max().unwrap()
    }

    pub fn have_all_rejoined(&self) -> bool {
        self.running().iter().all(|&index| self.machine(index).rejoined_at().is_some())
    }

    /// Starts a validator from what its disk holds.
    pub fn start(&mut self, index: u16) {
        let Disk { records, commits } = self.node(index).disk.clone();
        let blocks = commits.iter().flat_map(|commit| commit.blocks.clone()).collect();
        let proof = commits.last().map(|it| it.proof.clone());
        let (past, incumbent) = (self.node(index).past, self.incumbent);
        let Node { acceptance, roll_call, .. } = self.node(index);
        let (acceptance, roll_call) = (acceptance.clone(), roll_call.clone());
        let restored = Restored {
            records,
            blocks,
            proof,
            past,
            incumbent,
            acceptance,
            roll_call,
            ..Restored::default()
        };
        let (committee, me) = (self.keys.committee.clone(), ValidatorIndex(index));
        let now = self.now - self.node(index).clock_lag;
        let machine = Ordering::new(
            committee,
            me,
            self.keys.link_signer(me),
            self.config,
            restored,
            now.into(),
        );
        self.node_mut(index).machine = Some(machine);
        self.schedule(Duration::ZERO, index, Event::Tick);
        for peer in self.running().into_iter().filter(|&peer| peer != index) {
            self.schedule(ms(10), peer, Event::Connected(index));
            self.schedule(ms(10), index, Event::Connected(peer));
        }
    }

    /// Cuts a validator's power: what it has not synced is lost.
    pub fn crash(&mut self, index: u16) {
        let node = self.node_mut(index);
        (node.machine, node.tick_at, node.life) = (None, None, node.life + 1);
        node.author = Author::default();
    }

    /// Stops all, and gives them these older disks. Returns the log that they had made.
    pub fn roll_back(&mut self, disks: Vec<Disk>) -> Vec<Arc<Block>> {
        self.everyone().into_iter().for_each(|index| self.crash(index));
        for (node, disk) in self.nodes.iter_mut().zip(disks) {
            (node.disk, node.votes) = (disk, BTreeMap::new());
        }
        let tips = self.nodes.iter().filter_map(|it| it.disk.commits.last());
        let lost = self.log.clone();
        self.log.truncate(tips.map(|it| it.tip().height.0 as usize).max().unwrap_or(0));
        self.ordered = self.log.iter().flat_map(|it| it.batches()).map(|it| it.digest()).collect();
        lost
    }

    /// Lets `meddler` see and change every message from now on, in place of the last one.
    pub fn meddle(&mut self, meddler: impl FnMut(&mut Letter) + 'static) {
        self.meddler = Box::new(meddler);
    }

    pub fn heal(&mut self) {
        self.meddle(|_| {});
    }

    /// Delivers a message that no machine made.
    pub fn inject(&mut self, from: u16, to: u16, message: Message) {
        self.schedule(Duration::ZERO, to, Event::Message(from, message));
    }

    pub fn inject_everywhere(&mut self, from: u16, message: Message) {
        self.everyone().into_iter().for_each(|to| self.inject(from, to, message.clone()));
    }

    /// The proofs in a validator's last voting record.
    pub fn sync_info(&self, index: u16) -> Arc<SyncInfo> {
        self.node(index).disk.records.last().unwrap().sync_info.clone()
    }

    /// A proposal of `block`, signed by its proposer.
    pub fn proposal(&self, block: Arc<Block>, sync_info: Arc<SyncInfo>) -> Proposal {
        let signer = self.keys.signer(block.header().proposer);
        Proposal::new(block, sync_info, &*signer, &self.keys.committee)
    }

    pub fn is_ordered(&self, batch: &BatchDigest) -> bool {
        self.ordered.contains(batch)
    }

    /// Offers a batch, and returns how long it took to be committed. That must be within `limit`.
    #[track_caller]
    pub fn order_within(&mut self, limit: Duration, author: u16) -> Duration {
        let batch = self.offer(author);
        self.within(limit, |network| network.is_ordered(&batch))
    }

    /// Has each of `authors` offer a batch every 100 ms, and returns the batches.
    pub fn load(&mut self, authors: &[u16], duration: Duration) -> Vec<BatchDigest> {
        let (end, mut batches) = (self.now + duration, Vec::new());
        for &author in authors.iter().cycle() {
            if self.now >= end {
                break;
            }
            batches.push(self.offer(author));
            self.run(ms(100) / authors.len() as u32);
        }
        batches
    }

    /// Like [`Self::load`], and returns the longest that any of the batches waited.
    #[track_caller]
    pub fn worst_wait_under_load(&mut self, authors: &[u16], duration: Duration) -> Duration {
        self.waits.clear();
        let count = self.load(authors, duration).len();
        self.within(ms(10_000), |network| network.waits.len() >= count);
        self.waits.iter().map(|(_, wait)| *wait).max().unwrap()
    }

    /// Runs until `is_done`, which must be within `limit`, and returns how long that took.
    #[track_caller]
    pub fn within(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now;
        while !is_done(self) {
            let statuses =
                || self.running().into_iter().take(7).map(|it| self.machine(it).status());
            assert!(self.now < began + limit, "too slow: {:?}", statuses().collect::<Vec<_>>());
            self.run(ms(1));
        }
        self.now.since(began)
    }
}
