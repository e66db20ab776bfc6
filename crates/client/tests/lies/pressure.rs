//! Validators that are busy, and the caller who must learn of it (F2).

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use tidewater_client::{Answer, Reason, Refusal, Route, Submission};
use tidewater_protocol::{Timestamp, Transfer};
use tidewater_rpc::{Subject, proto};
use tidewater_testkit::TestNetwork;
use tokio::time::{sleep, timeout};

use crate::script::{Script, client_of};

const BURST: u64 = 5000;

#[tokio::test]
async fn f2_a_submitter_waits_while_the_validators_are_busy() {
    let (keys, is_busy) = (TestNetwork::new(4), Arc::new(AtomicBool::new(true)));
    let busy = is_busy.clone();
    let script = Script::default().on("Submit", move |request: proto::SubmitRequest| {
        let refusal = match busy.load(Relaxed) {
            true => Refusal::busy(Duration::from_millis(100)),
            false => Reason::UnknownSender.into(),
        };
        let refuse = |it| Answer::Refused(Subject::Id(Transfer::parse(it).unwrap().id()), refusal);
        let answers = Vec::from_iter(request.transfers.into_iter().map(refuse));
        vec![proto::SubmitResponse::from(&answers[..])]
    });
    let client = client_of(&keys, [script]).await;
    let (submitter, _completions) = client.pipeline();
    let submission = |tag: u64| {
        let mut order = keys.order(1, 1 + tag);
        order.deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(100);
        Submission { transfer: keys.sign(0, &order), route: Route::Any, tag }
    };
    submitter.submit((0..BURST).map(submission).collect()).await;
    while client.counters().refusals < BURST {
        sleep(Duration::from_millis(10)).await;
    }

    let mut next = Box::pin(submitter.submit(vec![submission(BURST)]));
    assert!(timeout(Duration::from_millis(500), &mut next).await.is_err(), "it was taken");
    is_busy.store(false, Relaxed);
    next.await;
}
