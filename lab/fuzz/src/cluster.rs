//! Four real validators on a network without delay, which run one short story again and again.
//!
//! The simulator explores what timing can do. This is far smaller, so that a fuzzer
//! can afford a whole run for each input. In the story every validator takes some transfers, and
//! one is cut off at first and then joins from a checkpoint, so that most kinds of message are sent.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Position, Recipients, Timestamp, Uptime, ValidatorIndex, Verified};
use tidewater_replica::{Error, History, Repairer, Replica, Tally};
use tidewater_storage::{Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};
use tidewater_validator::{Action, ClientId, Input, Machine, Mark, Message, Validator};

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::with_cuts(4, 200));

const LAGGARD: ValidatorIndex = ValidatorIndex(0);
const CUT_OFF_FOR_MS: u64 = 3_500;
/// A transfer is due this often, up to a little after the cut has healed.
const TRANSFER_INTERVAL_MS: u64 = 500;
/// Short enough that the laggard joins from a checkpoint.
const JOIN_LEAD: Duration = Duration::from_secs(1);
const LONGEST_STORY: Duration = Duration::from_secs(25);
/// Something is tried again this often if it is refused.
const STEP: Duration = Duration::from_millis(100);

/// How long the log is when the story ends.
pub const LOG_LENGTH: Position = Position(9);

pub fn open_replica(
    disk: &MemoryDisk,
    validator: ValidatorIndex,
) -> Result<(Store, Replica), Error> {
    let identity = Identity { network: NETWORK.committee.network(), owner: validator.0.into() };
    let store = Store::open(
        Arc::new(disk.clone()),
        identity,
        Options { segment_bytes: 2048, ..Options::tiny() },
    )?;
    let history = History::beside(&store, None);
    let replica = Replica::open(
        store.clone(),
        history,
        NETWORK.committee.clone(),
        &NETWORK.opening_balances,
    )?;
    Ok((store, replica))
}

pub fn start_validator(replica: &Replica, index: ValidatorIndex, now: Timestamp) -> Validator {
    let config = tidewater_validator::Config { join_lead: JOIN_LEAD, ..Default::default() };
    let (committee, link_key) = (NETWORK.committee.clone(), NETWORK.link_signer(index));
    Validator::new(committee, index, link_key, config, replica.restored.clone(), now.into())
}

pub struct Member {
    pub disk: MemoryDisk,
    pub store: Store,
    pub replica: Replica,
    repairer: Repairer,
    tally: Tally,
    validator: Validator,
    index: ValidatorIndex,
    mark: Mark,
}

impl Member {
    fn start(index: ValidatorIndex, disk: MemoryDisk, now: Timestamp) -> Self {
        let (store, replica) = open_replica(&disk, index).expect("the disk is sound");
        let validator = start_validator(&replica, index, now);
        let (repairer, tally) = (replica.keeper.repairer(), replica.keeper.tally());
        Self { validator, index, mark: Mark::default(), disk, store, replica, repairer, tally }
    }

    fn log_length(&self) -> Position {
        self.replica.reader.head().next_position()
    }

    /// Carries out an action that concerns nobody else, and returns what the validator hears of it.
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
            Action::Execute(assignment) => {
                Vec::from_iter(executor.execute(reader.prepare(assignment))?.map(Input::Execution))
            }
            Action::Sign(unsigned) => {
                let key = NETWORK.signer(self.index);
                let signatures = unsigned.sign(&mut self.mark, &*key, &NETWORK.committee);
                vec![Input::Signed(unsigned, signatures)]
            }
            Action::Forked(height) => panic!("the log has forked at or below {height}"),
            Action::Send { .. } | Action::Report(_) | Action::Restart | Action::EnterEpoch(_) => {
                Vec::new()
            }
        })
    }
}

/// Sees each message and its sender, and may answer with one for everybody from a liar.
pub type Meddler<'a> =
    dyn FnMut(ValidatorIndex, &Message) -> Option<(ValidatorIndex, Message)> + 'a;

pub struct Cluster {
    pub members: Vec<Member>,
    has_laggard_joined: bool,
    now: Timestamp,
    inputs: VecDeque<(ValidatorIndex, Input)>,
}

impl Cluster {
    /// Runs the story until every validator has executed every transfer, or panics.
    pub fn run(meddler: &mut Meddler) -> Self {
        let start = |index| Member::start(index, MemoryDisk::new(0), START);
        let members = NETWORK.committee.members().map(start).collect();
        let mut cluster =
            Self { members, has_laggard_joined: false, now: START, inputs: VecDeque::new() };
        let mut next_step = START;
        while cluster.members.iter().any(|member| member.log_length() < LOG_LENGTH) {
            assert!(cluster.now < START + LONGEST_STORY, "the transfers were never executed");
            if cluster.now >= next_step {
                cluster.step();
                next_step = next_step + STEP;
            }
            let wakes =
                cluster.members.iter().map(|member| Timestamp(member.validator.next_wake().0));
            let due =
                NETWORK.committee.members().zip(wakes).filter(|(_, wake)| *wake <= cluster.now);
            cluster.inputs.extend(due.map(|(index, _)| (index, Input::Tick)));
            cluster.drain(meddler);
            let wakes =
                cluster.members.iter().map(|member| Timestamp(member.validator.next_wake().0));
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
        if next < LOG_LENGTH.0 && next * TRANSFER_INTERVAL_MS <= self.elapsed_ms() {
            let transfer = NETWORK.transfer(0, 1, 1 + next);
            let transfers = vec![(transfer.id(), Verified::assume(transfer))];
            let entry = ValidatorIndex((self.elapsed_ms() / 100 % 4) as u16);
            self.inputs.push_back((
                entry,
                Input::Submit {
                    ticket: 0,
                    client: ClientId(0),
                    arrived_at: Uptime::NEVER,
                    checked_in: NETWORK.committee.epoch(),
                    transfers,
                },
            ));
        }
        for (index, member) in NETWORK.committee.members().zip(&mut self.members) {
            member.replica.cutter.finish_due_cuts().expect("the disk is sound");
            while member.replica.keeper.step().expect("the disk is sound") {}
            let missing = member.replica.keeper.take_missing().into_iter();
            self.inputs.extend(missing.map(|missing| (index, Input::Missing(missing))));
            while member.repairer.step(self.now.since(START)).expect("the disk is sound") {}
            let news = member.tally.take_news(Duration::ZERO).into_iter();
            self.inputs.extend(news.map(|input| (index, input)));
        }
    }

    fn drain(&mut self, meddler: &mut Meddler) {
        let mut actions = Vec::new();
        while let Some((index, input)) = self.inputs.pop_front() {
            self.members[index.as_usize()].validator.handle(self.now.into(), input, &mut actions);
            let restarts = actions
                .iter()
                .any(|action| matches!(action, Action::Restart | Action::EnterEpoch(_)));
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
            if restarts {
                self.has_laggard_joined = true;
                let member = &mut self.members[index.as_usize()];
                *member = Member::start(index, member.disk.clone(), self.now);
                self.inputs.retain(|(recipient, _)| *recipient != index);
            }
        }
    }

    fn send(&mut self, from: ValidatorIndex, to: &Recipients, message: &Message) {
        // The laggard is denied the quicker ways back until it has taken the longest.
        let is_shortcut = matches!(message.kind(), "blocks" | "chain") && !self.has_laggard_joined;
        let is_cut_off = self.elapsed_ms() < CUT_OFF_FOR_MS || is_shortcut;
        for peer in to.resolve(from, self.members.len()) {
            if !(is_cut_off && [from, peer].contains(&LAGGARD)) {
                self.inputs.push_back((peer, Input::Message { from, message: message.clone() }));
            }
        }
    }
}
