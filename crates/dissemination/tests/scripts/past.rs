//! Who is needed, what becomes of its past (D22), and which pushes are withdrawn (D23).

use std::time::Duration;

use tidewater_dissemination::Message;
use tidewater_protocol::{Now, ValidatorIndex};

use crate::cluster::{Cluster, Disk, ms};
use crate::fetching::certify_among;
use crate::grants::{four, offer};

fn is_needed(cluster: &mut Cluster, at: u16) -> bool {
    cluster.input(at, |machine, _, _| machine.is_needed())
}

/// How old a block must be before validator 0 executes it.
fn delay(cluster: &mut Cluster) -> Option<Duration> {
    cluster.input(0, |machine, now, _| Some(now.ledger.since(machine.executes_until()?)))
}

/// Under a heavy load, validator 0 is needed, a minute behind, and has a write that hangs.
fn needed_laggard() -> Cluster {
    let mut cluster = four();
    cluster.lose(|sent| sent.from == 3);
    offer(&mut cluster, &[0, 1, 2], 60);
    cluster.run(ms(200));
    assert!(is_needed(&mut cluster, 0));
    cluster.set_disk(0, Disk::Stuck);
    cluster.submit_one(1);
    cluster.lag(0, ms(60_000), true);
    cluster.run(ms(500));
    cluster
}

#[test]
fn d22_members_are_needed_while_a_third_is_dead_and_not_while_all_are_idle() {
    let mut cluster = four();
    cluster.connect_all();
    for _ in 0..50 {
        cluster.run(ms(100));
        assert!(!is_needed(&mut cluster, 0));
    }
    cluster.lose(|sent| sent.from == 3);
    cluster.run(ms(3_500));
    assert!(is_needed(&mut cluster, 0));
    assert!(!is_needed(&mut cluster, 3), "the others do without it");
}

#[test]
fn d22_a_third_that_is_heard_and_never_vouches_counts_as_dead() {
    let mut cluster = four();
    cluster.set_disk(3, Disk::Stuck);
    for _ in 0..60 {
        offer(&mut cluster, &[0, 1, 2], 1);
        cluster.input(0, |machine, now, _| machine.on_heard(now.uptime, ValidatorIndex(3)));
    }
    assert!(is_needed(&mut cluster, 0));
}

#[test]
fn d22_a_needed_member_puts_any_lag_off_unless_it_is_awaited_or_receipts_need_it() {
    let mut cluster = needed_laggard();
    assert!(delay(&mut cluster) > Some(ms(60_000)));
    assert!(cluster.status(0).wait < ms(500), "its lag is no wait");
    for (is_awaited, is_outrun) in [(true, true), (false, false), (false, true)] {
        cluster.input(0, |machine, _, _| machine.set_execution_awaited(is_awaited));
        cluster.lag(0, ms(60_000), is_outrun);
        cluster.run(ms(200));
        assert_eq!(delay(&mut cluster).is_some(), is_outrun && !is_awaited);
    }
}

#[test]
fn d22_the_past_gains_by_degrees_and_soon_has_full_speed_at_an_idle_member() {
    let mut cluster = needed_laggard();
    cluster.set_disk(0, Disk::Prompt);
    cluster.run(ms(1_000));
    assert!(delay(&mut cluster) > Some(ms(58_000)));
    cluster.run(ms(5_000));
    assert_eq!(delay(&mut cluster), None);
}

#[test]
fn d22_fetching_keeps_the_pace_of_execution_and_never_stops() {
    let mut cluster = needed_laggard();
    let missing = certify_among(&mut cluster, 1..4, 1).remove(0);
    cluster.lose(|sent| sent.from == 3);
    cluster.run(ms(2_000));
    let has_asked = |cluster: &Cluster| {
        let mut fetches = cluster.sent_of("fetch").filter(|it| it.from == 0);
        fetches
            .any(|it| matches!(&it.message, Message::Fetch(all) if all.contains(missing.header())))
    };
    assert!(!has_asked(&cluster), "execution is a minute away from it");
    cluster.lag(0, ms(1_000), true);
    cluster.run(ms(200));
    assert!(has_asked(&cluster) && delay(&mut cluster).is_some());
}

/// Liars may sign results only to those who lag, so that all of those put execution off.
#[test]
fn d22_an_author_takes_no_heavy_load_that_gets_no_receipts() {
    for is_outrun in [false, true] {
        let mut cluster = four();
        offer(&mut cluster, &[0, 1, 2, 3], 40);
        cluster.lag(0, ms(0), is_outrun);
        let mut has_room_after = |is_short, time| {
            cluster.input(0, |machine, now, _| machine.set_short_of_signers(now.uptime, is_short));
            cluster.run(time);
            cluster.input(0, |machine, now: Now, _| machine.room(now.uptime).free_bytes > 0)
        };
        assert!(has_room_after(true, ms(1_000)));
        assert_eq!(has_room_after(true, ms(3_000)), is_outrun);
        assert!(has_room_after(false, ms(50)));
    }
}

#[test]
fn d23_pushes_are_withdrawn_only_once_their_batch_is_both_committed_and_old() {
    let mut cluster = four();
    cluster.submit_one(0);
    cluster.run(ms(1_000));
    assert_eq!((cluster.nodes[0].log.len(), cluster.nodes[0].withdrawn.len()), (1, 0));
    cluster.wait(ms(1_500));
    assert_eq!(cluster.nodes[0].withdrawn.len(), 1, "no further commit is needed");

    cluster.submit_one(0);
    cluster.wait(ms(5_000));
    assert_eq!(cluster.nodes[0].withdrawn.len(), 1, "a quorum may still need it");
    cluster.run(ms(200));
    assert_eq!(cluster.nodes[0].withdrawn.len(), 2);
    assert_eq!(cluster.nodes[1].withdrawn, []);
}

#[test]
fn d2_late_pushes_are_no_wait_if_they_are_old_and_committed() {
    for is_committed in [false, true] {
        let mut cluster = four();
        offer(&mut cluster, &[1, 2, 3], 5);
        cluster.lose(|sent| sent.to == 0);
        let batches = [1, 2, 3].map(|author| cluster.batch(author, 1));
        for batch in batches.iter().filter(|_| is_committed) {
            let header = *batch.header();
            cluster.certified.push((header.author.0, cluster.network.certify(header).into_inner()));
        }
        cluster.run(ms(3_000));
        (1..).zip(batches).for_each(|(from, it)| cluster.deliver(from, 0, Message::Push(it)));
        cluster.run(ms(500));
        assert_eq!(cluster.status(0).wait < ms(100), is_committed);
    }
}

#[test]
fn d14_a_member_that_lags_serves_backlogs_within_its_budget() {
    for is_outrun in [false, true] {
        let mut cluster = four();
        let headers = vec![*cluster.batch(1, 1).header(); 64];
        cluster.wait(ms(5_000));
        cluster.lag(0, ms(5_000), is_outrun);
        cluster.input(0, |machine, now, _| machine.set_short_of_signers(now.uptime, true));
        (0..32).for_each(|_| cluster.deliver(1, 0, Message::Fetch(headers.clone())));
        assert_eq!(cluster.sent_of("served").count() < 32, is_outrun);
    }
}

/// It could give no receipt before it has executed its past.
#[test]
fn a_bank_that_reaches_only_a_member_that_lags_is_served() {
    let mut cluster = needed_laggard();
    cluster.set_slow(0, &[0]);
    cluster.run(ms(200));
    let is_refused = cluster.turns_clients_away(0);
    tidewater_testkit::expect_failure("stepping-1", "turns its bank away", || {
        assert!(!is_refused, "it turns its bank away");
    });
}
