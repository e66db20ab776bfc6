//! Who can move the time by which a client chooses its deadlines (K7).

use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use tidewater_client::Outbox;
use tidewater_protocol::{
    Balance, BookStatus, DebitCount, Head, Height, Order, Position, Timestamp,
};
use tidewater_rpc::{BalanceAnswer, BalanceQuery, BookAnswer, BookQuery, NodeStatus, proto};
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, payment_at, share, status};

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// The validator `signer`, whose status shows one time, and whose balances show another.
fn telling(signer: u16, in_status: Timestamp, timestamp: Timestamp) -> Script {
    telling_on(TestNetwork::new(4), signer, in_status, timestamp)
}

pub fn telling_on(
    keys: TestNetwork,
    signer: u16,
    in_status: Timestamp,
    timestamp: Timestamp,
) -> Script {
    let keys = std::sync::Arc::new(keys);
    let status = NodeStatus { executed_timestamp: in_status, ..status(&keys, 7) };
    let signing = keys.clone();
    let book = move |request: proto::GetBookRequest| {
        let wallet = BookQuery::try_from(request).unwrap().wallet;
        let head = Head::first(signing.committee.network(), wallet);
        let status = BookStatus { wallet, head, count: 0, height: Height(7), timestamp };
        vec![proto::GetBookResponse::from(BookAnswer {
            status,
            share: Some(share(&signing, signer, &status)),
        })]
    };
    let answer = move |request: proto::GetBalanceRequest| {
        let BalanceQuery { wallet, currency, signed, debits, .. } = request.try_into().unwrap();
        let balance = Balance {
            wallet,
            currency,
            amount: 0,
            count: 0,
            height: Height(7),
            timestamp,
            date: None,
        };
        let share = signed.then(|| match debits {
            true => share(&keys, signer, &DebitCount(balance)),
            false => share(&keys, signer, &balance),
        });
        vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
    };
    let script = Script::default().always("GetStatus", proto::NodeStatus::from(status));
    script.on("GetBalance", answer).on("GetBook", book)
}

#[tokio::test]
async fn k7_it_takes_f_plus_one_signatures_to_move_a_deadline() {
    let (keys, now) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()));
    let [right, ahead, further] = [0, 1, 2].map(|years| now + YEAR * years);
    // What the first validator says in its status and its balances, then the others, and the result.
    for (first, others, years) in [
        ((ahead, ahead), (right, right), 0),
        ((ahead, right), (ahead, right), 0),
        ((right, right), (ahead, ahead), 1),
        ((further, further), (ahead, ahead), 1),
    ] {
        let scripts = (0..).zip([first, others, others, others]);
        let client = client_of(&keys, scripts.map(|(at, it)| telling(at, it.0, it.1))).await;
        let lead = client.now().await.since(now);
        assert_eq!(lead.as_secs() / YEAR.as_secs(), years, "{first:?} and {others:?}");
    }
}

/// The order was dated by a client that knew of a lead, or by a clock that has since come right.
#[tokio::test]
async fn k7_an_outbox_stores_no_deadline_that_is_further_off_than_the_network_allows() {
    let (keys, now) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()));
    let client = client_of(&keys, (0..4).map(|at| telling(at, now, now))).await;
    let usual = keys.transfer(0, 1, 5);
    let order = client.order_for(usual.signers().collect(), usual.action().unwrap()).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::new(client.clone(), folder.path());
    let stored = outbox.store(&Order { deadline: now + YEAR, ..order }).await.unwrap();
    let ahead = stored.into_transfer().deadline().since(client.now().await);
    assert!(ahead <= keys.committee.parameters().max_deadline_ahead(), "{ahead:?}");
}

/// By the client's own clock, none of these records is late.
#[tokio::test]
async fn k7_a_follower_leaves_a_validator_that_drips_while_the_ledger_is_ahead() {
    let (keys, ahead) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()) + YEAR);
    let log: Vec<_> =
        (0..6).map(|position| payment_at(&keys, position, ahead - YEAR / 2)).collect();
    let sending = |(signer, (pause_s, length))| {
        let (log, pause) = (log.clone(), Duration::from_secs(pause_s));
        let pages = move |asked: proto::FollowLogRequest| {
            let pages = log[asked.from_position as usize..].chunks(length);
            pages.map(|page| proto::LogPage::from(page.to_vec())).collect()
        };
        telling(signer, ahead, ahead).slowly("FollowLog", pause, pages)
    };
    let client = client_of(&keys, (0..).zip([(2, 1), (0, 6)]).map(sending)).await;
    let (mut follower, mut pages) = (client.follow(Position(0)), Vec::new());
    while follower.position() < Position(6) {
        pages.push(follower.next().await);
    }
    assert_eq!(pages.concat(), log);
    assert!(pages.len() < log.len(), "the liar gave every page");
}

/// A caller may stop waiting for records at any moment, as in `select!`, and pay first.
#[tokio::test]
async fn a_follower_that_is_not_waited_for_holds_up_no_other_call() {
    let (keys, ahead) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()) + YEAR);
    let client = client_of(&keys, (0..4).map(|at| telling(at, ahead, ahead))).await;
    let mut follower = client.follow(Position(0));
    assert!(follower.next().now_or_never().is_none());
    let asking = tokio::time::timeout(Duration::from_secs(60), client.now());
    assert!(asking.await.is_ok(), "the follower has kept its turn");
}
