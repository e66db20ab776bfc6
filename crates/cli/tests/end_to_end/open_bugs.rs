//! What the commands still let happen under a reference.

use tidewater_protocol::{Currency, Reference};
use tidewater_testkit::expect_failure;

use crate::harness::{ALICE, BOB, Folder};
use crate::taking_up::CAROL;

#[tokio::test]
async fn cancel_does_not_succeed_after_a_plain_payment_to_a_corrected_payee() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    folder
        .run(&format!("--json send --from {ALICE} --to {BOB} --amount 2000000 --reference R"))
        .json(3);
    let client = folder.client();
    let mut order = client.order(folder.wallet(CAROL).id(), Currency::USD, 20_000_000).await;
    order.reference = Reference::from_text("R").unwrap();
    client.submit(folder.wallet(ALICE).sign(&order).unwrap()).await.unwrap();
    let answer = folder.run(&format!("cancel --from {ALICE} --reference R"));
    expect_failure("teller-10", "No outbox has paid", || {
        assert_ne!(answer.code, 0, "{}", answer.output);
    });
}

#[test]
fn one_key_of_a_policy_cannot_cancel_a_reference() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    for name in ["a", "b"] {
        let wallet = folder.wallet(ALICE).id();
        folder.run(&format!("--json wallet new {name} --for {wallet}")).json(0);
    }
    folder.run(&format!("--json wallet policy --key {ALICE} --keys a b --threshold 2")).json(0);
    let answer = folder.run("cancel --from a --reference RENT");
    expect_failure("listed-22", "Nothing was paid", || {
        assert_ne!(answer.code, 0, "{}", answer.output);
    });
}
