//! The certificates that peers show.
//!
//! A peer is never believed about how far the chain has come. What it shows is
//! verified if it would be news, one peer at a time, and otherwise ignored.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::ValidatorIndex;

use super::collector::VoteCollector;
use crate::SyncInfo;
use crate::job::Task;
use crate::outbox::Outbox;
use crate::view::View;

/// The latest sync info of each peer, until it is verified or no longer news.
#[derive(Debug, Default)]
pub(crate) struct SyncInbox {
    shown: BTreeMap<ValidatorIndex, Arc<SyncInfo>>,
    next_peer: ValidatorIndex,
    is_checking: bool,
}

impl SyncInbox {
    pub fn add(
        &mut self,
        from: ValidatorIndex,
        shown: Arc<SyncInfo>,
        collector: &VoteCollector,
        view: &View,
    ) {
        if news_in(&shown, view.sync_info(), collector).is_some() {
            self.shown.insert(from, shown);
        }
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.shown.remove(&peer);
    }

    pub fn check(&mut self, collector: &VoteCollector, view: &View, out: &mut Outbox) {
        while !self.is_checking
            && let Some((from, shown)) = self.pop()
        {
            if let Some(sync_info) = news_in(&shown, view.sync_info(), collector) {
                self.is_checking = true;
                out.run(Task::SyncInfo { from, sync_info });
            }
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }

    fn pop(&mut self) -> Option<(ValidatorIndex, Arc<SyncInfo>)> {
        let later = self.shown.range(self.next_peer..).next();
        let peer = *later.or_else(|| self.shown.first_key_value())?.0;
        self.next_peer = peer.next();
        self.shown.remove_entry(&peer)
    }
}

/// The certificates in `shown` that this validator lacks and is not about to make itself.
fn news_in(shown: &SyncInfo, ours: &SyncInfo, collector: &VoteCollector) -> Option<SyncInfo> {
    let VoteCollector { votes, commit_votes, .. } = collector;
    let timed_out = shown.timed_out.as_ref().filter(|tc| ours.is_moved_by(tc));
    let certified = shown.certified.as_ref().filter(|qc| {
        let rank = qc.statement.block.rank();
        let is_news = rank > ours.certified_rank() || !votes.is_decided(rank);
        // A TC is of no use without the QC beside it, so that cannot be left to a job.
        is_news && (timed_out.is_some() || !votes.is_being_checked(rank))
    });
    let committed = shown.committed.as_ref().filter(|proof| {
        let rank = proof.statement.0.rank();
        rank > ours.committed_rank() && !commit_votes.is_being_checked(rank)
    });
    (certified.is_some() || timed_out.is_some() || committed.is_some()).then(|| SyncInfo {
        certified: certified.cloned(),
        timed_out: timed_out.cloned(),
        committed: committed.cloned(),
    })
}
