//! Follows a validator's own batches, to tell where its clients' wait goes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Block, Height, Reference, Timestamp, ValidatorIndex,
};
use tidewater_validator::{Action, Event, Execution, Input, Write};

use crate::profile::{Profile, Stage};

/// A batch that is not ordered by then never will be.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

struct Followed {
    header: BatchHeader,
    height: Option<Height>,
    /// The last stage that it has finished, and when.
    finished: (Stage, Timestamp),
}

pub struct Stages {
    me: ValidatorIndex,
    queued_at: BTreeMap<Reference, Timestamp>,
    batches: Vec<Followed>,
    executed: Height,
    /// Anyone's batches that are stored, and those that are proposed and not stored.
    stored: BTreeSet<BatchDigest>,
    lacked_since: BTreeMap<BatchDigest, Timestamp>,
}

impl Stages {
    pub fn new(me: ValidatorIndex) -> Self {
        let (queued_at, batches, stored, lacked_since) = Default::default();
        Self { me, queued_at, batches, executed: Height(0), stored, lacked_since }
    }

    pub fn on_input(&mut self, now: Timestamp, input: &Input, profile: &mut Profile) {
        match input {
            Input::Submit { transfers, .. } => {
                self.queued_at.extend(transfers.iter().map(|(_, it)| (it.reference(), now)));
            }
            Input::Written(written) if written.synced => {
                self.stored.extend(&written.batches);
                for since in written.batches.iter().filter_map(|it| self.lacked_since.remove(it)) {
                    let longest = profile.longest_repair.entry(self.me).or_default();
                    *longest = now.since(since).max(*longest);
                }
            }
            Input::Execution(Execution::Done(executed)) => {
                self.executed = executed.results.height;
                self.finish_up_to(self.executed, Stage::Execute, now, profile);
            }
            _ => {}
        }
    }

    pub fn on_action(&mut self, now: Timestamp, action: &Action, profile: &mut Profile) {
        match action {
            Action::Write(Write::Batch(batch)) if batch.header().author == self.me => {
                self.on_sealed(now, batch, profile);
            }
            Action::Report(Event::Proposed(block)) => {
                let digests = block.batches().iter().map(BatchHeader::digest);
                for lacked in digests.filter(|digest| !self.stored.contains(digest)) {
                    self.lacked_since.entry(lacked).or_insert(now);
                }
                self.named_by(block).for_each(|it| it.finish(Stage::Order, now, profile));
            }
            Action::Report(Event::Committed(block)) => {
                for batch in self.named_by(block) {
                    batch.height = Some(block.height());
                    batch.finish(Stage::Commit, now, profile);
                }
                self.finish_up_to(self.executed, Stage::Execute, now, profile);
            }
            Action::Report(Event::ResultsCertified(results)) => {
                self.finish_up_to(results.statement.height, Stage::Sign, now, profile);
                let is_open = |(stage, at)| stage < Stage::Sign && now.since(at) < FORGOTTEN_AFTER;
                self.batches.retain(|it| is_open(it.finished));
            }
            _ => {}
        }
    }

    fn on_sealed(&mut self, now: Timestamp, batch: &Batch, profile: &mut Profile) {
        for since in batch.transfers().filter_map(|it| self.queued_at.remove(&it.reference())) {
            profile.on_stage(Stage::Queue, now.since(since), 1);
        }
        let (header, finished) = (*batch.header(), (Stage::Queue, now));
        self.batches.push(Followed { header, height: None, finished });
    }

    fn named_by(&mut self, block: &Block) -> impl Iterator<Item = &mut Followed> {
        let is_named = |it: &&mut Followed| block.batches().contains(&it.header);
        self.batches.iter_mut().filter(is_named)
    }

    fn finish_up_to(&mut self, top: Height, stage: Stage, now: Timestamp, profile: &mut Profile) {
        let done =
            self.batches.iter_mut().filter(|it| it.height.is_some_and(|height| height <= top));
        done.for_each(|it| it.finish(stage, now, profile));
    }
}

impl Followed {
    /// An end that went unseen, as when a block comes by catch-up, counts as now.
    fn finish(&mut self, last: Stage, now: Timestamp, profile: &mut Profile) {
        for stage in Stage::ALL {
            if self.finished.0 < stage && stage <= last {
                profile.on_stage(stage, now.since(self.finished.1), self.header.transfer_count);
                self.finished = (stage, now);
            }
        }
    }
}
