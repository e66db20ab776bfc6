//! Leaders that die, drag or censor, and honest ones that only look as if they did.

use std::time::Duration;

use tidewater_ordering::Message;
use tidewater_protocol::{BatchHeader, Parameters};
use tidewater_testkit::TestNetwork;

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

#[test]
fn l4_the_next_f_leaders_drag() {
    for drag_ms in [300, 500, 700, 1_500] {
        let mut network = Network::worldwide(16);
        network.load(&network.everyone(), ms(5_000));
        let leaders = network.leaders();
        let (slow, honest) = (leaders[..5].to_vec(), &leaders[5..]);
        network.meddle(move |letter| {
            if slow.contains(&letter.from) && matches!(letter.message, Message::Proposal(_)) {
                letter.delay += ms(drag_ms);
            }
        });
        let worst = network.worst_wait_under_load(honest, ms(15_000));
        assert!(worst < ms(3_000), "{worst:?} when leaders drag by {drag_ms} ms");
    }
}

/// Keeps all of `victim`'s certificates from `censors`, which comes to their leaving them out.
fn censor(network: &mut Network, censors: Vec<u16>, victim: u16) {
    network.meddle(move |letter| match &mut letter.message {
        _ if !censors.contains(&letter.to) => {}
        Message::Bundles(all) => all.retain(|it| it.statement.author.0 != victim),
        Message::Statement { statement, .. } => {
            letter.is_lost = statement.rows.iter().any(|row| row.author.0 == victim);
        }
        _ => {}
    });
}

#[test]
fn l4_a_leader_that_censors_a_single_author_is_deposed() {
    let mut network = Network::local(7);
    let (leader, victim) = (network.leader(), network.followers()[0]);
    censor(&mut network, vec![leader], victim);
    let worst = network.worst_wait_under_load(&network.followers(), ms(4_000));
    assert!((ms(750)..ms(3_500)).contains(&worst), "{worst:?}");
    assert_ne!(network.leader(), leader);
}

/// Has the leader ignore all that `victims` send it, and propose what others pass on after `drag`.
/// Its fellow `liars` pass nothing on.
fn ignore(network: &mut Network, victims: Vec<u16>, liars: Vec<u16>, drag: Duration) {
    let leader = network.leader();
    network.meddle(move |letter| {
        let is_offer = matches!(
            letter.message,
            Message::Bundles(_) | Message::Complaint(_) | Message::Statement { .. }
        );
        if is_offer && letter.to == leader {
            letter.is_lost = victims.contains(&letter.from);
            letter.delay += drag;
        }
        letter.is_lost |= is_offer && liars.contains(&letter.from);
    });
}

/// The author is the only one to complain, so it must get all its batches to the others.
#[test]
fn l4_a_leader_cannot_order_only_what_an_author_complains_of() {
    let mut network = Network::local(7);
    let victim = network.followers()[0];
    ignore(&mut network, vec![victim], Vec::new(), Duration::ZERO);
    let batches = network.load(&[victim], ms(10_000));
    network.run(ms(10_000));
    let waiting = batches.iter().filter(|batch| !network.is_ordered(batch)).count();
    assert!(waiting == 0, "{waiting} of {} batches still wait", batches.len());
}

#[test]
fn l4_a_leader_cannot_hold_back_f_authors_that_make_batches_as_fast_as_they_may() {
    for size in [4, 10, 31] {
        let mut network = Network::worldwide(size);
        network.load(&network.everyone(), ms(2_000));
        let (followers, f) = (network.followers(), network.keys.committee.max_faulty());
        let victims = &followers[..f];
        ignore(&mut network, victims.to_vec(), followers[f..2 * f - 1].to_vec(), ms(300));
        network.waits.clear();
        let (end, mut batches) = (network.now + ms(8_000), Vec::new());
        while network.now < end {
            batches.extend(victims.iter().map(|&victim| network.offer(victim)));
            // D3: an author whose batches wait makes fewer and larger ones.
            let unordered = batches.iter().filter(|it| !network.is_ordered(it)).count() / f;
            let stretch = unordered.saturating_sub(7).max(1) as u32;
            network.run(network.keys.committee.parameters().batch_interval() * stretch);
        }
        network.run(ms(5_000));
        assert!(batches.iter().all(|batch| network.is_ordered(batch)), "among {size}");
        let worst = network.waits.iter().map(|(_, wait)| *wait).max().unwrap();
        assert!(worst < ms(5_000), "{worst:?} among {size}");
    }
}

/// Seven validators whose blocks hold three certificates.
fn with_small_blocks() -> Network {
    let parameters = Parameters { max_block_certificates: 3, ..Parameters::for_committee_of(7) };
    Network::unstarted(TestNetwork::with(7, 1, parameters)).started()
}

/// Has `authors` make a few more batches than small blocks can carry, for 5 s.
fn fill_small_blocks(network: &mut Network, authors: &[u16]) {
    let interval = network.keys.committee.parameters().block_interval();
    let end = network.now + ms(5_000);
    for &author in authors.iter().cycle() {
        if network.now >= end {
            break;
        }
        network.offer(author);
        network.run(interval / 4);
    }
}

#[test]
fn l4_blocks_that_are_too_small_for_every_author_do_not_excuse_a_censor() {
    let mut network = with_small_blocks();
    let (leader, followers) = (network.leader(), network.followers());
    censor(&mut network, vec![leader], followers[0]);
    let batch = network.offer(followers[0]);
    fill_small_blocks(&mut network, &followers[1..]);
    assert!(network.is_ordered(&batch));
}

/// A liar shows the followers an old batch that expires late, and the leader new ones that expire sooner.
#[test]
fn l4_blocks_that_are_too_small_excuse_a_leader_that_takes_the_oldest_first() {
    let mut network = with_small_blocks();
    let (leader, followers) = (network.leader(), network.followers());
    let (liar, failed_rounds) = (followers[0], network.failed_rounds());
    let old = network.certificate(liar).into_inner();
    fill_small_blocks(&mut network, &followers[1..]);
    let header = network.header(liar);
    let new = BatchHeader { expiry: old.statement.expiry() - ms(1), ..header };
    network.offer_to(leader, network.bundle(new));
    network.inject_everywhere(liar, Message::Bundles(vec![old]));
    fill_small_blocks(&mut network, &followers[1..]);
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_f_complaints_depose_nobody() {
    let mut network = Network::local(7);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    let complain = |network: &mut Network, complainers: &[u16]| {
        let round = network.machine(0).status().round;
        for &from in complainers {
            network.inject_everywhere(from, Message::Complaint(round));
        }
        network.load(&network.everyone(), ms(200));
    };
    (0..10).for_each(|_| complain(&mut network, &followers[..2]));
    assert_eq!(network.failed_rounds(), failed_rounds);
    complain(&mut network, &followers[..3]);
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}

#[test]
fn l4_a_validator_that_complained_alone_goes_on_voting() {
    let mut network = Network::local(4);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    let cut_off = followers[0];
    network.meddle(move |letter| letter.is_lost = letter.to == cut_off);
    network.load(&network.everyone(), ms(3_000));
    network.heal();
    network.run(ms(2_000));
    network.crash(followers[1]);
    network.order_within(ms(100), cut_off);
    assert_eq!(network.failed_rounds(), failed_rounds);
}

#[test]
fn l4_honest_leaders_on_overloaded_machines_are_not_deposed_in_a_loop() {
    let mut network = Network::worldwide(10);
    let failed_rounds = network.failed_rounds();
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(300));
    network.load(&network.everyone(), ms(10_000));
    let while_adapting = network.failed_rounds();
    assert!(while_adapting <= failed_rounds + 2, "{while_adapting}");
    network.worst_wait_under_load(&network.everyone(), ms(20_000));
    assert_eq!(network.failed_rounds(), while_adapting);
}

#[test]
fn l5_liars_that_show_their_tickets_to_half_spoil_only_the_rounds_that_they_win() {
    let mut network = Network::worldwide(16);
    let leaders = network.leaders();
    let (liars, honest) = (leaders[..5].to_vec(), &leaders[5..]);
    network.meddle(move |letter| {
        letter.is_lost = liars.contains(&letter.from)
            && match letter.message {
                Message::Proposal(_) => letter.to % 2 == 0,
                Message::Vote(_) | Message::CommitVote(_) | Message::Timeout { .. } => true,
                _ => false,
            };
    });
    let worst = network.worst_wait_under_load(honest, ms(30_000));
    assert!(worst < ms(10_000), "{worst:?}");
}

/// Aptos's default blocks shrink to nothing when a third is down.
#[test]
fn l2_with_f_down_the_full_load_is_still_carried() {
    let mut network = Network::worldwide(16);
    network.followers()[..5].iter().for_each(|&index| network.crash(index));
    let authors = network.running().repeat(5);
    network.worst_wait_under_load(&authors, ms(5_000));
    let worst = network.worst_wait_under_load(&authors, ms(5_000));
    assert!(worst < ms(1_200), "{worst:?}");
}

#[test]
fn l4_starved_machines_are_slow_but_do_not_stop() {
    let mut network = Network::worldwide(10);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(1_200));
    network.load(&network.everyone(), ms(60_000));
    let (height, failed_rounds) = (network.log.len(), network.failed_rounds());
    network.load(&network.everyone(), ms(20_000));
    assert!(network.log.len() > height + 5);
    assert_eq!(network.failed_rounds(), failed_rounds);

    network.nodes.iter_mut().for_each(|node| node.slowness = ms(0));
    network.crash(network.leader());
    network.order_within(ms(10_000), network.running()[0]);
}

#[test]
fn p6_waits_that_grew_on_a_stalled_machine_shrink_once_it_is_well() {
    for stall_s in 120..135 {
        let mut network = Network::local(10);
        network.crash(network.followers()[0]);
        network.nodes.iter_mut().for_each(|node| node.slowness = ms(1_500));
        // No round can succeed, and everything else is slow.
        network.meddle(|letter| {
            letter.delay = ms(600);
            letter.is_lost = matches!(letter.message, Message::Vote(..) | Message::Proposal(_));
        });
        network.run(ms(stall_s * 1_000));

        network.nodes.iter_mut().for_each(|node| node.slowness = ms(0));
        network.heal();
        network.order_within(ms(10_000), network.running()[0]);
    }
}

#[test]
fn l3_after_a_leader_has_failed_alive_the_next_one_does_not_try_its_friends() {
    let mut network = Network::worldwide(16);
    network.run(ms(5_000));
    let (failed_rounds, silent) = (network.failed_rounds(), network.leaders()[..5].to_vec());
    network.meddle(move |letter| {
        letter.is_lost =
            silent.contains(&letter.from) && matches!(letter.message, Message::Proposal(_));
    });
    network.run(ms(30_000));
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}
