//! From a batch to its certificate.

use tidewater_dissemination::{BatchShare, Message};
use tidewater_protocol::{Batch, Excused, Transfer, TransferOrder, ValidatorIndex};
use tidewater_testkit::TestNetwork;

use crate::cluster::{Cluster, Disk, ms};

#[test]
fn every_committee_size_certifies_and_executes() {
    for size in 1..=8 {
        let mut cluster = Cluster::new(size);
        let id = cluster.submit_one(0);
        cluster.commit();
        assert!(cluster.nodes.iter().all(|node| node.log == [id]), "with {size} validators");
        assert_eq!(cluster.status(0).in_flight_bytes, 0);
    }
}

#[test]
fn real_signatures_make_a_certificate() {
    let mut cluster = Cluster::on(TestNetwork::with_real_keys(4));
    let id = cluster.submit_one(2);
    cluster.commit();
    assert_eq!(cluster.nodes[0].log, [id]);
}

#[test]
fn d5_an_unsound_batch_is_neither_stored_nor_signed() {
    let cluster = Cluster::new(4);
    let (network, now) = (&cluster.network, cluster.now);
    let sound = [network.transfer(0, 1, 5)];
    let far = TransferOrder { deadline: now + ms(61_000), ..network.order(1, 5) };
    let cases = [
        ("a deadline too far ahead", network.batch(1, now, &[network.sign(0, &far)])),
        ("a zero amount", network.batch(1, now, &[network.transfer(0, 1, 0)])),
        ("dated in the future", network.batch(1, now + ms(1_001), &sound)),
        ("expired", network.batch(1, now - ms(30_001), &sound)),
        ("too long a life", Batch::seal(ValidatorIndex(1), now, now + ms(30_001), &sound)),
        ("another's name", network.batch(2, now, &sound)),
        ("empty", network.batch(1, now, &[])),
    ];
    for (fault, batch) in cases {
        let mut cluster = Cluster::new(4);
        cluster.deliver(1, 0, Message::Push(batch.clone()));
        cluster.deliver(1, 0, Message::Offer(vec![*batch.header()]));
        assert!(cluster.nodes[0].stored.is_empty(), "{fault}");
        assert_eq!(cluster.sent_of("shares").count(), 0, "{fault}");
    }
}

pub fn forged(transfer: &Transfer) -> Transfer {
    Transfer::assemble(transfer.signed_bytes().to_vec(), &[7; 64]).expect("the layout is sound")
}

#[test]
fn d5_a_forged_transfer_gets_no_certificate_even_with_f_liars_signing() {
    for size in 4..=10 {
        let mut most_signers = 0;
        for excused_bits in 0..1 << size {
            let mut cluster = Cluster::new(size);
            let committee = cluster.network.committee.clone();
            let excused =
                Excused::only(committee.members().filter(|it| excused_bits >> it.0 & 1 == 1));
            let forgery = forged(&cluster.network.transfer(0, 1, 1));
            let batch = cluster.network.batch(0, cluster.now, &[forgery]).excusing(excused);
            for honest in committee.max_faulty()..size {
                cluster.deliver(0, honest as u16, Message::Push(batch.clone()));
            }
            let fooled = cluster.sent_of("shares").map(|sent| ValidatorIndex(sent.from));
            let signers = committee.members().take(committee.max_faulty()).chain(fooled);
            let best_attempt = cluster.network.signed_by(*batch.header(), signers);
            assert!(best_attempt.check(&committee).is_err(), "{excused:?} of {size}");
            most_signers = most_signers.max(best_attempt.signers.iter().count());
        }
        assert_eq!(most_signers, size, "with all excused, only the lack of checkers stops it");
    }
}

#[test]
fn d7_no_share_leaves_before_the_sync_not_even_on_request() {
    let mut cluster = Cluster::new(4);
    (0..3).for_each(|at| cluster.set_disk(at, Disk::Stuck));
    cluster.submit_one(0);
    cluster.wait(ms(2_000));
    assert!(cluster.sent_of("offer").count() > 0);
    assert!(cluster.sent_of("shares").all(|sent| sent.from == 3));

    cluster.set_disk(1, Disk::Prompt);
    assert!(cluster.certified.is_empty(), "the author's own share waits for its sync too");
    cluster.set_disk(0, Disk::Prompt);
    assert_eq!(cluster.certified.len(), 1);
}

#[test]
fn d9_a_share_counts_once_however_often_it_is_sent() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    let share = cluster.sent_of("shares").find(|sent| sent.from == 1).unwrap().message.clone();
    (0..3).for_each(|_| cluster.deliver(1, 0, share.clone()));
    assert!(cluster.certified.is_empty());
}

#[test]
fn d9_a_bad_share_is_found_and_its_sender_is_ignored_from_then_on() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    let digest = cluster.batches_by(0)[0].digest();
    let signature = cluster.network.signer(ValidatorIndex(2)).sign_message(b"something else");
    cluster.deliver(2, 0, Message::Shares(vec![BatchShare { digest, signature }]));
    assert!(cluster.certified.is_empty());

    cluster.heal();
    cluster.wait(ms(1_000));
    cluster.submit_one(0);
    assert_eq!(cluster.certified.len(), 2);
    assert!(cluster.certified.iter().all(|(_, it)| !it.signers.contains(ValidatorIndex(2))));
}

#[test]
fn d9_the_sender_of_a_bad_share_gets_batches_only_on_request_and_at_one_rate_cap() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    let digest = cluster.batches_by(0)[0].digest();
    let signature = cluster.network.signer(ValidatorIndex(2)).sign_message(b"something else");
    cluster.deliver(2, 0, Message::Shares(vec![BatchShare { digest, signature }]));
    cluster.heal();
    cluster.run(ms(1_000));
    cluster.sent.clear();
    cluster.submit_one(0);
    cluster.run(ms(1_000));
    assert_eq!(cluster.sent_of("push").map(|sent| sent.to).collect::<Vec<_>>(), [1, 3]);
    assert_eq!(cluster.nodes[2].log.len(), 2, "it has fetched the batch");

    let large = cluster.batch(1, 20);
    cluster.deliver(1, 0, Message::Push(large.clone()));
    cluster.sent.clear();
    for peer in [2, 3].repeat(100) {
        cluster.deliver(peer, 0, Message::Fetch(vec![*large.header()]));
        cluster.wait(ms(5));
    }
    let served = |peer| cluster.sent_of("served").filter(|sent| sent.to == peer).count();
    assert_eq!([served(2), served(3)], [11, 100]);
}

#[test]
fn d10_a_lost_push_is_sent_again_and_a_lost_share_costs_no_second_copy() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|sent| sent.to == 1 || sent.from == 2 || sent.to == 3);
    cluster.submit_one(0);
    cluster.lose(|sent| sent.to == 3);
    cluster.wait(ms(1_000));
    assert_eq!(cluster.certified.len(), 1);
    let copies = |to| cluster.sent_of("push").filter(|sent| sent.to == to).count();
    assert_eq!([copies(1), copies(2), copies(3)], [2, 1, 1]);
}

#[test]
fn d10_a_new_link_brings_the_offer_at_once() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    cluster.submit_one(0);
    cluster.heal();
    cluster.connect_all();
    assert_eq!(cluster.certified.len(), 1);
}

#[test]
fn d10_a_batch_is_certified_after_everyone_has_restarted() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|sent| sent.message.kind() == "shares");
    let id = cluster.submit_one(0);
    (0..4).for_each(|at| cluster.restart(at));
    cluster.heal();
    cluster.run(ms(1_000));
    assert!(cluster.nodes.iter().all(|node| node.log == [id]));
    assert_eq!(cluster.sent_of("push").count(), 3, "the peers signed what they had");
}

#[test]
fn d10_credit_buys_one_copy_for_each_offer() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    cluster.submit_one(0);
    let credit = Message::Credit(vec![cluster.batches_by(0)[0].digest(); 5]);
    cluster.deliver(1, 0, credit.clone());
    assert_eq!(cluster.sent_of("push").count(), 3, "nothing has been offered yet");

    cluster.wait(ms(1_000));
    (0..5).for_each(|_| cluster.deliver(1, 0, credit.clone()));
    assert_eq!(cluster.sent_of("push").count(), 4);
}

fn checkers_of(cluster: &Cluster, batch: &Batch) -> Vec<u16> {
    let members = cluster.network.committee.members();
    members.filter(|&it| !batch.header().excused.contains(it)).map(|it| it.0).collect()
}

#[test]
fn d8_a_first_batch_names_enough_checkers_for_any_quorum_and_later_ones_few() {
    for (size, at_first, later) in
        [(1, 1, 1), (3, 2, 1), (4, 3, 2), (16, 11, 7), (100, 67, 40), (130, 109, 54)]
    {
        let mut cluster = Cluster::new(size);
        for _ in 0..2 {
            cluster.submit_one(0);
            cluster.wait(ms(200));
        }
        let stored = cluster.nodes[0].stored.values();
        let mut counts: Vec<_> = stored.map(|batch| checkers_of(&cluster, batch).len()).collect();
        counts.sort_unstable();
        assert!(counts[0] <= later && counts[1] <= at_first, "{counts:?} of {size}");
        let committee = &cluster.network.committee;
        let in_worst_quorum = counts[1] - (size - committee.quorum());
        assert!(in_worst_quorum >= committee.one_honest(), "{counts:?} of {size}");
        assert_eq!(cluster.certified.len(), 2);
    }
}

#[test]
fn d8_the_checking_goes_round_those_who_answer() {
    let mut cluster = Cluster::new(10);
    cluster.lose(|sent| sent.from >= 7);
    let mut turns = [0; 10];
    for _ in 0..61 {
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    for batch in &cluster.batches_by(0)[1..] {
        checkers_of(&cluster, batch).into_iter().for_each(|it| turns[usize::from(it)] += 1);
    }
    assert_eq!(turns, [60, 30, 30, 30, 30, 30, 30, 0, 0, 0]);
}

#[test]
fn d8_a_slow_member_of_a_bare_quorum_is_excused() {
    let mut cluster = Cluster::new(10);
    cluster.lose(|sent| sent.from >= 7);
    for _ in 0..20 {
        cluster.set_disk(4, Disk::Stuck);
        cluster.submit_one(0);
        cluster.wait(ms(40));
        cluster.set_disk(4, Disk::Prompt);
        cluster.run(ms(100));
    }
    let batches = cluster.batches_by(0);
    assert!(batches[1..].iter().all(|batch| !checkers_of(&cluster, batch).contains(&4)));
    assert_eq!(cluster.nodes[0].log.len(), 20);
}

#[test]
fn d8_a_cautious_author_wastes_no_excuse_on_the_dead() {
    let mut cluster = Cluster::new(10);
    cluster.submit_one(0);
    cluster.run(ms(50));
    cluster.lose(|sent| (1..=3).contains(&sent.from));
    for _ in 0..100 {
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    for batch in cluster.batches_by(0).iter().rev().take(20) {
        let checkers = checkers_of(&cluster, batch);
        assert_eq!(checkers.len(), 7, "it is cautious");
        assert_eq!(checkers.iter().filter(|it| !(1..=3).contains(*it)).count(), 4);
    }
}

#[test]
fn d8_a_batch_whose_checkers_have_gone_is_replaced_once() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.run(ms(50));
    cluster.lose(|sent| sent.from == 1);
    for _ in 0..100 {
        cluster.submit_one(0);
        cluster.run(ms(50));
    }
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[2].log.len(), 101);
    let abandoned = cluster.status(2).windows[0].batches;
    assert!((1..=15).contains(&abandoned), "only what was sealed before it was noticed");
}

#[test]
fn d8_the_longest_batch_interval_leaves_time_to_replace_checkers_within_p6() {
    let mut replaced_count = 0;
    for gone in 1..4 {
        let mut cluster = Cluster::with(4, |parameters| parameters.batch_interval_ms = 2_000);
        cluster.submit_one(0);
        cluster.run(ms(2_100));
        cluster.lose(move |sent| sent.from == gone);
        cluster.submit_one(0);
        cluster.run(ms(6_000));
        assert_eq!(cluster.nodes[0].log.len(), 2, "without validator {gone}");
        replaced_count += cluster.batches_by(0).len() - 2;
    }
    assert!(replaced_count > 0, "no checker was among those that went");
}

#[test]
fn d8_checkers_that_grow_slower_are_not_taken_to_be_gone() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    for delay_ms in [400, 1_000, 1_000] {
        cluster.run(ms(200));
        // Only the author and the two that it excuses sign at once.
        cluster.waiting_jobs = Some(Default::default());
        cluster.submit_one(0);
        let checker = checkers_of(&cluster, cluster.batches_by(0).last().unwrap())[1];
        let jobs = cluster.waiting_jobs.as_mut().unwrap();
        jobs.make_contiguous().sort_by_key(|(at, _)| *at == checker);
        (0..3).for_each(|_| _ = cluster.run_one_job());
        cluster.wait(ms(delay_ms));
        while cluster.waiting_jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()) {
            cluster.run_one_job();
        }
    }
    assert_eq!(cluster.batches_by(0).len(), 4, "none was replaced");
}

/// A slow checker and a liar look alike, so the wait is longer, and still bounded.
#[test]
fn d8_a_checker_that_still_signs_other_batches_is_given_a_little_longer() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.run(ms(200));
    cluster.lose(|sent| sent.message.kind() == "shares");
    let id = cluster.submit_one(0);
    let batch = cluster.batches_by(0).pop().unwrap();
    let (checker, digest) = (checkers_of(&cluster, &batch)[1], batch.digest());
    cluster.lose(move |sent| {
        let names_it = |shares: &[BatchShare]| shares.iter().any(|it| it.digest == digest);
        sent.from == checker && matches!(&sent.message, Message::Shares(it) if names_it(it))
    });
    let mut copies_after = |steps| {
        for _ in 0..steps {
            cluster.submit_one(0);
            cluster.run(ms(100));
        }
        let holds_it = |batch: &&Batch| batch.transfers().any(|it| it.id() == id);
        cluster.batches_by(0).iter().filter(holds_it).count()
    };
    assert_eq!([copies_after(20), copies_after(5)], [1, 2]);
}

#[test]
fn d4_batches_that_were_given_up_still_count_against_their_authors_window() {
    for gone in 1..4 {
        let mut cluster = Cluster::with(4, |parameters| {
            (parameters.author_window_batches, parameters.max_batch_lifetime_ms) = (1, 3_000);
        });
        cluster.submit_one(0);
        cluster.run(ms(200));
        cluster.lose(move |sent| sent.from == gone);
        cluster.submit_one(0);
        for _ in 0..100 {
            cluster.wait(ms(50));
            assert!(cluster.status(0).windows[0].batches <= 1);
            cluster.commit();
        }
        assert_eq!(cluster.nodes[0].log.len(), 2);
    }
}

fn lead(cluster: &mut Cluster, leader: u16) {
    for at in 0..cluster.nodes.len() as u16 {
        cluster.input(at, |machine, _, _| machine.set_leader(Some(ValidatorIndex(leader))));
    }
}

#[test]
fn d9_the_leader_makes_the_certificate_without_the_author() {
    let mut cluster = Cluster::new(7);
    lead(&mut cluster, 6);
    cluster.lose(|sent| sent.to == 0);
    cluster.submit_one(0);
    assert_eq!(cluster.certified.iter().map(|it| it.0).collect::<Vec<_>>(), [6]);
}

#[test]
fn d9_the_leader_finds_the_bad_share_in_a_false_sum() {
    let mut cluster = Cluster::new(4);
    lead(&mut cluster, 3);
    cluster.lose(|sent| sent.to == 0 || sent.from == 1 || sent.from == 2);
    cluster.submit_one(0);
    let header = *cluster.batches_by(0)[0].header();
    let shares =
        |signature| Message::Shares(vec![BatchShare { digest: header.digest(), signature }]);
    let (liar, honest) = (ValidatorIndex(2), ValidatorIndex(1));
    let bad = cluster.network.signer(liar).sign_message(b"something else");
    let good = cluster.network.signer(honest).share(&cluster.network.committee, &header).signature;
    cluster.deliver(2, 3, shares(bad));
    assert!(cluster.certified.is_empty());
    cluster.deliver(1, 3, shares(good));
    let [(3, certificate)] = &cluster.certified[..] else { panic!("{:?}", cluster.certified) };
    assert!(!certificate.signers.contains(liar));
}

#[test]
fn d9_shares_that_overtake_their_batch_count_when_it_comes() {
    let mut cluster = Cluster::new(7);
    lead(&mut cluster, 6);
    cluster.lose(|sent| sent.to == 0 || (sent.to == 6 && sent.message.kind() == "push"));
    cluster.submit_one(0);
    assert!(cluster.certified.is_empty());
    cluster.deliver(0, 6, Message::Push(cluster.batches_by(0).remove(0)));
    assert_eq!(cluster.certified.len(), 1);
}
