//! An order that is given to an outbox after its deadline.

use std::time::{Duration, SystemTime};

use tidewater_client::{Outbox, OutboxError, SubmitError};
use tidewater_protocol::{Currency, Leg, Outcome, Timestamp, Transfer};

use crate::harness::{ALICE, BOB, Folder, signal};
use crate::outside_signers::{hsm_key, new_file};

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

/// The command signs a pass before it makes its order.
#[test]
fn a_wait_before_the_order_is_made_does_not_move_the_end_of_valid_for() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let (line, key) = hsm_key(&folder, "hsm");
    let slow = format!("if rm slow 2>/dev/null; then sleep 9; fi; {line}");
    new_file(&folder, "hsm.key", &slow, &key).json(0);
    folder.run(&format!("--json send --from {ALICE} --to {key} --amount 9")).json(0);
    folder.write("slow", "");
    let send = format!("--json send --from hsm.key --to {BOB} --amount 1 --reference R");
    folder.run(&format!("{send} --valid-for 8s")).json(4);
    folder.run(&send).json(0);
}

/// Until then it has only its own clock, which may be slow.
#[test]
fn a_holds_life_counts_from_when_the_validators_have_shown_the_time() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let validator = network.validator_processes()[0];
    signal("STOP", validator);
    let resuming = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(14));
        let resumed = Timestamp::from(SystemTime::now());
        signal("CONT", validator);
        resumed
    });
    let hold = format!("--json hold --from {ALICE} --to {BOB} --amount 5 --resolver {BOB}");
    let held = folder.run(&format!("{hold} --expires-in 1h --reference H")).json(0);
    let expiry = Timestamp(held["transfer"]["action"]["terms"]["expiry"].as_u64().unwrap());
    assert!(expiry >= resuming.join().unwrap() + Duration::from_hours(1));
}
