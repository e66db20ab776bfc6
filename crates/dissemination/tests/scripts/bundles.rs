//! The slow way to a certificate, and what liars can do with it.

use tidewater_dissemination::{BundleShare, Message};
use tidewater_protocol::{Batch, Bundle, Excused, ValidatorIndex};
use tidewater_testkit::TestNetwork;

use crate::certifying::forged;
use crate::cluster::{Cluster, ms};

/// A cluster whose leader orders only bundles.
fn without_statements(mut cluster: Cluster) -> Cluster {
    cluster.has_statements = false;
    cluster
}

fn last_bundle(cluster: &Cluster) -> Bundle {
    match &cluster.sent_of("bundle").last().expect("a bundle was sent").message {
        Message::Bundle(bundle) => bundle.clone(),
        _ => unreachable!(),
    }
}

/// Sends validator 0 a share on its last bundle that is no signature on it.
fn forge_share(cluster: &mut Cluster, liar: u16) {
    let digest = last_bundle(cluster).digest();
    let signature = cluster.network.signer(ValidatorIndex(liar)).sign_message(b"something else");
    cluster.deliver(liar, 0, Message::Share(BundleShare { digest, signature }));
}

fn signers(cluster: &Cluster) -> Vec<u16> {
    cluster.sent_of("share").map(|sent| sent.from).collect()
}

#[test]
fn d9_a_batch_that_is_unordered_after_half_a_second_is_certified_in_a_bundle() {
    let networks = (1..=8).map(TestNetwork::new).chain([TestNetwork::with_real_keys(4)]);
    for mut cluster in networks.map(Cluster::on).map(without_statements) {
        let id = cluster.submit_one(0);
        cluster.run(ms(450));
        assert!(cluster.bundles.is_empty());
        cluster.run(ms(5_000));
        assert!(cluster.nodes.iter().all(|node| node.log == [id]));
        assert_eq!(cluster.bundles.len(), 1);
    }
}

#[test]
fn d9_a_slow_quorum_gets_no_bundle_for_up_to_two_seconds() {
    for (delay_ms, late_after_ms) in [(600, 1_200), (60_000, 2_000)] {
        let mut cluster = without_statements(Cluster::new(4));
        cluster.input(0, |machine, _, _| machine.set_quorum_delay(ms(delay_ms)));
        cluster.submit_one(0);
        cluster.run(ms(late_after_ms - 100));
        assert_eq!(cluster.sent_of("bundle").count(), 0);
        cluster.run(ms(300));
        assert_eq!(cluster.bundles.len(), 1);
    }
}

#[test]
fn d9_bundles_alone_carry_a_steady_load_at_two_a_second() {
    for size in [4, 100] {
        let mut cluster = without_statements(Cluster::new(size));
        let mut ids = Vec::new();
        for _ in 0..100 {
            ids.push(cluster.submit_one(0));
            cluster.run(ms(50));
            assert!(ids.len() - cluster.nodes[1].log.len() <= 40, "a wait of over 2 s");
        }
        let count = cluster.bundles.iter().filter(|it| it.statement.author.0 == 0).count();
        assert!(count <= 10, "{count} bundles");
    }
}

/// It holds each bundle for a timeout. With four trips of 175 ms, that is one in 1.45 s.
#[test]
fn d9_a_leader_that_drags_builds_up_no_backlog_even_in_a_small_committee() {
    for size in [4, 7, 16, 100] {
        let mut cluster = without_statements(Cluster::new(size));
        let (mut submitted, mut longest) = (Vec::new(), ms(0));
        for turn in 1..=290 * 12 {
            cluster.submit_one(0);
            submitted.push(cluster.now);
            cluster.wait(ms(5));
            if turn % 290 == 0 {
                let oldest = submitted[cluster.nodes[1].log.len()];
                longest = longest.max(cluster.now.since(oldest));
                cluster.commit();
            }
        }
        assert!(longest <= ms(3 * 1_450), "a wait of {longest:?} among {size}");
    }
}

/// The same leader, and authors that each fill ten batches a second.
#[test]
fn d9_a_leader_that_drags_builds_up_no_backlog_of_full_batches() {
    tidewater_testkit::expect_failure("batches-11", "a backlog of", || {
        let mut cluster = without_statements(Cluster::with(4, |it| it.max_batch_bytes = 1 << 16));
        for turn in 1..=14 * 12 {
            for author in 0..4 {
                let transfers = cluster.transfers(131, 500);
                cluster.submit(author, 1, &transfers);
            }
            cluster.wait(ms(104));
            if turn % 14 == 0 {
                cluster.commit();
                let backlog = turn - cluster.nodes[1].log.len() / (4 * 131);
                assert!(backlog <= 2 * 14, "a backlog of {backlog} batches");
            }
        }
    });
}

#[test]
fn d9_a_certified_bundle_is_not_made_again_at_once_while_no_block_comes() {
    let mut cluster = without_statements(Cluster::new(4));
    cluster.submit_one(0);
    cluster.wait(ms(10_000));
    assert_eq!(cluster.bundles.len(), 5);
}

#[test]
fn d9_a_proposal_that_is_never_final_gains_time_only_once() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    let block = cluster.propose();
    let counts = [(); 3].map(|()| {
        cluster.wait(ms(400));
        cluster.input(0, |machine, now, out| machine.on_proposed(now, &block, out));
        cluster.bundles.len()
    });
    assert_eq!(counts, [0, 0, 1]);
}

#[test]
fn d9_a_share_counts_once_however_often_it_is_sent() {
    let mut cluster = without_statements(Cluster::new(4));
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    cluster.wait(ms(500));
    let share = cluster.sent_of("share").find(|sent| sent.from == 1).unwrap().message.clone();
    (0..3).for_each(|_| cluster.deliver(1, 0, share.clone()));
    assert!(cluster.bundles.is_empty());
}

#[test]
fn d9_a_bad_share_is_found_and_its_sender_is_ignored_from_then_on() {
    let mut cluster = without_statements(Cluster::new(4));
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    cluster.wait(ms(500));
    forge_share(&mut cluster, 2);
    assert!(cluster.bundles.is_empty());

    cluster.heal();
    cluster.run(ms(1_000));
    cluster.submit_one(0);
    cluster.run(ms(1_000));
    assert_eq!(cluster.bundles.len(), 2);
    assert!(cluster.bundles.iter().all(|it| !it.signers.contains(ValidatorIndex(2))));
}

/// Seven of forty checkers lie, which leaves one too few. Whenever the author looks, a false share is being
/// verified, so the bundle seems to have enough.
#[test]
fn d8_false_shares_one_after_another_do_not_put_off_naming_more_checkers() {
    let mut cluster = Cluster::new(100);
    cluster.submit_one(0);
    cluster.run(ms(200));
    let mut cluster = without_statements(cluster);
    cluster.submit_one(0);
    let (sealed_at, excused) = (cluster.now, cluster.batches_by(0)[1].header().excused);
    let liars =
        Vec::from_iter((1..100).filter(|&it| !excused.contains(ValidatorIndex(it))).take(7));
    let silent = liars.clone();
    cluster.lose(move |sent| silent.contains(&sent.from));
    cluster.wait(ms(505));
    for liar in liars {
        cluster.wait(ms(490));
        if cluster.bundles.is_empty() {
            cluster.waiting_jobs = Some(Default::default());
            forge_share(&mut cluster, liar);
            cluster.wait(ms(10));
            while cluster.waiting_jobs.as_ref().is_some_and(|jobs| !jobs.is_empty()) {
                cluster.run_one_job();
            }
            cluster.waiting_jobs = None;
        }
    }
    cluster.wait(ms(500));
    let waited = cluster.bundles[0].statement.sealed_at.since(sealed_at);
    assert!(waited <= ms(1_500), "more checkers were named after {waited:?}");
}

#[test]
fn d8_the_first_bundle_replaces_checkers_that_are_dead_and_none_that_still_vote() {
    for are_dead in [true, false] {
        let mut cluster = Cluster::new(100);
        cluster.submit_one(0);
        cluster.run(ms(200));
        cluster.submit_one(0);
        let excused = cluster.batches_by(0)[1].header().excused;
        let checkers = (1..100).filter(|&it| !excused.contains(ValidatorIndex(it)));
        let failed = Vec::from_iter(checkers.take(7));
        let voters = Vec::from_iter((1..100).filter(|it| !(are_dead && failed.contains(it))));
        cluster.lose(move |sent| failed.contains(&sent.from));
        cluster.certified.clear();
        for _ in 0..7 {
            cluster.input(0, |machine, now, _| {
                voters.iter().for_each(|&it| machine.on_heard(now.uptime, ValidatorIndex(it)));
            });
            cluster.wait(ms(80));
        }
        assert_eq!(last_bundle(&cluster).excused != Excused::ALL, are_dead);
        assert_eq!(cluster.bundles.len(), usize::from(are_dead));
    }
}

#[test]
fn d9_the_sender_of_a_bad_share_gets_batches_only_on_request_and_at_one_rate_cap() {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    cluster.lose(|sent| sent.from > 1);
    cluster.submit_one(0);
    cluster.wait(ms(500));
    forge_share(&mut cluster, 2);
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
    cluster.lose(|sent| sent.from == 2 || sent.to == 3);
    cluster.wait(ms(500));
    cluster.lose(|sent| sent.to == 3);
    cluster.wait(ms(500));
    assert_eq!(cluster.bundles.len(), 1);
    let copies = |to| cluster.sent_of("push").filter(|sent| sent.to == to).count();
    assert_eq!([copies(1), copies(2), copies(3)], [2, 1, 1]);
}

#[test]
fn d10_a_new_link_brings_the_bundle_at_once() {
    let mut cluster = without_statements(Cluster::new(4));
    cluster.lose(|_| true);
    cluster.submit_one(0);
    cluster.wait(ms(600));
    cluster.heal();
    cluster.connect_all();
    assert_eq!(cluster.bundles.len(), 1);
}

#[test]
fn d10_a_batch_is_certified_after_everyone_has_restarted() {
    let mut cluster = without_statements(Cluster::new(4));
    let id = cluster.submit_one(0);
    (0..4).for_each(|at| cluster.restart(at));
    cluster.run(ms(1_000));
    assert!(cluster.nodes.iter().all(|node| node.log == [id]));
    assert_eq!(cluster.sent_of("push").count(), 3, "the peers signed what they had");
}

#[test]
fn d10_a_peer_gets_one_more_copy_for_each_bundle() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    cluster.submit_one(0);
    let request = Message::Resend(vec![cluster.batches_by(0)[0].digest(); 5]);
    cluster.deliver(1, 0, request.clone());
    assert_eq!(cluster.sent_of("push").count(), 3, "no bundle has been sent yet");

    cluster.wait(ms(900));
    (0..5).for_each(|_| cluster.deliver(1, 0, request.clone()));
    assert_eq!(cluster.sent_of("push").count(), 4);
}

#[test]
fn d10_an_unsound_bundle_is_never_signed_even_after_a_restart() {
    let mut first = Cluster::new(4);
    let batches = [first.batch(1, 1), first.batch(2, 1), first.batch(1, 1)];
    let [own, anothers, withheld] = batches.each_ref().map(|batch| *batch.header());
    let sound = first.network.bundle(&[own]);
    let with = |batches| Bundle { batches, ..sound.clone() };
    let cases = [
        ("sound", sound.clone()),
        ("empty", with(Vec::new())),
        ("a batch twice", with(vec![own, own])),
        ("another author's batch", with(vec![own, anothers])),
        ("another author's name", first.network.bundle(&[anothers])),
        ("a batch that is withheld", with(vec![own, withheld])),
        ("another epoch", Bundle { epoch: sound.epoch.next(), ..sound.clone() }),
        ("dated in the future", Bundle { sealed_at: first.now + ms(1_001), ..sound.clone() }),
    ];
    for (fault, bundle) in cases {
        let mut cluster = without_statements(Cluster::new(4));
        cluster.deliver(1, 0, Message::Push(batches[0].clone()));
        cluster.deliver(2, 0, Message::Push(batches[1].clone()));
        for _ in 0..2 {
            cluster.deliver(1, 0, Message::Bundle(bundle.clone()));
            cluster.restart(0);
        }
        cluster.run(ms(2_000));
        assert_eq!(signers(&cluster).len(), if fault == "sound" { 2 } else { 0 }, "{fault}");
        assert_eq!(cluster.sent_of("fetch").count(), 0, "only what is ordered is fetched");
    }
}

/// The honest have stored the forgery unseen, and a bundle then counts them as its checkers.
#[test]
fn d8_a_bundle_cannot_pass_an_excused_validator_off_as_a_checker() {
    for (is_forged, expected) in [(false, vec![1, 2, 3]), (true, vec![])] {
        for restarts_at in 0..3 {
            let mut cluster = without_statements(Cluster::new(4));
            let transfer = cluster.network.transfer(0, 1, 1);
            let transfer = if is_forged { forged(&transfer) } else { transfer };
            let batch: Batch = cluster.network.batch(0, cluster.now, &[transfer]);
            let batch = batch.excusing(Excused::all_but([ValidatorIndex(0)]));
            let lenient = cluster.network.bundle(&[*batch.header()]);
            let strict = Bundle { excused: Excused::default(), ..lenient.clone() };
            let steps =
                [Message::Push(batch), Message::Bundle(lenient), Message::Bundle(strict.clone())];
            for (index, message) in steps.into_iter().enumerate() {
                cluster.sent.clear();
                for to in 1..4 {
                    cluster.deliver(0, to, message.clone());
                    if index == restarts_at {
                        cluster.restart(to);
                    }
                }
            }
            assert_eq!(signers(&cluster), expected);
            cluster.sent.clear();
            (1..4).for_each(|to| cluster.deliver(0, to, Message::Bundle(strict.clone())));
            assert_eq!(signers(&cluster), expected, "nor when it is asked again");
        }
    }
}

#[test]
fn d8_a_checker_that_cannot_read_a_batch_back_does_not_sign_for_it() {
    let mut cluster = without_statements(Cluster::new(4));
    let batch = cluster.batch(0, 1).excusing(Excused::ALL);
    let bundle =
        Bundle { excused: Excused::default(), ..cluster.network.bundle(&[*batch.header()]) };
    (1..3).for_each(|to| cluster.deliver(0, to, Message::Push(batch.clone())));
    cluster.nodes[1].stored.clear();
    (1..3).for_each(|to| cluster.deliver(0, to, Message::Bundle(bundle.clone())));
    assert_eq!(signers(&cluster), [2]);
}

#[test]
fn d10_a_bundle_does_not_wait_for_a_batch_that_is_committed() {
    let mut cluster = without_statements(Cluster::new(4));
    let [absent, held] = [(); 2].map(|()| cluster.batch(1, 1));
    let bundle = cluster.network.bundle(&[*absent.header(), *held.header()]);
    cluster.deliver(1, 0, Message::Push(held));
    cluster.deliver(1, 0, Message::Bundle(bundle));
    assert!(signers(&cluster).is_empty());
    cluster.finalize(cluster.network.block(
        cluster.network.committee.root(),
        cluster.now,
        &[absent],
    ));
    assert_eq!(signers(&cluster), [0]);
}

#[test]
fn d10_a_liar_gets_two_signatures_a_second() {
    let mut cluster = without_statements(Cluster::new(4));
    let batch = cluster.batch(1, 1);
    let bundle = cluster.network.bundle(&[*batch.header()]);
    cluster.deliver(1, 0, Message::Push(batch));
    for _ in 0..1_000 {
        cluster.deliver(1, 0, Message::Bundle(Bundle { sealed_at: cluster.now, ..bundle.clone() }));
        cluster.wait(ms(10));
    }
    assert_eq!(signers(&cluster).len(), 2 * 10 + 4, "with a burst of 2 s");
}

/// The author dies, and the only validator that lacks the batch must still be able to get it.
#[test]
fn d11_a_bundle_that_commits_just_before_expiry_has_its_batch_kept() {
    let mut cluster = without_statements(Cluster::new(4));
    cluster.lose(|sent| sent.to == 3);
    let id = cluster.submit_one(0);
    cluster.wait(ms(30_000));
    cluster.lose(|sent| sent.message.kind() == "served");
    cluster.commit();
    cluster.run(ms(40_000));
    assert!(cluster.nodes[3].log.is_empty());
    cluster.lose(|sent| sent.from == 0);
    cluster.run(ms(5_000));
    assert!(cluster.nodes.iter().all(|node| node.log == [id] && node.stored.len() == 1));
}
