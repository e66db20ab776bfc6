//! What liars gain by lies that get them banned.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::{Message, Timeout};
use tidewater_protocol::{Digest, Parameters, Rank, Signed, ValidatorIndex};
use tidewater_testkit::TestNetwork;

use crate::network::{Cores, Network, ms};

/// Has each liar show each honest validator a lie that gets it banned, a timeout, or neither.
/// Then all liars complain.
fn provoke(network: &mut Network, liars: &[u16], seed: (u64, u64)) {
    let vote = network.log.last().unwrap().vote();
    for &liar in liars {
        for victim in network.running() {
            let (keys, round) = (&network.keys, network.machine(victim).status().round);
            let lie = match Digest::of("provocation", &(seed, liar, victim)).0[0] % 64 {
                0..=2 => {
                    let share = keys.signer(ValidatorIndex(victim)).share(&keys.committee, &vote);
                    Some(Message::Vote(Signed { statement: vote, share }))
                }
                3..=40 => {
                    let timeout = Timeout { round, highest: Rank::default() };
                    let timeout = keys.signer(ValidatorIndex(liar)).sign(&keys.committee, timeout);
                    Some(Message::Timeout { timeout, sync_info: Arc::default() })
                }
                _ => None,
            };
            let complaint = Message::Complaint(round);
            lie.into_iter().chain([complaint]).for_each(|it| network.inject(liar, victim, it));
        }
    }
}

/// A network whose last f followers are stopped, so that a test can speak in their names.
fn with_liars(size: usize) -> (Network, Vec<u16>) {
    let mut network = Network::local(size);
    network.run(ms(2_000));
    let liars = network.leaders().split_off(size - network.keys.committee.max_faulty());
    liars.iter().for_each(|&liar| network.crash(liar));
    (network, liars)
}

#[test]
fn l4_liars_that_are_banned_here_and_give_up_there_draw_no_complaint() {
    for (size, seed) in [4, 5, 6, 7, 10, 16].into_iter().zip(0..) {
        let (mut network, liars) = with_liars(size);
        let has_complained = Rc::new(Cell::new(false));
        let noted = has_complained.clone();
        network.meddle(move |letter| {
            if matches!(letter.message, Message::Complaint(_) | Message::Timeout { .. }) {
                noted.set(true);
            }
        });
        for turn in 0..100 {
            provoke(&mut network, &liars, (seed, turn));
            network.load(&network.running(), ms(200));
        }
        assert!(!has_complained.get(), "among {size}");
    }
}

#[test]
fn l4_banned_liars_make_no_more_of_a_restart_than_the_rounds_that_it_sits_out() {
    for size in [4, 7, 10] {
        for restart_at in (0..25).step_by(6) {
            let (mut network, liars) = with_liars(size);
            let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
            let (restarted, author) = (followers[0], network.leader());
            for turn in 0..70 {
                if turn == restart_at {
                    network.crash(restarted);
                    network.start(restarted);
                }
                provoke(&mut network, &liars, (restart_at, turn));
                network.load(&[author], ms(200));
            }
            assert!(network.have_all_rejoined());
            assert!(network.failed_rounds() <= failed_rounds + 2, "{size}, turn {restart_at}");
            assert!(longest_gap(&network) < ms(3_000), "{size}, turn {restart_at}");
        }
    }
}

/// The longest time without a commit of a batch, from the first offer until now.
fn longest_gap(network: &Network) -> Duration {
    let commits = network.waits.iter().map(|&(offered_at, wait)| offered_at + wait);
    let mut times: Vec<_> = commits.chain([network.waits[0].0, network.now]).collect();
    times.sort();
    times.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap()
}

/// The leader and f-1 others fall silent, and only complain. Every 10 s each passes `count` forged
/// certificates to everyone, of which only a leader takes any notice. Says how many rounds fail
/// besides that leader's, and the longest wait of a batch.
fn harm_of_forgeries(cores: f64, count: usize) -> (u64, Duration) {
    let keys = TestNetwork::with(100, 1, Parameters::for_machines(100, cores));
    let mut network = Network::unstarted(keys).started();
    network.cores = Some(Cores::new(&network.keys, cores));
    network.run(ms(3_000));
    let mut liars = network.leaders();
    let author = liars.split_off(network.keys.committee.max_faulty())[0];
    let failed_rounds = network.failed_rounds() + 1;
    liars.iter().for_each(|&liar| network.crash(liar));
    for turn in 0..60 {
        let round = network.machine(author).status().round;
        for &liar in &liars {
            if turn % 20 == 0 && count > 0 {
                let authors = (0..100).filter(|&it| it != liar).take(count);
                let mut forgeries =
                    Vec::from_iter(authors.map(|it| network.certificate(it).into_inner()));
                forgeries.iter_mut().for_each(|it| it.signature.0[0] ^= 1);
                network.inject_everywhere(liar, Message::Bundles(forgeries));
            }
            network.inject_everywhere(liar, Message::Complaint(round));
        }
        network.load(&[author], ms(500));
    }
    assert!(longest_gap(&network) < ms(10_000), "commits stop");
    let waits = network.waits.iter().map(|&(_, wait)| wait);
    (network.failed_rounds() - failed_rounds, waits.max().unwrap())
}

#[test]
fn l4_the_forgeries_that_await_a_new_leader_do_not_depose_it_on_a_whole_core() {
    assert_eq!(harm_of_forgeries(1.0, 96).0, 0);
}

#[test]
fn l4_forgeries_do_not_depose_one_honest_leader_after_another_on_a_third_of_a_core() {
    assert_eq!(harm_of_forgeries(0.32, 0).0, 0, "it is too slow even without them");
    let (deposed, wait) = harm_of_forgeries(0.32, 96);
    assert!(deposed == 0, "{deposed} honest leaders were deposed, and a batch waited {wait:?}");
}
