//! Giving each part of a validator its share of what the disk held.

use std::sync::Arc;

use tidewater_dissemination::{self as dissemination, Dissemination};
use tidewater_ordering::{self as ordering, Ordering};
use tidewater_protocol::{Committee, Signer, Timestamp, codec};

use super::Validator;
use crate::chain::Chain;
use crate::readiness::Vitals;
use crate::{Config, Restored, catch_up, history, results};

impl Validator {
    /// A validator that carries on from `restored`, without trusting it to be recent.
    pub fn new(
        committee: Arc<Committee>,
        signer: Arc<dyn Signer>,
        config: Config,
        restored: Restored,
        now: Timestamp,
    ) -> Self {
        let me = signer.index();
        let chain = Chain::new(&restored);
        let executed = chain.executed();
        let mut from_dissemination = Vec::new();
        let mut dissemination = Dissemination::new(
            committee.clone(),
            signer.clone(),
            config.dissemination,
            for_dissemination(&restored),
            now,
            &mut from_dissemination,
        );
        for block in chain.unexecuted() {
            dissemination.on_committed(now, block, &mut from_dissemination);
        }
        let for_ordering = for_ordering(&restored);
        Self {
            me,
            dissemination,
            ordering: Ordering::new(
                committee.clone(),
                signer.clone(),
                config.ordering,
                for_ordering,
                now,
            ),
            chain,
            catch_up: catch_up::Requester::new(&committee, me),
            chain_server: catch_up::Server::new(),
            joiner: history::Joiner::new(committee.clone(), me, config.join_lead, executed, now),
            records: history::RecordFetcher::new(&committee, me),
            history_server: history::Server::new(&committee),
            results: results::Collector::new(committee, signer, restored.executed_height),
            results_server: results::Server::new(),
            wholeness: history::Wholeness::default(),
            vitals: Vitals::default(),
            from_dissemination,
            from_ordering: Vec::new(),
        }
    }
}

fn for_dissemination(restored: &Restored) -> dissemination::Restored {
    let executed = (restored.blocks())
        .filter(|block| block.height() <= restored.executed_height)
        .flat_map(|block| block.certificates())
        .map(|certificate| certificate.statement)
        .filter(|header| header.expiry >= restored.executed_timestamp);
    dissemination::Restored {
        unexecuted: restored.unexecuted_batches.clone(),
        executed: executed.collect(),
        executed_at: restored.executed_timestamp,
    }
}

fn for_ordering(restored: &Restored) -> ordering::Restored {
    let decode = |body: &Vec<u8>| {
        codec::decode(body).expect("a voting record with a good checksum is one that we wrote")
    };
    ordering::Restored {
        records: restored.voting_records.iter().map(decode).collect(),
        blocks: restored.blocks().cloned().collect(),
        proof: restored.commits.last().map(|commit| commit.proof.clone()),
    }
}
