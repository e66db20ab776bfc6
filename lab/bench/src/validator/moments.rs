//! Notes when each block, and a sample of the batches, passes each phase at one validator.
//!
//! A line has the wall clock in microseconds, the phase, and the height or the start of the batch's
//! hash. `scripts/phases` joins the files of all hosts.

use std::collections::HashSet;
use std::fmt::Arguments;
use std::fs::File;
use std::io::{BufWriter, Write as _};

use tidewater_ordering::Message as Ordering;
use tidewater_protocol::{
    BatchDigest, Block, Commit, Digest, Now, StorageStatement, Uptime, ValidatorIndex, Verified,
};
use tidewater_validator::{
    Action, Event, Execution, Input, Machine, Message, ResultsMessage, Status, Write,
};

use crate::clock;

/// One batch in so many is followed, by its hash, so that all validators follow the same.
const ONE_BATCH_IN: u32 = 32;

pub(super) struct Noting {
    machine: Box<dyn Machine>,
    me: ValidatorIndex,
    file: BufWriter<File>,
    /// Statements repeat a batch until it is ordered, and only the first counts.
    vouched: HashSet<(u32, ValidatorIndex)>,
}

impl Noting {
    pub fn new(machine: Box<dyn Machine>, me: ValidatorIndex, file: File) -> Self {
        Self { machine, me, file: BufWriter::new(file), vouched: HashSet::new() }
    }

    fn note(&mut self, what: Arguments) {
        writeln!(self.file, "{} {what}", clock::now_us()).expect("the run's folder has room");
    }

    fn note_batch(&mut self, phase: &str, digest: BatchDigest) {
        if let Some(name) = followed(digest.hash()) {
            self.note(format_args!("{phase} {name}"));
        }
    }

    fn note_statement(&mut self, statement: &StorageStatement, from: ValidatorIndex, phase: &str) {
        let hashes = statement.rows.iter().flat_map(|row| &row.batches);
        for name in hashes.copied().filter_map(followed) {
            if self.vouched.insert((name, from)) {
                self.note(format_args!("{phase} {name} {from}"));
            }
        }
    }

    fn note_contents(&mut self, block: &Block) {
        let describe = block.batches().iter().map(|it| {
            let name = followed(it.digest().hash()).unwrap_or(0);
            format!(" {name}:{}:{}:{}", it.author, it.not_before.0, it.transfer_count)
        });
        self.note(format_args!("proposed {}{}", block.height(), String::from_iter(describe)));
    }

    fn on_input(&mut self, input: &Input) {
        match input {
            Input::Message { from, message: Message::Ordering(message) } => match message {
                Ordering::Statement { statement, .. } => {
                    self.note_statement(statement, *from, "heard")
                }
                Ordering::Proposal(it) => self.note(format_args!("proposal {}", it.block.height())),
                _ => {}
            },
            Input::Message { message, .. } => message
                .pushed_batch()
                .into_iter()
                .for_each(|it| self.note_batch("pushed", it.digest())),
            Input::Written(written) if written.synced => {
                written.batches.iter().for_each(|&digest| self.note_batch("synced", digest))
            }
            Input::Execution(Execution::Tentative(Some(results))) => {
                self.note(format_args!("tried {}", results.height))
            }
            Input::Execution(Execution::Done(executed)) => {
                let it = &executed.results;
                self.note(format_args!(
                    "executed {} {} {}",
                    it.height, it.first_position.0, it.entry_count
                ))
            }
            _ => {}
        }
    }

    fn on_action(&mut self, action: &Action) {
        match action {
            Action::Write(Write::Batch(batch)) => {
                let phase = if batch.header().author == self.me { "sealed" } else { "checked" };
                self.note_batch(phase, batch.digest())
            }
            Action::Send { message: Message::Ordering(message), .. } => match message {
                Ordering::Statement { statement, .. } => {
                    self.note_statement(statement, self.me, "vouched")
                }
                Ordering::Proposal(proposal) => self.note_contents(&proposal.block),
                Ordering::Vote(it) => {
                    self.note(format_args!("voted {}", it.statement.block.height))
                }
                Ordering::CommitVote(it) => {
                    self.note(format_args!("commit-voted {}", it.statement.0.height))
                }
                _ => {}
            },
            Action::Send { message: Message::Results(ResultsMessage::Shares(shares)), .. } => {
                for share in shares {
                    self.note(format_args!("signed {}", share.statement.results.height))
                }
            }
            Action::Execute(it) => self.note(format_args!("assigned {}", it.block().height())),
            Action::Report(Event::Committed(block)) => {
                self.note(format_args!("committed {}", block.height()));
                // A validator that is killed loses only the lines of its last block.
                self.file.flush().expect("the run's folder has room");
            }
            Action::Report(Event::ResultsCertified(it)) => {
                self.note(format_args!("results {}", it.statement.results.height))
            }
            _ => {}
        }
    }
}

fn followed(hash: Digest) -> Option<u32> {
    let name = u32::from_le_bytes(*hash.0.first_chunk()?);
    name.is_multiple_of(ONE_BATCH_IN).then_some(name)
}

impl Machine for Noting {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        self.on_input(&input);
        let known = actions.len();
        self.machine.handle(now, input, actions);
        actions[known..].iter().for_each(|action| self.on_action(action));
    }

    fn next_wake(&self) -> Uptime {
        self.machine.next_wake()
    }

    fn status(&self) -> Status {
        self.machine.status()
    }

    fn unsynced_commits(&self) -> Vec<Verified<Commit>> {
        self.machine.unsynced_commits()
    }
}
