//! Receipts and "expired", by every way in which they reach a client.

use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use tidewater_client::{
    Answer, Client, FullId, LogQuery, LogRecord, Lookup, Network, Outbox, OutboxError, Reason,
    Resolution, Route, StatementPage, StatementQuery, Submission, SubmitError,
};
use tidewater_protocol::{
    Currency, Expired, Outcome, Position, Receipt, Rejection, Signature, Timestamp, TransferError,
    TransferId, TransferOrder, ValidatorIndex,
};
use tidewater_rpc::proto;
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, is_believed, payment, record, share};
use crate::time::telling_on;

const REJECTED: Outcome = Outcome::Rejected { reason: Rejection::InsufficientFunds, leg: 0 };

/// A true record, and three lies that are made from it.
fn truth_and_lies(keys: &TestNetwork) -> (LogRecord, [LogRecord; 3]) {
    let truth = payment(keys, 0);
    let forge = |mut receipt: Receipt, change: &dyn Fn(&mut Receipt)| {
        change(&mut receipt);
        LogRecord::proven(truth.transfer.clone(), receipt)
    };
    let applied = truth.receipt.clone().unwrap();
    let rejected = record(keys, 0, truth.transfer.clone(), REJECTED).receipt.unwrap();
    let lies = [
        forge(rejected.clone(), &|it| it.inclusion.entry.outcome = Outcome::Applied),
        forge(applied.clone(), &|it| it.results.signature = rejected.results.signature),
        forge(applied, &|it| {
            it.results = keys.signed_by(it.results.statement, [ValidatorIndex(0)]).into()
        }),
    ];
    (truth, lies)
}

fn page(records: &[LogRecord]) -> proto::LogPage {
    records.to_vec().into()
}

pub fn looked_up(lookup: Lookup) -> Script {
    Script::default().always("GetTransfer", proto::GetTransferResponse::from(lookup))
}

/// A validator that gives this record in answer to every question.
pub fn telling(record: &LogRecord) -> Script {
    let (receipt, records) = (record.receipt.clone().unwrap(), vec![record.clone()]);
    let statement = StatementPage { records: records.clone(), next_cursor: None };
    looked_up(Lookup::Settled(record.transfer.clone(), receipt.clone()))
        .always("Submit", proto::SubmitResponse::from(&[Answer::Settled(receipt)][..]))
        .always("GetLog", page(&records))
        .always("FollowLog", page(&records))
        .always("GetStatement", proto::GetStatementResponse::from(statement))
}

#[tokio::test]
async fn no_call_takes_a_forged_receipt() {
    let keys = TestNetwork::new(4);
    let (truth, lies) = truth_and_lies(&keys);
    let from = Position(0);
    let newest = StatementQuery::newest(keys.wallet(1), Currency::USD, 9);
    for record in lies.iter().chain([&truth]) {
        let client = client_of(&keys, [telling(record)]).await;
        let validator = &client.validators()[0];
        let mut pages = validator.clone().follow(from, true).await.unwrap();
        let verdicts = [
            is_believed(validator.submit(std::slice::from_ref(&truth.transfer)).await),
            is_believed(validator.transfer(truth.transfer.id()).await),
            is_believed(validator.log(LogQuery { from, limit: 9, proofs: true }).await),
            is_believed(validator.statement(StatementQuery { proofs: true, ..newest }).await),
            is_believed(pages.next().await.unwrap()),
        ];
        assert_eq!(verdicts, [*record == truth; 5], "{record:?}");
    }
}

#[tokio::test]
async fn a_pipeline_goes_past_a_forged_receipt_to_the_true_one() {
    let keys = TestNetwork::new(4);
    let (truth, lies) = truth_and_lies(&keys);
    for lie in &lies {
        let scripts = [lie, &truth].map(|record| telling(record).at_height(&keys, 1));
        let (submitter, mut completions) = client_of(&keys, scripts).await.pipeline();
        let (transfer, route) = (truth.transfer.clone(), Route::Any);
        submitter.submit(vec![Submission { transfer, route, tag: 0 }]).await;
        let receipt = completions.next().await.unwrap().remove(0).result.unwrap();
        assert_eq!(Some(receipt.into_inner()), truth.receipt);
    }
}

#[test]
fn a_verified_block_vouches_for_its_own_results_only() {
    let keys = TestNetwork::new(4);
    let (network, truth) = (Network::of(keys.committee.clone()), payment(&keys, 0));
    let (id, receipt) = (truth.transfer.id(), truth.receipt.unwrap());
    assert_eq!(*network.verify(id, receipt.clone()).unwrap(), receipt);
    assert!(network.verify(payment(&keys, 1).transfer.id(), receipt.clone()).is_err());

    let mut other_results = record(&keys, 0, truth.transfer, REJECTED).receipt.unwrap();
    other_results.results.signature = receipt.results.signature;
    assert!(network.verify(id, other_results).is_err());

    let mut unsigned = receipt.clone();
    unsigned.results.signature = Signature([0; 96]);
    assert_eq!(*network.verify(id, unsigned).unwrap(), receipt, "it gets the true signature");

    let much_later = payment(&keys, 1 << 40);
    assert!(network.verify(much_later.transfer.id(), much_later.receipt.unwrap()).is_ok());
}

#[tokio::test]
async fn a_page_of_the_log_has_the_positions_and_proofs_that_were_asked_for() {
    let keys = TestNetwork::new(4);
    let log = [0, 1, 2, 3].map(|position| payment(&keys, position));
    let unproven = LogRecord { receipt: None, ..log[2].clone() };
    for (records, is_true) in [
        ([&log[1], &log[2]], true),
        ([&log[2], &log[3]], false),
        ([&log[1], &log[3]], false),
        ([&log[1], &log[1]], false),
        ([&log[1], &unproven], false),
    ] {
        let records = records.map(Clone::clone);
        let script = Script::default().always("GetLog", page(&records));
        let pages: Vec<_> = records.chunks(1).map(page).collect();
        let client = client_of(&keys, [script.on("FollowLog", move |()| pages.clone())]).await;
        let answer = client.log(Position(1), 2).await;
        assert_eq!(answer.as_deref().ok(), is_true.then_some(&records[..]));

        let pages = client.validators()[0].clone().follow(Position(1), true).await.unwrap();
        assert_eq!(pages.map(is_believed).all(async |it| it).await, is_true);
    }
}

#[tokio::test]
async fn a_transfer_has_expired_only_when_f_plus_one_validators_sign_that() {
    let keys = TestNetwork::new(4);
    let (settled, other) = (payment(&keys, 0), payment(&keys, 1));
    let id = settled.transfer.id();
    let expired = |signer, id| looked_up(Lookup::Expired(share(&keys, signer, &Expired { id })));
    let pending = || looked_up(Lookup::Pending);
    for (scripts, expected) in [
        ([expired(0, id), pending(), expired(2, id)], "expired"),
        ([expired(0, id), pending(), pending()], "pending"),
        ([expired(0, id), expired(2, id), pending()], "pending"),
        ([expired(0, id), expired(1, other.transfer.id()), pending()], "pending"),
        ([expired(0, id), telling(&other), pending()], "pending"),
        ([expired(0, id), pending(), telling(&settled)], "settled"),
    ] {
        let found = match client_of(&keys, scripts).await.lookup(&settled.transfer).await.unwrap() {
            Resolution::Expired(proof) => proof.check(&keys.committee).map(|()| "expired").unwrap(),
            Resolution::Settled(..) => "settled",
            Resolution::Pending => "pending",
            Resolution::Absent => "absent",
        };
        assert_eq!(found, expected);
    }
    assert!(client_of(&keys, [Script::default()]).await.lookup(id).await.is_err());
}

#[tokio::test]
async fn a_statement_holds_the_wallets_applied_transfers_and_leads_back() {
    let keys = TestNetwork::new(4);
    let [first, second] = [1, 2].map(|position| payment(&keys, position));
    let anothers = record(&keys, 1, keys.transfer(2, 3, 1), Outcome::Applied);
    let rejected = record(&keys, 1, first.transfer.clone(), REJECTED);
    for (asked, records, next, is_true) in [
        (Some(2), &[&second, &first][..], Some(0), true),
        (None, &[], None, true),
        (None, &[&second, &anothers], None, false),
        (None, &[&second, &rejected], None, false),
        (None, &[&first, &second], None, false),
        (None, &[&second], Some(2), false),
        (Some(1), &[&second], None, false),
        (Some(1), &[], None, false),
        (None, &[], Some(0), false),
    ] {
        let records = records.iter().copied().cloned().collect();
        let page = StatementPage { records, next_cursor: next.map(Position) };
        let script =
            Script::default().always("GetStatement", proto::GetStatementResponse::from(page));
        let newest = StatementQuery::newest(keys.wallet(1), Currency::USD, 9);
        let query = StatementQuery { proofs: true, cursor: asked.map(Position), ..newest };
        let answer = client_of(&keys, [script]).await.validators()[0].statement(query).await;
        assert_eq!(is_believed(answer), is_true, "from {asked:?} to {next:?}");
    }
}

#[tokio::test]
async fn a_validator_of_another_network_is_not_listened_to() {
    let keys = TestNetwork::new(4);
    for (served, is_ours) in [(&keys, true), (&TestNetwork::new(5), false)] {
        let client = client_of(&keys, [Script::default().at_height(served, 1)]).await;
        assert_eq!(is_believed(client.validators()[0].status().await), is_ours);
    }
}

/// Refusals are not signed. The only listed validator, or anybody on the path, can make one up.
#[tokio::test]
async fn a_permanent_refusal_is_believed_only_if_the_client_sees_the_fault() {
    let keys = TestNetwork::new(4);
    for amount in [0, 1] {
        let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(50);
        let transfer = keys.sign(0, &TransferOrder { deadline, ..keys.order(1, amount) });
        let refusal = [Answer::refused(transfer.id(), Reason::ZeroAmount)];
        let applied = record(&keys, 0, transfer.clone(), Outcome::Applied).receipt.unwrap();
        let found = Lookup::Settled(transfer.clone(), applied);
        let liar = Script::default()
            .always("Submit", proto::SubmitResponse::from(&refusal[..]))
            .always("GetTransfer", proto::GetTransferResponse::from(found));
        let ending = client_of(&keys, [liar.at_height(&keys, 1)]).await.submit(transfer).await;
        let is_refused = matches!(ending, Err(SubmitError::Refused(_)));
        assert_eq!((is_refused, ending.is_ok()), (amount == 0, amount > 0), "{ending:?}");
    }
}

/// Honest validators, which have never seen the transfer that they are asked about.
fn calling_all_expired() -> [Script; 4] {
    [0, 1, 2, 3].map(|signer| {
        let keys = std::sync::Arc::new(TestNetwork::new(4));
        let script = Script::default().at_height(&keys, 1);
        script.on("GetTransfer", move |asked: proto::GetTransferRequest| {
            let id = TransferId(asked.id[..].try_into().unwrap());
            let answer = Lookup::Expired(share(&keys, signer, &Expired { id }));
            vec![proto::GetTransferResponse::from(answer)]
        })
    })
}

/// It may have been paid there, and the caller has taken the wrong genesis file.
#[tokio::test]
async fn a_transfer_of_another_network_is_not_called_expired() {
    let client = client_of(&TestNetwork::new(4), calling_all_expired()).await;
    let ending = client.submit(TestNetwork::new(5).transfer(0, 1, 5)).await;
    let is_refused =
        matches!(ending, Err(SubmitError::Refused(it)) if it.reason == Reason::WrongNetwork);
    assert!(is_refused, "{ending:?}");
}

#[tokio::test]
async fn an_id_that_may_be_another_networks_is_not_called_expired() {
    let keys = TestNetwork::new(4);
    let client = client_of(&keys, calling_all_expired()).await;
    let foreign = TestNetwork::new(5).transfer(0, 1, 5);
    for id in [FullId::from(&foreign), foreign.id().into()] {
        let id: FullId = id.to_string().parse().unwrap();
        assert!(matches!(client.lookup(id).await, Ok(Resolution::Absent)));
        assert!(!matches!(client.resolve(id).await, Ok(_) | Err(SubmitError::Expired(_))));
    }
    let own = keys.sign(0, &TransferOrder { deadline: Timestamp(1), ..keys.order(1, 5) });
    assert!(matches!(client.resolve(&own).await, Err(SubmitError::Expired(_))));
    let (submitter, mut completions) = client.pipeline();
    submitter.submit(vec![Submission { transfer: own, route: Route::Any, tag: 0 }]).await;
    let sent = completions.next().await.unwrap()[0].id;
    assert!(matches!(client.resolve(sent).await, Err(SubmitError::Expired(_))));
}

#[tokio::test]
async fn an_outbox_does_not_free_a_reference_on_another_networks_word() {
    let (keys, folder) = (TestNetwork::new(5), tempfile::tempdir().unwrap());
    let now = SystemTime::now().into();
    let own = client_of(&keys, (0..5).map(|at| telling_on(keys.clone(), at, now, now))).await;
    let other = client_of(&TestNetwork::new(4), calling_all_expired()).await;
    let usual = keys.transfer(0, 1, 5);
    let order = own.order_for(usual.signers().collect(), usual.action().unwrap()).await;
    let store = async |client: &Client| {
        let stored = Outbox::new(client.clone(), folder.path()).store(&order).await;
        stored.map(|it| Vec::from_iter(it.into_transfer().claims()))
    };
    let first = store(&own).await.unwrap();
    let second = store(&other).await;
    let is_refused = matches!(second, Err(OutboxError::Invalid(TransferError::WrongNetwork)));
    assert!(is_refused, "a second order is given out to be signed: {second:?}");
    assert_eq!(store(&own).await.unwrap(), first);
}
