//! What holds in every script: P1 and V3 at each commit, and at each signature S5 and
//! that no validator contradicts itself.

use tidewater_ordering::Message;
use tidewater_protocol::{Commit, Height, Verified};

use super::Network;

impl Network {
    pub(super) fn audit(&mut self, index: u16, message: &Message) {
        let node = self.node_mut(index);
        let synced = node.disk.records.last();
        match message {
            Message::Vote(signed) => {
                let (vote, rank) = (signed.statement, signed.statement.block.rank());
                let last_synced = synced.and_then(|record| record.rules.last_vote());
                assert!(last_synced.is_some_and(|last| last.block.rank() >= rank), "S5: vote");
                assert_eq!(*node.votes.entry(rank).or_insert(vote), vote, "{index} voted twice");
            }
            Message::CommitVote(signed) => {
                let certified = synced.map(|record| record.sync_info.certified_rank());
                assert!(certified >= Some(signed.statement.0.rank()), "S5: commit vote");
            }
            Message::Timeout { timeout, .. } => {
                let given_up = synced.map(|record| record.rules.given_up());
                assert!(given_up >= Some(timeout.statement.round), "S5: timeout");
            }
            _ => {}
        }
    }

    pub(super) fn record_commit(&mut self, index: u16, commit: Verified<Commit>) {
        let previous = self.node(index).disk.commits.last().map_or(Height(0), |it| it.tip().height);
        assert_eq!(commit.blocks[0].height(), previous.next(), "commits must be contiguous");
        Commit::clone(&commit).verify(&self.keys.committee).unwrap();
        for block in &commit.blocks {
            let headers = block.batches().iter();
            if let Some(known) = self.log.get(block.height().0 as usize - 1) {
                assert_eq!(known, block, "P1: validator {index} committed another block");
            } else {
                self.log.push(block.clone());
                assert!(headers.clone().all(|it| self.ordered.insert(it.digest())), "V3: a repeat");
            }
            self.on_own_commit(index, block);
            let own = headers.filter(|header| header.author.0 == index);
            self.waits.extend(own.map(|it| (it.not_before, self.now.since(it.not_before))));
        }
        self.node_mut(index).disk.commits.push(commit);
    }
}
