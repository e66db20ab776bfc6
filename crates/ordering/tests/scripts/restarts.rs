//! Validators come back, with whatever their disks hold.

use crate::network::{Disk, Network, ms};

#[test]
fn s6_everyone_loses_power_at_once() {
    for moment in 0..40 {
        let mut network = Network::local(4);
        network.load(&network.everyone(), ms(300));
        network.offer(1);
        network.run(ms(moment));
        network.everyone().into_iter().for_each(|index| network.crash(index));
        network.everyone().into_iter().for_each(|index| network.start(index));
        network.order_within(ms(2_000), 0);
        network.within(ms(100), Network::have_all_rejoined);
    }
}

#[test]
fn s6_f_are_down_and_one_more_restarts() {
    for restarted in 0..5 {
        let mut network = Network::worldwide(7);
        network.crash(5);
        network.crash(6);
        network.load(&network.running(), ms(4_000));
        network.crash(restarted);
        network.run(ms(500));
        network.start(restarted);
        network.order_within(ms(6_000), restarted);
    }
}

#[test]
fn s6_a_wiped_validator_catches_up_and_is_needed_again() {
    let mut network = Network::local(4);
    network.load(&network.everyone(), ms(5_000));
    network.crash(3);
    network.node_mut(3).disk = Disk::default();
    network.start(3);
    network.within(ms(3_000), Network::have_all_rejoined);
    network.crash(0);
    network.order_within(ms(3_000), 3);
}
