//! Four real validators on a network without delay, which run one short story again and again.
//!
//! The simulator explores what timing can do. This is far smaller, so that a fuzzer
//! can afford a whole run for each input. In the story every validator takes some transfers, and
//! one is cut off for a while, so that every kind of message is sent, catch-up included.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Position, Recipients, Timestamp, ValidatorIndex, Verified};
use tidewater_replica::{Config, Error, Replica};
use tidewater_storage::{Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Action, ClientId, Input, Machine, Message, Validator};

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(4));

const LAGGARD: ValidatorIndex = ValidatorIndex(0);
const CUT_OFF_MS: Range<u64> = 900..3_500;
const TRANSFERS_AT_MS: [u64; 4] = [600, 800, 1_000, 3_600];
const LONGEST_STORY: Duration = Duration::from_secs(25);
/// Something is tried again this often if it is refused.
const STEP: Duration = Duration::from_millis(100);

/// How long the log is when the story ends.
pub const LOG_LENGTH: Position = Position(TRANSFERS_AT_MS.len() as u64);

pub fn open_replica(
    disk: &MemoryDisk,
    validator: ValidatorIndex,
) -> Result<(Store, Replica), Error> {
    let identity = Identity { network: NETWORK.committee.network(), validator };
    let store = Store::open(
        Arc::new(disk.clone()),
        identity,
        Options { segment_bytes: 2048, ..Options::tiny() },
    )?;
    let config = Config { snapshot_interval_bytes: 400_000 };
    let replica =
        Replica::open(store.clone(), NETWORK.committee.clone(), &NETWORK.opening_balances, config)?;
    Ok((store, replica))
}

pub fn start_validator(replica: &Replica, index: ValidatorIndex) -> Validator {
    let (committee, signer) = (NETWORK.committee.clone(), NETWORK.signer(index));
    Validator::new(committee, signer, Default::default(), replica.restored.clone(), START)
}

pub struct Member {
    pub disk: MemoryDisk,
    pub store: Store,
    pub replica: Replica,
    validator: Validator,
}

impl Member {
    fn new(index: ValidatorIndex) -> Self {
        let disk = MemoryDisk::new(0);
        let (store, replica) = open_replica(&disk, index).expect("an empty disk opens");
        Self { validator: start_validator(&replica, index), disk, store, replica }
    }

    fn log_length(&self) -> Position {
        self.replica.reader.head().next_position()
    }

    /// Carries out an action other than a send, and returns what the validator hears of it.
    fn carry_out(&mut self, action: Action) -> Result<Vec<Input>, Error> {
        let Replica { votes, writer, executor, reader, .. } = &mut self.replica;
        Ok(match action {
            Action::Run(job) => vec![Input::Done(job.run(&NETWORK.committee))],
            Action::Persist(record) => {
                Vec::from_iter(votes.persist(vec![record])?.map(Input::Persisted))
            }
            Action::Write(write) => {
                writer.write(vec![write])?.into_iter().map(Input::Written).collect()
            }
            Action::Read(read) => vec![Input::Loaded(reader.read(read))],
            Action::Execute(block) => {
                Vec::from_iter(executor.execute(block)?.map(Input::Execution))
            }
            Action::Send { .. } | Action::Report(_) => Vec::new(),
        })
    }
}

/// Sees each message and its sender, and may answer with one for everybody from a liar.
pub type Meddler<'a> =
    dyn FnMut(ValidatorIndex, &Message) -> Option<(ValidatorIndex, Message)> + 'a;

pub struct Cluster {
    pub members: Vec<Member>,
    now: Timestamp,
    inputs: VecDeque<(ValidatorIndex, Input)>,
}

impl Cluster {
    /// Runs the story until every validator has executed every transfer, or panics.
    pub fn run(meddler: &mut Meddler) -> Self {
        let members = NETWORK.committee.members().map(Member::new).collect();
        let mut cluster = Self { members, now: START, inputs: VecDeque::new() };
        let mut next_step = START;
        while cluster.members.iter().any(|member| member.log_length() < LOG_LENGTH) {
            assert!(cluster.now < START + LONGEST_STORY, "the transfers were never executed");
            if cluster.now >= next_step {
                cluster.step();
                next_step = next_step + STEP;
            }
            let wakes = cluster.members.iter().map(|member| member.validator.next_wake());
            let due =
                NETWORK.committee.members().zip(wakes).filter(|(_, wake)| *wake <= cluster.now);
            cluster.inputs.extend(due.map(|(index, _)| (index, Input::Tick)));
            cluster.drain(meddler);
            let wakes = cluster.members.iter().map(|member| member.validator.next_wake());
            cluster.now =
                wakes.fold(next_step, Timestamp::min).max(cluster.now + Duration::from_millis(1));
        }
        cluster
    }

    fn elapsed_ms(&self) -> u64 {
        self.now.since(START).as_millis() as u64
    }

    /// Offers the next transfer, if it is due, each time to another validator.
    fn step(&mut self) {
        let next = self.members.iter().map(Member::log_length).max().unwrap_or_default().0;
        if TRANSFERS_AT_MS.get(next as usize).is_some_and(|due_ms| *due_ms <= self.elapsed_ms()) {
            let transfers = vec![Verified::assume(NETWORK.transfer(0, 1, 1 + next))];
            let entry = ValidatorIndex((self.elapsed_ms() / 100 % 4) as u16);
            self.inputs
                .push_back((entry, Input::Submit { ticket: 0, client: ClientId(0), transfers }));
        }
        for member in &mut self.members {
            while member.replica.keeper.step().expect("the disk is sound") {}
        }
    }

    fn drain(&mut self, meddler: &mut Meddler) {
        let mut actions = Vec::new();
        while let Some((index, input)) = self.inputs.pop_front() {
            self.members[index.as_usize()].validator.handle(self.now, input, &mut actions);
            for action in actions.drain(..) {
                if let Action::Send { to, message } = &action {
                    if let Some((liar, lie)) = meddler(index, message) {
                        self.send(liar, &Recipients::All, &lie);
                    }
                    self.send(index, to, message);
                }
                let heard =
                    self.members[index.as_usize()].carry_out(action).expect("the disk is sound");
                self.inputs.extend(heard.into_iter().map(|input| (index, input)));
            }
        }
    }

    fn send(&mut self, from: ValidatorIndex, to: &Recipients, message: &Message) {
        let is_cut_off = CUT_OFF_MS.contains(&self.elapsed_ms());
        for peer in to.resolve(from, self.members.len()) {
            if !(is_cut_off && [from, peer].contains(&LAGGARD)) {
                self.inputs.push_back((peer, Input::Message { from, message: message.clone() }));
            }
        }
    }
}
