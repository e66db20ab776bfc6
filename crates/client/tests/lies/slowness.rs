//! A liar that is truthful, short and just in time does not get to serve a whole task.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tidewater_client::{Lookup, Resolution};
use tidewater_protocol::{BookEntry, Head, Position, Reference};
use tidewater_rpc::{BookEntriesQuery, BookPage, Origin, proto};
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, payment};

#[tokio::test]
async fn who_gives_a_short_page_of_a_book_is_not_asked_for_the_next_read() {
    let (keys, calls) = (TestNetwork::new(4), Arc::new(AtomicU32::new(0)));
    let (wallet, count) = (keys.wallet(0), calls.clone());
    let entries = vec![BookEntry::new(Reference([1; 16]), Position(0), true)];
    let page =
        proto::GetBookEntriesResponse::from(BookPage { head_before: Head([0; 20]), entries });
    let log = proto::LogPage::from(vec![payment(&keys, 0)]);
    let honest = Script::default().always("GetLog", log.clone());
    let liar = Script::default()
        .slowly("GetBookEntries", Duration::from_millis(10), move |()| vec![page.clone()])
        .on("GetLog", move |()| {
            count.fetch_add(1, Relaxed);
            vec![log.clone()]
        });
    let client = client_of(&keys, [liar, honest]).await;
    for (end, expected_calls) in [(1, 1), (3000, 0)] {
        let origin = Origin::Position(Position(end));
        let query = BookEntriesQuery { wallet, from: 0, end, origin, limit: 0 };
        client.validators()[0].book_entries(query).await.unwrap();
        client.log(Position(0), 1).await.unwrap();
        assert_eq!(calls.swap(0, Relaxed), expected_calls);
    }
}

#[tokio::test]
async fn a_false_pending_in_bulk_is_not_followed_by_single_look_ups() {
    let (keys, calls) = (TestNetwork::new(4), Arc::new(AtomicU32::new(0)));
    let records = Vec::from_iter((0..20).map(|it| payment(&keys, it)));
    let ids = Vec::from_iter(records.iter().map(|it| it.transfer.id()));
    let settled = records.into_iter().map(|it| Lookup::Settled(it.transfer, it.receipt.unwrap()));
    let [truth, lie] = [Vec::from_iter(settled), ids.iter().map(|_| Lookup::Pending).collect()]
        .map(|all| proto::GetTransfersResponse {
            answers: all.into_iter().map(Into::into).collect(),
        });
    let count = calls.clone();
    let liar = Script::default().always("GetTransfers", lie).on("GetTransfer", move |()| {
        count.fetch_add(1, Relaxed);
        vec![proto::GetTransferResponse::from(Lookup::Pending)]
    });
    let client = client_of(&keys, [liar, Script::default().always("GetTransfers", truth)]).await;
    let all = client.lookup_all(&ids).await.unwrap();
    assert!(all.iter().all(|it| matches!(it, Resolution::Settled(..))));
    assert_eq!(calls.load(Relaxed), 0);
}

#[tokio::test]
async fn a_page_of_the_log_is_asked_for_again_after_a_rate_limit() {
    let keys = TestNetwork::new(4);
    let log = proto::LogPage::from(vec![payment(&keys, 0)]);
    let client =
        client_of(&keys, [Script::default().always("GetLog", log).limiting("GetLog", 3)]).await;
    assert_eq!(client.log(Position(0), 1).await.unwrap().len(), 1);
}
