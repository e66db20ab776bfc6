//! Lies about records whose receipts are true.

use tidewater_client::{ReadError, StatementQuery};
use tidewater_protocol::{
    Action, Currency, Order, Outcome, Pass, Position, Rejection, Scope, Timestamp,
};
use tidewater_testkit::{TestNetwork, wallet_key};

use crate::receipts::telling;
use crate::script::{Script, client_of, is_believed, payment, record};

#[tokio::test]
async fn a_transfer_whose_signature_was_altered_is_not_passed_on() {
    let keys = TestNetwork::new(4);
    let (truth, mut lie) = (payment(&keys, 0), payment(&keys, 0));
    lie.transfer = lie.transfer.with_signature(keys.wallet(0), &[7; 64]).unwrap();
    let query =
        StatementQuery { proofs: true, ..StatementQuery::newest(keys.wallet(1), Currency::USD, 9) };
    for record in [&lie, &truth] {
        let client = client_of(&keys, [telling(record)]).await;
        let validator = &client.validators()[0];
        let verdicts = [
            is_believed(validator.transfer(truth.transfer.id()).await),
            is_believed(validator.statement(query).await),
        ];
        assert_eq!(verdicts, [*record == truth; 2]);
    }
}

/// It would make up the count, in the place of a payment.
#[tokio::test]
async fn e33_a_rejection_that_the_ledger_has_not_kept_is_no_debit() {
    for (version, payers, reason, is_kept) in [
        (6, 1, Rejection::Frozen, true),
        (5, 1, Rejection::Frozen, false),
        (6, 0, Rejection::Frozen, false),
        (6, 1, Rejection::WrongKey, false),
    ] {
        let mut keys = TestNetwork::with_real_keys(4);
        keys.genesis.version = version;
        keys.committee = keys.genesis.committee().unwrap();
        let draft =
            keys.draft(&[(0, 0)], Action::Pay { legs: vec![keys.leg(0, 1, Currency::USD, 5)] });
        let transfer =
            keys.cosign(&[(0, 0)], &Order { deadline: draft.deadline.claiming(payers), ..draft });
        let client =
            client_of(&keys, [telling(&record(&keys, 0, transfer, Outcome::rejected(reason)))])
                .await;
        let newest = StatementQuery::newest(keys.wallet(0), Currency::USD, 9);
        let page = client.validators()[0]
            .statement(StatementQuery { proofs: true, debits: true, ..newest })
            .await;
        assert_eq!(is_believed(page), is_kept, "{version} {payers} {reason}");
    }
}

/// Whoever is left at an address of genesis may be a former member.
#[tokio::test]
async fn no_whole_pass_is_shown_before_a_quorum_has_confirmed_an_old_epoch() {
    let keys = TestNetwork::new(4).founded_with_version(5);
    let pass =
        Pass::sign(keys.committee.network(), Scope::Ledger, Timestamp::NEVER, &wallet_key(0));
    for has_quorum in [false, true] {
        let older = Script::default().taking_only(pass);
        let client =
            client_of(&keys, [if has_quorum { older.at_height(&keys, 1) } else { older }]).await;
        client.show_pass(pass);
        let page = client.log(Position(0), 1).await;
        assert_eq!(page.is_ok(), has_quorum);
        assert!(!matches!(page, Err(ReadError::Forbidden(_))));
    }
}
