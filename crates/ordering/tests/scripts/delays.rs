//! What validators tell each other of how long they take to vouch (L11).

use std::time::Duration;

use tidewater_ordering::Message;

use crate::network::{Network, ms};

/// Every author makes batches for 5 s, and each signer is so late with each author's.
fn vouch(network: &mut Network, lateness: impl Fn(u16, u16) -> Duration) {
    vouch_for(network, 25, lateness);
}

/// The same for so many batches of each author's, which come five a second.
fn vouch_for(network: &mut Network, count: u32, lateness: impl Fn(u16, u16) -> Duration) {
    for _ in 0..count {
        for author in network.everyone() {
            let header = network.header(author);
            for signer in network.everyone() {
                network.push_late(header, &[signer], lateness(author, signer));
            }
        }
        network.run(ms(200));
    }
}

#[test]
fn l11_a_quick_author_learns_that_every_quorum_is_slow_whatever_the_clocks_say() {
    let mut network = Network::local(7);
    network.node_mut(4).clock_lag = ms(300);
    vouch(&mut network, |_, signer| ms(if signer >= 4 { 600 } else { 0 }));
    let delay = network.machine(0).quorum_delay();
    assert!((ms(590)..ms(610)).contains(&delay), "{delay:?}");
    vouch(&mut network, |_, _| ms(0));
    assert!(network.machine(0).quorum_delay() < ms(10));
}

#[test]
fn l11_one_slow_signer_counts_only_once_no_quorum_can_do_without_it() {
    let mut network = Network::local(7);
    let lateness = |_, signer| ms(if signer == 4 { 300 } else { 0 });
    vouch(&mut network, lateness);
    assert!(network.machine(0).quorum_delay() < ms(10));
    (5..7).for_each(|it| network.crash(it));
    vouch(&mut network, lateness);
    let delay = network.machine(0).quorum_delay();
    assert!((ms(290)..ms(310)).contains(&delay), "{delay:?}");
}

#[test]
fn l11_liars_that_push_late_and_claim_to_be_slow_stretch_no_wait() {
    let mut network = Network::local(7);
    network.meddle(|letter| {
        if let (5.., Message::Delay(delay_us)) = (letter.from, &mut letter.message) {
            *delay_us = u32::MAX;
        }
    });
    vouch(&mut network, |author, _| ms(if author >= 5 { 900 } else { 20 }));
    let delay = network.machine(0).quorum_delay();
    assert!((ms(15)..ms(30)).contains(&delay), "{delay:?}");
}

#[test]
fn l11_with_one_slow_signer_or_author_liars_stretch_it_that_far_and_no_further() {
    for (slow_author, slow_signer) in [(Some(4), None), (None, Some(4))] {
        let mut network = Network::local(7);
        vouch(&mut network, |author, signer| {
            let is_slow = Some(author) == slow_author || Some(signer) == slow_signer;
            ms(if author.max(signer) >= 5 { 900 } else { 300 * u64::from(is_slow) })
        });
        let delay = network.machine(0).quorum_delay();
        assert!((ms(290)..ms(310)).contains(&delay), "{delay:?}");
    }
}

#[test]
fn l11_steps_of_clocks_leave_no_lasting_delay() {
    let mut network = Network::local(7);
    for lag in [0, 900, 0].map(ms) {
        (4..7).for_each(|it| network.node_mut(it).clock_lag = lag);
        vouch(&mut network, |_, _| ms(0));
        assert!((0..7).all(|it| network.machine(it).quorum_delay() < ms(10)));
    }
}

#[test]
fn l11_a_slow_signer_is_ranked_last_and_passes_the_lead_on() {
    let mut network = Network::local(7);
    let (slow, failed_rounds) = (network.leader(), network.failed_rounds());
    vouch(&mut network, |_, signer| ms(if signer == slow { 300 } else { 10 }));
    assert_ne!(network.leader(), slow);
    assert_eq!(network.failed_rounds(), failed_rounds);
    let (_, ways) = network.machine(network.leader()).sealing_beat();
    assert_eq!(ways.last().map(|(_, signer)| signer.0), Some(slow));
}

/// Whom each of the first five validators takes to be slow, which must be the same.
fn slow_members(network: &mut Network) -> Vec<u16> {
    let slow = network.machine(0).slow_members();
    assert!((1..5).all(|it| network.machine(it).slow_members() == slow));
    slow.iter().map(|it| it.0).collect()
}

#[test]
fn l12_a_member_stays_slow_for_a_while_after_it_has_become_quick() {
    let mut network = Network::local(7);
    vouch(&mut network, |_, signer| ms(if signer == 4 { 600 } else { 10 }));
    assert_eq!(slow_members(&mut network), [4]);
    vouch(&mut network, |_, _| ms(10));
    assert_eq!(slow_members(&mut network), [4]);
    network.run(ms(30_000));
    assert!(slow_members(&mut network).is_empty());
}

#[test]
fn l12_a_member_that_is_quicker_only_for_being_spared_stays_slow() {
    for (first_ms, slow) in [(600, vec![4]), (180, vec![])] {
        let mut network = Network::local(7);
        for own_ms in [first_ms].into_iter().chain([180; 20]) {
            vouch(&mut network, |_, signer| ms(if signer == 4 { own_ms } else { 100 }));
        }
        assert_eq!(slow_members(&mut network), slow);
    }
}

#[test]
fn l12_the_delays_of_a_start_make_nobody_slow_but_those_after_it_do() {
    let mut network = Network::local(7);
    vouch(&mut network, |_, _| ms(10));
    network.crash(4);
    network.start(4);
    vouch_for(&mut network, 10, |_, signer| ms(if signer == 4 { 800 } else { 10 }));
    vouch(&mut network, |_, _| ms(10));
    assert!(slow_members(&mut network).is_empty());
    vouch(&mut network, |_, signer| ms(if signer == 4 { 600 } else { 10 }));
    assert_eq!(slow_members(&mut network), [4]);
}

#[test]
fn l12_a_member_that_has_restarted_judges_itself_as_its_peers_do() {
    let mut network = Network::local(7);
    vouch(&mut network, |_, _| ms(10));
    network.crash(4);
    network.start(4);
    network.run(ms(5_000));
    vouch_for(&mut network, 5, |_, signer| ms(if signer == 4 { 150 } else { 10 }));
    vouch(&mut network, |_, _| ms(10));
    assert!(slow_members(&mut network).is_empty());
}

#[test]
fn l12_nobody_is_slow_when_most_are() {
    let mut network = Network::local(7);
    vouch(&mut network, |_, signer| ms(if signer >= 3 { 600 } else { 10 }));
    assert!(slow_members(&mut network).is_empty());
}

#[test]
fn l12_false_delays_and_late_pushes_neither_hide_a_slow_member_nor_frame_a_quick_one() {
    for (told_us, slow) in [(0, vec![4]), (u32::MAX, vec![4, 5, 6])] {
        let mut network = Network::local(7);
        network.meddle(move |letter| {
            if let (5.., Message::Delay(delay_us)) = (letter.from, &mut letter.message) {
                *delay_us = told_us;
            }
        });
        vouch(&mut network, |author, signer| {
            ms(if author >= 5 {
                900
            } else if signer == 4 {
                300
            } else {
                30
            })
        });
        assert_eq!(slow_members(&mut network), slow);
    }
}

/// Or it would turn its clients away for good, while those who missed that moment count on it.
#[test]
fn l12_one_bad_moment_does_not_make_a_member_slow_for_good() {
    let mut network = Network::local(7);
    vouch(&mut network, |_, signer| ms(if signer == 4 { 300 } else { 100 }));
    assert_eq!(slow_members(&mut network), [4]);
    for _ in 0..30 {
        vouch(&mut network, |_, signer| ms(if signer == 4 { 180 } else { 100 }));
    }
    assert!(slow_members(&mut network).is_empty());
}

/// Each of its votes takes 1.5 s in the end, so a block takes 3 s to become final.
#[test]
fn l4_a_leader_stays_while_late_blocks_go_on_becoming_final() {
    let mut network = Network::local(4);
    network.crash(network.followers()[0]);
    let (authors, slow) = (network.running(), network.followers()[1]);
    network.load(&authors, ms(5_000));
    let failed_rounds = network.failed_rounds();
    for tenths in (1..=15).chain([15; 10]) {
        network.meddle(move |letter| {
            let is_vote = matches!(letter.message, Message::Vote(_) | Message::CommitVote(_));
            letter.delay += ms(100 * tenths) * u32::from(is_vote && letter.from == slow);
        });
        network.load(&authors, ms(400));
    }
    assert_eq!(network.failed_rounds(), failed_rounds);
}
