//! The Rust SDK, against validators that die and one that is an impostor.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_client::{
    Answer, Client, ClientConfig, Endpoint, Network, Reason, Resolution, Route, Submission,
    SubmitError,
};
use tidewater_protocol::{Currency, Leg, Outcome, Position, ValidatorIndex};

use crate::harness::{ALICE, BOB, Folder, signal};

pub const FIRST: ValidatorIndex = ValidatorIndex(0);

/// A client that prefers validator 0, and looks for it at `url`.
pub fn preferring_first(folder: &Folder, url: &str, max_in_flight: usize) -> Client {
    let genesis = folder.genesis();
    let first = genesis.validators[FIRST.as_usize()].governance_key;
    let config = ClientConfig::new(vec![Endpoint::new(first, url)]);
    Client::new(Network::of(genesis.committee().unwrap()), ClientConfig { max_in_flight, ..config })
        .unwrap()
}

#[tokio::test]
async fn a_pipeline_and_a_follower_lose_nothing_when_their_validator_is_killed() {
    const COUNT: u64 = 5000;
    let folder = Folder::new();
    let network = folder.localnet(4);
    let client = preferring_first(&folder, network.api(), 1000);
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB).id());
    let mut submissions = Vec::new();
    for tag in 0..COUNT {
        let transfer = alice.sign(&client.order(bob, Currency::USD, 1).await).unwrap();
        submissions.push(Submission { transfer, route: Route::Any, tag });
    }
    let (submitter, mut completions) = client.pipeline();
    tokio::spawn(async move { submitter.submit(submissions).await });

    let mut follower = client.follow(Position(1));
    let mut followed = follower.next().await;
    let (mut acked, mut victim) = (BTreeMap::new(), Some(network.validator_processes()[0]));
    while let Some(batch) = completions.next().await {
        for completion in batch {
            let entry = *completion.result.unwrap().entry();
            assert_eq!((entry.id, entry.outcome), (completion.id, Outcome::Applied));
            assert_eq!(acked.insert(entry.position, entry.id), None);
        }
        victim.take().into_iter().for_each(|process| signal("KILL", process));
    }
    assert_eq!(acked.len() as u64, COUNT);
    assert!(client.counters().failovers > 0);

    while follower.position() <= Position(COUNT) {
        followed.extend(follower.next().await);
    }
    assert!(followed.iter().map(|record| (record.position, record.transfer.id())).eq(acked));
    folder.assert_balance(BOB, 100_002_500 + COUNT);
}

/// An id leaves out the signatures, so a co-signer who returns a false one can still supply the true.
#[tokio::test]
async fn a_co_signers_bad_signature_is_no_reason_to_sign_anew() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let client = preferring_first(&folder, network.api(), 1);
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB));
    let leg = |from, to, amount| Leg { from, to, currency: Currency::USD, amount };
    let legs = vec![leg(alice.id(), bob.id(), 500), leg(bob.id(), alice.id(), 1)];
    let ours = alice.cosign(&client.draft(legs).await.unwrap().unsigned().unwrap()).unwrap();

    let spoiled = ours.with_signature(bob.id(), &[1; 64]).unwrap();
    let Err(SubmitError::Refused(refusal)) = client.submit(spoiled).await else {
        panic!("it is badly signed");
    };
    let receipt = client.submit(bob.cosign(&ours).unwrap()).await.unwrap();
    assert_eq!((receipt.entry().id, receipt.entry().outcome), (ours.id(), Outcome::Applied));
    assert_eq!((refusal.reason, refusal.reason.is_permanent()), (Reason::BadSignature, false));
}

/// The validator of another network makes a thorough liar: its receipts, its
/// "expired" and its balances are all well formed, well signed, and false here.
#[tokio::test]
async fn nothing_that_an_impostor_says_is_believed() {
    let (folder, elsewhere) = (Folder::new(), Folder::new());
    let (_network, impostor) = (folder.localnet(4), elsewhere.localnet(1));
    let client = preferring_first(&folder, impostor.api(), 1);
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB).id());

    let order = client.order(bob, Currency::USD, 7).await;
    let transfer = alice.sign(&order).unwrap();
    let receipt = client.submit(transfer.clone()).await.unwrap();
    assert_eq!(client.counters().refusals, 1, "the impostor called it invalid");
    assert_eq!(
        client.log(Position(0), 1).await.unwrap()[0].transfer.legs().next().unwrap().to,
        bob
    );
    assert_eq!(client.follow(Position(0)).next().await[0].transfer.legs().next().unwrap().to, bob);
    assert!(client.confirmed_balance(bob, Currency::USD).await.unwrap().statement.amount > 0);
    assert_eq!(client.resolve(transfer.id()).await.unwrap().inclusion, receipt.inclusion);

    let foreign = elsewhere.client().log(Position(0), 1).await.unwrap()[0].transfer.id();
    assert!(!matches!(client.lookup(foreign).await.unwrap(), Resolution::Settled(..)));

    let mut stale = order;
    stale.deadline = stale.deadline - Duration::from_secs(3600);
    let Err(SubmitError::Expired(proof)) = client.submit(alice.sign(&stale).unwrap()).await else {
        panic!("it has expired");
    };
    assert!(!proof.signers.contains(FIRST) && proof.check(&client.network().committee()).is_ok());
}

#[tokio::test]
async fn on_a_stream_a_sound_transfer_never_gets_the_bad_signature_of_its_copy() {
    let folder = Folder::new();
    let network = folder.localnet(1);
    let client = preferring_first(&folder, network.api(), 1);
    let (alice, bob) = (folder.wallet(ALICE), folder.wallet(BOB).id());
    for soundness in [[true, false], [false, true], [false, false]] {
        let sound = alice.sign(&client.order(bob, Currency::USD, 1).await).unwrap();
        let spoiled = sound.with_signature(alice.id(), &[1; 64]).unwrap();
        let copies = soundness.map(|is_sound| if is_sound { &sound } else { &spoiled }.clone());
        let answers = client.validators()[0].submit(&copies).await.unwrap();
        let is_bad =
            |it: &_| matches!(it, Answer::Refused(_, it) if it.reason == Reason::BadSignature);
        let is_settled = |it: &_| matches!(it, Answer::Settled(_));
        let has_sound = soundness.contains(&true);
        assert_eq!(answers.iter().any(is_bad), !has_sound, "{answers:?}");
        assert_eq!(answers.iter().any(is_settled), has_sound, "{answers:?}");
    }
}
