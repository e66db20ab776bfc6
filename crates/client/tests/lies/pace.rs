//! Liars that use nothing but genuine proofs, to waste a client's time or to end its log early.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use tidewater_client::{Answer, Checkpoint, LogRecord, NodeStatus, ReadError, StatementPage};
use tidewater_protocol::{Currency, Position};
use tidewater_rpc::proto;
use tidewater_testkit::TestNetwork;

use crate::accounts::validator;
use crate::receipts::telling;
use crate::script::{Script, client_of, is_believed, payment, payment_at, status};

/// Less than any timeout for one page.
const DRIP: Duration = Duration::from_secs(2);

fn settled(records: &[&LogRecord]) -> proto::SubmitResponse {
    let answers = records.iter().map(|it| Answer::Settled(it.receipt.clone().unwrap()));
    answers.collect::<Vec<_>>()[..].into()
}

#[tokio::test]
async fn results_that_nobody_asked_for_are_a_lie() {
    let keys = TestNetwork::new(4);
    let (truth, other) = (payment(&keys, 0), payment(&keys, 512));
    let mut bare = settled(&[&truth, &other]);
    bare.receipts[1].inclusions.clear();
    let messages = [&[&truth][..], &[&truth, &other], &[&truth, &truth]].map(settled);
    for (lies, message) in [0, 1, 1, 1].into_iter().zip(messages.into_iter().chain([bare])) {
        let scripts = [Script::default().always("Submit", message), telling(&truth)];
        let client = client_of(&keys, scripts.map(|it| it.at_height(&keys, 1))).await;
        let answers = client.validators()[0].submit(std::slice::from_ref(&truth.transfer)).await;
        assert_eq!(is_believed(answers), lies == 0);
    }
}

#[tokio::test]
async fn a_pipeline_verifies_no_results_that_nobody_asked_for() {
    let keys = TestNetwork::new(4);
    let other = payment(&keys, 512);
    let mut bare = settled(&[&other]);
    bare.receipts[0].inclusions.clear();
    for message in [settled(&[&other]), bare] {
        let liar = Script::default().always("Submit", message).at_height(&keys, 1);
        let client = client_of(&keys, [liar]).await;
        let order = client.order(keys.wallet(1), Currency::USD, 1).await;
        let caught = async {
            while client.counters().bad_answers == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = caught => {}
            ending = client.submit(keys.sign(0, &order)) => panic!("not caught: {ending:?}"),
        }
    }
}

#[tokio::test]
async fn the_log_does_not_end_where_one_validator_says() {
    let keys = TestNetwork::new(4);
    let truth = payment(&keys, 0);
    let empty = || Script::default().always("GetLog", proto::LogPage::default());
    let log =
        async |scripts: [Script; 4]| client_of(&keys, scripts).await.log(Position(0), 1).await;
    let page = log([empty(), empty(), telling(&truth), telling(&truth)]).await;
    assert_eq!(page.unwrap(), std::slice::from_ref(&truth));
    assert_eq!(log([empty(), empty(), Script::default(), empty()]).await.unwrap(), []);
    let alone = log([empty(), Script::default(), Script::default(), Script::default()]).await;
    assert!(matches!(alone, Err(ReadError::Unconfirmed)));

    let long =
        Script::default().always("GetLog", proto::LogPage::from(vec![truth, payment(&keys, 1)]));
    assert!(!is_believed(client_of(&keys, [long]).await.log(Position(0), 1).await));
}

#[tokio::test]
async fn a_follower_leaves_a_validator_that_drips_the_log() {
    let keys = TestNetwork::new(4);
    let log: Vec<_> = (0..6).map(|position| payment(&keys, position)).collect();
    let sending = |pause, length| {
        let log = log.clone();
        Script::default().slowly("FollowLog", pause, move |asked: proto::FollowLogRequest| {
            let pages = log[asked.from_position as usize..].chunks(length);
            pages.map(|page| proto::LogPage::from(page.to_vec())).collect()
        })
    };
    let client = client_of(&keys, [sending(DRIP, 1), sending(Duration::ZERO, 6)]).await;
    let (mut follower, mut pages) = (client.follow(Position(0)), Vec::new());
    while follower.position() < Position(6) {
        pages.push(follower.next().await);
    }
    assert_eq!(pages.concat(), log);
    assert!(pages.len() < log.len(), "the liar gave every page");
}

/// The substitute is quick, and has a long log, so nothing else makes the follower leave it.
#[tokio::test]
async fn a_follower_comes_back_to_its_preferred_validator_after_each_failure() {
    let keys = TestNetwork::new(4);
    // No record is late.
    let time = (SystemTime::now() + Duration::from_secs(3600)).into();
    let log = Vec::from_iter((0..600).map(|position| payment_at(&keys, position, time)));
    let turns = Arc::new(AtomicUsize::new(0));
    let counted = turns.clone();
    let well = NodeStatus { log_length: Position(600), ..status(&keys, 1) };
    let preferred = Script::default().always("GetStatus", proto::NodeStatus::from(well)).on(
        "FollowLog",
        move |_: proto::FollowLogRequest| {
            counted.fetch_add(1, Ordering::Relaxed);
            Vec::<proto::LogPage>::new()
        },
    );
    let pages = move |asked: proto::FollowLogRequest| {
        let rest = log[asked.from_position as usize..].iter();
        rest.map(|it| proto::LogPage::from(vec![it.clone()])).collect()
    };
    let substitute = Script::default().slowly("FollowLog", Duration::from_millis(100), pages);
    let mut follower = client_of(&keys, [preferred, substitute]).await.follow(Position(0));
    while turns.load(Ordering::Relaxed) < 3 {
        let position = follower.position();
        assert!(position < Position(599), "it has stayed with the substitute");
        assert_eq!(follower.next().await[0].position, position);
    }
}

#[tokio::test]
async fn a_wallets_follower_leaves_a_validator_that_drips() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    let log: Vec<_> = (0..4).map(|position| payment(&keys, position)).collect();
    let (dripped, calls) = (log.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = calls.clone();
    // Within the 10 s that a page may take.
    let liar = validator(&keys, (0, 10), now, |_| {}).slowly(
        "GetStatement",
        4 * DRIP,
        move |asked: proto::GetStatementRequest| {
            counted.fetch_add(1, Ordering::Relaxed);
            let position = asked.cursor.unwrap_or(3);
            let records = vec![dripped[position as usize].clone()];
            let next_cursor = position.checked_sub(1).map(Position);
            vec![proto::GetStatementResponse::from(StatementPage { records, next_cursor })]
        },
    );
    let page = StatementPage { records: log.iter().rev().cloned().collect(), next_cursor: None };
    let honest = validator(&keys, (1, 10), now, |_| {})
        .always("GetStatement", proto::GetStatementResponse::from(page));
    let client = client_of(&keys, [liar, honest]).await;
    let following = client.follow_wallet(keys.wallet(1), Currency::USD, Checkpoint::default());
    assert_eq!(following.await.unwrap().next().await.0, log);
    assert!(calls.load(Ordering::Relaxed) < log.len(), "the liar gave every page");
}
