//! A member whose own queue is so long that the answers to its fetches time out in it (D13, D22).

use tidewater_dissemination::{Config, Message};
use tidewater_protocol::{BatchHeader, ValidatorIndex};

use crate::cluster::{Cluster, ms};

/// Validator 9 has asked for the first of 200 MB that it lacks, and no answer reaches it.
fn unanswered() -> Cluster {
    let mut cluster = Cluster::new(10);
    cluster.connect_all();
    cluster.lose(|_| true);
    for _ in 0..2_000 {
        let header = BatchHeader { size_bytes: 100_000, ..*cluster.batch(0, 1).header() };
        cluster.certified.push((0, cluster.network.signed_by(header, (0..9).map(ValidatorIndex))));
    }
    let block = cluster.propose();
    cluster.input(9, |machine, now, out| machine.on_committed(now, &block, out));
    cluster.wait(ms(500));
    cluster
}

/// What validator 9 has asked for since the last call, in fetch budgets.
fn take_asked(cluster: &mut Cluster) -> f64 {
    let headers = cluster.sent.drain(..).flat_map(|sent| match sent.message {
        Message::Fetch(headers) if sent.from == 9 => headers,
        _ => Vec::new(),
    });
    headers.map(|it| f64::from(it.size_bytes)).sum::<f64>() / Config::default().fetch_bytes as f64
}

#[test]
fn d13_requests_that_have_timed_out_count_against_the_budget_until_they_are_stale() {
    let mut cluster = unanswered();
    assert!(take_asked(&mut cluster) > 0.9);
    cluster.wait(ms(9_000));
    let asked = take_asked(&mut cluster);
    assert!(asked < 1.0, "{asked} budgets more");
    cluster.wait(ms(2_000));
    assert!(take_asked(&mut cluster) > 0.3, "a committed batch is never given up");
}

#[test]
fn d13_a_new_connection_owes_no_answers() {
    let mut cluster = unanswered();
    cluster.wait(ms(6_000));
    take_asked(&mut cluster);
    for peer in (0..9).map(ValidatorIndex) {
        cluster.input(9, |machine, now, out| machine.on_connected(now, peer, out));
    }
    cluster.wait(ms(100));
    assert!(take_asked(&mut cluster) > 0.5);
}

#[test]
fn d22_a_jammed_member_that_is_outrun_asks_for_nothing_more_although_no_push_seems_late() {
    let mut cluster = unanswered();
    cluster.lag(9, ms(0), true);
    cluster.wait(ms(6_000));
    assert!(cluster.input(9, |machine, _, _| machine.gives_way()));
    take_asked(&mut cluster);
    cluster.wait(ms(3_000));
    assert_eq!(take_asked(&mut cluster), 0.0);
    cluster.wait(ms(8_000));
    assert!(take_asked(&mut cluster) > 0.0, "a committed batch is never given up");
}

/// Peers that have dropped its requests are no reason to stop fetching.
#[test]
fn d13_a_member_that_gets_fresh_pushes_is_not_jammed() {
    let mut cluster = unanswered();
    cluster.lag(9, ms(0), true);
    for _ in 0..6 {
        let batch = cluster.batch(0, 1);
        cluster.deliver(0, 9, Message::Push(batch));
        cluster.wait(ms(1_000));
        assert!(!cluster.input(9, |machine, _, _| machine.gives_way()));
    }
}
