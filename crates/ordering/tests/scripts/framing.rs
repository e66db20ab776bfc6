//! With the liars' complaints, one honest validator's deposes a leader. So liars must have no way
//! to draw a complaint against an honest one.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Message, SyncInfo};
use tidewater_protocol::{
    BatchHeader, Block, BlockHeader, Bundle, BundleCertificate, Parameters, Signed, Timestamp,
    ValidatorIndex, Verified,
};
use tidewater_testkit::TestNetwork;

use crate::network::{Network, ms};

/// A clock that is only just within the allowed skew.
const LAG: Duration = ms(950);

/// Four validators on a stable network. One is 175 ms from the leader, and one is near. A liar
/// votes only for closing blocks, and shows that only to the near one.
struct Frame {
    network: Network,
    leader: u16,
    liar: u16,
    far: u16,
    near: u16,
    complaints: Rc<Cell<usize>>,
}

impl Frame {
    fn new(block_interval_ms: u32, slow_clock: fn(&Self) -> u16) -> Self {
        let parameters = Parameters { block_interval_ms, ..Parameters::for_committee_of(4) };
        let keys = TestNetwork::with(4, 1, parameters);
        let roles = Network::unstarted(keys.clone()).started().leaders();
        let [leader, liar, far, near] = roles.try_into().unwrap();
        let (network, complaints) = (Network::unstarted(keys), Rc::new(Cell::new(0)));
        let noted = complaints.clone();
        let mut frame = Self { network, leader, liar, far, near, complaints };
        frame.network.node_mut(slow_clock(&frame)).clock_lag = LAG;
        frame.network = frame.network.started();
        assert_eq!(frame.network.leader(), leader);
        frame.network.meddle(move |letter| {
            let ends = [letter.from, letter.to];
            match letter.message {
                Message::Complaint(_) if letter.from != liar => noted.set(noted.get() + 1),
                Message::Vote(Signed { statement, .. })
                    if ends == [liar, near] && statement.next_round() > statement.block.round => {}
                Message::Complaint(_)
                | Message::Vote(_)
                | Message::CommitVote(_)
                | Message::SyncInfo(_) => letter.is_lost = ends.contains(&liar),
                _ => {}
            }
            if ends.contains(&far) && ends.contains(&leader) {
                letter.delay = ms(175);
            }
        });
        frame
    }

    /// Runs for 20 s, while the far validator offers batches and the liar does this every 111 ms.
    fn complaints_despite(mut self, mut attack: impl FnMut(&mut Self)) -> usize {
        let height = self.network.log.len();
        for turn in 0..540 {
            if turn % 3 == 0 {
                attack(&mut self);
            }
            if turn % 7 == 0 {
                let certificate = self.dated(self.far, Duration::ZERO);
                self.network.offer_to(self.far, certificate);
            }
            self.network.run(ms(37));
        }
        assert!(self.network.log.len() > height + 20);
        self.complaints.get()
    }

    /// A certificate that comes into force after `wait`, by its author's clock.
    fn dated(&mut self, author: u16, wait: Duration) -> Verified<BundleCertificate> {
        let not_before = self.network.now - self.network.node(author).clock_lag + wait;
        let header = self.network.header(author);
        let expiry = not_before + ms(20_000);
        self.network.bundle(BatchHeader { not_before, expiry, ..header })
    }

    /// Has the leader date any block of the next 111 ms as far ahead as it will.
    fn post_date_next_block(&mut self) {
        for wait_ms in (500..611).step_by(20) {
            let post_dated = self.dated(self.liar, ms(wait_ms));
            self.network.offer_to(self.leader, post_dated);
        }
    }

    fn ask_for_closing(&mut self) {
        let round = self.network.machine(self.leader).status().round;
        self.network.inject(self.liar, self.leader, Message::Abstention(round));
    }
}

#[test]
fn l4_a_leader_is_not_blamed_for_closing_a_round_whose_last_vote_waits_for_a_slow_clock() {
    let complaints = Frame::new(25, |it| it.far).complaints_despite(|frame| {
        frame.ask_for_closing();
        frame.post_date_next_block();
    });
    assert_eq!(complaints, 0);
}

#[test]
fn l4_a_leader_is_not_blamed_for_a_certificate_not_yet_in_force_on_its_slow_clock() {
    for asks_for_closing in [false, true] {
        let complaints = Frame::new(200, |it| it.leader).complaints_despite(|frame| {
            if asks_for_closing {
                frame.ask_for_closing();
            }
            let post_dated = frame.dated(frame.liar, ms(500)).into_inner();
            frame.network.inject(frame.liar, frame.far, Message::Bundles(vec![post_dated]));
        });
        assert_eq!(complaints, 0);
    }
}

/// The liar's vote lets one validator begin each round long before the leader can.
#[test]
fn l4_a_leader_is_not_blamed_for_opening_with_a_block_that_waits_for_a_slow_clock() {
    let complaints = Frame::new(25, |it| it.near).complaints_despite(|frame| {
        frame.ask_for_closing();
        let round = |it| frame.network.machine(it).status().round;
        if round(frame.near) > round(frame.leader) {
            frame.post_date_next_block();
        }
    });
    assert_eq!(complaints, 0);
}

#[test]
fn l4_a_leader_is_not_blamed_for_a_certificate_that_expires_before_its_next_block() {
    let complaints = Frame::new(200, |it| it.far).complaints_despite(|frame| {
        frame.post_date_next_block();
        let header = frame.dated(frame.far, Duration::ZERO).statement.batches[0];
        let (author, expiry) = (ValidatorIndex(frame.liar), header.not_before + ms(1_760));
        let dying = frame.network.bundle(BatchHeader { author, expiry, ..header });
        frame.network.inject(frame.liar, frame.far, Message::Bundles(vec![dying.into_inner()]));
    });
    assert_eq!(complaints, 0);
}

/// Two bundles fall due within one wake-up, so only the newer is passed. Its one batch expires on the way.
#[test]
fn l4_a_leader_is_not_blamed_for_a_bundle_whose_stand_in_has_nothing_left_to_order() {
    let mut network = Network::local(4);
    let [leader, liar, far, _] = network.leaders()[..] else { unreachable!("there are four") };
    network.meddle(move |letter| {
        assert!(!matches!(letter.message, Message::Complaint(_)), "{} complains", letter.from);
        if [letter.from, letter.to] == [far, leader] {
            letter.delay = ms(175);
        }
    });
    let (lasting, due_at) = (network.header(liar), network.now + ms(300));
    let dying = BatchHeader { expiry: due_at, ..network.header(liar) };
    for (header, sealed_at) in [(lasting, due_at), (dying, Timestamp(due_at.0 + 1))] {
        let bundle = Bundle { sealed_at, ..network.bundle(header).into_inner().statement };
        let certificate = network.keys.certify(bundle).into_inner();
        network.inject(liar, far, Message::Bundles(vec![certificate]));
        network.run(ms(50));
    }
    network.run(ms(199));
    network.freeze(ms(2));
    network.load(&[leader], ms(2_000));
}

#[test]
fn l4_a_leader_whose_pings_are_dated_far_back_gains_only_half_the_skew() {
    let (mut network, leader) = Network::with_leader_taken_over();
    let failed_rounds = network.failed_rounds();
    network.inject_everywhere(leader, Message::Ping(network.now - ms(60_000)));
    network.run(ms(1));
    network.running().into_iter().for_each(|author| _ = network.offer(author));
    network.within(ms(750 + 500 + 50), |network| network.failed_rounds() > failed_rounds);
}

#[test]
fn l4_even_the_greatest_skew_and_the_shortest_lifetime_let_no_leader_censor() {
    let usual = Parameters::for_committee_of(4);
    let parameters =
        Parameters { max_clock_skew_ms: 5_000, max_batch_lifetime_ms: 10_000, ..usual };
    let mut network = Network::unstarted(TestNetwork::with(4, 1, parameters)).started();
    let (leader, author) = (network.leader(), network.followers()[0]);
    network.meddle(move |letter| match &mut letter.message {
        Message::Ping(sent_at) if letter.from == leader => *sent_at = *sent_at - ms(60_000),
        Message::Bundles(_) | Message::Complaint(_) => {
            letter.is_lost = letter.to == leader;
        }
        _ => {}
    });
    network.run(ms(1_100));
    network.order_within(ms(5_000), author);
}

/// The greatest skew, with the shortest life of batches that a ceremony or an amendment accepts.
#[test]
fn l4_no_liar_frames_a_leader_with_a_certificate_that_has_expired_on_its_clock() {
    let usual = Parameters { max_clock_skew_ms: 5_000, ..Parameters::for_committee_of(4) };
    let with_life = |max_batch_lifetime_ms| {
        TestNetwork::with(4, 1, Parameters { max_batch_lifetime_ms, ..usual.clone() })
    };
    let is_accepted = |keys: &TestNetwork| keys.committee.configuration().check_workable().is_ok();
    let keys = (10_000..=300_000).step_by(1_000).map(with_life).find(is_accepted).unwrap();
    let [leader, liar, slow, _] = Network::unstarted(keys.clone()).started().leaders()[..] else {
        unreachable!("there are four")
    };
    let (mut network, lag) = (Network::unstarted(keys), ms(4_750));
    network.node_mut(slow).clock_lag = lag;
    let mut network = network.started();
    assert_eq!(network.leader(), leader);
    let complaints = Rc::new(Cell::new(0));
    let noted = complaints.clone();
    network.meddle(move |letter| {
        let is_complaint = matches!(letter.message, Message::Complaint(_));
        noted.set(noted.get() + usize::from(is_complaint));
        if [letter.from, letter.to].contains(&slow) {
            letter.delay = ms(175);
        }
    });
    for life_ms in [4_700; 30].into_iter().chain((1_000..10_000).step_by(250)) {
        let (header, not_before) = (network.header(liar), network.now - lag);
        let dying = BatchHeader { not_before, expiry: not_before + ms(life_ms), ..header };
        // The bundle itself is as near to its end as the batch.
        let lifetime = network.keys.committee.parameters().max_batch_lifetime();
        let old = BatchHeader { not_before: dying.expiry - lifetime, ..dying };
        for header in [old, dying] {
            network.inject(liar, slow, Message::Bundles(vec![network.bundle(header).into_inner()]));
            network.run(ms(305));
        }
    }
    assert!(complaints.get() == 0, "{} complaints of an honest leader", complaints.get());
}

/// Has everyone but the leader complain, and runs until `witness` has begun the election.
fn depose(network: &mut Network, witness: u16) {
    let round = network.machine(witness).status().round;
    for from in network.followers() {
        network.inject_everywhere(from, Message::Complaint(round));
    }
    network.within(ms(100), |network| network.machine(witness).status().round > round);
}

/// It votes for a loser, and next hears that the winner's block is final.
#[test]
fn l4_a_candidate_that_has_lost_is_no_decoy() {
    let mut network = Network::local(7);
    let victim = network.followers()[0];
    let is_cut_off = Rc::new(Cell::new(true));
    let has_complained = Rc::new(Cell::new(false));
    let (is_deaf, noted) = (is_cut_off.clone(), has_complained.clone());
    network.meddle(move |letter| match letter.message {
        Message::Complaint(_) if !is_deaf.get() => noted.set(true),
        Message::Complaint(_) | Message::Timeout { .. } => {}
        _ => letter.is_lost = is_deaf.get() && [letter.from, letter.to].contains(&victim),
    });
    depose(&mut network, victim);
    network.run(ms(500));
    is_cut_off.set(false);
    network.load(&network.everyone(), ms(2_000));
    assert_eq!(network.machine(victim).status().leader.map(|it| it.0), Some(network.leader()));
    assert!(!has_complained.get());
}

/// Liars complete the TC for it alone, and with it show the QC of a block that it lacks.
#[test]
fn l5_a_validator_that_cannot_stand_does_not_begin_the_election_alone() {
    let (mut network, liar) = Network::with_leader_taken_over();
    let [victim, witness, ..] = network.running()[..] else { unreachable!("three are running") };
    let parent = network.log.last().unwrap().clone();
    let (height, timestamp) = (parent.height().next(), network.now);
    let header = BlockHeader { height, timestamp, parent: parent.digest(), ..*parent.header() };
    let certified = Some(network.keys.certify(Block::new(header, Vec::new()).vote()).into_inner());
    network.meddle(move |letter| {
        letter.is_lost = letter.to != victim && matches!(letter.message, Message::Timeout { .. });
    });
    network.inject(
        liar,
        victim,
        Message::SyncInfo(Arc::new(SyncInfo { certified, ..SyncInfo::default() })),
    );
    network.run(ms(3));
    depose(&mut network, victim);
    network.within(ms(20), |network| network.machine(witness).status().round > header.round);
}

/// A lying leader makes it complain of two certificates in turn, and its peers take only the first.
#[test]
fn l5_a_winner_is_not_blamed_for_an_announcement_that_it_had_to_pass_over() {
    for victim in 0..5 {
        let mut network = Network::local(7);
        let (leader, round) = (network.leader(), network.machine(0).status().round);
        let (liar, victim) = (network.followers()[5], network.followers()[victim]);
        let has_complained = Rc::new(Cell::new(false));
        let noted = has_complained.clone();
        network.meddle(move |letter| match letter.message {
            Message::Bundles(_) => letter.is_lost = letter.to == leader,
            Message::Complaint(of) => noted.set(noted.get() || of > round),
            _ => {}
        });
        for author in [leader, liar] {
            let header = network.header(author);
            let (not_before, expiry) = (header.not_before - ms(2_000), header.expiry - ms(2_000));
            let old = network.bundle(BatchHeader { not_before, expiry, ..header });
            network.inject(author, victim, Message::Bundles(vec![old.into_inner()]));
            network.run(ms(100));
        }
        network.run(ms(1_270));
        network.offer(victim);
        for from in [leader, liar] {
            network.inject_everywhere(from, Message::Complaint(round));
        }
        network.run(ms(500));
        assert_ne!(network.leader(), leader);
        assert!(!has_complained.get());
    }
}

/// Whether the honest winner of an election draws a complaint. Messages take 175 ms, but pings are
/// quick, so timeouts are short. The TC is complete early for one victim, which after `wait` has a
/// certificate that it has not announced. The liar votes for nothing, and keeps the winner busy.
fn is_winner_blamed(slowness: Duration, wait: Duration) -> bool {
    let parameters = Parameters { block_interval_ms: 200, ..Parameters::for_committee_of(4) };
    let start = || {
        let mut network = Network::unstarted(TestNetwork::with(4, 1, parameters.clone())).started();
        network.nodes.iter_mut().for_each(|node| node.slowness = slowness);
        network.run(ms(6_000));
        network
    };
    let mut rehearsal = start();
    let liar = rehearsal.leader();
    depose(&mut rehearsal, liar);
    rehearsal.run(ms(1_000));
    let winner = rehearsal.leader();
    let victim = rehearsal.followers().into_iter().find(|&it| it != liar).unwrap();

    let mut network = start();
    let round = network.machine(victim).status().round;
    let is_blamed = Rc::new(Cell::new(false));
    let noted = is_blamed.clone();
    network.meddle(move |letter| {
        letter.delay = ms(175);
        match letter.message {
            Message::Timeout { .. } if letter.to != victim => {}
            Message::Timeout { .. } | Message::Ping(_) | Message::Pong { .. } => {
                letter.delay = ms(1);
            }
            _ if letter.from == liar => letter.is_lost = true,
            Message::Complaint(of) => noted.set(noted.get() || of > round),
            _ => {}
        }
    });
    depose(&mut network, victim);
    for tick in 0..200 {
        if ms(10) * tick == wait {
            network.offer(victim);
        }
        if tick % 4 == 0 {
            let junk = network.certificate(liar).into_inner();
            network.inject(liar, winner, Message::Bundles(vec![junk]));
        }
        network.run(ms(10));
    }
    assert_eq!(network.leader(), winner);
    is_blamed.get()
}

#[test]
fn l4_a_hurried_winner_has_time_to_verify_what_was_not_announced() {
    for slowness in [0, 5, 20].map(ms) {
        for wait in (0..1_000).step_by(50).map(ms) {
            assert!(!is_winner_blamed(slowness, wait), "checks of {slowness:?}, after {wait:?}");
        }
    }
}
