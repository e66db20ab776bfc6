//! A member that cannot read its pushes in time asks for none (D25).

use tidewater_dissemination::{Grant, Message};
use tidewater_protocol::{Height, codec};

use crate::cluster::{Cluster, ms};

const DECLINING: Grant =
    Grant { height: Height(0), window_bytes: 1 << 20, is_strained: false, declines_pushes: true };

/// Among four, these have asked validator 0 for no pushes, and it has then sealed a batch.
fn declined_by(members: &'static [u16]) -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.connect_all();
    cluster.lose(|sent| members.contains(&sent.from));
    members.iter().for_each(|&from| cluster.deliver(from, 0, Message::Grant(DECLINING)));
    cluster.submit_one(0);
    cluster.wait(ms(100));
    cluster
}

fn pushed_to(cluster: &Cluster) -> Vec<u16> {
    cluster.sent_of("push").map(|sent| sent.to).collect()
}

#[test]
fn d25_a_member_that_declines_gets_no_pushes_while_a_quorum_is_left() {
    assert_eq!(pushed_to(&declined_by(&[3])), [1, 2]);
    assert_eq!(pushed_to(&declined_by(&[2, 3])), [1, 2, 3]);
}

#[test]
fn d25_it_gets_what_is_still_unordered_once_it_asks_again() {
    for (is_ordered, expected) in [(false, &[1, 2, 3][..]), (true, &[1, 2])] {
        let mut cluster = declined_by(&[3]);
        if is_ordered {
            cluster.commit();
        }
        cluster.deliver(3, 0, Message::Grant(Grant { declines_pushes: false, ..DECLINING }));
        assert_eq!(pushed_to(&cluster), expected);
    }
}

/// Liars may be heard, and vouch for nothing.
#[test]
fn d25_a_late_batch_ends_all_sparing() {
    let mut cluster = declined_by(&[3]);
    cluster.wait(ms(500));
    assert!(pushed_to(&cluster).contains(&3));
    cluster.sent.clear();
    cluster.deliver(3, 0, Message::Grant(DECLINING));
    cluster.submit_one(0);
    cluster.wait(ms(100));
    assert!(pushed_to(&cluster).contains(&3));
}

#[test]
fn d25_a_member_that_declines_is_slow_for_a_while_unless_over_f_are() {
    let slow =
        |cluster: &Cluster| Vec::from_iter(cluster.status(0).slow_members.iter().map(|it| it.0));
    let [mut one, mut two] = [declined_by(&[3]), declined_by(&[2, 3])];
    [&mut one, &mut two].into_iter().for_each(|cluster| cluster.run(ms(1_500)));
    assert_eq!((slow(&one), slow(&two)), (vec![3], vec![]));
    one.run(ms(8_000));
    assert!(slow(&one).is_empty());
}

/// A member that is outrun, and whose pushes come a second late.
#[test]
fn d25_a_member_declines_only_while_its_pushes_are_late() {
    let mut cluster = Cluster::new(7);
    cluster.connect_all();
    crate::grants::offer(&mut cluster, &[1, 2, 3, 4, 5, 6], 1);
    cluster.run(ms(200));
    cluster.set_slow(0, &[0]);
    cluster.lag(0, ms(1_000), true);
    let declines = |cluster: &Cluster| {
        let last = cluster.sent_of("grant").filter(|sent| sent.from == 0).last().unwrap();
        matches!(last.message, Message::Grant(Grant { declines_pushes: true, .. }))
    };
    let batches = Vec::from_iter((1..7).map(|author| cluster.batch(author, 1)));
    cluster.run(ms(1_000));
    assert!(!declines(&cluster));
    (1..).zip(batches).for_each(|(from, it)| cluster.deliver(from, 0, Message::Push(it)));
    cluster.run(ms(200));
    assert!(declines(&cluster));
    cluster.run(ms(2_000));
    assert!(!declines(&cluster));
}

#[test]
fn d25_an_earlier_release_reads_the_flag_as_a_great_height() {
    let bytes = codec::encode(&DECLINING);
    assert_eq!(codec::decode::<(u64, u64)>(&bytes).unwrap(), (1 << 62, 1 << 20));
    assert_eq!(codec::decode::<Grant>(&bytes).unwrap(), DECLINING);
}
