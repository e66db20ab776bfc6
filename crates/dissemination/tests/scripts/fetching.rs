//! Getting what was never pushed to us.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidewater_dissemination::{Action, Config, Dissemination, Message, Restored};
use tidewater_protocol::{Batch, Recipients, SignerSet, ValidatorIndex};

use crate::certifying::forged;
use crate::cluster::{Cluster, ms};

/// Certifies batches of validator 0's that only `holders` have.
pub fn certify_among(cluster: &mut Cluster, holders: Range<u16>, count: usize) -> Vec<Batch> {
    let batches: Vec<_> = (0..count).map(|_| cluster.batch(0, 4)).collect();
    for batch in &batches {
        for holder in holders.clone() {
            cluster.nodes[usize::from(holder)].stored.insert(batch.digest(), batch.clone());
        }
        let signers = holders.clone().map(ValidatorIndex);
        cluster.certified.push((0, cluster.network.signed_by(*batch.header(), signers)));
    }
    cluster.lose(|_| true);
    let certified = std::mem::take(&mut cluster.certified);
    holders.for_each(|holder| cluster.restart(holder));
    cluster.certified = certified;
    cluster.heal();
    batches
}

#[test]
fn d12_a_proposed_batch_is_fetched_after_a_grace() {
    let mut cluster = Cluster::new(4);
    let batch = certify_among(&mut cluster, 0..3, 1).remove(0);
    let block = cluster.propose();
    cluster.input(3, |machine, now, out| machine.on_proposed(now, &block, out));
    cluster.wait(ms(99));
    assert_eq!(cluster.sent_of("fetch").count(), 0);
    cluster.wait(ms(1));
    assert!(cluster.nodes[3].stored.contains_key(&batch.digest()));
    assert_eq!(cluster.sent_of("fetch").count(), 1);
}

#[test]
fn e14_a_validator_that_stands_aside_takes_no_batch_until_that_ends() {
    let mut cluster = Cluster::new(4);
    let batch = certify_among(&mut cluster, 0..3, 1).remove(0);
    cluster.input(3, |machine, _, _| machine.stand_aside(true));
    cluster.commit();
    let pushed = cluster.batch(1, 1);
    cluster.deliver(1, 3, Message::Push(pushed));
    cluster.wait(ms(3_900));
    assert!(cluster.nodes[3].stored.is_empty() && cluster.nodes[3].muted == [1]);
    cluster.input(3, |machine, _, _| machine.stand_aside(false));
    cluster.wait(ms(200));
    assert!(cluster.nodes[3].stored.contains_key(&batch.digest()));
}

#[test]
fn d12_the_grace_is_longer_while_its_authors_older_batches_are_arriving() {
    let mut cluster = Cluster::new(4);
    let mut backlog = Vec::new();
    for _ in 0..3 {
        backlog.extend(certify_among(&mut cluster, 0..3, 1));
        cluster.wait(ms(1));
    }
    cluster.commit();
    for batch in backlog {
        cluster.wait(ms(90));
        cluster.deliver(0, 3, Message::Push(batch));
    }
    assert_eq!(cluster.nodes[3].log.len(), 12);
    assert_eq!(cluster.sent_of("fetch").count(), 0);
}

/// For ten seconds each author has a batch committed every 100 ms, and pushes it to validator 9 a
/// second later. Returns how many rounds that validator then lags, and whether it is fetching.
fn trickle(authors: Range<u16>) -> (usize, bool) {
    let (mut cluster, mut held_back) = (Cluster::new(10), VecDeque::new());
    for round in 0..100 {
        cluster.sent.clear();
        for author in authors.clone() {
            let batch = cluster.batch(author, 1);
            let holders = (0..9).filter(|&holder| holder != author);
            holders
                .clone()
                .for_each(|to| cluster.deliver(author, to, Message::Push(batch.clone())));
            let signers = holders.map(ValidatorIndex);
            cluster.certified.push((author, cluster.network.signed_by(*batch.header(), signers)));
            held_back.push_back(batch);
        }
        for batch in held_back.drain(..if round < 10 { 0 } else { authors.len() }) {
            cluster.deliver(batch.header().author.0, 9, Message::Push(batch));
        }
        cluster.commit();
        cluster.wait(ms(100));
    }
    let lag = 100 - cluster.nodes[9].log.len() / authors.len();
    (lag, cluster.sent_of("fetch").any(|sent| sent.from == 9))
}

#[test]
fn d12_authors_that_keep_their_pushes_late_are_not_waited_for_unless_most_do() {
    let (lag, is_fetching) = trickle(0..3);
    assert!(lag <= 3 && is_fetching, "{lag}");
    assert_eq!(trickle(0..6), (10, false));
}

/// Pushes that lay in the sockets of a paused validator look as late as the pause was long.
#[test]
fn d12_a_pause_does_not_make_a_validator_wait_as_long_again() {
    let mut cluster = Cluster::new(4);
    for pause in [ms(100), ms(25_000)] {
        let batches = [0, 1, 2].map(|author| cluster.batch(author, 1));
        cluster.wait(pause);
        (0..).zip(batches).for_each(|(from, it)| cluster.deliver(from, 3, Message::Push(it)));
    }
    cluster.wait(ms(200));
    let missing = certify_among(&mut cluster, 0..3, 1).remove(0);
    cluster.commit();
    cluster.run(ms(2_500));
    assert!(cluster.nodes[3].stored.contains_key(&missing.digest()));
}

/// With f down, a batch needs every push. On links that keep breaking, a bundle fares no better.
#[test]
fn a_push_that_a_broken_link_has_lost_is_sent_again_when_the_link_returns() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    cluster.submit_one(0);
    cluster.heal();
    cluster.connect_all();
    cluster.wait(ms(100));
    assert!(!cluster.nodes[1].stored.is_empty(), "it waits for a bundle");
}

#[test]
fn d10_a_peer_that_keeps_connecting_gets_no_stream_of_copies() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    cluster.submit_one(0);
    (0..20).for_each(|_| cluster.connect_all());
    assert_eq!(cluster.sent_of("push").filter(|it| it.to == 1).count(), 2);
}

#[test]
fn d12_a_full_window_does_not_hold_up_a_committed_batch() {
    let mut cluster = Cluster::with(4, |limits| limits.author_window_batches = 2);
    certify_among(&mut cluster, 0..3, 20);
    cluster.run(ms(200));
    assert_eq!(cluster.nodes[3].log.len(), 80);
}

#[test]
fn d12_a_batch_that_the_disk_has_lost_is_fetched_again_and_kept() {
    let mut cluster = Cluster::new(4);
    cluster.submit_one(0);
    let certificate = cluster.certified[0].1.clone();
    cluster.run(ms(40_000));
    cluster.nodes[1].stored.clear();
    cluster.input(1, |machine, now, out| machine.on_lost(now, &certificate.statement, out));
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[1].stored.len(), 1);
}

#[test]
fn d13_silent_signers_cost_one_timeout_and_are_then_left_alone() {
    let mut cluster = Cluster::new(10);
    certify_among(&mut cluster, 0..7, 50);
    cluster.lose(|sent| sent.from < 3);
    cluster.run(ms(1_000));
    assert!(cluster.nodes[7..].iter().all(|node| node.log.len() == 200));

    certify_among(&mut cluster, 0..7, 50);
    cluster.lose(|sent| sent.from < 3);
    cluster.sent.clear();
    cluster.run(ms(200));
    assert!(cluster.nodes[7..].iter().all(|node| node.log.len() == 400));
    assert!(cluster.sent_of("fetch").all(|sent| sent.to >= 3));
}

#[test]
fn d12_a_known_withholder_gets_no_grace_until_it_pushes_again() {
    let mut cluster = Cluster::new(4);
    let is_fetched_at_once = |cluster: &mut Cluster| {
        let batch = certify_among(cluster, 0..3, 1).remove(0);
        cluster.commit();
        cluster.wait(ms(10));
        let is_here = cluster.nodes[3].stored.contains_key(&batch.digest());
        cluster.wait(ms(1_000));
        (is_here, batch)
    };
    assert!(!is_fetched_at_once(&mut cluster).0);
    let (is_here, batch) = is_fetched_at_once(&mut cluster);
    assert!(is_here);
    cluster.deliver(0, 3, Message::Push(batch));
    cluster.wait(ms(1));
    assert!(!is_fetched_at_once(&mut cluster).0);
}

#[test]
fn d13_a_silent_signer_is_given_up_after_about_two_round_trips() {
    let mut cluster = Cluster::new(10);
    certify_among(&mut cluster, 0..7, 50);
    cluster.input(9, |machine, _, _| machine.set_round_trips(|_| Some(ms(20))));
    cluster.lose(|sent| sent.from < 3);
    cluster.run(ms(350));
    assert_eq!(cluster.nodes[9].log.len(), 200);
    assert!(cluster.nodes[8].log.len() < 200, "it knows no round trips, and must wait longer");
}

#[test]
fn d13_a_signer_that_serves_late_and_seldom_is_asked_ever_less() {
    let mut cluster = Cluster::new(7);
    let mut requests = Vec::new();
    for _ in 0..5 {
        let batch = certify_among(&mut cluster, 0..5, 100).remove(0);
        cluster.lose(|sent| sent.from == 1 && sent.message.kind() == "served");
        cluster.sent.clear();
        cluster.run(ms(1_000));
        let asked = cluster.sent_of("fetch").filter(|sent| (sent.from, sent.to) == (6, 1));
        let size = |message: &Message| if let Message::Fetch(it) = message { it.len() } else { 0 };
        requests.push(asked.map(|sent| size(&sent.message)).sum::<usize>());
        cluster.deliver(1, 6, Message::Served { batches: vec![batch], lacking: Vec::new() });
    }
    assert!(requests[0] > 10 && requests[4] <= 1, "{requests:?}");
}

#[test]
fn d13_other_bytes_are_not_taken_for_the_batch() {
    let mut cluster = Cluster::new(4);
    let batch = certify_among(&mut cluster, 0..3, 1).remove(0);
    cluster.lose(|sent| sent.message.kind() == "served");
    cluster.run(ms(200));
    let liar = cluster.sent_of("fetch").next().unwrap().to;
    let batches = vec![cluster.batch(0, 4)];
    cluster.deliver(liar, 3, Message::Served { batches, lacking: Vec::new() });
    assert!(cluster.nodes[3].stored.is_empty());

    cluster.heal();
    cluster.run(ms(1_000));
    assert_eq!(cluster.nodes[3].stored.keys().collect::<Vec<_>>(), [&batch.digest()]);
}

#[test]
fn d13_a_batch_is_found_even_if_every_signer_has_lost_it_or_is_cut_off_for_long() {
    let mut cluster = Cluster::new(7);
    let batch = certify_among(&mut cluster, 0..5, 1).remove(0);
    cluster.lose(|_| true);
    cluster.run(ms(60_000));
    (0..5).for_each(|signer| cluster.nodes[signer].stored.clear());
    cluster.nodes[5].stored.insert(batch.digest(), batch);
    cluster.heal();
    cluster.run(ms(2_000));
    assert_eq!(cluster.nodes[6].log.len(), 4);
}

/// The storm in sui#2889.
#[test]
fn d13_many_who_lack_the_same_batches_fetch_each_once_and_spread_the_load() {
    let mut cluster = Cluster::new(16);
    let batches = certify_among(&mut cluster, 0..11, 1_000);
    cluster.run(ms(300));
    assert!(cluster.nodes.iter().all(|node| node.log.len() == 4_000));

    let served = cluster.bytes_sent(|sent| sent.message.kind() == "served");
    let (total, missing) = (served.iter().sum::<usize>(), 5 * 1_000 * batches[0].payload().len());
    assert!(total < missing * 11 / 10);
    assert!(served.iter().all(|&bytes| bytes < total / 11 * 12 / 10), "{served:?}");
    assert!(cluster.sent_of("fetch").count() < 5 * 11 * 3, "many batches a request");
}

/// The unbounded buffer in constantinople#42.
#[test]
fn d13_what_is_asked_for_at_once_is_bounded_in_bytes() {
    let mut cluster = Cluster::new(4);
    let transfers = cluster.transfers(2_000, 500);
    for age in 0..100 {
        let batch = cluster.network.batch(0, cluster.now - ms(age), &transfers);
        cluster.certified.push((0, cluster.network.certify(*batch.header()).into_inner()));
    }
    cluster.lose(|_| true);
    cluster.run(ms(1_000));
    assert_eq!(cluster.sent_of("fetch").filter(|sent| sent.from == 3).count(), 34, "32 MiB");
}

#[test]
fn d14_a_greedy_fetcher_gets_the_budget_at_most_and_others_still_get_their_turn() {
    let mut cluster = Cluster::new(16);
    let batch = cluster.batch(0, 2_000);
    cluster.nodes[0].stored.insert(batch.digest(), batch.clone());
    let request = Message::Fetch(vec![*batch.header()]);
    let served_to = |cluster: &Cluster, peer| {
        let is_full = |message: &Message| matches!(message, Message::Served { lacking, .. } if lacking.is_empty());
        cluster.sent.iter().filter(|sent| sent.to == peer && is_full(&sent.message)).count()
    };
    (0..1_000).for_each(|_| cluster.deliver(1, 0, request.clone()));
    cluster.deliver(2, 0, request);
    cluster.wait(ms(40));
    assert_eq!(served_to(&cluster, 2), 1);

    cluster.wait(ms(960));
    assert!((64..=72).contains(&served_to(&cluster, 1)), "64 MB a second, and a short burst");
}

#[test]
fn d14_a_fetcher_whose_reads_never_end_holds_up_no_other() {
    let mut cluster = Cluster::new(4);
    let request = Message::Fetch(vec![*cluster.batch(0, 1).header()]);
    // Taking the actions away leaves every read unanswered.
    let mut reads_for = |peer, count| {
        let mut actions = Vec::new();
        for _ in 0..count {
            cluster.input(0, |machine, now, _| {
                machine.on_message(now, ValidatorIndex(peer), request.clone(), &mut actions)
            });
        }
        actions
            .iter()
            .filter(|it| matches!(it, tidewater_dissemination::Action::Serve { .. }))
            .count()
    };
    assert_eq!((reads_for(1, 20), reads_for(2, 1)), (2, 1));
}

#[test]
fn d12_a_proposed_batch_goes_to_the_disk_at_once_and_its_queued_check_is_dropped() {
    let mut cluster = Cluster::new(4);
    let batch = cluster.batch(0, 1);
    let forgery =
        cluster.network.batch(1, cluster.now, &[forged(&cluster.network.transfer(0, 1, 1))]);
    cluster.waiting_jobs = Some(VecDeque::new());
    cluster.deliver(0, 3, Message::Push(batch.clone()));
    cluster.deliver(1, 3, Message::Push(forgery.clone()));
    let block = cluster.network.block(cluster.network.committee.root(), cluster.now, &[batch]);
    cluster.input(3, |machine, now, out| machine.on_proposed(now, &block, out));
    assert_eq!(cluster.nodes[3].stored.len(), 1);

    let mut findings = cluster
        .waiting_jobs
        .take()
        .unwrap()
        .into_iter()
        .map(|(_, job)| format!("{:?}", job.run(&cluster.network.committee)));
    assert!(findings.next().unwrap().contains("verdict: None"));
    assert!(findings.next().unwrap().contains("BadSignature"));
}

#[test]
fn d13_a_silent_peer_is_not_tried_again_while_others_serve() {
    let mut cluster = Cluster::new(4);
    let asked_of_1 = |cluster: &Cluster| cluster.sent_of("fetch").filter(|it| it.to == 1).count();
    let mut counts = Vec::new();
    for round in 1..=2 {
        certify_among(&mut cluster, 0..3, 20);
        cluster.lose(|sent| sent.from == 1 && sent.message.kind() == "served");
        cluster.run(ms(9_000));
        assert_eq!(cluster.nodes[3].log.len(), 80 * round);
        counts.push(asked_of_1(&cluster));
    }
    assert!(counts[0] > 0 && counts[1] == counts[0], "{counts:?}");
}

/// Validator 0 of 100, which has an old batch and a fresh one of 1 MB each for others to ask for.
struct Serving {
    cluster: Cluster,
    old: Batch,
    fresh: Batch,
}

impl Serving {
    fn new() -> Self {
        let mut cluster = Cluster::new(100);
        let old = cluster.batch(1, 2_000);
        cluster.wait(ms(5_000));
        let fresh = cluster.batch(1, 2_000);
        cluster.nodes[0].stored.extend([&old, &fresh].map(|it| (it.digest(), it.clone())));
        Self { cluster, old, fresh }
    }

    /// Has a batch of validator 0's proposed after `delay`.
    fn author(&mut self, delay: Duration) {
        self.cluster.waiting_jobs = Some(VecDeque::new());
        self.cluster.submit_one(0);
        self.cluster.wait(delay);
        while self.cluster.certified.is_empty() {
            self.cluster.run_one_job();
        }
        let block = self.cluster.propose();
        self.cluster.input(0, |machine, now, out| machine.on_proposed(now, &block, out));
        self.cluster.finalize(block);
    }

    /// How many of each it serves in 400 ms, if it is asked for so many.
    fn serve(&mut self, old_count: usize, fresh_count: usize) -> [usize; 2] {
        for (peer, batch, count) in [(2, &self.old, old_count), (3, &self.fresh, fresh_count)] {
            let request = Message::Fetch(vec![*batch.header()]);
            (0..count).for_each(|_| self.cluster.deliver(peer, 0, request.clone()));
        }
        self.cluster.wait(ms(400));
        [2, 3].map(|peer| self.cluster.sent_of("served").filter(|sent| sent.to == peer).count())
    }
}

#[test]
fn d14_a_backlog_gets_only_its_floor_while_our_own_batches_are_late() {
    for (delay, expected) in [(ms(100), 15..19), (ms(200), 4..6)] {
        let mut serving = Serving::new();
        serving.author(delay);
        let [old, _] = serving.serve(100, 0);
        assert!(expected.contains(&old), "{old}");
        serving.cluster.wait(ms(3_500));
        assert_eq!(serving.serve(0, 0), [100, 0], "the whole budget is soon back");
    }
}

#[test]
fn d14_each_guest_gets_a_floor_of_its_own() {
    let mut serving = Serving::new();
    serving.author(ms(200));
    let Serving { cluster, old, .. } = &mut serving;
    cluster.lose(|sent| sent.to >= 100);
    for guest in [100, 101].repeat(100).into_iter().map(ValidatorIndex) {
        let header = [*old.header()];
        cluster.input(0, |machine, now, out| machine.on_guest_fetch(now, guest, &header, out));
    }
    cluster.wait(ms(400));
    let served = cluster.sent_of("served").count();
    assert!((7..11).contains(&served), "{served}, where one floor is 4 or 5");
}

#[test]
fn d14_fresh_batches_never_yield_and_cannot_take_the_backlogs_floor() {
    let mut serving = Serving::new();
    serving.author(ms(200));
    let [old, fresh] = serving.serve(100, 100);
    assert!((4..6).contains(&old) && (30..35).contains(&fresh), "{old}, {fresh}");
}

#[test]
fn d14_in_good_times_fresh_batches_leave_a_backlog_half_of_the_budget() {
    let [old, fresh] = Serving::new().serve(100, 100);
    assert!((15..19).contains(&old), "{old}, {fresh}");
}

#[test]
fn d14_liars_that_ask_for_old_batches_take_nothing_from_fresh_ones() {
    assert_eq!(Serving::new().serve(100, 100)[1], Serving::new().serve(0, 100)[1]);
}

#[test]
fn d21_a_slow_member_serves_at_its_floor() {
    let mut serving = Serving::new();
    let slow = [ValidatorIndex(0)].into_iter().collect();
    serving.cluster.input(0, |machine, now, _| machine.set_slow_members(now.uptime, slow));
    let served = serving.serve(100, 100);
    assert!(served.iter().all(|count| (4..6).contains(count)), "{served:?}");
}

#[test]
fn d14_an_old_batch_that_has_only_just_been_committed_is_no_backlog() {
    let mut serving = Serving::new();
    let Serving { cluster, old, .. } = &mut serving;
    let genesis = cluster.network.committee.root();
    let block = cluster.network.block(genesis, cluster.now, std::slice::from_ref(old));
    cluster.input(0, |machine, now, out| machine.on_committed(now, &block, out));
    serving.author(ms(200));
    assert!(serving.serve(100, 0)[0] >= 30);
}

#[test]
fn d13_a_server_gets_the_time_that_its_floor_takes_over_a_backlog() {
    // A batch that is ordered late is no backlog, or a liar's could hold up everyone for seconds.
    for (ordered_after, known_after, fetch_count) in [(0, 0, 2), (5_000, 0, 2), (0, 5_000, 1)] {
        let mut cluster = Cluster::new(100);
        let batch = cluster.batch(1, 1_000);
        cluster.wait(ms(ordered_after));
        let genesis = cluster.network.committee.root();
        let block = cluster.network.block(genesis, cluster.now, &[batch]);
        cluster.wait(ms(known_after));
        cluster.lose(|_| true);
        cluster.input(0, |machine, now, out| machine.on_committed(now, &block, out));
        cluster.wait(ms(1_400));
        assert_eq!(cluster.sent_of("fetch").count(), fetch_count);
        cluster.wait(ms(1_600));
        assert!(cluster.sent_of("fetch").count() > fetch_count);
    }
}

/// Members send a guest nothing unasked, so the one that has just served it is no more alive than the rest.
#[test]
fn d13_a_guest_spreads_its_requests_over_members_that_it_has_not_heard_from() {
    let mut cluster = Cluster::new(4);
    certify_among(&mut cluster, 0..4, 50);
    let (block, network, now) = (cluster.propose(), &cluster.network, cluster.now);
    let (me, out) = (ValidatorIndex(4), &mut Vec::new());
    let (committee, restored) = (network.committee.clone(), Restored::default());
    let mut guest = Dissemination::new(committee, me, Config::default(), restored, now.into(), out);
    let answer = Message::Served { batches: Vec::new(), lacking: Vec::new() };
    guest.on_message(now.into(), ValidatorIndex(1), answer, out);
    guest.on_committed(now.into(), &block, out);
    guest.tick((now + ms(400)).into(), out);
    let asked = out.iter().flat_map(|action| match action {
        Action::Send { to, message: Message::Fetch(_) } => to.resolve(ValidatorIndex(4), 4),
        _ => Vec::new(),
    });
    assert!(asked.collect::<SignerSet>().len() >= 3);
}

/// The first member that these actions ask for a batch.
fn asked(out: &mut Vec<Action>) -> Option<ValidatorIndex> {
    out.drain(..).find_map(|action| match action {
        Action::Send { to: Recipients::One(to), message: Message::Fetch(_) } => Some(to),
        _ => None,
    })
}

#[test]
fn d13_a_silent_peer_whose_round_trip_is_unknown_costs_seconds_at_the_longest_interval() {
    let mut cluster = Cluster::new(4);
    certify_among(&mut cluster, 0..4, 1);
    let (block, now) = (cluster.propose(), cluster.now);
    let network =
        Cluster::with(4, |it| (it.batch_interval_ms, it.block_interval_ms) = (2_000, 1_000))
            .network;
    let (me, out) = (ValidatorIndex(4), &mut Vec::new());
    let (committee, restored) = (network.committee.clone(), Restored::default());
    let mut guest = Dissemination::new(committee, me, Config::default(), restored, now.into(), out);
    guest.on_committed(now.into(), &block, out);
    let ask_at = |step: u64| {
        guest.tick((now + ms(100 * step)).into(), out);
        asked(out).map(|_| 100 * step)
    };
    let times_ms: Vec<_> = (0..300).filter_map(ask_at).take(2).collect();
    assert!((1_500..2_500).contains(&(times_ms[1] - times_ms[0])), "{times_ms:?}");
}

#[test]
fn d13_a_guest_does_not_wait_for_an_answer_that_a_members_restart_has_lost() {
    let mut cluster = Cluster::new(4);
    certify_among(&mut cluster, 0..4, 1);
    let (block, network, now) = (cluster.propose(), &cluster.network, cluster.now);
    let (me, out) = (ValidatorIndex(4), &mut Vec::new());
    let (committee, restored) = (network.committee.clone(), Restored::default());
    let mut guest = Dissemination::new(committee, me, Config::default(), restored, now.into(), out);
    guest.on_committed(now.into(), &block, out);
    guest.tick((now + ms(400)).into(), out);
    let first = asked(out).expect("it asks a member");
    guest.on_connected((now + ms(450)).into(), first, out);
    assert!(asked(out).is_some_and(|second| second != first), "it asks another");
}

/// Starts a guest that hears of `count` committed batches, and returns how many it asks for in 3 s.
/// Each member serves it `served_per_step` batches every 20 ms.
fn batches_asked_by_a_guest(config: Config, count: usize, served_per_step: usize) -> usize {
    let mut cluster = Cluster::with(4, |limits| limits.author_rate_bytes_per_s = 100_000);
    let batches = certify_among(&mut cluster, 0..4, count);
    let (block, network, mut now) = (cluster.propose(), &cluster.network, cluster.now);
    let (me, out) = (ValidatorIndex(4), &mut Vec::new());
    let committee = network.committee.clone();
    let mut guest = Dissemination::new(committee, me, config, Restored::default(), now.into(), out);
    guest.on_committed(now.into(), &block, out);
    let (mut queues, mut asked) = (vec![VecDeque::new(); 4], 0);
    for _ in 0..150 {
        now = now + ms(20);
        guest.tick(now.into(), out);
        for action in std::mem::take(out) {
            if let Action::Send { to, message: Message::Fetch(headers) } = action {
                asked += headers.len();
                queues[to.resolve(ValidatorIndex(4), 4)[0].as_usize()].extend(headers);
            }
        }
        for (member, queue) in (0..).map(ValidatorIndex).zip(&mut queues) {
            for header in queue.drain(..served_per_step.min(queue.len())) {
                let batches = batches.iter().filter(|it| *it.header() == header).cloned().collect();
                guest.on_message(
                    now.into(),
                    member,
                    Message::Served { batches, lacking: Vec::new() },
                    out,
                );
            }
        }
    }
    asked
}

/// With a member's limit of 2 batches in each step, it would get 300.
#[test]
fn d13_a_guest_asks_for_more_at_once_than_a_member_may() {
    let config = Config { fetch_bytes: 4_000, ..Config::default() };
    assert_eq!(batches_asked_by_a_guest(config, 400, usize::MAX), 400);
}

/// One batch of 2,000 bytes in each step is the floor of D14.
#[test]
fn d13_a_guest_does_not_ask_twice_while_members_serve_it_at_their_floor() {
    let config = Config { serve_bytes_per_s: 200_000, ..Config::default() };
    assert_eq!(batches_asked_by_a_guest(config, 400, 1), 400);
}

/// Each member divides its floor of 400 kB/s among four guests.
#[test]
fn d13_a_guest_does_not_give_up_on_members_that_serve_as_many_guests_as_there_are_members() {
    let config = Config { serve_bytes_per_s: 3_200_000, ..Config::default() };
    assert_eq!(batches_asked_by_a_guest(config, 800, 1), 800);
}
