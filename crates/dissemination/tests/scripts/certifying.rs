//! From a batch to the word of a quorum, and who checks it.

use tidewater_dissemination::Message;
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
        cluster.deliver(1, 0, Message::Bundle(cluster.network.bundle(&[*batch.header()])));
        assert!(cluster.nodes[0].stored.is_empty(), "{fault}");
        assert_eq!(cluster.vouches.len() + cluster.sent_of("share").count(), 0, "{fault}");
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
            let fooled = cluster.vouches.iter().map(|&(signer, _)| ValidatorIndex(signer));
            let signers = committee.members().take(committee.max_faulty()).chain(fooled);
            let best_attempt = cluster.network.signed_by(*batch.header(), signers);
            assert!(best_attempt.check(&committee).is_err(), "{excused:?} of {size}");
            most_signers = most_signers.max(best_attempt.signers.iter().count());
        }
        assert_eq!(most_signers, size, "with all excused, only the lack of checkers stops it");
    }
}

#[test]
fn d7_no_word_leaves_before_the_sync_not_even_on_request() {
    let mut cluster = Cluster::new(4);
    (0..3).for_each(|at| cluster.set_disk(at, Disk::Stuck));
    cluster.submit_one(0);
    cluster.wait(ms(2_000));
    assert!(cluster.sent_of("bundle").count() > 0);
    assert!(cluster.sent_of("share").all(|sent| sent.from == 3));
    assert_eq!([0, 1, 2, 3].map(|at| cluster.vouches_by(at)), [0, 0, 0, 1]);

    cluster.set_disk(1, Disk::Prompt);
    assert!(cluster.certified.is_empty(), "the author's own word waits for its sync too");
    cluster.set_disk(0, Disk::Prompt);
    assert_eq!((cluster.certified.len(), cluster.bundles.len()), (1, 1));
}

#[test]
fn d7_a_batch_that_is_ordered_in_time_costs_no_share() {
    let mut cluster = Cluster::new(7);
    for author in (0..7).cycle().take(100) {
        cluster.submit_one(author);
        cluster.run(ms(50));
    }
    assert_eq!(cluster.nodes[0].log.len(), 100);
    assert_eq!(cluster.sent_of("bundle").count() + cluster.sent_of("share").count(), 0);
}

#[test]
fn d7_what_is_on_the_disk_is_vouched_for_again_after_a_restart() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.commit();
    cluster.submit_one(1);
    cluster.vouches.clear();
    cluster.restart(2);
    assert_eq!(cluster.vouches, [(2, *cluster.batches_by(1)[0].header())]);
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
            cluster.run(ms(200));
        }
        let stored = cluster.nodes[0].stored.values();
        let mut counts: Vec<_> = stored.map(|batch| checkers_of(&cluster, batch).len()).collect();
        counts.sort_unstable();
        assert!(counts[0] <= later && counts[1] <= at_first, "{counts:?} of {size}");
        let committee = &cluster.network.committee;
        let in_worst_quorum = counts[1] - (size - committee.quorum());
        assert!(in_worst_quorum >= committee.one_honest(), "{counts:?} of {size}");
        assert_eq!(cluster.nodes[0].log.len(), 2);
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
fn d8_spare_checkers_are_named_only_for_members_that_a_quorum_can_do_without() {
    for (dead, checkers) in [(0, 13), (9, 12), (10, 11)] {
        let mut cluster = Cluster::new(31);
        cluster.lose(move |sent| sent.from >= 31 - dead);
        for _ in 0..10 {
            cluster.input(0, |machine, now, _| {
                (1..31 - dead).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
            });
            cluster.submit_one(0);
            cluster.run(ms(100));
        }
        let last = cluster.batches_by(0).pop().unwrap();
        assert_eq!(checkers_of(&cluster, &last).len(), checkers, "with {dead} dead");
        assert_eq!((cluster.nodes[0].log.len(), cluster.bundles.len()), (10, 0));
    }
}

#[test]
fn d8_a_slow_member_of_a_bare_quorum_is_excused() {
    let mut cluster = Cluster::new(10);
    cluster.set_slow(0, &[4]);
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
    assert_eq!((cluster.nodes[0].log.len(), cluster.bundles.len()), (20, 0));
}

#[test]
fn d8_an_author_that_has_found_liars_still_excuses_the_slowest() {
    let mut cluster = Cluster::new(10);
    cluster.connect_all();
    cluster.set_slow(0, &[4]);
    cluster.input(0, |machine, now, out| {
        (7..10).for_each(|liar| machine.on_liar(now, ValidatorIndex(liar), out));
    });
    for _ in 0..20 {
        cluster.submit_one(0);
        cluster.run(ms(100));
    }
    for batch in cluster.batches_by(0) {
        let checkers = checkers_of(&cluster, &batch);
        assert!(checkers.len() == 7 && !checkers.contains(&4), "{checkers:?}");
    }
    assert_eq!(cluster.nodes[0].log.len(), 20);
}

#[test]
fn d8_a_cautious_author_wastes_no_excuse_on_members_that_are_far_behind() {
    let mut cluster = Cluster::new(10);
    cluster.lose(|sent| sent.from >= 7);
    cluster.set_slow(0, &[7, 8, 9]);
    let delay = |peer| ms([1, 1, 1, 1, 20, 1, 1, 2_000, 2_000, 2_000][usize::from(peer)]);
    cluster.input(0, |machine, now, out| {
        machine.set_delays((1..10).map(|peer| (ValidatorIndex(peer), delay(peer))));
        machine.on_liar(now, ValidatorIndex(9), out);
    });
    for _ in 0..20 {
        cluster.input(0, |machine, now, _| {
            (1..10).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
        });
        cluster.submit_one(0);
        cluster.run(ms(100));
    }
    for batch in &cluster.batches_by(0)[1..] {
        let checkers = checkers_of(&cluster, batch);
        assert!(!checkers.contains(&4) && checkers.ends_with(&[7, 8, 9]), "{checkers:?}");
    }
}

#[test]
fn d8_a_cautious_author_wastes_no_excuse_on_liars_that_ping_and_never_vouch() {
    let mut cluster = Cluster::new(10);
    cluster.lose(|sent| sent.from >= 7);
    cluster.set_slow(0, &[4]);
    cluster.input(0, |machine, now, out| machine.on_liar(now, ValidatorIndex(9), out));
    for _ in 0..20 {
        cluster.input(0, |machine, now, _| {
            (1..10).for_each(|peer| machine.on_heard(now.uptime, ValidatorIndex(peer)));
        });
        cluster.submit_one(0);
        cluster.run(ms(100));
    }
    for batch in &cluster.batches_by(0)[1..] {
        let checkers = checkers_of(&cluster, batch);
        assert!(checkers.ends_with(&[7, 8, 9]) && !checkers.contains(&4), "{checkers:?}");
    }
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
fn d8_checkers_that_fall_silent_once_named_are_replaced_and_nothing_is_sent_twice() {
    for (size, silent) in [(4, 1..2), (10, 1..4), (100, 1..34)] {
        let mut cluster = Cluster::new(size);
        cluster.submit_one(0);
        cluster.run(ms(200));
        cluster.lose(move |sent| silent.contains(&sent.from));
        for _ in 0..20 {
            cluster.submit_one(0);
            cluster.run(ms(100));
        }
        assert_eq!(cluster.nodes[0].log.len(), 21, "with {size} validators");
        assert_eq!(cluster.sent_of("push").count(), cluster.batches_by(0).len() * (size - 1));
        assert!(cluster.bundles.iter().any(|it| it.statement.excused != Excused::ALL));
        assert!(cluster.bundles.len() <= 3, "{} bundles", cluster.bundles.len());
    }
}

#[test]
fn d8_silent_checkers_do_not_gain_a_stretched_wait_twice() {
    let mut cluster = Cluster::new(10);
    cluster.submit_one(0);
    cluster.run(ms(200));
    cluster.input(0, |machine, _, _| machine.set_quorum_delay(ms(1_000)));
    cluster.has_statements = false;
    cluster.submit_one(0);
    let checkers = checkers_of(&cluster, cluster.batches_by(0).last().unwrap());
    cluster.lose(move |sent| checkers[1..].contains(&sent.from));
    cluster.run(ms(2_800));
    assert_eq!(cluster.nodes[0].log.len(), 2);
    assert_ne!(cluster.bundles[0].statement.excused, Excused::ALL);
}

/// Overload would feed itself if it made authors ask for more checks.
#[test]
fn d8_checkers_that_only_queue_are_not_taken_to_be_gone() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    for delay_ms in [400, 1_000, 2_000] {
        cluster.run(ms(200));
        cluster.waiting_jobs = Some(Default::default());
        cluster.submit_one(0);
        let checker = checkers_of(&cluster, cluster.batches_by(0).last().unwrap())[1];
        let jobs = cluster.waiting_jobs.as_mut().unwrap();
        jobs.make_contiguous().sort_by_key(|(at, _)| *at == checker);
        // The two that it excuses make a quorum with the author. The checker takes 40% longer.
        cluster.wait(ms(delay_ms));
        (0..2).for_each(|_| _ = cluster.run_one_job());
        cluster.wait(ms(delay_ms * 2 / 5));
        while cluster.waiting_jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()) {
            cluster.run_one_job();
        }
    }
    cluster.run(ms(200));
    assert_eq!((cluster.nodes[0].log.len(), cluster.bundles.len()), (4, 3));
    assert!(cluster.bundles.iter().all(|it| it.statement.excused == Excused::ALL));
    assert!(cluster.batches_by(0)[1..].iter().all(|it| checkers_of(&cluster, it).len() == 2));
}

/// A slow checker and a liar look alike, so the wait is bounded.
#[test]
fn d8_a_checker_that_vouches_for_all_but_one_batch_holds_it_up_for_a_second() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    cluster.run(ms(200));
    cluster.has_statements = false;
    let id = cluster.submit_one(0);
    cluster.has_statements = true;
    let checker = checkers_of(&cluster, cluster.batches_by(0).last().unwrap())[1];
    cluster.lose(move |sent| sent.to == checker && sent.message.kind() == "bundle");
    let mut is_executed_after = |steps| {
        for _ in 0..steps {
            cluster.submit_one(0);
            cluster.run(ms(100));
        }
        cluster.nodes[0].log.contains(&id)
    };
    assert_eq!([is_executed_after(9), is_executed_after(2)], [false, true]);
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
        replaced_count += cluster.bundles.len();
    }
    assert!(replaced_count > 0, "no checker was among those that went");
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
