//! Liars that never lead, and try to have an honest leader or candidate thrown out.

use std::time::Duration;

use tidewater_ordering::{Message, Ticket};
use tidewater_protocol::{
    BatchHeader, Bundle, BundleCertificate, Digest, Signature, ValidatorIndex,
};

use crate::network::{Network, batch_of, ms};

/// Every follower passes the same batches on, in the same order, and starts the leader's time.
/// The liars hold all the shares, so they can give each follower another sum of them.
#[test]
fn l4_certificates_that_only_the_followers_were_given_do_not_depose_the_leader() {
    let mut network = Network::worldwide(100);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    let (liars, honest) = followers.split_at(33);
    let (everyone, quorum) = (network.everyone(), network.keys.committee.quorum());
    let mut batches = Vec::new();
    for &liar in liars {
        let mut bundle = network.certificate(liar).into_inner().statement;
        bundle.batches.extend((1..Bundle::MAX_BATCHES).map(|_| network.header(liar)));
        for &follower in honest {
            let signers = everyone.iter().cycle().skip(follower.into()).take(quorum);
            let sum = network.keys.signed_by(bundle.clone(), signers.copied().map(ValidatorIndex));
            network.inject(liar, follower, Message::Bundles(vec![sum]));
        }
        batches.extend(bundle.batches.iter().map(|header| header.digest()));
    }
    network.within(ms(10_000), |network| batches.iter().all(|batch| network.is_ordered(batch)));
    assert_eq!(network.failed_rounds(), failed_rounds);
}

/// So many bundles of `liar`'s, each a little newer than the one before.
fn hoard(network: &mut Network, liar: u16, count: u32) -> Vec<BundleCertificate> {
    let mut bundle = |age| {
        let header = network.header(liar);
        let not_before = header.not_before - Duration::from_micros(1) * age;
        network.bundle(BatchHeader { not_before, ..header }).into_inner()
    };
    (0..count).rev().map(&mut bundle).collect()
}

/// The followers verify side by side what the leader would have to verify alone, and with the
/// liars' own complaints a single honest one is enough.
#[test]
fn l4_a_hoard_of_certificates_dealt_out_among_the_followers_does_not_depose_the_leader() {
    for is_newest_first in [false, true] {
        let mut network = Network::worldwide(100);
        let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
        let (liars, honest) = followers.split_at(33);
        let round = network.machine(0).status().round;
        for &liar in liars {
            let mut hoard = hoard(&mut network, liar, 200);
            if is_newest_first {
                hoard.reverse();
            }
            for (&follower, certificate) in honest.iter().cycle().zip(hoard) {
                network.inject(liar, follower, Message::Bundles(vec![certificate]));
            }
        }
        for _ in 0..6 {
            for &liar in liars {
                network.inject_everywhere(liar, Message::Complaint(round));
            }
            network.run(ms(400));
        }
        assert_eq!(network.failed_rounds(), failed_rounds);
    }
}

/// Each liar announces a part of its hoard to each follower, and does so again after every `pause`.
fn assert_hoard_deposes_nobody(size: usize, pause: Duration) {
    let mut network = Network::worldwide(size);
    let (failed_rounds, followers) = (network.failed_rounds(), network.followers());
    let (liars, honest) = followers.split_at(network.keys.committee.max_faulty());
    let round = network.machine(0).status().round;
    let window = network.keys.committee.parameters().author_window_batches;
    let hoards: Vec<_> = liars.iter().map(|&liar| hoard(&mut network, liar, window)).collect();
    let turns_in = |time: Duration| time.div_duration_f64(pause).round() as usize;
    for turn in 0..turns_in(ms(2_400)) {
        for (&liar, hoard) in liars.iter().zip(&hoards) {
            let part = hoard.iter().skip(turn * honest.len());
            let part = part.chain(hoard.iter().cycle());
            for (&follower, certificate) in honest.iter().zip(part) {
                network.inject(liar, follower, Message::Bundles(vec![certificate.clone()]));
            }
            if turn % turns_in(ms(320)) == 0 {
                network.inject_everywhere(liar, Message::Complaint(round));
            }
        }
        network.run(pause);
    }
    assert_eq!(network.failed_rounds(), failed_rounds, "among {size}");
}

#[test]
fn l4_a_hoard_that_its_authors_announce_bit_by_bit_does_not_depose_the_leader() {
    [31, 49, 100].into_iter().for_each(|size| assert_hoard_deposes_nobody(size, ms(40)));
}

/// There followers take announcements more often, and the leader has less time for each.
#[test]
fn l4_a_hoard_does_not_depose_the_leader_of_a_small_committee() {
    for (size, pause_ms) in [(4, 2), (7, 6), (10, 10), (16, 24)] {
        assert_hoard_deposes_nobody(size, ms(pause_ms));
    }
}

#[test]
fn l4_a_batch_that_everyone_passes_is_verified_once() {
    let mut network = Network::local(16);
    let (leader, followers) = (network.leader(), network.followers());
    let certificates: Vec<_> = (0..10).map(|it| network.certificate(it).into_inner()).collect();
    let checks = network.node(leader).signature_checks;
    for follower in followers {
        network.inject(follower, leader, Message::Bundles(certificates.clone()));
    }
    network.run(ms(1));
    assert_eq!(network.node(leader).signature_checks, checks + certificates.len());
}

#[test]
fn l4_a_forged_copy_that_comes_first_does_not_keep_the_true_certificate_out() {
    let mut network = Network::local(4);
    let (leader, followers) = (network.leader(), network.followers());
    let certificate = network.certificate(followers[1]).into_inner();
    let batch = batch_of(&certificate);
    let forged = BundleCertificate { signature: Signature([0; 96]), ..certificate.clone() };
    network.inject(followers[0], leader, Message::Bundles(vec![forged]));
    network.inject(followers[1], leader, Message::Bundles(vec![certificate]));
    network.within(ms(100), |network| network.is_ordered(&batch));
}

/// Each follower gets other bundles than the leader: some nearly dead, some dated ahead, and some
/// whose batches have all expired or are ordered by statements just then.
#[test]
fn l4_bundles_of_every_date_draw_no_complaint_of_an_honest_leader() {
    let mut network = Network::local(7);
    let (leader, followers) = (network.leader(), network.followers());
    let (liars, honest) = followers.split_at(2);
    network.meddle(|letter| {
        assert!(!matches!(letter.message, Message::Complaint(_)), "{} complains", letter.from);
        letter.delay = ms(175);
    });
    for turn in 0..600_u64 {
        for (&liar, &to) in
            liars.iter().flat_map(|it| honest.iter().chain([&leader]).map(move |to| (it, to)))
        {
            let [date, life, kind, ..] = Digest::of("dates", &(turn, liar, to)).0.map(u64::from);
            let not_before = match kind % 4 {
                0 => network.now - ms(30_000) + ms(date * 16),
                1 => network.now + ms(date * 8),
                2 => network.now + ms(date * 200),
                _ => network.now - ms(date),
            };
            let expiry = not_before + ms(if life % 2 == 0 { 30_000 } else { life * 4 });
            let header = BatchHeader { not_before, expiry, ..network.header(liar) };
            if kind % 3 == 0 {
                network.push(header, &network.everyone());
            }
            if kind > 200 {
                network.inject(
                    liar,
                    to,
                    Message::Bundles(vec![network.bundle(header).into_inner()]),
                );
            }
        }
        network.run(ms(37));
    }
    assert!(network.log.iter().any(|block| !block.body().bundles.is_empty()));
}

/// Bytes that draw a lower lot than any real ticket is likely to.
fn forged_ticket() -> Signature {
    let junk = (0..100_000_u32).map(|number| {
        let mut bytes = [0; 96];
        bytes[92..].copy_from_slice(&number.to_le_bytes());
        Signature(bytes)
    });
    junk.min_by_key(Ticket::lot).unwrap()
}

/// Lots are ranked before they are verified, so every forgery goes ahead of the true winner.
#[test]
fn l5_forged_tickets_waste_no_round_on_busy_machines() {
    let mut network = Network::local(31);
    network.nodes.iter_mut().for_each(|node| node.slowness = ms(60));
    network.load(&network.everyone(), ms(2_000));
    let (failed_rounds, leaders) = (network.failed_rounds(), network.leaders());
    let (liars, ticket) = (leaders[1..10].to_vec(), forged_ticket());
    network.meddle(move |letter| match &mut letter.message {
        Message::Proposal(proposal) if liars.contains(&letter.from) => {
            proposal.ticket = proposal.ticket.and(Some(ticket));
        }
        _ => {}
    });
    network.crash(leaders[0]);
    network.order_within(ms(10_000), leaders[10]);
    assert_eq!(network.failed_rounds(), failed_rounds + 1);
}
