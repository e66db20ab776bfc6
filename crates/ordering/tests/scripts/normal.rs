//! Nobody is faulty.

use tidewater_testkit::TestNetwork;

use crate::network::{Network, ms};

#[test]
fn committees_of_every_small_size_order_every_batch() {
    for size in 1..=10 {
        let mut network = Network::local(size);
        let failed_rounds = network.failed_rounds();
        let worst = network.worst_wait_under_load(&network.everyone(), ms(5_000));
        assert!(worst < ms(100), "{worst:?} with {size} validators");
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

#[test]
fn real_signatures_work_like_the_stand_ins() {
    let mut network = Network::unstarted(TestNetwork::with_real_keys(4)).started();
    network.order_within(ms(100), 2);
}

#[test]
fn l2_an_idle_network_makes_a_trickle_of_blocks() {
    let mut network = Network::local(4);
    network.run(ms(3_000));
    let (height, failed_rounds) = (network.log.len(), network.failed_rounds());
    network.run(ms(10_000));
    assert!((9..=12).contains(&(network.log.len() - height)), "{}", network.log.len() - height);
    assert!(network.log.is_sorted_by(|earlier, later| earlier.timestamp() < later.timestamp()));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn a_hundred_validators_around_the_world_keep_their_leaders() {
    let mut network = Network::worldwide(100);
    network.run(ms(6_000));
    let failed_rounds = network.failed_rounds();
    let worst = network.worst_wait_under_load(&network.everyone(), ms(3_000));
    assert!(worst < ms(800), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds);
}
