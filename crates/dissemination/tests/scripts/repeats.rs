//! A busy author whose clients have sent their transfers to another author too.

use tidewater_dissemination::{Admission, Message};
use tidewater_protocol::{Timestamp, Transfer, TransferOrder};

use crate::cluster::{Cluster, ms};

const LIAR: u16 = 3;

/// Validator 0 has just refused a client, and its peers take no parcels. Returns what it accepted.
fn overloaded() -> (Cluster, Vec<Transfer>) {
    let mut cluster = Cluster::with(4, |it| it.author_rate_bytes_per_s = 5_000);
    let mut accepted = Vec::new();
    loop {
        let transfers = cluster.transfers(1, 500);
        if cluster.submit(0, 0, &transfers) != [Admission::Accepted] {
            return (cluster, accepted);
        }
        accepted.extend(transfers);
    }
}

/// The same, after another author has got the last of them into the log.
fn watching() -> Cluster {
    let (mut cluster, accepted) = overloaded();
    cluster.lose(|sent| sent.message.kind() == "hand-off");
    let repeat = accepted.last().unwrap();
    let batch = cluster.network.batch(1, cluster.now, std::slice::from_ref(repeat));
    [0, 2, 3].into_iter().for_each(|to| cluster.deliver(1, to, Message::Push(batch.clone())));
    cluster.certified.push((1, cluster.network.certify(*batch.header()).into_inner()));
    cluster.commit();
    cluster.run(ms(2_000));
    assert!(accepted.iter().all(|it| copies_in_log(&cluster, it) == 1));
    cluster
}

fn copies_in_log(cluster: &Cluster, transfer: &Transfer) -> usize {
    cluster.nodes[2].log.iter().filter(|id| **id == transfer.id()).count()
}

/// The liar shows validator 0 a batch that holds the transfer, and will never be committed.
fn claim(cluster: &mut Cluster, transfer: &Transfer) {
    let batch = cluster.network.batch(LIAR, cluster.now, std::slice::from_ref(transfer));
    cluster.deliver(LIAR, 0, Message::Push(batch));
}

#[test]
fn d22_what_another_author_has_got_into_the_log_is_not_sealed() {
    watching();
}

#[test]
fn d22_nor_is_what_another_author_has_on_its_way() {
    let mut cluster = watching();
    let transfers = cluster.transfers(1, 500);
    cluster.submit(1, 0, &transfers);
    cluster.wait(ms(100));
    assert_eq!(cluster.submit(0, 0, &transfers), [Admission::Accepted]);
    cluster.wait(ms(500));
    cluster.run(ms(5_000));
    assert_eq!(copies_in_log(&cluster, &transfers[0]), 1);
}

#[test]
fn d22_a_liar_that_claims_a_transfer_again_and_again_delays_it_once_by_two_seconds() {
    let mut cluster = watching();
    let transfer = cluster.transfers(1, 500).remove(0);
    claim(&mut cluster, &transfer);
    cluster.submit(0, 0, std::slice::from_ref(&transfer));
    for _ in 0..7 {
        cluster.run(ms(300));
        claim(&mut cluster, &transfer);
    }
    assert_eq!(copies_in_log(&cluster, &transfer), 1);
}

#[test]
fn d22_nor_can_it_make_a_transfer_miss_its_deadline() {
    let mut cluster = watching();
    let deadline: Timestamp = cluster.now + ms(1_000);
    let order = TransferOrder { deadline, ..cluster.network.order(1, 1_000_000) };
    let transfer = cluster.network.sign(0, &order);
    claim(&mut cluster, &transfer);
    cluster.submit(0, 0, std::slice::from_ref(&transfer));
    cluster.run(ms(100));
    assert_eq!(copies_in_log(&cluster, &transfer), 1);
}

#[test]
fn d22_what_is_set_aside_is_carried_through_a_handover() {
    let mut cluster = watching();
    let transfer = cluster.transfers(1, 500).remove(0);
    claim(&mut cluster, &transfer);
    cluster.submit(0, 0, std::slice::from_ref(&transfer));
    cluster.run(ms(500));
    assert_eq!(copies_in_log(&cluster, &transfer), 0);
    cluster.hand_over();
    cluster.run(ms(500));
    assert_eq!(copies_in_log(&cluster, &transfer), 1);
}
