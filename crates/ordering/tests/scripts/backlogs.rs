//! Leaders that let a backlog grow, so that it seems to excuse them.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::Message;
use tidewater_protocol::{Block, BlockHeader, Certificate, Parameters};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, ms};

const CAPACITY: usize = 64;
const BATCH_INTERVAL: Duration = ms(20);

/// Three busy authors, and a lying leader that gives each its fair share of every block.
struct Backlog {
    network: Network,
    /// What the leader has not proposed, oldest first.
    waiting: Vec<Certificate>,
}

impl Backlog {
    fn new() -> Self {
        let parameters = Parameters {
            max_block_certificates: CAPACITY as u32,
            batch_interval_ms: BATCH_INTERVAL.as_millis() as u32,
            block_interval_ms: 100,
            ..Parameters::for_committee_of(4)
        };
        let mut network = Network::unstarted(TestNetwork::with(4, 1, parameters)).started();
        let leader = network.leader();
        network.order_within(ms(200), leader);
        network.run(ms(50));
        network.crash(leader);
        network.waits.clear();
        Self { network, waiting: Vec::new() }
    }

    /// Has each author make one batch in every `interval`.
    fn grow(&mut self, duration: Duration, interval: Duration) {
        let end = self.network.now + duration;
        while self.network.now < end {
            for author in self.network.running() {
                let certificate = self.network.certificate(author);
                self.waiting.push(Certificate::clone(&certificate));
                self.network.offer_to(author, certificate);
            }
            self.network.run(interval);
        }
    }

    /// Proposes the oldest `count` in the name of `leader`, unless that has been deposed.
    fn propose(&mut self, leader: u16, count: usize) {
        let sync_info = self.network.sync_info(self.network.running()[0]);
        let parent = sync_info.certified.as_ref().unwrap().statement;
        if parent.next_proposer.0 != leader || sync_info.timed_out.is_some() {
            return;
        }
        let header = BlockHeader {
            round: parent.next_round(),
            height: parent.block.height.next(),
            parent: parent.block.digest,
            timestamp: self.network.now,
            date: None,
            proposer: parent.next_proposer,
            successor: None,
            draw: parent.draw,
        };
        let block = Block::new(header, self.waiting.drain(..count).collect());
        let proposal = self.network.proposal(Arc::new(block), sync_info);
        self.network.inject_everywhere(leader, Message::Proposal(proposal));
    }

    fn longest_wait(&self) -> Duration {
        self.network.waits.iter().map(|(_, wait)| *wait).max().unwrap()
    }
}

#[test]
fn l4_full_blocks_do_not_excuse_a_leader_that_proposes_too_few_of_them() {
    let mut backlog = Backlog::new();
    let leader = backlog.network.leader();
    for _ in 0..30 {
        backlog.grow(ms(700), BATCH_INTERVAL);
        backlog.propose(leader, CAPACITY);
    }
    assert!(backlog.longest_wait() < ms(3_000), "{:?}", backlog.longest_wait());
}

#[test]
fn l4_nor_does_one_batch_of_each_author_in_every_block() {
    let mut backlog = Backlog::new();
    let leader = backlog.network.leader();
    for _ in 0..100 {
        backlog.grow(ms(100), BATCH_INTERVAL);
        backlog.propose(leader, 3);
    }
    assert!(backlog.longest_wait() < ms(3_000), "{:?}", backlog.longest_wait());
}

#[test]
fn l4_but_full_blocks_excuse_a_leader_that_keeps_up_with_what_authors_may_make() {
    let mut backlog = Backlog::new();
    let (leader, failed_rounds) = (backlog.network.leader(), backlog.network.failed_rounds());
    backlog.grow(ms(300), ms(1));
    for _ in 0..30 {
        backlog.propose(leader, CAPACITY);
        backlog.grow(ms(240), BATCH_INTERVAL);
    }
    assert!(backlog.longest_wait() > ms(2_000));
    assert_eq!(backlog.network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_they_are_no_excuse_for_passing_over_an_authors_oldest_batch() {
    let mut backlog = Backlog::new();
    let leader = backlog.network.leader();
    backlog.grow(ms(300), ms(1));
    let censored = backlog.waiting.remove(0).statement.digest();
    for _ in 0..12 {
        backlog.propose(leader, CAPACITY);
        backlog.grow(ms(240), BATCH_INTERVAL);
    }
    assert!(backlog.network.is_ordered(&censored));
}
