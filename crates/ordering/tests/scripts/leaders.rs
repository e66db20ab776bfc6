//! Leaders that die, drag or censor, and honest ones that only look as if they did.

use tidewater_ordering::Message;

use crate::network::{Network, ms};

#[test]
fn l5_the_next_f_leaders_crash_and_cost_one_recovery() {
    let mut network = Network::worldwide(31);
    network.load(&network.everyone(), ms(5_000));
    let failed_rounds = network.failed_rounds();
    network.leaders()[..10].iter().for_each(|&leader| network.crash(leader));
    let worst = network.worst_wait_under_load(&network.running(), ms(8_000));
    assert!(worst < ms(2_500), "{worst:?}");
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn l4_the_next_f_leaders_look_alive_but_never_propose() {
    let mut network = Network::worldwide(16);
    network.load(&network.everyone(), ms(5_000));
    let leaders = network.leaders();
    let (silent, honest) = (leaders[..5].to_vec(), &leaders[5..]);
    network.meddle(move |letter| {
        letter.is_lost =
            silent.contains(&letter.from) && matches!(letter.message, Message::Proposal(_));
    });
    let worst = network.worst_wait_under_load(honest, ms(30_000));
    assert!(worst < ms(3_000), "{worst:?}");
}

#[test]
fn p6_a_partition_without_a_quorum_heals() {
    let mut network = Network::worldwide(10);
    network.meddle(|letter| letter.is_lost = letter.from % 2 != letter.to % 2);
    let batches = network.load(&network.everyone(), ms(15_000));
    network.heal();
    network.within(ms(3_000), |network| batches.iter().all(|batch| network.is_ordered(batch)));
}
