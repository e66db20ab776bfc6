//! Governance entries, which can weigh far more than their size suggests.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_dissemination::{Message, Parcel};
use tidewater_protocol::{Approved, Governance, GovernanceEntry, Parameters, Timestamp, Transfer};

use crate::cluster::{Admission, Cluster, ms};

/// Three honest validators with the rate cap of a committee of 100. The fourth helps nobody.
fn three_and_a_liar() -> (Cluster, Governance) {
    let mut cluster = Cluster::with(4, |it| *it = Parameters::for_committee_of(100));
    cluster.connect_all();
    cluster.lose(|sent| sent.to == 3);
    cluster.run(ms(500));
    let governance = Governance::new(&cluster.network.committee);
    (cluster, governance)
}

/// An amendment that admits 100 members. It is sound, since only execution counts its signatures.
fn unapproved_admissions(cluster: &Cluster, governance: &Governance) -> GovernanceEntry {
    let changes = (4..104).map(|member| cluster.network.admit(member)).collect();
    GovernanceEntry::Amend(Approved::new(governance.draft(changes, Timestamp::NEVER)))
}

/// Different transfers that all carry `entry`.
fn copies(cluster: &Cluster, entry: &GovernanceEntry, count: u64) -> Vec<Transfer> {
    let deadline = |copy| cluster.now + ms(50_000 + copy);
    (0..count).map(|copy| cluster.network.submission(entry.clone(), deadline(copy))).collect()
}

/// How long a client, which tries again when it is refused, waits for one transfer to be executed.
fn wait_of_a_client(cluster: &mut Cluster) -> Duration {
    let (began, transfer) = (cluster.now, cluster.transfers(1, 500));
    while !cluster.nodes[1].log.contains(&transfer[0].id()) && cluster.now < began + ms(59_000) {
        cluster.submit(0, 7, &transfer);
        cluster.run(ms(100));
    }
    cluster.now.since(began)
}

/// Admission would refuse these, but a parcel does not pass through it.
#[test]
fn d18_a_parcel_of_heavy_entries_does_not_use_up_a_helpers_rate_cap() {
    let (mut cluster, governance) = three_and_a_liar();
    let entry = unapproved_admissions(&cluster, &governance);
    let transfers = copies(&cluster, &entry, 20);
    for helper in 0..3 {
        let parcel = Parcel { number: 0, transfers: transfers.clone() };
        cluster.deliver(3, helper, Message::HandOff(parcel));
    }
    cluster.run(ms(200));
    let wait = wait_of_a_client(&mut cluster);
    assert!(wait < ms(1_000), "{wait:?}");
}

/// Until one copy has executed, admission sees nothing wrong with any.
#[test]
fn d1_copies_of_a_liars_key_change_do_not_use_up_an_authors_rate_cap() {
    let (mut cluster, governance) = three_and_a_liar();
    let entry = cluster.network.change_keys(&governance, cluster.network.applicant(3, 1));
    for (at, transfers) in (0..).zip(copies(&cluster, &entry, 1_500).chunks(500)) {
        cluster.submit(at, 0, transfers);
    }
    cluster.run(ms(200));
    let wait = wait_of_a_client(&mut cluster);
    assert!(wait < ms(1_000), "{wait:?}");
}

#[test]
fn d16_an_entry_too_heavy_for_a_parcel_goes_into_its_authors_own_batch() {
    let (mut cluster, governance) = three_and_a_liar();
    let changes = (4..104).map(|member| cluster.network.admit(member)).collect();
    let transfers = copies(&cluster, &cluster.network.amend(&governance, changes), 1);
    assert_eq!(cluster.submit(0, 0, &transfers), [Admission::Accepted]);
    cluster.run(ms(500));
    assert_eq!(cluster.nodes[1].log, [transfers[0].id()]);
    assert_eq!(cluster.sent_of("decline").count(), 0);
}

/// The rate cap is paid afterwards, so without this limit every liar could cost everyone seconds at once.
#[test]
fn d5_a_batch_that_weighs_more_than_a_full_one_of_plain_transfers_is_not_checked() {
    let (mut cluster, governance) = three_and_a_liar();
    let entry = unapproved_admissions(&cluster, &governance);
    let batch = cluster.network.batch(3, cluster.now, &copies(&cluster, &entry, 20));
    cluster.waiting_jobs = Some(VecDeque::new());
    cluster.deliver(3, 0, Message::Push(batch.clone()));
    assert_eq!(cluster.waiting_jobs.unwrap().len(), 0, "it weighs {}", batch.header().weight);
}

/// It would never fit beside the helper's own clients, and so would block every later parcel.
#[test]
fn d18_a_helper_declines_an_entry_that_would_not_fit_in_half_a_batch() {
    let (mut cluster, governance) = three_and_a_liar();
    let changes = (4..24).map(|member| cluster.network.admit(member)).collect();
    let transfers = copies(&cluster, &cluster.network.amend(&governance, changes), 1);
    cluster.deliver(3, 0, Message::HandOff(Parcel { number: 0, transfers }));
    assert_eq!(cluster.sent_of("decline").count(), 1);
}

/// To weigh an entry is to decode it, which must not hold up the thread that votes.
#[test]
fn d18_a_parcel_is_weighed_by_a_worker_and_only_once_it_has_been_given_room() {
    let (mut cluster, governance) = three_and_a_liar();
    let transfers = copies(&cluster, &unapproved_admissions(&cluster, &governance), 20);
    cluster.waiting_jobs = Some(VecDeque::new());
    for number in 0..10 {
        cluster.deliver(3, 0, Message::HandOff(Parcel { number, transfers: transfers.clone() }));
    }
    assert_eq!(cluster.waiting_jobs.as_ref().unwrap().len(), 1);
    assert_eq!(cluster.sent_of("decline").count(), 9);
    cluster.run_one_job();
    assert_eq!((cluster.sent_of("decline").count(), cluster.status(0).queued_bytes), (10, 0));
}

/// Its disk was rolled back, or it crashed before the batch was synced. A peer that is slow may
/// read that batch only after the new connection has come up.
#[test]
fn d6_an_author_that_has_forgotten_a_heavy_batch_is_not_muted() {
    let (mut cluster, governance) = three_and_a_liar();
    let entry = unapproved_admissions(&cluster, &governance);
    let heavy = cluster.network.batch(0, cluster.now, &copies(&cluster, &entry, 1));
    cluster.deliver(0, 1, Message::Push(heavy.clone()));
    cluster.wait(ms(10));
    cluster.restart(0);
    cluster.connect_all();
    cluster.deliver(0, 2, Message::Push(heavy));
    let wait = wait_of_a_client(&mut cluster);
    assert!(cluster.nodes.iter().all(|node| node.muted.is_empty()));
    assert!(wait < ms(500), "{wait:?}");
}
