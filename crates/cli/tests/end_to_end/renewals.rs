//! An order that is given to an outbox after its deadline.

use std::time::Duration;

use tidewater_client::{Outbox, OutboxError, SubmitError};
use tidewater_protocol::{Currency, Leg, Outcome, Transfer};

use crate::harness::{ALICE, BOB, Folder, signal};

#[tokio::test]
async fn a_default_deadline_that_has_passed_is_renewed_and_a_chosen_one_is_not() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (client, key) = (folder.client(), folder.wallet(ALICE));
    let leg =
        Leg { from: key.id(), to: folder.wallet(BOB).id(), currency: Currency::USD, amount: 1 };
    let (usual, mut chosen) =
        (client.draft(vec![leg]).await.unwrap(), client.draft(vec![leg]).await.unwrap());
    chosen.deadline = chosen.deadline - Duration::from_secs(10);
    tokio::time::sleep(usual.deadline.since(client.now().await)).await;

    let outbox = Outbox::new(client, folder.path("outbox"));
    let sign = async |it: &Transfer| key.cosign(it).map_err(OutboxError::from);
    assert!(matches!(outbox.submit(&chosen, sign).await.unwrap().1, Err(SubmitError::Expired(_))));
    let receipt = outbox.submit(&usual, sign).await.unwrap().1.unwrap();
    assert_eq!(receipt.entry().outcome, Outcome::Applied);
}

#[tokio::test]
async fn a_wait_for_the_validators_does_not_move_a_chosen_deadline() {
    let folder = Folder::new();
    let network = folder.localnet(4);
    let (client, key) = (folder.client(), folder.wallet(ALICE));
    let leg =
        Leg { from: key.id(), to: folder.wallet(BOB).id(), currency: Currency::USD, amount: 1 };
    let mut order = client.draft(vec![leg]).await.unwrap();
    order.deadline = client.now().await + Duration::from_secs(5);
    let validators = network.validator_processes();
    validators.iter().for_each(|&process| signal("STOP", process));
    let pause = async {
        tokio::time::sleep(Duration::from_secs(7)).await;
        validators.iter().for_each(|&process| signal("CONT", process));
    };
    let outbox = Outbox::new(client, folder.path("outbox"));
    let sign = async |it: &Transfer| key.cosign(it).map_err(OutboxError::from);
    let (submitted, ()) = tokio::join!(outbox.submit(&order, sign), pause);
    assert!(submitted.unwrap().0.deadline() <= order.deadline);
    assert!(matches!(outbox.submit(&order, sign).await.unwrap().1, Err(SubmitError::Expired(_))));
}

#[test]
fn nor_does_a_wait_for_an_earlier_order_move_the_end_of_valid_for() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let alice = folder.wallet(ALICE).id();
    folder.run(&format!("--json wallet new other.key --for {alice}")).json(0);
    let send = format!("--json send --to {BOB} --amount 1 --reference R --from");
    folder.run(&format!("{send} other.key --sign-only --valid-for 25s")).json(0);
    let code = folder.run(&format!("{send} {ALICE} --valid-for 15s")).code;
    tidewater_testkit::expect_failure("once-7", "left: 0", || assert_eq!(code, 4));
}
