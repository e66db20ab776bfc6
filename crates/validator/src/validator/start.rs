//! Giving each part of a validator its share of what the disk held.

use std::sync::Arc;

use tidewater_dissemination::{self as dissemination, Dissemination};
use tidewater_ordering::{self as ordering, Ordering};
use tidewater_protocol::{Committee, LinkSigner, Now, Uptime, ValidatorIndex, codec};

use super::Validator;
use crate::chain::{Chain, EarlyCommits};
use crate::participation::VoteWatch;
use crate::prefix::PrefixProver;
use crate::read_index::ReadIndex;
use crate::uplink::Uplink;
use crate::witnesses::Witnesses;
use crate::{Config, Restored, catch_up, handover, history, results, seals};

impl Validator {
    /// A validator that carries on from `restored`, without trusting it to be recent. If `me`
    /// is beyond the committee, it only follows.
    pub fn new(
        committee: Arc<Committee>,
        me: ValidatorIndex,
        link_key: Arc<dyn LinkSigner>,
        config: Config,
        mut restored: Restored,
        now: Now,
    ) -> Self {
        let chain = chain_from(&mut restored, &config);
        let (committed, executed) = (chain.committed().height, chain.executed());
        let mut from_dissemination = Vec::new();
        let dissemination = Dissemination::new(
            committee.clone(),
            me,
            config.dissemination,
            for_dissemination(&restored),
            now,
            &mut from_dissemination,
        );
        let ordering = committee.contains(me).then(|| {
            let restored = for_ordering(&restored, &committee);
            Ordering::new(committee.clone(), me, link_key, config.ordering, restored, now)
        });
        let last_blocks = &restored.last_blocks;
        let mut validator = Self {
            me,
            now,
            dissemination,
            ordering,
            chain,
            early_commits: EarlyCommits::default(),
            prefix: PrefixProver::new(committee.clone(), me),
            catch_up: catch_up::Requester::new(&committee, me),
            ancestors: catch_up::AncestorFetcher::new(&committee, me, last_blocks, committed)
                .above(restored.early_end),
            own_log: catch_up::OwnLogReader::new(restored.is_partial && restored.newest.is_none()),
            chain_server: catch_up::Server::new(),
            joiner: history::Joiner::new(
                committee.clone(),
                me,
                config.join_lead,
                executed,
                now.uptime,
            ),
            parts: history::PartFetcher::new(&committee, me),
            slices: history::SliceRelay::new(&committee, me),
            history_server: history::Server::new(&committee, restored.carryover.drawn.clone()),
            results: results::Collector::new(committee.clone(), me, executed.height),
            uplink: Uplink::new(committee.size(), me),
            results_server: results::Server::new(),
            frontier: results::Frontier::new(&committee),
            seals: seals::Collector::new(committee.clone(), me, restored.sealed.clone()),
            wholeness: history::Wholeness::new(
                restored.carryover.refill_blocks,
                restored.carryover.turn.clone(),
            ),
            vitals: restored.carryover.vitals.clone(),
            votes: VoteWatch::new(&committee),
            headroom: 1.0,
            needed_until: restored.carryover.needed_until,
            reported_room: None,
            refusing_since: None,
            read_index: ReadIndex::new(&committee, me),
            witnesses: Witnesses::new(&committee),
            signer: restored.signer,
            handover_hashes: restored.handover_hashes.clone(),
            handover: handover::Collector::new(committee.clone(), me),
            declarations: handover::Declarations::new(committee.clone()),
            departure: None,
            is_stopping: restored.carryover.is_stopping,
            from_start: Vec::new(),
            from_dissemination,
            from_ordering: Vec::new(),
            committee,
        };
        validator.resume(now.uptime, restored);
        validator
    }

    /// Takes up the work that was left unfinished.
    fn resume(&mut self, now: Uptime, restored: Restored) {
        for block in self.chain.unexecuted() {
            self.dissemination.on_committed(self.now, block, &mut self.from_dissemination);
        }
        for block in restored.newest.iter().flat_map(|it| &it.blocks) {
            self.dissemination.on_committed(self.now, block, &mut self.from_dissemination);
            self.dissemination.set_aside(block);
        }
        restored.handover.into_iter().for_each(|handover| self.handover.on_last_block(handover));
        self.joiner.least_lag = restored.carryover.least_lag;
        if restored.has_just_joined {
            self.joiner.on_joined(self.now);
        }
        self.vitals.enter_epoch(self.committee.root().height);
        let mut actions = Vec::new();
        self.check_anchor(&mut actions);
        self.from_start.append(&mut actions);
        if self.ordering.is_none() && self.signer.loss().is_some() {
            self.read_index.request_as_guest();
        }
        self.results.take_over(&restored.just_executed, &mut self.from_start);
        if let Some(seal) = restored.newest_cut {
            self.seals.on_cut(now, seal, &mut self.from_start);
        }
        let transfers = restored.carryover.transfers;
        // After a restart no client waits for them here. And an old disk may hide what we have just
        // sealed, so that sealing at once would look like a flood (D6).
        if self.ordering.is_some() && self.vitals.has_rejoined() && !transfers.is_empty() {
            self.dissemination.enqueue(self.now, transfers, &mut self.from_dissemination);
        }
        if self.signer.is_present() && self.ordering.as_ref().is_some_and(Ordering::has_forgotten) {
            self.vitals.on_forgotten();
        }
        if self.vitals.has_rejoined() {
            self.read_index.request(); // Readers may still wait for a poll of the last epoch.
        }
    }
}

fn chain_from(restored: &mut Restored, config: &Config) -> Chain {
    let mut chain = Chain::new(restored);
    // S11: after an accepted loss, a block is written only once its batches have been seen.
    if restored.has_accepted_loss || restored.acceptance.is_some() {
        restored.newest = None;
    } else {
        chain.set_aside_beyond(config.unexecuted_weight);
    }
    restored.newest.iter().for_each(|it| chain.skip_to(&it.blocks));
    chain
}

fn for_dissemination(restored: &Restored) -> dissemination::Restored {
    let executed = (restored.blocks())
        .filter(|block| block.height() <= restored.executed_height)
        .flat_map(|block| block.batches())
        .copied()
        .filter(|header| header.expiry >= restored.executed_timestamp);
    let carried = restored.carryover.unexecuted_batches(restored.executed_height);
    dissemination::Restored {
        unexecuted: restored.unexecuted_batches.iter().copied().chain(carried).collect(),
        executed: executed.collect(),
        executed_at: restored.executed_timestamp,
        controller: restored.carryover.controller,
        has_accepted_loss: restored.has_accepted_loss,
    }
}

fn for_ordering(restored: &Restored, committee: &Committee) -> ordering::Restored {
    let decode = |body: &Vec<u8>| {
        codec::decode(body).expect("a voting record with a good checksum is one that we wrote")
    };
    let mut records: Vec<ordering::VotingRecord> =
        restored.voting_records.iter().map(decode).collect();
    // A start that could not read the newest records has counted on from an older one.
    let restart = records.windows(2).rposition(|pair| pair[1].sequence <= pair[0].sequence);
    records.drain(..restart.map_or(0, |before| before + 1));
    let commits = restored.newest.as_ref().map_or(&restored.commits[..], std::slice::from_ref);
    ordering::Restored {
        records,
        blocks: commits.iter().flat_map(|commit| &commit.blocks).cloned().collect(),
        proof: commits.last().map(|commit| commit.proof.clone()),
        past: restored.signer.past_in(committee.epoch()),
        deposed_at: restored.carryover.deposed_at.clone(),
        incumbent: restored.carryover.incumbent,
        roll_call: restored.roll_call.clone(),
        acceptance: restored.acceptance.clone(),
    }
}
