//! Leaders that let a backlog grow, so that it seems to excuse them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewater_ordering::Message;
use tidewater_protocol::{Block, BlockHeader, BundleCertificate, Parameters};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, body_of, ms};

const BATCH_INTERVAL: Duration = ms(20);

/// Three busy authors, and a lying leader that gives each its fair share of every block.
struct Backlog {
    network: Network,
    leader: u16,
    sent: mpsc::Receiver<BundleCertificate>,
    /// The bundles that the leader has not proposed, by author and oldest first.
    waiting: BTreeMap<u16, VecDeque<BundleCertificate>>,
}

impl Backlog {
    fn new() -> Self {
        let parameters = Parameters {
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
        let (sender, sent) = mpsc::sync_channel(100_000);
        network.meddle(move |letter| match &letter.message {
            Message::Bundles(all) if letter.to == leader => {
                all.iter().for_each(|it| sender.send(it.clone()).unwrap());
            }
            _ => {}
        });
        Self { network, leader, sent, waiting: BTreeMap::new() }
    }

    /// Has each author make one batch in every `interval`.
    fn grow(&mut self, duration: Duration, interval: Duration) {
        let end = self.network.now + duration;
        while self.network.now < end {
            self.network.running().into_iter().for_each(|author| _ = self.network.offer(author));
            self.network.run(interval);
        }
        for certificate in self.sent.try_iter() {
            let queue = self.waiting.entry(certificate.statement.author.0).or_default();
            if queue
                .back()
                .is_none_or(|it| it.statement.sealed_at < certificate.statement.sealed_at)
            {
                queue.push_back(certificate);
            }
        }
    }

    /// Proposes the bundle that `choose` takes of each author, unless the leader has been deposed.
    fn propose(
        &mut self,
        choose: impl FnMut(&mut VecDeque<BundleCertificate>) -> Option<BundleCertificate>,
    ) {
        let sync_info = self.network.sync_info(self.network.running()[0]);
        let parent = sync_info.certified.as_ref().unwrap().statement;
        if parent.next_proposer.0 != self.leader || sync_info.timed_out.is_some() {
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
        let mut body = body_of(self.waiting.values_mut().filter_map(choose).collect());
        for bundled in &mut body.bundles {
            for (place, batch) in bundled.certificate.statement.batches.iter().enumerate() {
                bundled.ordered ^= u8::from(self.network.is_ordered(&batch.digest())) << place;
            }
        }
        let proposal = self.network.proposal(Arc::new(Block::with_body(header, body)), sync_info);
        self.network.inject_everywhere(self.leader, Message::Proposal(proposal));
    }

    fn longest_wait(&self) -> Duration {
        self.network.waits.iter().map(|(_, wait)| *wait).max().unwrap()
    }
}

#[test]
fn l4_a_leader_that_orders_only_old_bundles_is_deposed_since_a_newer_one_restarts_no_time() {
    let mut backlog = Backlog::new();
    let failed_rounds = backlog.network.failed_rounds();
    for _ in 0..30 {
        backlog.grow(ms(700), BATCH_INTERVAL);
        backlog.propose(VecDeque::pop_front);
    }
    assert!(backlog.longest_wait() < ms(3_000), "{:?}", backlog.longest_wait());
    assert_eq!(backlog.network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn l4_one_batch_of_each_author_in_every_block_excuses_no_leader() {
    let mut backlog = Backlog::new();
    for _ in 0..100 {
        backlog.grow(ms(100), BATCH_INTERVAL);
        backlog.propose(VecDeque::pop_front);
    }
    assert!(backlog.longest_wait() < ms(3_000), "{:?}", backlog.longest_wait());
}

#[test]
fn l4_each_authors_newest_bundle_pays_for_all_before_it() {
    let mut backlog = Backlog::new();
    let failed_rounds = backlog.network.failed_rounds();
    backlog.grow(ms(300), ms(1));
    for _ in 0..30 {
        backlog.propose(|queue| queue.back().cloned());
        backlog.grow(ms(240), BATCH_INTERVAL);
    }
    assert!(backlog.longest_wait() > ms(2_000));
    assert_eq!(backlog.network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_the_others_bundles_are_no_excuse_for_passing_over_one_authors() {
    let mut backlog = Backlog::new();
    let victim = backlog.network.running()[0];
    let censored = backlog.network.offer(victim);
    backlog.grow(ms(300), ms(1));
    for _ in 0..12 {
        backlog.propose(|queue| queue.back().filter(|it| it.statement.author.0 != victim).cloned());
        backlog.grow(ms(240), BATCH_INTERVAL);
    }
    assert!(backlog.network.is_ordered(&censored));
}

#[test]
fn l4_a_bundle_of_every_author_fits_one_message_among_a_thousand() {
    use tidewater_protocol::{Bundle, Lane, Statements, codec};
    for size in [625, 1_000] {
        let mut network = Network::unstarted(tidewater_testkit::TestNetwork::new(size));
        let committee = network.keys.committee.clone();
        let mut certificate = network.certificate(0).into_inner();
        let bundle = &mut certificate.statement;
        bundle.batches = (0..=Bundle::max_batches(&committee)).map(|_| network.header(0)).collect();
        assert!(bundle.check_limits(&committee).is_err());
        bundle.batches.pop();
        assert_eq!(bundle.check_limits(&committee), Ok(()));
        let bytes = size * codec::encoded_size(&certificate) + Statements::max_bytes(&committee);
        assert!(bytes < Lane::Control.max_message_bytes(), "a block of {bytes} bytes");
    }
}
