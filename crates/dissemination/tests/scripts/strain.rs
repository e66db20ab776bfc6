//! Members that are short of CPU for a moment, while a quorum needs them (D24).

use tidewater_dissemination::{Dissemination, Grant, Message, Parcel};
use tidewater_protocol::{Height, ValidatorIndex, codec};

use crate::cluster::{Cluster, Disk, ms};
use crate::grants::offer;
use crate::quotas::flood;

/// Seven, of which the first five make a heavy load. The other two are heard only if `are_all_up`.
fn busy(are_all_up: bool) -> Cluster {
    let mut cluster =
        Cluster::with(7, |it| (it.author_rate_bytes_per_s, it.batch_interval_ms) = (1_000_000, 20));
    cluster.has_late_signers = true;
    cluster.lose(move |sent| !are_all_up && sent.from >= 5);
    offer(&mut cluster, &[0, 1, 2, 3, 4], 30);
    cluster
}

/// For so long, the `victims` stand still for 12 ms in every `cycle_ms`.
fn starve(cluster: &mut Cluster, victims: &[u16], cycle_ms: u64, for_ms: u64) {
    for time_ms in 0..for_ms {
        cluster.now = cluster.now + ms(1);
        for at in (0..7).filter(|at| !victims.contains(at) || time_ms % cycle_ms >= 12) {
            cluster.input(at, Dissemination::tick);
        }
    }
}

fn slow_at(cluster: &Cluster, at: u16) -> Vec<u16> {
    cluster.status(at).slow_members.iter().map(|it| it.0).collect()
}

fn flag(cluster: &mut Cluster, from: u16, to: u16) {
    let grant = Grant {
        height: Height(0),
        window_bytes: 1 << 20,
        is_strained: true,
        declines_pushes: false,
    };
    cluster.deliver(from, to, Message::Grant(grant));
}

#[test]
fn d24_a_needed_member_steps_back_within_200_ms_and_returns_soon_after() {
    let mut cluster = busy(false);
    starve(&mut cluster, &[4], 16, 192);
    assert_eq!([slow_at(&cluster, 0), slow_at(&cluster, 4)], [[4], [4]]);
    cluster.submit_one(0);
    cluster.submit_one(4);
    starve(&mut cluster, &[4], 16, 96);
    assert!(cluster.batches_by(0).last().unwrap().header().excused.contains(ValidatorIndex(4)));
    assert!(cluster.turns_clients_away(4));
    cluster.run(ms(600));
    assert!(slow_at(&cluster, 0).is_empty() && !cluster.turns_clients_away(4));
}

#[test]
fn d24_a_member_that_loses_a_fifth_of_its_time_is_not_strained() {
    let mut cluster = busy(false);
    starve(&mut cluster, &[4], 60, 600);
    assert!(slow_at(&cluster, 4).is_empty());
}

/// Or an overload, which strains everyone, would have some do all the work.
#[test]
fn d24_flags_count_only_while_members_are_needed_and_only_for_f() {
    let mut cluster = busy(true);
    flag(&mut cluster, 3, 0);
    starve(&mut cluster, &[4], 16, 300);
    assert!(slow_at(&cluster, 0).is_empty() && slow_at(&cluster, 4).is_empty());

    for (victims, slow) in [(&[3, 4][..], &[3, 4][..]), (&[2, 3, 4], &[])] {
        let mut cluster = busy(false);
        starve(&mut cluster, victims, 16, 300);
        assert_eq!([slow_at(&cluster, 0), slow_at(&cluster, 4)], [slow, slow]);
    }
}

#[test]
fn d24_liars_that_vouch_for_nothing_cannot_take_the_places_of_the_strained() {
    let mut cluster = busy(false);
    starve(&mut cluster, &[4], 16, 200);
    for (liar, to) in [(5, 0), (6, 0), (5, 4), (6, 4)] {
        flag(&mut cluster, liar, to);
    }
    assert_eq!([slow_at(&cluster, 0), slow_at(&cluster, 4)], [[4], [4]]);
}

/// Its average remembers for many seconds, and meanwhile the strain has moved on to others.
#[test]
fn d24_a_slow_member_that_is_needed_steps_back_only_while_work_waits_there() {
    let mut cluster = busy(false);
    (0..5).for_each(|at| cluster.set_slow(at, &[0]));
    cluster.run(ms(200));
    assert!(slow_at(&cluster, 1).is_empty());
    cluster.set_disk(0, Disk::Stuck);
    cluster.submit_one(1);
    cluster.wait(ms(500));
    assert_eq!(slow_at(&cluster, 1), [0]);
}

#[test]
fn d24_no_timer_runs_while_nobody_is_needed() {
    let mut cluster = busy(true);
    cluster.run(ms(200));
    let mut wakes = Vec::new();
    for _ in 0..10 {
        wakes.push(cluster.input(0, |machine, _, _| machine.next_wake()));
        cluster.wait(ms(10));
    }
    wakes.dedup();
    assert!(wakes.len() <= 2, "{wakes:?}");
}

/// Such a release reads two numbers, and sends no flag whatever its window is.
#[test]
fn d24_a_grant_keeps_the_form_that_protocol_version_7_came_with() {
    for (word, is_strained) in [(7_u64, false), (7 | 1 << 63, true)] {
        let grant = Grant {
            height: Height(7),
            window_bytes: u64::MAX,
            is_strained,
            declines_pushes: false,
        };
        let bytes = codec::encode(&(word, u64::MAX));
        assert_eq!(codec::encode(&grant), bytes);
        assert_eq!(codec::decode::<Grant>(&bytes).unwrap(), grant);
    }
}

/// The rate falls whenever any member of a bare quorum is held up, which says nothing of the others.
#[test]
fn d2_a_lower_rate_narrows_no_window_where_no_work_waits() {
    let mut cluster = busy(false);
    let window_bytes = cluster.status(0).window_bytes;
    for _ in 0..60 {
        (0..5).for_each(|at| _ = cluster.submit_one(at));
        cluster.run(ms(100));
    }
    assert!(cluster.status(0).window_bytes >= window_bytes * 9 / 10);
}

#[test]
fn d2_a_short_queue_at_a_strained_member_leaves_it_most_of_its_window() {
    let mut cluster = busy(false);
    starve(&mut cluster, &[4], 16, 200);
    let window_bytes = cluster.status(4).window_bytes;
    cluster.set_disk(4, Disk::Stuck);
    cluster.submit_one(0);
    starve(&mut cluster, &[4], 16, 1_200);
    assert!(cluster.status(4).window_bytes >= window_bytes * 3 / 4);
}

/// Their authors' uplinks are full then, and its own is wanted most.
#[test]
fn d18_late_pushes_are_no_reason_to_decline_a_parcel() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|_| true);
    (1..3).for_each(|author| flood(&mut cluster, author, 1, 1));
    cluster.wait(ms(1_000));
    for _ in 0..5 {
        for author in 1..3 {
            let transfers = cluster.transfers(1, 500);
            let batch = cluster.network.batch(author, cluster.now - ms(800), &transfers);
            cluster.deliver(author, 0, Message::Push(batch));
        }
        cluster.wait(ms(200));
    }
    assert!(cluster.status(0).wait > ms(300));
    let transfers = cluster.transfers(1, 500);
    cluster.deliver(3, 0, Message::HandOff(Parcel { number: 0, transfers }));
    assert_eq!(cluster.sent_of("decline").count(), 0);
}
