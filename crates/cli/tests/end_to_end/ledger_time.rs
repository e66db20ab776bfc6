//! What the command says of the time, against a scripted validator whose ledger is ahead (K7).

use std::time::{Duration, SystemTime};

use axum::extract::Request;
use axum::routing::MethodRouter;
use prost::Message;
use serde_json::json;
use tidewater_protocol::{
    Balance, Digest, EpochShare, Governance, Height, PendingKeyChange, Timestamp, ValidatorIndex,
};
use tidewater_rpc::{BalanceAnswer, BalanceQuery, proto};
use tidewater_testkit::TestNetwork;
use tonic_prost::ProstCodec;

use crate::harness::{Folder, eventually};

fn answering<Question: Message + Default + 'static, Reply: Message + 'static>(
    answer: impl Fn(Question) -> Reply + Clone + Send + Sync + 'static,
) -> MethodRouter {
    let service = tower::service_fn(move |request: tonic::Request<Question>| {
        std::future::ready(Ok(tonic::Response::new(answer(request.into_inner()))))
    });
    axum::routing::post(async move |request: Request| {
        tonic::server::Grpc::new(ProstCodec::default()).unary(service, request).await
    })
}

/// A real validator would make such a change within a block or a few seconds.
#[tokio::test(flavor = "multi_thread")]
async fn k7_a_change_of_keys_that_is_due_is_dated_by_the_ledgers_time() {
    let (keys, folder) = (TestNetwork::with_real_keys(1), Folder::new());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = keys.genesis.clone();
    genesis.validators[0].client_url = format!("http://{}", listener.local_addr().unwrap());
    folder.write("genesis.json", json!(genesis).to_string());
    let (committee, member) = (genesis.committee().unwrap(), genesis.validators[0].clone());
    let ahead = SystemTime::now() + Duration::from_secs(24 * 3600);
    let timestamp = Timestamp::from(ahead);

    let mut state = json!(Governance::new(&committee));
    let owner = member.governance_key.to_string();
    state["key_change_counts"][&owner] = json!(1);
    state["key_changes"][&owner] = json!(PendingKeyChange {
        hash: Digest::default(),
        member,
        ready_since: Some(timestamp),
        is_history_whole: true,
        is_in_place: true,
        is_stolen_or_lost: false,
    });
    let state: Governance = serde_json::from_value(state).unwrap();
    let status = proto::NodeStatus {
        network: committee.network().0.to_vec().into(),
        executed_timestamp_us: timestamp.0,
        ..Default::default()
    };
    let balance = move |request: proto::GetBalanceRequest| {
        let BalanceQuery { wallet, currency, signed, .. } = request.try_into().unwrap();
        let balance = Balance {
            wallet,
            currency,
            amount: 0,
            count: 0,
            height: Height(7),
            timestamp,
            date: None,
        };
        let sign = || EpochShare::sign(&*keys.signer(ValidatorIndex(0)), &committee, &balance);
        let answer = BalanceAnswer { balance, cursor: None, share: signed.then(sign) };
        proto::GetBalanceResponse::from(answer)
    };
    let governance = move |()| proto::GetGovernanceResponse::from(&state);
    let router = axum::Router::new()
        .route("/tidewater.v1.Tidewater/GetStatus", answering(move |()| status.clone()))
        .route("/tidewater.v1.Tidewater/GetBalance", answering(balance))
        .route("/tidewater.v1.Tidewater/GetGovernance", answering(governance));
    tokio::spawn(axum::serve(listener, router).into_future());

    // On a machine that stalls, one run may give up on the ledger's time.
    eventually("the change is dated by the ledger's time", || {
        let shown = folder.run("governance status --genesis genesis.json").output;
        let date = shown.split_once("takes effect at ").map(|it| it.1.trim().trim_end_matches('.'));
        let due = date.map(|it| humantime::parse_rfc3339(it).unwrap());
        let latest = ahead + Duration::from_secs(30);
        due.is_some_and(|it| it + Duration::from_secs(1) > ahead && it <= latest)
    });
}
