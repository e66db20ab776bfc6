//! Who can move the time by which a client chooses its deadlines (K7).

use std::time::{Duration, SystemTime};

use tidewater_client::Outbox;
use tidewater_protocol::{Balance, Height, Order, Timestamp};
use tidewater_rpc::{BalanceAnswer, BalanceQuery, NodeStatus, proto};
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, share, status};

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// The validator `signer`, whose status shows one time, and whose balances show another.
fn telling(signer: u16, in_status: Timestamp, timestamp: Timestamp) -> Script {
    let keys = std::sync::Arc::new(TestNetwork::new(4));
    let status = NodeStatus { executed_timestamp: in_status, ..status(&keys, 7) };
    let answer = move |request: proto::GetBalanceRequest| {
        let BalanceQuery { wallet, currency, signed, .. } = request.try_into().unwrap();
        let balance =
            Balance { wallet, currency, amount: 0, count: 0, height: Height(7), timestamp };
        let share = signed.then(|| share(&keys, signer, &balance));
        vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
    };
    Script::default().always("GetStatus", proto::NodeStatus::from(status)).on("GetBalance", answer)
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
